package chain

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/trie"
)

// Last returns the header that the latest n blocks build on, and those blocks, oldest first.
func (c *Chain) Last(n uint64) (*types.Header, []*types.Block, error) {
	header := c.Head()
	if n > header.Number.Uint64() {
		return nil, nil, fmt.Errorf("cannot replace %d blocks of a chain of %d", n, header.Number)
	}
	blocks := make([]*types.Block, n)
	for i := len(blocks) - 1; i >= 0; i-- {
		number := header.Number.Uint64()
		blocks[i] = c.blocks.GetBlock(header.Hash(), number)
		if header = c.blocks.GetHeader(header.ParentHash, number-1); header == nil || blocks[i] == nil {
			return nil, nil, fmt.Errorf("block %d or its parent is missing from the database", number)
		}
	}
	return header, blocks, nil
}

// Import executes and stores a branch that starts on parent, and leaves the head alone.
// Blocks that are already stored are not executed again.
func (c *Chain) Import(parent *types.Header, branch []*types.Block) error {
	c.RecoverSenders(branch)
	for _, block := range branch {
		if block.ParentHash() != parent.Hash() {
			return fmt.Errorf("block %d (%s) does not build on this node's block %d (%s)",
				block.Number(), block.Hash(), parent.Number, parent.Hash())
		}
		if err := c.execute(parent, block); err != nil {
			return fmt.Errorf("block %d (%s) is invalid: %w", block.Number(), block.Hash(), err)
		}
		parent = block.Header()
	}
	return nil
}

func (c *Chain) execute(parent *types.Header, block *types.Block) error {
	if c.blocks.HasBlock(block.Hash(), block.NumberU64()) {
		// A hash covers only the header, and this copy's body is about to be indexed.
		if types.DeriveSha(block.Transactions(), trie.NewStackTrie(nil)) != block.TxHash() {
			return errors.New("its transactions do not match its header")
		}
		return nil
	}
	if err := c.blocks.Engine().VerifyHeader(c.blocks, block.Header()); err != nil {
		return err
	}
	if len(block.Extra()) > saltSize || len(c.counterfeitsIn(block.NumberU64())) > 0 {
		return c.redraft(parent, block)
	}
	c.executing.Lock()
	defer c.executing.Unlock()
	world, err := c.states.Build(parent.Root)
	if err != nil {
		return err
	}
	if err := c.blocks.Validator().ValidateBody(block); err != nil {
		return err
	}
	world.StartPrefetcher("import", nil)
	defer world.StopPrefetcher()
	result, err := c.blocks.Processor().Process(context.Background(), block, world, c.blocks.JumpDestCache(), nil, vm.Config{}, nil)
	if err != nil {
		return err
	}
	if err := c.blocks.Validator().ValidateState(block, world, result, false); err != nil {
		return err
	}
	return c.store(block, result.Receipts, world)
}

// store writes the block last, so that a stored block always has its state.
func (c *Chain) store(block *types.Block, receipts types.Receipts, world *state.StateDB) error {
	number := block.NumberU64()
	if _, err := world.Commit(c.blocks.Config().Rules(block.Number(), true, block.Time()), number); err != nil {
		return fmt.Errorf("store the state of block %d: %w", number, err)
	}
	batch := c.DB().NewBatch()
	defer batch.Close()
	rawdb.WriteBlock(batch, block)
	rawdb.WriteReceipts(batch, block.Hash(), number, receipts)
	return batch.Write()
}

// redraft checks and stores a block that counterfeits, or in which a transaction ran out of work. go-ethereum knows of neither.
func (c *Chain) redraft(parent *types.Header, block *types.Block) error {
	draft, err := c.Draft(parent, block.Time(), binary.BigEndian.Uint64(block.Extra()))
	if err != nil {
		return err
	}
	var invalid error
	for _, tx := range block.Transactions() {
		if invalid = draft.add(tx); invalid != nil {
			break
		}
	}
	again, err := draft.Seal()
	if err := errors.Join(invalid, err); err != nil {
		return err
	}
	if again.Hash() != block.Hash() {
		return fmt.Errorf("its transactions make block %s", again.Hash())
	}
	return draft.Store()
}

// SetHead makes a stored block the latest, and tells subscribers what came and went.
func (c *Chain) SetHead(block *types.Block) error {
	if block.ParentHash() != c.Head().Hash() {
		c.reorg.Lock()
		defer c.reorg.Unlock()
	}
	c.executing.Lock()
	defer c.executing.Unlock()
	if err := c.states.Restore(block.Root()); err != nil {
		return fmt.Errorf("restore the state of block %d: %w", block.Number(), err)
	}
	c.caches.admit(block)
	if _, err := c.blocks.SetCanonical(block); err != nil {
		return fmt.Errorf("make block %d the head: %w", block.Number(), err)
	}
	return c.states.Prune(block.NumberU64())
}

// Rewind makes an earlier head the latest again.
func (c *Chain) Rewind(head common.Hash) error {
	if c.Head().Hash() == head {
		return nil
	}
	block := c.blocks.GetBlockByHash(head)
	if block == nil {
		return corrupt(c.stack.DataDir(), fmt.Errorf("block %s is missing", head))
	}
	return c.SetHead(block)
}
