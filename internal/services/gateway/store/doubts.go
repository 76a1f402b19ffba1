package store

import (
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// doubtsMigration adds the payments that are in doubt, and the Checkpoints.
var doubtsMigration = migration{fill: (*session).addFirstCheckpoint, statements: `
CREATE TABLE gateway_doubts (seq BIGINT PRIMARY KEY);
CREATE TABLE gateway_checkpoints (event BIGINT, block BIGINT, created BIGINT NOT NULL, body BYTEA NOT NULL, PRIMARY KEY (event, block));
`}

// ErrNotInDoubt means that a payment has been settled, or never was in doubt.
var ErrNotInDoubt = errors.New("it is not in doubt")

// IsDoubted reports whether a member is in doubt.
func (m Member) IsDoubted() bool { return m.Progress.Reason.Code == payment.InDoubt }

// IsFollowed reports whether the ledgers may still change a member's progress.
func (m Member) IsFollowed() bool {
	return !m.hasLeft() && !m.Progress.Status.Ended() && !m.IsDoubted()
}

// saveDoubts keeps the lists of the payments that are in doubt, and of those that a last ledger can put there.
func (t *session) saveDoubts(steps []transition) {
	t.saveOnwardEnds(steps)
	var lifted, ended []int64
	for i := range steps {
		s := &steps[i]
		switch was, is := s.from.Reason.Code == payment.InDoubt, s.Reason.Code == payment.InDoubt; {
		case is && !was:
			at := t.slot(s.seq)
			at.isRefill = false // The float must not wait for it.
			t.setSlot(s.seq, at)
			t.exec("INSERT INTO gateway_doubts VALUES ($1) ON CONFLICT DO NOTHING", s.seq)
			t.exec("DELETE FROM gateway_onward_ends WHERE seq = $1", s.seq)
		case was && !is:
			if lifted = append(lifted, s.seq); payment.IsInBatch(s.Status) {
				ended = append(ended, s.seq)
			}
		}
	}
	if len(lifted) > 0 {
		t.exec("DELETE FROM gateway_doubts WHERE seq = ANY($1)", lifted)
		t.exec("DELETE FROM gateway_returns WHERE seq = ANY($1)", ended) // Their new events would be put in doubt again.
	}
}

// withoutDoubted is for payments that are about to be pruned.
func (t *session) withoutDoubted(seqs []int64) ([]int64, error) {
	doubted, err := column[int64](t, "SELECT seq FROM gateway_doubts WHERE seq = ANY($1)", seqs)
	return slices.DeleteFunc(seqs, func(seq int64) bool { return slices.Contains(doubted, seq) }), err
}

// CountDoubts returns how many payments are in doubt.
func (s *Store) CountDoubts(ctx context.Context) (int64, error) {
	return reading(ctx, s, func(t *session) (int64, error) {
		count, err := column[int64](t, "SELECT count(*) FROM gateway_doubts")
		if err != nil {
			return 0, err
		}
		return count[0], nil
	})
}

// Doubted is some members of one batch that are in doubt.
type Doubted struct {
	Batch
	// Payments has each member as the API shows it.
	Payments []payments.Payment
	// ValidBefore has each member's, if they are orders that were given up.
	ValidBefore []uint64
	// Returns has each member's, by Seq and newest first.
	Returns map[int64][]Return
}

// Doubts returns the first payments after a Seq that are in doubt, by their batches, and the last of their Seqs.
func (s *Store) Doubts(ctx context.Context, after int64) (all []Doubted, last int64, _ error) {
	const perPage = 1_000
	err := s.read(ctx, func(t *session) error {
		seqs, err := column[int64](t, "SELECT seq FROM gateway_doubts WHERE seq > $1 ORDER BY seq LIMIT $2", after, perPage)
		if all = nil; err != nil || len(seqs) == 0 {
			return err
		}
		last = seqs[len(seqs)-1]
		if err := t.loadSlots(seqs...); err != nil {
			return err
		}
		if all, err = t.givenUpDoubts(slices.DeleteFunc(slices.Clone(seqs), func(seq int64) bool { return t.slot(seq).batch != NoBatch })); err != nil {
			return err
		}
		returns, err := t.returns(seqs)
		if err != nil {
			return err
		}
		for i := range all {
			all[i].Returns = returns
		}
		batched := slices.DeleteFunc(seqs, func(seq int64) bool { return t.slot(seq).batch == NoBatch })
		for _, number := range slices.Compact(slices.Sorted(slices.Values(mapped(batched, func(seq int64) int64 { return t.slot(seq).batch })))) {
			b, err := t.batch(number)
			if err != nil {
				return err
			}
			b.Members = slices.DeleteFunc(b.Members, func(m Member) bool { return !m.IsDoubted() || m.Seq <= after || m.Seq > last })
			stored, err := t.payments(b.seqs())
			if err != nil {
				return err
			}
			one := Doubted{Batch: b, Returns: returns}
			for i := range stored {
				if b.After == 0 { // No plan has made it, and schema 13 stored such a member without its filler's fee.
					b.Members[i] = stored[i].withTerms(b.Members[i])
				}
				one.Payments = append(one.Payments, s.present(stored[i], b.Members[i].Ref, b.Members[i].Progress))
			}
			all = append(all, one)
		}
		return nil
	})
	return all, last, err
}

// Settle is Record for an operator's decisions. It stores all of them, or returns ErrNotInDoubt.
func (s *Store) Settle(ctx context.Context, number int64, decided []Report) error {
	return s.write(ctx, func(t *session) error { return t.update(number, decided, ErrNotInDoubt) })
}

// givenUpDoubts returns some failed or cancelled payments by their queues, as if each queue's were a batch. Their slots are loaded.
func (t *session) givenUpDoubts(seqs []int64) (all []Doubted, _ error) {
	stored, err := t.payments(seqs)
	if err != nil {
		return nil, err
	}
	shown, err := t.describe(stored)
	for i := range shown {
		at := slices.IndexFunc(all, func(one Doubted) bool { return one.Queue == stored[i].Queue })
		if at < 0 {
			at, all = len(all), append(all, Doubted{Batch: Batch{Number: NoBatch, Queue: stored[i].Queue, IsCarried: true}})
		}
		one, p := &all[at], &shown[i]
		one.Members = append(one.Members, stored[i].withTerms(Member{Seq: seqs[i], Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount, Ref: p.Ref, Progress: p.Progress}))
		if one.Payments = append(one.Payments, *p); p.Sponsored {
			one.ValidBefore = append(one.ValidBefore, stored[i].Request.Order.ValidBefore)
		}
	}
	return all, err
}
