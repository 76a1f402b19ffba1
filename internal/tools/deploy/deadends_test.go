package deploy

import (
	"errors"
	"io"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestTheMinterRefusesABurnToGovernanceOrReferences(t *testing.T) {
	user := common.Address{1}
	w := audittest.New(t, user)
	burnTo := func(recipient common.Address) error {
		burn := bindings.IMinterBurn{Amount: big.NewInt(1e6), ChainId: big.NewInt(1), Recipient: recipient}
		return w.Brindle.Mine(evmtest.Tx{From: user, To: w.InService(protocol.Brindle), Data: bridge.Minter.PackBurn(burn)})
	}
	w.Must(burnTo(user))
	for _, side := range protocol.Sides {
		if own := w.Status(side).Contracts; burnTo(own.Governance) == nil || burnTo(own.References) == nil {
			t.Errorf("a burn to a contract of %s was taken", side)
		}
	}
}

// deploySuccessors moves on from a file that names no Governance, References or Slot, to ends that each have a new Slot.
func deploySuccessors(t *testing.T, w *audittest.World, alter func(*protocol.End)) (pair [2]*ledgerDeployer) {
	t.Helper()
	plan := DefaultPlan()
	plan.predecessor = w.Deployment
	for _, side := range protocol.Sides {
		d := &ledgerDeployer{
			Contract: At(serve(t, w.Source(side.Outbound())), w.Deployment, side),
			plan:     LedgerPlan{OneDeliveryPerBlock: new(true)}, key: evmtest.Key("deployer", side), out: io.Discard,
		}
		d.local.Governance, d.local.References, d.local.Slot = common.Address{}, common.Address{}, common.Address{}
		w.Must(d.layOut(t.Context(), plan))
		alter(&d.local)
		pair[side] = d
	}
	for _, d := range pair {
		ledger := w.Source(d.side.Outbound())
		d.remote = pair[d.side.Other()].local
		for _, part := range d.layout.Parts {
			w.Must(ledger.Mine(evmtest.Creation(d.layout.Deployer, d.settings.Creation(part, d.layout, d.route()).Input())))
			d.local.CreatedIn = append(d.local.CreatedIn, ledger.Tip().Number)
		}
	}
	return pair
}

func TestASuccessorRefusesContractsThatItsPredecessorsFileLacks(t *testing.T) {
	w := audittest.New(t)
	pair := deploySuccessors(t, w, func(*protocol.End) {})
	var contracts []common.Address
	for _, d := range pair {
		own := w.Status(d.side).Contracts
		contracts = append(contracts, own.Governance, own.References, d.layout.Address(bridge.SlotPart))
	}
	for _, d := range pair {
		head := w.Source(d.side.Outbound()).Tip().Hash
		w.Must(errors.Join(d.VerifyCode(t.Context(), head), d.VerifyCreation(t.Context())))
		for _, contract := range contracts {
			if !must.Get(bridge.View(t.Context(), d.nodes, d.local.Bridge, head, bridge.Endpoint.PackIsDeadEnd(contract), bridge.Endpoint.UnpackIsDeadEnd)) {
				t.Errorf("the new %s would send to %s", d.side.Contract(), contract)
			}
		}
		if next := (bridge.Layout{Parts: d.layout.Parts}).End(d.local); !slices.Contains(next.Helpers(), d.local.Slot) {
			t.Error("a further move forgets the Slot that it replaces")
		}
	}
}

func TestASuccessorThatWouldSendToTheReferencesIsNotOurs(t *testing.T) {
	for _, d := range deploySuccessors(t, audittest.New(t), func(end *protocol.End) { end.References = common.Address{} }) {
		if err := d.VerifyCreation(t.Context()); !errors.Is(err, ErrNotOurs) {
			t.Errorf("the %s gives %v", d.side.Contract(), err)
		}
	}
}
