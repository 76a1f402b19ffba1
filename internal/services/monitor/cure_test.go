package monitor_test

import (
	"context"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// claims adds up the supply, the entries in flight and the debts.
func (w *world) claims() *big.Int {
	total := new(big.Int).Add(w.books(brindle).Held, w.books(ashgrove).Owed)
	for _, side := range protocol.Sides {
		source, inbox := w.status(side), w.status(side.Other())
		for lane := range protocol.Lanes {
			total.Add(total, source.Outbox[lane].Value).Sub(total, inbox.Cursors[lane].Value)
		}
	}
	return total
}

// repair sets an inbox's cursors.
func (w *world) repair(side protocol.Side, cursors [3]bindings.Tally) {
	plan := evmtest.EmptyRepair(side, w.status(side))
	for lane, cursor := range cursors {
		plan.Values[lane] = cursor.Value
		plan.Cursors[lane] = bindings.Position{Count: cursor.Count, Hash: cursor.Hash}
	}
	if w.timelocked(side, w.ends[side].Inbox, bridge.Inbox.PackRepair(plan)); w.status(side).Epoch == plan.Epoch {
		w.Fatalf("the repair of %s has failed", side)
	}
}

// refill books what the claims need, or else what is booked already.
func (w *world) refill() {
	books := w.books(ashgrove)
	w.refillTo(slices.MaxFunc([]*big.Int{books.Booked, books.ShareOf(w.claims())}, (*big.Int).Cmp))
}

func (w *world) refillTo(total *big.Int) {
	if lacking := new(big.Int).Sub(total, w.books(ashgrove).Held); lacking.Sign() > 0 {
		w.gift(protocol.Amount(lacking.Uint64()))
	}
	w.call(ashgrove, admin, w.ends[ashgrove].Custodian, bridge.Escrow.PackRefill(total))
	w.nextBlock(ashgrove)
}

// cure makes a paused ledger good, or changes nothing but its cures. It puts each false cursor on the source's last final entry.
func (w *world) cure(side protocol.Side) {
	before, source := w.status(side), w.ledgers[side.Other()]
	if isTrue := w.trueLanes(side); slices.Contains(isTrue[:], false) {
		for lane, depth := range w.confirmed(side.Other()) {
			if !isTrue[lane] {
				before.Cursors[lane] = must.Get(w.truth(side.Other()).Status(w.Context(), source.At(source.Tip().Number+1-uint64(depth)).Hash)).Outbox[lane]
			}
		}
		w.repair(side, before.Cursors)
	}
	if books := w.books(side); side == ashgrove {
		w.refill()
	} else if w.status(side).Cures == before.Cures || books.Held.Cmp(books.Booked) != 0 {
		w.timelocked(side, w.ends[side].Custodian, bridge.Mint.PackRebook(books.Held))
	}
	if w.status(side).Cures == before.Cures {
		w.Fatalf("the cure of %s has failed", side)
	}
}

// mend cures each ledger that is damaged, or of which the monitor has told the admin.
func (w *world) mend() {
	for _, side := range []protocol.Side{brindle, ashgrove} {
		memory, books, isTrue := w.memory, w.books(side), w.trueLanes(side)
		if w.monitor != nil {
			memory = w.monitor.Memory()
		}
		isOff := [2]bool{books.Held.Cmp(books.Booked) < 0 || books.Booked.Cmp(books.ShareOf(w.claims())) < 0, books.Held.Cmp(books.Booked) != 0}[side]
		if isOff || slices.Contains(isTrue[:], false) || slices.ContainsFunc(memory.Incidents.Open, func(f judge.Finding) bool { return f.Side == side }) {
			w.cure(side)
		}
	}
}

func (w *world) resumption(side protocol.Side) []byte {
	return vault.PackResume(w.status(side).LastPause.Id, w.status(side.Other()).Cures)
}

// resume mends the bridge, and resumes it without waiting for the cures to be final.
func (w *world) resume(first protocol.Side, between func()) {
	w.Helper()
	w.mend()
	w.resumeAsItIs(first, between)
}

// resumeAsItIs resumes one side, waits, and resumes the other.
func (w *world) resumeAsItIs(first protocol.Side, between func()) {
	w.Helper()
	w.asAdmin(first, w.resumption(first))
	between()
	if w.run(30 * time.Second); w.status(first).Paused {
		w.Fatalf("%s was paused again while the admin had yet to resume the other side: %+v", first, w.monitor.Alerts(w.now))
	}
	w.asAdmin(first.Other(), w.resumption(first.Other()))
	w.run(time.Minute)
}

func TestAResumeForgivesNothing(t *testing.T) {
	forEachIncident(t, func(w *world, i incident) {
		i.commit(w)
		w.wantPaused(30*time.Second, i.kinds...)
		for _, mishap := range []func(){func() {}, w.restart, w.wipe} {
			for _, side := range protocol.Sides {
				w.call(side, admin, w.ends[side].Bridge, w.resumption(side))
				mishap()
				w.nextBlock(side)
				w.wantPaused(15*time.Second, i.kinds...)
			}
		}
	})
}

func TestACureAnswersNoDamageThatItLeaves(t *testing.T) {
	t.Parallel()
	rebook := func(w *world) {
		w.timelocked(brindle, w.ends[brindle].Custodian, bridge.Mint.PackRebook(w.books(brindle).Held))
	}
	for name, c := range map[string]struct {
		steal, botch func(*world)
		left         judge.Kind
	}{
		"a forged mint is only paid for":   {incidents[0].commit, func(w *world) { rebook(w); w.refill() }, judge.Forgery},
		"a forged mint is only repaired":   {incidents[0].commit, func(w *world) { w.cure(brindle) }, judge.Shortfall},
		"a forged payout is only paid for": {incidents[2].commit, (*world).refill, judge.Forgery},
		"an inflated supply is booked":     {func(w *world) { w.inflate(1) }, rebook, judge.Shortfall},
		"a drain gets an empty repair":     {func(w *world) { w.drain(1) }, func(w *world) { w.repair(ashgrove, w.status(ashgrove).Cursors) }, judge.Unexplained},
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			w.run(2 * time.Second)
			c.steal(w)
			w.wantPaused(30*time.Second, judge.Forgery, judge.Premature, judge.Unexplained)
			c.botch(w)
			if w.run(7 * time.Minute); c.left == judge.Shortfall {
				w.wantAlert(monitor.Unrepaired, ashgrove)
			}
			for _, side := range protocol.Sides {
				w.asAdmin(side, w.resumption(side))
				w.wantPaused(time.Duration(evmtest.BlockSeconds[side])*time.Second, c.left)
			}
			w.resume(brindle, w.wipe)
			w.wantCalm()
		})
	}
}

// The entry is still not final when the admin resumes.
func TestACureAnswersAnEarlyDeliveryOfTrueEntries(t *testing.T) {
	w := start(t)
	w.run(2 * time.Second)
	w.relay(brindle, [3]uint32{1, 1, 1})
	w.wantPaused(30*time.Second, judge.Premature)
	w.resume(brindle, w.wipe)
	w.run(7 * time.Minute)
	w.wantCalm()
}

func TestAResumeThatNamesTooManyCuresIsPaused(t *testing.T) {
	t.Parallel()
	for _, side := range protocol.Sides {
		for name, robbed := range map[string]bool{"once the other ledger's later blocks are final": false, "at once after a theft": true} {
			t.Run(fmt.Sprint(side, " ", name), func(t *testing.T) {
				w, other := start(t), side.Other()
				w.asAdmin(side, vault.PackPause())
				if w.asAdmin(side, vault.PackResume(1, 1)); robbed {
					w.forge(other, 1, w.loot(other, 900*unit))
					w.wantPaused(15*time.Second, forged...)
					return
				}
				w.run(time.Duration(uint64(confirmations[other][2]+1)*evmtest.BlockSeconds[other]+16) * time.Second)
				if !w.status(side).Paused || w.status(other).Paused || !slices.Equal(w.findings(), []judge.Kind{judge.FalseResume}) {
					t.Fatalf("the alerts are %+v", w.monitor.Alerts(w.now))
				}
				w.asAdmin(side, w.resumption(side))
				w.run(8 * time.Minute)
				w.wantCalm()
			})
		}
	}
}

// The resume's block is stamped long before the cure, and the Ashgrove node has final blocks from in between.
func TestABackdatedResumeIsNotFalseToANodeThatLacksItsCure(t *testing.T) {
	w := start(t)
	w.drain(unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.halted[brindle], w.nodes[ashgrove].Lag = true, 3*time.Minute
	w.run(12 * time.Minute)
	w.cure(ashgrove)
	w.ledgers[brindle].Submit(w.signedResume(brindle)[0])
	w.catchUp(brindle, 1)
	w.halted[brindle] = false
	if w.run(10 * time.Minute); w.status(brindle).Paused || w.found[judge.FalseResume] {
		t.Fatalf("the Minter is paused again: %v", w.found)
	}
}

// Only the monitor's memory has the loss, since the gift covers it and is not final.
func TestAReorgThatRemovesACureReopensItsFinding(t *testing.T) {
	w := start(t)
	w.gift(1_000 * unit)
	w.nextBlock(ashgrove)
	w.lose(ashgrove, unit)
	w.wantPaused(30*time.Second, judge.Unexplained)
	w.cure(ashgrove)
	w.asAdmin(brindle, w.resumption(brindle))
	resume := w.signedResume(ashgrove)
	w.include(ashgrove, resume)
	w.wantRunning()
	w.stop()
	w.ledgers[ashgrove].Rebuild(nil, resume)
	w.restart()
	w.wantPaused(15*time.Second, judge.Unexplained)
}

// Bug monitor-63. The reorg puts the pause and the cure a block later.
func TestAReorgThatMovesThePauseAndTheCureDoesNotUndoAResume(t *testing.T) {
	t.Parallel()
	thefts := map[string]func(*world){
		"a loss":         func(w *world) { w.lose(ashgrove, 1_001*unit) },
		"a covered loss": func(w *world) { w.lose(ashgrove, unit) },
		"a forgery":      func(w *world) { w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit)) },
	}
	// The steps are the cure, the reorg, the resume, a wait, and the monitor going down, up, losing its disk or lagging.
	for _, order := range []string{"cor", "cro", "ucro", "crou", "dcrou", "dcrwoe", "lcor"} {
		for name, steal := range thefts {
			t.Run(name+" "+order, func(t *testing.T) {
				w := startStill(t, 1_000*unit)
				steal(w)
				w.asAdmin(brindle, vault.PackPause())
				w.run(5 * time.Second)
				robbed := w.ledgers[ashgrove].Tip().Number
				for _, step := range order {
					map[rune]func(){
						'c': func() { w.asAdmin(ashgrove, vault.PackPause()); w.cure(ashgrove); w.nextBlock(ashgrove) },
						'o': func() { w.postponeAllAfter(robbed) },
						'r': func() { w.asAdmin(brindle, w.resumption(brindle)) },
						'w': func() { w.nextBlock(ashgrove) },
						'd': w.stop, 'u': w.restart, 'e': w.wipe,
						'l': func() { w.nodes[ashgrove].Lag = time.Minute },
					}[step]()
				}
				if w.run(8 * time.Minute); w.status(brindle).Paused || len(w.found) == 0 || len(w.findings()) > 0 {
					t.Fatalf("the resume was undone, or the theft was missed: %v", w.findings())
				}
			})
		}
	}
}

// postponeAllAfter has a reorg move each transaction after a block of Ashgrove into the next block. The newest must be empty.
func (w *world) postponeAllAfter(number uint64) {
	l, contents := w.ledgers[ashgrove], [][]evmtest.Tx{nil}
	for _, block := range l.Blocks[number+1 : l.Tip().Number] {
		contents = append(contents, block.Txs)
	}
	l.Rebuild(contents...)
	w.run(time.Second)
}

// The bridge is resumed on a cure that is not final, and no two heads in a row show the loss.
func TestACoveredLossSoonAfterACureIsPausedAtOnce(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(*world){
		"a restart":     func(w *world) { w.stop(); w.lose(ashgrove, unit); w.restart() },
		"an empty disk": func(w *world) { w.stop(); w.lose(ashgrove, unit); w.wipe() },
		"a reorg": func(w *world) {
			w.ledgers[ashgrove].Rebuild(w.ledgers[ashgrove].Withhold(func() { w.drain(unit) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startStill(t, 1_000*unit)
			w.nodes[ashgrove].Refuse = nil
			w.asAdmin(ashgrove, vault.PackPause())
			w.refillTo(new(big.Int).Add(w.books(ashgrove).Booked, wide(400*unit)))
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			w.restart()
			w.nextBlock(ashgrove)
			w.wantCalm()
			hide(w)
			if took := w.wantPaused(12*time.Second, judge.Unexplained); took[brindle] > 2*time.Second {
				t.Errorf("the Minter took %s", took[brindle])
			}
		})
	}
}

// twoBranches is a node that gives one block from a branch that it has left.
type twoBranches struct {
	*evmtest.Node
	orphan ethrpc.Header
	left   *evmtest.Node
}

func (n twoBranches) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if number == n.orphan.Number {
		return n.orphan, nil
	}
	return n.Node.HeaderByNumber(ctx, number)
}

func (n twoBranches) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if at == n.orphan.Hash {
		return n.left.Call(ctx, call, at)
	}
	return n.Node.Call(ctx, call, at)
}

func TestAGiftThatAReorgDropsFromTheBlockOfACureIsNoLoss(t *testing.T) {
	w := startStill(t, 1_000*unit)
	w.asAdmin(ashgrove, vault.PackPause())
	w.gift(unit)
	w.refill()
	ledger, left := w.ledgers[ashgrove], &evmtest.Node{Chain: w.ledgers[ashgrove].Clone(&w.now)}
	node := twoBranches{w.nodes[ashgrove], must.Get(left.Head(t.Context())), left}
	ledger.Rebuild(ledger.Tip().Txs[1:])
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.monitor = monitor.New(w.config, w.deployment(), [2]ethrpc.Client{node, w.nodes[brindle]}, pauseKey, w.monitor.Memory())
	w.run(30 * time.Second)
	if w.wantRunning(); w.status(ashgrove).Cures != 1 {
		t.Error("the reorg has dropped the cure too")
	}
}

// The admin cures the Vault for another reason. The forgery is proved only afterwards, once the Brindle node has caught up.
func TestAFindingThatACureAnswersIsReportedUntilTheResume(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"a recent cure": 0, "a final cure": 7 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w, dir := startStill(t, 0), t.TempDir()
			w.nodes[brindle].Lag = time.Hour
			w.forge(ashgrove, 3, w.loot(ashgrove, 30_000*unit))
			w.run(time.Second)
			w.ledgers[ashgrove].Rebuild(w.signedPause(ashgrove))
			w.cure(ashgrove)
			if w.run(wait); len(w.found) > 0 {
				t.Fatal("the forgery was proved before the cure")
			}
			w.nodes[brindle].Lag = 0
			w.run(8 * time.Minute)
			w.restart()
			w.run(time.Second)
			w.wantAlert(monitor.Incident, ashgrove)
			must.Get(monitor.Save(dir, w.deployment(), w.monitor.Memory()))
			if len(must.Get(filepath.Glob(filepath.Join(dir, "evidence", "ashgrove-*-forgery-*")))) != 1 {
				t.Error("it has left no evidence")
			}
			w.asAdmin(ashgrove, w.resumption(ashgrove))
			w.run(time.Minute)
			if w.wantCalm(); len(w.monitor.Memory().Incidents.Answered) > 0 {
				t.Error("the finding is kept for good")
			}
		})
	}
}

// The ledger goes back to before a cure that was final, and stays below that height for minutes.
func TestARollbackPastAFinalCureHidesNoTheft(t *testing.T) {
	w := start(t)
	w.idle, w.quiet = true, true
	w.run(24 * time.Second)
	backup := w.ledgers[brindle].Tip().Number
	w.run(3 * time.Minute)
	w.asAdmin(brindle, vault.PackPause())
	w.cure(brindle)
	w.asAdmin(brindle, w.resumption(brindle))
	w.run(time.Minute)
	w.ledgers[brindle].Rewind(backup)
	w.run(5 * time.Second)
	w.forge(brindle, 1, w.loot(brindle, 900*unit))
	w.wantPaused(30*time.Second, forged...)
}
