package monitor

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// recordHead keeps the head's outbox for when the tag reaches it, if the ledger is final by a tag.
func (f *follower) recordHead() {
	if f.status.Tag() == protocol.NoTag {
		f.tagged = nil
		return
	}
	if f.tagged == nil {
		f.tagged = f.TaggedOutbox()
	}
	f.tagged.Record(f.head, f.status)
	f.useTag()
}

// readTag follows the tag, which can move without a new head. It may run alongside anything but useTag.
// SECURITY: the heads are checked whether or not this succeeds, so a tag that cannot be read hides no forgery.
func (f *follower) readTag(ctx context.Context) error {
	if f.tagged == nil {
		return nil
	}
	if err := f.tagged.Advance(ctx); err != nil && !errors.Is(err, bridge.ErrSearching) {
		return fmt.Errorf("follow the finality tag of %s: %w", f.side, err)
	}
	return nil
}

// useTag makes the tagged block's outbox the final one, and reports whether that changed anything. Until the tagged block
// has been read, no entry counts as final.
func (f *follower) useTag() (moved bool) {
	if f.tagged == nil {
		return false
	}
	final, found := f.tagged.Final()
	f.outbox.Tagged = true
	for lane, tally := range final.Lanes {
		if !found || final.Number > f.head.Number {
			tally = bridge.Tally{Value: new(big.Int)}
		}
		moved = moved || f.outbox.Final[lane].Position != tally.Position
		f.outbox.Final[lane] = judge.Tally(tally)
	}
	return moved
}

// settledHeight returns the newest block that is final for every lane, by the tag too if there is one.
func (f *follower) settledHeight() uint64 {
	if f.status.Tag() == protocol.NoTag {
		return f.finalHeight()
	}
	if f.tagged == nil {
		return 0
	}
	final, _ := f.tagged.Final()
	return min(final.Number, f.finalHeight())
}

// addTaggedGift holds on to a state that shows a gift, and adds the gift once the tag has reached that state's block. By
// then the node no longer has the state.
func (f *follower) addTaggedGift(ctx context.Context) {
	if f.gifted == nil {
		f.gifted = new(f.state)
	}
	if f.settledHeight() < f.gifted.Block.Number {
		return
	}
	isFinal, err := f.isCanonical(ctx, f.gifted.Block.Number, f.gifted.Block.Hash)
	if err != nil {
		return
	}
	if isFinal {
		f.bookmark.Baseline.AddGift(*f.gifted)
	}
	f.gifted = nil
}
