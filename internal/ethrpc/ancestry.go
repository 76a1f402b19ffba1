package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// maxTagAhead is the furthest that a tag is followed back to an older block.
	maxTagAhead = 1024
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
}

type parent struct {
	child uint64
	hash  common.Hash
}

// linkTag is link for a view, which has seen few blocks. It first asks EIP-2935's contract, which gives the hashes of the 8,191
// blocks before the one that it is called at. Most chains have it, and any answer but a match leaves it to the parent hashes.
func (v *View) linkTag(ctx context.Context, _ int, node Client, tagged Header) error {
	if tagged.Number == 0 { // No branch replaces it.
		return nil
	}
	if tagged.Number+1 < v.Block.Number {
		number := common.BigToHash(new(big.Int).SetUint64(tagged.Number))
		hash, err := node.Call(ctx, ethereum.CallMsg{To: &params.HistoryStorageAddress, Data: number[:]}, v.Block.Hash)
		if err == nil && bytes.Equal(hash, tagged.Hash[:]) {
			return nil
		}
	}
	known := new(parents)
	if one, ok := node.(member); ok {
		known = &one.nodes[0].parents
	}
	return known.link(ctx, node, tagged, v.Block, nil)
}

// linkNewest is link for a caller that uses only the tag's number. A load balancer can give the tag of a node that stopped long
// ago. That makes nothing final which the newer tag had not, so it is enough that the block descends from that one.
func (p *parents) linkNewest(ctx context.Context, node Client, tagged, block Header, known func(uint64, common.Hash) (common.Hash, bool)) error {
	if newer := p.linked.Load(); newer != nil && tagged.Number < newer.Number && newer.Number <= block.Number {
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
	for width := uint64(1); number > to.Number; number-- {
		next, found := p.find(number, hash)
		if !found && known != nil {
			next, found = known(number, hash)
		}
		if !found {
			var err error
			if next, err = p.read(ctx, node, number, hash, min(width, number-to.Number)); err != nil {
				if errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBranch) {
					p.forget(child) // It may have named a parent that does not exist.
				}
				return err
			}
			width = min(2*width, MaxParallel)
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
func (p *parents) read(ctx context.Context, node Client, number uint64, hash common.Hash, count uint64) (common.Hash, error) {
	_, err := Each(ctx, node, int(count), func(ctx context.Context, i int) (Header, error) {
		header, err := node.HeaderByNumber(ctx, number-uint64(i))
		if err == nil && header.Number == number-uint64(i) {
			p.add(header)
		}
		return header, err
	})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return common.Hash{}, err
	}
	if next, found := p.find(number, hash); found {
		return next, nil
	}
	header, err := node.HeaderByHash(ctx, hash)
	if err != nil {
		return common.Hash{}, err
	}
	if header.Hash != hash || header.Number != number {
		return common.Hash{}, errOtherBranch
	}
	p.add(header)
	return header.Parent, nil
}

func (p *parents) find(number uint64, hash common.Hash) (common.Hash, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known, found := p.of[hash]
	return known.hash, found && known.child == number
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
