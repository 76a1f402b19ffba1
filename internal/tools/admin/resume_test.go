package admin

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// take has the dollar's issuer take from the Escrow.
func (w *world) take(amount protocol.Amount) {
	end := w.Deployment.Ashgrove
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: end.Custodian, To: end.Token, Data: audittest.Dollar.PackTransfer(common.Address{0x15}, units(amount))}))
}

func (w *world) forgeMint(to common.Address, amount protocol.Amount) {
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Sender: to, Recipient: to, Amount: amount, Detail: 1 << 39}))
}

func TestAResumeNamesTheOtherLedgersCuresOnceTheyAreFinal(t *testing.T) {
	for _, force := range []bool{false, true} {
		w := newDeepWorld(t)
		w.forgeMint(newcomer, remittance)
		w.send(w.planRepair()...)
		if !force {
			w.refuses(Resume(w.bridge, w.ends, false), "too early")
			w.finality()
		}
		w.carryOut(theAdmin, Resume(w.bridge, w.ends, force))
		vault, minter := w.Status(protocol.Ashgrove), w.Status(protocol.Brindle)
		if vault.LastPause.OtherCures != 1 || minter.LastPause.OtherCures != 2 {
			t.Errorf("after two repairs and a refill, the resumes are %+v and %+v", vault.LastPause, minter.LastPause)
		}
	}
}

// Two deposits are waiting, so only the logs can show that a cursor behind them is forged.
func TestNotEvenAForcedResumeForgivesABadState(t *testing.T) {
	forge := func(count int) func(*world) {
		return func(w *world) {
			for range count {
				w.forgeMint(newcomer, remittance+1)
			}
		}
	}
	repair := func(w *world) { w.send(w.planRepair()...) }
	refill := func(w *world) {
		w.refuses(Refill(w.bridge, false), "first send 10 of")
		w.Give(remittance)
		w.carryOut(theAdmin, Refill(w.bridge, false))
	}
	for name, c := range map[string]struct{ harm, cure func(*world) }{
		"forged behind the outbox": {forge(1), repair},
		"forged level with it":     {forge(2), repair},
		"forged ahead of it":       {forge(3), repair},
		"a loss":                   {func(w *world) { w.take(remittance) }, refill},
		"another minter": {
			func(w *world) { w.Brindle.SetBalance(w.Deployment.Brindle.Token, newcomer, uint64(remittance)) },
			func(w *world) {
				w.carryOut(theAdmin, Rebook(w.bridge))
				w.refuses(Resume(w.bridge, w.ends, true), "not resuming")
				refill(w)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newDeepWorld(t)
			for i := range 3 {
				if w.Send(protocol.Deposits, remitter, relative, remittance); i == 0 {
					w.Relay()
				}
			}
			c.harm(w)
			w.OnBoth(endpoint.PackPause())
			w.finality()
			w.finality()
			for side := range w.ends {
				w.refuses(Resume(w.bridge, w.ends[side:side+1], true), "not resuming")
			}
			c.cure(w)
			w.send(w.planResume()...)
			if report := w.Audit(); !report.Sound || report.Ashgrove.Paused || report.Brindle.Paused {
				t.Errorf("after the cure:\n%s", report)
			}
		})
	}
}

func TestACureThatChangesNothingIsMadeOnceInEachPause(t *testing.T) {
	w := newDeepWorld(t)
	for pauses := uint64(1); pauses <= 2; pauses++ {
		w.Give(remittance)
		w.OnBoth(endpoint.PackPause())
		w.carryOut(theAdmin, Refill(w.bridge, false))
		w.carryOut(theAdmin, Rebook(w.bridge))
		w.send(w.planResume()...)
		if booked := w.Read().Booked; w.Status(protocol.Ashgrove).Cures != pauses || w.Status(protocol.Brindle).Cures != pauses || booked != audittest.Opening {
			t.Errorf("after pause %d the cures are wrong, or the gift is among the %s that is booked", pauses, booked)
		}
	}
}

func TestAForcedResumeNamesNothingOnALiarsWord(t *testing.T) {
	w := newWorld(t, audittest.New(t, remitter))
	w.Repair()
	honest, down := &evmtest.Node{Chain: w.Brindle.Chain}, &evmtest.Node{Chain: w.Brindle.Chain, Down: true}
	for seed := range uint64(50) {
		for _, third := range []*evmtest.Node{honest, down} {
			synctest.Test(t, func(t *testing.T) {
				w.bridge[protocol.Ashgrove].list(w.Ashgrove)
				w.bridge[protocol.Brindle].list(evmtest.NewLiar(honest, seed), honest, third)
				call := must.Get(Resume(w.bridge, w.ends[:1], true)(t.Context())).Calls[0]
				if !bytes.Equal(call.Data, endpoint.PackResume(1, 1)) && (third == honest || !bytes.Equal(call.Data, endpoint.PackResume(1, 0))) {
					t.Errorf("with seed %d it would %s", seed, call.Summary)
				}
				time.Sleep(time.Hour) // The liar may still hang.
			})
		}
	}
}

func TestAResumeThatWaitsDoesNotGoOnWithoutADroppedRotation(t *testing.T) {
	w := newDeepWorld(t)
	w.send(w.planRepair()...)
	before := w.Brindle.Tip().Number
	w.carryOut(theAdmin, Rotate(w.ends, Rotation{Remove: []common.Address{evmtest.Key(0).Address()}, Add: []common.Address{newcomer}}))
	resume := Resume(w.bridge, w.ends, false)
	w.refuses(resume, "too early")
	w.Brindle.Rewind(before)
	w.finality()
	w.refuses(resume, "dropped an earlier one")
}

// The dollars that were paid in are gone again by the time that the repair runs.
func TestARepairIsOneCommandForEachLedgerAndNeedsItsBacking(t *testing.T) {
	w := newDeepWorld(t)
	w.Issue(audittest.Dollar.PackBlacklist(relative))
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: relative, Amount: remittance}))
	w.forgeMint(newcomer, remittance)
	calls := w.planRepair()
	if commands := must.Get(packFor(theAdmin, calls)); len(commands) != 2 || len(commands[0].calls) != 4 {
		t.Fatalf("there are %d commands, and the first is to %s", len(commands), commands[0].summary())
	}
	w.take(1)
	err := w.mine(theAdmin, on(protocol.Ashgrove, calls)...)
	if revert, _ := errors.AsType[bridge.Revert](err); revert.Name != "TooLittleBacking" || w.Status(protocol.Ashgrove).Cures != 0 {
		t.Fatalf("without its backing it gave %v", err)
	}
	w.Give(1)
	if w.send(calls...); !w.Audit().Sound {
		t.Errorf("after the repair:\n%s", w.Audit())
	}
}
