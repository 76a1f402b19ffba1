package coordinator

import (
	"context"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
)

// feeCapped is a node with geth's fee cap. It counts the batches that it takes although they would lose to the crowd.
type feeCapped struct {
	*peer
	hopeless int
}

func (n *feeCapped) Send(ctx context.Context, tx *types.Transaction) error {
	if tx.Cost().Cmp(big.NewInt(params.Ether)) > 0 {
		return errors.New("tx fee exceeds the configured cap (1.00 ether)")
	}
	if len(tx.Data()) > 0 && tx.GasTipCap().Int64() <= n.t.crowdTip {
		n.hopeless++
	}
	return n.peer.Send(ctx, tx)
}

// underTheCap has others fill one block at each of those tips, in gwei. The cap allows a batch of the usual size 150.
func underTheCap(t *testing.T, tips ...int64) (*traffic, *feeCapped) {
	w := roomyFrom(t, 1, 0)
	node := &feeCapped{peer: w.peers[0]}
	options := node.relayer.options
	options.Destination = node
	node.relayer.reset(options, node.relayer.metrics)
	w.space = 5_000
	w.run(3*w.blockTime, nil)
	for _, tip := range tips {
		w.crowdTip = tip * params.GWei
		w.run(w.blockTime, nil)
	}
	return w, node
}

func TestBatchesThatTheFeeCapHoldsBelowACrowdAreMadeSmaller(t *testing.T) {
	t.Parallel()
	w, _ := underTheCap(t, 160, 160)
	w.run(2*w.blockTime, nil)
	must.NoError(t, w.lateness())
}

// A cap that has been learned is usually tried again after a minute.
func TestTheFeeCapIsNotTriedAgainAboveACrowd(t *testing.T) {
	t.Parallel()
	w, node := underTheCap(t, 160, 160)
	node.hopeless = 0
	if w.run(6*w.blockTime, nil); node.hopeless > 0 {
		t.Errorf("%d batches went below the crowd's tip", node.hopeless)
	}
}

// These are the tips of the run on real processes.
func TestACoordinatorOutbidsATipThatDoublesUnderTheFeeCap(t *testing.T) {
	t.Parallel()
	w, _ := underTheCap(t, 20, 20, 30, 60, 120, 240, 5, 5)
	w.demandOneBlockLateAtMost()
}
