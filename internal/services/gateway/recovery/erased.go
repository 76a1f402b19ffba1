package recovery

import (
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// requeueErased queues the instant payments again whose batch a reorg has dropped since the database was copied, and that then ran without
// them. Such a batch has its old link, which is the given one or an earlier one. It may be repeated.
func (l *ledger) requeueErased(ctx context.Context, known client.ChainEnd) error {
	if l.side != protocol.Brindle {
		return nil
	}
	err := l.readErased(ctx, known)
	if lacksLogs(err) || errors.Is(err, ethrpc.ErrNotFound) {
		l.say("WARNING: the nodes no longer show the database's last instant payments, so those are taken to stand: %v", err)
		return nil
	}
	return err
}

func (l *ledger) readErased(ctx context.Context, known client.ChainEnd) error {
	moved, after, err := l.listMoved(ctx)
	if err != nil || len(moved) == 0 {
		return err
	}
	for links, err := range l.Client.LinksBack(ctx, l.side, l.Key.Address(), known) {
		unpaid := map[int64][]int64{}
		for i := 0; i < len(links) && err == nil; i++ {
			if number, hasMoved := moved[links[i].Hash]; hasMoved {
				unpaid[number], err = l.unpaid(ctx, number, links[i].Payments)
				delete(moved, links[i].Hash)
			}
		}
		if err == nil {
			err = l.save(ctx, l.at, nil, unpaid)
		}
		if err != nil || len(moved) == 0 || links[len(links)-1].Previous.Block <= after {
			return err
		}
	}
	return nil
}

// listMoved returns the last carried batches of instant payments that were seen in blocks which the ledger no longer has, and a block before them.
func (l *ledger) listMoved(ctx context.Context) (moved map[client.LinkHash]int64, after uint64, _ error) {
	var failure error
	moved = map[client.LinkHash]int64{}
	err := l.Store.WalkLastInstant(ctx, func(b store.Batch) bool {
		i := slices.IndexFunc(b.Members, func(m store.Member) bool { return m.Progress.Source != payments.Tx{} })
		if i < 0 {
			return true
		}
		var stands bool
		if stands, failure = l.Client.HasBlock(ctx, l.side, b.Members[i].Progress.AsOf.Block(l.side)); stands || failure != nil {
			return false
		}
		moved[b.Link.Hash()], after = b.Number, b.After
		return true
	})
	return moved, after, errors.Join(err, failure)
}
