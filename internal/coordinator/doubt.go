package coordinator

import (
	"context"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/outbox"
)

// doubtAfter is longer than signers take to sign what is final.
const doubtAfter = 3 * time.Second

// doubt is the oldest final checkpoint that lacks a quorum, and since when it has.
type doubt struct {
	total uint64
	since time.Time
}

// questionSource turns to another node when the signers do not sign what ours shows. Either they are down, and
// the change costs one call, or the node lies and would hold us up for as long as it liked.
func (c *Courier) questionSource(ctx context.Context, mirror *outbox.Mirror, now time.Time) error {
	unsigned := c.ballot.firstUnsigned(c.status.Consumed(), mirror.At(mirror.Height()))
	if unsigned == 0 || unsigned != c.doubt.total {
		c.doubt = doubt{unsigned, now}
	}
	if c.options.SwitchSource == nil || now.Sub(c.doubt.since) < doubtAfter {
		return nil
	}
	c.doubt.since = now
	c.options.SwitchSource()

	// The follower would notice a difference too, but only with the next block.
	source := chain.Bridge{Ledger: c.options.Source, End: c.options.Route.Source}
	head, err := source.Ledger.Head(ctx)
	if err != nil || head.Number != mirror.Height() {
		return err
	}
	tip, err := source.Outbox(ctx, head.Hash)
	if err == nil && tip != mirror.Tip() {
		c.options.Log.Warn("two nodes disagree about the outbox; reading it afresh", "block", head.Number)
		c.follower, c.ballot.slots = outbox.NewFollower(source), nil
	}
	return err
}
