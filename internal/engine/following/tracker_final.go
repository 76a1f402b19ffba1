package following

import (
	"context"
	"fmt"
	"slices"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Final returns each ledger's newest block that is final in every lane, as of the last Advance. It is zero before the first.
func (t *Tracker) Final() (blocks [len(protocol.Sides)]uint64) {
	for side, l := range t.ledgers() {
		if l.view != nil {
			blocks[side] = l.state.Finality().FinalBlock(protocol.Lanes-1, l.view.Head.Number)
		}
	}
	return blocks
}

// RepairedAt returns the block of a ledger's last repair, or 0, at the last Advance.
func (t *Tracker) RepairedAt(side protocol.Side) uint64 { return t.ledgers()[side].state.RepairedAt }

// Head returns a ledger's newest block, which is zero at first.
func (t *Tracker) Head(side protocol.Side) (none ethrpc.Header) {
	if heads := t.ledgers()[side].heads; len(heads) > 0 {
		return heads[len(heads)-1]
	}
	return none
}

// AwaitsFinalRepair reports whether a ledger's last repair was not yet final in every lane, at the last Advance.
func (t *Tracker) AwaitsFinalRepair(side protocol.Side) bool {
	return t.ledgers()[side].state.RepairedAt > t.Final()[side]
}

// Branches are both ledgers as a Tracker saw them at one moment.
type Branches struct {
	// Final has each one's newest block that is final in any lane. A reorg that keeps it changes no transfer that had ended by then.
	Final   [len(protocol.Sides)]transfer.Block
	ledgers trackedLedgers
}

// Branches returns the ledgers as of the last Advance.
func (t *Tracker) Branches(ctx context.Context) (Branches, error) {
	b := Branches{ledgers: t.ledgers()}
	for _, side := range protocol.Sides {
		v := b.ledgers[side].view
		if v == nil {
			return b, fmt.Errorf("%w until the nodes show a block of %s", reading.ErrCannotTell, t.client.Deployment.Name(side))
		}
		rule, err := v.Rule(ctx)
		if err != nil {
			return b, err
		}
		final, err := b.header(ctx, side, rule.FinalBlock(0, v.Head.Number))
		if b.Final[side] = (transfer.Block{Number: final.Number, Hash: final.Hash, Time: final.Time}); err != nil {
			return b, err
		}
	}
	return b, nil
}

// Reach reports whether each ledger's branch is as high as some block. Have cannot tell otherwise.
func (b *Branches) Reach(blocks [len(protocol.Sides)]transfer.Block) bool {
	return blocks[0].Number <= b.ledgers[0].view.Head.Number && blocks[1].Number <= b.ledgers[1].view.Head.Number
}

// Have reports whether each ledger's branch has some block. A zero block counts as there.
func (b *Branches) Have(ctx context.Context, blocks [len(protocol.Sides)]transfer.Block) (bool, error) {
	for _, side := range protocol.Sides {
		if blocks[side].Number == 0 {
			continue
		}
		if header, err := b.header(ctx, side, blocks[side].Number); err != nil || header.Hash != blocks[side].Hash {
			return false, err
		}
	}
	return true, nil
}

func (b *Branches) header(ctx context.Context, side protocol.Side, number uint64) (ethrpc.Header, error) {
	l := &b.ledgers[side]
	if number > l.view.Head.Number {
		return ethrpc.Header{}, fmt.Errorf("%w until the nodes show %s block %d", reading.ErrCannotTell, l.view.Title, number)
	}
	if i := slices.IndexFunc(l.heads, func(h ethrpc.Header) bool { return h.Number == number }); i >= 0 {
		return l.heads[i], nil
	}
	return l.view.Header(ctx, number)
}
