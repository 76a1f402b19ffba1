package store

import (
	"cmp"
	"context"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// A note is what an empty batch logs of a payment that no batch of the treasury will show: a customer's order, one that ends unpaid, or an orphan.
// It has 8 bytes of the key's ID, 4 of the request's hash, its fate, and its orderMark, or an orphan's textMark.
// The note of a refused key has only the first of those, its fate, and the number of its code.
//
// SECURITY: notes are public, so they do not say why a payment failed.
type note [21]byte

// mostNotes is how many one batch logs. They take about 870,000 gas.
const mostNotes = 1_000

// withKeysID is added to the fate of a payment without HasOwnID.
const withKeysID = 0x80

// masked swaps wasCancelling and wasDenied for half of all requests, by a bit of their hash that is not logged. It is its own inverse.
func masked(was payment.Fate, p Payment) payment.Fate {
	if request := p.requestHash(); (was == payment.WasCancelling || was == payment.WasDenied) && request[len(request)-1]&1 == 1 {
		return payment.WasCancelling + payment.WasDenied - was
	}
	return was
}

func noteOf(p Payment, was payment.Fate) note {
	mark := p.orderMark()
	if was.IsOrphan() && p.Request.LedgerReference != "" {
		mark = p.textMark()
	}
	if was = masked(was, p); !p.HasOwnID {
		was |= withKeysID
	}
	request := p.requestHash()
	return note(slices.Concat(p.ID[:8], request[:4], []byte{byte(was)}, mark))
}

// orderMark is 8 bytes of an order's digest, or zeros for a payment of the treasury.
func (p Payment) orderMark() []byte {
	if p.Request.Order == nil {
		return make([]byte, 8)
	}
	digest := p.Request.Order.Digest(protocol.Deployment{})
	return digest[:8]
}

func (n note) orderMark() []byte { return n[13:] }

func (n note) fate(p Payment) payment.Fate { return masked(payment.Fate(n[12]&^withKeysID), p) }
func (n note) hasOwnID() bool              { return n[12]&withKeysID == 0 }

func (n note) isOf(p Payment) bool {
	other := noteOf(p, payment.WasAccepted)
	return [12]byte(n[:]) == [12]byte(other[:])
}

// IsFull reports whether a batch had no room for more notes.
func (b Batch) IsFull() bool { return len(b.Notes) >= mostNotes*len(note{}) }

// unnoted has the Seqs of the orders that no batch has noted.
type unnoted struct {
	// First and Last are 0 if there are none.
	First, Last int64 `json:",omitzero"`
	// Old is the last that an earlier release accepted. Those are noted newest first, with its failures and cancellations.
	Old int64 `json:",omitzero"`
}

// notesMigration adds the newest note of each key and each order that a recovery has read, and an index of the found references.
var notesMigration = migration{
	statements: `CREATE TABLE gateway_notes (id BIGINT PRIMARY KEY, block BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX IF NOT EXISTS gateway_found_by_ref ON gateway_found (ref)`,
	fill: func(t *session) error {
		t.state.Unnoted.Old = t.state.Newest.Seq
		return nil
	},
}

// takeNotes returns the notes of a new batch without members. Ends go first, since their callers wait.
func (t *session) takeNotes(batch int64) (notes []byte, err error) {
	var seqs []int64
	if lacking := &t.state.Unwitnessed; lacking.HasEnds {
		if seqs, err = column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE batch = 0 ORDER BY seq LIMIT $1", mostNotes); err != nil {
			return nil, err
		}
		lacking.HasEnds = len(seqs) == mostNotes
		t.exec("UPDATE gateway_unwitnessed SET batch = $2 WHERE seq = ANY($1)", seqs, batch)
	}
	orders, err := t.takeUnnoted(mostNotes - len(seqs))
	if seqs = slices.Concat(seqs, orders); err == nil && len(seqs) > 0 {
		notes, err = t.notesFor(seqs, len(seqs)-len(orders))
	}
	if err != nil {
		return nil, err
	}
	refused, err := t.takeRefusals(batch, mostNotes-len(seqs))
	return append(notes, refused...), err
}

// ShutOut takes in that a batch will never run, and asks for new notes in place of any that it has. It may be repeated.
func (s *Store) ShutOut(ctx context.Context, number int64) error {
	return s.write(ctx, func(t *session) error {
		b, err := t.batch(number)
		if err != nil || len(b.Notes) == 0 {
			return err
		}
		refused, others := splitNotes(b.Notes)
		if len(refused) > 0 {
			t.noteRefusalsAgain(number)
		}
		noted, err := t.selectPayments("id = ANY($1)", mapped(others, func(n note) int64 { return short(n[:]) }))
		if err != nil {
			return err
		}
		held, err := column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE seq = ANY($1)", seqsOf(noted))
		if len(held) > 0 {
			t.exec("UPDATE gateway_unwitnessed SET batch = 0 WHERE seq = ANY($1)", held)
			t.state.Unwitnessed.HasEnds = true
		}
		for _, p := range noted {
			switch left := &t.state.Unnoted; {
			case slices.Contains(held, p.Seq):
			case p.Request.Order != nil:
				left.First, left.Last = min(cmp.Or(left.First, p.Seq), p.Seq), max(left.Last, p.Seq)
			default:
				left.Old = max(left.Old, p.Seq)
			}
		}
		return err
	})
}

// UnnotedEnds returns, for one batch, the notes of the first ends after a Seq that wait for one, and the last of their Seqs.
func (s *Store) UnnotedEnds(ctx context.Context, after int64) (notes []byte, last int64, err error) {
	err = s.read(ctx, func(t *session) error {
		seqs, err := column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE batch = 0 AND seq > $1 ORDER BY seq LIMIT $2", after, mostNotes)
		if err == nil && len(seqs) > 0 {
			last = seqs[len(seqs)-1]
			notes, err = t.notesFor(seqs, len(seqs))
		}
		return err
	})
	return notes, last, err
}

// notesFor is told how many of the first payments have asked for another note. An order in a batch asks only if it was found paid.
func (t *session) notesFor(seqs []int64, asking int) (notes []byte, _ error) {
	stored, err := t.payments(seqs)
	if err != nil {
		return nil, err
	}
	fates, err := t.fates(stored)
	if err != nil {
		return nil, err
	}
	for i := range stored {
		was, at := fates[seqs[i]], t.slot(seqs[i])
		if was == payment.WasAccepted && i < asking && at.queue.IsSponsored() && at.batch != 0 {
			was = payment.WasFoundPaid
		}
		one := noteOf(stored[i], was)
		notes = append(notes, one[:]...)
	}
	return notes, nil
}

// takeUnnoted returns up to some number of orders and old ends, of a bounded number of payments.
func (t *session) takeUnnoted(most int) (orders []int64, err error) {
	left := &t.state.Unnoted
	take := func(next *int64, step, count int64) {
		seqs := make([]int64, min(count, 8*mostNotes))
		for i := range seqs {
			seqs[i] = *next + step*int64(i)
		}
		if err = cmp.Or(err, t.loadSlots(seqs...)); err != nil {
			return
		}
		for i := 0; i < len(seqs) && len(orders) < most; i++ {
			at := t.slot(seqs[i])
			if *next += step; at.queue.IsSponsored() || next == &left.Old && at.stage.isUnpaid() {
				orders = append(orders, seqs[i])
			}
		}
	}
	if left.Last != 0 {
		if take(&left.First, 1, left.Last+1-left.First); left.First > left.Last {
			left.First, left.Last = 0, 0
		}
	}
	if left.Old != 0 && len(orders) < most && err == nil {
		var last []int64 // Pruning leaves gaps.
		last, err = column[int64](t, "SELECT seq FROM gateway_payments WHERE seq <= $1 ORDER BY seq DESC LIMIT 1", left.Old)
		left.Old = cmp.Or(last...)
		take(&left.Old, -1, left.Old)
	}
	return orders, err
}

func (t *session) fates(stored []Payment) (map[int64]payment.Fate, error) {
	if err := t.loadSlots(seqsOf(stored)...); err != nil {
		return nil, err
	}
	fates, err := t.orphanFates(stored)
	if err != nil {
		return nil, err
	}
	verdicts, err := t.verdicts(slices.DeleteFunc(seqsOf(stored), func(seq int64) bool { return !t.slot(seq).stage.hasVerdict() }))
	for seq := range verdicts {
		fates[seq] = payment.FateOf(payments.Progress{Status: statuses[t.slot(seq).stage], Reason: verdicts[seq].Reason})
	}
	return fates, err
}
