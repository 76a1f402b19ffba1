package monitor

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

type headStatus struct {
	head   ethrpc.Header
	status bridge.Status
}

// recordHead keeps the head's outbox for when the tag reaches it, if the ledger is final by a tag.
func (f *follower) recordHead() {
	if f.status.Tag() == protocol.NoTag {
		f.tagged, f.unrecorded, f.atTag = nil, nil, bridge.OutboxAt{}
		return
	}
	if f.tagged == nil {
		f.tagged = f.TaggedOutbox()
	}
	f.unrecorded = append(f.unrecorded, headStatus{f.head, f.status})
	f.useTag()
}

// tagErrand follows the tag, which can move without a new head.
// SECURITY: the heads are checked whether or not this succeeds, so a tag that cannot be read hides no forgery.
func (m *Monitor) tagErrand(w *watcher) errand {
	tagged := w.tagged
	if tagged == nil {
		w.tagErr = nil
		return nil
	}
	for _, at := range w.unrecorded {
		tagged.Record(at.head, at.status)
	}
	w.unrecorded = nil
	return func(ctx context.Context) func(time.Time) {
		err := tagged.Advance(ctx)
		return func(time.Time) {
			if w.tagged != tagged {
				return
			}
			if w.tagErr = nil; err != nil && !errors.Is(err, bridge.ErrSearching) {
				w.tagErr = fmt.Errorf("follow the finality tag of %s: %w", w.side, err)
			}
			if w.atTag, _ = tagged.Final(); w.useTag() {
				m.watchers[w.side.Other()].stale = true
			}
		}
	}
}

// useTag makes the tagged block's outbox the final one, and reports whether that changed anything. Until the tagged block
// has been read, no entry counts as final.
func (f *follower) useTag() (moved bool) {
	if f.tagged == nil {
		return false
	}
	f.outbox.Tagged = true
	for lane, tally := range f.atTag.Lanes {
		if tally.Value == nil || f.atTag.Number > f.head.Number {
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
	return min(f.atTag.Number, f.finalHeight())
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
