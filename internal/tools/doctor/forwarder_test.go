package doctor

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestAForwarderIsComparedWithTheNetworkFile(t *testing.T) {
	routes := must.Get(evmtest.NewRoutes(new(time.Unix(1_800_000_000, 0)), nil, "brindle", "cedar"))
	vault := &ledgerView{Bridge: routes[0].Bridge(protocol.Ashgrove), head: routes[0].Nodes[protocol.Ashgrove].Tip().Header}
	for grade, change := range map[Grade]func(*protocol.Route){
		Fine:    func(*protocol.Route) {},
		Warning: func(r *protocol.Route) { r.Brindle.ChainID = 99 },
		Fault:   func(r *protocol.Route) { r.Ashgrove.Inbox = common.Address{1} },
	} {
		var r Report
		network := evmtest.NetworkOf(routes...)
		change(&network[1])
		r.checkForwarder(t.Context(), vault, network)
		expect(t, r, grade, "its Forwarder")
	}
}
