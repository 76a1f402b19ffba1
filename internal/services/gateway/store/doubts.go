package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"trestle.example/trestle/client/payments"
)

// After a reorg that is deeper than a lane waits, or a loss of data, the ledgers may not say what became of a payment. It is then in doubt:
// it keeps its place in a batch, with the reason InDoubt, and only Settle changes it. An end keeps its status even then.

// The reasons of a payment that is in doubt, and of one that has been.
const (
	InDoubt = "in_doubt"
	Settled = "settled"
)

// doubtsMigration adds the payments that are in doubt, and the Checkpoints.
var doubtsMigration = migration{fill: (*session).addFirstCheckpoint, statements: `
CREATE TABLE gateway_doubts (seq BIGINT PRIMARY KEY);
CREATE TABLE gateway_checkpoints (event BIGINT, block BIGINT, created BIGINT NOT NULL, body BYTEA NOT NULL, PRIMARY KEY (event, block));
`}

// ErrNotInDoubt means that a payment has been settled, or never was in doubt.
var ErrNotInDoubt = errors.New("it is not in doubt")

// SettledUnpaid withholds an order that was in doubt, until it expires.
var SettledUnpaid = payments.Reason{Code: Cancelling, Message: "An operator has found that it never arrived. The gateway will not send it, so its sender must sign a new order."}

// Doubt says why a payment is in doubt.
type Doubt string

// The doubts that name no transaction.
const (
	Erased             Doubt = "A reorg that was deeper than a lane waits has dropped or moved a transaction with which it ended, or one that had run without it."
	Stranded           Doubt = "A reorg that was deeper than a lane waits has dropped it, and its batch cannot run again."
	LikeLostOrphan     Doubt = "A repair has let stand a transfer like this one, and the database has lost whose it was."
	BeforeUnreadRepair Doubt = "The database has lost data, and the nodes lack the logs of a repair that may have let this payment stand."
	revived            Doubt = "A reorg that was deeper than a lane waits has dropped the blocks by which the gateway gave it up, so an order or a batch that was signed earlier may have paid it."
	voidedBeforeLoss   Doubt = "A repair has voided it, and the database has since lost data, which may have had an earlier end."
)

// On returns some progress with the doubt for its reason.
func (why Doubt) On(p payments.Progress) payments.Progress {
	p.Reason = payments.Reason{Code: InDoubt, Message: string(why) + " It waits for an operator to settle it, with `trestle gateway settle`."}
	return p
}

// IsDoubted reports whether a member is in doubt.
func (m Member) IsDoubted() bool { return m.Progress.Reason.Code == InDoubt }

// IsFollowed reports whether the ledgers may still change a member's progress.
func (m Member) IsFollowed() bool {
	return !m.hasLeft() && !m.Progress.Status.Ended() && !m.IsDoubted()
}

// enrolDoubts lists the payments that some changes put in doubt, whose slots are loaded.
func (t *session) enrolDoubts(changes []change) {
	for i := range changes {
		if changes[i].Reason.Code == InDoubt {
			at := t.slot(changes[i].seq)
			at.isRefill = false // The float must not wait for it.
			t.setSlot(changes[i].seq, at)
			t.exec("INSERT INTO gateway_doubts VALUES ($1) ON CONFLICT DO NOTHING", changes[i].seq)
		}
	}
}

// withoutDoubted is for payments that are about to be pruned.
func (t *session) withoutDoubted(seqs []int64) ([]int64, error) {
	doubted, err := column[int64](t, "SELECT seq FROM gateway_doubts WHERE seq = ANY($1)", seqs)
	return slices.DeleteFunc(seqs, func(seq int64) bool { return slices.Contains(doubted, seq) }), err
}

// doubtVoid puts a void in doubt if its transfer is older than a loss of data. A copy that a repair voids is often that of a payment which had succeeded.
func (t *session) doubtVoid(queue Queue, next payments.Progress) payments.Progress {
	if next.Status != payments.Voided || next.Source.Block > t.state.CutBlocks[queue.Source()] {
		return next
	}
	next.Status = payments.Sent
	return voidedBeforeLoss.On(next)
}

// DoubtEnds puts those members of a batch in doubt that still have some ends, by Seq. It may be repeated.
func (s *Store) DoubtEnds(ctx context.Context, number int64, ends map[int64]payments.Progress) error {
	return s.write(ctx, func(t *session) error {
		b, err := t.batch(number)
		if err == nil {
			err = t.loadSlots(b.seqs()...)
		}
		if err != nil {
			return err
		}
		var made []change
		for i := range b.Members {
			m := &b.Members[i]
			if end, isNamed := ends[m.Seq]; isNamed && isSameProgress(m.Progress, end) && t.slot(m.Seq).stage != vacant {
				m.Progress = Erased.On(end)
				made = append(made, change{m.Seq, m.Progress})
			}
		}
		return t.saveProgress(&b, made)
	})
}

// DoubtQueued takes a queued payment out of its queue, and puts it in doubt.
func (s *Store) DoubtQueued(ctx context.Context, id ID, why Doubt) error {
	return s.write(ctx, func(t *session) error {
		p, _, err := t.get(id)
		if err != nil || !t.slot(p.Seq).stage.isQueued() {
			return err
		}
		return t.sealAlone(p, why.On(payments.Progress{Status: payments.Sending}))
	})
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
		if all, err = t.givenUpDoubts(slices.DeleteFunc(slices.Clone(seqs), func(seq int64) bool { return t.slot(seq).batch != noBatch })); err != nil {
			return err
		}
		returns, err := t.returns(seqs)
		if err != nil {
			return err
		}
		for i := range all {
			all[i].Returns = returns
		}
		batched := slices.DeleteFunc(seqs, func(seq int64) bool { return t.slot(seq).batch == noBatch })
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
				one.Payments = append(one.Payments, s.present(stored[i], b.Members[i].Ref, b.Members[i].Progress))
			}
			all = append(all, one)
		}
		return nil
	})
	return all, last, err
}

// Settle gives members of a batch that are in doubt what an operator has decided, by Seq: an end, or Queued for one that never arrived.
// An order is then withheld, and any other payment is sent again.
func (s *Store) Settle(ctx context.Context, number int64, decided map[int64]payments.Progress) error {
	return s.write(ctx, func(t *session) error {
		if number == noBatch {
			return t.settleGivenUp(decided)
		}
		b, err := t.batch(number)
		if err != nil {
			return err
		}
		var made []change
		var withheld []Verdict
		var ended []int64
		for i := range b.Members {
			m := &b.Members[i]
			switch next, isNamed := decided[m.Seq]; {
			case !isNamed:
				continue
			case !m.IsDoubted():
				return ErrNotInDoubt
			case m.Progress.Status.Ended() && next.Status != m.Progress.Status:
				return fmt.Errorf("a payment that has ended as %s cannot become %s", m.Progress.Status, next.Status)
			case next.Status != payments.Queued:
				ended = append(ended, m.Seq)
			case b.Queue >= SponsoredDeposits:
				withheld = append(withheld, Verdict{Seq: m.Seq, Reason: SettledUnpaid, Until: timeOf(t.now)})
			}
			m.Progress = decided[m.Seq]
			made = append(made, change{m.Seq, m.Progress})
		}
		t.exec("DELETE FROM gateway_doubts WHERE seq = ANY($1)", mapped(made, func(c change) int64 { return c.seq }))
		t.exec("DELETE FROM gateway_returns WHERE seq = ANY($1)", ended) // Their new events would be put in doubt again.
		if err := t.saveProgress(&b, made); err != nil {
			return err
		}
		if err := t.judge(withheld); err != nil {
			return err
		}
		return t.noteOrphans(ended)
	})
}
