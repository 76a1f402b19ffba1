package audittest

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// Beside deploys a second route on the same Ashgrove, to a new chain, and connects the two Forwarders.
func (w *World) Beside(chainID uint64, depths [3]uint32, users ...common.Address) *World {
	deployer := common.Address{0x2d}
	second := &World{
		Ashgrove: w.Ashgrove, Brindle: &evmtest.Node{Chain: evmtest.NewChain(chainID, w.clock)},
		Deployment: evmtest.Deployment(deployer, w.Deployment.Ashgrove.ChainID, chainID), t: w.t, clock: w.clock,
	}
	d := &second.Deployment
	d.Ashgrove.Token = w.Deployment.Ashgrove.Token
	for _, direction := range protocol.Directions {
		w.Must(second.Source(direction).Deploy(d.Leg(direction), deployer, Admin, Settings(direction.Source(), depths)))
	}
	w.Ashgrove.SetBalance(d.Ashgrove.Token, d.Ashgrove.Custodian, uint64(Opening)*uint64(len(users)))
	for _, user := range users {
		w.Ashgrove.SetBalance(d.Ashgrove.Token, user, uint64(Opening))
		second.Brindle.SetBalance(d.Brindle.Token, user, uint64(Opening))
	}
	w.Ashgrove.Book(d.Ashgrove.Custodian)
	second.Brindle.Book(d.Brindle.Custodian)
	for _, user := range users {
		w.Do(protocol.Ashgrove, evmtest.Tx{From: user, To: d.Ashgrove.Token, Data: Dollar.PackApprove(d.Ashgrove.Bridge, big.NewInt(1<<62))})
	}
	w.connect(*d)
	second.connect(w.Deployment)
	return second
}

// connect tells the Forwarder of another route.
func (w *World) connect(other protocol.Deployment) {
	w.t.Helper()
	call := evmtest.Tx{From: Admin, To: w.Deployment.Ashgrove.Forwarder, Data: bridge.Forwarder.PackSetRoutes([]bindings.IForwarderRoute{bridge.RouteTo(other)})}
	w.Must(w.Govern(protocol.Payouts, bridge.Governance.PackSchedule(call.To, call.Data)))
	w.Do(protocol.Ashgrove, call)
}
