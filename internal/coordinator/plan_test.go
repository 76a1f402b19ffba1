package coordinator

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/protocol"
)

// Lane 1 would take the room of lane 2's first entry. On time and 30 s late, that entry leaves it too little, but not in between.
func TestABatchThatOpensABlockSurvivesAShortDelay(t *testing.T) {
	t.Parallel()
	p := planner{windows: new([protocol.Lanes]window), limits: limits{maxBytes: 1 << 20, maxGas: 1 << 20, gasPerEntry: 1}}
	p.status.HasSlot(), p.status.CheckpointSize = true, 100
	end := new(attestation)
	for lane, dollars := range [][]protocol.Amount{nil, {20_000}, {50_000, 190_000}} {
		for _, amount := range dollars {
			p.windows[lane].entries = append(p.windows[lane].entries, heldEntry{Entry: protocol.Entry{Amount: amount * protocol.Unit}})
			end.checkpoint[lane].Count++
			p.stops[lane], p.covering[lane] = []*attestation{end}, []*attestation{end}
		}
		p.status.LaneLimits[lane] = big.NewInt([]int64{1_000, 25_000, 250_000}[lane] * int64(protocol.Unit))
	}
	const room, reserve = 55_000 * protocol.Unit, 28_000 * protocol.Unit
	f := forecast{
		caps:  protocol.CapLimits{Burst: 10 * reserve, Refill: 5 * time.Second},
		daily: amounts{1 << 60, 1 << 60, 1 << 60}, burst: amounts{room + reserve, room, room}, served: counts{1, 1, 0},
	}
	b, err := p.next(f)
	if b == nil || b.reach != (counts{0, 0, 1}) {
		t.Fatalf("the plan is %+v, %v", b, err)
	}
	for delay := time.Duration(0); delay <= maxDelay; delay += time.Second {
		if p.leavesALaneShort(*b, p.execute(f.later(delay), *b)) {
			t.Errorf("the batch reverts if it is %s late", delay)
		}
	}
}

// Lanes 0 and 1 do not fit one transaction, and some delay would spoil each batch that has lane 0.
func TestLane0DoesNotWaitForABatchThatSurvivesDelays(t *testing.T) {
	t.Parallel()
	p := planner{windows: new([protocol.Lanes]window), limits: limits{maxBytes: 1 << 20, maxGas: 20, gasPerEntry: 1}}
	p.status.HasSlot(), p.status.CheckpointSize = true, 20
	end, ofLane := new(attestation), &attestation{isOfLane: true}
	for lane, dollars := range [][]protocol.Amount{{100}, slices.Repeat([]protocol.Amount{5_000}, 20), {240_000}} {
		for _, amount := range dollars {
			p.windows[lane].entries = append(p.windows[lane].entries, heldEntry{Entry: protocol.Entry{Amount: amount * protocol.Unit}})
			end.checkpoint[lane].Count++
		}
		p.stops[lane] = []*attestation{end}
		p.status.LaneLimits[lane] = big.NewInt([]int64{1_000, 25_000, 250_000}[lane] * int64(protocol.Unit))
	}
	ofLane.checkpoint[1], p.stops[1] = end.checkpoint[1], []*attestation{ofLane}
	const room, reserve = 15_000 * protocol.Unit, 28_000 * protocol.Unit
	b, err := p.next(forecast{
		caps:  protocol.CapLimits{Burst: 10 * reserve, Refill: 30 * time.Second},
		daily: amounts{1 << 60, 1 << 60, 1 << 60}, burst: amounts{room + reserve, room, room},
	})
	if b == nil || b.reach[0] != 1 {
		t.Fatalf("the plan is %+v, %v", b, err)
	}
}
