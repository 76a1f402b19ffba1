package coordinator

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/knownbug"
)

// lateMedian is three nodes of which two get each block late. Until then, ethrpc.Checked gives the tip of the block before.
type lateMedian struct {
	*peer
	lag  time.Duration
	tips map[uint64]*big.Int
}

func (n *lateMedian) MedianTip(ctx context.Context, block uint64) (*big.Int, error) {
	tip, err := n.peer.MedianTip(ctx, block)
	if n.tips[block] = tip; n.t.clock%n.t.blockTime >= n.lag {
		return tip, err
	}
	if before := n.tips[block-1]; before != nil {
		return before, err
	}
	return big.NewInt(params.GWei), err
}

// crowdBesideLateNodes has others fill four blocks at 20 gwei.
func crowdBesideLateNodes(t *testing.T, coordinators int, roundTrip, lag time.Duration) *traffic {
	w := roomyFrom(t, coordinators, roundTrip)
	for _, p := range w.peers {
		options := p.relayer.options
		options.Destination = &lateMedian{p, lag, map[uint64]*big.Int{}}
		p.relayer.reset(options, p.relayer.metrics)
	}
	w.space = 5_000
	w.run(3*w.blockTime, nil)
	w.crowdTip = 20 * params.GWei
	w.run(4*w.blockTime, nil)
	return w
}

func TestACrowdIsOutbidAlthoughMostNodesGetItsBlockLate(t *testing.T) {
	t.Parallel()
	for i, lag := range []time.Duration{1500 * time.Millisecond, 7 * time.Second} {
		if err := crowdBesideLateNodes(t, 1+i, 0, lag).lateness(); err != nil {
			t.Errorf("with a lag of %s: %v", lag, err)
		}
	}
}

func TestACrowdIsOutbidAlthoughMostNodesAreABlockBehind(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "coordinator-77", "a signed transfer waited", crowdBesideLateNodes(t, 1, 0, 12*time.Second).lateness())
}
