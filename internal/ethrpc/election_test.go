package ethrpc_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/ethrpc"
)

func TestNearNodesThatLagDoNotOutvoteAFarOneThatHasYetToLinkItsHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		nodes := []*branchNode{{branch: trunk[:7]}, {branch: trunk[:7]}, {branch: trunk, delay: 900 * time.Millisecond}}
		view, err := ethrpc.Current(t.Context(), group{nodes: nodes}, atTenthBlock)
		if err != nil || view.Block.Number != 10 || view.Leader != 2 || view.Shared().Block.Number != 7 || time.Since(began) > time.Second {
			t.Errorf("%+v, %v after %s", view, err, time.Since(began))
		}
	})
}

// Nodes have random branches and delays. Those that answer at once are on the trunk, and are sometimes more than half.
func TestNoDelayMakesABlockSharedThatMostNodesLack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		nodes, prompt := make([]*branchNode, 3+random.IntN(3)), 0
		for i := range nodes {
			nodes[i] = &branchNode{branch: trunk[:7+random.IntN(4)]}
			if random.IntN(2) == 0 {
				nodes[i].branch += strings.Repeat("b", random.IntN(3))
				nodes[i].delay = time.Duration(1+random.IntN(1500)) * time.Millisecond
			} else {
				prompt++
			}
		}
		synctest.Test(t, func(t *testing.T) {
			check := func(view *ethrpc.View) {
				shared, holders := view.Shared().Block, 0
				for _, node := range nodes {
					if uint64(len(node.branch)) >= shared.Number && hashOf(node.branch[:shared.Number]) == shared.Hash {
						holders++
					}
				}
				if 2*holders <= len(nodes) {
					t.Fatalf("%d of %d nodes have block %d", holders, len(nodes), shared.Number)
				}
			}
			began := time.Now()
			if view, err := ethrpc.CurrentMeanwhile(t.Context(), group{nodes: nodes}, atTenthBlock, check); err == nil {
				check(view)
				if 2*prompt > len(nodes) && time.Since(began) > 2*time.Second {
					t.Fatalf("it took %s", time.Since(began))
				}
			}
		})
	}
}
