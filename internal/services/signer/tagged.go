package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// tagFollower is the state of a signer whose source is final by a tag.
type tagFollower struct {
	*bridge.TaggedOutbox
	head common.Hash // the last that was recorded
	// confirmed is the newest block that has its confirmations at that head.
	confirmed uint64
}

// followTag is follow for a source that is final by a tag. Every lane is final at the same block, so the window is cut down
// to that one block. The record and the lane checkpoints then see only final blocks, and no reorg above the tag reaches them.
func (a *Attester) followTag(ctx context.Context, head ethrpc.Header) error {
	if head.Hash != a.tagged.head {
		status, err := a.window.source.Status(ctx, head.Hash)
		if err == nil && status.Tag() == protocol.NoTag {
			a.tagged, err = nil, errors.New("the contract's finality tag is gone, although it cannot change")
			a.window.clear()
		}
		if err != nil {
			return redactedError{a.sourceName() + " has not given the state of its newest block", err}
		}
		a.tagged.Record(head, status)
		a.tagged.head, a.tagged.confirmed = head.Hash, status.Depth().FinalBlock(0, head.Number)
	}

	err := a.tagged.Advance(ctx)
	final, found := a.tagged.Final()
	isSearching := errors.Is(err, bridge.ErrSearching)
	if a.moreToSign = isSearching; err != nil && (!isSearching || !found) {
		return redactedError{a.sourceName() + " has not given the outbox at the block that its tag makes final", err}
	}
	// SECURITY: protocol.MaxLead goes by the head, which gives the final block its confirmations.
	if final.Number > a.tagged.confirmed {
		return errors.New(a.sourceName() + " went back to an earlier block while its logs were being read")
	}
	a.window.pin(final, head.Time)
	a.epoch.allowed = nil
	err = a.checkAndSign(ctx)
	if allowed := a.epoch.allowed; allowed != nil && err != nil {
		a.publish(err)
		return cmp.Or(a.signSharedBlocks(ctx, min(allowed.height, final.Number), allowed.final), err)
	} else if err != nil {
		return err
	}
	a.height = head.Number
	a.publish(nil)
	return a.signSharedBlocks(ctx, final.Number, final.Sent())
}

// signSharedBlocks signs the outbox at a few blocks before the final one. Each node reports the tag at its own moment and
// may skip values, so without these no three signers might ever sign the same block. The oldest, which most signers share,
// come first.
func (a *Attester) signSharedBlocks(ctx context.Context, height uint64, final protocol.Checkpoint) error {
	blocks, done := protocol.SharedBlocks(height), a.epoch.sharedBlocks
	maps.DeleteFunc(done, func(number uint64, _ protocol.Checkpoint) bool { return !slices.Contains(blocks, number) })
	done[height] = final
	blocks = slices.DeleteFunc(blocks, func(number uint64) bool {
		_, isDone := done[number]
		return isDone || number < a.route.Source.DeployedAt
	})
	if final.Within(a.settlement.cursors) {
		return nil // Nothing is waiting. If a reorg moves the cursors back, the blocks are signed then.
	}
	defer a.dropHeights(final)
	for _, number := range blocks[:min(len(blocks), maxRounds)] {
		outbox, err := a.tagged.Older(ctx, number)
		if errors.Is(err, bridge.ErrSearching) || (err == nil && outbox.Number > height) {
			a.moreToSign = true
			return nil
		}
		if err != nil {
			return redactedError{a.sourceName() + " has not given the outbox at an older final block", err}
		}
		if err := a.signHeights(final, outbox.Sent()); err != nil {
			return err
		}
		done[outbox.Number], a.moreToSign = outbox.Sent(), a.moreToSign || outbox.Number != number
	}
	a.moreToSign = a.moreToSign || len(blocks) > maxRounds // Not after an error, which the next step would only repeat.
	return nil
}

// settleByTag is the end of settle for a destination that is final by a tag, where the node has no state. The head says
// when the last repair was, which gives the epoch. No delivery counts as settled, which only means that more is served.
func (a *Attester) settleByTag(ctx context.Context, next *settlement, status bridge.Status, head ethrpc.Header) error {
	if status.Epoch > 0 {
		// SECURITY: the tag of another branch makes no repair final, and a new epoch ends a halt.
		onBranch, since := a.destination, status.RepairedAt
		if latest := a.latest.Load(); latest != nil && latest.epoch == status.Epoch {
			since = math.MaxUint64 // It has been shown to be final.
		}
		onBranch.RPC = a.ancestry.TagsOn(onBranch.RPC, head, since)
		rule, err := onBranch.Finality(ctx, status, head.Number)
		if err != nil {
			return err
		}
		if status.RepairedAt > rule.FinalBlock(0, head.Number) {
			return fmt.Errorf("the repair in block %d is not final yet", status.RepairedAt)
		}
	}
	next.epoch = status.Epoch
	a.latest.Store(next)
	return nil
}
