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

func TestANewPayerWhoseNodesLagDoesNotPayWhatTheLastOneSent(t *testing.T) {
	inOffice(t, func(o *office) {
		o.approve()
		time.Sleep(time.Minute)
		o.elsewhere(o.Options, func() { o.abandon("ANA,5,a\n") })
		o.Halt(protocol.Ashgrove, false)
		o.awaitSent(1)
		defer o.lag()()
		o.takeOver(gatewaytest.Treasury)
		o.refuses("ANA,5,a\n", "may still pay it")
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
