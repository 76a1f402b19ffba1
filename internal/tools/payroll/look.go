package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	rowsPerReview = 1_000
	readsAtOnce   = 2
)

// look brings the outcomes of some rows up to date. It waits for as long as the nodes need to answer.
func (r *Run) look(ctx context.Context, rows []*Row) error {
	reviews, reviewing := errgroup.WithContext(ctx)
	reviews.SetLimit(readsAtOnce)
	var mu sync.Mutex
	open, done := those(rows, func(row *Row) bool { return !row.hasEnded() }), 0
	for part := range slices.Chunk(open, rowsPerReview) {
		reviews.Go(func() error {
			var asOf transfer.AsOf
			err := r.patiently(reviewing, func() (err error) { asOf, err = r.review(reviewing, part, false); return err })
			mu.Lock()
			defer mu.Unlock()
			if done += len(part); err == nil {
				if r.AsOf = asOf; done%(100*rowsPerReview) == 0 {
					r.Say("looked up %d of %d rows", done, len(open))
				}
			}
			return err
		})
	}
	return cmp.Or(reviews.Wait(), ctx.Err())
}

// patiently repeats a read for as long as the nodes fail it.
func (r *Run) patiently(ctx context.Context, read func() error) error {
	for said := ""; ; service.Sleep(ctx, leastPause) {
		err := read()
		if err == nil || ctx.Err() != nil || errors.Is(err, client.ErrMoved) {
			return cmp.Or(ctx.Err(), err)
		}
		if err.Error() != said {
			said = err.Error()
			r.Say("still trying: %s", said)
		}
	}
}

// review asks the ledgers what each payer has done with some rows' references.
func (r *Run) review(ctx context.Context, rows []*Row, hasCaughtUp bool) (transfer.AsOf, error) {
	outcomes, asOf, err := r.outcomesFor(ctx, r.Payer, rows)
	if err != nil {
		return asOf, err
	}
	if err := r.addOpposite(ctx, rows, outcomes); err != nil {
		return asOf, err
	}
	for _, earlier := range r.earlier {
		theirs, _, err := r.outcomesFor(ctx, earlier, rows)
		if err != nil {
			return asOf, err
		}
		for i, other := range theirs {
			switch own := &outcomes[i]; {
			case own.isInstant && other.isInstant && own.Address == other.Address: // It shows in both of that account's directions.
			case other.Tx != common.Hash{} && own.Tx != common.Hash{}:
				own.Result, own.isFinal = Conflict, own.isFinal && other.isFinal
				own.Detail = fmt.Sprintf("its reference was paid by %s in transaction %s, and also by %s in %s", own.Payer, own.Tx, earlier, other.Tx)
			case other.Tx != common.Hash{}:
				*own = other
			}
		}
	}
	if err := r.addOthers(ctx, rows, outcomes); err != nil {
		return asOf, err
	}
	if hasAny, err := r.endVanished(ctx, rows, outcomes); err != nil {
		return asOf, err
	} else if hasAny && !hasCaughtUp { // Nodes that lag lack a payment too.
		if err := r.Bridge.CatchUp(ctx); err != nil {
			return asOf, err
		}
		return r.review(ctx, rows, true)
	}
	for i, row := range rows {
		switch {
		case row.Result == "" || outcomes[i].Result != Pending && outcomes[i].Result != Failed:
			row.Outcome = outcomes[i]
		case row.hasVanished(asOf):
			row.Outcome = vanished(r.Payer, "the gateway has sent it")
		case row.Payer != r.Payer || row.Result == Cancelled || row.isInstant || row.isUnguarded:
			// SECURITY: nobody agreed that this run would pay it, and the transaction that was undone can be included again.
			row.setAside("a reorg undid its cancellation or an earlier payment, which may yet come back")
		default:
			if row.Result != Pending { // One that is still pending keeps what its channel said.
				row.Outcome, row.mayBeSent = Outcome{Result: Pending, Payer: r.Payer}, true
			}
			if outcomes[i].Result == Failed {
				r.Channel.refused(row, outcomes[i].Detail)
			}
		}
	}
	r.noteDepartures(rows, asOf)
	return asOf, nil
}

// addOpposite looks for the unpaid rows among the payer's references of the other direction. Those of Brindle include
// its instant payments, each of which stands for a deposit.
func (r *Run) addOpposite(ctx context.Context, rows []*Row, outcomes []Outcome) error {
	var unpaid []*Row
	var places []int
	for i, row := range rows {
		if outcomes[i].Tx == (common.Hash{}) {
			unpaid, places = append(unpaid, row), append(places, i)
		}
	}
	if len(unpaid) == 0 || slices.Contains(r.earlier, r.Payer.opposite()) {
		return nil
	}
	others, _, err := r.outcomesFor(ctx, r.Payer.opposite(), unpaid)
	for i, other := range others {
		if other.isInstant {
			other.Payer = r.Payer
			outcomes[places[i]] = other
		} else if other.other != (Payer{}) && outcomes[places[i]].other == (Payer{}) {
			outcomes[places[i]] = Outcome{Result: Sent, Payer: r.Payer, Detail: other.Detail, other: other.other}
		} else {
			unpaid[i].isPaidOpposite = other.Tx != common.Hash{} && other.Result != Conflict
		}
	}
	return err
}

// outcomesFor also asks about each reference as the file spells it, since another program may have paid it uncleaned.
func (r *Run) outcomesFor(ctx context.Context, payer Payer, rows []*Row) ([]Outcome, transfer.AsOf, error) {
	orders := make([]client.Order, len(rows))
	var unclean []int
	for i, row := range rows {
		order := row.order(payer.Direction)
		orders[i] = order
		for _, order.Reference = range row.otherSpellings() {
			orders, unclean = append(orders, order), append(unclean, i)
		}
	}
	bridge := r.Bridge
	if payer.Direction != r.Payer.Direction { // No other route's destination may delay a payroll of deposits.
		bridge = bridge.Skipping(sending.SkipUntied)
	}
	review, err := bridge.Review(ctx, payer.Address, orders)
	if err != nil {
		return nil, review.AsOf, err
	}
	outcomes := make([]Outcome, len(rows))
	for i, row := range rows {
		outcomes[i] = r.outcomeOf(row, payer, review, i)
	}
	for n, i := range unclean {
		raw := r.outcomeOf(rows[i], payer, review, len(rows)+n)
		if outcomes[i].Tx == (common.Hash{}) && raw.Tx != (common.Hash{}) || outcomes[i].Result == Pending && raw.Result == Cancelled && payer == r.Payer {
			outcomes[i] = raw
		}
	}
	return outcomes, review.AsOf, nil
}

func (r *Run) outcomeOf(row *Row, payer Payer, review client.Review, order int) Outcome {
	verdict, sent := review.Verdicts[order], review.Transfers[order]
	use := verdict.Use
	switch {
	case verdict.Err == nil:
		return Outcome{Result: Pending, Payer: payer}
	case verdict.Obstacle == sending.RowPaid:
		other := Payer{verdict.Payer.Account, payer.Direction, payer.Route}
		return Outcome{Result: Sent, Payer: payer, Detail: verdict.Err.Error(), other: other}
	case use == nil:
		return Outcome{Result: Failed, Payer: payer, Detail: verdict.Err.Error()}
	case use.Payment == nil:
		return Outcome{Result: Cancelled, Payer: payer, Detail: "its reference is cancelled, so this account will never pay it, though one that has taken the file over may", isFinal: use.Final}
	}
	paid := use.Payment
	outcome := Outcome{Result: Sent, Payer: payer, Tx: paid.Tx, block: paid.Block, isFinal: use.Final, isInstant: paid.Instant}
	switch {
	case !paid.Pays(reading.Due{To: row.Recipient, Amount: row.Amount, IsNet: true}):
		outcome.Result, outcome.Detail = Conflict, use.String()+"; restore or delete the row, and pay any difference as a row of its own"
		if sent != nil {
			result, _ := resultOf(sent)
			outcome.isReturned = result == Refunded
		}
	case !use.Final:
	case paid.Instant:
		outcome.Result, outcome.Detail = Paid, "it was paid on "+r.Bridge.Config().Deployment.Name(protocol.Brindle)+", without crossing the bridge"
	case sent == nil:
		outcome.Result, outcome.Detail = Unknown, "it "+client.ErrVersion1.Error()
	default:
		if outcome.Result, outcome.Detail = resultOf(sent); !sent.Version1 { // This bridge uses version 1's IDs again.
			outcome.Transfer = sent.ID
		}
		if outcome.Result == Refunded {
			outcome.Detail += fmt.Sprintf("; to pay it again, change its reference to %q, which every copy of the file pays once", retryOf(row.Reference))
		}
		outcome.noteLoss(row.Amount, sent.PaidOut)
	}
	return outcome
}

// noteLoss says what a wind-down has left of a row that has ended.
func (o *Outcome) noteLoss(amount protocol.Amount, paidOut *protocol.Amount) {
	if paidOut == nil || *paidOut >= amount {
		return
	}
	loss := fmt.Sprintf("the bridge is winding down, so only %s of %s arrived", *paidOut, amount)
	if o.Result == Paid {
		o.Result, o.Detail, o.PaidOut = Reduced, loss, paidOut
	}
	if o.Result == Refunded {
		o.Detail, o.PaidOut = o.Detail+"; "+loss, paidOut
	}
}

func resultOf(t *transfer.Transfer) (_ Result, detail string) {
	switch {
	case !t.Ended():
		return Sent, fmt.Sprintf("its stage is %s, and it waits for: %s", t.Stage, t.Reason)
	case !t.Final():
		return Sent, fmt.Sprintf("its stage is %s, which is not final yet", t.Stage)
	case t.Spendable() || t.Void.Outcome == transfer.VoidPaid:
		return Paid, ""
	case t.Stage == transfer.Refunded || t.Void.Outcome == transfer.VoidRefunded:
		return Refunded, "it was not minted, and went back to the payer"
	case t.Stage == transfer.Owed && t.Refund != nil:
		return Refunded, "it was not minted, and the Escrow owes it to the payer"
	case t.Stage == transfer.Owed:
		return Owed, "the Escrow will pay it once the dollar's issuer allows that; do not pay it again"
	}
	return Unknown, "a repair of the bridge voided it; check the recipient's token transfers"
}
