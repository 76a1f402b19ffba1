package api

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

const (
	factsPerBundle = 2_000
	// The fan-out keeps each ledger's events for fanOutAge, as far as they fit in fanOutBytes.
	fanOutAge   = maxSlip
	fanOutBytes = 32 << 20
	// Streams are woken in waves. Thousands at once would fill the run queues, and look-ups would wait behind them.
	streamsPerWave, maxWaves = 100, 64
	waveGap                  = 5 * time.Millisecond
)

// fanOut reads and encodes the newest events once, for all the streams that are up to date. It is only a cache: a stream whose
// place it lacks reads the index by itself.
type fanOut struct {
	streams atomic.Int64 // It rests while there are none.
	// unmatched is the highest Point.Unmatched of any stream, which the next bundles must serve.
	unmatched atomic.Uint64
	joined    broadcast
	grew      [maxWaves]broadcast

	mu    sync.RWMutex
	sides [2]fanOutSide
}

type fanOutSide struct {
	bundles []*bundle // Each starts where the one before ends.
	bytes   int
	head    index.Point
	// isLive means that more will follow head as soon as the index has it.
	isLive bool
}

// bundle is consecutive events of one ledger. One ends at the end of each block, which is where a new stream starts.
type bundle struct {
	from, to  index.Point
	events    []encodedEvent
	byAccount map[common.Address][]int32
	hasReorg  bool // It is the first event, and is for every account.
	bytes     int
	readAt    time.Time
}

type encodedEvent struct {
	after    index.Point
	id, data []byte // The id is that of after alone.
}

// join counts a stream until it calls leave.
func (f *fanOut) join() (leave func()) {
	if f.streams.Add(1) == 1 {
		f.joined.notify()
	}
	return func() { f.streams.Add(-1) }
}

// grown returns a channel that is closed soon after the fan-out has next changed.
func (f *fanOut) grown() <-chan struct{} {
	return f.grew[rand.N(min(f.streams.Load()/streamsPerWave+1, maxWaves))].next()
}

// fanOutEvents keeps the fan-out up to date until ctx ends.
func (s *server) fanOutEvents(ctx context.Context) {
	f := &s.fanOut
	for losses := s.store.Losses(); ctx.Err() == nil; {
		wake, hasMoved := f.joined.next(), false
		isWanted := f.streams.Load() > 0
		if isWanted {
			wake, isWanted = s.changed.next(), s.behind() == nil
		}
		isFollowing := isWanted && s.read(ctx, func(snapshot *index.Snapshot) (err error) {
			if now := s.store.Losses(); now != losses { // Its bundles may be of a branch that the index no longer knows.
				f.halt(false)
				losses = now
			}
			hasMoved, err = s.extendFanOut(snapshot)
			return err
		}) == nil
		if !isFollowing {
			f.halt(isWanted)
		}
		if hasMoved || !f.sides[protocol.Ashgrove].isLive || !f.sides[protocol.Brindle].isLive {
			for wave := range f.grew {
				f.grew[wave].notifyAfter(time.Duration(wave) * waveGap)
			}
		}
		if !hasMoved || !isFollowing {
			await(ctx, wake)
		}
	}
}

// halt tells the streams to read for themselves.
func (f *fanOut) halt(keepsPlace bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for side := range f.sides {
		if f.sides[side].isLive = false; !keepsPlace {
			f.sides[side] = fanOutSide{}
		}
	}
}

// extendFanOut adds the next bundle of each ledger. Only its goroutine writes to the fan-out.
func (s *server) extendFanOut(snapshot *index.Snapshot) (hasMoved bool, _ error) {
	now, err := snapshot.Now()
	if err != nil {
		return false, err
	}
	for _, side := range protocol.Sides {
		own := &s.fanOut.sides[side]
		from := own.head
		if from == (index.Point{}) || !snapshot.Horizon.Covers(side, from.FirstOpen()) {
			from = now[side]
		}
		if side == protocol.Brindle {
			from.Unmatched = min(max(from.Unmatched, s.fanOut.unmatched.Load()), from.Block)
		}
		changes, to, err := snapshot.BlockChanges(side, from, factsPerBundle)
		if err != nil {
			return false, err
		}
		next := s.encode(changes, snapshot.Tips)
		next.from, next.to = from, to

		s.fanOut.mu.Lock()
		// A delivery that cannot be announced yet must not hold up the streams of other accounts.
		own.head, own.isLive = to, to != from || (to.Hash == now[side].Hash && to.IsAtEnd())
		if next.hasReorg {
			own.bundles, own.bytes = nil, 0
		}
		if to != from {
			own.add(next)
			hasMoved = true
		}
		s.fanOut.mu.Unlock()
	}
	return hasMoved, nil
}

func (s *server) encode(changes []index.Change, tips index.Tips) *bundle {
	b := &bundle{events: make([]encodedEvent, len(changes)), byAccount: map[common.Address][]int32{}, readAt: s.now()}
	b.hasReorg = len(changes) > 0 && changes[0].Kind == index.Reorg
	var scratch []byte
	presenter := s.newPresenter(tips)
	for i, change := range changes {
		scratch = presenter.event(change).appendJSON(scratch[:0])
		data := slices.Clone(scratch)
		after := change.After[change.Side]
		b.events[i], b.bytes = encodedEvent{after, after.Append(nil), data}, b.bytes+len(data)
		for n, account := range change.Accounts {
			if !slices.Contains(change.Accounts[:n], account) {
				b.byAccount[account] = append(b.byAccount[account], int32(i))
			}
		}
	}
	return b
}

func (f *fanOutSide) add(next *bundle) {
	for len(f.bundles) > 0 && (f.bytes+next.bytes > fanOutBytes || next.readAt.Sub(f.bundles[0].readAt) > fanOutAge) {
		f.bytes -= f.bundles[0].bytes
		f.bundles = slices.Delete(f.bundles, 0, 1)
	}
	f.bundles, f.bytes = append(f.bundles, next), f.bytes+next.bytes
}

// after returns the bundle that goes on from a point, and how many of its events precede that. Without a bundle, isOnTheWay says
// whether there will be one.
func (f *fanOut) after(side protocol.Side, point index.Point, history index.History) (_ *bundle, skip int, isOnTheWay bool) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	own := &f.sides[side]
	if point.Unmatched > f.unmatched.Load() { // If another stream's lower one wins, this one stores its own again.
		f.unmatched.Store(point.Unmatched)
	}
	if own.head.Serves(point) || (own.head.IsBeforeEndOf(point) && history.Has(point.Block, point.Hash)) {
		return nil, 0, own.isLive
	}
	for _, b := range slices.Backward(own.bundles) {
		if b.from.Serves(point) {
			return b, 0, true
		}
	}
	for _, b := range own.bundles {
		for i := 0; b.to.Block == point.Block && i < len(b.events); i++ {
			if b.events[i].after.Serves(point) {
				return b, i + 1, true
			}
		}
	}
	return nil, 0, false
}

// isShared reports whether the fan-out can serve a cursor.
func (s *server) isShared(cursor index.Cursor) bool {
	return !slices.ContainsFunc(protocol.Sides[:], func(side protocol.Side) bool {
		_, _, isOnTheWay := s.fanOut.after(side, cursor[side], s.store.History(side))
		return !isOnTheWay
	})
}

// sendShared queues the next events of both ledgers from the fan-out, unless that lacks the cursor.
func (s *server) sendShared(out *sender, cursor index.Cursor, account *common.Address) (next index.Cursor, isShared bool) {
	var bundles [2]*bundle
	var skips [2]int
	for _, side := range protocol.Sides {
		if bundles[side], skips[side], isShared = s.fanOut.after(side, cursor[side], s.store.History(side)); !isShared {
			return cursor, false
		}
	}
	for side, b := range bundles {
		if b == nil {
			continue
		}
		var id [2][]byte
		b.each(account, skips[side], func(event *encodedEvent) {
			if id[1-side] == nil {
				id[1-side] = cursor[1-side].Append(nil)
			}
			id[side] = event.id
			out.sendEncoded(id, event.data)
		})
		cursor[side] = b.to
	}
	return cursor, true
}

// each visits an account's events, or all if it is nil, except those among the bundle's first few.
func (b *bundle) each(account *common.Address, skip int, visit func(*encodedEvent)) {
	if account == nil {
		for i := skip; i < len(b.events); i++ {
			visit(&b.events[i])
		}
		return
	}
	if b.hasReorg && skip == 0 {
		visit(&b.events[0])
	}
	for _, i := range b.byAccount[*account] {
		if int(i) >= skip {
			visit(&b.events[i])
		}
	}
}
