package admin

import (
	"context"
	"errors"
	"io"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const remittance = 10 * protocol.Unit

var remitter, relative = common.Address{0xa}, common.Address{0xb}

// ticking makes a block whenever it is asked for its head, as the audit needs to accuse an inbox that is ahead.
type ticking struct{ *evmtest.Node }

func (l ticking) Head(ctx context.Context) (ethrpc.Header, error) {
	l.Pass(1)
	return l.Node.Head(ctx)
}

// newDeepWorld has the default depths of Ashgrove on both ledgers.
func newDeepWorld(t *testing.T) *world {
	return newTickingWorld(t, audittest.NewDeep(t, [3]uint32{8, 16, 32}, remitter))
}

// newReleasedWorld has the ends of release 0.3.0, whose fees have no mark.
func newReleasedWorld(t *testing.T) *world {
	return newTickingWorld(t, audittest.NewReleased(t, [3]uint32{8, 16, 32}, remitter))
}

func newTickingWorld(t *testing.T, ledgers *audittest.World) *world {
	w := newWorld(t, ledgers)
	for _, contract := range w.ends {
		contract.list(ticking{w.Source(contract.Side.Outbound())})
	}
	return w
}

func (w *world) finality() { w.Ashgrove.Pass(32); w.Brindle.Pass(32) }

func (w *world) send(calls ...Call) {
	w.t.Helper()
	w.Must(w.mine(theAdmin, calls...))
}

// planRepair is steps 1 to 5 of the runbook. It returns the calls of step 6.
func (w *world) planRepair() []Call {
	w.t.Helper()
	w.OnBoth(endpoint.PackPause())
	w.finality()
	w.Give(w.Plan().Shortfall)
	return w.schedule(theAdmin, Repair{Bridge: w.bridge}.Task())
}

func on(side protocol.Side, calls []Call) []Call {
	return slices.DeleteFunc(slices.Clone(calls), func(call Call) bool { return call.Contract.Side != side })
}

func (w *world) planResume() []Call {
	w.t.Helper()
	w.finality()
	return w.plan(Resume(w.bridge, w.ends, false))
}

// dropDelivered has a too-deep reorg drop a transfer that was carried out. The runbook writes it off, and says that the
// same transaction after the resume is a new transfer.
func (w *world) dropDelivered(direction protocol.Direction) {
	before := w.Source(direction).Tip().Number
	w.Send(direction, remitter, relative, remittance)
	w.Relay()
	w.Source(direction).Rewind(before)
}

func (w *world) received(direction protocol.Direction) protocol.Amount {
	end := w.End(direction.Destination())
	has, err := bridge.View(w.t.Context(), end.RPC, end.Token, w.Source(direction.Reverse()).Tip().Hash,
		audittest.Dollar.PackBalanceOf(relative), audittest.Dollar.UnpackBalanceOf)
	w.Must(err)
	return protocol.Amount(has.Uint64())
}

// However an incident came to its end, next month's equal remittance is a transfer of its own.
func TestAWrittenOffDeliverySwallowsNoLaterTransfer(t *testing.T) {
	type ending struct {
		recover func(*world, protocol.Direction)
		unsound bool // It may leave the harmed inbox without its repair.
	}
	for name, ending := range map[string]ending{
		"nothing goes wrong": {recover: func(w *world, _ protocol.Direction) {
			w.send(w.planRepair()...)
			w.send(w.planResume()...)
		}},
		"repair is killed between the two ledgers": {recover: func(w *world, _ protocol.Direction) {
			calls := w.planRepair()
			w.send(on(protocol.Ashgrove, calls)...)
			w.finality()
			w.refuses(Resume(w.bridge, w.ends, false), "not resuming")
			w.send(on(protocol.Brindle, calls)...)
			w.send(w.planResume()...)
		}},
		"only the harmed end is repaired, and the resume is forced": {recover: func(w *world, direction protocol.Direction) {
			w.send(on(direction.Destination(), w.planRepair())...)
			w.send(w.plan(Refill(w.bridge, false))...)
			w.Resume()
		}},
		"only the other end is repaired, and the resume is forced": {unsound: true, recover: func(w *world, direction protocol.Direction) {
			w.send(on(direction.Source(), w.planRepair())...)
			w.Resume()
		}},
		"resume is killed between the two ledgers": {recover: func(w *world, direction protocol.Direction) {
			w.send(w.planRepair()...)
			w.send(w.planResume()[direction.Source()])
		}},
		"a reorg of six blocks moves the Vault's resume into an earlier block": {recover: func(w *world, _ protocol.Direction) {
			calls := w.planRepair()
			w.send(on(protocol.Ashgrove, calls)...)
			w.Ashgrove.Pass(32)
			w.Ashgrove.Wait(600) // The multisig takes ten minutes over the Minter's part.
			w.send(on(protocol.Brindle, calls)...)
			w.Brindle.Pass(32)
			w.send(w.plan(Resume(w.bridge, w.ends, false))...)
			w.Ashgrove.Tip().Time -= 5 * 12 // A rival branch can keep the old timestamps.
		}},
		"a second incident comes between the two resumes": {recover: func(w *world, direction protocol.Direction) {
			w.send(w.planRepair()...)
			w.send(w.planResume()[direction.Destination()])
			forged := protocol.Entry{Kind: protocol.Burn, Recipient: relative, Amount: remittance}
			if direction == protocol.Deposits {
				forged.Kind, forged.Sender, forged.Detail = protocol.Deposit, remitter, 1<<39
			}
			w.Must(w.Deliver(direction, forged))
			calls := w.planRepair()
			if w.send(calls...); len(calls) != 4 {
				w.t.Errorf("the second repair has %d calls, and needs one for each inbox, a refill and new fees", len(calls))
			}
			w.send(w.planResume()...)
		}},
	} {
		for _, direction := range protocol.Directions {
			t.Run(name+"/from "+direction.Source().String(), func(t *testing.T) {
				t.Parallel()
				w := newDeepWorld(t)
				w.dropDelivered(direction)
				ending.recover(w, direction)
				w.Ashgrove.Wait(30 * 24 * 60 * 60)
				w.finality()
				if report := w.Audit(); report.Sound == ending.unsound {
					t.Fatalf("after the recovery:\n%s", report)
				}

				before := w.received(direction)
				w.Send(direction, remitter, relative, remittance)
				if report := w.Audit(); report.Sound == ending.unsound || report.InFlight.Deposits+report.InFlight.Payouts != remittance {
					t.Errorf("a month later, with one honest transfer in flight:\n%s", report)
				}
				w.send(w.planRepair()...)
				w.send(w.planResume()...)
				w.Relay()
				if got, report := w.received(direction)-before, w.FullAudit(); got != remittance || !report.Sound || report.Backing != report.Supply {
					t.Errorf("%s was sent and %s paid, and the audit says:\n%s", remittance, got, report)
				}
			})
		}
	}
}

// The runbook's way for a loss to the dollar's issuer is "5, then 7", with no repair whose finality resume would wait for.
func TestResumeWaitsUntilTheBackingIsFinal(t *testing.T) {
	vault, million := audittest.Deployment.Ashgrove, big.NewInt(int64(1_000_000*protocol.Unit))
	drain := func(w *world) {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(relative, million)}))
		w.OnBoth(endpoint.PackPause())
		w.finality()
	}
	t.Run("by confirmations", func(t *testing.T) {
		w := newDeepWorld(t)
		drain(w)
		w.Issue(audittest.Dollar.PackMint(vault.Custodian, million))
		for final := w.Ashgrove.Tip().Number + 31; ; {
			_, err := Resume(w.bridge, w.ends, false)(t.Context())
			if head := w.Ashgrove.Tip().Number; (err == nil) != (head >= final) || err != nil && !errors.Is(err, ErrTooEarly) {
				t.Fatalf("the payment is final at block %d, and at %d: %v", final, head, err)
			} else if err == nil {
				return
			}
		}
	})
	t.Run("after a loss that is not final either", func(t *testing.T) {
		w := newDeepWorld(t)
		w.OnBoth(endpoint.PackPause())
		w.finality()
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(relative, million)}))
		w.Issue(audittest.Dollar.PackMint(vault.Custodian, million))
		w.refuses(Resume(w.bridge, w.ends, false), "too early")
		w.send(w.planResume()...)
	})
	t.Run("by a tag at which the node has no state", func(t *testing.T) {
		w := newWorld(t, audittest.NewTagged(t, remitter))
		drain(w)
		w.Ashgrove.KeepsStates, w.Ashgrove.Finalized = 4, w.Ashgrove.Tip().Number-10
		w.Issue(audittest.Dollar.PackMint(vault.Custodian, million))
		w.carryOut(theAdmin, Refill(w.bridge, false))
		paidAt, resume := w.Ashgrove.Tip().Number, Resume(w.bridge, w.ends, false)
		w.refuses(resume, "too early")
		w.Ashgrove.Pass(10)
		w.Ashgrove.Finalized = paidAt - 1
		w.refuses(resume, "too early")
		w.Ashgrove.Finalized = paidAt
		w.carryOut(theAdmin, resume)
	})
	t.Run("by a tag, without a refill", func(t *testing.T) {
		for _, keepsStates := range []uint64{4, 128} {
			w := newWorld(t, audittest.NewTagged(t, remitter))
			drain(w)
			w.Ashgrove.KeepsStates, w.Ashgrove.Finalized = keepsStates, w.Ashgrove.Tip().Number-10
			w.Give(1_000_000 * protocol.Unit)
			paidAt, resume := w.Ashgrove.Tip().Number, Resume(w.bridge, w.ends, false)
			w.refuses(resume, "too early")
			w.Ashgrove.Pass(10)
			w.Ashgrove.Finalized = paidAt - 1
			w.refuses(resume, "too early")
			w.Ashgrove.Finalized = paidAt
			w.carryOut(theAdmin, resume)
		}
	})
	t.Run("but not for traffic or a gift that it does not need", func(t *testing.T) {
		w := newDeepWorld(t)
		w.Issue(audittest.Dollar.PackBlacklist(relative))
		w.finality()
		for _, direction := range protocol.Directions {
			w.Send(direction, remitter, relative, remittance)
			w.Send(direction, remitter, remitter, 3*remittance)
		}
		w.Relay()
		w.Send(protocol.Deposits, remitter, relative, 7*remittance)
		w.OnBoth(endpoint.PackPause())
		w.Issue(audittest.Dollar.PackMint(vault.Custodian, common.Big1))
		w.carryOut(theAdmin, Resume(w.bridge, w.ends, false))
	})
}

func TestAResumeThatWaitsDoesNotEndALaterPause(t *testing.T) {
	w := newDeepWorld(t)
	w.send(w.planRepair()...)
	resume := Resume(w.bridge, w.ends, false)
	w.refuses(resume, "too early")
	w.finality()
	w.OnBoth(endpoint.PackPause())
	w.refuses(resume, "paused again")
}

func TestAForcedResumeDoesWithoutTheOtherLedger(t *testing.T) {
	w := newDeepWorld(t)
	w.OnBoth(endpoint.PackPause())
	w.bridge[protocol.Brindle].list(&evmtest.Node{Chain: w.Brindle.Chain, Down: true})
	resume := Resume(w.bridge, w.ends[:1], true)
	if calls := w.plan(resume); len(calls) != 1 || !strings.Contains(calls[0].Summary, "as the last resume did") {
		t.Fatalf("the calls are %+v", calls)
	}
	w.carryOut(theAdmin, resume)
}

func TestNodesThatAreCutOffLeaveNothingDone(t *testing.T) {
	w := newDeepWorld(t)
	w.OnBoth(endpoint.PackPause())
	w.finality()
	replacement := w.replacement(Admin, 48*time.Hour)
	seen := w.schedule(theAdmin, SetCheckpointSize(w.ends, 77))[0]
	for _, contract := range w.ends {
		chain := *w.Source(contract.Side.Outbound()).Chain
		chain.Blocks, chain.History = slices.Clone(chain.Blocks), nil
		contract.list(&evmtest.Node{Chain: &chain})
	}
	unseen := Call{To: seen.To, Data: inbox.PackSetCheckpointSize(1)}
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: seen.timelock.governance, Data: governance.PackSchedule(unseen.To, unseen.Data)}))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: seen.timelock.governance, Data: governance.PackSetMonitor(newcomer, true)}))
	w.Ashgrove.Wait(24 * 60 * 60)

	var said strings.Builder
	_, checked := (Repair{Bridge: w.bridge}).Check(t.Context())
	_, endorsed := replacement.Statements(t.Context(), w.ends)
	for command, err := range map[string]error{
		"cancel":         Run(t.Context(), Cancel(w.ends, unseen.ID()), Options{Out: &said}),
		"remove-monitor": Run(t.Context(), SetMonitors(w.ends, []common.Address{newcomer}, false), Options{Out: &said}),
		"resume":         Run(t.Context(), Resume(w.bridge, w.ends, false), Options{Out: &said}),
		"status":         Status(t.Context(), w.ends, io.Discard),
		"repair --check": checked,
		"endorse":        endorsed,
	} {
		if !errors.Is(err, ethrpc.ErrCannotTell) || strings.Contains(said.String(), "Nothing to do") {
			t.Errorf("%s gave %v, and said %q", command, err, &said)
		}
	}
	if len(w.plan(Cancel(w.ends[:1], seen.ID()))) != 1 || len(w.plan(Pause(w.ends))) != 2 {
		t.Error("a cancellation or a pause should not wait for the nodes")
	}
}

// Anybody can send the Vault nothing, or take nothing from it, while the bridge is paused too.
func TestTransfersOfNothingDoNotPreventARepair(t *testing.T) {
	t.Parallel()
	const mostLogs = 10_000 // of a hosted node
	w, vault := newDeepWorld(t), audittest.Deployment.Ashgrove
	w.dropDelivered(protocol.Payouts)
	w.OnBoth(endpoint.PackPause())
	for range mostLogs + 1 {
		w.Ashgrove.Submit(evmtest.Tx{From: newcomer, To: vault.Token, Data: audittest.Dollar.PackTransfer(vault.Custodian, common.Big0)})
		w.Ashgrove.Submit(evmtest.Tx{From: newcomer, To: vault.Token, Data: audittest.Dollar.PackTransferFrom(vault.Custodian, newcomer, common.Big0)})
	}
	w.Ashgrove.Pass(1)
	w.ends[0].list(withCode{&bridgetest.Provider{Client: ticking{w.Ashgrove}, Meter: new(bridgetest.Meter), MaxLogs: mostLogs}, w.Ashgrove})

	w.send(w.planRepair()...)
	w.send(w.planResume()...)
	s, err := new(audit.Replay).ReadNewest(t.Context(), w.bridge.ForAudit(), w.Fresh())
	w.Must(err)
	if r := audit.Judge(s, 0, 0); !r.Sound || r.Ashgrove.Unread != 1 || len(r.History) != 1 {
		t.Errorf("wrong report:\n%s", r)
	}
}

// The nodes are pruned and have a provider's limits, and each way has carried a billion transfers.
func TestAYearOldBridgeIsRepairedAndResumedInAFewRequests(t *testing.T) {
	w, meter := newWorld(t, audittest.NewOld(t, remitter)), new(bridgetest.Meter)
	for _, contract := range w.ends {
		node := w.Source(contract.Side.Outbound())
		provider := evmtest.Pruned(node, meter)
		provider.Client = ticking{node}
		contract.list(withCode{provider, node})
	}
	w.Send(protocol.Deposits, remitter, relative, remittance)
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: newcomer, Amount: remittance, Detail: 1 << 39}))
	w.send(w.planRepair()...)
	w.send(w.planResume()...)
	w.Relay()
	t.Logf("%d requests, and %d KB of logs", meter.Requests, meter.LogBytes>>10)
	if r := w.Audit(); !r.Sound || w.received(protocol.Deposits) != remittance || meter.Requests > 250 || meter.LogBytes > 1<<20 {
		t.Errorf("wrong or costly:\n%s", r)
	}
}

// A thief delivers the second of two deposits. A call made by hand misstates what the Vault had sent, which the Minter cannot check.
func TestARepairIsNotPlannedOnABasisThatMayBeFalse(t *testing.T) {
	for name, c := range map[string]struct{ invented, resumed, forged bool }{
		"an old outbox, so that the deposit would be minted twice":  {resumed: true},
		"an invented outbox, with the same result":                  {invented: true, resumed: true},
		"an invented outbox, so that a later deposit would be void": {invented: true, forged: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newDeepWorld(t)
			w.Send(protocol.Deposits, remitter, relative, 2*remittance)
			if !c.forged {
				w.Send(protocol.Deposits, remitter, relative, remittance)
			}
			w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: remitter, Recipient: relative, Amount: remittance, Detail: 1 << 39}))
			w.OnBoth(endpoint.PackPause())
			wrong, inbound := evmtest.EmptyRepair(protocol.Brindle, w.Status(protocol.Brindle)), protocol.Ashgrove
			wrong.Cursors[0], wrong.Values[0] = bindings.Position{Hash: audittest.Deployment.Leg(protocol.Deposits).Origin()[0].Hash}, common.Big0
			if !c.invented {
				wrong.Basis[inbound].Sent = wrong.Cursors
			}
			w.Must(w.Execute(protocol.Deposits, inbox.PackRepair(wrong)))
			if c.resumed {
				w.Resume()
			} else {
				w.Must(w.Govern(protocol.Payouts, endpoint.PackResume(w.Status(protocol.Ashgrove).LastPause.Id, 0)))
				w.Send(protocol.Deposits, remitter, relative, remittance)
			}
			w.OnBoth(endpoint.PackPause())
			w.finality()
			w.refuses(Repair{Bridge: w.bridge}.Task(), "cannot tell whether deposit 0/2")
			if report := w.Audit(); len(report.Doubts) != 1 || strings.Contains(report.String(), "passes over it") != c.forged {
				t.Errorf("the audit does not say what the plan assumes:\n%s", report)
			}

			// The admin can still choose the plan, which settles the question.
			w.Give(w.Plan().Shortfall)
			w.carryOut(theAdmin, Repair{Bridge: w.bridge, Force: true}.Task())
			w.send(w.planResume()...)
			if report := w.Audit(); !report.Sound || len(report.Doubts) > 0 {
				t.Errorf("after the forced repair:\n%s", report)
			}
		})
	}
}

// misstate has a thief deliver one of some equal deposits. A call made by hand then rewinds the Minter, and says that the Vault had sent nothing.
func (w *world) misstate(equal int) {
	w.Send(protocol.Deposits, remitter, relative, 2*remittance)
	for range equal {
		w.Send(protocol.Deposits, remitter, relative, remittance)
	}
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: remitter, Recipient: relative, Amount: remittance, Detail: 1 << 39}))
	w.OnBoth(endpoint.PackPause())
	wrong := evmtest.EmptyRepair(protocol.Brindle, w.Status(protocol.Brindle))
	wrong.Cursors[0], wrong.Values[0] = bindings.Position{Hash: audittest.Deployment.Leg(protocol.Deposits).Origin()[0].Hash}, common.Big0
	wrong.Basis[protocol.Ashgrove].Sent = wrong.Cursors
	w.Must(w.Execute(protocol.Deposits, inbox.PackRepair(wrong)))
	w.Give(remittance)
	w.Must(w.Govern(protocol.Payouts, escrow.PackRefill(units(w.Read().Balance))))
}

// Bug recovery-31.
func TestNoCommandPassesOverADoubtInSilence(t *testing.T) {
	t.Run("resume", func(t *testing.T) {
		w := newDeepWorld(t)
		w.misstate(1)
		w.finality()
		w.refuses(Resume(w.bridge, w.ends, false), "cannot tell whether deposit 0/2")
		w.carryOut(theAdmin, Repair{Bridge: w.bridge, Force: true}.Task())
		w.send(w.planResume()...)
	})
	t.Run("repair --check", func(t *testing.T) {
		w := newDeepWorld(t)
		w.misstate(1)
		w.finality()
		w.schedule(theAdmin, Repair{Bridge: w.bridge, Force: true}.Task())
		if _, err := (Repair{Bridge: w.bridge}).Check(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot tell whether deposit 0/2") {
			t.Errorf("the guardian is told %v", err)
		}
		if said, err := (Repair{Bridge: w.bridge, Force: true}).Check(t.Context()); !strings.Contains(said, "the 3 calls") || err != nil {
			t.Errorf("a forced check gives %q, %v", said, err)
		}
	})
	t.Run("more than are listed", func(t *testing.T) {
		w := newDeepWorld(t)
		w.misstate(1003)
		if doubts := w.Audit().Doubts; len(doubts) != 1000 || !strings.Contains(doubts[999], "3 more") {
			t.Errorf("of 1003 doubts, it lists %d, ending with %q", len(doubts), doubts[len(doubts)-1:])
		}
	})
}

// Bug recovery-30. A sequencer that catches up may stamp its blocks a day early.
func TestAnOldOutboxIsNoticedInABackdatedRepair(t *testing.T) {
	w := newDeepWorld(t)
	const day = 24 * 60 * 60
	before := len(w.Ashgrove.Blocks)
	w.misstate(1)
	for i := range w.Ashgrove.Blocks[before:] {
		w.Ashgrove.Blocks[before+i].Time += day // The true time, which Brindle's stamps have yet to reach.
	}
	w.Ashgrove.Wait(day)
	w.Resume()
	w.OnBoth(endpoint.PackPause())
	w.finality()
	w.refuses(Repair{Bridge: w.bridge}.Task(), "cannot tell whether deposit 0/2")
}

// The audit does not show every reason to pause: a reorg may have removed the forgery, and the keys are stolen all the same.
func TestAResumeThatWaitsDoesNotNameALaterPause(t *testing.T) {
	vault, million := audittest.Deployment.Ashgrove, big.NewInt(int64(1_000_000*protocol.Unit))
	w := newDeepWorld(t)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(relative, million)}))
	w.Must(w.mine(theAdmin, w.plan(Pause(w.ends[:1]))...))
	w.finality()
	w.Issue(audittest.Dollar.PackMint(vault.Custodian, million))
	resume := Resume(w.bridge, w.ends[:1], false)
	w.refuses(resume, "too early")
	w.Must(w.mine(theAdmin, w.plan(Pause(w.ends[1:]))...))
	w.finality()
	w.refuses(resume, "brindle has been paused again")
	w.carryOut(theAdmin, Resume(w.bridge, w.ends[:1], false))
}

// Both pauses have the same ID. The second may be a monitor's, for a theft that the audit cannot see.
func TestAResumeThatWaitsDoesNotNameAPauseThatReplacesTheFirst(t *testing.T) {
	vault, million := audittest.Deployment.Ashgrove, big.NewInt(int64(1_000_000*protocol.Unit))
	w := newDeepWorld(t)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: vault.Custodian, To: vault.Token, Data: audittest.Dollar.PackTransfer(relative, million)}))
	w.Must(w.mine(theAdmin, w.plan(Pause(w.ends[:1]))...))
	w.finality()
	w.Issue(audittest.Dollar.PackMint(vault.Custodian, million))
	fork := w.Brindle.Tip().Number
	w.Must(w.mine(theAdmin, w.plan(Pause(w.ends[1:]))...))
	resume := Resume(w.bridge, w.ends[:1], false)
	w.refuses(resume, "too early")
	w.Brindle.Rewind(fork)
	w.Must(w.mine(theAdmin, w.plan(Pause(w.ends[1:]))...))
	w.finality()
	w.refuses(resume, "brindle has been paused again")
	w.carryOut(theAdmin, Resume(w.bridge, w.ends[:1], false))
}

// Bug recovery-72. A call made by hand voids a true debt. Calls on both ends follow it, which are made by hand too, and change nothing.
func TestAPlanTakesNoOlderRepairOnTrust(t *testing.T) {
	w := newDeepWorld(t)
	w.Issue(audittest.Dollar.PackBlacklist(relative))
	w.Send(protocol.Payouts, remitter, relative, remittance)
	w.Relay()
	for _, debts := range [][]bindings.IEscrowRange{{{Creditor: relative, Position: common.Big0, Amount: big.NewInt(int64(remittance))}}, nil} {
		w.OnBoth(endpoint.PackPause())
		calls := [2]bindings.IInboxRepair{}
		for _, side := range protocol.Sides {
			calls[side] = evmtest.EmptyRepair(side, w.Status(side))
			calls[side].Basis = w.Plan().Basis
		}
		w.Must(w.Execute(protocol.Payouts, escrow.PackCorrectDebts(nil, debts)))
		w.Must(w.Execute(protocol.Payouts, inbox.PackRepair(calls[protocol.Ashgrove])))
		w.Must(w.Execute(protocol.Deposits, inbox.PackRepair(calls[protocol.Brindle])))
		w.Resume()
		w.Send(protocol.Deposits, remitter, remitter, remittance)
		w.Relay()
	}
	w.OnBoth(endpoint.PackPause())
	w.finality()
	w.carryOut(theAdmin, Repair{Bridge: w.bridge}.Task())
	w.send(w.planResume()...)
	if r := w.FullAudit(); !r.Sound || !w.Audit().Sound || r.Owed != remittance {
		t.Errorf("the debt was not restored:\n%s", r)
	}
}

func TestATransactionThatAReorgDroppedDoesNotPayAgainAfterTheRecovery(t *testing.T) {
	t.Parallel()
	for _, direction := range protocol.Directions {
		w := newDeepWorld(t)
		source := w.Source(direction)
		before := source.Tip().Number
		w.Send(direction, remitter, relative, remittance)
		kept := source.Tip().Txs
		w.Relay()
		source.Rewind(before)
		w.send(w.planRepair()...)
		if again := w.plan(Repair{Bridge: w.bridge}.Task()); len(again) > 0 {
			t.Errorf("a second run has %d more calls", len(again))
		}
		w.send(w.planResume()...)
		if err := bridge.Explain(source.Mine(kept[0])); err == nil || !strings.Contains(err.Error(), "WrongFee") {
			t.Errorf("the dropped transaction from %s gives %v", direction.Source(), err)
		}
		if fees := w.Status(direction.Destination()).Terms.FeesGwei; fees != [protocol.Lanes]uint64{} {
			t.Errorf("the other ledger's fees have become %v", fees)
		}
	}
}

// A change of the terms names every fee, so one that was scheduled before the incident would bring the old fees back.
func TestNoChangeOfTermsLetsADroppedTransactionPayAgain(t *testing.T) {
	t.Parallel()
	w := newReleasedWorld(t)
	vault := w.ends[:1]
	older := Terms{Minimum: 5, FeesGwei: &[protocol.Lanes]uint64{}}
	w.schedule(theAdmin, SetTerms(vault, older))
	w.dropDelivered(protocol.Deposits)
	w.send(w.planRepair()...)
	w.refuses(SetTerms(vault, older), "could pay again")
	w.send(w.planResume()...)
	w.refuses(SetTerms(vault, older), "could pay again")
	w.refuses(SetTerms(vault, Terms{FeesGwei: &[protocol.Lanes]uint64{9, 0, 9}}), "could pay again")

	w.carryOut(theAdmin, SetTerms(vault, Terms{Minimum: 5}))
	w.carryOut(theAdmin, SetTerms(vault, Terms{FeesGwei: &[protocol.Lanes]uint64{1, 5, 9}}))
	w.carryOut(theAdmin, SetTerms(vault, Terms{FeesGwei: &[protocol.Lanes]uint64{1, 2, 3}, Force: true}))
	if fees := w.Status(protocol.Ashgrove).Terms.FeesGwei; fees != [protocol.Lanes]uint64{1, 2, 3} {
		t.Errorf("the fees are %v", fees)
	}
}

// The repair adds a gwei to the fees that it finds, so they must not fall by that much before it.
func TestFeesFallFreelyOnlyOutsideAnIncident(t *testing.T) {
	t.Parallel()
	w := newReleasedWorld(t)
	for _, fee := range []uint64{3, 2} {
		w.carryOut(theAdmin, SetTerms(w.ends, Terms{FeesGwei: &[protocol.Lanes]uint64{fee, fee, fee}}))
	}
	w.OnBoth(endpoint.PackPause())
	w.refuses(SetTerms(w.ends, Terms{FeesGwei: &[protocol.Lanes]uint64{1, 1, 1}}), "could pay again")
}

func TestACutJustBeforeThePauseLetsNoDroppedTransactionPayAgain(t *testing.T) {
	t.Parallel()
	w := newDeepWorld(t)
	vault, source := w.ends[:1], w.Source(protocol.Deposits)
	w.carryOut(theAdmin, SetTerms(vault, Terms{FeesGwei: &[protocol.Lanes]uint64{1, 1, 1}}))
	cut := w.schedule(theAdmin, SetTerms(vault, Terms{FeesGwei: &[protocol.Lanes]uint64{}}))
	w.Send(protocol.Deposits, remitter, relative, remittance)
	dropped := source.Tip()
	w.Relay()
	source.Rewind(dropped.Number - 1)
	w.Must(w.mine(theAdmin, cut...))
	w.send(w.planRepair()...)
	w.send(w.planResume()...)
	w.shows("wei on top of every fee")
	for _, fee := range []uint64{0, 1} {
		w.carryOut(theAdmin, SetTerms(vault, Terms{Minimum: 5, FeesGwei: &[protocol.Lanes]uint64{fee, fee, fee}}))
		if err := bridge.Explain(source.Mine(dropped.Txs[0])); err == nil || !strings.Contains(err.Error(), "WrongFee") {
			t.Errorf("at a fee of %d gwei, the dropped transaction gives %v", fee, err)
		}
		w.Send(protocol.Deposits, remitter, relative, remittance)
	}
}
