package signer

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// slowKey is a hardware module whose calls take as long as it likes, as a networked one's may.
type slowKey struct {
	keys.Key
	takes time.Duration
}

func (k *slowKey) Sign(digest common.Hash) ([crypto.SignatureLength]byte, error) {
	time.Sleep(k.takes)
	return k.Key.Sign(digest)
}

// No new block arrives meanwhile, so there is no lag to give it away.
func TestASignerWhoseKeyHangsSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, key := newWorld(t), &slowKey{Key: testKey}
		w.attester = NewAttester(testRoute, w.source, w.destination, key, w.disk, maxHeadAge)
		w.deposit()
		w.expect(protocol.Signing, 1)

		key.takes = time.Hour
		w.deposit()
		stepped := make(chan error)
		go func() { stepped <- w.attester.Step(t.Context(), w.source.Now()) }()
		time.Sleep(30 * time.Second)
		if page, err := w.page(), w.attester.Feed().Err(); page.State != protocol.Abstaining || err == nil {
			t.Errorf("30 s into a call that has not returned, the feed says %q and the operator is told %v", page.State, err)
		}
		must.NoError(t, <-stepped)
		w.expect(protocol.Signing, 1, 2)
	})
}

// The destination's node starts from an old disk, and answers from its old head until it has found a peer.
func TestAStartBesideAnOldDestinationSignsNothingUntilItHasCaughtUp(t *testing.T) {
	const blocks = 20_000
	w := newWorld(t)
	w.destinationIsOld = true
	for range blocks {
		w.source.Mine(10)
	}
	w.source.Idle(8)
	read := 0
	w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		read += len(logs)
		return logs, nil
	}
	if page := w.expect(protocol.Abstaining); !strings.HasPrefix(page.Reason, "the brindle node is stale") {
		t.Errorf("its reason is %q", page.Reason)
	}

	w.destination.Consume(w.source.Outbox(blocks))
	w.destination.Idle(blocks)
	if page := w.expect(protocol.Signing, blocks); read > 0 || len(page.LaneCheckpoints) > 0 {
		t.Fatalf("with nothing under way, it read %d logs and signed %d lane checkpoints", read, len(page.LaneCheckpoints))
	}
}

func TestAStartBesideAnOldDestinationDoesNotAnswerForAnEpochLongOver(t *testing.T) {
	for name, halt := range map[string]bool{"it had halted then": true, "it had not": false} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOneSigned(t)
			w.destination.Idle(8)
			if halt {
				w.source.Rewind(3)
				w.deposit()
				w.expect(protocol.Halted)
			}
			w.destination.Status.Epoch++
			w.destination.Idle(1_000)
			w.source.Idle(1_000)
			w.expect(protocol.Signing, 1)

			restore := w.destination.Rewind(1_000)
			w.destinationIsOld = true
			w.restart()
			w.expect(protocol.Abstaining)
			restore()
			if page := w.expect(protocol.Signing, 1); page.Epoch != 1 {
				t.Fatalf("it signs for epoch %d", page.Epoch)
			}
		})
	}
}

// The API needs that to tell a halt from a cut.
func TestAStartBesideAHaltedLedgerSaysWhereItsNodeIs(t *testing.T) {
	for _, bothHalted := range []bool{false, true} {
		w := worldWithOneSigned(t)
		head := w.source.Idle(0).Number
		if !bothHalted {
			w.destination.Idle(1_000)
		}
		w.restart()
		must.NoError(t, w.attester.Settle(t.Context()))
		now := w.destination.Now()
		if bothHalted {
			now = now.Add(time.Hour)
		}
		err := w.attester.Step(t.Context(), now)
		if page := w.page(); err == nil || page.Height != 0 || page.Head != head {
			t.Errorf("its node is at %d, and its page is %+v", head, page)
		}
	}
}

func TestAStartBesideAnIdleDestinationGoesByThatLedgersLimit(t *testing.T) {
	w := newWorld(t)
	w.makesNoEmptyBlocks()
	w.source.Idle(1_000)
	w.deposit()
	w.destinationIsOld, w.attester.maxDestinationAge = true, time.Hour
	w.expect(protocol.Signing, 1)
}

// Two lanes have been idle for two days of 1 s blocks, and a search of logs takes the node 2 s.
func TestIdleLanesDoNotKeepARestartedSignerBehind(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(2_000, 100_000)
	w.source.Idle(170_000)
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Idle(170_000)
	w.deposit()
	w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		w.source.Mine(10)
		w.source.Mine()
		return logs, nil
	}
	for step := range 8 {
		ctx, a := t.Context(), w.attester
		must.NoError(t, errors.Join(a.Settle(ctx), a.Step(ctx, w.source.Now()), a.ReadLogs(ctx)))
		if behind := w.source.Idle(0).Number - w.page().Height; behind > 30 {
			t.Fatalf("after step %d it is %d blocks behind", step+1, behind)
		}
		w.destination.Consume(a.epoch.record.Signed)
		w.destination.Idle(8)
	}
}

// The runbook has the operator compare that block with other nodes.
func TestAHaltNamesTheBlockThatWasSigned(t *testing.T) {
	w := worldWithOneSigned(t)
	signed, err := w.source.HeaderByNumber(t.Context(), 1)
	must.NoError(t, err)
	w.source.Rewind(3)
	w.deposit()
	if page := w.expect(protocol.Halted); !strings.Contains(page.Reason, signed.Hash.Hex()) {
		t.Fatalf("its reason is %q", page.Reason)
	}
}

// A destination reorg undoes 1,000 heights of deliveries, of which only the newest page is then served.
func TestABacklogOfMoreHeightsThanAreServedCanBeDeliveredInSmallRuns(t *testing.T) {
	const size = 40
	w := newWorld(t)
	w.attester = NewAttester(testRoute, w.source, w.destination, testKey, memoryStore{}, maxHeadAge)
	w.resize(size)
	w.destination.Idle(1_010) // It makes no block below, so nothing is settled.
	var head uint64
	for block := range 1_000 {
		head = w.source.Mine([]protocol.Amount{10, 2_000, 100_000}[:1+block%3]...).Number
		w.run()
	}
	w.destination.Consume(w.source.Outbox(head - 8))
	w.destination.Mine()
	w.source.Idle(8)
	w.run()
	w.destination.Rewind(1)
	w.destination.Consume(testRoute.Origin())
	w.destination.Idle(2)
	w.run()

	page := w.page()
	if len(page.Checkpoints) != protocol.MaxPageSize || page.Checkpoints[protocol.MaxPageSize-1].Lanes != w.source.Outbox(head) {
		t.Fatalf("the first page has %d heights, and should end at the newest", len(page.Checkpoints))
	}
	for lane, end := range w.source.Outbox(head) {
		stops := []uint64{0, end.Count}
		for _, signed := range page.LaneCheckpoints {
			stops = append(stops, signed.Lanes[lane].Count)
		}
		slices.Sort(stops)
		for i, stop := range stops[1:] {
			if stop-stops[i] > size {
				t.Errorf("lane %d has no checkpoint between %d and %d", lane, stops[i], stop)
			}
		}
	}
}
