package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/fills"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/protocol"
)

const (
	batchesPerPage = 32
	reportEvery    = 10 * time.Second
)

var errOtherSender = errors.New("a gateway on another database is sending with this key; stop it, and run this command again")

// ledger is the recovery of the treasury's chain on one side.
type ledger struct {
	Config
	side protocol.Side
	name string
	say  func(format string, args ...any)

	at    store.Recovery // as it is stored
	cutAt time.Time      // by which its cut was final
	// unsettled has the numbers of the database's batches that may or may not have run.
	unsettled map[reading.LinkHash]int64
	after     uint64 // a block up to which none of them had run
	requeued  int
}

func (l *ledger) recover(ctx context.Context) error {
	for _, step := range []func(context.Context) error{l.cut, l.listUnsettled, l.readBack, l.requeueUnsettled} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	l.say("%s: found %d payments, of %s in all, that the database did not know were made. Queued %d again that were sealed and never made.",
		l.name, l.at.Found, l.at.Amount, l.requeued)
	return nil
}

// SECURITY: until the cut is final, a mempool, a frozen replica or a reorg can still bring a batch that the database lacks.
func (l *ledger) cut(ctx context.Context) (err error) {
	if l.at, err = l.Store.Recovery(ctx, l.side); err != nil {
		return err
	}
	if l.at != (store.Recovery{}) {
		if err := l.checkCut(ctx); !errors.Is(err, errOtherSender) {
			l.say("%s: carrying on with the recovery that began in block %d.", l.name, l.at.Cut.Block)
			return err
		}
	}
	l.say("%s: sending a transaction that shuts out all earlier batches, and waiting until it is final.", l.name)
	cut, err := l.Client.CutChain(ctx, l.Key, l.side)
	if err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	return l.save(ctx, store.Recovery{Cut: cut, Next: cut}, nil, nil)
}

func (l *ledger) checkCut(ctx context.Context) error {
	last, err := l.Client.LastLink(ctx, l.side, l.Key.Address())
	if err == nil && last != l.at.Cut {
		err = fmt.Errorf("%s block %d has a new batch: %w", l.name, last.Block, errOtherSender)
	}
	return err
}

// noteEnds moves the cut to links that log what the recovery has cancelled, which would otherwise not outlive the database.
func (l *ledger) noteEnds(ctx context.Context) error {
	for after := int64(0); ; {
		notes, last, err := l.Store.UnnotedEnds(ctx, after)
		if err != nil || len(notes) == 0 {
			return err
		}
		l.say("%s: logging the cancelled payments, and waiting until that is final.", l.name)
		if err := l.moveCut(ctx, notes...); err != nil {
			return err
		}
		after = last
	}
}

// moveCut adds a link after the cut, and waits until it is final.
func (l *ledger) moveCut(ctx context.Context, notes ...byte) (err error) {
	if err := l.checkCut(ctx); err != nil {
		return err
	}
	to := l.at
	if to.Cut, err = l.Client.CutChain(ctx, l.Key, l.side, notes...); err != nil {
		return fmt.Errorf("%s: %w", l.name, err)
	}
	return l.save(ctx, to, nil, nil)
}

func (l *ledger) listUnsettled(ctx context.Context) error {
	l.cutAt = cmp.Or(l.cutAt, time.Now())
	l.unsettled, l.after = map[reading.LinkHash]int64{}, l.at.Cut.Block
	return l.eachLinked(ctx, func(batch store.Batch) {
		if !batch.IsCarried {
			l.unsettled[batch.Link.Hash()], l.after = batch.Number, min(l.after, batch.After)
		}
	})
}

// eachLinked visits the open batches of the ledger's chain.
func (l *ledger) eachLinked(ctx context.Context, visit func(store.Batch)) error {
	for number := int64(0); ; {
		page, err := l.Store.OpenBatches(ctx, number, batchesPerPage)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, batch := range page {
			if number = batch.Number; batch.Queue.Source() == l.side && batch.Link != (reading.Link{}) {
				visit(batch)
			}
		}
	}
}

// readBack reads to the last link that the database has, or else to the first of all.
// It commits a page of links at a time, so that it needs little memory and keeps its progress.
func (l *ledger) readBack(ctx context.Context) error {
	reported := time.Now()
	for links, err := range l.Client.LinksBack(ctx, l.side, l.Key.Address(), l.at.Next) {
		if err == nil {
			err = l.take(ctx, links)
		}
		if err != nil || l.at.Next == (reading.ChainEnd{}) {
			return err
		}
		oldest := links[len(links)-1]
		if time.Since(reported) >= reportEvery {
			l.say("%s: read back to block %d (%s), and found %d payments so far.", l.name, oldest.Block, oldest.Since.UTC().Format(time.RFC3339), l.at.Found)
			reported = time.Now()
		}
	}
	return nil
}

// take stores what the database lacks of some links, which are newest first.
func (l *ledger) take(ctx context.Context, links []reading.LoggedLink) (err error) {
	var found []store.Found
	var lost []reading.LoggedLink
	to, unpaid := l.at, map[int64][]int64{}
	for _, link := range links {
		if number, isUnsettled := l.unsettled[link.Hash]; isUnsettled {
			if unpaid[number], err = l.unpaid(ctx, number, link.Payments); err != nil {
				return err
			}
			delete(l.unsettled, link.Hash)
		} else if !to.IsKnown {
			lost = append(lost, link)
			for _, payment := range link.Payments {
				found, to.Found, to.Amount = append(found, store.FoundOf(l.side, payment)), to.Found+1, to.Amount+payment.Amount
			}
		}
		if to.Next = link.Previous; !to.IsKnown { // The first link is the cut, which no database knows.
			if to.IsKnown, err = l.joins(ctx, link.Previous); err != nil {
				return err
			}
		}
	}
	// SECURITY: a batch that the chain names has run, even if a deep reorg has moved it to before the block at which it was planned.
	if _, hasRun := l.unsettled[to.Next.Hash]; to.IsKnown && !hasRun && (len(l.unsettled) == 0 || to.Next.Block <= l.after) {
		to.Next = reading.ChainEnd{}
	}
	if err := l.Store.SaveNotes(ctx, lost); err != nil {
		return err
	}
	return l.save(ctx, to, found, unpaid)
}

// joins reports whether the database knows a link. Where the ledger's chain joins the database's, it takes all of the database's
// later batches for unsettled, whatever the database says of them.
func (l *ledger) joins(ctx context.Context, link reading.ChainEnd) (bool, error) {
	if isKnown, err := l.Store.KnowsLink(ctx, l.side, link.Hash); err != nil || !isKnown {
		return false, err
	}
	if err := l.Store.Rewind(ctx, l.side, link.Hash); err != nil {
		return false, err
	}
	return true, l.listUnsettled(ctx)
}

// requeueUnsettled deals with the batches that readBack has not met. They have not run, and now never can.
func (l *ledger) requeueUnsettled(ctx context.Context) error {
	for _, number := range l.unsettled {
		if err := l.Store.ShutOut(ctx, number); err != nil {
			return err
		}
		seqs, err := l.unpaid(ctx, number, nil)
		if err == nil {
			err = l.save(ctx, l.at, nil, map[int64][]int64{number: seqs})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unpaid returns the members of a batch that are not among some payments, except those that are in doubt and have yet to end.
// The store queues them again, or notes them as orphans if they have ended.
func (l *ledger) unpaid(ctx context.Context, number int64, paid []reading.TaggedPayment) ([]int64, error) {
	batch, err := l.Store.Batch(ctx, number)
	if err == nil && batch.Queue != store.Instant && len(missingFrom(paid, batch)) > 0 {
		if _, err = treasury.DoubtOrphans(ctx, l.Client, l.Store, l.side, l.Key.Address(), batch.After); err == nil {
			err = l.endFilled(ctx, number, missingFrom(paid, batch))
		}
		if err == nil {
			batch, err = l.Store.Batch(ctx, number)
		}
	}
	seqs := missingFrom(paid, batch)
	l.requeued += len(seqs)
	for i := range batch.Members {
		if m := &batch.Members[i]; m.Progress.Status.Ended() && !slices.ContainsFunc(paid, func(p reading.TaggedPayment) bool { return p.Ref == m.Ref }) {
			seqs = append(seqs, m.Seq)
		}
	}
	return seqs, err
}

// endFilled waits until the destination shows which of some unpaid members were filled, and ends those.
func (l *ledger) endFilled(ctx context.Context, number int64, unpaid []int64) error {
	for isSaid := false; ; isSaid = true {
		err := fills.End(ctx, l.Client, l.Store, number, unpaid, l.cutAt)
		if !errors.Is(err, sending.ErrFillUndecided) {
			return err
		} else if !isSaid {
			l.say("%s: waiting until the destination's final blocks show whether fillers have paid what was never made.", l.name)
		}
		if !service.Sleep(ctx, time.Second) {
			return err
		}
	}
}

func missingFrom(paid []reading.TaggedPayment, batch store.Batch) (seqs []int64) {
	isPaid := make(map[common.Hash]bool, len(paid))
	for _, payment := range paid {
		isPaid[payment.Ref] = true
	}
	for i := range batch.Members {
		if m := &batch.Members[i]; !isPaid[m.Ref] && m.IsFollowed() {
			seqs = append(seqs, m.Seq)
		}
	}
	return seqs
}

func (l *ledger) save(ctx context.Context, to store.Recovery, found []store.Found, unpaid map[int64][]int64) error {
	err := l.Store.SaveRecovery(ctx, l.side, l.at, to, found, unpaid)
	if err == nil {
		l.at = to
	}
	return err
}
