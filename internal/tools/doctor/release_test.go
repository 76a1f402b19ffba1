package doctor

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// checkPrevious checks an end that was created as 530cbd75 does, whose file and constructors name no helpers.
func checkPrevious(t *testing.T, side protocol.Side, falsify func(*protocol.Route)) (r Report, _ deploy.Contract, head common.Hash) {
	w, file := audittest.New(t), audittest.Deployment
	ledger, settings := w.Source(side.Outbound()), audittest.Settings(side, [3]uint32{1, 1, 1})
	layout := bridge.Layout{Deployer: common.Address{0xaa}, Parts: settings.Parts()}
	end, token := &file.Brindle, common.Address{}
	if side == protocol.Ashgrove {
		end, token = &file.Ashgrove, file.Ashgrove.Token
	}
	*end = layout.End(protocol.End{ChainID: end.ChainID, Token: token})
	end.Governance, end.References, end.Slot = common.Address{}, common.Address{}, common.Address{}
	for _, part := range layout.Parts {
		route, added := file.Route(side.Outbound()), 0
		if part == bridge.EndPart {
			falsify(&route)
			added = (2 + len(route.Source.Helpers()) + len(route.Destination.Helpers())) * common.HashLength
		}
		input := settings.Creation(part, layout, route).By(bridge.PreviousRelease).Input()
		w.Must(ledger.Mine(evmtest.Creation(layout.Deployer, input[:len(input)-added])))
		end.CreatedIn, end.DeployedAt = append(end.CreatedIn, ledger.Tip().Number), ledger.Tip().Number
	}
	nodes := ethrpc.Dial(end.ChainID, ledger.Serve(t, ledger))
	t.Cleanup(nodes.Close)
	contract := deploy.At(ethrpc.NewQuorum(nodes), file, side)
	r.checkCode(t.Context(), &ledgerView{Bridge: bridge.Bridge{RPC: nodes, End: *end}, side: side, nodes: nodes, contract: contract, head: ledger.Tip().Header}, "code")
	return r, contract, ledger.Tip().Hash
}

func TestABridgeOf530cbd75IsCheckedAgainstItsOwnCode(t *testing.T) {
	for _, side := range protocol.Sides {
		r, contract, head := checkPrevious(t, side, func(*protocol.Route) {})
		expect(t, r, Fine, "530cbd75's code and constructor")
		expect(t, r, Warning, "earlier release")
		if !r.Healthy() {
			t.Errorf("a sound bridge gives %+v", r)
		}
		if contract.VerifyCode(t.Context(), head) == nil || contract.VerifyCreation(t.Context()) == nil {
			t.Error("it would pass as a successor")
		}

		r, _, _ = checkPrevious(t, side, func(route *protocol.Route) { route.Destination.ChainID += 10 })
		expect(t, r, Fault, "the "+side.Contract()+" at")
		r, _, _ = checkPrevious(t, side, func(route *protocol.Route) { route.Destination.Custodian[0]++ })
		expect(t, r, Fault, "what created the "+side.Contract())
	}
}
