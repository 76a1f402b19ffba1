package signer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// finalByEntry restates IOutbox.Confirmations block by block, without protocol.Confirmations.
func (w *world) finalByEntry(height uint64) (final protocol.Checkpoint) {
	rule := w.source.Status.Confirmations
	for lane := range final {
		block := uint64(0)
		for ; block < height; block++ {
			required := rule.Current[lane]
			if block+1 <= rule.ChangedAt {
				required = rule.Previous[lane]
			}
			if height-block < uint64(required) {
				break
			}
		}
		final[lane] = w.source.Outbox(block)[lane]
	}
	return final
}

// Signers never talk. So one that has seen every orphan, one that misses heads, and one that is wiped at every step must
// sign the same checkpoints, also while a change of confirmations is made, reorged away and made again.
func TestSignersAgreeThroughReorgsGapsAndAChangeOfConfirmations(t *testing.T) {
	for seed, changed := range [][3]uint32{testConfirmations, {6, 12, 20}, {3, 3, 4}, {4, 4, 4}, {3, 9, 50}} {
		random, w := rand.New(rand.NewPCG(uint64(seed), 0)), newWorld(t)
		start := func() *Attester {
			return NewAttester(testRoute, w.source, w.destination, testKey, memoryStore{}, maxHeadAge)
		}
		veteran, sleeper, unchanged := start(), start(), w.source.Status.Confirmations
		height := w.source.Idle(3).Number
		mine := func(blocks int) {
			for range blocks {
				amounts := make([]protocol.Amount, random.IntN(3)*random.IntN(5))
				for i := range amounts {
					amounts[i] = []protocol.Amount{10, 10, 10, 2_000, 100_000}[random.IntN(5)]
				}
				height = w.source.Mine(amounts...).Number
			}
		}
		for step := range 40 {
			switch {
			case step == 15 || step == 17:
				w.source.Status.Confirmations = bindings.IOutboxConfirmations{Current: changed, Previous: unchanged.Current, ChangedAt: height + 1}
				mine(2)
			case step == 16:
				w.source.Status.Confirmations = unchanged
				w.source.Rewind(2)
				mine(3)
			case step == 35:
				mine(150) // longer than the node keeps state
			case step != 18 && random.IntN(5) == 0:
				w.source.Rewind(2)
				mine(2 + random.IntN(2))
			default:
				mine(1 + random.IntN(2))
			}
			// Lanes are delivered apart, and a reorg of the destination can take one back.
			delivered := w.finalByEntry(height - random.Uint64N(min(height, 20)))
			w.destination.Consume(delivered)
			w.destination.Idle(int(height) - int(w.destination.Mine().Number))

			var truth []protocol.Checkpoint
			for past := range height + 1 {
				truth = append(truth, w.finalByEntry(past))
			}
			for _, w.attester = range []*Attester{veteran, sleeper, start()} {
				if w.attester == sleeper && step%7 != 0 {
					continue
				}
				w.run()
				w.checkAgainst(truth, delivered)
			}
		}
	}
}

// checkAgainst checks a feed against the height checkpoint of every height so far.
func (w *world) checkAgainst(truth []protocol.Checkpoint, delivered protocol.Checkpoint) {
	w.Helper()
	page, final := w.attester.Feed().Page(protocol.FeedQuery{Lanes: new([3]uint64)}), truth[len(truth)-1]
	serves := func(signed []protocol.SignedCheckpoint, matches func(protocol.Checkpoint) bool) bool {
		return slices.ContainsFunc(signed, func(s protocol.SignedCheckpoint) bool { return matches(s.Lanes) })
	}
	if page.State != protocol.Signing ||
		serves(page.Checkpoints, func(c protocol.Checkpoint) bool { return !slices.Contains(truth, c) }) ||
		serves(page.LaneCheckpoints, func(c protocol.Checkpoint) bool { return !c.Within(final) || c.Total()%4 != 0 }) {
		w.Fatalf("at height %d, with %s final, it serves %+v", len(truth)-1, final, page)
	}
	for _, recent := range truth[max(0, len(truth)-recentHeights):] {
		if !recent.Within(w.attester.settlement.settled) && !serves(page.Checkpoints, func(c protocol.Checkpoint) bool { return c == recent }) {
			w.Fatalf("at height %d it does not serve %s", len(truth)-1, recent)
		}
	}
	for lane := range final {
		for count := delivered[lane].Count/4*4 + 4; count <= final[lane].Count; count += 4 {
			if !serves(page.LaneCheckpoints, func(c protocol.Checkpoint) bool { return c[lane].Count == count }) {
				w.Fatalf("at height %d it does not serve entry %d of lane %d", len(truth)-1, count, lane)
			}
		}
	}
	w.checkLanes(page)
}

func TestASmallerCheckpointSizeSignsWhatWaitsAgain(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(10, 10, 10)
	w.source.Mine(dollars(10, 10)...)
	w.source.Idle(200)
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Idle(200)
	w.expectLanes(protocol.Signing, 4, 8, 12)
	w.resize(3)
	w.checkLanes(w.expectLanes(protocol.Signing, 6, 9, 12))
}

func TestTheLaneWindowFollowsTheCursorBothWays(t *testing.T) {
	w := newWorld(t)
	w.source.Batched = true
	w.resize(1)
	w.source.Mine(dollars(laneWindow+100, 10)...)
	w.source.Idle(2)
	for _, c := range []struct{ cursor, first, last uint64 }{
		{50, 51, laneWindow + 50},
		{70, 51, laneWindow + 70}, // A reorg can still undo this delivery.
		{10, 11, laneWindow + 10},
		{1<<64 - 1, 101, laneWindow + 10}, // forged
	} {
		w.destination.Consume(protocol.Checkpoint{{Count: c.cursor}})
		w.destination.Mine()
		w.run()
		if got := totalsOf(w.attester.epoch.lanes[0]); got[0] != c.first || got[len(got)-1] != c.last || len(got) != int(c.last-c.first+1) {
			t.Fatalf("with the cursor at %d it serves %d checkpoints, from %d to %d", c.cursor, len(got), got[0], got[len(got)-1])
		}
	}
}

func TestSigningGoesOnWithoutTheDestinationAndSaysWhenTheWindowIsFull(t *testing.T) {
	w := newWorld(t)
	w.source.Batched = true
	w.makesNoEmptyBlocks()
	w.expect(protocol.Signing)
	w.destinationIsOld = true
	w.destination.Down = errors.New("connection refused")
	w.source.Mine(dollars(4*laneWindow, 10)...)
	w.source.Idle(3_600)
	w.expect(protocol.Signing, 4*laneWindow)

	w.source.Mine(dollars(4, 10)...)
	w.source.Idle(2)
	page := w.expect(protocol.Abstaining, 4*laneWindow, 4*laneWindow+4)
	if signed := len(w.attester.epoch.lanes[0]); signed != laneWindow || !strings.Contains(page.Reason, "brindle node, which is stale") {
		t.Fatalf("it has %d lane checkpoints, and says %q", signed, page.Reason)
	}
}

func TestANodeThatKeepsOnlyTheDeepestLanesStatesIsEnough(t *testing.T) {
	w := newWorld(t)
	w.source.StateKept = uint64(testConfirmations[2])
	for gap := range 50 {
		w.source.Mine(10, 100_000)
		head := w.source.Idle(gap + 2)
		w.run()
		if page := w.page(); page.State != protocol.Signing || page.Checkpoints[len(page.Checkpoints)-1].Lanes != w.finalByEntry(head.Number) {
			t.Fatalf("after a gap of %d blocks it is %s (%s)", gap, page.State, page.Reason)
		}
	}
}

// beforeEachRound is a node that calls look before each round of requests.
type beforeEachRound struct {
	ethrpc.Client
	look func()
}

func (n beforeEachRound) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	n.look()
	return n.Client.Parallel(ctx, tasks...)
}

func TestAReaderThatFollowsAStartingSignerMissesNoRecentHeight(t *testing.T) {
	w := newWorld(t)
	for range 100 {
		w.source.Mine(10)
	}
	var query protocol.FeedQuery
	heard := 0
	follow := func() {
		for _, signed := range w.attester.Feed().Page(query).Checkpoints {
			query.After = signed.Lanes.Total()
			heard++
		}
	}
	w.attester = NewAttester(testRoute, beforeEachRound{w.source, follow}, w.destination, testKey, memoryStore{}, maxHeadAge)
	now := time.Unix(int64(w.source.Mine(10).Time), 0)
	w.catchUpDestination()
	must.NoError(t, w.attester.Settle(t.Context()))
	must.NoError(t, w.attester.Step(t.Context(), now))
	follow()
	if heard != recentHeights+1 {
		t.Fatalf("the reader heard %d checkpoints, want %d", heard, recentHeights+1)
	}
}

// The contracts take up to 100,000 confirmations, and cannot know how much state the signers' nodes keep.
func TestConfirmationsDeeperThanTheNodesKeepStateStopNoSigner(t *testing.T) {
	w := worldWithOneSigned(t)
	pass := func(blocks int) {
		for range blocks {
			w.source.Mine()
			w.destination.Mine()
			w.run()
		}
	}
	for _, ledger := range []*bridgetest.FakeChain{w.source, w.destination} {
		ledger.Status.Confirmations.Current[2], ledger.Status.Confirmations.ChangedAt = 200, ledger.Idle(0).Number+1
	}
	pass(300)
	w.destination.Status.Epoch, w.destination.Status.RepairedAt = 1, w.destination.Idle(0).Number+1
	if pass(199); w.page().Epoch != 0 {
		t.Fatal("it left the epoch before the repair was final")
	}
	if pass(1); w.page().Epoch != 1 {
		t.Fatal("it never learned of the repair")
	}

	w.restart()
	w.deposit()
	w.expect(protocol.Abstaining)
	pass(200 - int(w.source.StateKept)) // Its window then reaches back far enough.
	w.expect(protocol.Signing, 2)
}
