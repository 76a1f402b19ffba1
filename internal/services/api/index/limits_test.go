package index

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// SQLite restarts its log only when no reader is on an older snapshot, and here there always is one.
func TestOverlappingReadersCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	const limit, write = 1 << 20, 256 << 10
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.now()
	f.store.logLimit = limit
	var readers sync.WaitGroup
	defer readers.Wait()
	for i := range 40 {
		reading := make(chan struct{})
		readers.Go(func() {
			_ = f.store.Read(t.Context(), nil, func(*Snapshot) error {
				close(reading)
				time.Sleep(30 * time.Millisecond) // A slow query, which outlasts the write.
				return nil
			})
		})
		<-reading
		f.Must(f.store.SaveSetting(t.Context(), "filler", strings.Repeat(string(rune('A'+i)), write)))
		log, err := os.Stat(f.store.db.LogPath)
		if f.Must(err); log.Size() > limit {
			t.Fatalf("after %d writes the log has %d kB", i+1, log.Size()>>10)
		}
	}
}

// aged is a pruned node of a ledger with 1 s blocks, on which nothing has happened since the real blocks. Like many
// providers, it serves 2,000 blocks of logs at a time. Each request for logs takes 100 ms of the ledger's time.
type aged struct {
	*evmtest.Node
	height, requests uint64
}

func (a *aged) head() ethrpc.Header { return a.at(a.height + a.requests/10) }

func (a *aged) at(number uint64) ethrpc.Header {
	hash := func(number uint64) common.Hash {
		if number <= a.Tip().Number {
			return a.Blocks[number].Hash
		}
		return common.Hash{0: 0xee, 28: byte(number >> 24), 29: byte(number >> 16), 30: byte(number >> 8), 31: byte(number)}
	}
	if number <= a.Tip().Number {
		return a.Blocks[number].Header
	}
	return ethrpc.Header{Number: number, Hash: hash(number), Parent: hash(number - 1), Time: a.Tip().Time + number}
}

func (a *aged) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	return a.at(number), nil
}

func (a *aged) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	const prunedAfter = 128
	if number := uint64(at[28])<<24 | uint64(at[29])<<16 | uint64(at[30])<<8 | uint64(at[31]); at != a.at(number).Hash || number+prunedAfter < a.head().Number {
		return nil, errors.New("missing trie node")
	}
	return a.Node.Call(ctx, call, a.Tip().Hash)
}

func (a *aged) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if query.BlockHash != nil {
		return nil, nil
	}
	if a.requests++; query.ToBlock.Uint64()-query.FromBlock.Uint64() >= 2000 {
		return nil, errors.New("the range is too wide")
	}
	return a.Node.Logs(ctx, query)
}

func TestARebuildEndsOnAPrunedNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
	f.send(protocol.Payouts, alice, bob, 5)
	const days = 30
	node := &aged{Node: f.Brindle, height: days * 24 * 3600}
	indexer := NewIndexer(f.store, audittest.Deployment, protocol.Brindle, ethrpc.NewQuorum(node))
	for failures := 0; ; {
		_, err := indexer.Step(t.Context(), node.head())
		if tip := f.store.History(protocol.Brindle).Tip(); tip != nil && tip.State != nil && tip.Totals.Outbox[0].Count == 1 {
			return
		}
		if err != nil {
			if failures++; failures == 20 {
				t.Fatalf("after 20 attempts and %d requests: %v", node.requests, err)
			}
		}
	}
}
