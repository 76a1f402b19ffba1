package ethrpc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
)

// onFork is a node at block 50 of a branch that parts from all others after block 40.
type onFork struct {
	ethrpc.Client
	branch byte
	tagged uint64
}

func (n *onFork) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	return blockOn(n.branch, number), nil
}

func (n *onFork) Call(context.Context, ethereum.CallMsg, common.Hash) ([]byte, error) {
	return nil, nil
}

func (n *onFork) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return bridgetest.InTurn(ctx, tasks...)
}

func (n *onFork) Head(ctx context.Context) (ethrpc.Header, error) { return n.HeaderByNumber(ctx, 50) }

func (n *onFork) HeaderByTag(ctx context.Context, _ string) (ethrpc.Header, error) {
	return n.HeaderByNumber(ctx, n.tagged)
}

func TestANodesTagCountsOnlyOnItsOwnBranch(t *testing.T) {
	t.Parallel()
	const moved = 0
	for name, c := range map[string]struct {
		then [3]onFork
		want uint64
	}{
		"the tag passes the block":                     {[3]onFork{{tagged: 50}, {tagged: 50}, {tagged: 40}}, 50},
		"it passes the block that has replaced it":     {[3]onFork{{branch: 1, tagged: 50}, {branch: 1, tagged: 50}, {branch: 1, tagged: 50}}, moved},
		"one node has seen that, and another lies":     {[3]onFork{{branch: 1, tagged: 50}, {tagged: 50}, {tagged: 40}}, 40},
		"one node claims a tag on a branch of its own": {[3]onFork{{branch: 1, tagged: 50}, {tagged: 40}, {tagged: 40}}, 40},
	} {
		t.Run(name, func(t *testing.T) {
			var nodes [3]onFork
			listed := evmtest.Listed{Client: &nodes[0], Others: []ethrpc.Client{&nodes[1], &nodes[2]}}
			view, err := ethrpc.Agreed(t.Context(), listed, ethrpc.Freshness{Now: func() time.Time { return time.Unix(1, 0) }})
			if err != nil {
				t.Fatal(err)
			}
			nodes = c.then
			got, err := view.HeaderByTag(t.Context(), "safe")
			if doubt, _ := errors.AsType[*ethrpc.CannotTellError](err); got.Number != c.want || (c.want == moved) != (doubt != nil && doubt.Reason == ethrpc.Moved) {
				t.Errorf("the tag is at block %d: %v", got.Number, err)
			}
		})
	}
}
