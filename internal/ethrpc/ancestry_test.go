package ethrpc_test

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/bridge/bridgetest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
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
	// hasHistory means that the chain has the contract of EIP-2935.
	hasHistory bool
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

func TestOneNodesTagOfAnotherBranchChangesNothing(t *testing.T) {
	t.Parallel()
	node := func(branch byte, tagged uint64) *mixer { return &mixer{head: 90, tagged: blockOn(branch, tagged)} }
	nodes := ethrpc.Majority(evmtest.Listed{Client: node(1, 60), Others: []ethrpc.Client{node(0, 50), node(0, 70)}})
	if got, err := new(ethrpc.Ancestry).TagsOn(nodes, blockOn(0, 90), 0).HeaderByTag(t.Context(), "safe"); err != nil || got.Number != 50 {
		t.Errorf("the tag is at block %d: %v", got.Number, err)
	}
}

// Call runs the contract of EIP-2935 at the head, with the tagged block's height in its storage.
func (m *mixer) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if m.requests.Add(1); !m.hasHistory || *call.To != params.HistoryStorageAddress || at != blockOn(0, m.head).Hash {
		return nil, nil
	}
	config := &runtime.Config{BlockNumber: new(big.Int).SetUint64(m.head)}
	_, state, _ := runtime.Execute(params.HistoryStorageCode, nil, config)
	contract := common.BytesToAddress([]byte("contract"))
	state.SetState(contract, common.BigToHash(new(big.Int).SetUint64(m.tagged.Number%8191)), blockOn(0, m.tagged.Number).Hash)
	result, _, err := runtime.Call(contract, call.Data, config)
	return result, err
}

func TestAViewTakesNoTagOfAnotherBranchBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	const head = 9000
	for _, number := range []uint64{30, 41, 1000, head - 1, head, head + 100} {
		for i := range 8 {
			branch, hasHistory, isVoted := byte(i&1), i&2 > 0, i&4 > 0
			node := func() *mixer { return &mixer{head: head, tagged: blockOn(branch, number), hasHistory: hasHistory} }
			first := node()
			listed := evmtest.Listed{Client: first}
			if isVoted {
				listed.Others = []ethrpc.Client{node(), node()}
			}
			view, err := ethrpc.Agreed(t.Context(), listed, ethrpc.Freshness{Now: func() time.Time { return time.Unix(1, 0) }})
			if err != nil {
				t.Fatal(err)
			}
			got, err := view.HeaderByTag(t.Context(), "safe")
			isOwn := branch == 0 || number <= 40
			if isOwn != (err == nil && got.Number == min(number, head)) || isOwn == errors.Is(err, ethrpc.ErrCannotTell) {
				t.Errorf("case %d: a tag at block %d of branch %d gives block %d: %v", i, number, branch, got.Number, err)
			}
			if isOwn && hasHistory && number == 1000 && first.requests.Load() > 5 {
				t.Errorf("case %d took %d requests", i, first.requests.Load())
			}
		}
	}
}

// The head and the tag are on one branch. The request for an older block goes to a node that is still on the one that they replaced.
func TestAViewGivesNoBlockOfAnotherBranchBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	node := &mixer{head: 90, tagged: blockOn(0, 80), hasHistory: true, tamper: func(h *ethrpc.Header) error {
		if h.Number == 45 {
			*h = blockOn(1, 45)
		}
		return nil
	}}
	view, err := ethrpc.Agreed(t.Context(), node, ethrpc.Freshness{Now: func() time.Time { return time.Unix(1, 0) }})
	if err != nil {
		t.Fatal(err)
	}
	if got, err := view.HeaderByNumber(t.Context(), 45); err == nil && got.Hash != blockOn(0, 45).Hash {
		t.Error("the view gives a block that a reorg has replaced")
	}
}

// recalling has the contract of EIP-2935 for every block in its reach, or one that keeps other hashes.
type recalling struct {
	*mixer
	branch byte
}

func (r recalling) Call(_ context.Context, call ethereum.CallMsg, _ common.Hash) ([]byte, error) {
	number := new(big.Int).SetBytes(call.Data).Uint64()
	if r.requests.Add(1); number >= r.head || r.head-number > 8191 {
		return nil, errors.New("execution reverted")
	}
	return blockOn(r.branch, number).Hash.Bytes(), nil
}

// linkBesideStopped links block 45 of a branch, at a depth of 64. A node that stopped on branch 1 gives all the blocks that it has.
func linkBesideStopped(t *testing.T, head, stoppedAt uint64, branch, recalled byte) (requests int64, _ error) {
	node := &mixer{head: head, tamper: func(h *ethrpc.Header) error {
		if h.Number <= stoppedAt {
			*h = blockOn(1, h.Number)
		}
		return nil
	}}
	err := ethrpc.Unchecked(recalling{node, recalled}, blockOn(0, head)).Link(t.Context(), 45, blockOn(branch, 45).Hash, 64)
	return node.requests.Load(), err
}

func TestABlockIsLinkedAtABoundedCostWhateverItsAge(t *testing.T) {
	t.Parallel()
	for _, head := range []uint64{45, 46, 47, 109, 110, 8000, 60_000} {
		for _, stoppedAt := range []uint64{0, 45, 100} {
			for i := range byte(4) {
				branch, recalled := i&1, i&2
				if stoppedAt >= head {
					continue
				}
				requests, err := linkBesideStopped(t, head, stoppedAt, branch, recalled)
				isCheap := recalled == 0 && head <= 8000
				if (branch == 0) != (err == nil) || err != nil && !errors.Is(err, ethrpc.ErrCannotTell) || isCheap && requests > 2 || stoppedAt == 0 && requests > 70 {
					t.Errorf("case %d at block %d, beside a node at %d, took %d requests: %v", i, head, stoppedAt, requests, err)
				}
			}
		}
	}
}

// archive has the contract of EIP-2935 at every block of branch 0.
type archive struct{ *mixer }

func (a archive) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	number, height := new(big.Int).SetBytes(call.Data).Uint64(), uint64(at[1])+uint64(at[2])<<8
	if a.requests.Add(1); at != blockOn(0, height).Hash || number >= height || height-number > 8191 {
		return nil, errors.New("execution reverted")
	}
	return blockOn(0, number).Hash.Bytes(), nil
}

// pruned keeps only the state of its head.
type pruned struct{ recalling }

func (p pruned) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if at != blockOn(0, p.head).Hash {
		return nil, errors.New("missing trie node")
	}
	return p.recalling.Call(ctx, call, at)
}

// While the tag stood still, a reorg replaced 160 blocks. It is now 64 behind the head again.
func TestABlockOfALongReplacedBranchIsNotLinked(t *testing.T) {
	t.Parallel()
	for _, head := range []uint64{300, 8000, 8236, 8237, 9000, 20_000} {
		node := &mixer{head: head, tamper: func(h *ethrpc.Header) error {
			if h.Number <= 200 {
				*h = blockOn(1, h.Number)
			}
			return nil
		}}
		for name, c := range map[string]struct {
			ethrpc.Client
			most uint64
		}{
			"with old states":   {archive{node}, 6},
			"without":           {pruned{recalling{node, 0}}, head - min(head, 8191) + 5000},
			"with other hashes": {pruned{recalling{node, 2}}, head + 5000},
			"without EIP-2935":  {node, head + 5000},
		} {
			for branch := range byte(2) {
				node.requests.Store(0)
				err := ethrpc.Unchecked(c.Client, blockOn(0, head)).LinkDeeply(t.Context(), 45, blockOn(branch, 45).Hash, 64)
				if requests := uint64(node.requests.Load()); (branch == 0) != (err == nil) || (branch == 1) != errors.Is(err, ethrpc.ErrCannotTell) || requests > c.most {
					t.Errorf("%s, at block %d, a block of branch %d took %d requests: %v", name, head, branch, requests, err)
				}
			}
		}
	}
}

// A node behind the balancer stopped long ago, and answers every second request for the tag.
func TestAnOldTagFromAStoppedNodeIsNotLinkedAgainAndAgain(t *testing.T) {
	t.Parallel()
	var ancestry ethrpc.Ancestry
	node := &mixer{head: 30_000}
	read := func(block, tagged ethrpc.Header) error {
		node.tagged = tagged
		_, err := ancestry.TagsOn(node, block, 0).HeaderByTag(t.Context(), "safe")
		return err
	}
	for i := range 10 {
		node.head++
		if err := read(blockOn(0, node.head), blockOn(0, []uint64{29_900, 100}[i%2])); err != nil {
			t.Fatal(err)
		}
	}
	if got := node.requests.Load(); got > 200 {
		t.Errorf("ten blocks took %d requests", got)
	}

	// A reorg replaces the block that was tagged, which then vouches for no older tag.
	node.tamper = func(h *ethrpc.Header) error { *h = blockOn(1, h.Number); return nil }
	if err := read(blockOn(1, node.head), blockOn(0, 29_800)); !errors.Is(err, ethrpc.ErrCannotTell) {
		t.Errorf("a tag of the old branch gives %v", err)
	}
	if err := read(blockOn(1, node.head), blockOn(1, 29_800)); err != nil {
		t.Errorf("a tag of the new branch gives %v", err)
	}
}

// An index that catches up reads the state at the head every 64 blocks, and at the end of each span between.
func TestALinkToAnOlderBlockKeepsTheHeadersUpToTheHead(t *testing.T) {
	t.Parallel()
	var ancestry ethrpc.Ancestry
	node := &mixer{head: 8200, tagged: blockOn(0, 1000)}
	for span := range uint64(10) {
		node.head += 65
		for _, number := range []uint64{node.head, 1100 + span} {
			if _, err := ancestry.TagsOn(node, blockOn(0, number), 0).HeaderByTag(t.Context(), "safe"); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := node.requests.Load(); got > 9000 {
		t.Errorf("7,850 blocks took %d requests", got)
	}
}

// The tag follows the head closely, so a node that is a moment ahead has it past the block. Another node stopped long ago.
func TestAnOldTagIsNotLinkedAgainWhileTheNewTagIsAheadOfTheBlock(t *testing.T) {
	t.Parallel()
	var ancestry ethrpc.Ancestry
	node := &mixer{head: 30_000}
	for i := range 10 {
		node.head += uint64(1 - i%2)
		node.tagged = blockOn(0, []uint64{node.head, 100}[i%2])
		if _, err := ancestry.TagsOn(node, blockOn(0, node.head-1), 0).HeaderByTag(t.Context(), "safe"); err != nil {
			t.Fatal(err)
		}
	}
	if got := node.requests.Load(); got > 200 {
		t.Errorf("five blocks took %d requests", got)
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

// The branches part after block 40. A node that stopped on the other one gives all the blocks that it has.
func TestADeepLinkIsWholeOrNotMade(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		head, stoppedAt uint64
		timeout         time.Duration
		isLinked        bool
		most            int64
	}{
		{28_000, 19_000, 0, true, 41_000},
		{29_000, 20_000, 0, false, 5},
		{60_000, 50_000, time.Minute, false, 5},
		{60_000, 50_000, time.Hour, true, 105_000},
	} {
		node := &mixer{head: c.head, tamper: func(h *ethrpc.Header) error {
			if h.Number <= c.stoppedAt {
				*h = blockOn(1, h.Number)
			}
			return nil
		}}
		ctx := t.Context()
		if c.timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, c.timeout)
			t.Cleanup(cancel)
		}
		for branch := range byte(2) {
			node.requests.Store(0)
			err := ethrpc.Unchecked(pruned{recalling{node, 0}}, blockOn(0, c.head)).LinkDeeply(ctx, 45, blockOn(branch, 45).Hash, 64)
			if want := c.isLinked && branch == 0; want != (err == nil) || !want && !errors.Is(err, ethrpc.ErrCannotTell) || node.requests.Load() > c.most {
				t.Errorf("%+v: a block of branch %d took %d requests: %v", c, branch, node.requests.Load(), err)
			}
		}
	}
}
