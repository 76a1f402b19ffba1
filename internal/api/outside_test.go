package api

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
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
	if reply := r.request("/v1/transactions/" + tx.Hex()); reply.Code != http.StatusOK {
		t.Error(reply.Body.String())
	}
}

// hungNode is a node that stopped answering after it had given its head.
type hungNode struct{ asked }

func (hungNode) Receipt(ctx context.Context, _ common.Hash) (ethrpc.Receipt, error) {
	<-ctx.Done()
	return ethrpc.Receipt{}, ctx.Err()
}

func TestTwoNodesSufficeBesideAHungOneWhileABlockArrives(t *testing.T) {
	r := startReplica(t)
	first, tx, block := r.nodes[protocol.Ashgrove], common.Hash{7}, r.Ashgrove.Tip()
	first.peers = []ethrpc.Client{slowerNode{asked{first}, new(atomic.Bool)}, hungNode{asked{first}}}
	r.index()
	first.outcomes.Store(tx, ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash})
	if reply := r.request("/v1/transactions/" + tx.Hex()); reply.Code != http.StatusOK {
		t.Error(reply.Body.String())
	}
}

// aheadNode is a node that gives a receipt of a block that it has not announced, the first few times that it is asked.
type aheadNode struct {
	*node
	times atomic.Int64
}

func (n *aheadNode) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	receipt, err := n.node.Receipt(ctx, tx)
	if n.times.Add(-1) >= 0 {
		receipt.Block++
	}
	return receipt, err
}

func TestALookupOutlastsTheArrivalOfItsBlock(t *testing.T) {
	r := startReplica(t)
	r.index()
	tx, block, ahead := common.Hash{7}, r.Ashgrove.Tip(), &aheadNode{node: r.nodes[protocol.Ashgrove]}
	ahead.outcomes.Store(tx, ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash})
	ahead.times.Store(3)
	r.ledgers[protocol.Ashgrove].agreed = ahead
	fetch[TransferPage](r, "/v1/transactions/"+tx.Hex())
}
