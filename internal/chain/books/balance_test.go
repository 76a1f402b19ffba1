package books

import (
	"context"
	"sort"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/transfer"
)

type clockwork struct {
	timeOf   func(block uint64) uint64
	requests int
}

func (c *clockwork) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	c.requests++
	return ethrpc.Header{Number: number, Hash: common.Hash{1}, Time: c.timeOf(number)}, nil
}

func TestTheBlockBeforeATimeTakesFewRequests(t *testing.T) {
	const height = 1 << 20
	for name, c := range map[string]struct {
		timeOf func(uint64) uint64
		most   int
	}{
		"even":                     {func(n uint64) uint64 { return 1000 + 12*n }, 3},
		"from a genesis at time 0": {func(n uint64) uint64 { return min(n, 1) * (1e9 + 12*n) }, 3},
		"four a second":            {func(n uint64) uint64 { return 1000 + n/4 }, 12},
		"with a long gap":          {func(n uint64) uint64 { return 1000 + n + n/(height-9)*1e9 }, 61},
	} {
		for _, at := range []uint64{0, 1000, 1001, 1012, 77_777, c.timeOf(500), c.timeOf(height), c.timeOf(height) + 1} {
			ledger := &clockwork{timeOf: c.timeOf}
			got, err := BlockBefore(t.Context(), ledger, at, transfer.Block{}, transfer.Block{Number: height, Time: c.timeOf(height)})
			want := max(sort.Search(height+1, func(n int) bool { return c.timeOf(uint64(n)) >= at })-1, 0)
			if err != nil || got.Number != uint64(want) || ledger.requests > c.most {
				t.Errorf("%s, before %d: block %d after %d requests, %v; want block %d", name, at, got.Number, ledger.requests, err, want)
			}
		}
	}
}
