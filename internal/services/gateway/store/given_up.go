package store

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"trestle.example/trestle/client/payments"
)

// A payment that has failed or been cancelled is in no batch. But if a deep reorg drops the blocks by which the gateway gave it up, anyone who
// holds its order can have it paid, and so can a batch that gave it back.
// Its event has the final block of that time for its AsOf, and its doubt is kept as the reason of its verdict.

// noBatch is the number under which such payments are compared, listed and settled.
const noBatch = 0

// IsGivenUp reports whether a status says that no ledger will pay a payment.
func IsGivenUp(status payments.Status) bool { return stageOf(status).isUnpaid() }

// DoubtGivenUp puts some payments in doubt, unless they are so already or have been pruned.
func (s *Store) DoubtGivenUp(ctx context.Context, seqs []int64) error {
	return s.write(ctx, func(t *session) error {
		if err := t.loadSlots(seqs...); err != nil {
			return err
		}
		fresh, err := t.withoutDoubted(slices.Clone(seqs))
		if err != nil {
			return err
		}
		var made []change
		for _, seq := range fresh {
			if at := t.slot(seq).stage; at.isUnpaid() {
				made = append(made, change{seq, revived.On(payments.Progress{Status: statuses[at]})})
			}
		}
		t.enrolDoubts(made)
		t.restate(made)
		return nil
	})
}

// settleGivenUp is Settle for noBatch.
func (t *session) settleGivenUp(decided map[int64]payments.Progress) error {
	seqs := slices.Sorted(maps.Keys(decided))
	if settled, err := t.withoutDoubted(slices.Clone(seqs)); err != nil {
		return err
	} else if len(settled) > 0 {
		return ErrNotInDoubt
	}
	if err := t.loadSlots(seqs...); err != nil {
		return err
	}
	var made []change
	for _, seq := range seqs {
		if was := statuses[t.slot(seq).stage]; was != decided[seq].Status {
			return fmt.Errorf("a payment that has ended as %s cannot become %s", was, decided[seq].Status)
		}
		made = append(made, change{seq, decided[seq]})
	}
	t.exec("DELETE FROM gateway_doubts WHERE seq = ANY($1)", seqs)
	t.restate(made)
	return nil
}

// restate changes the reasons of some payments that keep their ends, and whose slots are loaded.
func (t *session) restate(made []change) {
	var rows []row
	for i := range made {
		at := t.slot(made[i].seq)
		t.setSlot(made[i].seq, at) // Its retention counts from this event.
		rows = append(rows, row{[]int64{made[i].seq, 0, int64(at.queue)}, encodeRow(reasonFormat, &made[i].Reason)})
	}
	t.saveVerdicts(rows)
	t.appendEvents(noBatch, made)
}

// givenUpDoubts returns some such payments by their queues, as if each queue's were a batch. Their slots are loaded.
func (t *session) givenUpDoubts(seqs []int64) (all []Doubted, _ error) {
	stored, err := t.payments(seqs)
	if err != nil {
		return nil, err
	}
	shown, err := t.describe(stored)
	for i := range shown {
		at := slices.IndexFunc(all, func(one Doubted) bool { return one.Queue == stored[i].Queue })
		if at < 0 {
			at, all = len(all), append(all, Doubted{Batch: Batch{Number: noBatch, Queue: stored[i].Queue, IsCarried: true}})
		}
		one, p := &all[at], &shown[i]
		one.Members = append(one.Members, Member{Seq: seqs[i], Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount, Ref: p.Ref, Progress: p.Progress})
		if one.Payments = append(one.Payments, *p); p.Sponsored {
			one.ValidBefore = append(one.ValidBefore, stored[i].Request.Order.ValidBefore)
		}
	}
	return all, err
}
