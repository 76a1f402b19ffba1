package admin

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/protocol"
)

// hasty makes a block whenever it is asked for its head.
type hasty struct{ *pooled }

func (h hasty) Head(ctx context.Context) (ethrpc.Header, error) {
	h.last = time.Now().Add(-time.Second)
	return h.pooled.Head(ctx)
}

// A reorg removes the pause. The next requests for its block go to a node that has stopped there, until the height is final.
func TestAWaitDoesNotEndOnAPauseThatOnlyAStoppedNodeHas(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][]string{"one URL": nil, "a second that is out of reach": {"http://127.0.0.1:1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, audittest.NewDeep(t, [3]uint32{4, 4, 4}))
			w.ends = w.ends[protocol.Brindle:]
			w.carryOut(theAdmin, NominateAdmin(w.ends, adminKey.Address()))
			w.carryOut(adminKey.Address(), Accept(w.ends, Admin, adminKey.Address()))
			w.Must(w.Brindle.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetBalance(adminKey.Address(), uint256.NewInt(1<<62), 0) }}))
			node := &pooled{Node: w.Brindle, pool: map[uint64]*types.Transaction{}, receipts: map[common.Hash]ethrpc.Receipt{}}

			var stopped atomic.Value
			var pausedAt, head atomic.Uint64
			node.onBlock = func() {
				if head.Store(node.Tip().Number); pausedAt.Load() == 0 && len(node.receipts) > 0 {
					old := &evmtest.Node{Chain: node.Clone(new(time.Unix(1<<40, 0)))}
					stopped.Store(old.Serve(t, old))
					pausedAt.Store(node.Tip().Number)
					node.Reorg(1, false)
					node.Pass(2)
				}
			}
			current := node.Serve(t, hasty{node})
			mixed := evmtest.Balance(t, func(r evmtest.Request) string {
				if block := pausedAt.Load(); block > 0 && r.IsFor(block) && head.Load() < block+16 {
					return stopped.Load().(string)
				}
				return current
			})
			nodes := ethrpc.Dial(w.ends[0].ChainID, append([]string{mixed}, others...)...)
			defer nodes.Close()
			w.ends[0].RPC, w.ends[0].Fresh = nodes, ethrpc.Freshness{MaxAge: time.Minute, Now: func() time.Time { return time.Unix(0, 0) }, MaxAhead: 1 << 62}

			var said strings.Builder
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			err := Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000, UntilFinal: true}.sendAndSettle(ctx, []Call{{
				Contract: w.ends[0], To: w.ends[0].End.Bridge, Summary: "pause", Data: endpoint.PackPause(),
			}})
			if err != nil {
				t.Fatalf("%v, after it said:\n%s", err, &said)
			}
			tip, _, _ := w.ends[0].readTip(ctx, false)
			if r := w.ends[0].readAt(ctx, nodes, tip.head, nil); r.err != nil || !r.status.Paused {
				t.Errorf("the wait has ended, and the Minter runs (%v). It said:\n%s", r.err, &said)
			}
		})
	}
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
	contract.RPC = evmtest.Listed{Client: taggedElsewhere{w.Brindle}, Others: []ethrpc.Client{dead{}}}
	if got, _, err := contract.readTip(t.Context(), true); err == nil {
		t.Errorf("block %d of %d is final", got.final, got.head.Number)
	}
}
