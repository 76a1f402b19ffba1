package signer

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// missedSlots stamps the blocks after a fork later than their numbers say, as on a branch that has missed some slots.
type missedSlots struct {
	ethrpc.Client
	fork, slots uint64
}

func (c missedSlots) stamp(header ethrpc.Header, err error) (ethrpc.Header, error) {
	if header.Number > c.fork {
		header.Time += c.slots
	}
	return header, err
}

func (c missedSlots) Head(ctx context.Context) (ethrpc.Header, error) {
	return c.stamp(c.Client.Head(ctx))
}

func (c missedSlots) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return c.stamp(c.Client.HeaderByNumber(ctx, number))
}

func (c missedSlots) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return c.stamp(c.Client.HeaderByHash(ctx, hash))
}

// shorten replaces the newest blocks with one that is stamped after all of them.
func (w *world) shorten(blocks int, amounts ...protocol.Amount) {
	w.source.Rewind(blocks)
	w.attester.window.source.RPC = missedSlots{w.source, w.source.Mine(amounts...).Number - 1, uint64(blocks)}
}

// worldWithSixRecorded has a deposit in each of six blocks, of which the last has just become final.
func worldWithSixRecorded(t *testing.T, destinationIsOld bool) *world {
	t.Helper()
	w := newWorld(t)
	w.resize(1)
	w.source.Idle(20)
	w.destination.Idle(18)
	w.run()
	w.destinationIsOld = destinationIsOld
	w.source.Idle(2 * protocol.MaxLead)
	for range 6 {
		w.source.Mine(10)
	}
	w.source.Idle(2)
	if w.run(); must.Get(w.disk.Load(0)).Signed.Total() != 6 {
		t.Fatalf("the record is %+v", must.Get(w.disk.Load(0)))
	}
	return w
}

func TestWhatIsFinalOnAShorterBranchIsSignedBeforeItHasRegrown(t *testing.T) {
	for name, restarts := range map[string]bool{"after a restart": true, "after a wait for the destination": false} {
		t.Run(name, func(t *testing.T) {
			w := worldWithSixRecorded(t, !restarts)
			record := must.Get(w.disk.Load(0))
			if restarts {
				w.restart()
			} else {
				w.expect(protocol.Abstaining)
			}
			w.destinationIsOld = false
			w.shorten(2, 10)
			w.expect(protocol.Abstaining, 1, 2, 3, 4, 5) // The sixth has lost a confirmation.
			w.checkLanes(w.expectLanes(protocol.Abstaining, 1, 2, 3, 4, 5))
			if now := must.Get(w.disk.Load(0)); now != record {
				t.Fatalf("the record has gone from %+v to %+v", record, now)
			}
			w.source.Idle(1)
			w.expect(protocol.Signing, 1, 2, 3, 4, 5, 6)
		})
	}
}

func TestBelowItsRecordASignerTrustsNoOldNodeAndNoOtherHistory(t *testing.T) {
	for name, change := range map[string]func(*world){
		"a node that lags":                   func(w *world) { w.source.Rewind(1) },
		"a node on an orphan of the past":    func(w *world) { w.source.Rewind(2); w.source.Mine(10) },
		"a branch that replaced the anchor":  func(w *world) { w.shorten(3, 10) },
		"a branch with other final deposits": func(w *world) { w.shorten(7, 10); w.source.Idle(4) },
		"a record without a time": func(w *world) {
			record := must.Get(w.disk.Load(0))
			record.Time = 0
			w.check(w.disk.Save(0, record))
			w.shorten(2)
		},
		"a disk that cannot sync the record": func(w *world) { w.disk.full = true; w.shorten(2) },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithSixRecorded(t, false)
			w.restart()
			change(w)
			w.expect(protocol.Abstaining)
			w.expectLanes(protocol.Abstaining)
		})
	}
}

func TestOnAShorterBranchDepositsStillWaitForTheDestination(t *testing.T) {
	w := worldWithSixRecorded(t, true)
	w.shorten(2)
	w.expect(protocol.Abstaining)
	w.expectLanes(protocol.Abstaining)
}

// Under a tag the last lane's confirmations apply too, so a shorter branch above the tag moves the final block back.
func TestUnderATagWhatIsFinalOnAShorterBranchIsSigned(t *testing.T) {
	for name, keepsAnchor := range map[string]bool{"above the tag": true, "that replaces the anchor": false} {
		t.Run(name, func(t *testing.T) {
			w, disk := newTaggedWorld(t), memoryStore{}
			chain := w.chains[0]
			w.mine(100)
			chain.Finalized = 60
			must.Get(w.catchUp(w.start(0, disk, new(bridgetest.Meter))))

			if keepsAnchor {
				chain.Rewind(70)
				w.mine(1)
			} else {
				chain.Rewind(30)
				w.mine(41)
			}
			page, _ := w.catchUp(w.start(0, disk, new(bridgetest.Meter)))
			if page.State != protocol.Abstaining || !strings.Contains(page.Reason, "has not reached height 60") {
				t.Fatalf("it is %s: %s", page.State, page.Reason)
			}
			if !keepsAnchor {
				if len(page.Checkpoints)+len(page.LaneCheckpoints) > 0 {
					t.Fatalf("it has signed %v and %v of another history", page.Checkpoints, page.LaneCheckpoints)
				}
				return
			}
			totals := totalsOf(page.Checkpoints)
			if len(totals) == 0 || totals[len(totals)-1] != w.outbox(40).Total() || !slices.Contains(totals, w.outbox(32).Total()) {
				t.Fatalf("it serves %v, want block 40 and the shared blocks before it", totals)
			}
		})
	}
}

// The destination's time has reached every height of the old branch, and none of the new branch's recent ones.
func TestACheckpointThatWasHeldBackWaitsForTheConfirmationsThatItHasLost(t *testing.T) {
	w := newWorld(t)
	w.source.Status.Confirmations.Current, w.source.Status.Confirmations.Previous = [3]uint32{40, 40, 40}, [3]uint32{40, 40, 40}
	w.source.Idle(50)
	w.destination.Idle(48)
	w.run()
	w.destinationIsOld = true
	for range 6 {
		w.source.Mine(10)
	}
	w.source.Idle(39)
	w.expect(protocol.Abstaining)
	w.shorten(39)
	w.source.Idle(35)
	w.destination.Idle(96 - 50 - protocol.MaxLead - 2)
	for range 10 { // A branch this long takes several steps to read.
		w.run()
	}
	w.expect(protocol.Abstaining, 1, 2, 3)
}

// The deepest reorg that 96 confirmations allow, beside a node that is half a second away.
func TestADeepReorgDoesNotCostARoundTripForEachBlock(t *testing.T) {
	w, meter := newWorld(t), new(bridgetest.Meter)
	w.source.Status.Confirmations.Current, w.source.Status.Confirmations.Previous = [3]uint32{96, 96, 96}, [3]uint32{96, 96, 96}
	w.attester = NewAttester(testRoute, bridgetest.Hosted(w.source, 500*time.Millisecond, meter), w.destination, testKey, w.disk, maxHeadAge)
	w.source.Idle(100)
	w.source.Mine(10)
	w.source.Idle(94)
	w.expectEventually(protocol.Signing)

	w.source.Rewind(94)
	w.source.Idle(95)
	*meter = bridgetest.Meter{}
	for steps := 0; len(w.page().Checkpoints) == 0 && steps < 100; steps++ {
		w.run()
	}
	if t.Log(meter.Elapsed); meter.Elapsed > 15*time.Second {
		t.Fatalf("a final deposit was signed after %s", meter.Elapsed)
	}
	w.expect(protocol.Signing, 1)
}

// Under a tag the view ends at the final block, which a shorter branch can move back to before the destination's cursor.
func TestAViewBeforeTheCursorDropsNoLaneCheckpoint(t *testing.T) {
	w := newWorld(t)
	w.resize(1)
	w.source.Batched = true
	w.destination.Consume(w.source.Outbox(w.source.Mine(dollars(laneWindow, 10)...).Number))
	w.destination.Mine()
	w.source.Mine(10, 10)
	w.source.Idle(2)
	w.expectLanes(protocol.Signing, laneWindow+1, laneWindow+2)
	w.check(w.attester.signLane(0, view{}, 0))
	if served := totalsOf(w.attester.epoch.lanes[0]); len(served) != 2 {
		t.Fatalf("it is left with %v", served)
	}
}
