package signer

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// scaled chooses between a size for every test run and the size that `make bench` measures.
func scaled(usual, full int) int {
	if os.Getenv("TRESTLE_SCALE") == "full" {
		return full
	}
	return usual
}

type memoryStore map[uint64]Record

func (s memoryStore) Load(epoch uint64) (Record, error) { return s[epoch], nil }

func (s memoryStore) Save(epoch uint64, record Record) error {
	s[epoch] = record
	return nil
}

// hostedWorld has a real ledger's confirmations, and its source behind a provider's limits. The meter is the source's.
func hostedWorld(t *testing.T, size int, roundTrip time.Duration) (*world, *bridgetest.Meter) {
	w, meter := newWorld(t), new(bridgetest.Meter)
	w.source = bridgetest.New(protocol.Deposits, [3]uint32{8, 16, 32})
	w.resize(uint32(size))
	node := bridgetest.Hosted(w.source, roundTrip, meter)
	node.Watched = true
	w.attester = NewAttester(testRoute, node, w.destination, testKey, memoryStore{}, maxHeadAge)
	return w, meter
}

// newest returns the newest height checkpoint and lane 0's newest lane checkpoint that have been signed.
func (w *world) newest() (height protocol.Checkpoint, lane uint64) {
	if signed := w.attester.epoch.heights; len(signed) > 0 {
		height = signed[len(signed)-1].Lanes
	}
	if signed := w.attester.epoch.lanes[0]; len(signed) > 0 {
		lane = signed[len(signed)-1].Lanes.Total()
	}
	return height, lane
}

// discardSigner returns the memory, in KB, that only the signer held.
func (w *world) discardSigner() int {
	var with, without runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&with)
	w.attester = nil
	runtime.GC()
	runtime.ReadMemStats(&without)
	runtime.KeepAlive(w)
	return (int(with.HeapAlloc) - int(without.HeapAlloc)) >> 10
}

func TestScaleOneHugeBlock(t *testing.T) {
	const size = protocol.DefaultDepositCheckpointSize
	transfers := scaled(15_000, 200_000) // Both are more logs than the provider gives at once.
	w, meter := hostedWorld(t, size, 500*time.Millisecond)
	w.source.Idle(100)
	w.run()
	*meter = bridgetest.Meter{}
	w.source.Mine(dollars(transfers, 1)...)
	w.expectLanes(protocol.Signing)
	t.Logf("a block of %d transfers was read ahead in %s: %d requests, %d KB, of which %d KB in the largest reply",
		transfers, meter.Elapsed, meter.Requests, meter.LogBytes>>10, meter.LargestReply>>10)

	w.source.TamperLogs = refuseLogs
	w.source.Idle(7)
	w.expect(protocol.Signing, uint64(transfers))
	w.source.TamperLogs = nil
	if signed := w.attester.epoch.lanes[0]; len(signed) != transfers/size || meter.LargestReply > 5<<20 {
		t.Fatalf("%d lane checkpoints, and a reply of %d bytes", len(signed), meter.LargestReply)
	}
	w.checkLanes(protocol.Page{LaneCheckpoints: w.attester.epoch.lanes[0]})
}

// The meter is the clock. A signature is counted as late as the end of its step, though it is published sooner.
func TestScaleFastBlocksFromAFarNode(t *testing.T) {
	const blockTime, perBlock, size = 250 * time.Millisecond, 10, 49
	for _, oneWay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond} {
		w, meter := hostedWorld(t, size, 2*oneWay)
		first := w.source.Idle(100).Number
		w.run()
		meter.Elapsed = 0
		var worst time.Duration
		for mined := 0; mined < scaled(400, 14_400); {
			meter.Elapsed = max(meter.Elapsed, time.Duration(mined+1)*blockTime+oneWay) // It waits for a new head.
			for ; time.Duration(mined+1)*blockTime+oneWay <= meter.Elapsed; mined++ {
				w.source.Mine(dollars(perBlock, 10)...)
			}
			height, lane := w.newest()
			signed := min(height.Total(), lane+size-1)

			// The other two loops run beside Step, and take no longer.
			start := meter.Elapsed
			w.destination.Consume(height)
			w.destination.Mine()
			w.catchUpDestination()
			must.NoError(t, w.attester.Settle(t.Context()))
			must.NoError(t, w.attester.Step(t.Context(), w.source.Now()))
			end := meter.Elapsed
			must.NoError(t, w.attester.ReadLogs(t.Context()))
			meter.Elapsed = max(end, start+meter.Elapsed-end)

			// The oldest entry that was unsigned before this step became final seven blocks after its own.
			worst = max(worst, meter.Elapsed-time.Duration(signed/perBlock+1+7)*blockTime)
			if height, _ = w.newest(); mined > 7 && height != w.finalByEntry(first+uint64(mined)) {
				t.Fatalf("after %d blocks it has signed %s", mined, height)
			}
		}
		t.Logf("with a block every %s and a round trip of %s, it was at most %s behind", blockTime, 2*oneWay, worst)
		if worst > 2*time.Second {
			t.Fail()
		}
	}
}

func TestScaleAWipedSignerBehindABacklog(t *testing.T) {
	const perBlock = 300
	blocks, size := scaled(200, 10_000), scaled(49, protocol.DefaultDepositCheckpointSize)
	w, meter := hostedWorld(t, size, 50*time.Millisecond)
	w.source.Batched = true
	for range blocks {
		w.source.Mine(dollars(perBlock, 10)...)
	}
	w.source.Idle(7)
	w.destination.Idle(blocks)

	// The ledger goes on while the signer reads, and each page of signatures is delivered at once.
	var all protocol.Page
	var firstAfter time.Duration
	must.NoError(t, w.attester.Settle(t.Context()))
	for cursor, mined := uint64(0), time.Duration(0); len(all.LaneCheckpoints) < blocks*perBlock/size; {
		for ; mined < meter.Elapsed; mined += time.Second {
			w.source.Mine()
		}
		must.NoError(t, w.attester.Step(t.Context(), w.source.Now()))
		must.NoError(t, w.attester.ReadLogs(t.Context()))
		for _, signed := range w.attester.Feed().Page(protocol.FeedQuery{Lanes: &[3]uint64{cursor}}).LaneCheckpoints {
			if cursor += uint64(size); signed.Lanes.Total() != cursor {
				t.Fatalf("the next checkpoint is %s, and not entry %d", signed.Lanes, cursor)
			}
			all.LaneCheckpoints = append(all.LaneCheckpoints, signed)
			if firstAfter == 0 {
				firstAfter = meter.Elapsed
			}
		}
		w.destination.Consume(protocol.Checkpoint{{Count: cursor}})
		w.destination.Mine()
		must.NoError(t, w.attester.Settle(t.Context()))
		if meter.Elapsed > time.Hour {
			t.Fatalf("it is stuck at entry %d", cursor)
		}
	}
	w.checkLanes(all)
	rate, held := float64(blocks*perBlock)/meter.Elapsed.Seconds(), w.discardSigner()
	t.Logf("behind %d entries, the first was signed after %s and all after %s (%.0f a second), holding %d KB",
		blocks*perBlock, firstAfter, meter.Elapsed, rate, held)
	if firstAfter > 10*time.Second || rate < 4*300 || held > 4<<10 {
		t.Fail()
	}
}

func TestScaleOneCappedTransferWaitsWhileLaneZeroFlows(t *testing.T) {
	var held []int
	for _, seconds := range []int{500, scaled(2_000, 86_400)} {
		w, _ := hostedWorld(t, 49, 0)
		w.source.Batched = true
		w.source.Mine(250_000)
		for range seconds {
			head := w.source.Mine(dollars(30, 10)...)
			w.run()
			final, _ := w.newest()
			if head.Number > 32 && (final[0] != w.source.Outbox(head.Number - 7)[0] || final[2] != w.source.Outbox(1)[2]) {
				t.Fatalf("at height %d it has signed %s", head.Number, final)
			}
			w.destination.Consume(protocol.Checkpoint{final[0]})
			w.destination.Mine()
		}
		held = append(held, w.discardSigner())
		t.Logf("after %d s it holds %d KB", seconds, held[len(held)-1])
	}
	if held[1] > held[0]+64 {
		t.Fail()
	}
}

func TestScaleStartOnAYearOldBridge(t *testing.T) {
	user := common.Address{0xa}
	old := audittest.NewOld(t, user)
	for _, direction := range protocol.Directions {
		for range 401 {
			old.Send(direction, user, user, protocol.Unit)
		}
		route, source, meter := audittest.Deployment.Leg(direction), old.Source(direction), new(bridgetest.Meter)
		old.Source(direction.Reverse()).Pass(1) // A starting signer waits for a recent block there.
		// The record is months old. Its anchor is on the chain, so its position is never looked up.
		anchor, err := source.HeaderByNumber(t.Context(), 1_000_000)
		must.NoError(t, err)
		store := memoryStore{0: {Height: anchor.Number, Signed: protocol.Checkpoint{{Count: 1}}, Anchor: BlockID{anchor.Number, anchor.Hash}}}
		a := NewAttester(route, evmtest.Pruned(source, meter), evmtest.Pruned(old.Source(direction.Reverse()), meter), testKey, store, maxHeadAge)

		now := time.Unix(int64(source.Tip().Time), 0)
		must.NoError(t, a.Settle(t.Context()))
		must.NoError(t, a.Step(t.Context(), now))
		for a.unread() > 0 && meter.Elapsed < time.Minute {
			must.NoError(t, a.ReadLogs(t.Context()))
		}
		must.NoError(t, a.Step(t.Context(), now))

		want := old.Status(direction.Destination()).Consumed()[0]
		for _, entry := range old.Waiting(direction)[:400] {
			want = want.Extend(entry)
		}
		page := a.Feed().Page(protocol.FeedQuery{Lanes: new([3]uint64)})
		if len(page.LaneCheckpoints) != 1 || page.LaneCheckpoints[0].Lanes != protocol.LaneCheckpoint(0, want) ||
			page.Checkpoints[len(page.Checkpoints)-1].Lanes != old.Status(direction.Source()).Sent() || meter.Elapsed > time.Minute {
			t.Fatalf("after %s it serves %+v", meter.Elapsed, page)
		}
		t.Logf("%s: it signed everything after %s and %d requests", direction, meter.Elapsed, meter.Requests)
	}
}
