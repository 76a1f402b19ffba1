package deploy

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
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
			settings := audittest.Settings(side, [3]uint32{1, 1, 1})
			settings.Inherited = w.Status(side).Contracts
			layout := bridge.Layout{Deployer: deployer, Parts: settings.Parts(side, old.End)}
			next.Ashgrove, next.Brindle = layout.End(next.Ashgrove), layout.End(next.Brindle)
			for _, part := range layout.Parts {
				w.Must(ledger.Mine(evmtest.Creation(deployer, settings.Creation(part, layout, next.Leg(side.Outbound())).Input())))
			}
			nodes := serve(t, ledger)
			successor := At(nodes, next, side)
			w.Must(errors.Join(successor.VerifyCode(t.Context(), ledger.Tip().Hash), successor.VerifyInherited(t.Context(), ledger.Tip().Hash)))

			recompile(w, side, old.Bridge, old.Token, old.Inbox, old.Reader, settings.Inherited.Governance, settings.Inherited.References)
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

			misnamed = successor
			misnamed.local.Reader = old.Reader
			if err := misnamed.VerifyCode(t.Context(), ledger.Tip().Hash); !errors.Is(err, ErrNotOurs) {
				t.Errorf("a file that names another Reader gives %v", err)
			}

			// The successor is given a Governance of its own, which is a copy of the true one.
			governance, copied := settings.Inherited.Governance, common.Address{0xc0, 0xff, 0xee}
			w.Must(ledger.Mine(evmtest.Tx{Effect: func(world *state.StateDB) {
				world.SetCode(copied, world.GetCode(governance), 0)
				world.SetCode(successor.local.Bridge, bytes.ReplaceAll(world.GetCode(successor.local.Bridge), governance[:], copied[:]), 0)
			}}))
			if obeyed, err := successor.address(t.Context(), successor.local.Bridge, bridge.Endpoint.PackGovernance(), ledger.Tip().Hash); err != nil || obeyed != copied {
				t.Fatalf("the successor obeys %s: %v", obeyed, err)
			}
			if err := successor.VerifyCode(t.Context(), ledger.Tip().Hash); !errors.Is(err, ErrNotOurs) {
				t.Errorf("a successor with another Governance gives %v", err)
			}
		})
	}
}

func TestAVaultWithAPartMissingReplacedOrMisroutedIsRefused(t *testing.T) {
	for want, alter := range map[string]func(*bridge.Settings, *bridge.Layout){
		"names no OnwardDeposits": func(_ *bridge.Settings, l *bridge.Layout) {
			l.Parts = slices.DeleteFunc(l.Parts, func(part bridge.Part) bool { return part == bridge.OnwardPart })
		},
		"what created the Forwarder": func(s *bridge.Settings, _ *bridge.Layout) {
			s.Routes = append(s.Routes, bridge.RouteTo(audittest.Deployment))
		},
		"does not keep": func(_ *bridge.Settings, l *bridge.Layout) { l.Parts = slices.Insert(l.Parts, 0, bridge.ForwarderPart) },
	} {
		w := audittest.NewPrevious(t)
		if want == "does not keep" {
			w = audittest.New(t)
		}
		file, settings := w.Deployment, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
		settings.Inherited = w.Status(protocol.Ashgrove).Contracts
		layout := bridge.Layout{Deployer: common.Address{0xaa}, Parts: settings.Parts(protocol.Ashgrove, file.Ashgrove)}
		alter(&settings, &layout)
		file.Ashgrove = layout.End(file.Ashgrove)
		for _, part := range layout.Parts {
			w.Must(w.Ashgrove.Mine(evmtest.Creation(layout.Deployer, settings.Creation(part, layout, file.Leg(protocol.Deposits)).Input())))
			file.Ashgrove.CreatedIn = append(file.Ashgrove.CreatedIn, w.Ashgrove.Tip().Number)
		}
		vault := At(serve(t, w.Ashgrove), file, protocol.Ashgrove)
		if err := errors.Join(vault.VerifyCode(t.Context(), w.Ashgrove.Tip().Hash), vault.VerifyCreation(t.Context())); !errors.Is(err, ErrNotOurs) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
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

func TestANewBridgeMustHaveThisBuildsCodeInEachContract(t *testing.T) {
	for _, side := range protocol.Sides {
		for _, part := range audittest.Settings(side, [3]uint32{1, 1, 1}).Parts(side, protocol.End{}) {
			w := audittest.New(t)
			ledger := w.Source(side.Outbound())
			end := At(serve(t, ledger), audittest.Deployment, side)
			w.Must(end.VerifyCode(t.Context(), ledger.Tip().Hash))
			recompile(w, side, evmtest.Layout(audittest.Admin, side).Address(part))
			if err := end.VerifyCode(t.Context(), ledger.Tip().Hash); !errors.Is(err, ErrNotOurs) {
				t.Errorf("on %s, another part %d gives %v", side, part, err)
			}
		}
	}
}

func TestOnlyOurExecutorHasAnOwner(t *testing.T) {
	w, executor := audittest.New(t), evmtest.Layout(audittest.Admin, protocol.Brindle).Address(bridge.AdminPart)
	end := At(serve(t, w.Brindle), audittest.Deployment, protocol.Brindle)
	if owner, err := end.VerifyExecutor(t.Context(), w.Brindle.Tip().Hash, executor); err != nil || owner != audittest.Admin {
		t.Errorf("the owner is %s: %v", owner, err)
	}
	recompile(w, protocol.Brindle, executor)
	for _, other := range []common.Address{executor, audittest.Admin} {
		if _, err := end.VerifyExecutor(t.Context(), w.Brindle.Tip().Hash, other); !errors.Is(err, ErrNotOurs) {
			t.Errorf("%s gives %v", other, err)
		}
	}
}

// The Inbox only hashes its remote into its cursors, and an end has just two bytes of the other ledger's custodian in its code.
func TestAnAddressThatAConstructorOnlyStoresMustBeTheFiles(t *testing.T) {
	for name, falsified := range map[string]bridge.Part{"Inbox": bridge.InboxPart, "Minter": bridge.EndPart} {
		w, file := audittest.New(t), audittest.Deployment
		settings := audittest.Settings(protocol.Brindle, [3]uint32{1, 1, 1})
		layout := bridge.Layout{Deployer: common.Address{0xaa}, Parts: settings.Parts(protocol.Brindle, protocol.End{})}
		file.Brindle = layout.End(protocol.End{ChainID: file.Brindle.ChainID})
		for _, part := range layout.Parts {
			route := file.Leg(protocol.Payouts)
			if part == falsified {
				map[string]*common.Address{"Inbox": &route.Destination.Bridge, "Minter": &route.Destination.Custodian}[name][0]++
			}
			w.Must(w.Brindle.Mine(evmtest.Creation(layout.Deployer, settings.Creation(part, layout, route).Input())))
			file.Brindle.CreatedIn, file.Brindle.DeployedAt = append(file.Brindle.CreatedIn, w.Brindle.Tip().Number), w.Brindle.Tip().Number
		}
		minter := At(serve(t, w.Brindle), file, protocol.Brindle)
		w.Must(minter.VerifyCode(t.Context(), w.Brindle.Tip().Hash))
		if err := minter.VerifyCreation(t.Context()); !errors.Is(err, ErrNotOurs) || !strings.Contains(err.Error(), name) {
			t.Errorf("a false %s gives %v", name, err)
		}
	}
}

func TestASuccessorTakesDeliveriesAsItsPredecessorDoesUnlessThePlanSays(t *testing.T) {
	w, plan := audittest.New(t), DefaultPlan() // Unlike a usual one, its Minter has no Slot.
	for stated, want := range map[*bool]bool{plan.Brindle.OneDeliveryPerBlock: false, new(true): true} {
		d := &ledgerDeployer{Contract: At(serve(t, w.Brindle), audittest.Deployment, protocol.Brindle), plan: LedgerPlan{OneDeliveryPerBlock: stated}}
		if w.Must(d.inherit(t.Context(), plan, w.Brindle.Tip().Header)); d.settings.OneDeliveryPerBlock != want {
			t.Errorf("one_delivery_per_block should be %t", want)
		}
	}
}
