package dispatch

import (
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/transfer"
)

// RecheckOnward is Recheck for the last ledgers of onward payments. It leaves one that cannot be read for a later call, so that
// no route waits for another's ledger. Any program may call it.
func RecheckOnward(ctx context.Context, nodes *sending.Client, tracker *following.Tracker, db *store.Store) (failures error) {
	for _, route := range nodes.Network {
		if route.Name != nodes.Route.Name {
			view, err := standingView(ctx, tracker, db, route.Brindle.ChainID, false)
			if view != nil {
				err = db.NoteAnchorsStand(ctx, route.Brindle.ChainID)
			}
			failures = errors.Join(failures, err)
		}
	}
	for after := int64(0); ; {
		batches, last, err := db.Unanchored(ctx, after)
		if after = last; err != nil || last == 0 {
			return errors.Join(failures, err)
		}
		for _, batch := range batches {
			for len(batch.Members) > 0 {
				part, chainID := batch, batch.Members[0].LastChain
				part.Members = slices.DeleteFunc(slices.Clone(batch.Members), func(m store.Member) bool { return m.LastChain != chainID })
				batch.Members = slices.DeleteFunc(batch.Members, func(m store.Member) bool { return m.LastChain == chainID })
				failures = errors.Join(failures, anchorEnds(ctx, tracker, db, part, chainID))
			}
		}
	}
}

// standingView returns a view of a last ledger, once it has dropped the anchors that the view's branch lacks. That is nil if the
// ledger cannot be read, or if it has no anchor and is not needed.
func standingView(ctx context.Context, tracker *following.Tracker, db *store.Store, chainID uint64, isNeeded bool) (view *reading.View, _ error) {
	for {
		highest, err := db.HighestAnchor(ctx, chainID)
		if err != nil {
			return nil, err
		} else if view == nil && (isNeeded || highest.Number != 0) {
			view = tracker.LastLedger(ctx, chainID)
		}
		if view == nil || highest.Number == 0 {
			return view, nil
		} else if highest.Number > view.Head.Number { // Its nodes lag, or a reorg has left it shorter for now.
			return nil, nil
		}
		if stands, err := view.Follows(ctx, ethrpc.Header{Number: highest.Number, Hash: highest.Hash}); err != nil {
			return nil, err
		} else if stands {
			return view, nil
		} else if err := db.DropAnchors(ctx, chainID, highest.Number); err != nil {
			return nil, err
		}
	}
}

// anchorEnds compares the ends of a batch's members with their one last ledger. Each gets an anchor or a doubt, unless that ledger cannot tell yet.
func anchorEnds(ctx context.Context, tracker *following.Tracker, db *store.Store, batch store.Batch, chainID uint64) error {
	before, err := standingView(ctx, tracker, db, chainID, true)
	if before == nil {
		return err
	}
	shown, err := Look(ctx, tracker, batch)
	after := tracker.LastLedger(ctx, chainID)
	if err != nil || after == nil {
		return err
	}
	var standing []int64
	var erased []store.Report
	for i := range shown {
		seq, now, end := batch.Members[i].Seq, &shown[i], batch.Members[i].Progress
		switch hasArrived := end.Status == payments.Succeeded; {
		case now.Reason.Code == string(transfer.ForRoute), hasArrived && end.Destination.Block > min(before.Head.Number, after.Head.Number):
		case now.Destination == end.Destination:
			standing = append(standing, seq)
		case hasArrived || now.Destination != payments.Tx{}:
			erased = append(erased, store.Report{Seq: seq, Event: payment.Doubted{Why: payment.Erased, End: end}})
		}
	}
	if len(erased) > 0 {
		err = db.Record(ctx, batch.Number, erased)
	}
	if len(standing) > 0 {
		err = errors.Join(err, db.Anchor(ctx, standing, chainID, transfer.Block{Number: before.Head.Number, Hash: before.Head.Hash}))
	}
	return err
}

func (l *leader) recheckOnward(ctx context.Context) error {
	return RecheckOnward(ctx, l.options.Client, l.blocks.Tracker, l.options.Store)
}
