package outbox_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

const small, medium, large = 10, 2_000, 100_000

var (
	rules  = chain.Rules{Depths: [3]uint64{3, 5, 8}, CheckpointSize: 4}
	origin = chaintest.Deployment.Route(protocol.Deposits).Origin()
)

func sync(t *testing.T, follower *outbox.Follower, ledger *chaintest.Ledger, settled protocol.Checkpoint) error {
	head, _ := ledger.Head(t.Context())
	return follower.Sync(t.Context(), head, settled)
}

func mustSync(t *testing.T, follower *outbox.Follower, ledger *chaintest.Ledger, settled protocol.Checkpoint) *outbox.Mirror {
	t.Helper()
	if err := sync(t, follower, ledger, settled); err != nil {
		t.Fatal(err)
	}
	return follower.Mirror()
}

// unsettled lists the final checkpoints that a signer would still have to serve.
func unsettled(mirror *outbox.Mirror, settled protocol.Checkpoint) []protocol.Checkpoint {
	all := slices.Collect(mirror.Checkpoints(mirror.At(mirror.Oldest()), mirror.Height()))
	return slices.DeleteFunc(all, func(c protocol.Checkpoint) bool { return c.Within(settled) })
}

func TestAHeightIsCutLaneByLaneEveryKEntries(t *testing.T) {
	ledger := chaintest.New(protocol.Deposits, rules)
	ledger.Mine(large, large) // block 1, final at height 8
	ledger.Idle(2)
	ledger.Mine(medium, medium, medium) // block 4, final at height 8
	ledger.Idle(1)
	ledger.Mine(small, small, small, small, small, small) // block 6, final at height 8
	ledger.Mine(small)                                    // block 7, final at height 9
	follower := outbox.NewFollower(ledger.Bridge())

	for _, want := range [][][3]uint64{
		nil,
		{{4, 0, 0}, {6, 2, 0}, {6, 3, 2}},
		{{4, 0, 0}, {6, 2, 0}, {6, 3, 2}, {7, 3, 2}},
	} {
		mirror := mustSync(t, follower, ledger, origin)
		var got [][3]uint64
		for _, c := range unsettled(mirror, origin) {
			got = append(got, [3]uint64{c[0].Count, c[1].Count, c[2].Count})
		}
		if !slices.Equal(got, want) {
			t.Fatalf("at height %d the checkpoints are %v, want %v", mirror.Height(), got, want)
		}
		ledger.Mine()
	}
}

// Signers never talk, so one that has seen every orphan, one that has just started, and one that holds
// all of history must cut the same checkpoints.
func TestEveryFollowerCutsTheSameCheckpoints(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		ledger := chaintest.New(protocol.Deposits, rules)
		veteran, settled := outbox.NewFollower(ledger.Bridge()), origin
		mine := func() {
			amounts := make([]protocol.Amount, random.IntN(3)*random.IntN(5))
			for i := range amounts {
				amounts[i] = []protocol.Amount{small, small, small, medium, large}[random.IntN(5)]
			}
			ledger.Mine(amounts...)
		}
		ledger.Idle(3)

		for range 40 {
			blocks := 1 + random.IntN(3)
			switch random.IntN(12) {
			case 0:
				blocks = 150 // longer than the node keeps state
			case 1, 2:
				ledger.Rewind(2)
				blocks += 2
			}
			for range blocks {
				mine()
			}

			full := mustSync(t, outbox.NewFollower(ledger.Bridge()), ledger, origin)
			for lane, depth := range rules.Depths {
				if full.Height() >= depth && full.At(full.Height())[lane] != ledger.Outbox(full.Height() + 1 - depth)[lane] {
					t.Fatalf("seed %d: lane %d is not final at its own depth", seed, lane)
				}
			}
			// Lanes settle apart, and a repair can take one back.
			lane := random.IntN(protocol.Lanes)
			settled[lane] = full.At(random.Uint64N(full.Height()))[lane]

			want := unsettled(full, settled)
			for name, follower := range map[string]*outbox.Follower{"veteran": veteran, "novice": outbox.NewFollower(ledger.Bridge())} {
				if got := unsettled(mustSync(t, follower, ledger, settled), settled); !slices.Equal(got, want) {
					t.Fatalf("seed %d: the %s has %v, want %v", seed, name, got, want)
				}
			}
		}
	}
}

func TestOnlyWorkInFlightIsReadAndKept(t *testing.T) {
	ledger := chaintest.New(protocol.Deposits, rules)
	for range 1_000 {
		ledger.Mine(small, large)
	}
	read := 0
	ledger.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		read += len(logs)
		return logs, nil
	}
	follower := outbox.NewFollower(ledger.Bridge())
	mustSync(t, follower, ledger, ledger.Outbox(990))
	if read > 60 {
		t.Errorf("read %d logs to start with 20 entries in flight", read)
	}

	ledger.Idle(20)
	if _, held := mustSync(t, follower, ledger, ledger.Outbox(1_000)).Position(0, 999); held {
		t.Error("settled entries are still held")
	}
}

func TestLogsThatDisagreeWithTheContractAreRefused(t *testing.T) {
	for name, tamper := range map[string]func([]types.Log) []types.Log{
		"all missing":   func([]types.Log) []types.Log { return nil },
		"first missing": func(logs []types.Log) []types.Log { return logs[1:] },
		"last missing":  func(logs []types.Log) []types.Log { return logs[:len(logs)-1] },
		"repeated":      func(logs []types.Log) []types.Log { return append(logs, logs[0]) },
		"swapped":       func(logs []types.Log) []types.Log { slices.Reverse(logs); return logs },
		"another sender": func(logs []types.Log) []types.Log {
			logs[0].Topics = append(logs[0].Topics[:2:2], common.Hash{31: 9})
			return logs
		},
		"another contract": func(logs []types.Log) []types.Log { logs[0].Address[5]++; return logs },
		"misdated":         func(logs []types.Log) []types.Log { logs[len(logs)-1].BlockNumber = 1_000; return logs },
	} {
		for age, idle := range map[string]int{"new": 0, "old": 30} {
			t.Run(name+"/"+age, func(t *testing.T) {
				ledger := chaintest.New(protocol.Deposits, rules)
				ledger.Mine(small, small, small)
				ledger.Idle(idle)
				ledger.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
					if len(logs) == 0 {
						return nil, nil
					}
					return tamper(logs), nil
				}
				follower := outbox.NewFollower(ledger.Bridge())
				if sync(t, follower, ledger, origin) == nil {
					t.Fatal("the logs were accepted")
				}

				ledger.TamperLogs = nil
				if tip := mustSync(t, follower, ledger, origin).Tip(); tip != ledger.Outbox(1) {
					t.Fatalf("with honest logs again, the mirror is at %s", tip)
				}
			})
		}
	}
}

func TestPagesShrinkToAProvidersLimit(t *testing.T) {
	ledger := chaintest.New(protocol.Deposits, rules)
	for range 300 {
		ledger.Mine(small)
	}
	ledger.TamperLogs = func(query ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		if query.BlockHash == nil && query.ToBlock.Uint64()-query.FromBlock.Uint64() >= 5 {
			return nil, errors.New("range too wide")
		}
		return logs, nil
	}
	mirror := mustSync(t, outbox.NewFollower(ledger.Bridge()), ledger, origin)
	if got := len(unsettled(mirror, origin)); got != 298 {
		t.Fatalf("%d checkpoints, want 298", got)
	}
}

// Logs that are left out at the start of what is read break no fold. But the checkpoints would not be the others'.
func TestOldLogsOfADeliveredLaneCannotBeLeftOut(t *testing.T) {
	ledger := chaintest.New(protocol.Deposits, rules)
	ledger.Mine(small)
	ledger.Idle(600)
	ledger.Mine(large)
	ledger.Idle(10)
	hidden := ledger.Mine(small).Number
	ledger.Idle(200)
	settled := origin
	settled[0] = ledger.Outbox(hidden)[0]
	want := unsettled(mustSync(t, outbox.NewFollower(ledger.Bridge()), ledger, origin), settled)

	ledger.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		return slices.DeleteFunc(logs, func(log types.Log) bool { return log.BlockNumber == hidden }), nil
	}
	follower := outbox.NewFollower(ledger.Bridge())
	if sync(t, follower, ledger, settled) == nil {
		t.Fatalf("it cuts %v, where others cut %v", unsettled(follower.Mirror(), settled), want)
	}
	ledger.TamperLogs = nil
	if got := unsettled(mustSync(t, follower, ledger, settled), settled); !slices.Equal(got, want) {
		t.Fatalf("with honest logs again, it cuts %v", got)
	}
}

func TestTheDeepestLanesWorthOfStateIsEnough(t *testing.T) {
	ledger := chaintest.New(protocol.Deposits, rules)
	ledger.StateKept = rules.Deepest()
	follower := outbox.NewFollower(ledger.Bridge())
	for gap := range 20 {
		ledger.Mine(small)
		head := ledger.Idle(gap)
		if tip := mustSync(t, follower, ledger, origin).Tip(); tip != ledger.Outbox(head.Number) {
			t.Fatalf("after a gap of %d blocks the mirror is at %s", gap, tip)
		}
	}
}
