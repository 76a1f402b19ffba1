package coordinator

import (
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// slowLogs is a ledger whose logs can be out of reach for a while.
type slowLogs struct {
	ethrpc.Client
	err error
}

func (s *slowLogs) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if s.err != nil {
		return nil, s.err
	}
	return s.Client.Logs(ctx, query)
}

func TestNothingFollowsABatchWhoseEntriesAreForgotten(t *testing.T) {
	w := newWorld(t, protocol.Payouts, false)
	source := &slowLogs{Client: w.source}
	w.restart(func(o *Options) { o.Source = source })
	w.setDailyRoom(large)
	w.mineSigned(1, large)
	w.expect("0: [0 0 1]")
	w.mineSigned(1, medium)
	w.expect()

	// A cursor that steps back empties its lane's window. The batch in flight will still take all the room.
	source.err = errors.New("no answer yet")
	w.relayer.source.windows[2] = window{cursor: w.route.Origin()[2]}
	if _ = w.step(); len(w.destination.Sent) != 1 {
		t.Error("a batch was sent for room that the one ahead will take")
	}
}
