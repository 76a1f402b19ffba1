package deploy

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
)

func serve(t *testing.T, ledger *evmtest.Node) *ethrpc.Quorum {
	nodes := ethrpc.DialQuorum(ledger.Rules.ChainID.Uint64(), ledger.Serve(t, ledger))
	t.Cleanup(nodes.Close)
	return nodes
}

// recompile gives contracts other bytes and the same behaviour, as other compiler settings do.
func recompile(w *audittest.World, side protocol.Side, contracts ...common.Address) {
	w.Must(w.Source(side.Outbound()).Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
		for _, address := range contracts {
			world.SetCode(address, append(slices.Clone(world.GetCode(address)), 0), 0)
		}
	}}))
}

func TestASuccessorMayInheritAnotherReleasesContracts(t *testing.T) {
	for _, side := range protocol.Sides {
		t.Run(side.String(), func(t *testing.T) {
			w, deployer, next := audittest.New(t), common.Address{0xaa}, audittest.Deployment
			ledger, old := w.Source(side.Outbound()), w.End(side)
			next.Ashgrove.Bridge, next.Brindle.Bridge = crypto.CreateAddress(deployer, 0), crypto.CreateAddress(deployer, 0)
			settings := audittest.Settings(side, [3]uint32{1, 1, 1})
			settings.Predecessor = old.Bridge
			w.Must(ledger.Mine(evmtest.Creation(deployer, settings.CreationCode(next.Route(side.Outbound())))))
			nodes := serve(t, ledger)
			successor := At(nodes, next, side)
			w.Must(errors.Join(successor.VerifyCode(t.Context(), ledger.Tip().Hash), successor.VerifyInherited(t.Context(), ledger.Tip().Hash)))

			recompile(w, side, old.Bridge, old.Token, w.Status(side).Governance, w.Status(side).References)
			if err := successor.VerifyCode(t.Context(), ledger.Tip().Hash); err != nil {
				t.Errorf("a genuine successor is refused: %v", err)
			}
			if err := successor.VerifyInherited(t.Context(), ledger.Tip().Hash); !errors.Is(err, ErrNotOurs) {
				t.Errorf("what it inherits passes for this build's: %v", err)
			}

			misnamed := successor
			misnamed.local.Token = deployer
			if err := misnamed.VerifyCode(t.Context(), ledger.Tip().Hash); err == nil {
				t.Error("a file that names another token is accepted")
			}

			// The successor is given a Governance of its own, which is a copy of the true one.
			governance, copied := w.Status(side).Governance, common.Address{0xc0, 0xff, 0xee}
			w.Must(ledger.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
				world.SetCode(copied, world.GetCode(governance), 0)
				world.SetCode(successor.local.Bridge, bytes.ReplaceAll(world.GetCode(successor.local.Bridge), governance[:], copied[:]), 0)
			}}))
			if status, err := (bridge.Bridge{RPC: ledger, End: successor.local}).Status(t.Context(), ledger.Tip().Hash); err != nil || status.Governance != copied {
				t.Fatalf("the successor obeys %s: %v", status.Governance, err)
			}
			if err := successor.VerifyCode(t.Context(), ledger.Tip().Hash); !errors.Is(err, ErrNotOurs) {
				t.Errorf("a successor with another Governance gives %v", err)
			}
		})
	}
}

func TestAnAddressWithoutTheContractIsAVerdictAndNotAFailedRequest(t *testing.T) {
	returnsAWord := program.New().Return(0, common.HashLength).Bytes()
	for name, code := range map[string][]byte{"no code": nil, "another contract": returnsAWord} {
		w := audittest.New(t)
		minter := At(serve(t, w.Brindle), audittest.Deployment, protocol.Brindle)
		w.Must(w.Brindle.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(minter.local.Bridge, code, 0) }}))
		if err := minter.VerifyCode(t.Context(), w.Brindle.Tip().Hash); !errors.Is(err, ErrNotOurs) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestANewBridgeMustHaveThisBuildsSharedContracts(t *testing.T) {
	w := audittest.New(t)
	minter := At(serve(t, w.Brindle), audittest.Deployment, protocol.Brindle)
	w.Must(minter.VerifyCode(t.Context(), w.Brindle.Tip().Hash))
	recompile(w, protocol.Brindle, w.Status(protocol.Brindle).Governance)
	if err := minter.VerifyCode(t.Context(), w.Brindle.Tip().Hash); !errors.Is(err, ErrNotOurs) {
		t.Errorf("another Governance gives %v", err)
	}
}
