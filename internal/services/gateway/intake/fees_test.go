package intake

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

var schedule = payments.FeeSchedule{Payouts: payments.FeeRate{Fixed: protocol.Unit / 2, ShareBps: 25}}

func charging(o *Options) {
	o.Routes[0].Brindle.Rows, o.Routes[0].Fees = common.Address{0xb7}, schedule
}

func offering(fee protocol.Amount, to common.Address) func(*client.Authorization) {
	return func(a *client.Authorization) { a.Form, a.Fee, a.FeeTo = client.Packed, fee, to }
}

func TestAnOrderMustPayTheTreasuryWhatWasQuoted(t *testing.T) {
	f := newFixture(t, charging)
	quote := must.Get(f.as("sponsor").Quote(t.Context(), protocol.Payouts, 5*protocol.Unit))
	if quote.Fee.String() != "0.5125" || quote.Total.String() != "5.5125" || quote.FeeTo != f.Treasury {
		t.Fatalf("the quote is %+v", quote)
	}
	if free := must.Get(f.as("reader").Quote(t.Context(), protocol.Deposits, protocol.Unit)); free.Fee != 0 || free.FeeTo != (common.Address{}) {
		t.Errorf("a deposit's quote is %+v", free)
	}
	post := "POST /v1/payments"
	f.wantRefusal("no fee", f.send("all", post, "a", textOf(signedBurn(1))), payments.FeeTooLow, "order.fee")
	f.wantRefusal("a millionth less", f.send("all", post, "b", textOf(signedBurn(1, offering(quote.Fee-1, f.Treasury)))), payments.FeeTooLow, "order.fee")
	f.wantRefusal("another collector", f.send("all", post, "c", textOf(signedBurn(1, offering(quote.Fee, bob)))), payments.InvalidRequest, "order.fee_to")
	f.wantStored(0)

	order := signedBurn(1, offering(quote.Fee, quote.FeeTo))
	made := must.Get(f.as("all").Create(t.Context(), "d", order))
	f.Fees.Payouts.Fixed *= 2
	if again := must.Get(f.as("all").Create(t.Context(), "d", order)); again.ID != made.ID || again.Fee != quote.Fee || again.FeePaid != 0 {
		t.Errorf("after the fee has risen, the queued payment is %+v", again)
	}
}

func TestAQuoteNamesTheFieldThatIsWrong(t *testing.T) {
	f := newFixture(t, charging)
	for query, field := range map[string]string{
		"direction=payouts": "amount", "direction=payouts&amount=0": "amount", "direction=payouts&amount=1e3": "amount", "direction=payouts&amount=9999999": "amount",
		"direction=out&amount=1": "direction", "direction=payouts&amount=1&route=elm": "route",
	} {
		f.wantRefusal(query, f.send("all", "GET /v1/quote?"+query, "", ""), payments.InvalidRequest, field)
	}
}

func TestOlderEndsRefuseFeesByName(t *testing.T) {
	f := newFixture(t)
	answer := f.send("all", "POST /v1/payments", "a", textOf(signedBurn(1, offering(1, f.Treasury))))
	f.wantRefusal("a fee", answer, payments.InvalidRequest, "order.fee")
	if err := CheckFees(f.Route.Route, schedule); err == nil || !strings.Contains(err.Error(), "fee") || CheckFees(f.Route.Route, payments.FeeSchedule{}) != nil {
		t.Errorf("a schedule gave %v", err)
	}
}

func TestAnOnwardPaymentNamesAnotherRouteThatTheGatewayServes(t *testing.T) {
	f := newFixture(t, func(o *Options) {
		o.Network = append(o.Network, protocol.Route{Name: "cedar", Deployment: protocol.Deployment{Brindle: protocol.End{ChainID: 3}}})
	})
	for onward, want := range map[string]string{"elm": "the routes are brindle, cedar", "brindle": "is brindle too", "cedar": "no [route.cedar]"} {
		answer := f.send("all", "POST /v1/payments", onward, textOf(payments.Request{Recipient: bob, Amount: 1, Onward: onward}))
		if f.wantRefusal(onward, answer, payments.InvalidRequest, "onward"); !strings.Contains(answer.Body.String(), want) {
			t.Errorf("%s got %s", onward, answer.Body)
		}
	}
}
