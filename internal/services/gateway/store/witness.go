package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// Witness is the ledger whose links vouch for the database. A link is stored before it is signed, so a database that knows the
// ledger's last link has all that was committed before it. Acceptances, refusals, failures and cancellations leave no other trace outside.
const Witness = protocol.Brindle

// EndingCode is that of the reason of a payment that is shown as queued, because a restore could still undo its end unnoticed.
const EndingCode = "ending"

func (s *Store) ending() payments.Reason {
	return payments.Reason{
		Code:    EndingCode,
		Message: "It will not be sent. It fails or is cancelled once the treasury's next transaction on " + s.route.Labels[Witness] + " is final, which needs gas there.",
	}
}

// ErrUnwitnessed refuses new payments once acceptances have gone without a link for mostUnlinked. A restore could lose all of those unnoticed.
var ErrUnwitnessed = errors.New("the treasury has sent nothing for two minutes on the route's destination, or with several routes on the home ledger; it needs gas there, a current node and a replica that leads")

const mostUnlinked = 2 * time.Minute

// witnessMigration adds a row for each failure or cancellation that no final link follows. Its batch is the one
// that notes it, or 0. Its body is the event that waits, if any.
var witnessMigration = migration{
	statements:   "CREATE TABLE gateway_unwitnessed (seq BIGINT PRIMARY KEY, since BIGINT NOT NULL, batch BIGINT NOT NULL, amount BIGINT NOT NULL, body BYTEA NOT NULL);",
	postgresOnly: "ALTER TABLE gateway_unwitnessed SET (vacuum_truncate = false);",
}

// unwitnessed is the part of the state that says what the Witness lacks.
type unwitnessed struct {
	// Since is the time of the first commit that no sealed link follows, or 0.
	Since int64 `json:",omitzero"`
	// AtHome is the same for the links on the home ledger.
	AtHome int64 `json:",omitzero"`
	// HasEnds and HasRefusals say whether one of those has yet to be noted.
	HasEnds, HasRefusals bool `json:",omitzero"`
	// HeldSince and RefusedSince are the earliest times in gateway_unwitnessed and gateway_unnoted_refusals, or 0.
	HeldSince, RefusedSince int64 `json:",omitzero"`
}

// RequireWitness makes the store show a failure or a cancellation only once ReleaseEnds has seen a later link that is final.
// Call it before any other method.
func (s *Store) RequireWitness() { s.needsWitness = true }

// noteUnwitnessed asks for a link after this commit.
func (t *session) noteUnwitnessed() { t.state.Unwitnessed.note(t.now) }

func (u *unwitnessed) note(at int64) { u.Since, u.AtHome = cmp.Or(u.Since, at), cmp.Or(u.AtHome, at) }

// holdEnds keeps back the failures and cancellations among some changes, and returns the others.
func (t *session) holdEnds(changes []change) []change {
	isEnd := func(c change) bool { return stageOf(c.Status).isUnpaid() }
	var rows []row
	for i := range changes {
		if one := changes[i : i+1]; isEnd(one[0]) {
			rows = append(rows, t.heldRow(one[0].seq, one))
		}
	}
	if len(rows) == 0 || !t.hold(rows...) {
		return changes
	}
	return slices.DeleteFunc(slices.Clone(changes), isEnd)
}

func (t *session) heldRow(seq int64, events []change) row {
	return row{[]int64{seq, t.now, 0, int64(t.slot(seq).amount)}, encodeRow(changesFormat, &events)}
}

// hold reports whether the rows now await a link. An end that a recovery has read has its note, and unnoted.Old gives a migration's one.
func (t *session) hold(rows ...row) bool {
	isHeld := t.store.needsWitness || t.isReview
	if t.noteUnwitnessed(); isHeld {
		lacking := &t.state.Unwitnessed
		lacking.HasEnds, lacking.HeldSince = true, min(cmp.Or(lacking.HeldSince, t.now), t.now)
		t.insert("gateway_unwitnessed", rows, "ON CONFLICT (seq) DO UPDATE SET batch = 0, body = excluded.body")
	}
	return isHeld
}

// noteLink records that a batch has a link of the Witness, and gives it its notes.
func (t *session) noteLink(number int64, b *Batch) (err error) {
	t.state.Unwitnessed.Since = 0
	if len(b.Members) == 0 {
		b.Notes, err = t.takeNotes(number)
	}
	return err
}

// ReleaseEnds announces some of the ends and refusals that a link of the Witness follows.
//
// SECURITY: the link must be as deep as a transfer of the payment's amount waits. If a reorg dropped it, nothing would give an old database away.
func (s *Store) ReleaseEnds(ctx context.Context, ends reads.ChainEnds) error {
	seqs, err := reading(ctx, s, func(t *session) ([]int64, error) {
		seqs, refused, err := t.witnessed(ends, 1)
		return append(seqs, refused...), err
	})
	if err != nil || len(seqs) == 0 {
		return err
	}
	return s.write(ctx, func(t *session) error { return t.releaseEnds(ends) })
}

// witnessed returns the Seqs of some ends, and the IDs of some refusals, whose notes are final.
func (t *session) witnessed(ends reads.ChainEnds, limit int) (seqs, refused []int64, err error) {
	if err := t.state.checkFresh(); err != nil {
		return nil, nil, err
	}
	var next [protocol.Lanes]int64
	for lane, final := range ends.Final {
		if next[lane], err = t.batchAfter(Witness, final.Hash); err != nil {
			return nil, nil, err
		}
	}
	inTable := func(table, key string, since int64) (keys []int64) {
		if since != 0 && err == nil {
			keys, err = column[int64](t, "SELECT "+key+" FROM "+table+
				" WHERE batch > 0 AND (batch < $1 AND amount <= $2 OR batch < $3 AND amount <= $4 OR batch < $5) ORDER BY 1 LIMIT $6",
				next[0], int64(ends.Limits[0]), next[1], int64(ends.Limits[1]), next[2], limit)
		}
		return keys
	}
	seqs = inTable("gateway_unwitnessed", "seq", t.state.Unwitnessed.HeldSince)
	refused = inTable("gateway_unnoted_refusals", "id", t.state.Unwitnessed.RefusedSince)
	return seqs, refused, err
}

func (t *session) releaseEnds(chain reads.ChainEnds) error {
	const atOnce = 8_000
	seqs, refused, err := t.witnessed(chain, atOnce)
	if err = cmp.Or(err, t.releaseRefusals(refused)); err != nil || len(seqs) == 0 {
		return err
	}
	ends, err := decodeLists(t, changesFormat, "SELECT body FROM gateway_unwitnessed WHERE seq = ANY($1) ORDER BY since, seq", seqs)
	if err = cmp.Or(err, t.loadSlots(seqs...)); err != nil {
		return err
	}
	ends = slices.DeleteFunc(ends, func(c change) bool { return !t.slot(c.seq).stage.isUnpaid() }) // A recovery has found it paid.
	for i := range ends {
		t.setSlot(ends[i].seq, t.slot(ends[i].seq)) // Its retention counts from its event.
	}
	t.appendEvents(0, ends)
	t.exec("DELETE FROM gateway_unwitnessed WHERE seq = ANY($1)", seqs)
	first, err := column[int64](t, "SELECT coalesce(min(since), 0) FROM gateway_unwitnessed")
	t.state.Unwitnessed.HeldSince = cmp.Or(first...)
	return err
}

// maskEnds shows those of some payments as queued whose ends are not witnessed.
//
// SECURITY: a caller who reads such an end pays by another way, and an old database that nothing gives away would pay too.
func (t *session) maskEnds(stored []Payment, shown []payments.Payment) error {
	if t.state.Unwitnessed.HeldSince == 0 || !slices.ContainsFunc(shown, func(p payments.Payment) bool { return stageOf(p.Status).isUnpaid() }) {
		return nil
	}
	held, err := column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE seq = ANY($1) ORDER BY seq", seqsOf(stored))
	for i := range shown {
		if _, isHeld := slices.BinarySearch(held, stored[i].Seq); isHeld && stageOf(shown[i].Status).isUnpaid() {
			shown[i].Progress = payments.Progress{Status: payments.Queued, Reason: t.store.ending()}
		}
	}
	return err
}

// AwaitsWitness reports whether a restore could still undo a payment's failure, cancellation or withholding unnoticed, or has done so.
func (s *Store) AwaitsWitness(ctx context.Context, id ID) (bool, error) {
	return reading(ctx, s, func(t *session) (bool, error) {
		p, described, err := t.get(id)
		if err = cmp.Or(t.state.checkFresh(), err); err != nil || !stageOf(described.Status).isUnpaid() && !payment.IsWithheld(described.Reason) {
			return true, err
		}
		held, err := column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE seq = $1", p.Seq)
		t.needsConfirming = len(held) == 0
		return len(held) > 0, err
	})
}

// Lack says for how long the Witness has lacked something. A duration is zero if it lacks nothing of that kind.
type Lack struct {
	// Unlinked is the age of the first commit that no sealed link follows.
	Unlinked time.Duration
	// HasEnds and HasOrders say whether such payments have yet to be noted. A refusal counts as an end.
	HasEnds, HasOrders bool
	// Held is the age of the first end or refusal that cannot be shown.
	Held time.Duration
}

func (t *session) ageOf(since int64) time.Duration {
	if since == 0 || !t.store.needsWitness {
		return 0
	}
	own, _ := t.trueTime()                                                 // which may have dated it
	apart := func(now int64) int64 { return max(now-since, since-now, 1) } // A clock can step back.
	return time.Duration(min(apart(t.now), apart(own))) * time.Microsecond
}

func (t *session) lack() Lack {
	lacking := t.state.Unwitnessed
	return Lack{
		Unlinked: t.ageOf(lacking.Since), HasEnds: (lacking.HasEnds || lacking.HasRefusals) && t.store.needsWitness,
		Held:      max(t.ageOf(lacking.HeldSince), t.ageOf(lacking.RefusedSince)),
		HasOrders: t.state.Unnoted != unnoted{},
	}
}

// Lack returns what the Witness lacks. That is nothing without RequireWitness.
func (s *Store) Lack(ctx context.Context) (Lack, error) {
	if !s.needsWitness {
		return Lack{}, nil
	}
	var lack Lack
	err := s.readCaughtUp(ctx, ofRefusals, s.catchUp, func(t *session) error {
		lack = t.lack()
		return nil
	})
	return lack, err
}
