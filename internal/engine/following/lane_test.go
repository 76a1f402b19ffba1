package following

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// withoutChunk leaves out one chunk's logs. The made-up chunks of an aged bridge do not fold from one to the next, which a
// LaneReader rightly reports if it sees two neighbours.
type withoutChunk struct {
	ethrpc.Client
	chunk uint64
}

func (w withoutChunk) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := w.Client.Logs(ctx, query)
	return slices.DeleteFunc(logs, func(log types.Log) bool { return log.Topics[2].Big().Uint64() == w.chunk }), err
}

func TestScaleAnOldTransferIsFoundInFewRoundTrips(t *testing.T) {
	l := newLedger(t, protocol.Payouts)
	l.Age(l.route)
	status := must.Get(l.bridge().Status(t.Context(), l.Tip().Hash))
	for lane, count := range evmtest.OldCounts {
		limit := 15 * time.Second
		if bursts := count / protocol.ChunkSize; bursts < 1_000 { // Probes miss so quiet a lane, so each pointer is followed.
			limit += time.Duration(bursts) * time.Second
		}
		for _, number := range []uint64{count, count - count/365, count / 3, 1} {
			for _, log := range []*reading.LaneLog{
				{Event: bridge.QueuedTopic, Tip: bridge.TallyOf(status.Outbox[lane])},
				{Event: bridge.DeliveredTopic, Tip: bridge.TallyOf(status.Cursors[lane])},
			} {
				log.Contract, log.Lane, *l.provider.Meter = l.bridge(), lane, bridgetest.Meter{}
				if count-number > 128*protocol.ChunkSize {
					log.Contract.RPC = withoutChunk{l.provider, protocol.ChunkOf(number) + 1}
				}
				run, err := log.Find(t.Context(), number, 0)
				cost := l.provider.Meter
				t.Logf("entry %d of %d: %d requests in %.0f round trips, %d KB", number, count, cost.Requests, cost.Elapsed.Seconds(), cost.LogBytes>>10)
				if err != nil || !run.Has(number) || cost.Elapsed > limit {
					t.Errorf("entry %d of lane %d gave the run from %d, %v", number, lane, run.First(), err)
				}
			}
		}
	}
}

func TestScaleAWaitIsExplainedWithoutReadingTheBacklog(t *testing.T) {
	chain := bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})
	chain.Batched = true
	head := chain.Mine(slices.Repeat([]protocol.Amount{1}, 72_000)...)
	status, provider := must.Get(chain.Bridge().Status(t.Context(), head.Hash)), bridgetest.Hosted(chain, time.Second, new(bridgetest.Meter))
	contract := bridge.Bridge{RPC: provider, End: chain.Bridge().End}
	inbox := status
	inbox.Allowance.DailyRoom[0], inbox.Allowance.BurstRoom[0] = uint64(50_000*protocol.Unit), 1<<50
	inbox.Cursors[0] = bindings.Tally{Hash: chain.Outbox(0)[0].Hash, Value: new(big.Int)}
	for number, want := range map[uint64]transfer.Reason{50_000: "", 50_001: transfer.ForCap} {
		*provider.Meter = bridgetest.Meter{}
		s := Snapshot{Source: viewOf(contract, head), Destination: viewOf(contract, head), Outbox: status, Inbox: inbox}
		s.Route.Direction, s.Books = protocol.Deposits, bridge.Books{Held: new(big.Int), Owed: new(big.Int), MintRoom: reading.BigOf(1 << 60)}
		s.way.DirectionStatus, s.way.Direction = s.Status(), protocol.Deposits
		s.outboxLogs[0] = &reading.LaneLog{Contract: contract, Event: bridge.QueuedTopic, Tip: bridge.TallyOf(status.Outbox[0])}
		got, err := s.Obstacle(t.Context(), must.Get(s.Entry(t.Context(), 0, number, 0)))
		t.Logf("entry %d: %d requests, %d KB", number, provider.Requests, provider.LogBytes>>10)
		if err != nil || got != want || provider.Requests > 4 || provider.LogBytes > 64<<10 {
			t.Errorf("entry %d waits for %q, %v", number, got, err)
		}
	}
}

func TestASearchVisitsEveryLogWhateverRangesTheNodeAllows(t *testing.T) {
	chain := bridgetest.New(protocol.Deposits, [3]uint32{1, 2, 3})
	var blocks []uint64
	for _, gap := range []int{0, 0, 1_997, 0, 0, 7_000, 30} {
		chain.Idle(gap)
		blocks = append(blocks, chain.Mine(1).Number)
	}
	for _, limit := range []uint64{0, 2_000, 7} {
		provider := &bridgetest.Provider{Client: chain, Meter: new(bridgetest.Meter), MaxRange: limit}
		v := viewOf(bridge.Bridge{RPC: provider, End: protocol.End{DeployedAt: blocks[1]}}, ethrpc.Header{})
		var got []uint64
		err := v.SearchBack(t.Context(), reading.Filter(chain.Bridge().Ends(), bridge.QueuedTopic), blocks[5], func(log *types.Log) (bool, error) {
			got = slices.Insert(got, 0, log.BlockNumber)
			return false, nil
		})
		if !slices.Equal(got, blocks[1:6]) || !errors.Is(err, reading.ErrNoLog) {
			t.Errorf("with ranges of %d: got %v, want %v: %v", limit, got, blocks[1:6], err)
		}
	}
}
