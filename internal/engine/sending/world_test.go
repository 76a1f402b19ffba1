package sending

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// farther gives its head after a nearer node has.
type farther struct{ ethrpc.Client }

func (f farther) Head(ctx context.Context) (ethrpc.Header, error) {
	time.Sleep(20 * time.Millisecond)
	return f.Client.Head(ctx)
}

// clientOf reads a world through some nodes of each ledger.
func clientOf(w *audittest.World, ashgrove, brindle *ethrpc.Quorum) *Client {
	return must.Get(Over(enginetest.ReaderOf(w, ashgrove, brindle), nil))
}

// inMemory reads a world as it changes. It cannot look up a transaction.
func inMemory(w *audittest.World) *Client {
	return clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle))
}

// dialed reads Ashgrove through some URLs, and Brindle as it is now.
func dialed(t *testing.T, w *audittest.World, ashgrove ...string) *Client {
	dial := func(side protocol.Side, urls ...string) *ethrpc.Quorum {
		nodes := ethrpc.DialQuorum(w.End(side).ChainID, urls...)
		t.Cleanup(nodes.Close)
		return nodes
	}
	return clientOf(w, dial(protocol.Ashgrove, ashgrove...), dial(protocol.Brindle, enginetest.Served(t, w.Brindle)))
}

func balanceOf(t *testing.T, w *audittest.World) reading.Balance {
	return must.Get(inMemory(w).Balance(t.Context(), enginetest.Creditor))
}

// statusOf describes a transfer of lane 0.
func statusOf(t *testing.T, w *audittest.World, direction protocol.Direction, number uint64) transfer.Transfer {
	return must.Get(inMemory(w).StatusOf(t.Context(), transfer.ID{Direction: direction, Number: number}))
}

// sentIn describes the transfers that a transaction has queued, in the order of its logs.
func sentIn(t *testing.T, w *audittest.World, direction protocol.Direction, tx common.Hash) (transfers []transfer.Transfer) {
	for _, block := range w.Source(direction).Blocks {
		for _, log := range block.Logs {
			if run, err := w.End(direction.Source()).ParseQueued(&log); err == nil && log.TxHash == tx {
				for number := run.First(); run.Has(number); number++ {
					transfers = append(transfers, must.Get(inMemory(w).StatusOf(t.Context(), transfer.ID{Direction: direction, Lane: run.Lane, Number: number})))
				}
			}
		}
	}
	return transfers
}
