package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

// view is one direction at one pair of heads. It remembers what it reads, since the transfers of a batch
// mostly have the same answers.
type view struct {
	route               protocol.Route
	signers             []string
	feeds               feed.Reader
	source, destination *ledger

	sourceHead, head        chain.Header
	rules, destinationRules chain.Rules
	outbox, inbox           chain.Status // of the source and of the destination

	deliveries [protocol.Lanes]*delivery
	tallies    [protocol.Lanes]tally
	fronts     [protocol.Lanes]*chain.Queued
	reaches    [protocol.Lanes]*uint64
}

func (c *Client) look(ctx context.Context, direction protocol.Direction) (v *view, err error) {
	v = &view{route: c.deployment.Route(direction), signers: c.signers, feeds: c.feeds, source: c.source(direction), destination: c.destination(direction)}
	// The destination goes first, so that the source shows all that it has taken.
	if v.head, v.destinationRules, v.inbox, err = v.destination.state(ctx); err != nil {
		return nil, err
	}
	if v.sourceHead, v.rules, v.outbox, err = v.source.state(ctx); err != nil {
		return nil, err
	}
	return v, nil
}

func (v *view) flow() chain.Flow { return chain.Flow{Source: v.outbox, Destination: v.inbox} }

func (l *ledger) state(ctx context.Context) (head chain.Header, rules chain.Rules, status chain.Status, err error) {
	if head, err = l.head(ctx); err != nil {
		return head, rules, status, err
	}
	if rules, err = l.Rules(ctx, head.Hash); err == nil {
		status, err = l.Status(ctx, head.Hash)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", l.name, err)
	}
	return head, rules, status, err
}

// trace describes one crossing. For a deposit that was skipped, it also returns the Queued event of its refund.
func (v *view) trace(ctx context.Context, queued *types.Log) (t Transfer, refund *types.Log, err error) {
	entry, err := v.source.ParseQueued(queued)
	if err != nil {
		return t, nil, err
	}
	t = Transfer{
		Direction: v.route.Direction,
		ID:        ID{v.route.Direction, entry.Lane, entry.Before.Count + 1},
		Kind:      entry.Kind.String(), Sender: entry.Sender, Recipient: entry.Recipient, Amount: entry.Amount, Ref: entry.Ref,
		Source:     txAt(queued.TxHash, queued.BlockNumber, v.sourceHead, v.rules.Depths[entry.Lane]),
		Signatures: Progress{Need: uint64(v.inbox.Threshold)},
	}
	if entry.Kind == protocol.Deposit {
		t.Deadline = time.Unix(int64(entry.Detail), 0).UTC()
	}
	if t.ID.Number <= v.inbox.Cursors[entry.Lane].Count {
		refund, err = v.traceDelivery(ctx, &t, entry)
	} else {
		err = v.traceWait(ctx, &t, entry)
	}
	return t, refund, err
}

// traceWait gives the stage and the reason of an entry that the inbox has not reached.
func (v *view) traceWait(ctx context.Context, t *Transfer, entry chain.Queued) error {
	if v.inbox.Epoch > 0 {
		isVoid := chain.Endpoint.PackIsVoid(uint8(entry.Lane), t.ID.Number)
		if void, err := v.destination.flag(ctx, v.destination.contract, v.head, isVoid); void || err != nil {
			t.Stage = Voided
			return err
		}
	}
	return t.SetWait(v.inbox.Paused, func() uint64 { return v.signatures(ctx, t.ID) }, func() (Reason, error) { return v.obstacle(ctx, entry) })
}

// obstacle tells what keeps a signed entry from the inbox.
func (v *view) obstacle(ctx context.Context, entry chain.Queued) (Reason, error) {
	front, err := v.front(ctx, entry)
	if err != nil {
		return "", err
	}
	if front.Before != v.inbox.Consumed()[entry.Lane] {
		return ForRepair, nil
	}
	if v.route.Direction == protocol.Payouts {
		for _, question := range [][]byte{token.PackPaused(), token.PackIsBlacklisted(v.destination.contract)} {
			if stopped, err := v.destination.TokenFlag(ctx, v.head.Hash, question); stopped || err != nil {
				return ForToken, err
			}
		}
	}
	if v.reaches[entry.Lane] == nil {
		reach, err := v.flow().Reach(entry.Lane, v.amountsFrom(ctx, front))
		if err != nil {
			return "", fmt.Errorf("add up what is ahead in the lane: %w", err)
		}
		v.reaches[entry.Lane] = &reach
	}
	if entry.Before.Count >= *v.reaches[entry.Lane] {
		return ForCap, nil
	}
	return ForDelivery, nil
}

// amountsFrom yields the amounts of an entry and of all that follow it in its lane.
func (v *view) amountsFrom(ctx context.Context, first chain.Queued) iter.Seq2[protocol.Amount, error] {
	return func(yield func(protocol.Amount, error) bool) {
		for page, err := range chain.Pages(ctx, v.source.nodes, v.source.LaneFilter(first.Lane), first.Block, v.sourceHead.Number) {
			if err != nil {
				yield(0, err)
				return
			}
			for _, log := range page.Logs {
				entry, err := v.source.ParseQueued(&log)
				if (err != nil || entry.Before.Count >= first.Before.Count) && !yield(entry.Amount, err) {
					return
				}
			}
		}
	}
}

// front returns the first entry of an entry's lane that the inbox has not taken.
func (v *view) front(ctx context.Context, entry chain.Queued) (chain.Queued, error) {
	taken := v.inbox.Cursors[entry.Lane].Count
	switch {
	case v.fronts[entry.Lane] != nil:
		return *v.fronts[entry.Lane], nil
	case entry.Before.Count != taken:
		log, err := v.source.findEntry(ctx, entry.Lane, taken+1, entry.Block)
		if err != nil {
			return entry, fmt.Errorf("look at the front of the lane: %w", err)
		}
		if entry, err = v.source.ParseQueued(log); err != nil {
			return entry, err
		}
	}
	v.fronts[entry.Lane] = &entry
	return entry, nil
}

// txAt describes a transaction in a block, which a node may have shown before it showed that head.
func txAt(hash common.Hash, block uint64, head chain.Header, depth uint64) Tx {
	return Tx{Hash: hash, Block: block, Confirmations: progress(max(head.Number, block)-block+1, depth)}
}
