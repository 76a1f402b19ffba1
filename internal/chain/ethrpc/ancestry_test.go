package ethrpc_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// blockOn returns a block of one of several branches that part after block 40.
func blockOn(branch byte, number uint64) ethrpc.Header {
	hash := func(number uint64) common.Hash {
		if number <= 40 {
			return common.Hash{1, byte(number)}
		}
		return common.Hash{2, byte(number), byte(number >> 8), branch}
	}
	return ethrpc.Header{Number: number, Hash: hash(number), Parent: hash(number - 1), Time: 1}
}

// mixer is a load balancer whose head is on branch 0, and whose tag may be on another.
type mixer struct {
	ethrpc.Client
	head     uint64
	tagged   ethrpc.Header
	tamper   func(*ethrpc.Header) error // with a reply by number
	requests atomic.Int64
}

func (m *mixer) Head(context.Context) (ethrpc.Header, error) { return blockOn(0, m.head), nil }

func (m *mixer) HeaderByTag(context.Context, string) (ethrpc.Header, error) { return m.tagged, nil }

func (m *mixer) HeaderByNumber(_ context.Context, number uint64) (header ethrpc.Header, err error) {
	m.requests.Add(1)
	if number > m.head {
		return header, ethrpc.ErrNotFound
	}
	if header = blockOn(0, number); m.tamper != nil {
		err = m.tamper(&header)
	}
	return header, err
}

func (m *mixer) HeaderByHash(_ context.Context, hash common.Hash) (ethrpc.Header, error) {
	m.requests.Add(1)
	if header := blockOn(hash[3], uint64(hash[1])+uint64(hash[2])<<8); header.Hash == hash {
		return header, nil
	}
	return ethrpc.Header{}, ethrpc.ErrNotFound
}

func (m *mixer) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return bridgetest.InTurn(ctx, tasks...)
}

func TestATagCountsOnlyIfParentHashesLinkIt(t *testing.T) {
	t.Parallel()
	for _, number := range []uint64{30, 41, 4999, 5000, 5001, 5100} {
		for branch := range byte(2) {
			node := &mixer{head: 5000, tagged: blockOn(branch, number)}
			_, err := new(ethrpc.Ancestry).TagsOn(node, blockOn(0, 5000), 0).HeaderByTag(t.Context(), "safe")
			if isOwn := branch == 0 || number <= 40; isOwn != (err == nil) || isOwn == errors.Is(err, ethrpc.ErrCannotTell) {
				t.Errorf("a tag at block %d of branch %d gives %v", number, branch, err)
			}
		}
	}
}

func TestALinkGoesOnAfterAFaultAndIsNotReadAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(*ethrpc.Header) error
		most  int64
	}{
		"an error":                     {func(*ethrpc.Header) error { return errors.New("rate limit") }, 5200},
		"a header of another branch":   {func(h *ethrpc.Header) error { *h = blockOn(1, h.Number); return nil }, 5200},
		"a parent that does not exist": {func(h *ethrpc.Header) error { h.Parent[9]++; return nil }, 5200},
		"a parent on another branch":   {func(h *ethrpc.Header) error { h.Parent[3]++; return nil }, 150_000},
	} {
		t.Run(name, func(t *testing.T) {
			var ancestry ethrpc.Ancestry
			node := &mixer{head: 5000, tagged: blockOn(0, 100)}
			read := func() error {
				_, err := ancestry.TagsOn(node, blockOn(0, node.head), 0).HeaderByTag(t.Context(), "safe")
				return err
			}
			node.tamper = func(h *ethrpc.Header) error {
				if h.Number == 2000 {
					return c.fault(h)
				}
				return nil
			}
			_, node.tamper = read(), nil
			if err := read(); err != nil || node.requests.Load() > c.most {
				t.Fatalf("after %d requests: %v", node.requests.Load(), err)
			}
			node.requests.Store(0)
			node.head++
			if err := read(); err != nil || node.requests.Load() > 2 {
				t.Errorf("the next block took %d requests: %v", node.requests.Load(), err)
			}
		})
	}
}

// An orphaned branch can be read only by hash, a block at a time.
func TestALinkEndsOnceAReorgHasTakenItsBlock(t *testing.T) {
	t.Parallel()
	for name, reorg := range map[string]func(*mixer){
		"a branch as long": func(m *mixer) { m.tamper = func(h *ethrpc.Header) error { *h = blockOn(1, h.Number); return nil } },
		"a shorter branch": func(m *mixer) { m.head, m.tamper = 40, nil },
	} {
		t.Run(name, func(t *testing.T) {
			node := &mixer{head: 1000, tagged: blockOn(0, 30)}
			node.tamper = func(h *ethrpc.Header) error {
				if h.Number == 998 {
					reorg(node)
				}
				return nil
			}
			_, err := new(ethrpc.Ancestry).TagsOn(node, blockOn(0, 1000), 0).HeaderByTag(t.Context(), "safe")
			if !errors.Is(err, ethrpc.ErrCannotTell) || node.requests.Load() > 12 {
				t.Errorf("after %d requests: %v", node.requests.Load(), err)
			}
		})
	}
}

func TestOneNodesTagOfAnotherBranchChangesNothing(t *testing.T) {
	t.Parallel()
	node := func(branch byte, tagged uint64) *mixer { return &mixer{head: 90, tagged: blockOn(branch, tagged)} }
	nodes := ethrpc.NewQuorum(node(1, 60), node(0, 50), node(0, 70))
	if got, err := new(ethrpc.Ancestry).TagsOn(nodes, blockOn(0, 90), 0).HeaderByTag(t.Context(), "safe"); err != nil || got.Number != 50 {
		t.Errorf("the tag is at block %d: %v", got.Number, err)
	}
}

// Blocks and tags are of three branches, in any order. Some replies by number are of another branch, or fail.
func TestNoHistoryOfTagsMakesMoreFinalThanOneOnTheBlocksBranchHas(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ancestry ethrpc.Ancestry
		var reached [3]uint64 // by the tags of each branch
		node := &mixer{head: 200}
		for step := range 40 {
			branch, other, isFaulty := byte(random.IntN(3)), byte(random.IntN(3)), random.IntN(4) == 0
			block := blockOn(branch, 1+random.Uint64N(200))
			node.tagged = blockOn(other, 1+random.Uint64N(200))
			for each := range reached {
				if reached[each] = max(reached[each], min(node.tagged.Number, 40)); each == int(other) {
					reached[each] = max(reached[each], node.tagged.Number)
				}
			}
			node.tamper = func(h *ethrpc.Header) error {
				if *h = blockOn(branch, h.Number); isFaulty && random.IntN(20) == 0 {
					return errors.New("rate limit")
				} else if h.Number != block.Number && random.IntN(10) == 0 {
					*h = blockOn(other, h.Number)
				}
				return nil
			}
			got, err := ancestry.TagsOn(node, block, 0).HeaderByTag(t.Context(), "safe")
			if err == nil && min(got.Number, block.Number) > reached[branch] {
				t.Fatalf("seed %d, step %d: block %d is final, and its branch's tag has reached %d", seed, step, got.Number, reached[branch])
			}
			if isLinked := branch == other || min(block.Number, node.tagged.Number) <= 40; err != nil && isLinked && !isFaulty {
				t.Fatalf("seed %d, step %d: a tag of the block's branch gives %v", seed, step, err)
			}
		}
	}
}
