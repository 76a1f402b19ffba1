package ethrpc_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
)

// branchNode shows one block for each letter of its branch, ten seconds apart. Block 10 is stamped now.
type branchNode struct {
	ethrpc.Client
	branch  string // empty if the node is down
	delay   time.Duration
	receipt uint64 // the block that holds the transaction, if not zero
}

const tenthBlockAt = 1_000_000

var atTenthBlock = ethrpc.Freshness{MaxAge: 35 * time.Second, Now: func() time.Time { return time.Unix(tenthBlockAt, 0) }}

func hashOf(branch string) common.Hash { return common.BytesToHash([]byte(branch)) }

func (n *branchNode) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	select {
	case <-ctx.Done():
		return ethrpc.Header{}, ctx.Err()
	case <-bridgetest.After(n.delay):
	}
	switch {
	case n.branch == "":
		return ethrpc.Header{}, errors.New("connection refused")
	case number > uint64(len(n.branch)):
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return ethrpc.Header{Number: number, Hash: hashOf(n.branch[:number]), Parent: hashOf(n.branch[:number-1]), Time: tenthBlockAt + 10*number - 100}, nil
}

func (n *branchNode) Head(ctx context.Context) (ethrpc.Header, error) {
	return n.HeaderByNumber(ctx, uint64(len(n.branch)))
}

func (n *branchNode) Receipt(context.Context, common.Hash) (ethrpc.Receipt, error) {
	if n.receipt == 0 {
		return ethrpc.Receipt{}, ethrpc.ErrNotFound
	}
	return ethrpc.Receipt{Block: n.receipt, BlockHash: hashOf(n.branch[:n.receipt])}, nil
}

func (n *branchNode) HasTransaction(context.Context, common.Hash) (bool, error) {
	return n.receipt != 0, nil
}

// Call finds no contract of EIP-2935.
func (*branchNode) Call(context.Context, ethereum.CallMsg, common.Hash) ([]byte, error) {
	return nil, nil
}

func (*branchNode) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return bridgetest.InTurn(ctx, tasks...)
}

type group struct {
	ethrpc.Client
	nodes []*branchNode
}

func (g group) Members() (members []ethrpc.Client) {
	for _, node := range g.nodes {
		members = append(members, node)
	}
	return members
}

const trunk = "aaaaaaaaaa"

func TestAViewIsCurrentOrSaysWhyNot(t *testing.T) {
	const far = 500 * time.Millisecond
	for name, c := range map[string]struct {
		nodes  []*branchNode
		reason ethrpc.Reason // or else the view is of the trunk
	}{
		"the only node is current":        {nodes: []*branchNode{{branch: trunk}}},
		"the only node is cut off":        {[]*branchNode{{branch: trunk[:6]}}, ethrpc.Stale},
		"the only node is in the future":  {[]*branchNode{{branch: trunk + "aaaa"}}, ethrpc.Future},
		"the nearest lags":                {nodes: []*branchNode{{branch: trunk[:8]}, {branch: trunk, delay: far}, {branch: trunk, delay: far}}},
		"the two nearest lag":             {nodes: []*branchNode{{branch: trunk[:8]}, {branch: trunk[:8]}, {branch: trunk, delay: far}}},
		"two are cut off":                 {nodes: []*branchNode{{branch: trunk[:3]}, {branch: trunk[:3]}, {branch: trunk, delay: 3 * far}}},
		"one is frozen":                   {nodes: []*branchNode{{branch: trunk, delay: time.Hour}, {branch: trunk}, {branch: trunk}}},
		"one is on a longer lost branch":  {nodes: []*branchNode{{branch: trunk[:7] + "bbbbb"}, {branch: trunk}, {branch: trunk[:9]}}},
		"one runs into the future":        {nodes: []*branchNode{{branch: trunk + "bbbbbbb"}, {branch: trunk}, {branch: trunk}}},
		"one of two is down":              {[]*branchNode{{branch: trunk}, {}}, ethrpc.TooFew},
		"two branches of one height":      {[]*branchNode{{branch: trunk}, {branch: trunk[:9] + "b"}}, ethrpc.Split},
		"the third is short of the fork":  {[]*branchNode{{branch: trunk}, {branch: trunk[:8] + "b"}, {branch: trunk[:7]}}, ethrpc.Split},
		"all agree on a block that's old": {[]*branchNode{{branch: trunk[:5]}, {branch: trunk[:5]}, {branch: trunk[:5]}}, ethrpc.Stale},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			view, err := ethrpc.Current(t.Context(), group{nodes: c.nodes}, atTenthBlock)
			if why, ok := errors.AsType[*ethrpc.CannotTellError](err); c.reason != "" {
				if !ok || why.Reason != c.reason || !errors.Is(err, ethrpc.ErrCannotTell) {
					t.Errorf("%s: got %v, want the reason %s", name, err, c.reason)
				}
			} else if err != nil || view.Block.Hash != hashOf(trunk) || time.Since(began) > 10*time.Second {
				t.Errorf("%s: %+v, %v after %s", name, view, err, time.Since(began))
			}
		})
	}
}

func TestOnlyCurrentNodesCanDenyATransaction(t *testing.T) {
	for name, c := range map[string]struct {
		nodes []*branchNode
		want  error
	}{
		"one has it":                {[]*branchNode{{branch: trunk[:8]}, {branch: trunk[:8]}, {branch: trunk, receipt: 9}}, nil},
		"two current nodes deny it": {[]*branchNode{{branch: trunk[:8]}, {branch: trunk}, {branch: trunk}}, ethrpc.ErrNotFound},
		"two of the three that deny it lag": {
			[]*branchNode{{branch: trunk[:8]}, {branch: trunk[:8]}, {branch: trunk}}, ethrpc.ErrCannotTell,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			view, err := ethrpc.Current(t.Context(), group{nodes: c.nodes}, atTenthBlock)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := view.Receipt(t.Context(), common.Hash{1}); !errors.Is(err, c.want) {
				t.Errorf("%s: the receipt: %v", name, err)
			}
			has, err := view.HasTransaction(t.Context(), common.Hash{1})
			if has != (c.want == nil) || (err != nil) != errors.Is(c.want, ethrpc.ErrCannotTell) {
				t.Errorf("%s: %v, %v", name, has, err)
			}
		})
	}
}

func TestAViewReadsOnlyItsOwnBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := []*branchNode{{branch: "aaaabbbbbbb", receipt: 6}, {branch: trunk}, {branch: trunk}}
		view, err := ethrpc.Current(t.Context(), group{nodes: nodes}, atTenthBlock)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := view.Receipt(t.Context(), common.Hash{1}); !errors.Is(err, ethrpc.ErrNotFound) {
			t.Errorf("a receipt on a lost branch: %v", err)
		}
		synctest.Wait()
		nodes[1].branch = nodes[0].branch
		if header, err := view.HeaderByNumber(t.Context(), 6); err != nil || header.Hash != hashOf(trunk[:6]) {
			t.Errorf("while one node holds the branch: %+v, %v", header, err)
		}
		nodes[2].branch = nodes[0].branch
		if _, err := view.HeaderByNumber(t.Context(), 6); !errors.Is(err, ethrpc.ErrCannotTell) {
			t.Errorf("once none does: %v", err)
		}
	})
}

func TestANodesDenialCountsOnceHoweverOftenOthersAreRetried(t *testing.T) {
	t.Parallel()
	limited := func() string {
		return provider(t, func(w http.ResponseWriter, _ string) { w.WriteHeader(http.StatusTooManyRequests) })
	}
	lacks := serve(t, map[string]string{"eth_getTransactionByHash": "null"})
	has, err := ethrpc.Dial(chainID, limited(), limited(), lacks).HasTransaction(t.Context(), common.Hash{1})
	if !errors.Is(err, ethrpc.ErrCannotTell) || !strings.Contains(err.Error(), "1 of 3") {
		t.Fatalf("%v, %v", has, err)
	}
}
