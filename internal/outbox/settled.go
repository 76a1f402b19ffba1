package outbox

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Settlement is what a destination has consumed so deep in its chain that no reorg will undo it.
// Nothing within it has to be kept or served any longer.
type Settlement struct {
	Epoch    uint64
	Consumed protocol.Checkpoint
}

// SettlementReader reads a destination's Settlement, once for each head.
type SettlementReader struct {
	Destination chain.Bridge

	depth  uint64
	head   common.Hash
	latest Settlement
}

// Read returns the settlement under head.
func (r *SettlementReader) Read(ctx context.Context, head chain.Header) (Settlement, error) {
	if head.Hash == r.head {
		return r.latest, nil
	}
	if r.depth == 0 {
		rules, err := r.Destination.Rules(ctx, head.Hash)
		if err != nil {
			return Settlement{}, err
		}
		r.depth = rules.Deepest()
	}
	final, err := r.Destination.Final(ctx, head, r.depth)
	if err != nil {
		return Settlement{}, err
	}
	status, err := r.Destination.Status(ctx, final.Hash)
	if err != nil {
		return Settlement{}, err
	}
	r.head, r.latest = head.Hash, Settlement{status.Epoch, status.Consumed()}
	return r.latest, nil
}
