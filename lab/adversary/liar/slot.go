package liar

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
)

const (
	turnBlocks = 6 // the length of a turn in the Slot
	reserveGas = 150_000
)

// slotRules is what the destination's Slot lets a hostile coordinator do in the next block.
type slotRules struct {
	// least is the fewest entries that take the block, or that keep the coordinator's own turn going.
	least uint64
	// isRivals is set if another coordinator holds the block.
	isRivals bool
	// mayIdle is set if the coordinator holds the block, and a delivery in it would not lengthen its turn.
	mayIdle    bool
	mayReserve bool
}

func (h *hostile) readSlot(ctx context.Context) (rules slotRules, err error) {
	if rules.least = 1; !h.status.HasSlot() {
		return rules, nil
	}
	ask := func(input []byte) common.Hash {
		word, failure := bridge.View(ctx, h.destination.RPC, h.status.Contracts.Slot, h.head.Hash, input,
			func(output []byte) (common.Hash, error) { return common.BytesToHash(output), nil })
		err = errors.Join(err, failure)
		return word
	}
	holderAt := func(block uint64) common.Address {
		return common.BytesToAddress(ask(bridge.Slot.PackHolderAt(block)).Bytes())
	}
	self, next, full := h.key.Address(), h.head.Number+1, uint64(h.status.CheckpointSize+1)/2
	switch holder := holderAt(next); {
	case holder == self:
		rules.least, rules.mayIdle = full, (next+1)%turnBlocks == 0 || holderAt(next+1) == self
	case holder != common.Address{}:
		rules.isRivals = true
	case next < ask(bridge.Slot.PackNextShortAt(self)).Big().Uint64():
		rules.least = full
	}
	rules.mayReserve = next >= ask(bridge.Slot.PackNextReserveAt(self)).Big().Uint64()
	return rules, err
}
