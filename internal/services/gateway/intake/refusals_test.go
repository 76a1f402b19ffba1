package intake

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
)

const create = "POST /v1/payments"

func TestAMalformedRequestNamesItsFieldAndStoresNothing(t *testing.T) {
	f := newFixture(t)
	with := func(fields string) string { return fmt.Sprintf(`{"recipient": %q, "amount": "5", %s}`, bob, fields) }
	paying := func(to, amount string) string { return fmt.Sprintf(`{"recipient": %q, "amount": %s}`, to, amount) }
	order := textOf(signedBurn(1))
	signed := func(change func(*client.Authorization)) string { return textOf(signedBurn(1, change)) }
	for field, bodies := range map[string][]string{
		"":                 {"", "[]", `{"amount": "5"} {}`, "amount=5"},
		"dollars":          {with(`"dollars": "5"`)},
		"Amount":           {with(`"Amount": "500"`)},
		"direction":        {with(`"direction": "burn"`)},
		"speed":            {with(`"speed": "quick"`), with(`"speed": "fast", "direction": "payouts"`), with(`"speed": "instant", "direction": "payouts"`), `{"speed": "instant",` + order[1:]},
		"fill_fee_bps":     {with(`"speed": "fast", "fill_fee_bps": 101`), with(`"fill_fee_bps": 5`)},
		"row":              {with(`"row": true`)},
		"ledger_reference": {with(`"ledger_reference": "row 1 "`), with(`"ledger_reference": "a\u0000"`)},
		"metadata":         {with(`"metadata": {"a\u0000": ""}`), with(`"metadata": []`), with(`"metadata": {"a": "` + strings.Repeat("x", 2_000) + `"}`)},
		"metadata.a":       {with(`"metadata": {"a": 1}`), with(`"metadata": {"a": "\u0000"}`)},
		"contract_account": {with(`"contract_account": true`)},
		"amount": {
			with(`"amount": "500"`), paying(bob.Hex(), "5"), paying(bob.Hex(), "null"), paying(bob.Hex(), `"0"`), paying(bob.Hex(), `"-5"`),
			paying(bob.Hex(), `"1,000"`), paying(bob.Hex(), `"1.0000001"`), paying(bob.Hex(), `"1099512"`),
			paying(bob.Hex(), `"1000.01", "speed": "instant"`),
		},
		"recipient": {
			"{}", "null", paying(strings.Replace(bob.Hex(), "aA", "AA", 1), `"5"`), paying(bob.Hex()[:41], `"5"`),
			paying(deployment.Brindle.Bridge.Hex(), `"5"`),
		},
		"reference": {
			with(`"reference": "a\u0000"`), with("\"reference\": \"caf\xe9\""), with(`"reference": "\ud83d"`), with(`"reference": 7`),
			with(`"reference": "` + strings.Repeat("x", 256) + `"`),
		},
		"order":              {with(order[1 : len(order)-1]), signed(func(a *client.Authorization) { a.Numbered.Series = "no such" })},
		"order.from":         {`{"contract_account": true,` + signed(func(a *client.Authorization) { a.From = f.Treasury })[1:]},
		"order.tip":          {strings.Replace(order, `"from"`, `"tip": 1, "from"`, 1)},
		"order.signature":    {strings.Replace(order, `"signature":"0x`, `"signature":"0xzz`, 1)},
		"order.to":           {signed(func(a *client.Authorization) { a.To = deployment.Ashgrove.Bridge })},
		"order.bridge":       {signed(func(a *client.Authorization) { a.Bridge = common.Address{1} }), strings.Replace(order, `"bridge":"0xb1`, `"bridge":"0x00`, 1)},
		"order.valid_before": {signed(func(a *client.Authorization) { a.ValidBefore *= 1_000 })},
	} {
		for _, body := range bodies {
			f.wantRefusal(body, f.send("all", create, rand.Text(), body), payments.InvalidRequest, field)
		}
	}
	for _, key := range []string{"", "caf\xe9", strings.Repeat("k", 256)} {
		f.wantRefusal(key, f.send("all", create, key, textOf(toBob(5))), payments.InvalidRequest, "idempotency_key")
	}
	f.wantRefusal("forged", f.send("all", create, "forged", strings.Replace(order, `"5"`, `"6"`, 1)), payments.InvalidSignature, "order.signature")
	f.wantRefusal("expired", f.send("all", create, "key", signed(func(a *client.Authorization) { a.ValidBefore = 1 })), payments.OrderExpired, "order.valid_before")
	f.wantRefusal("large", f.send("all", create, "key", order+strings.Repeat(" ", maxOneBytes)), payments.TooLarge, "")
	f.wantRefusal("none", f.send("all", create+"/batch", "", `{"payments": []}`), payments.InvalidRequest, "payments")
	f.wantRefusal("too many", f.send("all", create+"/batch", "", textOf(payments.Many{Payments: make([]payments.Keyed, 1_001)})), payments.InvalidRequest, "payments.1000")
	for query, field := range map[string]string{
		"stauts=sent": "stauts", "status=paid": "status", "limit=0": "limit", "cursor=x": "cursor", "reference=%00": "reference", "reference=%e9": "reference",
		"reference=": "", "limit=1&limit=2": "", "created_from=today": "created_from", "idempotency_key=a&status=sent": "idempotency_key",
	} {
		f.wantRefusal(query, f.send("all", "GET /v1/payments?"+query, "", ""), payments.InvalidRequest, field)
	}
	for _, line := range []string{"GET /v1/payments/nonsense", "DELETE /v1/payments", "GET /metrics"} {
		f.wantRefusal(line, f.send("all", line, "", ""), payments.NotFound, "")
	}
	f.wantStored(0)
}

func TestEachOperationNeedsItsScope(t *testing.T) {
	f := newFixture(t)
	own, order, id := textOf(toBob(5)), textOf(signedBurn(1)), must.Get(f.as("payer").Create(t.Context(), "first", toBob(1))).ID
	for _, key := range []string{"", "wrong", HashSecret("all")} {
		f.wantRefusal(key, f.send(key, create, "key", own), payments.Unauthorized, "")
	}
	for _, c := range [][3]string{
		{"reader", create, own}, {"sponsor", create, own}, {"payer", create, order}, {"reader", create + "/" + id + "/cancel"},
		{"payer", create + "/" + id + "/cancel"}, {"payer", "GET /v1/payments/" + id}, {"payer", "GET /v1/payments"},
		{"payer", "GET /v1/events"}, {"payer", "GET /v1/account"},
	} {
		f.wantRefusal(c[0]+" "+c[1], f.send(c[0], c[1], "key", c[2]), payments.Forbidden, "")
	}
	results := must.Get(f.as("sponsor").CreateMany(t.Context(), []payments.Keyed{{IdempotencyKey: "key", Request: toBob(5)}}))
	if results[0].Error == nil || results[0].Error.Code != payments.Forbidden {
		t.Errorf("a sponsor's key paid from the treasury: %s", textOf(results))
	}
	f.wantStored(1)
}

func TestLimitsAreExactUnderConcurrencyAndSpareRetries(t *testing.T) {
	f := newFixture(t)
	limited := f.as("limited")
	f.wantRefusal("one large", f.send("limited", create, "key", textOf(toBob(11))), payments.LimitExceeded, "amount")
	first := must.Get(limited.Create(t.Context(), "first", toBob(10)))
	var calls sync.WaitGroup
	for i := range uint64(20) {
		for kind, request := range []payments.Request{toBob(10), signedBurn(i)} {
			calls.Go(func() {
				if _, err := limited.Create(t.Context(), fmt.Sprint(kind, i), request); err != nil && !errors.Is(err, payments.LimitExceeded) {
					t.Error(err)
				}
			})
		}
	}
	calls.Wait()
	f.wantStored(5 + 2)
	if again, err := limited.Create(t.Context(), "first", toBob(10)); err != nil || again.ID != first.ID {
		t.Errorf("a retry at the limit gave %v, %v", again, err)
	}
}

func TestAFullQueueRefusesOnlyNewPaymentsOfItsOwnKind(t *testing.T) {
	f := newFixture(t, func(o *Options) { o.MaxQueue, o.SendRate = 2*time.Second, 1 })
	instant := toBob(5)
	instant.Speed = payments.Instant
	must.Get(f.as("all").CreateMany(t.Context(), []payments.Keyed{{IdempotencyKey: "a", Request: instant}, {IdempotencyKey: "b", Request: instant}}))
	must.NoError(t, f.Refresh(t.Context()))

	answer := f.send("all", create, "c", textOf(instant))
	f.wantRefusal("a third", answer, payments.QueueFull, "")
	if answer.Header().Get("Retry-After") == "" {
		t.Error("there is no Retry-After")
	}
	for key, request := range map[string]payments.Request{"a": instant, "ordinary": toBob(5)} {
		if answer := f.send("all", create, key, textOf(request)); answer.Code != http.StatusOK {
			t.Errorf("%s: %s", key, answer.Body)
		}
	}
	f.wantStored(3)
}

func TestLaterAStoppedQueueAndAnExpiredOrderRefuseOnlyNewKeys(t *testing.T) {
	f := newFixture(t)
	order, instant := signedBurn(1), toBob(5)
	instant.Speed = payments.Instant
	for i, c := range []struct {
		request payments.Request
		want    payments.Code
	}{{order, payments.OrderExpired}, {toBob(5), payments.QueueFull}, {instant, ""}} {
		known := fmt.Sprint("known ", i)
		must.Get(f.as("all").Create(t.Context(), known, c.request))
		must.NoError(t, f.Refresh(t.Context()))
		for key, want := range map[string]payments.Code{known: "", fmt.Sprint("new ", i): c.want} {
			submission, _ := f.prepare(&Caller{APIKey: f.APIKeys[0]}, payments.Keyed{IdempotencyKey: key, Request: c.request}, time.Now().Add(2*time.Hour))
			var got payments.Code
			if err := must.Get(f.Store.Accept(t.Context(), []store.Submission{submission.Submission}))[0].Err; err != nil {
				got = f.explain(err).Code
			}
			if got != want {
				t.Errorf("case %d, key %q: got %q, want %q", i, key, got, want)
			}
		}
	}
}

func TestALimitOfZeroIsNotTakenForNone(t *testing.T) {
	for limit, isValid := range map[string]bool{"": true, `max_amount = "1"`: true, `max_amount = "0"`: false, `daily_amount = "0"`: false, "daily_sponsored_gas = 0": false} {
		table := fmt.Appendf(nil, "name = 'app'\nsha256 = %q\nscopes = ['pay']\n%s", HashSecret("app"), limit)
		if err := configfile.Parse("file", table, new(APIKey)); (err == nil) != isValid {
			t.Errorf("with %q, the error is %v", limit, err)
		}
	}
}

func TestAStoredKeyIsAnsweredThoughItsReferenceIsNoLongerClean(t *testing.T) {
	const unclean = "INV-1001\ufe0f"
	f, own := newFixture(t), toBob(5)
	own.LedgerReference = unclean
	order := signedBurn(1, func(a *client.Authorization) { a.Order = client.Burn(bob, a.Amount, unclean) })
	for field, request := range map[string]payments.Request{"ledger_reference": own, "order.reference": order} {
		f.wantRefusal(field, f.send("all", create, "new "+field, textOf(request)), payments.InvalidRequest, field)
		normalize(&request)
		must.Get(f.Store.Accept(t.Context(), []store.Submission{{Payment: store.Payment{Key: field, Queue: queueOf(request), Request: request}}}))
		if answer := f.send("all", create, field, textOf(request)); answer.Code != http.StatusOK {
			t.Errorf("a repeat gets %s", answer.Body)
		}
	}
}
