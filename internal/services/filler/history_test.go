package filler

import (
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// refusesLogs is a node whose blocks all have logs.
type refusesLogs struct {
	ethrpc.Client
	refusal string
}

func (refusesLogs) Parallel(ctx context.Context, reads ...ethrpc.Task) error {
	return reads[0](ctx)
}

func (refusesLogs) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	return ethrpc.Header{Number: number, HasLogs: true}, nil
}

func (n refusesLogs) Logs(context.Context, ethereum.FilterQuery) ([]types.Log, error) {
	return nil, errors.New(n.refusal)
}

func TestABlockWithTooManyLogsShowsThatLogsAreKept(t *testing.T) {
	for refusal, areKept := range map[string]bool{"query returned more than 2000 results": true, "response too large": true, "pruned history unavailable": false} {
		if next, err := CheckLogs(t.Context(), refusesLogs{refusal: refusal}, 5, 9); (err == nil && next == 10) != areKept {
			t.Errorf("%q gives %d, %v", refusal, next, err)
		}
	}
}
