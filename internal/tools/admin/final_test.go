package admin

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// A reorg removes the pause. One node of three has stopped at its block, and goes on giving its receipt.
func TestAWaitDoesNotEndOnAPauseThatOnlyAStoppedNodeHas(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		stopped := &pooled{
			Node: &evmtest.Node{Chain: node.Clone(new(time.Unix(1<<40, 0)))}, pool: map[uint64]*types.Transaction{},
			receipts: node.receipts, last: time.Now().Add(time.Hour),
		}
		node.onBlock = func() {
			if len(node.receipts) > 0 && node.Tip().Number > node.receipts[node.Included[len(node.Included)-1].Hash()].Block+1 {
				stopped.Node, node.onBlock = &evmtest.Node{Chain: node.Clone(new(time.Unix(1<<40, 0)))}, nil
				node.Reorg(3, false)
			}
		}
		w.ends[0].Nodes = ethrpc.NewSerialQuorum(stopped, node, node)
		said := run(Pause(w.ends), true)
		if w.Brindle.Reorg(31, false); !w.Status(protocol.Brindle).Paused || !strings.Contains(said, "is gone") {
			w.t.Errorf("the wait has ended, and the Minter runs. It said:\n%s", said)
		}
	})
}

// taggedElsewhere gives the tag of another branch.
type taggedElsewhere struct{ *evmtest.Node }

func (n taggedElsewhere) HeaderByTag(ctx context.Context, _ string) (ethrpc.Header, error) {
	tagged, err := n.HeaderByNumber(ctx, n.Tip().Number-3)
	tagged.Hash[0]++
	return tagged, err
}

func TestATagOfAnotherBranchMakesNothingFinalWhileOneOfTwoNodesIsOutOfReach(t *testing.T) {
	t.Parallel()
	w := newWorld(t, audittest.NewTagged(t))
	w.Brindle.Pass(10)
	contract := w.bridge[protocol.Brindle]
	for _, others := range [][]ethrpc.Client{{dead{}}, {w.Brindle, w.Brindle}} {
		contract.list(append(others, taggedElsewhere{w.Brindle})...)
		if contract.readAnyAge(t.Context()).isFinal(w.Brindle.Tip().Number - 3) {
			t.Errorf("beside %d other nodes, its block is final", len(others))
		}
	}
}
