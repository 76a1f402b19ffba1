package monitor_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// distant is a monitor with an empty disk behind pruned, hosted nodes. The world goes on while it waits for replies.
type distant struct {
	*monitor.Monitor
	w      *world
	meter  bridgetest.Meter
	ran    time.Duration // how far the world has been run
	second func()        // is called before each second of the world, if it is set

	providers [2]*bridgetest.Provider

	worst bridgetest.Meter // the most that one step has cost
}

func (w *world) atADistance(roundTrip time.Duration) *distant {
	d := &distant{w: w}
	var ledgers [2]ethrpc.Client
	for side, node := range w.nodes {
		provider := evmtest.Pruned(node, &d.meter)
		provider.Client, provider.RoundTrip = ticking{node, d}, roundTrip
		ledgers[side], d.providers[side] = provider, provider
	}
	w.monitor, d.Monitor = nil, monitor.New(w.config, w.deployment(), ledgers, pauseKey, monitor.Memory{})
	return d
}

func (d *distant) tick() {
	for ; d.ran+time.Second <= d.meter.Elapsed; d.ran += time.Second {
		if d.second != nil {
			d.second()
		}
		d.w.run(time.Second)
	}
}

func (d *distant) step() error {
	before := d.meter
	err := d.Step(d.w.Context(), d.w.now.Add(d.meter.Elapsed-d.ran))
	d.worst.Requests, d.worst.LogBytes = max(d.worst.Requests, d.meter.Requests-before.Requests), max(d.worst.LogBytes, d.meter.LogBytes-before.LogBytes)
	d.worst.Elapsed = max(d.worst.Elapsed, d.meter.Elapsed-before.Elapsed)
	d.meter.Elapsed = max(d.meter.Elapsed, before.Elapsed+100*time.Millisecond)
	d.tick()
	return err
}

func (d *distant) runCalmly(duration time.Duration) {
	d.w.Helper()
	for end := d.ran + duration; d.ran < end; {
		_ = d.step() // An error that lasts raises an alert.
	}
	if alerts := d.Alerts(d.w.now); len(alerts) > 0 {
		d.w.Fatalf("alerts are firing: %+v", alerts)
	}
}

// timeToPause runs until both ledgers are paused. It counts from the first second in which robbed is true.
func (d *distant) timeToPause(limit time.Duration, robbed func() bool) (took [2]time.Duration) {
	d.w.Helper()
	other := d.second
	d.second = func() {
		for _, side := range protocol.Sides {
			if robbed() && !d.w.status(side).Paused {
				took[side] += time.Second
			}
		}
		if other != nil {
			other()
		}
	}
	for !d.w.status(ashgrove).Paused || !d.w.status(brindle).Paused {
		if _ = d.step(); max(took[ashgrove], took[brindle]) > limit {
			d.w.Fatalf("the forgery has stood for %v, and the bridge is not paused: %+v", took, d.Alerts(d.w.now))
		}
	}
	if took == [2]time.Duration{} {
		d.w.Fatalf("paused before the forgery: %+v", d.Memory().Incidents.Open)
	}
	return took
}

// ticking lets the time that a provider has charged pass before it answers.
type ticking struct {
	*evmtest.Node
	d *distant
}

func (n ticking) Head(ctx context.Context) (ethrpc.Header, error) {
	n.d.tick()
	return n.Node.Head(ctx)
}

func (n ticking) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	n.d.tick()
	return n.Node.Call(ctx, call, at)
}

func (n ticking) Send(ctx context.Context, tx *types.Transaction) error {
	n.d.tick()
	return n.Node.Send(ctx, tx)
}

// startOld returns a world whose bridge is a year old and has carried a billion transfers each way.
func startOld(t *testing.T) *world {
	w := deployed(t)
	for _, side := range protocol.Sides {
		w.ledgers[side].AgeWithWait(w.route(side), 2_400) // Otherwise its past deliveries would be premature.
	}
	return w
}

// hiddenForgery delivers a forged entry after all that is queued, so that no final entry gives it away at first. It returns
// a function that reports whether its block is out.
func (w *world) hiddenForgery(inbox protocol.Side) func() bool {
	w.deliver(inbox, [3][]protocol.Entry{2: append(w.undelivered(inbox, [3]uint32{})[2], w.loot(inbox, 250_000*unit))})
	before := w.ledgers[inbox].Tip().Number
	return func() bool { return w.ledgers[inbox].Tip().Number > before }
}

func TestScaleWipedMonitorOnAYearOldBridgePausesAThiefInTime(t *testing.T) {
	type theft struct {
		inbox     protocol.Side
		phase, at int // the monitor starts at this second of Ashgrove's block, and the thief forges this much later
	}
	thefts := []theft{{ashgrove, 0, -200}, {brindle, 0, -200}, {ashgrove, 0, 20}}
	for phase := range 12 {
		thefts = append(thefts, theft{brindle, phase, -1}, theft{brindle, phase, 2}, theft{brindle, phase, 14})
	}
	t.Parallel()
	old := startOld(t)
	old.gift(250_000 * unit) // The made-up transfers left nothing in the vault to steal.
	old.run(10 * 12 * time.Second)
	for _, theft := range thefts {
		t.Run(fmt.Sprintf("%+v", theft), func(t *testing.T) {
			t.Parallel()
			w := old.branch(t)
			w.run(time.Duration(theft.phase) * time.Second)
			robbed := func() bool { return false }
			if theft.at < 0 {
				robbed = w.hiddenForgery(theft.inbox)
				w.nextBlock(theft.inbox)
				w.run(time.Duration(-theft.at-1) * time.Second)
			}
			d := w.atADistance(50 * time.Millisecond)
			d.second = func() {
				if d.ran == time.Duration(theft.at-1)*time.Second {
					robbed = w.hiddenForgery(theft.inbox)
				}
			}
			took := d.timeToPause(30*time.Second, func() bool { return robbed() })
			t.Logf("the Vault was paused after %s and the Minter after %s", took[ashgrove], took[brindle])
		})
	}
}

// Only a log proves this forgery. The node allows five blocks in a query, so the search takes many steps, and so does the review.
func TestTheReviewDoesNotHoldUpTheSearchForAForgery(t *testing.T) {
	w := start(t)
	w.stop()
	w.run(12 * time.Second)
	w.forge(ashgrove, 1, w.loot(ashgrove, unit))
	w.run(7 * time.Minute)
	d := w.atADistance(1_200 * time.Millisecond)
	for _, provider := range d.providers {
		provider.MaxRange = 5
	}
	d.timeToPause(100*time.Second, func() bool { return true })
}

func TestScaleStartOnAYearOldBridge(t *testing.T) {
	t.Parallel()
	w := startOld(t)
	d := w.atADistance(50 * time.Millisecond)
	if err := d.step(); err != nil || d.meter.Elapsed > time.Second || d.Memory().Bookmarks[brindle].Seen == 0 {
		t.Fatalf("the first step took %s: %v", d.meter.Elapsed, err)
	}
	t.Logf("the first step checked both heads in %s, with %d requests", d.meter.Elapsed, d.meter.Requests)
	for range scaled(20, 500) {
		// The older made-up logs do not fold into each other, and the review notices that.
		if err := d.step(); err != nil && !errors.Is(err, bridge.ErrBadLogs) {
			t.Fatal(err)
		}
	}
	t.Logf("while it read history, the worst step cost %+v", d.worst)
	if w.monitor = d.Monitor; d.worst.Requests > 100 || d.worst.Elapsed > time.Second {
		t.Error("that is too much")
	}
	w.wantRunning()
}

// Every past delivery looks early, so the review asks twice, and looks for the order of the two ledgers.
func TestScaleStartOnAYearOfEarlyDeliveries(t *testing.T) {
	t.Parallel()
	w := deployed(t)
	for _, side := range protocol.Sides {
		w.ledgers[side].Age(w.route(side))
	}
	d := w.atADistance(50 * time.Millisecond)
	for range scaled(20, 500) {
		if err := d.step(); err != nil && !errors.Is(err, bridge.ErrBadLogs) {
			t.Fatal(err)
		}
	}
	if w.monitor = d.Monitor; d.worst.Requests > 100 || d.worst.Elapsed > time.Second {
		t.Errorf("the worst step cost %+v", d.worst)
	}
	if !slices.Contains(w.findings(), judge.Premature) {
		t.Errorf("the findings are %v", w.findings())
	}
}

// Lane 2 has been idle for six months. A delivery of one burn out of two makes the monitor search for that entry.
func TestScaleBurnInAnIdleLaneHoldsUpNoStep(t *testing.T) {
	t.Parallel()
	w := startOld(t)
	w.ledgers[brindle].SetBalance(w.ends[brindle].Token, user, uint64(2_000_000*unit))
	w.ledgers[ashgrove].SetBalance(w.ends[ashgrove].Token, w.ends[ashgrove].Custodian, uint64(2_000_000*unit))
	for side, l := range w.ledgers {
		l.Book(w.ends[side].Custodian)
	}
	w.idle, w.config.Lookback.Duration = true, time.Minute
	w.run(40 * 12 * time.Second)
	for _, node := range w.nodes {
		node.KeepsStates = 33
	}
	d := w.atADistance(50 * time.Millisecond)
	d.runCalmly(30 * time.Second)
	for range 2 {
		w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: user, Amount: wide(26_000 * unit), ChainId: common.Big1}))
	}
	d.runCalmly(15 * time.Second)
	d.worst = bridgetest.Meter{}
	w.deliver(ashgrove, [3][]protocol.Entry{2: w.undelivered(ashgrove, confirmations[brindle])[2][:1]})
	d.runCalmly(8 * time.Minute) // until the review has been through it too
	if count := w.status(ashgrove).Cursors[2].Count; count != evmtest.OldCounts[2]+1 || d.worst.Requests > 100 || d.worst.Elapsed > time.Second {
		t.Errorf("the cursor is at %d, and the worst step cost %+v", count, d.worst)
	}
}

func TestScaleMonitorKeepsUpFarFromItsNodes(t *testing.T) {
	t.Parallel()
	for phase := range 12 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w := start(t)
			d := w.atADistance(500 * time.Millisecond)
			d.runCalmly(time.Minute)
			d.worst = bridgetest.Meter{}
			d.runCalmly(time.Minute)
			b := d.Memory().Bookmarks[brindle]
			if behind := w.ledgers[brindle].Tip().Number - b.Reviewed; behind > 30 || d.worst.Elapsed > 4*time.Second {
				t.Errorf("the review is %d blocks behind, and a step took %s", behind, d.worst.Elapsed)
			}
			worst, robbed, forged := d.worst, func() bool { return false }, false
			d.second = func() {
				if !forged && w.now.Unix()%12 == int64(phase) {
					w.idle, forged, robbed = true, true, w.hiddenForgery(brindle)
				}
			}
			took := d.timeToPause(36*time.Second, func() bool { return robbed() })
			t.Logf("the longest step took %s; the Vault was paused after %s and the Minter after %s", worst.Elapsed, took[ashgrove], took[brindle])
		})
	}
}

// scaled returns the full size only under TRESTLE_SCALE=full.
func scaled(small, full int) int {
	if os.Getenv("TRESTLE_SCALE") == "full" {
		return full
	}
	return small
}

// checkFlat checks honest deliveries from the middle of a lane, and then a forgery there that differs only in its recipient.
func checkFlat(w *world, next func() []protocol.Entry) {
	w.idle, w.config.Lookback.Duration = true, time.Minute
	d := w.atADistance(50 * time.Millisecond)
	d.second = func() { w.deliver(brindle, [3][]protocol.Entry{next()}) }
	before := w.status(brindle).Cursors[0].Count
	d.runCalmly(30 * time.Second)
	d.second = nil
	delivered, entries := w.status(brindle).Cursors[0].Count-before, slices.Clone(next())
	entries[0].Recipient = robber
	w.deliver(brindle, [3][]protocol.Entry{entries})
	took := d.timeToPause(15*time.Second, func() bool { return true })

	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	held := heap()
	d.Monitor = nil
	held -= heap()
	runtime.KeepAlive(d)
	w.Logf("%d delivered; the worst step made %d requests in %s and read %d bytes of logs; the monitor held %d KB; the Minter was paused after %s",
		delivered, d.worst.Requests, d.worst.Elapsed, d.worst.LogBytes, held>>10, took[brindle])
	if delivered == 0 || d.worst.Elapsed > time.Second || d.worst.LogBytes > 4<<20 || held > 4<<20 || took[brindle] > 3*time.Second {
		w.Error("that is too much")
	}
}

func TestScaleBehindABacklogOfMillions(t *testing.T) {
	w := startOld(t)
	// A repair puts the Minter's cursor back to the start of a chunk, with the backing that the backlog then needs.
	const backlog = 3_000_000
	source, number := w.truth(ashgrove), evmtest.OldCounts[0]-backlog+1
	reader, tip := source.OutboxLane(0), bridge.TallyOf(w.status(ashgrove).Outbox[0])
	run := must.Get(bridge.Await(t.Context(), func() ([]bridge.Run, error) { return reader.Find(t.Context(), tip, number) }))[0]
	cursors, start := w.status(brindle).Cursors, run.At(number)
	cursors[0] = bindings.Tally{Count: start.Count, Value: start.Value, Hash: start.Hash}
	w.idle = true
	w.gift(backlog * unit)
	w.nextBlock(ashgrove)
	w.ledgers[ashgrove].Book(w.ends[ashgrove].Custodian)
	w.asAdmin(brindle, vault.PackPause())
	w.repair(brindle, cursors)
	w.asAdmin(brindle, w.resumption(brindle))
	checkFlat(w, func() []protocol.Entry { return run.Entries[:1] })
}

func TestScaleInsideAHugeBlock(t *testing.T) {
	w := deployed(t)
	const size = 10_000
	for i := range scaled(40_000, 200_000) / size {
		sender, token, end := common.Address{0xf, byte(i)}, w.ends[ashgrove].Token, w.ends[ashgrove].Bridge
		w.call(ashgrove, admin, token, dollar.PackMint(sender, wide(10_000*unit)))
		w.call(ashgrove, sender, token, dollar.PackApprove(end, wide(10_000*unit)))
		w.call(ashgrove, sender, end, vault.PackDepositMany(0, batchOf(size, user)))
	}
	w.idle = true
	w.nextBlock(ashgrove)
	entries := w.undelivered(brindle, [3]uint32{})[0]
	if w.run(8 * 12 * time.Second); len(entries) < scaled(40_000, 200_000) {
		t.Fatalf("the block has only %d entries", len(entries))
	}
	checkFlat(w, func() []protocol.Entry { return entries[w.status(brindle).Cursors[0].Count:][:300] })
}

// batchOf pays a dollar so many times.
func batchOf(count int, recipient common.Address) bindings.Batch {
	return bindings.Batch{Groups: []bindings.Group{{Payments: slices.Repeat(protocol.AppendPayment(nil, recipient, unit), count)}}}
}

// Every delivery ends inside a block of its source, so each needs a lookup.
func TestScaleStepsAreBoundedAtFiveTimesPeak(t *testing.T) {
	const rate = 1_500
	t.Parallel()
	w := deployed(t)
	w.idle, w.quiet = true, true
	d := w.atADistance(50 * time.Millisecond)
	var final [2][]protocol.Entry
	d.second = func() {
		w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDepositMany(0, batchOf(rate, user)))
		w.call(brindle, user, w.ends[brindle].Bridge, minter.PackBurnMany(common.Big1, batchOf(rate, common.Address{1, byte(w.now.Unix() % 20)})))
		for inbox, most := range [2]int{ashgrove: 12 * rate, brindle: rate} {
			if side := protocol.Side(inbox); w.now.Unix()%12 == 11 {
				final[side] = w.undelivered(side, confirmations[side.Other()])[0]
			} else if side == ashgrove {
				continue
			}
			if count := min(most, len(final[inbox])-7); count > 0 {
				w.deliver(protocol.Side(inbox), [3][]protocol.Entry{final[inbox][:count]})
				final[inbox] = final[inbox][count:]
			}
		}
	}
	d.runCalmly(time.Duration(scaled(170, 600)) * time.Second)
	released := w.status(ashgrove).Cursors[0].Count
	t.Logf("%d were released, and the worst step cost %+v", released, d.worst)
	if released < 36*rate || d.worst.Requests > 100 || d.worst.LogBytes > 4<<20 || d.worst.Elapsed > time.Second {
		t.Error("that is too few, or too much")
	}
	if behind := w.ledgers[brindle].Tip().Number - d.Memory().Bookmarks[brindle].Reviewed; behind > 15 {
		t.Errorf("the review is %d blocks behind", behind)
	}
	d.second, final[brindle][0].Recipient = nil, robber
	w.deliver(brindle, [3][]protocol.Entry{final[brindle][:3]})
	if took := d.timeToPause(15*time.Second, func() bool { return true }); took[brindle] > 3*time.Second {
		t.Errorf("the Minter took %s", took[brindle])
	}
}
