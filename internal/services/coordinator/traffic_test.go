package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const tick = 100 * time.Millisecond

var isFullScale = os.Getenv("TRESTLE_SCALE") == "full"

// traffic runs coordinators on a simulated clock, with the real block times and checkpoint sizes. Its inbox is a model,
// because the bytecode is too slow for this volume. The model folds every entry, and applies both caps.
type traffic struct {
	*world
	random     *rand.Rand
	clock      time.Duration
	blockTime  time.Duration // the destination's
	caps       protocol.CapLimits
	perSecond  int // transfers that arrive
	peers      []*peer
	mempool    []queuedTx
	receipts   map[common.Hash]ethrpc.Receipt
	spent      protocol.Amount // of the burst bucket
	dailySpent protocol.Amount
	// arrivals are the height checkpoints that have not been consumed yet, and worstWait the longest that one has taken.
	arrivals  []arrival
	worstWait time.Duration
	// space, unless zero, is how many entries the calldata of one block can hold, and carried is how many all have held.
	space, carried uint64
	highestTip     int64
	tipsPaid       float64           // in ether
	gasUsed        map[uint64]uint64 // by block
	gasLimits      map[uint64]uint64
	// padding is how much of the space is used at least, by transactions that tip too little to displace any other.
	padding uint64
	// crowdTip, unless zero, is offered by enough other traffic to fill every block. It comes before any equal offer.
	crowdTip int64
	// crowdTenths is how many whole tenths of the newest block that traffic took behind the batches, at crowdPaid.
	crowdTenths uint64
	crowdPaid   int64
	// gasPerEntry is what a payout really costs.
	gasPerEntry uint64
	// stranger, if set, comes first in each block, and returns how much of the space it has taken.
	stranger func(block uint64) uint64
	// throttle, unless zero, is the most bytes of a transaction that blocks take, whatever it tips.
	throttle int
	// shownAfter is how long the nodes take to apply a block, by its number.
	shownAfter map[uint64]time.Duration
}

type arrival struct {
	checkpoint protocol.Checkpoint
	at         time.Duration
}

type queuedTx struct {
	*types.Transaction
	from    *peer
	arrives time.Duration
}

// peer is a coordinator, together with its view of the destination.
type peer struct {
	ethrpc.Client
	t               *traffic
	relayer         *Relayer
	roundTrip, busy time.Duration
	// A transaction takes lag longer to get from the node to the block producer, and up to jitter more.
	lag, jitter    time.Duration
	delays         *rand.Rand
	reads          map[time.Duration][]func()
	nonce          uint64
	nonces         map[common.Hash]uint64
	sent, reverted int
	wasLeftOut     bool
	// stallEvery, unless zero, is how often it misses a step.
	stallEvery time.Duration
}

func newTraffic(t *testing.T, direction protocol.Direction) *traffic {
	defaults := bridge.DefaultSettings(direction.Destination())
	w := &traffic{
		world: newWorld(t, direction, false), random: rand.New(rand.NewPCG(1, 2)), caps: defaults.Caps, perSecond: 300,
		blockTime: time.Duration(evmtest.BlockSeconds[direction.Destination()]) * time.Second, receipts: map[common.Hash]ethrpc.Receipt{},
		gasUsed: map[uint64]uint64{}, gasLimits: map[uint64]uint64{}, gasPerEntry: 40_000,
	}
	w.source.Batched, w.size, w.destination.Status.CheckpointSize = true, uint64(defaults.CheckpointSize), defaults.CheckpointSize
	w.source.Individuals, w.destination.MintGas = true, 30_800 // A transaction holds about 490 mints, or 380 payouts.
	t.Cleanup(func() {
		t.Logf("longest wait %.1f s, tips %.3f ether, %d entries carried for %d delivered",
			w.worstWait.Seconds(), w.tipsPaid, w.carried, w.destination.Status.Consumed().Total())
	})
	return w
}

// join starts a coordinator with the lab's limits, which is a standby unless it is the first.
func (w *traffic) join(roundTrip time.Duration, change func(*LedgerConfig)) *peer {
	p := &peer{Client: w.destination, t: w, roundTrip: roundTrip, delays: rand.New(rand.NewPCG(3, uint64(len(w.peers)))),
		reads: map[time.Duration][]func(){}, nonces: map[common.Hash]uint64{}}
	limits := DefaultConfig().Brindle.LedgerConfig
	if limits.MaxTxGas = 120_000_000; change != nil {
		change(&limits)
	}
	p.relayer = NewRelayer(Options{
		Route: w.route, Source: bridgetest.Hosted(w.source, 0, new(bridgetest.Meter)), Destination: p, Key: evmtest.Key(99, len(w.peers)),
		Limits: limits, Standby: len(w.peers) > 0, Patience: 2 * time.Second, Log: slog.New(slog.DiscardHandler),
		Background: func(read func()) {
			due := w.clock + max(roundTrip, tick)
			p.reads[due] = append(p.reads[due], read)
		},
	})
	w.peers = append(w.peers, p)
	w.publish()
	return p
}

// stamp gives a scripted block the time that the destination's pace implies. The newest was made at the last whole period.
func (p *peer) stamp(header ethrpc.Header, err error) (ethrpc.Header, error) {
	age := must.Get(p.Client.Head(p.t.Context())).Number - header.Number
	header.Time = uint64(bridgetest.Start.Add(p.t.clock.Truncate(p.t.blockTime) - time.Duration(age)*p.t.blockTime).Unix())
	header.Gas, header.MaxGas = p.t.gasUsed[header.Number], p.t.gasLimits[header.Number]
	return header, err
}

// Head is late by the time that it takes to build a block, and to announce it.
func (p *peer) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := p.stamp(p.Client.Head(ctx))
	if p.t.clock > p.t.blockTime && p.t.clock%p.t.blockTime < 3*tick+p.roundTrip/2 {
		head, err = p.HeaderByHash(ctx, head.Parent)
	}
	for err == nil && bridgetest.Start.Add(p.t.clock).Sub(time.Unix(int64(head.Time), 0)) < p.t.shownAfter[head.Number] {
		head, err = p.HeaderByHash(ctx, head.Parent)
	}
	return head, err
}

func (p *peer) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return p.stamp(p.Client.HeaderByHash(ctx, hash))
}

func (p *peer) Nonce(_ context.Context, _ common.Address, at common.Hash) (uint64, error) {
	return p.nonces[at], nil
}

func (p *peer) Receipt(_ context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	return p.t.receipts[tx], nil
}

// Tips are those of the newest block.
func (p *peer) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	tips, err := p.Client.Tips(ctx, block)
	for i := range min(int(p.t.crowdTenths), len(tips.Deciles)-1) {
		tips.Deciles[i] = big.NewInt(min(p.t.crowdPaid, tips.Median().Int64()))
	}
	return tips, err
}

func (p *peer) Send(_ context.Context, tx *types.Transaction) error {
	p.busy = max(p.busy, p.t.clock) + p.roundTrip
	p.t.mempool = slices.DeleteFunc(p.t.mempool, func(old queuedTx) bool { return old.from == p && old.Nonce() == tx.Nonce() })
	p.t.mempool = append(p.t.mempool, queuedTx{tx, p, p.busy - p.roundTrip/2 + p.lag + time.Duration(p.delays.Int64N(int64(p.jitter)+1))})
	p.sent++
	return nil
}

// arrive mines a source block with that many transfers, whose amounts are those of the peak scenario.
func (w *traffic) arrive(transfers int) {
	dollars := make([]protocol.Amount, transfers)
	for i := range dollars {
		low, high := 10.0, 1_000.0
		if draw := w.random.Float64(); draw < 0.001 {
			low, high = 25_001, 250_000
		} else if draw < 0.05 {
			low, high = 1_001, 25_000
		}
		dollars[i] = protocol.Amount(low * math.Pow(high/low, w.random.Float64()))
	}
	slices.Sort(dollars) // That makes fewer logs.
	w.mine(1, dollars...)
	w.arrivals = append(w.arrivals, arrival{w.heights[len(w.heights)-1], w.clock})
}

// run passes time until done, which is checked after each of the destination's blocks, and returns how long that took.
func (w *traffic) run(limit time.Duration, done func() bool) time.Duration {
	start, sourceSeconds := w.clock, int(evmtest.BlockSeconds[w.route.Direction.Source()])
	for w.clock-start < limit {
		if w.clock += tick; w.clock%w.blockTime == 0 {
			w.mineDestination()
		}
		if w.clock%(time.Duration(sourceSeconds)*time.Second) == 7*tick {
			w.arrive(w.perSecond * sourceSeconds)
		}
		for _, p := range w.peers {
			p.step()
		}
		if w.clock%w.blockTime == 0 && done != nil && done() {
			break
		}
	}
	return w.clock - start
}

func (p *peer) step() {
	w := p.t
	for _, read := range p.reads[w.clock] {
		read()
	}
	if delete(p.reads, w.clock); w.clock < p.busy || (p.stallEvery > 0 && w.clock%p.stallEvery == 0) {
		return
	}
	if err := p.relayer.Step(w.Context(), bridgetest.Start.Add(w.clock)); w.throttle != 0 && errors.Is(err, txmgr.ErrLeftOut) {
		p.wasLeftOut = true
	} else {
		must.Do(err)
	}
	for feed := range 3 {
		must.Get(p.relayer.AddSignatures(feed, w.page(feed, 0, p.relayer.Query(feed))))
	}
}

func (w *traffic) mineDestination() {
	w.spent -= min(w.spent, w.caps.Burst/protocol.Amount(w.caps.Refill/time.Second)*protocol.Amount(w.blockTime/time.Second))
	number, isTaken := must.Get(w.destination.Head(w.Context())).Number+1, false
	space := cmp.Or(w.space, math.MaxUint64)
	if before := w.destination.Status.Consumed(); w.stranger != nil {
		space -= min(w.stranger(number), space)
		isTaken = w.destination.Status.Consumed() != before
	}
	slices.SortStableFunc(w.mempool, func(a, b queuedTx) int { return b.GasTipCapCmp(a.Transaction) })
	var tips []int64
	for {
		i := slices.IndexFunc(w.mempool, func(tx queuedTx) bool {
			return tx.Nonce() == tx.from.nonce && tx.arrives < w.clock && entriesOf(tx.Transaction) <= space && tx.GasTipCap().Int64() > w.crowdTip &&
				len(tx.Data()) <= cmp.Or(w.throttle, math.MaxInt)
		})
		if i < 0 {
			break
		}
		tx := w.mempool[i]
		if tips = append(tips, tx.GasTipCap().Int64()); w.space > 0 {
			w.destination.MarketTip = tips[len(tips)/2]
		}
		space, w.carried = space-entriesOf(tx.Transaction), w.carried+entriesOf(tx.Transaction)
		if w.mempool, tx.from.nonce = slices.Delete(w.mempool, i, i+1), tx.from.nonce+1; len(tx.Data()) == 0 {
			continue
		}
		succeeded := (!isTaken || !w.destination.Status.HasSlot()) && w.execute(tx.Transaction, number)
		if isTaken = isTaken || succeeded; !succeeded {
			tx.from.reverted++
		}
		gas := entriesOf(tx.Transaction) * min(w.gasPerEntry, tx.from.relayer.options.Limits.GasPerEntry) // More would shrink its batches.
		if w.route.Direction == protocol.Deposits {
			gas = entriesOf(tx.Transaction) * w.destination.MintGas
		}
		w.tipsPaid += float64(gas) * float64(tx.GasTipCap().Int64()) / 1e18
		w.receipts[tx.Hash()], w.highestTip = ethrpc.Receipt{Block: number, Succeeded: succeeded, GasUsed: gas}, max(w.highestTip, tx.GasTipCap().Int64())
	}
	if w.crowdTenths = 0; w.crowdTip > 0 {
		w.crowdTenths, w.crowdPaid = min(space, w.space)*10/max(w.space, 1), w.crowdTip
		if space > w.space/2 {
			w.destination.MarketTip = w.crowdTip
		}
		space = 0
	}
	w.gasUsed[number] = max(cmp.Or(w.space, math.MaxUint64)-space, w.padding) * w.gasPerEntry
	w.gasLimits[number] = max(cmp.Or(w.space, 1<<30), w.padding) * w.gasPerEntry
	w.publish()
	for len(w.arrivals) > 0 {
		if w.worstWait = max(w.worstWait, w.clock-w.arrivals[0].at); !w.arrivals[0].checkpoint.Within(w.destination.Status.Consumed()) {
			break
		}
		w.arrivals = w.arrivals[1:]
	}
}

// deliverFirst has a stranger deliver up to that many entries, the oldest first, and returns how many they were.
func (w *traffic) deliverFirst(most, block uint64) (delivered uint64) {
	move := func(lane int, to protocol.Position) {
		if cursor := &w.destination.Status.Cursors[lane]; to.Count > cursor.Count && delivered+to.Count-cursor.Count <= most {
			delivered += to.Count - cursor.Count
			cursor.Count, cursor.Hash, cursor.BlockNumber = to.Count, to.Hash, block
		}
	}
	for _, arrived := range w.arrivals {
		for lane := protocol.Lanes - 1; lane >= 0; lane-- {
			for count := (w.destination.Status.Cursors[lane].Count/w.size + 1) * w.size; count < arrived.checkpoint[lane].Count; count += w.size {
				move(lane, w.positions[lane][count])
			}
			move(lane, arrived.checkpoint[lane])
		}
		if !arrived.checkpoint.Within(w.destination.Status.Consumed()) {
			break
		}
	}
	return delivered
}

func entriesOf(tx *types.Transaction) (entries uint64) {
	if len(tx.Data()) == 0 {
		return 0
	}
	_, runs := decode(tx)
	for _, run := range runs {
		entries += uint64(run.Limit)
	}
	return entries
}

func (w *traffic) room(lane int) (daily, burst protocol.Amount) {
	if daily, burst = w.caps.Daily, w.caps.Burst; lane > 0 {
		daily, burst = daily-daily/10, burst-burst/10
	}
	return daily - min(w.dailySpent, daily), burst - min(w.spent, burst)
}

func (w *traffic) publish() {
	allowance := &w.destination.Status.Allowance
	allowance.Limits = bridge.PackCaps(w.caps)
	for lane := range protocol.Lanes {
		daily, burst := w.room(lane)
		allowance.DailyRoom[lane], allowance.BurstRoom[lane] = uint64(daily), uint64(burst)
	}
	head := w.destination.Mine()
	for _, p := range w.peers {
		p.nonces[head.Hash] = p.nonce
	}
}

func (w *traffic) execute(tx *types.Transaction, block uint64) bool {
	attestations, runs := decode(tx)
	before := w.destination.Status.Consumed()
	for lane, run := range runs {
		end, position := attestations[run.Attestation].Checkpoint[lane], before[lane]
		if len(run.Entries) == 0 || run.Start > position.Count || end.Count <= position.Count {
			continue
		}
		cursor := &w.destination.Status.Cursors[lane]
		for i, entry := range run.Entries[position.Count-run.Start:] {
			position = position.Extend(entry)
			if daily, burst := w.room(lane); i < int(run.Limit) && cursor.Count+1 == position.Count && entry.Amount <= min(daily, burst) {
				w.spent, w.dailySpent = w.spent+entry.Amount, w.dailySpent+entry.Amount
				cursor.Count, cursor.Hash, cursor.BlockNumber = position.Count, position.Hash, block
			}
		}
		if position.Hash != end.Hash {
			w.Fatalf("lane %d's entries do not fold to the signed hash", lane)
		}
	}
	return w.destination.Status.Consumed() != before
}

// isCurrent reports whether everything that was signed two blocks ago has been delivered.
func (w *traffic) isCurrent() bool {
	return len(w.arrivals) == 0 || w.clock-w.arrivals[0].at <= w.blockTime+time.Second
}

// held counts the entries and signatures that a coordinator has room for in memory.
func (p *peer) held() (entries, signatures int) {
	for _, w := range p.relayer.source.windows {
		entries += cap(w.entries)
	}
	signatures = len(p.relayer.signatures.attested) + len(p.relayer.failover.watched) + len(p.relayer.pending) + len(p.relayer.mined)
	for _, feed := range p.relayer.signatures.feeds {
		signatures += len(feed.votes)
	}
	return entries, signatures
}

func inBothDirections(t *testing.T, test func(*traffic)) {
	t.Parallel()
	for _, direction := range protocol.Directions {
		t.Run(string(direction), func(t *testing.T) {
			t.Parallel()
			test(newTraffic(t, direction))
		})
	}
}

// Throughout, a standby watches and must find nothing to do, although it would share the caps in another way.
func TestScaleAnOutageAtPeakClearsAtTheRefillRate(t *testing.T) {
	inBothDirections(t, func(w *traffic) {
		outage, limit := 3*time.Minute, 72*time.Second
		if isFullScale {
			outage, limit = 10*time.Minute, 199*time.Second
		}
		w.run(outage, nil)
		active, standby := w.join(0, nil), w.join(0, func(l *LedgerConfig) { l.MaxEntriesInFlight = 5_000 })
		took := w.run(2*limit, w.isCurrent)
		w.Logf("an outage of %s cleared in %s, with %d batches", outage, took, active.sent)
		if took > limit || active.reverted > 0 || standby.sent > 0 {
			w.Errorf("%d batches reverted, and the standby sent %d", active.reverted, standby.sent)
		}
	})
}

// The backlog is one block, which is far too large to read at once.
func TestScaleABacklogDrainsInBoundedMemory(t *testing.T) {
	inBothDirections(t, func(w *traffic) {
		backlog := 120_000
		if isFullScale {
			backlog = 3_000_000
		}
		w.caps.Daily, w.caps.Burst, w.perSecond = 1<<60, 1<<59, 0
		w.arrive(backlog)
		w.source.Idle(5_000)
		active, mostEntries, mostSignatures := w.join(tick, nil), 0, 0
		first := w.run(time.Minute, func() bool { return w.destination.Status.Consumed().Total() > 0 })
		took := first + w.run(time.Hour, func() bool {
			entries, signatures := active.held()
			mostEntries, mostSignatures = max(mostEntries, entries), max(mostSignatures, signatures)
			return w.destination.Status.Consumed().Total() == uint64(backlog)
		})
		rate := float64(backlog) / took.Seconds()
		w.Logf("%d entries: first delivery after %s, then %.0f a second, holding at most %d entries and %d signatures", backlog, first, rate, mostEntries, mostSignatures)
		if first >= time.Minute || rate < 4*300 || mostEntries > min(backlog*3/4, 150_000) || mostSignatures > maxHeld+protocol.Lanes*maxHeldOfLane {
			w.Fail()
		}
	})
}

func TestScaleMemoryIsFlatWhileOneCappedTransferWaits(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	blocks, p := 2*maxHeld, &peer{relayer: w.relayer}
	if isFullScale {
		blocks = 7_200 // a day of the Vault's
	}
	w.setDailyRoom(0)
	w.mineSigned(1, large)
	for block := range blocks {
		w.mineSigned(1, small, small, small)
		w.expect(fmt.Sprint(block, ": [3 0 0]"))
		consumed := w.route.Origin()
		consumed[0] = w.heights[len(w.heights)-1][0]
		w.destination.Consume(consumed)
		w.destination.AccountNonce++
		w.destination.Mine()
		if entries, signatures := p.held(); entries > 16 || signatures > maxHeld+4 {
			t.Fatalf("after %d blocks the relayer holds %d entries and %d signatures", block, entries, signatures)
		}
	}
	w.setDailyRoom(large)
	w.expect(fmt.Sprint(blocks, ": [0 0 1]"))
}

// The backlog is more than ten of the largest batches, so every block could have one.
func TestADistantCoordinatorUsesEveryBlockOfTheMinter(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Deposits)
	w.caps.Burst *= 10
	active, standby := w.join(5*tick, nil), w.join(5*tick, nil)
	w.arrive(50_000)
	w.run(time.Minute, func() bool { return w.destination.Status.Consumed().Total() > 5_000 })
	before := active.nonce
	if w.run(10*time.Second, nil); active.nonce-before < 10 || active.reverted > 0 || standby.sent > 0 {
		t.Errorf("10 blocks had %d batches, of which %d reverted, and the standby sent %d", active.nonce-before, active.reverted, standby.sent)
	}
}

// With the default limits a batch is one checkpoint, so a backlog has no block to spare.
func TestANearCoordinatorUsesEveryBlockOfTheMinter(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Deposits)
	w.caps.Burst *= 10
	active := w.join(tick, func(l *LedgerConfig) { *l = DefaultConfig().Brindle.LedgerConfig })
	w.arrive(50_000)
	w.run(time.Minute, func() bool { return active.nonce > 0 })
	before := active.nonce
	if w.run(time.Minute, nil); active.nonce-before < 60 || active.reverted > 0 {
		t.Errorf("60 blocks had %d batches, of which %d reverted", active.nonce-before, active.reverted)
	}
}

// With the default limits, peak needs more than every other block. The lags put the batches anywhere within a block's time.
func TestMintsKeepUpWhateverTheWayToTheBlockProducer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ roundTrip, lag, jitter time.Duration }{
		"a near node, far from the producer":   {tick, 6 * tick, tick},
		"a far node, and an unsteady way":      {10 * tick, 3 * tick, 3 * tick},
		"half a second, at the end of a block": {5 * tick, 9 * tick, 3 * tick},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTraffic(t, protocol.Deposits)
			p := w.join(c.roundTrip, func(l *LedgerConfig) { *l = DefaultConfig().Brindle.LedgerConfig })
			p.lag, p.jitter = c.lag, c.jitter
			if w.run(3*time.Minute, nil); w.worstWait > 20*time.Second || p.reverted > 10 {
				t.Errorf("a signed transfer waited %s, and %d batches reverted", w.worstWait, p.reverted)
			}
		})
	}
}

// withEveryTenthBlockFull has a stranger fill those blocks of the Minter.
func withEveryTenthBlockFull(t *testing.T) *traffic {
	w := newTraffic(t, protocol.Deposits)
	w.space, w.stranger = 10_000, func(block uint64) uint64 {
		if block%10 == 0 {
			return w.space
		}
		return 0
	}
	return w
}

func TestANearCoordinatorKeepsUpWhileSomeOfTheMintersBlocksAreFull(t *testing.T) {
	t.Parallel()
	w := withEveryTenthBlockFull(t)
	w.join(2*tick, func(l *LedgerConfig) { *l = DefaultConfig().Brindle.LedgerConfig })
	w.run(2*time.Minute, nil)
	must.NoError(t, w.lateness())
}

// Two batches meet in the block after each full one. From that far, P5 is not promised meanwhile.
func TestAFarCoordinatorCatchesUpAfterSomeOfTheMintersBlocksWereFull(t *testing.T) {
	t.Parallel()
	w := withEveryTenthBlockFull(t)
	p := w.join(10*tick, func(l *LedgerConfig) { *l = DefaultConfig().Brindle.LedgerConfig })
	p.lag, p.jitter = 7*tick, 3*tick
	w.run(2*time.Minute, nil)
	w.stranger = nil
	w.run(5*time.Minute, nil)
	w.worstWait = 0
	w.run(time.Minute, nil)
	must.NoError(t, w.lateness())
}

func TestAStandbyTakesOverFromARivalOfAnyPace(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		direction protocol.Direction
		inFlight  uint64 // what the rival delivers in a block, at most
		roundTrip time.Duration
		worstWait time.Duration
	}{
		"a tenth of the Vault's":  {protocol.Payouts, 400, 0, 25 * time.Second},
		"most of the Vault's":     {protocol.Payouts, 2_500, 0, 25 * time.Second},
		"nearly all the Vault's":  {protocol.Payouts, 3_300, 0, 25 * time.Second},
		"from far away":           {protocol.Payouts, 2_500, 5 * tick, 27 * time.Second},
		"a fifth of the Minter's": {protocol.Deposits, 490, 0, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTraffic(t, c.direction)
			w.join(0, func(l *LedgerConfig) { l.MaxTxGas, l.MaxEntriesInFlight = 1<<24, c.inFlight })
			w.join(c.roundTrip, nil)
			if w.run(2*time.Minute, nil); w.worstWait > c.worstWait {
				t.Fail()
			}
			t.Logf("the longest that a signed transfer waited was %s", w.worstWait)
		})
	}
}

// One block has room for only two thirds of the waiting releases, so the standby takes over. Later blocks have little to spare.
func TestTwoCoordinatorsDoNotCrowdEachOtherOutOfFullBlocks(t *testing.T) {
	t.Parallel()
	for _, space := range []uint64{4_000, 4_400, 5_400} {
		t.Run(fmt.Sprint(space), func(t *testing.T) {
			t.Parallel()
			w := newTraffic(t, protocol.Payouts)
			w.join(0, nil)
			w.join(0, nil)
			w.run(36*time.Second, nil)
			w.space = 2_400
			w.run(12*time.Second, nil)
			w.space = space
			w.run(5*time.Minute, nil)
			waste := float64(w.carried)/float64(w.destination.Status.Consumed().Total()) - 1
			t.Logf("%.1f%% were carried twice, the longest wait was %s, and the highest tip %d wei", 100*waste, w.worstWait, w.highestTip)
			if waste > 0.05 || w.worstWait >= 30*time.Second || w.highestTip > 2e9 {
				t.Fail()
			}
		})
	}
}

func (w *traffic) lateness() error {
	if w.worstWait < 30*time.Second {
		return nil
	}
	return fmt.Errorf("a signed transfer waited %s", w.worstWait)
}

// demandOneBlockLateAtMost judges a market for which P5 is not promised.
func (w *traffic) demandOneBlockLateAtMost() {
	w.Helper()
	if w.demandCatchUp(); w.worstWait >= 30*time.Second+w.blockTime {
		w.Errorf("a signed transfer waited %s", w.worstWait)
	}
}

// Blocks have a fifth to spare. Whenever the slow coordinator comes first, the other's copies of its entries take the rest.
func TestASlowRivalDoesNotHoldUpReleasesInNearlyFullBlocks(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.space = 4_400
	w.join(0, func(l *LedgerConfig) { l.MaxTxGas, l.MaxEntriesInFlight = 1<<24, 2_000 })
	w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
	w.run(3*time.Minute, nil)
	must.NoError(t, w.lateness())
}

// Either coordinator may be the slow one, and a short block may come between them.
func TestTheFasterCoordinatorKeepsNearlyFullBlocks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ leader, standby, short, space uint64 }{
		{400, 0, 3_700, 3_700}, {2_000, 0, 3_700, 3_700}, {3_000, 0, 4_000, 4_000}, {0, 2_000, 2_400, 3_700}, {0, 3_000, 1_200, 4_000},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w := newTraffic(t, protocol.Payouts)
			for _, inFlight := range []uint64{c.leader, c.standby} {
				w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove; l.MaxEntriesInFlight = inFlight })
			}
			w.space = c.space
			w.run(36*time.Second, nil)
			w.space = c.short
			w.run(12*time.Second, nil)
			w.space = c.space
			if w.run(2*time.Minute, nil); w.lateness() != nil || w.highestTip > 3e9 {
				t.Errorf("the longest wait was %s, and the highest tip %d wei", w.worstWait, w.highestTip)
			}
		})
	}
}

// pester has a stranger outbid a lone coordinator in blocks that hold three times the traffic, for one block for each
// letter. It delivers three fifths of a block's traffic at d and f, and at f it fills the rest of the block. A p is a d
// that it pads to seven eighths at the lowest tip.
func pester(t *testing.T, script string) *traffic { return pesterSome(t, 1, script) }

func pesterSome(t *testing.T, coordinators int, script string) *traffic {
	return roomy(t, coordinators).pester(720, script)
}

// roomy has run for three blocks, which hold three times the traffic.
func roomy(t *testing.T, coordinators int) *traffic {
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space = 100, 3_600
	for range coordinators {
		w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
	}
	w.run(3*w.blockTime, nil)
	return w
}

func (w *traffic) pester(entries uint64, script string) *traffic {
	for _, letter := range script {
		w.stranger = func(block uint64) (taken uint64) {
			if letter != '.' {
				taken = w.deliverFirst(entries, block)
			}
			if w.padding = 0; letter == 'p' {
				w.padding = w.space / 8 * 7
			}
			if letter == 'f' {
				taken = w.space
			}
			return taken
		}
		w.run(w.blockTime, nil)
	}
	return w
}

func TestAStrangerWhoFillsOneBlockDoesNotGetTheNext(t *testing.T) {
	t.Parallel()
	for _, turn := range []string{"f.", "fd"} {
		must.NoError(t, pester(t, strings.Repeat(turn, 5)).lateness())
	}
	if w := pester(t, "ff."+strings.Repeat("f.", 5)); !w.isCurrent() {
		t.Error("a stranger that has let the coordinator down still holds it off")
	}
}

// Once three blocks in a row were full, the stranger looks like a twin in blocks that are too small, until one has room.
func TestAStrangerWhoHasFilledTwoBlocksCannotSetThePace(t *testing.T) {
	t.Parallel()
	must.NoError(t, pester(t, "f"+strings.Repeat("fd", 5)).lateness())
	for _, start := range []string{"ff", "fff", "ffff"} {
		if w := pester(t, start+strings.Repeat("fd", 5)); !w.isCurrent() {
			t.Errorf("after %q the stranger set the pace, and a signed transfer waited %s", start, w.worstWait)
		}
	}
}

// A coordinator that competed for every block would keep each of these waits to 26 s.
func TestACoordinatorUsesTheRoomAfterThreeFullBlocks(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"fff..", "fffdfffd", "fffpfpfpfp"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			must.NoError(t, pester(t, script).lateness())
		})
	}
}

// Both give way at once, so their batches must not alternate in the block that has room.
func TestTwoCoordinatorsUseTheRoomAfterThreeFullBlocks(t *testing.T) {
	t.Parallel()
	must.NoError(t, pesterSome(t, 2, strings.Repeat("fffd", 3)).lateness())
}

// Just after the short block, the backlog is small enough for the slow standby too.
func TestASlowStandbyDoesNotOutbidAFasterLeader(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.perSecond = 100
	for _, inFlight := range []uint64{0, 700} {
		w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove; l.MaxEntriesInFlight = inFlight })
	}
	for _, w.space = range []uint64{1_800, 1_800, 1_800, 800, 1_800, 1_800, 1_800} {
		w.run(w.blockTime, nil)
	}
	if w.highestTip >= 1.5e9 {
		t.Errorf("the tip rose to %d wei", w.highestTip)
	}
}

// Of two nodes, one lies, so each is believed for 13 s in turn, as by ethrpc.Quorum. Nothing is sent in the liar's turns, which
// leaves too few of the Minter's blocks for peak. Releases are on time, and mints catch up once the liar is gone.
func TestOneGoodNodeAndOneLiarDelayOnlyMintsAndOnlyMeanwhile(t *testing.T) {
	t.Parallel()
	for direction, limits := range map[protocol.Direction]LedgerConfig{protocol.Deposits: DefaultConfig().Brindle.LedgerConfig, protocol.Payouts: DefaultConfig().Ashgrove} {
		w := newTraffic(t, direction)
		p := w.join(tick, func(l *LedgerConfig) { *l = limits })
		for range 7 {
			w.run(13*time.Second, nil)
			p.busy = w.clock + 13*time.Second
			w.run(13*time.Second, nil)
			p.relayer.reset(p.relayer.options, p.relayer.metrics)
		}
		if direction == protocol.Deposits {
			w.run(time.Minute, nil)
			w.worstWait = 0
		}
		if w.run(time.Minute, nil); w.lateness() != nil {
			t.Errorf("%s: %v", direction, w.lateness())
		}
	}
}

// After a short block, the leader keeps pace most of a block behind. Then it is lost, and so are its batches in the mempool.
func TestAStandbyStepsInPromptlyAfterFullBlocks(t *testing.T) {
	t.Parallel()
	w := loseALateLeader(t)
	w.run(time.Minute, nil)
	w.demandOneBlockLateAtMost()
}

func loseALateLeader(t *testing.T) *traffic {
	w := newTraffic(t, protocol.Payouts)
	for range 2 {
		w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
	}
	w.run(36*time.Second, nil)
	w.space = 1_200
	w.run(12*time.Second, nil)
	w.space = 3_700
	if w.run(38*time.Second, nil); w.lateness() != nil {
		t.Fatal("before the leader was lost, ", w.lateness())
	}
	leader := slices.IndexFunc(w.peers, func(p *peer) bool { return p.relayer.failover.active })
	w.mempool = slices.DeleteFunc(w.mempool, func(tx queuedTx) bool { return tx.from == w.peers[leader] })
	w.peers, w.space = slices.Delete(w.peers, leader, leader+1), 0
	return w
}

func TestScaleTenPeaksNeedNoSetting(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.caps.Daily, w.caps.Burst, w.perSecond = 10*w.caps.Daily, 10*w.caps.Burst, 3_000
	w.join(0, nil)
	if w.run(72*time.Second, nil); w.worstWait >= 30*time.Second || !w.isCurrent() {
		t.Errorf("a signed transfer waited %s", w.worstWait)
	}
}

// The standby's first batch is a ninth of what a block brings, so the rival always delivers that much.
func TestAStandbyWithTheDefaultLimitsTakesOverFromASlowRival(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.join(0, func(l *LedgerConfig) { l.MaxTxGas, l.MaxEntriesInFlight = 1<<24, 2_500 })
	w.join(0, func(l *LedgerConfig) { *l = DefaultConfig().Ashgrove })
	if w.run(2*time.Minute, nil); w.worstWait > 25*time.Second {
		t.Errorf("a signed transfer waited %s", w.worstWait)
	}
}

// overload runs two coordinators for some blocks that have room for five sixths of the traffic. The backlog grows
// whoever delivers, so a higher tip buys nothing.
func overload(t *testing.T, blocks uint64) (highestTip int64) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space = 100, 1_000
	for range 2 {
		w.join(0, func(l *LedgerConfig) { l.MaxTxGas = 1 << 24 })
	}
	w.run(time.Duration(blocks)*w.blockTime, nil)
	if delivered := w.destination.Status.Consumed().Total(); delivered < blocks*w.space*4/5 {
		t.Errorf("%d blocks delivered %d entries", blocks, delivered)
	}
	return w.highestTip
}

func TestCoordinatorsStartNoFeeWarInBlocksThatAreTooSmall(t *testing.T) {
	if tip := overload(t, 15); tip > 3e9 {
		t.Errorf("the tip rose to %d wei", tip)
	}
}

func TestTheTipStaysLevelInBlocksThatAreTooSmall(t *testing.T) {
	if tip := overload(t, 40); tip > 3e9 {
		t.Errorf("the tip rose to %d wei", tip)
	}
}

// Blocks hold under half of the traffic, so a rival that fills them looks like one that does a token share of the work.
func TestTheTipStaysLevelInBlocksThatAreFarTooSmall(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Payouts)
	w.perSecond, w.space = 100, 500
	for range 2 {
		w.join(0, func(l *LedgerConfig) { l.MaxTxGas = 1 << 24 })
	}
	if w.run(25*w.blockTime, nil); w.highestTip > 3e9 {
		t.Errorf("the tip rose to %d wei", w.highestTip)
	}
}
