package payroll

import (
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// onCedar makes the office's bridge the route cedar. While that is the only route, it takes plain references, as it did in release 0.4.0.
func (o *office) onCedar() (addFirstRoute func()) {
	base, cedar := o.Bridge.Route, o.Bridge.Route
	base.Name, cedar.Name, cedar.IsFirst = "base", "cedar", false
	o.Bridge.Network, o.Bridge.Route, o.Payer.Route = protocol.Network{cedar}, cedar, "cedar"
	for _, ledger := range o.Bridge.Ledgers {
		ledger.Route, ledger.IsFurther = cedar.Name, true
	}
	if o.gateway != nil {
		o.gateway.Network, o.gateway.Routes[0].Route = o.Bridge.Network, cedar
		o.Channel.(*gateway).client = must.Get(payments.Open(payments.Config{URLs: []string{"http://gateway.test"}, Route: "cedar", APIKey: "secret", HTTP: &http.Client{Transport: o.wire}}))
	}
	return func() {
		if o.Bridge.Network = (protocol.Network{base, cedar}); o.gateway != nil {
			o.gateway.Network = o.Bridge.Network
		}
	}
}

func TestAFileOnAFurtherRouteNeedsThatRoutesReferences(t *testing.T) {
	byBothChannels(t, func(o *office) {
		o.onCedar()()
		o.refuses("ANA,5,cedar:a\nBEN,5,b\n", `row 3: a reference pays on one route only: the reference "b" does not begin with "cedar:", so it belongs to the route base`)
		o.pay("ANA,5,cedar:a\nBEN,5,cedar:b\n")
		o.refuses("ANA,5,cedar:a\nBEN,5,cedar:b\nBEN,6,c\n", "belongs to the route base")
		o.expectSent(2)
	})
}

func TestAFileThatAnEarlierReleaseLeftPendingOnAFurtherRouteEndsThere(t *testing.T) {
	byBothChannels(t, func(o *office) {
		const rows = "ANA,5,a\nBEN,5,b\n"
		upgrade := o.onCedar()
		o.abandon(rows)
		upgrade()
		o.refuses(rows+"BEN,6,c\n", "row 4: a reference pays on one route only")
		finish := o.start(rows)
		o.Halt(protocol.Ashgrove, false)
		finish()
		o.expectSent(2)
	})
}

func TestACopyOfAFileThatAnEarlierReleaseBeganOnAFurtherRouteEndsThere(t *testing.T) {
	byBothChannels(t, func(o *office) {
		upgrade := o.onCedar()
		o.pay("ANA,5,a\n")
		upgrade()
		o.elsewhere(o.Options, func() { o.pay("ANA,5,a\nBEN,5,b\n") })
		o.pay("ANA,5,a\nBEN,5,b\n")
		o.expectSent(2)
	})
}

func TestARowWhoseReferenceAGatewayHasOnAnotherRouteIsAConflict(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.isHeld.Store(true)
		holder := payments.Request{Recipient: common.HexToAddress(ben), Amount: dollar, LedgerReference: "a"}
		must.Get(o.caller().Create(o.ctx, "by hand", holder)) // The store names its route brindle.
		o.Channel.(*gateway).account.Route = "base"
		o.pay("ANA,5,a\n", Conflict)
		o.expectSent(0)
	})
}
