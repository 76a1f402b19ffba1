package signer

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/protocol"
)

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// The signer comes back to a chain that has lost what it signed, and its first look at the old logs fails.
// What it has read so far is too recent to show the contradiction.
func TestNothingIsSignedFromAHalfReadHistory(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)
	w.source.Rewind(3)
	for range 10 {
		w.deposit()
	}

	w.restart()
	w.source.TamperLogs = func(query ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		if query.BlockHash == nil {
			return nil, errors.New("timeout")
		}
		return logs, nil
	}
	w.expect(protocol.Abstaining)
	w.source.TamperLogs = nil
	w.source.Idle(1)
	w.expect(protocol.Halted)
}

// Lane 2 waits behind a cap, while lane 0 has been delivered. So nothing calls for lane 0's old logs but the
// checkpoints' being the same as everybody else's.
func TestAnOldLogLeftOutIsNoContradiction(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(100_000)
	w.source.Idle(10)
	w.expect(protocol.Signing, 1)
	w.deposit()
	w.source.Idle(200)
	consumed := testRoute.Origin()
	consumed[0] = w.source.Outbox(20)[0]
	w.destination.Consume(consumed)
	w.destination.Idle(8)

	w.restart()
	w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		return slices.DeleteFunc(logs, func(log types.Log) bool { return log.BlockNumber == 12 }), nil
	}
	w.expect(protocol.Abstaining)
	w.source.TamperLogs = nil
	w.expect(protocol.Signing, 1, 2)
}

func TestAHaltInEitherCopyCounts(t *testing.T) {
	for stale := range 2 {
		w := newWorld(t)
		w.deposit()
		w.expect(protocol.Signing, 1)
		path := w.disk.paths(0)[stale]
		before, _ := os.ReadFile(path)
		restore := w.source.Rewind(3)
		w.deposit()
		w.expect(protocol.Halted)

		w.check(os.WriteFile(path, before, 0o600))
		restore()
		w.restart()
		w.expect(protocol.Halted)
	}
}

// One crash leaves a record in a single copy. The signer then acts on it, and a second crash tears that copy.
func TestARecordIsInBothCopiesBeforeItIsActedOn(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)
	paths := w.disk.paths(0)
	before, _ := os.ReadFile(paths[1])
	w.deposit()
	w.expect(protocol.Signing, 1, 2)
	w.check(os.WriteFile(paths[1], before, 0o600))
	w.restart()
	w.expect(protocol.Signing, 1, 2)

	w.check(os.Truncate(paths[0], 20))
	w.source.Rewind(3)
	w.deposit()
	w.restart()
	w.expect(protocol.Halted)
}

func TestAnUnsavedHaltOutlivesAnEpochThatComesAndGoes(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)
	w.disk.full = true
	restore := w.source.Rewind(3)
	w.deposit()
	w.expect(protocol.Halted)
	restore()

	for _, epoch := range []uint64{1, 0} {
		w.destination.Inbox.Epoch = epoch
		w.destination.Idle(8)
		_ = w.attester.Settle(t.Context())
		_ = w.attester.Step(t.Context(), w.source.Now())
	}
	w.disk.full = false
	w.expect(protocol.Halted)
}

// A node that replays from an old disk shows old cursors. Following them would read all of history into memory.
func TestADestinationReplayingItsPastIsIgnored(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.source.Idle(200)
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Idle(200)
	w.expect(protocol.Signing)

	w.destination.Rewind(200)
	w.expect(protocol.Signing)
	if w.source.Now().Sub(w.destination.Now()) < time.Minute {
		t.Fatal("the destination was not stale")
	}
}

func TestTwoSignersCannotShareAFolder(t *testing.T) {
	dir := t.TempDir()
	first, err := lockDataDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if _, err := lockDataDir(dir); err == nil {
		t.Fatal("both got the lock")
	}
}
