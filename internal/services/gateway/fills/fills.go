// Package fills asks the destination whether a filler has paid fast payments that their source lacks.
//
// SECURITY: a reorg can drop a deposit and leave its fill, whether or not the gateway has seen either. So no fast payment goes back to
// its queue, is given up or is settled before this package has answered. Its lot is on record: in its stored batch, or in its signed order.
package fills

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

// Answer is zero for a payment that nobody has filled.
type Answer struct {
	// End is that of a payment which a filler has made.
	End payments.Progress
	// Undecided says why there is no answer yet.
	Undecided error
}

// IsFilled reports whether the Answer has an End.
func (a Answer) IsFilled() bool { return a.End.Status != "" }

// Lacking is a payment that its source has lacked since some time.
type Lacking struct {
	Seq   int64
	Since time.Time
	// Order is the customer's, if it is one.
	Order *sending.Authorization
}

// Ask answers for some payments, by Seq. They are orders, or else members of one batch of the treasury, with one time.
func Ask(ctx context.Context, nodes *sending.Client, db *store.Store, number int64, asked []Lacking) (map[int64]Answer, error) {
	var questions []question
	for _, p := range asked {
		if p.Order != nil && p.Order.Fast {
			questions = append(questions, question{sending.DroppedOrder(*p.Order, p.Since), map[common.Hash]int64{p.Order.Ref(): p.Seq}})
		}
	}
	if number != store.NoBatch && len(asked) > 0 && asked[0].Order == nil {
		batch, err := db.AsSealed(ctx, number)
		if err != nil {
			return nil, err
		} else if batch.FillFeeBps != 0 {
			questions = append(questions, about(batch, asked))
		}
	}
	dropped := make([]sending.Dropped, len(questions))
	for i := range questions {
		dropped[i] = questions[i].Dropped
	}
	found, err := nodes.FillsOf(ctx, dropped...)
	answers := map[int64]Answer{}
	for i := range questions {
		for ref, seq := range questions[i].seqs {
			if err != nil {
				answers[seq] = Answer{Undecided: err}
			} else if fill, isFilled := found[i].ByRef[ref]; isFilled {
				answers[seq] = Answer{End: payment.FilledAndDropped(fill, found[i].AsOf)}
			} else {
				answers[seq] = Answer{Undecided: found[i].Undecided}
			}
		}
	}
	return answers, nil
}

// question is about the payments of one transaction.
type question struct {
	sending.Dropped
	seqs map[common.Hash]int64 // by reference
}

func about(batch store.Batch, asked []Lacking) question {
	linked, seqs := sending.LinkedBatch{FillFeeBps: batch.FillFeeBps}, map[common.Hash]int64{}
	for i := range batch.Members {
		m := &batch.Members[i]
		linked.Orders = append(linked.Orders, sending.LinkedOrder{To: m.Recipient, Amount: m.Amount, Ref: m.Ref})
		if slices.ContainsFunc(asked, func(p Lacking) bool { return p.Seq == m.Seq }) {
			seqs[m.Ref] = m.Seq
		}
	}
	dropped := linked.Dropped(batch.Members[0].Sender, asked[0].Since)
	dropped.Lacks = func(ref common.Hash) bool { return seqs[ref] != 0 }
	return question{dropped, seqs}
}

// End ends those members of the treasury's batch that a filler has paid, among some that it can no longer pay since some time.
// Unless it returns an error, the others may go back to their queue. It may be repeated.
func End(ctx context.Context, nodes *sending.Client, db *store.Store, number int64, unpaid []int64, since time.Time) error {
	batch, err := db.Batch(ctx, number)
	if err != nil || batch.FillFeeBps == 0 {
		return err
	}
	var asked []Lacking
	for i := range batch.Members {
		if m := &batch.Members[i]; m.IsFollowed() && slices.Contains(unpaid, m.Seq) { // One that has ended or is in doubt stays so.
			asked = append(asked, Lacking{Seq: m.Seq, Since: since})
		}
	}
	answers, err := Ask(ctx, nodes, db, number, asked)
	var ends []store.Report
	for _, seq := range unpaid {
		if answer := answers[seq]; answer.Undecided != nil {
			return answer.Undecided
		} else if answer.IsFilled() {
			ends = append(ends, store.Report{Seq: seq, Event: payment.Seen{Progress: answer.End}})
		}
	}
	if len(ends) == 0 {
		return err
	}
	return db.Record(ctx, number, ends)
}
