package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	recheckEvery = 2 * time.Second
	// checkpointsAtOnce is how many are compared with the ledgers between two commits.
	checkpointsAtOnce = 256
)

// errNewer means that some ends were seen at blocks which the branches have yet to reach.
var errNewer = errors.New("they are for the next check")

// Recheck puts each payment in doubt whose end the ledgers no longer show, however long ago it ended. Without a reorg that is deeper than
// a lane waits, it only compares the hashes of some blocks. It keeps its progress if it is interrupted, and any program may call it.
func Recheck(ctx context.Context, nodes *sending.Client, tracker *following.Tracker, db *store.Store) error {
	branches, err := tracker.Branches(ctx)
	if err != nil {
		return err
	}
	checked, err := lastStanding(ctx, &branches, db)
	for hasMore := true; hasMore && err == nil; {
		var page []store.Ends
		page, err = db.EndsAfter(ctx, checked.Event)
		for i := 0; i < len(page) && err == nil; i++ {
			if err = recheckEnds(ctx, tracker, &branches, db, page[i]); err == nil {
				err = cmp.Or(recheckBlockless(ctx, nodes, &branches, db, page[i]), recheckLeft(ctx, nodes, tracker, db, page[i].Left))
			}
			if err == nil {
				checked.Event = page[i].Event
			}
		}
		if hasMore = len(page) == store.EndsAtOnce; errors.Is(err, errNewer) {
			hasMore, err = false, nil
		}
		saving, cancel := afterStep(ctx)
		err = errors.Join(err, db.AddCheckpoint(saving, store.Checkpoint{Event: checked.Event, Blocks: branches.Final}))
		cancel()
	}
	return err
}

// DoubtLateOrphans puts the given-up orders of a ledger in doubt that are like a transfer which its last repair has let stand.
// It does nothing unless that repair is final and new. Any program may call it.
func DoubtLateOrphans(ctx context.Context, nodes *sending.Client, tracker *following.Tracker, db *store.Store, side protocol.Side) error {
	repair := store.Compared{Block: tracker.RepairedAt(side), At: time.Now()}
	if repair.Block == 0 || tracker.AwaitsFinalRepair(side) {
		return nil
	}
	last, err := db.Compared(ctx, side)
	if err != nil || last.Block == repair.Block {
		return err
	}
	for after := int64(0); ; {
		orders, err := db.GivenUpOrders(ctx, side, after)
		if err != nil {
			return err
		} else if len(orders) == 0 {
			return db.SaveCompared(ctx, side, repair)
		}
		since, err := db.FirstAccepted(ctx, orders)
		if err != nil {
			return err
		}
		orphans, err := nodes.OrphansSince(ctx, side, slices.MaxFunc([]time.Time{since, last.At}, time.Time.Compare))
		if errors.Is(err, following.ErrUnrepaired) { // The next repair is compared in its turn.
			return nil
		} else if err != nil {
			return fmt.Errorf("read what a repair has let stand: %w", err)
		}
		var alike []int64
		paid := store.PaidAmong(orphans)
		for i := range orders {
			if after = orders[i].Seq; len(paid.Like(orders[i].Queue, new(orders[i].AsMember()))) > 0 {
				alike = append(alike, after)
			}
		}
		if err := db.Record(ctx, store.NoBatch, store.Reports(alike, payment.Doubted{Why: payment.LikeLateOrphan})); err != nil {
			return err
		}
	}
}

// lastStanding returns the newest checkpoint whose blocks the ledgers have, or zero, and drops the later ones.
func lastStanding(ctx context.Context, branches *following.Branches, db *store.Store) (none store.Checkpoint, _ error) {
	for limit := 1; ; limit = checkpointsAtOnce {
		page, err := db.Checkpoints(ctx, limit)
		if len(page) < limit {
			page = append(page, none)
		}
		i, stands := -1, false
		for err == nil && !stands && i+1 < len(page) {
			i++
			stands, err = branches.Have(ctx, page[i].Blocks)
		}
		if err == nil && i > 0 {
			err = db.DropCheckpoints(ctx, page[i], page[0])
		}
		if err != nil {
			return none, err
		} else if stands {
			return page[i], nil
		}
	}
}

// recheckEnds asks the ledgers about those of some ends that were seen on a branch which a reorg has left.
func recheckEnds(ctx context.Context, tracker *following.Tracker, branches *following.Branches, db *store.Store, ends store.Ends) (err error) {
	stands := map[transfer.AsOf]bool{}
	for seq := range ends.BySeq {
		stands[ends.BySeq[seq].AsOf] = false
		for _, r := range ends.Returns[seq] {
			stands[r.AsOf] = false
		}
	}
	for asOf := range stands {
		blocks := [...]transfer.Block{asOf.Block(protocol.Ashgrove), asOf.Block(protocol.Brindle)}
		isPastFinal := blocks[0].Number > branches.Final[0].Number || blocks[1].Number > branches.Final[1].Number // A checkpoint would not vouch for it.
		if !branches.Reach(blocks) || ends.AreGivenUp() && isPastFinal {
			return errNewer
		} else if stands[asOf], err = branches.Have(ctx, blocks); err != nil {
			return err
		}
	}
	mayBeRevived := func(seq int64) bool { // by a batch that had run without it
		return slices.ContainsFunc(ends.Returns[seq], func(r store.Return) bool { return !stands[r.AsOf] })
	}
	if maps.DeleteFunc(ends.BySeq, func(seq int64, end payments.Progress) bool { return stands[end.AsOf] && !mayBeRevived(seq) }); len(ends.BySeq) == 0 {
		return nil
	} else if ends.AreGivenUp() { // Whatever the ledger shows now, it may yet pay them.
		return db.Record(ctx, store.NoBatch, store.Reports(slices.Sorted(maps.Keys(ends.BySeq)), payment.Doubted{Why: payment.Revived}))
	}
	batch, err := db.Batch(ctx, ends.Batch)
	if err != nil {
		return err
	}
	batch.Members = slices.DeleteFunc(batch.Members, func(m store.Member) bool { return ends.BySeq[m.Seq].Status == "" })
	shown, err := Look(ctx, tracker, batch)
	if err != nil {
		return err
	}
	var erased []store.Report
	var onward []int64
	for i := range shown {
		seq := batch.Members[i].Seq
		if end := ends.BySeq[seq]; !keepsEnd(&shown[i], &end) || mayBeRevived(seq) {
			erased = append(erased, store.Report{Seq: seq, Event: payment.Doubted{Why: payment.Erased, End: end}})
		} else if end.SecondLeg.Transfer.Valid() {
			onward = append(onward, seq)
		}
	}
	if len(onward) > 0 {
		err = db.Unanchor(ctx, onward)
	}
	if len(erased) > 0 && err == nil {
		err = db.Record(ctx, ends.Batch, erased)
	}
	return err
}

// keepsEnd reports whether a route's own two ledgers still show an end. What the last ledger of an onward payment shows, and
// whether that can be read at all, is for RecheckOnward to judge.
func keepsEnd(now, end *payments.Progress) bool {
	isUnread, hasArrived := now.Reason.Code == string(transfer.ForRoute), end.Status == payments.Succeeded && now.SecondLeg == end.SecondLeg
	if end.SecondLeg.Transfer.Valid() && (isUnread || hasArrived) {
		return now.Source == end.Source
	}
	return now.Status == end.Status && now.Source == end.Source && now.Destination == end.Destination
}

// recheckBlockless is recheckEnds for failures that have no block on record. It asks the ledger about each order, so a checkpoint vouches for those too.
func recheckBlockless(ctx context.Context, nodes *sending.Client, branches *following.Branches, db *store.Store, ends store.Ends) error {
	const lookUpsAtOnce = 16
	var looks errgroup.Group
	looks.SetLimit(lookUpsAtOnce)
	mayBePaid := make([]bool, len(ends.Orders))
	for i := range ends.Orders {
		looks.Go(func() (err error) {
			p := &ends.Orders[i]
			mayBePaid[i], err = nodes.MayPay(ctx, *p.Request.Order, branches.Final[p.Queue.Source()].Time)
			return err
		})
	}
	if err := looks.Wait(); errors.Is(err, reading.ErrCannotTell) {
		return errNewer
	} else if err != nil {
		return err
	}
	revived := ends.Revived
	for i := range ends.Orders {
		if mayBePaid[i] {
			revived = append(revived, ends.Orders[i].Seq)
		}
	}
	if len(revived) == 0 {
		return nil
	}
	return db.Record(ctx, store.NoBatch, store.Reports(revived, payment.Doubted{Why: payment.Revived}))
}

// recheckLeft asks whether a batch has paid after all what it gave back. Another payment can have had a member's reference since, but not its tag.
func recheckLeft(ctx context.Context, nodes *sending.Client, tracker *following.Tracker, db *store.Store, left store.Batch) error {
	if len(left.Members) == 0 {
		return nil
	}
	shown, err := Look(ctx, tracker, left)
	if err != nil {
		return err
	}
	var paid []store.Member
	for i := range shown {
		if shown[i].Status == payments.Sending {
			continue
		}
		tx, err := nodes.Ledgers[left.Queue.Source()].Nodes.Transaction(ctx, shown[i].Source.Hash)
		if errors.Is(err, ethrpc.ErrNotFound) || err == nil && bytes.Contains(tx.Data(), left.Members[i].Tag[:]) {
			paid = append(paid, left.Members[i])
		} else if err != nil {
			return err
		}
	}
	if len(paid) == 0 {
		return nil
	}
	return db.DoubtLeft(ctx, left.Number, paid)
}

// Look returns what the ledgers now show of each of a batch's members. One that is in no block is Sending.
func Look(ctx context.Context, tracker *following.Tracker, batch store.Batch) ([]payments.Progress, error) {
	batch.After = 0 // A deep reorg can move a batch to before the block at which it was planned.
	tracked, least := trackedOf(batch, batch.Members, nil)
	shown := make([]payments.Progress, len(tracked))
	_, err := tracker.Track(ctx, batch.Queue.Source(), least, tracked, nil, func(i int, t *transfer.Transfer) { shown[i] = payment.ProgressOf(t) })
	return shown, err
}

func (l *leader) recheck(ctx context.Context) error {
	failure := Recheck(ctx, l.options.Client, l.blocks.Tracker, l.options.Store)
	for _, side := range protocol.Sides {
		failure = errors.Join(failure, DoubtLateOrphans(ctx, l.options.Client, l.tracker, l.options.Store, side))
	}
	count, err := l.options.Store.CountDoubts(ctx)
	if err == nil {
		l.metrics.doubts.WithLabelValues().Set(float64(count))
		if count > l.doubts {
			l.options.Log.Error("payments are in doubt, and wait for you; `trestle gateway doubts` lists them", "count", count)
		}
		l.doubts = count
	}
	return errors.Join(failure, err)
}
