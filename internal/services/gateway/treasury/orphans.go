package treasury

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/fills"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

var forRepair = payments.Reason{
	Code:    payment.CannotSend,
	Message: "Its batch ran without it. It is sent again once both ledgers can be read and show that it was neither filled nor delivered, which may take a repair of the bridge.",
}

// DoubtOrphans puts the payments in doubt that may have been delivered, dropped by a reorg, and let stand by a repair since some block. It returns the block of
// the last such repair, or 0. While a repair is due it returns following.ErrUnrepaired.
func DoubtOrphans(ctx context.Context, nodes *sending.Client, db *store.Store, side protocol.Side, sender common.Address, after uint64) (uint64, error) {
	orphans, err := nodes.Orphans(ctx, side, sender, after)
	if err != nil || len(orphans.List) == 0 {
		return orphans.RepairedAt, err
	}
	first, err := db.FirstUnsettled(ctx, side, orphans.End.Hash)
	if err != nil || first.Number == 0 {
		return orphans.RepairedAt, err
	}
	isPaid, err := nodes.PaidByLinks(ctx, side, sender, first.After, orphans.End)
	if err != nil {
		return 0, err
	}
	return orphans.RepairedAt, db.DoubtOrphans(ctx, side, first.Number, isPaid, orphans)
}

func (c *carrier) doubtOrphans(ctx context.Context, after uint64) (repairedAt uint64, _ error) {
	return DoubtOrphans(ctx, c.config.Client, c.config.Store, c.side, c.config.Key.Address(), after)
}

// delivered is a batch's sending.LinkedBatch.Delivered. It takes in each repair once.
func (c *carrier) delivered(ctx context.Context, number int64, after, repairedAt uint64) (map[common.Hash]bool, error) {
	if c.repairedAt.Load() != repairedAt {
		taken, err := c.doubtOrphans(ctx, after)
		if err != nil {
			return nil, err
		}
		c.repairedAt.Store(taken)
	}
	now, err := c.config.Store.Batch(ctx, number)
	isDelivered := map[common.Hash]bool{}
	for i := range now.Members {
		isDelivered[now.Members[i].Ref] = now.Members[i].WasDelivered() || now.Members[i].IsDoubted()
	}
	return isDelivered, err
}

// release calls done for a batch that ran without some payments, once those are in doubt that a dropped copy of it may have delivered,
// and those have ended that a filler has paid.
//
// SECURITY: only a repair and the destination say which those are. The others go back to their queue.
func (c *carrier) release(term context.Context, number int64, after uint64, unpaid []int64, done func(unpaid []int64)) {
	waiting, stop := context.WithCancel(term)
	defer stop()
	since := time.Now()
	repeat(waiting, c.config.Log.With("task", "release", "ledger", c.config.Client.Deployment.Name(c.side)), checkEvery, func(ctx context.Context) error {
		_, err := c.doubtOrphans(ctx, after)
		if err == nil {
			err = fills.End(ctx, c.config.Client, c.config.Store, number, unpaid, since)
		}
		for _, seq := range unpaid {
			if err != nil {
				c.held.Store(seq, true)
			} else {
				c.held.Delete(seq)
			}
		}
		if err == nil {
			stop()
			done(unpaid)
		} else if errors.Is(err, sending.ErrFillUndecided) { // That only takes some blocks.
			return nil
		}
		return err
	})
}

// shutOutDropped uses up the links of the batches that the pause of an incident has caught, until ctx ends.
//
// SECURITY: a node may have kept a transaction that a reorg has dropped. After the resume it would be delivered a second time.
func (c *carrier) shutOutDropped(ctx context.Context) {
	repeat(ctx, c.config.Log.With("task", "incident", "ledger", c.config.Client.Deployment.Name(c.side)), checkEvery, func(ctx context.Context) error {
		if !c.chain.IsRefused() {
			return nil
		}
		first, err := c.config.Store.FirstUnsettled(ctx, c.side, c.chain.End())
		if err != nil || first.Number == 0 {
			return err
		}
		orphans, err := c.config.Client.Orphans(ctx, c.side, c.config.Key.Address(), first.After)
		if errors.Is(err, following.ErrUnrepaired) || len(orphans.List) > 0 {
			c.chain.GiveWay()
			return nil
		}
		return err
	})
}
