package api

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
)

// slowerNode is a node that has a receipt only after it has once been asked for it.
type slowerNode struct {
	asked
	hasIt *atomic.Bool
}

func (n slowerNode) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	if !n.hasIt.Swap(true) {
		return ethrpc.Receipt{}, ethrpc.ErrNotFound
	}
	return n.asked.Receipt(ctx, tx)
}

// lostNode is a node that went down after it had given its head.
type lostNode struct{ asked }

func (lostNode) Receipt(context.Context, common.Hash) (ethrpc.Receipt, error) {
	return ethrpc.Receipt{}, errors.New("connection refused")
}

func TestTwoNodesOfThreeSufficeWhileABlockArrives(t *testing.T) {
	r := startReplica(t)
	first, tx, block := r.nodes[protocol.Ashgrove], common.Hash{7}, r.Ashgrove.Tip()
	first.peers = []ethrpc.Client{slowerNode{asked{first}, new(atomic.Bool)}, lostNode{asked{first}}}
	r.index()
	first.outcomes.Store(tx, ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash})
	var refusal error
	if reply := r.request("/v1/transactions/" + tx.Hex()); reply.Code != http.StatusOK {
		refusal = errors.New(reply.Body.String())
	}
	knownbug.Expect(t, "outside-6", "no more than half of its nodes", refusal)
}
