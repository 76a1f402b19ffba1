package admin

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// These tests leave out the verifying of a successor's code, which takes a real node. lab/e2e has that.

// deploySuccessor also makes its file the commands'.
func (w *world) deploySuccessor() Move {
	w.Move()
	for _, contract := range w.bridge {
		contract.End = w.Deployment.End(contract.Side)
	}
	return Move{From: w.bridge, To: w.Deployment, ValidBefore: time.Unix(int64(w.Brindle.Tip().Time+day), 0)}
}

// handOver has every end's endorsements from the start, which honest signers would not give.
func (w *world) handOver(m Move, contracts []*Contract) Task {
	return func(ctx context.Context) (_ Proposal, err error) {
		var (
			ends         [2]*viewBatch
			endorsements []protocol.Signature
		)
		for side, old := range m.From {
			if ends[side], err = m.readSuccessor(ctx, old); err != nil {
				return Proposal{}, err
			}
			endorsements = append(endorsements, w.sign(m.statement(ends[side]))...)
		}
		return m.handOver(ends, contracts, endorsements)
	}
}

func (w *world) handOverNext(m Move) {
	w.t.Helper()
	w.carryOut(theAdmin, w.handOver(m, []*Contract{w.plan(w.handOver(m, w.ends))[0].Contract}))
	w.finality()
}

func TestTheVaultMovesOnlyOnceTheMintersHandoverIsFinal(t *testing.T) {
	for name, contracts := range map[string]*audittest.World{"by confirmations": audittest.NewDeep(t, [3]uint32{2, 3, 9}), "by a tag": audittest.NewTagged(t)} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, contracts)
			pass := func(blocks int) {
				w.Brindle.Pass(blocks)
				w.Brindle.Finalized = w.Brindle.Tip().Number - 8
			}
			move := w.deploySuccessor()
			w.refuses(w.handOver(move, w.ends[:1]), "the Minter must hand over before")
			hasty := move
			hasty.ValidBefore = time.Unix(int64(w.Brindle.Tip().Time+1), 0)
			w.refuses(w.handOver(hasty, w.ends), "expire before")

			w.send(w.schedule(theAdmin, w.handOver(move, w.ends))...)
			w.Brindle.KeepsStates = 2
			pass(7)
			w.refuses(w.handOver(move, w.ends), "too early")
			pass(1)
			w.Brindle.Hide = func(types.Log) bool { return true }
			w.refuses(w.handOver(move, w.ends), "do not show")
			w.Brindle.Hide = nil
			if w.carryOut(theAdmin, w.handOver(move, w.ends)); w.InService(protocol.Ashgrove) != move.To.Ashgrove.Bridge {
				t.Error("the Vault has not moved")
			}
		})
	}
}

func TestAfterAMoveABurnToEitherVaultIsRefusedAndALoweredCapHolds(t *testing.T) {
	w := newDeepWorld(t)
	move := w.deploySuccessor()
	w.carryOut(theAdmin, Caps(w.ends, bindings.CapLimits{Daily: uint64(400_000 * protocol.Unit)}))
	for range protocol.Sides {
		w.handOverNext(move)
		for _, vault := range move.To.Ashgrove.Ends() {
			burn := bridge.Minter.PackBurn(bindings.IMinterBurn{Amount: units(remittance), ChainId: common.Big1, Recipient: vault})
			err := w.Brindle.Mine(evmtest.Tx{From: remitter, To: w.InService(protocol.Brindle), Data: burn})
			if revert, _ := errors.AsType[bridge.Revert](err); revert.Name != "BadRecipient" {
				t.Errorf("a burn to %s gives %v", vault, err)
			}
		}
	}
	for _, side := range protocol.Sides {
		if status := w.Status(side); status.Caps().Daily != 400_000*protocol.Unit || status.Contracts.Endpoint != move.To.End(side).Bridge {
			t.Errorf("%s has the caps %+v", status.Contracts.Endpoint, status.Caps())
		}
	}
}

// The bridge is paused, robbed, and cannot pay its queue. It moves as it is, and loses no transfer.
func TestABridgeMovesWhateverStateItIsIn(t *testing.T) {
	for repairedAfter := range 3 {
		for robbedAfter := range repairedAfter + 1 {
			t.Run(fmt.Sprintf("robbed after %d handovers, and repaired after %d", robbedAfter, repairedAfter), func(t *testing.T) {
				t.Parallel()
				w := newDeepWorld(t)
				move := w.deploySuccessor()
				for _, direction := range protocol.Directions {
					w.Send(direction, remitter, relative, remittance)
				}
				for moved := range 3 {
					if moved == robbedAfter {
						w.forgeMint(newcomer, 2*remittance)
						blocked := common.Address{0xb1}
						w.Issue(audittest.Dollar.PackBlacklist(blocked))
						for _, to := range []common.Address{newcomer, blocked} { // They are in another lane than the true burn.
							w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: to, Amount: 2_000 * remittance}))
						}
						w.forgeMint(w.Deployment.Brindle.Token, 5*remittance) // It is refunded.
						if w.take(audittest.Opening - 2_000*remittance); w.Deliver(protocol.Payouts, w.Waiting(protocol.Payouts)...) == nil {
							t.Fatal("the Vault can pay")
						}
						w.schedule(theAdmin, Pause(w.ends))
					}
					if moved == repairedAfter {
						if w.finality(); !w.Status(protocol.Ashgrove).Paused || !w.Status(protocol.Brindle).Paused || w.Plan().Shortfall != audittest.Opening+2*remittance {
							t.Fatalf("before the repair:\n%s", w.Audit())
						}
						w.send(w.planRepair()...)
						w.send(w.planResume()...)
					}
					if moved < 2 {
						w.handOverNext(move)
					}
				}
				w.Relay()
				report := w.FullAudit()
				if !report.Sound || report.Backing != report.Supply || w.received(protocol.Deposits) != remittance || w.received(protocol.Payouts) != remittance {
					t.Errorf("at the end:\n%s", report)
				}
			})
		}
	}
}

func TestAPauseThatMeetsAHandoverGoesToTheSuccessor(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.deploySuccessor()
		pool.isStuck = func(*types.Transaction) bool {
			w.HandOver(protocol.Brindle)
			pool.isStuck = nil
			return false
		}
		if said := run(Pause(w.ends), false); !w.Status(protocol.Brindle).Paused {
			w.t.Errorf("the new Minter runs, and the command said:\n%s", said)
		}
	})
}

// A thief who repeats its forgeries as true transfers raises no doubt, and leaves nothing that stops a move.
func TestARobbedAndRepairedBridgeIsResumedAndMoved(t *testing.T) {
	t.Parallel()
	w := newDeepWorld(t)
	repeat := func() {
		for _, direction := range protocol.Directions {
			w.Send(direction, remitter, relative, remittance)
		}
	}
	w.Issue(audittest.Dollar.PackBlacklist(relative))
	for range 2 {
		w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: remitter, Recipient: relative, Amount: remittance, Detail: 1 << 39}))
		w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: relative, Amount: remittance}))
		w.send(on(protocol.Ashgrove, w.planRepair())...)
		w.finality()
		w.send(w.plan(Repair{Bridge: w.bridge}.Task())...) // The command was killed between the ledgers.
		w.send(w.planResume()...)
		repeat()
		w.OnBoth(endpoint.PackPause())
		w.send(w.planResume()...)
		w.Relay()
	}
	repeat()
	move := w.deploySuccessor()
	w.handOverNext(move)
	w.handOverNext(move)
	w.Relay()
	if report := w.FullAudit(); !report.Sound || len(report.Doubts) > 0 || report.Owed != 3*remittance || report.Backing != report.Supply {
		t.Errorf("at the end:\n%s", report)
	}
}
