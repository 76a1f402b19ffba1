package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// maxTagAhead is the furthest that a tag is followed back to an older block.
	maxTagAhead = 1024
	// maxParents bounds what is remembered. It is six days of blocks of 250 ms.
	maxParents = 1 << 21
)

var errOtherBranch = errors.New("a node has another block at that height")

// Ancestry links a tagged block to another by parent hashes. It remembers the headers, so that a link costs one header for each
// block that is new, and one that fails half way goes on from there. The zero value is ready for use.
type Ancestry struct {
	mu sync.Mutex
	// of holds what has been said of blocks, by their hashes. No reorg can make that wrong.
	of map[common.Hash]parent
}

type parent struct {
	child uint64
	hash  common.Hash
}

// TagsOn returns a client whose tags are those of a block's branch. A tag before block since makes nothing final that the
// caller cares for, and is not linked to the block.
//
// SECURITY: a reorg or a load balancer can come between two requests, so only parent hashes show whose tag it is.
func (a *Ancestry) TagsOn(ledger Client, block Header, since uint64) Client {
	return tagsOn{ledger, a, block, since}
}

type tagsOn struct {
	Client
	ancestry *Ancestry
	block    Header
	since    uint64
}

func (t tagsOn) HeaderByTag(ctx context.Context, tag string) (Header, error) {
	tagged, err := t.Client.HeaderByTag(ctx, tag)
	if err != nil {
		return Header{}, err
	}
	if err = holds(ctx, t.Client, t.block); err == nil && tagged.Number >= t.since {
		err = t.ancestry.link(ctx, t.Client, tagged, t.block)
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
		err = cannotTell(Moved, "the %s block is not on the branch of block %d", tag, t.block.Number)
	}
	if err != nil {
		return Header{}, err
	}
	return tagged, nil
}

// link returns errOtherBranch unless one of two blocks descends from the other.
func (a *Ancestry) link(ctx context.Context, node Client, tagged, block Header) error {
	from, to := block, tagged
	if tagged.Number > block.Number {
		if from, to = tagged, block; from.Number-to.Number > maxTagAhead {
			return fmt.Errorf("the tag is too far ahead of block %d to be linked to it", block.Number)
		}
	}
	number, hash := from.Number, from.Hash
	var child common.Hash
	for width, isOffBranch := uint64(1), false; number > to.Number; number-- {
		next, found := a.find(number, hash)
		if !found {
			var err error
			count := min(width, number-to.Number)
			if isOffBranch { // The last ones were of no use.
				// If a reorg is why, the rest would take two round trips a block, for a block that no longer matters.
				if err = holds(ctx, node, block); err != nil {
					return err
				}
				count = 1
			}
			if next, isOffBranch, err = a.read(ctx, node, number, hash, count); err != nil {
				if errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
					a.forget(child) // It may have named a parent that does not exist.
				}
				return err
			}
			width = min(2*width, MaxParallel)
		}
		child, hash = hash, next
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if hash != to.Hash {
		a.of = nil // One false header would otherwise keep the blocks apart for good.
		return errOtherBranch
	}
	if uint64(len(a.of)) > 2*(from.Number-to.Number)+maxTagAhead {
		maps.DeleteFunc(a.of, func(_ common.Hash, known parent) bool { return known.child <= to.Number })
	}
	return nil
}

// read returns a block's parent. It asks for so many headers by number at once, and by hash if they are of another branch.
func (a *Ancestry) read(ctx context.Context, node Client, number uint64, hash common.Hash, count uint64) (_ common.Hash, byHash bool, _ error) {
	_, err := Each(ctx, node, int(count), func(ctx context.Context, i int) (Header, error) {
		header, err := node.HeaderByNumber(ctx, number-uint64(i))
		if err == nil && header.Number == number-uint64(i) {
			a.add(header)
		}
		return header, err
	})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return common.Hash{}, false, err
	}
	if next, found := a.find(number, hash); found {
		return next, false, nil
	}
	header, err := node.HeaderByHash(ctx, hash)
	if err != nil {
		return common.Hash{}, false, err
	}
	if header.Hash != hash || header.Number != number {
		return common.Hash{}, false, errOtherBranch
	}
	a.add(header)
	return header.Parent, true, nil
}

func (a *Ancestry) find(number uint64, hash common.Hash) (common.Hash, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	known, found := a.of[hash]
	return known.hash, found && known.child == number
}

func (a *Ancestry) add(header Header) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.of == nil || len(a.of) >= maxParents {
		a.of = map[common.Hash]parent{}
	}
	a.of[header.Hash] = parent{header.Number, header.Parent}
}

func (a *Ancestry) forget(hash common.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.of, hash)
}
