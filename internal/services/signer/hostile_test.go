package signer

import (
	"context"
	"errors"
	"math"
	"math/big"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func refuseLogs(ethereum.FilterQuery, []types.Log) ([]types.Log, error) {
	return nil, errors.New("timeout")
}

// spy is a node whose calls a test can watch or redirect.
type spy struct {
	ethrpc.Client
	beforeParallel func()
	callsAt        *common.Hash
}

func (s *spy) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	if s.beforeParallel != nil {
		s.beforeParallel()
	}
	return s.Client.Parallel(ctx, tasks...)
}

func (s *spy) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if s.callsAt != nil {
		at = *s.callsAt
	}
	return s.Client.Call(ctx, call, at)
}

// The signer comes back to a chain that has lost what it signed, and its first look at the old logs fails.
// What it has read so far is too recent to show the contradiction.
func TestNothingIsSignedFromAHalfReadHistory(t *testing.T) {
	w := worldWithOneSigned(t)
	w.source.Rewind(3)
	for range 30 {
		w.deposit()
	}

	w.restart()
	w.source.TamperLogs = refuseLogs
	w.expectEventually(protocol.Abstaining)
	w.source.TamperLogs = nil
	w.source.Idle(1)
	w.expectEventually(protocol.Halted)
}

func TestANewEpochDoesNotRepeatTheSearchForLaneCheckpoints(t *testing.T) {
	w := newWorld(t)
	provider := &bridgetest.Provider{Client: w.source, Meter: new(bridgetest.Meter), MaxRange: 5}
	w.attester = NewAttester(testRoute, provider, w.destination, testKey, w.disk, maxHeadAge)
	w.source.Idle(100)
	w.source.Mine(dollars(4, 10)...)
	for range 200 {
		w.source.Mine(100_000)
	}
	w.source.Mine(dollars(4, 10)...)
	w.source.Idle(8)
	w.run()

	want, before := len(w.page().LaneCheckpoints), provider.Requests
	w.destination.Status.Epoch++
	w.destination.Idle(10)
	_ = w.attester.Settle(w.Context())
	_ = w.attester.Step(w.Context(), w.source.Now())
	if err := w.attester.ReadLogs(w.Context()); err != nil {
		t.Fatal(err)
	}
	_ = w.attester.Step(w.Context(), w.source.Now())
	if page := w.page(); page.Epoch != 1 || len(page.LaneCheckpoints) == 0 {
		t.Fatalf("after %d requests, epoch %d has none of the %d lane checkpoints", provider.Requests-before, page.Epoch, want)
	}
}

// overflowingNode reports that lane 1 has 2^64-1 entries.
type overflowingNode struct{ ethrpc.Client }

func (n overflowingNode) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	status := must.Get(bridge.Reader.UnpackStatus(must.Get(n.Client.Call(ctx, call, at))))
	status.Outbox[1].Count = math.MaxUint64
	return bridge.Reader.GetABI().Methods["status"].Outputs.Pack(status)
}

func TestCountsWhoseSumOverflowsAreNotSigned(t *testing.T) {
	w := worldWithOneSigned(t)
	w.source.Mine(10)
	w.source.Idle(8)
	w.attester.window.source.RPC = overflowingNode{w.source}
	w.source.Idle(8)
	w.run()
	if served := w.page().Checkpoints; slices.ContainsFunc(served, func(s protocol.SignedCheckpoint) bool { return s.Lanes[1].Count != 0 }) {
		t.Fatalf("the signer serves %v, which its record does not cover", served)
	}
}

// The reorg is deeper than lane 0 allows, but the only entry is older. So only the logs can clear the record.
func TestAReorgThatReplacesTheAnchorButNoEntryIsNoContradiction(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(100_000)
	w.source.Idle(7)
	w.expect(protocol.Signing, 1)
	w.source.Rewind(4)
	w.source.Mine(100_000)
	w.source.Idle(200)

	w.restart()
	w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		return slices.DeleteFunc(logs, func(log types.Log) bool { return log.BlockNumber == 1 }), nil
	}
	w.expectEventually(protocol.Abstaining)
	w.source.TamperLogs = nil
	w.expectEventually(protocol.Signing, 2)
}

func TestBadLogsOnlyDelayLaneCheckpointsAndAreReported(t *testing.T) {
	for name, tamper := range map[string]func([]types.Log) []types.Log{
		"all missing":            func([]types.Log) []types.Log { return nil },
		"the boundary's missing": func(logs []types.Log) []types.Log { return slices.Delete(logs, 3, 4) },
		"another sender": func(logs []types.Log) []types.Log {
			logs[3].Data = slices.Clone(logs[3].Data)
			logs[3].Data[200]++
			return logs
		},
		"another contract": func(logs []types.Log) []types.Log { logs[3].Address[5]++; return logs },
		"misdated":         func(logs []types.Log) []types.Log { logs[3].BlockNumber = 1_000; return logs },
		"another branch":   func(logs []types.Log) []types.Log { logs[3].BlockHash[0]++; return logs },
	} {
		for age, idle := range map[string]int{"new": 2, "old": 200} {
			t.Run(name+"/"+age, func(t *testing.T) {
				w := newWorld(t)
				w.source.Mine(dollars(5, 10)...)
				w.source.Idle(idle)
				w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
					if len(logs) == 0 {
						return nil, nil
					}
					return tamper(logs), nil
				}
				w.expect(protocol.Abstaining, 5)
				w.expectLanes(protocol.Abstaining)
				if err := w.attester.Feed().Err(); !errors.Is(err, bridge.ErrBadLogs) {
					t.Fatalf("the operator is told %v", err)
				}

				w.source.TamperLogs = nil
				w.checkLanes(w.expectLanes(protocol.Signing, 4))
			})
		}
	}
}

// A batch's log can fill its chunk, so that nothing else in the reply contradicts it.
func TestAnAlteredLogThatEndsItsChunkIsNotSigned(t *testing.T) {
	for _, transfers := range []int{64, 70} {
		w := newWorld(t)
		w.resize(40)
		w.source.Batched = true
		w.source.Mine(dollars(transfers, 10)...)
		w.source.Idle(2)
		w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
			if len(logs) > 0 && logs[0].Topics[2] == (common.Hash{}) {
				logs[0].Data = slices.Clone(logs[0].Data)
				logs[0].Data[200]++ // in the first entry's sender
			}
			return logs, nil
		}
		w.expectLanes(protocol.Abstaining)
		w.source.TamperLogs = nil
		w.checkLanes(w.expectLanes(protocol.Signing, 40))
	}
}

func TestRepeatedOrSwappedLogsChangeNoLaneCheckpoint(t *testing.T) {
	for name, tamper := range map[string]func([]types.Log) []types.Log{
		"repeated": func(logs []types.Log) []types.Log { return slices.Repeat(logs, 2) },
		"swapped":  func(logs []types.Log) []types.Log { slices.Reverse(logs); return logs },
	} {
		for age, idle := range map[string]int{"new": 2, "old": 200} {
			t.Run(name+"/"+age, func(t *testing.T) {
				w := newWorld(t)
				w.source.Mine(dollars(9, 10)...)
				w.source.Idle(idle)
				w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) { return tamper(logs), nil }
				page := w.expectLanes(protocol.Signing, 4, 8)
				w.source.TamperLogs = nil
				w.checkLanes(page)
			})
		}
	}
}

func TestALongSearchOfANodeWithoutOldLogsIsReported(t *testing.T) {
	w := newWorld(t)
	w.source.Idle(500)
	w.source.Mine(dollars(200, 10)...)
	w.source.Idle(2)
	w.source.TamperLogs = func(query ethereum.FilterQuery, _ []types.Log) ([]types.Log, error) {
		if query.ToBlock.Uint64() > query.FromBlock.Uint64() { // This makes the search long on a short chain.
			return nil, errors.New("the block range is too wide")
		}
		return nil, nil
	}
	w.catchUpDestination()
	w.check(errors.Join(w.attester.Settle(t.Context()), w.attester.Step(t.Context(), w.source.Now())))
	for range patience {
		w.check(w.attester.ReadLogs(t.Context()))
	}
	if err := w.attester.Step(t.Context(), w.source.Now()); !errors.Is(err, bridge.ErrSearching) {
		t.Fatalf("the operator is told %v", err)
	}
}

// The query is held in a goroutine of its own, as it is in Run.
func TestAHangingLogQueryDelaysNoHeightCheckpoint(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(dollars(5, 10)...)
	w.check(errors.Join(w.attester.Settle(t.Context()), w.attester.Step(t.Context(), w.source.Now())))
	asked, answer, done := make(chan struct{}), make(chan struct{}), make(chan error)
	noteQuery := sync.OnceFunc(func() { close(asked) })
	w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		noteQuery()
		<-answer
		return logs, nil
	}
	go func() { done <- w.attester.ReadLogs(t.Context()) }()
	<-asked

	w.source.Idle(2)
	w.check(w.attester.Step(t.Context(), w.source.Now()))
	if got := totalsOf(w.page().Checkpoints); !slices.Equal(got, []uint64{5}) {
		t.Errorf("it serves %v", got)
	}
	close(answer)
	w.check(errors.Join(w.attester.Step(t.Context(), w.source.Now()), <-done))
	w.source.TamperLogs = nil
	w.checkLanes(w.expectLanes(protocol.Signing, 4))
}

// checkLanes compares each lane checkpoint with a fold of the whole lane, as the source shows it.
func (w *world) checkLanes(page protocol.Page) {
	w.Helper()
	head, _ := w.source.Head(w.Context())
	logs, _ := w.source.Logs(w.Context(), ethereum.FilterQuery{FromBlock: common.Big0, ToBlock: new(big.Int).SetUint64(head.Number)})
	unseen, tip := map[protocol.Checkpoint]bool{}, testRoute.Origin()
	for _, signed := range page.LaneCheckpoints {
		unseen[signed.Lanes] = true
	}
	for i := range logs {
		run, err := w.source.Bridge().ParseQueued(&logs[i])
		w.check(err)
		for _, entry := range run.Entries {
			tip[run.Lane] = tip[run.Lane].Extend(entry)
			delete(unseen, protocol.LaneCheckpoint(run.Lane, tip[run.Lane]))
		}
	}
	if len(unseen) > 0 {
		w.Fatalf("it signed %v, which the source does not have", unseen)
	}
}

func TestAPositionThatWasReadAheadIsDroppedWithItsBlock(t *testing.T) {
	for name, gap := range map[string]int{"at once": 2, "after a long gap": 200} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.source.Mine(dollars(5, 10)...)
			w.expectLanes(protocol.Signing)
			w.source.Rewind(1)
			w.source.Mine(dollars(5, 10)...)
			w.source.Idle(gap)
			w.checkLanes(w.expectLanes(protocol.Signing, 4))
		})
	}
}

func TestANodeThatAnswersEveryCallFromItsHeadGetsNoSignature(t *testing.T) {
	w := newWorld(t)
	w.source.Idle(10)
	head := w.source.Mine(10)
	w.attester = NewAttester(testRoute, &spy{Client: w.source, callsAt: &head.Hash}, w.destination, testKey, w.disk, maxHeadAge)
	w.expect(protocol.Abstaining)
}

func TestAHaltInEitherCopyCounts(t *testing.T) {
	for stale := range 2 {
		w := worldWithOneSigned(t)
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
	w := worldWithOneSigned(t)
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
	w := worldWithOneSigned(t)
	w.disk.full = true
	restore := w.source.Rewind(3)
	w.deposit()
	w.expect(protocol.Halted)
	restore()

	for _, epoch := range []uint64{1, 0} {
		w.destination.Status.Epoch = epoch
		w.destination.Idle(8)
		_ = w.attester.Settle(t.Context())
		_ = w.attester.Step(t.Context(), w.source.Now())
	}
	w.disk.full = false
	w.expect(protocol.Halted)
}

// A node that replays from an old disk shows old cursors. Following them would read and sign history again.
func TestADestinationReplayingItsPastIsIgnored(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(dollars(5, 10)...)
	w.source.Idle(200)
	w.destination.Consume(w.source.Outbox(1))
	w.destination.Idle(200)
	w.expectLanes(protocol.Signing)

	w.destination.Rewind(200)
	w.destinationIsOld = true
	w.expectLanes(protocol.Signing)
	if w.source.Now().Sub(w.destination.Now()) < time.Minute {
		t.Fatal("the destination was not stale")
	}
}
