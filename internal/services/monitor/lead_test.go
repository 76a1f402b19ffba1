package monitor_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// letSignersRunAhead gives Brindle one confirmation, now and before the last change, so that signers sign during its stalls.
func (w *world) letSignersRunAhead() {
	for range 2 {
		w.timelocked(brindle, w.inService(brindle), minter.PackSetConfirmations([3]uint32{1, 1, 1}))
		w.run(22 * time.Second)
	}
	if protocol.LeadApplies(w.ends[brindle], w.status(brindle).Depth(), w.ledgers[brindle].Tip().Number) {
		w.Fatal("the confirmations have not changed")
	}
}

// signable returns the confirmations of the newest deposits that an honest signer signs now.
func (w *world) signable() [3]uint32 {
	needed := confirmations[ashgrove]
	rule, own, other := w.status(brindle).Depth(), w.ledgers[ashgrove].Blocks, w.ledgers[brindle].Blocks
	settled := uint64(len(other)-1) - rule.Unsettled()
	until := rule.SignableUntil(other[settled].Time, other[settled].Time-other[settled-1].Time)
	for i := len(own) - 1; own[i].Time > until; i-- {
		for lane := range needed {
			needed[lane]++
		}
	}
	return needed
}

// The thief's block is at least 13 s older than the last one at which the deposit was not final.
func TestDepositsMintedALittleEarlyInTheMonitorsAbsenceArePaused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ lane, has, after int }{{0, 2, 1}, {0, 4, 1}, {0, 5, 1}, {0, 5, 10}, {1, 13, 10}, {2, 29, 10}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := start(t)
			w.nextBlock(ashgrove)
			w.stop()
			amount := []protocol.Amount{100, 2_000, 30_000}[c.lane] * unit
			w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(amount)}))
			for range c.has {
				w.nextBlock(ashgrove)
			}
			w.run(time.Duration(c.after) * time.Second)
			early := confirmations[ashgrove]
			early[c.lane] = uint32(c.has)
			w.relay(brindle, early)
			w.run(2 * time.Minute)
			w.wipe()
			w.wantPaused(40*time.Second, judge.Premature)
		})
	}
}

func TestCatchUpAfterWhatSignersSignedPausesNothing(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{time.Minute, 8 * time.Minute} {
		t.Run(stall.String(), func(t *testing.T) {
			w := start(t)
			w.run(11 * time.Second)
			w.halted[brindle] = true
			w.run(stall)
			w.relay(brindle, w.signable())
			w.catchUp(brindle, 1)
			w.halted[brindle] = false
			w.run(2 * time.Minute)
			w.wantCalm()
		})
	}
}

// Brindle skips slots, loses the blocks that the signers saw, and fills those slots after all. Whatever has been signed is
// delivered in the oldest block that can take it.
func TestHonestMintsInBackdatedBlocksPauseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := start(t), rand.New(rand.NewPCG(seed, 5))
			if seed >= 8 {
				w.withOneConfirmation()
			}
			deepest := int(w.status(brindle).Depth().Unsettled())
			w.stop()
			w.idle, w.halted[brindle] = true, true
			l := w.ledgers[brindle]
			for range 12 {
				for range random.IntN(5) {
					w.run(time.Duration(1+random.IntN(30)) * time.Second)
					w.mine(brindle)
				}
				w.run(time.Duration(1+random.IntN(40)) * time.Second)
				signed := w.signable()
				if depth := random.IntN(deepest + 1); depth > 0 && l.Blocks[len(l.Blocks)-depth].Txs == nil {
					l.Blocks = l.Blocks[: len(l.Blocks)-depth : len(l.Blocks)-depth]
				}
				w.relay(brindle, signed)
				w.catchUp(brindle, 1)
				w.run(3 * time.Second)
				w.catchUp(brindle, 1)
			}
			w.idle, w.halted[brindle] = false, false
			w.run(15 * time.Second)
			w.restart()
			w.run(time.Minute)
			if w.wantRunning(); w.monitor.Memory().Bookmarks[brindle].Reviewed+30 < l.Tip().Number {
				t.Error("the review has not reached the mints")
			}
		})
	}
}

func (w *world) deliverEarlyInTheMonitorsAbsence(inbox protocol.Side) {
	w.nextBlock(ashgrove)
	w.stop()
	w.run(10 * time.Second)
	w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(26_000 * unit), ChainId: common.Big1}))
	w.run(time.Second)
	w.relay(inbox, [2][3]uint32{{1, 1, 1}, {1, 16, 32}}[inbox])
	w.run(7 * time.Minute)
	w.restart()
	w.run(time.Minute)
}

// withOneConfirmation gives a Brindle one confirmation, whose deployment says that it makes empty blocks.
func (w *world) withOneConfirmation() {
	w.letSignersRunAhead()
	w.ends[brindle].MakesEmptyBlocks = true
	w.restart()
}

func TestEarlyMintsInTheMonitorsAbsenceArePausedWithOneConfirmation(t *testing.T) {
	w := start(t)
	w.withOneConfirmation()
	w.deliverEarlyInTheMonitorsAbsence(brindle)
	w.wantPaused(0, judge.Premature)
}

func TestEarlyMintsInTheMonitorsAbsenceArePausedUnderAshgrovesTag(t *testing.T) {
	t.Parallel()
	for _, isHonest := range []bool{false, true} {
		t.Run(fmt.Sprint("honest=", isHonest), func(t *testing.T) {
			t.Parallel()
			w := deployedWith(t, [2]protocol.FinalityTag{ashgrove: protocol.TagFinalized})
			w.tagLag = 12 // The confirmations decide, which leaves an honest mint the least margin.
			w.run(7 * time.Minute)
			w.restart()
			if !isHonest {
				w.deliverEarlyInTheMonitorsAbsence(brindle)
				w.wantPaused(0, judge.Premature)
				return
			}
			w.stop()
			w.idle = true
			w.nextBlock(ashgrove)
			w.run(3 * time.Second)
			w.halted[brindle] = true
			w.run(9 * time.Second) // Signers still sign at this block of Ashgrove.
			w.relay(brindle, w.confirmed(ashgrove))
			w.ledgers[ashgrove].Shorten(20)
			w.run(time.Minute)
			w.catchUp(brindle, 1)
			w.halted[brindle] = false
			w.run(7 * time.Minute)
			w.restart()
			w.run(time.Minute)
			w.wantRunning()
		})
	}
}

// Signers do not wait for the ledger that these go to, so an honest delivery in a backdated block leaves the same history.
func TestEarlyDeliveriesInTheMonitorsAbsenceOnlyRaiseAnAlertWhereSignersDoNotWait(t *testing.T) {
	for name, c := range map[string]struct {
		inbox protocol.Side
		begin func(*testing.T) *world
	}{
		"a mint, where Brindle may idle": {brindle, func(t *testing.T) *world {
			w := start(t)
			w.letSignersRunAhead()
			return w
		}},
		"a mint, where Brindle has a tag": {brindle, func(t *testing.T) *world { return startTagged(t, 30*time.Second, func(*monitor.Config) {}) }},
		"a release":                       {ashgrove, start},
	} {
		t.Run(name, func(t *testing.T) {
			w := c.begin(t)
			w.deliverEarlyInTheMonitorsAbsence(c.inbox)
			w.wantAlert(monitor.Suspicious, c.inbox)
			w.wantRunning()
		})
	}
}

// Brindle's timestamps repeat, jump and fall ever further behind, and both ledgers go to shorter branches. Signers keep what any
// earlier block allowed.
func TestHonestMintsAmidShorterBranchesPauseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := start(t), rand.New(rand.NewPCG(seed, 77))
			if seed%2 == 0 {
				w.stop()
			}
			w.idle, w.halted[brindle] = true, true
			l, a := w.ledgers[brindle], w.ledgers[ashgrove]
			var until uint64
			var highest [2]uint64 // A reorg goes back from there.
			rule := w.status(brindle).Depth()
			for range 40 {
				w.run(time.Duration(random.IntN(25)) * time.Second)
				for range random.IntN(6) {
					l.MinePending(min(uint64(w.now.Unix()), l.Tip().Time+[]uint64{0, 0, 1, 1, 1, 1, 2, 13}[random.IntN(8)]))
				}
				highest[brindle] = max(highest[brindle], l.Tip().Number)
				s := l.Tip().Number - rule.Unsettled()
				until = max(until, rule.SignableUntil(l.Blocks[s].Time, l.Blocks[s].Time-l.Blocks[s-1].Time))
				needed := confirmations[ashgrove]
				for i := len(a.Blocks) - 1; a.Blocks[i].Time > until; i-- {
					for lane := range needed {
						needed[lane]++
					}
				}
				if d := uint64(random.IntN(3)); d > 0 && l.Tip().Number-d+2 >= highest[brindle] &&
					l.Blocks[len(l.Blocks)-1].Txs == nil && l.Blocks[len(l.Blocks)-int(d)].Txs == nil {
					l.Rewind(l.Tip().Number - d)
				}
				w.relay(brindle, needed)
				for range confirmations[brindle][2] { // The review dates a mint by the block that makes it final.
					l.MinePending(min(uint64(w.now.Unix()), l.Tip().Time+uint64(random.IntN(2))))
				}
				highest[ashgrove] = max(highest[ashgrove], a.Tip().Number)
				if d := uint64(random.IntN(8)); random.IntN(6) == 0 && a.Tip().Number-d+7 >= highest[ashgrove] {
					a.Rewind(a.Tip().Number - d)
				}
			}
			w.idle, w.halted[brindle] = false, false
			w.run(3 * time.Minute)
			if w.monitor != nil {
				w.wantRunning()
			}
			w.wipe()
			w.run(time.Minute)
			if w.wantRunning(); w.monitor.Memory().Bookmarks[brindle].Reviewed+30 < l.Tip().Number {
				t.Error("the review has not reached the mints")
			}
		})
	}
}

// A release that is one block early cannot be told from an honest one. It costs money only if a reorg drops its burns.
func TestEarlySmallReleasesInTheMonitorsAbsenceArePausedIfAReorgDropsTheirBurns(t *testing.T) {
	t.Parallel()
	for _, dropped := range []bool{false, true} {
		t.Run(fmt.Sprint("dropped=", dropped), func(t *testing.T) {
			w := start(t)
			w.idle, w.quiet = true, true
			w.nextBlock(ashgrove)
			w.stop()
			w.run(10 * time.Second)
			for range 26 {
				w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(1_000 * unit), ChainId: common.Big1}))
			}
			w.run(time.Second)
			burns, known := bridge.TallyOf(w.status(brindle).Outbox[0]), w.ledgers[brindle].Tip().Number
			w.relay(ashgrove, [3]uint32{1, 16, 32})
			w.nextBlock(ashgrove)
			if burns.Block != known || w.status(ashgrove).Cursors[0].Count != burns.Count {
				t.Fatalf("the burns %+v were not all released on the strength of block %d", burns, known)
			}
			if dropped {
				w.ledgers[brindle].Reorg(2, false)
			}
			w.run(7 * time.Minute)
			if w.restart(); dropped {
				w.wantPaused(30*time.Second, judge.Forgery)
				return
			}
			w.run(time.Minute)
			w.wantRunning()
		})
	}
}
