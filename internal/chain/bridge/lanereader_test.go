package bridge_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// laneWorld is lane 0 of an outbox, read through a hosted provider whose round trip takes a second.
type laneWorld struct {
	*testing.T
	*bridgetest.FakeChain
	provider *bridgetest.Provider
	reader   *bridge.LaneReader
}

func newLaneWorld(t *testing.T) *laneWorld {
	w := &laneWorld{T: t, FakeChain: bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})}
	w.provider = bridgetest.Hosted(w.FakeChain, time.Second, new(bridgetest.Meter))
	w.reader = bridge.Bridge{RPC: w.provider, End: w.Bridge().End}.OutboxLane(0)
	return w
}

func (w *laneWorld) send(transfers int) { w.Mine(slices.Repeat([]protocol.Amount{1}, transfers)...) }

func (w *laneWorld) tip() bridge.Tally {
	head := must.Get(w.Head(w.Context()))
	return bridge.TallyOf(must.Get(w.Bridge().Status(w.Context(), head.Hash)).Outbox[0])
}

// readFrom reads from an entry to the tip, checks that the entries fold to the tip, and returns the round trips.
func (w *laneWorld) readFrom(after uint64) (roundTrips int, err error) {
	tip, start := w.tip(), w.provider.Elapsed
	var position protocol.Position
	for count := after; count < tip.Count; count = position.Count {
		runs, err := bridge.Await(w.Context(), func() ([]bridge.Run, error) { return w.reader.Read(w.Context(), tip, count, tip.Count) })
		if err != nil {
			return 0, err
		}
		if count == after {
			position = runs[0].At(after).Position
		}
		for _, run := range runs {
			for number := position.Count + 1; run.Has(number); number++ {
				position = position.Extend(run.Entry(number))
			}
		}
	}
	if after < tip.Count && position != tip.Position {
		w.Fatalf("the entries after %d lead to %v, not to %v", after, position, tip.Position)
	}
	return int((w.provider.Elapsed - start) / time.Second), nil
}

func (w *laneWorld) wantRoundTrips(after uint64, limit int) {
	w.Helper()
	if got, err := w.readFrom(after); err != nil || got > limit {
		w.Fatalf("reading after entry %d took %d round trips, want at most %d: %v", after, got, limit, err)
	}
}

func TestOneHugeBlockIsReadInPages(t *testing.T) {
	w := newLaneWorld(t)
	w.send(72_000)
	w.wantRoundTrips(0, 72_000/(bridge.MaxPageChunks*protocol.ChunkSize)+1)
	if w.provider.LargestReply > 6<<20 {
		t.Errorf("a reply had %d bytes", w.provider.LargestReply)
	}
}

func TestFollowingALaneCostsOneRoundTripWhateverTheGap(t *testing.T) {
	w := newLaneWorld(t)
	for _, gap := range []int{0, 1, 5, 40, 3_000, 0, 50_000, 1} {
		before := w.tip().Count
		w.Idle(gap)
		w.send(10)
		w.wantRoundTrips(before, 1)
	}
}

func TestASearchCostsTheSameHoweverLongTheLaneWasIdle(t *testing.T) {
	cost := func(gap int) int {
		w := newLaneWorld(t)
		for range 4 {
			w.Idle(gap)
			w.send(100)
		}
		w.Idle(gap)
		return must.Get(w.readFrom(150))
	}
	if short, long := cost(10_000), cost(80_000); long > short {
		t.Fatalf("it took %d round trips over gaps of 10,000 blocks, and %d over gaps of 80,000", short, long)
	} else {
		t.Log(short, long)
	}
}

func TestNarrowRangesAreReadTogether(t *testing.T) {
	w := newLaneWorld(t)
	w.provider.MaxRange = 5
	for range 20 {
		w.send(1)
		w.Idle(8)
	}
	w.wantRoundTrips(0, 12)
}

func TestASearchThroughBusyBlocksIsParallel(t *testing.T) {
	w := newLaneWorld(t)
	w.Batched = true
	for range 40_000 {
		w.send(2)
	}
	run := must.Get(bridge.Await(t.Context(), func() ([]bridge.Run, error) { return w.reader.Find(t.Context(), w.tip(), 40_001) }))[0]
	if run.Block != 20_001 || w.provider.Elapsed > 4*time.Second {
		t.Fatalf("found block %d after %s", run.Block, w.provider.Elapsed)
	}
}

// Every log names its own place, so repeats and a wrong order are harmless. readFrom checks that they are.
func TestBadLogsAreReportedOrChangeNothing(t *testing.T) {
	alter := func(offset int) func([]types.Log, int) []types.Log {
		return func(logs []types.Log, i int) []types.Log {
			logs[i].Data = slices.Clone(logs[i].Data)
			logs[i].Data[offset]++
			return logs
		}
	}
	for name, c := range map[string]struct {
		tamper func(logs []types.Log, i int) []types.Log
		want   error
	}{
		"missing":                {func(logs []types.Log, i int) []types.Log { return slices.Delete(logs, i, i+1) }, bridge.ErrBadLogs},
		"from another sender":    {alter(4*32 + 10), bridge.ErrBadLogs},
		"for another recipient":  {alter(7*32 + 10), bridge.ErrBadLogs},
		"repeated":               {func(logs []types.Log, i int) []types.Log { return append(logs, logs[i]) }, nil},
		"swapped with the first": {func(logs []types.Log, i int) []types.Log { logs[0], logs[i] = logs[i], logs[0]; return logs }, nil},
	} {
		for _, number := range []uint64{1, protocol.ChunkSize, protocol.ChunkSize + 1, 300} {
			w := newLaneWorld(t)
			w.send(300)
			w.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
				if i := slices.IndexFunc(logs, func(log types.Log) bool { return must.Get(w.Bridge().ParseQueued(&log)).Has(number) }); i >= 0 {
					logs = c.tamper(logs, i)
				}
				return logs, nil
			}
			if _, err := w.readFrom(0); !errors.Is(err, c.want) {
				t.Errorf("with entry %d %s, the error is %v", number, name, err)
			}
			w.TamperLogs = nil
			w.wantRoundTrips(0, 2)
		}
	}
}

func TestANodeThatIsDownDoesNotShrinkThePages(t *testing.T) {
	w := newLaneWorld(t)
	w.send(4_000)
	tip := w.tip()
	w.Down = errors.New("connection refused")
	for range 20 {
		if _, err := w.reader.Read(t.Context(), tip, 0, tip.Count); !errors.Is(err, w.Down) || errors.Is(err, bridge.ErrSearching) {
			t.Fatalf("the error is %v", err)
		}
	}
	w.Down = nil
	w.wantRoundTrips(0, 1)
}

// One reader lives through reorgs, and is asked for entries anywhere, by a provider with any limits.
func TestRandomLanesAreReadWhole(t *testing.T) {
	for seed := range uint64(60) {
		w, random := newLaneWorld(t), rand.New(rand.NewPCG(seed, 0))
		pick := func(values ...int) int { return values[random.IntN(len(values))] }
		w.provider.MaxRange, w.provider.MaxLogs = uint64(pick(1, 5, 100, 2_000)), pick(2*protocol.ChunkSize+2, 2_000, 10_000)
		for range 25 {
			w.Batched = random.IntN(2) == 0
			w.Idle(pick(3, 3, 50, 300))
			for range pick(1, 1, 20) {
				w.send(pick(0, 1, 7, 280))
			}
			if random.IntN(3) == 0 {
				w.Rewind(pick(1, 2, 3))
				w.send(pick(0, 1, 360))
			}
			tip := w.tip()
			if tip.Count == 0 {
				continue
			}
			if _, err := w.readFrom(tip.Count - random.Uint64N(min(tip.Count, 1_200)+1)); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			numbers := []uint64{1 + random.Uint64N(tip.Count), 1 + random.Uint64N(tip.Count)}
			slices.Sort(numbers)
			runs, err := bridge.Await(t.Context(), func() ([]bridge.Run, error) { return w.reader.Find(t.Context(), tip, numbers...) })
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for i, run := range runs {
				if !run.Has(numbers[i]) || w.Outbox(run.Block)[0].Count < numbers[i] || w.Outbox(run.Block - 1)[0].Count >= numbers[i] {
					t.Fatalf("seed %d: entry %d is not in block %d", seed, numbers[i], run.Block)
				}
			}
		}
	}
}

func TestAProviderMayTakeNoMoreThanOneChunk(t *testing.T) {
	w := newLaneWorld(t)
	w.provider.MaxLogs = protocol.ChunkSize
	w.Idle(100)
	w.send(5 * protocol.ChunkSize)
	w.wantRoundTrips(3*protocol.ChunkSize, 30)
}
