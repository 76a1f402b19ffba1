package payroll

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/protocol"
)

// lag gives the next runs a client of their own, whose nodes of the source are behind by less than it allows.
func (o *office) lag() (disconnect func()) {
	o.Bridge, o.link = o.Connect()
	o.link.Lag(o.Payer.Direction.Source())
	return o.Bridge.Close
}

func TestANewPayerWaitsForItsNodesToShowWhatTheLastOneSent(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		time.Sleep(time.Minute)
		o.elsewhere(o.Options, func() { o.abandon("ANA,5,a\n") })
		o.Halt(protocol.Ashgrove, false)
		o.awaitSent(1)
		defer o.lag()()
		o.takeOver(gatewaytest.Treasury)
		o.pay("ANA,5,a\n")
		o.expectSent(1)
	})
}

func TestANewPayerWaitsForItsNodesToShowAGatewaysLastMonth(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.pay("ANA,5,January\n")
		time.Sleep(time.Minute)
		o.elsewhere(o.Options, func() { o.sendUntil("ANA,6,February\n", func(row *Row) bool { return row.Result == Sent }) })
		defer o.lag()()
		o.takeOver(clerk)
		o.pay("ANA,6,February\n")
		o.expectSent(2)
	})
}

func TestAPaidRowIsNotCalledLostByNodesThatLag(t *testing.T) {
	inOffice(t, func(o *office) {
		time.Sleep(time.Minute)
		o.Payer.Direction = protocol.Payouts
		o.sendUntil("ANA,5,a\n", func(row *Row) bool { return row.isFinal })
		defer o.lag()()
		if row := must.Get(o.plan("ANA,5,a\n")).Rows[0]; row.Result != Sent && row.Result != Paid {
			o.t.Errorf("the row is %s: %s", row.Result, row.Detail)
		}
	})
}
