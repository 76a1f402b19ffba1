package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// maxTagAhead is the furthest that a tag is followed back to an older block.
	maxTagAhead = 1024
	// linkedWithin is how far back a view links every block that it reads by number.
	linkedWithin = 256
	// recalledWithin is how far back the contract of EIP-2935 reaches.
	recalledWithin = 8191
	// maxDeepWalk is the most headers that LinkDeeply reads, unless its deadline leaves deepWalkPace for each.
	maxDeepWalk  = 20_000
	deepWalkPace = 10 * time.Millisecond
	// maxParents bounds what is remembered of one node. It is six days of blocks of 250 ms.
	maxParents = 1 << 21
)

// Ancestry links a tagged block to another by parent hashes. It remembers each node's headers, so that a link costs one header
// for each block that is new, and one that fails half way goes on from there. The zero value is ready for use.
type Ancestry struct {
	// Known, if set, gives the parent of a block that the caller has linked already.
	Known func(number uint64, hash common.Hash) (parent common.Hash, found bool)

	nodes sync.Map // of *parents, by the node's place in the list
}

// parents holds what one node has said of its blocks, by their hashes. No reorg can make that wrong.
type parents struct {
	mu sync.Mutex
	of map[common.Hash]parent
	// linked is the node's last tag that linkNewest has linked.
	linked atomic.Pointer[Header]
	// walkedAt is when a long link last made progress.
	walkedAt atomic.Pointer[time.Time]
}

type parent struct {
	child uint64
	hash  common.Hash
}

// linkTag is link for a view, which has seen few blocks. Any answer of recall but a match leaves it to the parent hashes.
func (v *View) linkTag(ctx context.Context, _ int, node Client, tagged Header) error {
	if tagged.Number == 0 { // No branch replaces it.
		return nil
	}
	if tagged.Number+1 < v.Block.Number {
		if hash, found := recall(ctx, node, v.Block, tagged.Number); found && hash == tagged.Hash {
			return nil
		}
	}
	return walksOf(node).toTag.link(ctx, node, tagged, v.Block, nil)
}

// recall reads a block's hash from the state at a later block. Most chains have EIP-2935's contract for that.
func recall(ctx context.Context, node Client, at Header, number uint64) (_ common.Hash, found bool) {
	input := common.BigToHash(new(big.Int).SetUint64(number))
	output, err := node.Call(ctx, ethereum.CallMsg{To: &params.HistoryStorageAddress, Data: input[:]}, at.Hash)
	hash := common.BytesToHash(output)
	return hash, err == nil && len(output) == common.HashLength && hash != common.Hash{}
}

// Link returns nil if hashes show that a block is on the view's branch, and otherwise says that the ledger has moved. Depth is
// how many confirmations make a block final. Every branch has a block that so many others descend from, so age adds no cost.
//
// SECURITY: a load balancer can send any request to a node that is still on a replaced branch. Link every block that is named
// by a receipt or a log, before an answer rests on it.
func (v *View) Link(ctx context.Context, number uint64, hash common.Hash, depth uint64) error {
	return v.link(ctx, Header{Number: number, Hash: hash}, depth, false)
}

// LinkDeeply is Link for a block that a reorg of any length may have replaced. Depth is then enough only for a WebSocket, which
// reaches one node. Through any other, it links all the way from the view's block, or cannot tell if that takes too many headers.
//
// SECURITY: a link that leaves out any blocks can miss the place where a load balancer changes from one branch to another.
func (v *View) LinkDeeply(ctx context.Context, number uint64, hash common.Hash, depth uint64) error {
	return v.link(ctx, Header{Number: number, Hash: hash}, depth, true)
}

func (v *View) link(ctx context.Context, block Header, depth uint64, isDeep bool) (err error) {
	number, hash := block.Number, block.Hash
	moved := cannotTell(Moved, "block %d, as the nodes gave it, is not on the branch of block %d", number, v.Block.Number)
	switch _, isLinked := v.linked.Load(block); {
	case isLinked, number == 0, number == v.Block.Number && hash == v.Block.Hash, number+1 == v.Block.Number && hash == v.Block.Parent:
		return nil
	case number >= v.Block.Number, number+1 == v.Block.Number:
		return moved
	}
	link := func(ctx context.Context, node Client) (none bool, err error) {
		if recalled, found := recall(ctx, node, v.Block, number); found && recalled == hash {
			return none, nil
		} else if found && v.isRecalledBy(ctx, node) {
			return none, moved
		}
		top, walks := v.Block, walksOf(node)
		one, isMember := node.(member)
		isWhole := isDeep && (!isMember || !one.nodes[0].subscribes())
		if !isWhole && depth < top.Number-number {
			top, err = node.HeaderByNumber(ctx, number+depth)
			top.Number = number + depth
		} else if top.Number-number > recalledWithin && v.isRecalledBy(ctx, node) {
			top = leapBack(ctx, node, top, number)
		}
		if headers := top.Number - number; isWhole && walks.toBlocks.lacksMoreThan(max(depth, mostHeaders(ctx)), number, top.Number) {
			return none, cannotTell(Stale, "block %d is too far back to check through this node, which takes %d requests: "+
				"use a WebSocket or an archive node, or set a timeout of %d minutes or more", number, headers, headers/uint64(time.Minute/deepWalkPace)*2+2)
		}
		if err == nil {
			err = walks.toBlocks.link(ctx, node, block, top, walks.toTag.find)
		}
		if errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
			err = moved
		}
		return none, err
	}
	if v.isVoted() {
		_, err = voteOnBranch(ctx, v, textOf, link)
	} else {
		_, err = onBranch(ctx, v, func(node Client) (bool, error) { return link(ctx, node) })
	}
	if err == nil {
		v.linked.Store(block, true)
	}
	return err
}

func mostHeaders(ctx context.Context) uint64 {
	if deadline, ok := ctx.Deadline(); ok {
		return uint64(max(maxDeepWalk, time.Until(deadline)/deepWalkPace))
	}
	return maxDeepWalk
}

// isRecalledBy reports whether recall gives the hashes of this ledger's blocks. A rollup may keep others there.
func (v *View) isRecalledBy(ctx context.Context, node Client) bool {
	parent, _ := recall(ctx, node, v.Block, v.Block.Number-1)
	return parent == v.Block.Parent
}

// leapBack returns a block's ancestor at some height, or the nearest to it that the node has the states to recall.
func leapBack(ctx context.Context, node Client, from Header, to uint64) Header {
	for from.Number > to {
		number := from.Number - min(from.Number-to, recalledWithin)
		hash, found := recall(ctx, node, from, number)
		if !found {
			break
		}
		from = Header{Number: number, Hash: hash}
	}
	return from
}

// walks holds the headers that views have read from one source. A short link would prune those that lead to the tag, so they are apart.
type walks struct{ toTag, toBlocks parents }

// WalkedSince reports whether a view has read a long run of a ledger's headers since some time. The next need not read them again.
func WalkedSince(ledger Client, since time.Time) bool {
	nodes, _ := ledger.(*Nodes)
	return nodes != nil && (nodes.walks.wentOnAfter(since) || slices.ContainsFunc(nodes.nodes, func(n *node) bool { return n.walks.wentOnAfter(since) }))
}

func (w *walks) wentOnAfter(since time.Time) bool {
	return slices.ContainsFunc([]*time.Time{w.toTag.walkedAt.Load(), w.toBlocks.walkedAt.Load()}, func(at *time.Time) bool { return at != nil && at.After(since) })
}

func walksOf(node Client) *walks {
	switch source := node.(type) {
	case member:
		return &source.nodes[0].walks
	case *Nodes:
		return &source.walks
	}
	return new(walks)
}

// linkNewest is link for a caller that uses only the tag's number. A load balancer can give the tag of a node that stopped long
// ago. That makes nothing final which the newer tag had not, so it is enough that the block is on that one's branch.
func (p *parents) linkNewest(ctx context.Context, node Client, tagged, block Header, known func(uint64, common.Hash) (common.Hash, bool)) error {
	if newer := p.linked.Load(); newer != nil && tagged.Number < newer.Number && newer.Number <= block.Number+maxTagAhead {
		if err := p.link(ctx, node, *newer, block, known); !errors.Is(err, errOtherBranch) {
			return err
		}
	}
	err := p.link(ctx, node, tagged, block, known)
	if err == nil {
		p.linked.Store(&tagged)
	}
	return err
}

// link returns errOtherBranch unless one of two blocks descends from the other. See Ancestry.Known for known.
func (p *parents) link(ctx context.Context, node Client, tagged, block Header, known func(uint64, common.Hash) (common.Hash, bool)) error {
	from, to := block, tagged
	if tagged.Number > block.Number {
		if from, to = tagged, block; from.Number-to.Number > maxTagAhead {
			return fmt.Errorf("the tag is too far ahead of block %d to be linked to it", block.Number)
		}
	}
	number, hash := from.Number, from.Hash
	var child common.Hash
	for width, isOffBranch := uint64(1), false; number > to.Number; number-- {
		next, found := p.find(number, hash)
		if !found && known != nil {
			next, found = known(number, hash)
		}
		if !found {
			var err error
			count := min(width, number-to.Number)
			if isOffBranch { // The last ones were of no use.
				count = 1
			}
			if next, isOffBranch, err = p.read(ctx, node, number, hash, count); err != nil {
				if errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
					p.forget(child) // It may have named a parent that does not exist.
				}
				return err
			}
			if width = min(2*width, MaxParallel); width == MaxParallel {
				p.walkedAt.Store(new(time.Now()))
			}
		}
		child, hash = hash, next
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if hash != to.Hash {
		p.of = nil // One false header would otherwise keep the blocks apart for good.
		return errOtherBranch
	}
	if uint64(len(p.of)) > 2*(from.Number-to.Number)+maxTagAhead {
		maps.DeleteFunc(p.of, func(_ common.Hash, p parent) bool { return p.child <= to.Number })
	}
	return nil
}

// read returns a block's parent. It asks for so many headers by number at once, and by hash if they are of another branch.
func (p *parents) read(ctx context.Context, node Client, number uint64, hash common.Hash, count uint64) (_ common.Hash, byHash bool, _ error) {
	_, err := Each(ctx, node, int(count), func(ctx context.Context, i int) (Header, error) {
		header, err := node.HeaderByNumber(ctx, number-uint64(i))
		if err == nil && header.Number == number-uint64(i) {
			p.add(header)
		}
		return header, err
	})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return common.Hash{}, false, err
	}
	if next, found := p.find(number, hash); found {
		return next, false, nil
	}
	header, err := node.HeaderByHash(ctx, hash)
	if err != nil {
		return common.Hash{}, false, err
	}
	if header.Hash != hash || header.Number != number {
		return common.Hash{}, false, errOtherBranch
	}
	p.add(header)
	return header.Parent, true, nil
}

func (p *parents) find(number uint64, hash common.Hash) (common.Hash, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known, found := p.of[hash]
	return known.hash, found && known.child == number
}

// lacksMoreThan reports whether a link between two heights has over so many headers still to read. Those of any branch count as
// read, but only if a link has reached the lower height. Otherwise each of a series could go as far back again as the last.
func (p *parents) lacksMoreThan(most, from, to uint64) bool {
	if to-from <= most {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	isReached := false
	for _, known := range p.of {
		if from < known.child && known.child <= to {
			most++
			isReached = isReached || known.child == from+1
		}
	}
	return !isReached || to-from > most
}

func (p *parents) add(header Header) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.of == nil || len(p.of) >= maxParents {
		p.of = map[common.Hash]parent{}
	}
	p.of[header.Hash] = parent{header.Number, header.Parent}
}

func (p *parents) forget(hash common.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.of, hash)
}
