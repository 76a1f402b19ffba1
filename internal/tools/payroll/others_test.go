package payroll

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/protocol"
)

// stranger is a run by another key, of which the office knows nothing.
func (o *office) stranger() Options {
	options := o.Options
	options.Payer.Address, options.Channel = gatewaytest.Treasury.Address(), Direct(o.Bridge, gatewaytest.Treasury)
	return options
}

func TestARowThatAnotherAccountHasPaidIsNotPaidAgain(t *testing.T) {
	inOffice(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,6,b\nBEN,8,c\n"
		o.named = &Payer{Direction: protocol.Deposits}
		o.elsewhere(o.stranger(), func() { o.Fast = true; o.pay("ANA,5,a\nBEN,7,b\n") })
		o.pay(rows, PaidByOther, Conflict)
		o.pay(rows, PaidByOther, Conflict)
		o.expectSent(3)
		o.earlier = []common.Address{gatewaytest.Treasury.Address()}
		o.pay("ANA,5,a\n")
	})
}

func TestTwoAccountsThatRunOneFileAtOncePayEachRowOnce(t *testing.T) {
	inOffice(t, func(o *office) {
		text := header
		for i := range 300 {
			text += fmt.Sprintf("ANA,5,wage %d\n", i)
		}
		runs := []*Run{must.Get(o.planFile(text))}
		o.elsewhere(o.stranger(), func() { runs = append(runs, must.Get(o.planFile(text))) })
		ended := make(chan error)
		for _, run := range runs {
			go func() { ended <- run.Pay(o.ctx) }()
		}
		must.NoError(o.t, <-ended)
		must.NoError(o.t, <-ended)
		for i, row := range runs[0].Rows {
			other := runs[1].Rows[i]
			if got := row.Result + " " + other.Result; got != "paid paid_by_other" && got != "paid_by_other paid" || row.Tx != other.Tx {
				o.t.Fatalf("row %d is %s", row.Number, got)
			}
		}
		o.expectSent(300)
	})
}

func TestARowThatAnotherAccountHasPaidInTheOtherDirectionIsNotPaidAgain(t *testing.T) {
	inOffice(t, func(o *office) {
		o.elsewhere(o.stranger(), func() {
			o.pay(o.Payer.Address.Hex() + ",50,funds\n")
			o.Payer.Direction, o.NewPayments = protocol.Payouts, true
			o.pay("ANA,5,a\n")
		})
		o.pay("ANA,5,a\n", PaidByOther)
		o.expectSent(1)
	})
}

func TestAFastRowsPayerAddsTheFillersFee(t *testing.T) {
	inOffice(t, func(o *office) {
		o.Fast = true
		if fees := must.Get(o.plan("ANA,100,a\n")).FillersFees(); fees != 50_025 {
			o.t.Errorf("the plan has fees of %s", fees)
		}
		o.pay("ANA,100,a\n")
		if sent := o.Outbox(protocol.Deposits)[0]; sent.Kind != protocol.FastDeposit || !strings.HasPrefix(sent.Amount.String(), "100.05") {
			o.t.Errorf("the deposit is %+v", sent)
		}
		o.Fast = false
		o.pay("ANA,100,a\n")
		o.expectSent(1)
	})
}

func TestAGatewayPaysAFastRowOnceAtEitherSpeed(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		row := &Row{Recipient: common.HexToAddress(ana), Amount: 100 * dollar, Reference: "a"}
		request := requestOf(protocol.Deposits, row)
		request.Speed, request.Row = payments.Fast, true
		must.Get(o.caller().Create(o.ctx, keyOf(protocol.Deposits, row)+"0", request)) // as by a run with --fast that was stopped
		o.pay("ANA,100,a\n")
		o.Fast = true
		o.pay("ANA,100,a\nBEN,100,b\n")
		o.expectSent(2)
		for _, sent := range o.Outbox(protocol.Deposits) {
			if sent.Kind != protocol.FastDeposit || !strings.HasPrefix(sent.Amount.String(), "100.05") {
				o.t.Errorf("a deposit is %+v", sent)
			}
		}
	})
}
