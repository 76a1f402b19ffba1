package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/fills"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Doubt is a payment that is in doubt, and what the ledgers show of it.
type Doubt struct {
	payments.Payment
	// Shown is its transfer as the ledgers have it now. The status is Sending if no block has it.
	Shown payments.Progress
	// Repeats has its other transfers, from batches that had run without it before the reorg.
	Repeats []payments.Progress
	// MayRun means that a transaction which the gateway has signed can still make it, or that it is an order which was given up and has not expired.
	MayRun bool
	// IsUntraced means that the gateway has no reference under which to look for it, so Shown says nothing.
	IsUntraced bool
	// Like has the transfers with its recipient and amount that a repair has let stand, and Unread says why that may not be all.
	Like   []following.Orphan
	Unread error
	// FillUndecided says why it is not known whether a filler has paid it, if no block has it.
	FillUndecided error
}

// Evidence puts what the ledgers show in words.
func (d *Doubt) Evidence() string {
	text := "in no block"
	if d.IsUntraced {
		text = "cannot tell, since the gateway has no record of its batches: look for it among the treasury's transfers to its recipient"
	}
	if d.FillUndecided != nil {
		return text + "; the destination does not say whether it was filled: " + d.FillUndecided.Error()
	} else if fill := d.Shown.Fill; fill.Final && d.Shown.Source == (payments.Tx{}) {
		return fmt.Sprintf("%s, but a filler has paid its recipient %s, in transaction %s", text, fill.Received, fill.Tx.Hash)
	} else if d.Shown.Status != payments.Sending {
		text = strings.TrimSpace(fmt.Sprintf("%s %s", d.Shown.Status, d.Shown.Reason.Code)) + ", from transaction " + d.Shown.Source.Hash.Hex()
		if d.Shown.Destination != (payments.Tx{}) {
			text += " to " + d.Shown.Destination.Hash.Hex()
		}
		for i := range d.Repeats {
			text += "; an earlier batch has sent it too, in transaction " + d.Repeats[i].Source.Hash.Hex()
		}
		return text
	} else if d.MayRun && d.Sponsored {
		text += ", but it has not expired"
	} else if d.MayRun {
		text += ", but its batch may still run"
	}
	const mostNamed = 10
	switch {
	case d.Speed == payments.Instant && !d.AsDeposit && len(d.Like) == 0 && d.Unread == nil:
	case d.Unread != nil:
		text += "; cannot tell whether it was delivered: " + d.Unread.Error()
	case len(d.Like) == 0:
		text += "; no repair has let a like transfer stand"
	default:
		text += fmt.Sprintf("; like transfers that a repair has let stand: %d, delivered in", len(d.Like))
		for _, o := range d.Like[:min(len(d.Like), mostNamed)] {
			text += " " + o.Tx.Hex()
		}
	}
	return text
}

// Doubts compares the database's ends with the ledgers, and then visits every payment that is in doubt.
func Doubts(ctx context.Context, config Config, visit func(*Doubt) error) error {
	return config.eachDoubted(ctx, func(_ store.Batch, doubts []Doubt) (err error) {
		for i := 0; i < len(doubts) && err == nil; i++ {
			err = visit(&doubts[i])
		}
		return err
	})
}

var errRepairUnknown = errors.New("the nodes do not show whether a repair is due")

// mayBeUnrepaired reports whether a repair that is still to come may let the payment stand.
func (d *Doubt) mayBeUnrepaired() bool {
	return errors.Is(d.Unread, following.ErrUnrepaired) || errors.Is(d.Unread, errRepairUnknown)
}

// evidence is what one ledger shows of all doubts.
type evidence struct {
	orphans store.PaidOrphans
	unread  error
	// undecided is the number of the first batch that the treasury's chain has not passed in a final block, or 0 if that is unknown.
	undecided int64
	// finalTime is that of the newest block that is final in any lane.
	finalTime uint64
}

func (c Config) readEvidence(ctx context.Context, side protocol.Side) (e evidence, _ error) {
	ends, err := c.Client.ChainEnds(ctx, side, c.Key.Address())
	if err != nil {
		return e, err
	}
	orphans, unread := c.Client.OrphansSince(ctx, side, time.Time{})
	if _, due := c.Client.Orphans(ctx, side, c.Key.Address(), ends.Last.Block); errors.Is(due, following.ErrUnrepaired) { // Nobody may have paused yet.
		unread = due
	} else if due != nil {
		unread = fmt.Errorf("%w: %w", errRepairUnknown, due)
	}
	e.orphans, e.unread = store.PaidAmong(orphans), unread
	e.undecided, err = c.Store.BatchAfter(ctx, side, ends.Final[protocol.Lanes-1].Hash)
	return e, err
}

func (c Config) eachDoubted(ctx context.Context, visit func(store.Batch, []Doubt) error) (err error) {
	var of [len(protocol.Sides)]evidence
	for _, side := range protocol.Sides { // SECURITY: the chains are read first, so the tracker sees all that their final links have paid.
		if of[side], err = c.readEvidence(ctx, side); err != nil {
			return err
		}
	}
	tracker := c.Client.NewTracker()
	advance := func() error {
		return errors.Join(tracker.Advance(ctx, protocol.Ashgrove), tracker.Advance(ctx, protocol.Brindle))
	}
	if err := advance(); err != nil {
		return err
	}
	branches, err := tracker.Branches(ctx)
	if err != nil {
		return err
	}
	for side := range of {
		of[side].finalTime = branches.Final[side].Time
	}
	if err := errors.Join(dispatch.Recheck(ctx, c.Client, tracker, c.Store), dispatch.RecheckOnward(ctx, c.Client, tracker, c.Store)); err != nil {
		return fmt.Errorf("compare the payments' ends with the ledgers: %w", err)
	}
	for _, side := range protocol.Sides {
		if err := dispatch.DoubtLateOrphans(ctx, c.Client, tracker, c.Store, side); err != nil {
			return err
		}
	}
	for after := int64(0); ; {
		page, last, err := c.Store.Doubts(ctx, after)
		if after = last; err != nil || len(page) == 0 {
			return err
		}
		for some := range slices.Chunk(page, lookUpsAtOnce) { // After a recovery, each payment in doubt may have a batch of its own.
			if err := advance(); err != nil {
				return err
			}
			shown := make([]map[int64][]payments.Progress, len(some))
			var looks errgroup.Group
			for i := range some {
				looks.Go(func() (err error) {
					shown[i], err = look(ctx, tracker, some[i])
					return err
				})
			}
			err := looks.Wait()
			for i := 0; i < len(some) && err == nil; i++ {
				doubts := of[some[i].Queue.Source()].about(some[i], shown[i], &of[protocol.Ashgrove])
				if err = c.addFills(ctx, some[i].Batch, doubts); err == nil {
					err = visit(some[i].Batch, doubts)
				}
			}
			if err != nil {
				return err
			}
		}
	}
}

// addFills shows the fills of those fast members of a batch that no block has. A doubt is older than any fill that is on its way.
func (c Config) addFills(ctx context.Context, b store.Batch, doubts []Doubt) (err error) {
	var asked []fills.Lacking
	for i := range doubts {
		if d := &doubts[i]; d.Speed == payments.Fast && d.Shown.Status == payments.Sending {
			asked = append(asked, fills.Lacking{Seq: b.Members[i].Seq})
		}
	}
	if len(asked) == 0 {
		return nil
	}
	if b.Queue.IsSponsored() {
		seqs := make([]int64, len(asked))
		for i := range asked {
			seqs[i] = asked[i].Seq
		}
		stored, err := c.Store.Payments(ctx, seqs)
		if err != nil {
			return err
		}
		for i := range stored {
			asked[i] = fills.Lacking{Seq: stored[i].Seq, Order: stored[i].Request.Order}
		}
	}
	answers, err := fills.Ask(ctx, c.Client, c.Store, b.Number, asked)
	for i := range doubts {
		answer := answers[b.Members[i].Seq]
		if doubts[i].FillUndecided = answer.Undecided; answer.IsFilled() {
			doubts[i].Shown = answer.End
		}
	}
	return err
}

// look returns the transfers that the ledgers show for each member: under its reference, and under those that it had in earlier batches.
func look(ctx context.Context, tracker *following.Tracker, one store.Doubted) (map[int64][]payments.Progress, error) {
	copies := one.Batch
	copies.Members = nil
	for i := range one.Members {
		m := one.Members[i]
		if m.Ref != (common.Hash{}) { // A payment of the treasury that is in no batch may have none.
			copies.Members = append(copies.Members, m)
		}
		for _, r := range one.Returns[m.Seq] {
			if r.Ref != one.Members[i].Ref {
				m.Ref, m.Progress = r.Ref, payments.Progress{}
				copies.Members = append(copies.Members, m)
			}
		}
	}
	found, err := dispatch.Look(ctx, tracker, copies)
	bySeq := map[int64][]payments.Progress{}
	for i := range found {
		if seq := copies.Members[i].Seq; found[i].Status != payments.Sending {
			bySeq[seq] = append(bySeq[seq], found[i])
		}
	}
	return bySeq, err
}

func (e *evidence) about(one store.Doubted, shown map[int64][]payments.Progress, home *evidence) []Doubt {
	// A batch without a link was sealed after a cut, which has shut out whatever was signed for its payments.
	mayRun := e.undecided == 0 || one.Link != reading.Link{} && (e.undecided <= one.Number || !one.IsCarried)
	doubts := make([]Doubt, len(one.Members))
	for i := range doubts {
		d := &doubts[i]
		d.Payment, d.Shown, d.MayRun = one.Payments[i], payments.Progress{Status: payments.Sending}, mayRun && !one.Payments[i].Sponsored
		seq := one.Members[i].Seq
		if found := shown[seq]; len(found) > 0 {
			d.Shown, d.Repeats = found[0], found[1:]
		}
		d.IsUntraced = one.Number == store.NoBatch && one.Members[i].Ref == common.Hash{} && len(one.Returns[seq]) == 0
		if one.ValidBefore != nil {
			d.MayRun = e.finalTime < one.ValidBefore[i]
		} else if returns := one.Returns[seq]; len(returns) > 0 {
			d.MayRun = d.MayRun || e.undecided <= returns[0].Batch
		}
		if one.Queue != store.Instant {
			d.Like, d.Unread = e.orphans.Like(one.Queue, &one.Members[i]), e.unread
		} else if one.Members[i].Ref == (common.Hash{}) { // The database has lost whether it went as a deposit.
			d.Like, d.Unread = home.orphans.Like(store.Deposits, &one.Members[i]), home.unread
		}
	}
	return doubts
}

// checkEnds leaves a checkpoint after the cuts, by which a reorg that drops them is noticed.
func (c Config) checkEnds(ctx context.Context) error {
	tracker := c.Client.NewTracker()
	unread := errors.Join(tracker.Advance(ctx, protocol.Ashgrove), tracker.Advance(ctx, protocol.Brindle)) // A ledger that has halted since its cut still has a view.
	if err := dispatch.Recheck(ctx, c.Client, tracker, c.Store); err != nil {
		return errors.Join(unread, err)
	}
	return nil
}
