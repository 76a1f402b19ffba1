package doctor

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// checkPrevious checks an end that was created as an earlier release does. 0.2.0's file and constructors name no helpers.
func checkPrevious(t *testing.T, release bridge.Release, side protocol.Side, falsify func(*protocol.Leg)) (r Report, _ deploy.Contract, head common.Hash) {
	w, file := audittest.New(t), audittest.Deployment
	ledger, settings := w.Source(side.Outbound()), audittest.Settings(side, [3]uint32{1, 1, 1})
	layout := bridge.Layout{Deployer: common.Address{0xaa}, Parts: slices.DeleteFunc(settings.Parts(side, protocol.End{}), bridge.Part.IsModuleOrRecord)}
	end, token := &file.Brindle, common.Address{}
	if side == protocol.Ashgrove {
		end, token = &file.Ashgrove, file.Ashgrove.Token
	}
	*end = layout.End(protocol.End{ChainID: end.ChainID, Token: token})
	if release == bridge.Release530cbd75 {
		end.Governance, end.References, end.Slot = common.Address{}, common.Address{}, common.Address{}
	}
	for _, part := range layout.Parts {
		route := file.Leg(side.Outbound())
		if part == bridge.EndPart {
			falsify(&route)
		}
		input := settings.Creation(part, layout, route).By(release).Input()
		w.Must(ledger.Mine(evmtest.Creation(layout.Deployer, input)))
		end.CreatedIn, end.DeployedAt = append(end.CreatedIn, ledger.Tip().Number), ledger.Tip().Number
	}
	nodes := ethrpc.Dial(end.ChainID, ledger.Serve(t, ledger))
	t.Cleanup(nodes.Close)
	contract := deploy.At(ethrpc.NewQuorum(nodes), file, side)
	r.checkCode(t.Context(), &ledgerView{Bridge: bridge.Bridge{RPC: nodes, End: *end}, side: side, nodes: nodes, contract: contract, head: ledger.Tip().Header}, "code")
	return r, contract, ledger.Tip().Hash
}

func TestABridgeOf530cbd75IsCheckedAgainstItsOwnCode(t *testing.T) {
	checkRelease(t, bridge.Release530cbd75)
}
func TestABridgeOf47ddc915IsCheckedAgainstItsOwnCode(t *testing.T) {
	checkRelease(t, bridge.Release47ddc915)
}

func checkRelease(t *testing.T, release bridge.Release) {
	for _, side := range protocol.Sides {
		r, contract, head := checkPrevious(t, release, side, func(*protocol.Leg) {})
		expect(t, r, Fine, release.String()+"'s code and constructor")
		expect(t, r, Warning, "earlier release")
		if !r.Healthy() {
			t.Errorf("a sound bridge gives %+v", r)
		}
		if contract.VerifyCode(t.Context(), head) == nil || contract.VerifyCreation(t.Context()) == nil {
			t.Error("it would pass as a successor")
		}

		r, _, _ = checkPrevious(t, release, side, func(route *protocol.Leg) { route.Destination.ChainID += 10 })
		expect(t, r, Fault, "the "+side.Contract()+" at")
		r, _, _ = checkPrevious(t, release, side, func(route *protocol.Leg) { route.Destination.Custodian[0]++ })
		expect(t, r, Fault, "what created the "+side.Contract())
	}
}
