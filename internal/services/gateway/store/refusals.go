package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// refusalsMigration adds a row for each key that has been refused.
var refusalsMigration = migration{statements: `
CREATE TABLE gateway_refusals (id BIGINT PRIMARY KEY, sent BIGINT NOT NULL, created BIGINT NOT NULL, name BYTEA NOT NULL);
CREATE INDEX gateway_refusals_by_created ON gateway_refusals (created);
`}

// finalRefusalsMigration keeps those rows for ever. The column sent is now a refusal's standing. A row in which it is a time is from before it, and does not have its cause.
// It adds a table of the refusals that no final link has noted. A row's batch is the one that notes it, or 0.
var finalRefusalsMigration = migration{statements: `
DROP INDEX gateway_refusals_by_created;
ALTER TABLE gateway_refusals RENAME COLUMN name TO body;
CREATE TABLE gateway_unnoted_refusals (id BIGINT PRIMARY KEY, since BIGINT NOT NULL, batch BIGINT NOT NULL, amount BIGINT NOT NULL, body BYTEA NOT NULL);
`}

// ErrManyRefusals takes the place of a refusal that would pass its caller's Daily limit, and leaves the key free.
var ErrManyRefusals = errors.New("this API key has had too many requests refused today (UTC), and the gateway records no more")

// ErrRefusalPending takes the place of a refusal that a restore could still undo. The key is never accepted meanwhile.
var ErrRefusalPending = errors.New("it will be refused once the treasury's next transaction on the route's destination is final, so repeat the same request")

// standing is how far a refusal has come.
type standing int64

const (
	told     standing = -iota // A caller has been given it.
	untold                    // Its note is final.
	unproven                  // Its note is not.
	// unsaid is that of a refusal which an earlier release stored without a note, or which is not stored yet.
	unsaid
)

// RefusedError answers every request whose key has been refused. It has the first refusal.
type RefusedError struct {
	Code           payments.Code
	Field, Message string
	// IsRepeat means that an earlier request has had this answer, so its cause may be old.
	IsRepeat bool

	standing standing
}

func (e *RefusedError) Error() string {
	if !e.IsRepeat {
		return e.Message
	}
	return "this idempotency key has been refused, and will never be paid, so try again under a new one; the cause was: " + e.Message
}

// Unwrap returns the Code.
func (e *RefusedError) Unwrap() error { return e.Code }

func refusalFormat(c *coder, e *RefusedError) {
	text(c, &e.Code)
	text(c, &e.Field)
	text(c, &e.Message)
	c.flag(&e.IsRepeat)
}

// refusals are by the indexed part of a key's ID.
//
// SECURITY: a request that a proxy has held up looks like a new try. So a key whose caller was told no is never accepted.
type refusals map[int64]*RefusedError

func (t *session) queueRefusals(found refusals, ids []int64) {
	t.queue(func(rows scanner) error {
		var id int64
		var body []byte
		var refused RefusedError
		if err := rows.Scan(&id, &refused.standing, &body); err != nil {
			return err
		}
		if found[id] = &refused; refused.standing > told {
			refused = RefusedError{payments.InvalidRequest, "idempotency_key", "one that the gateway's earlier release did not record", true, unsaid}
			return nil
		}
		return decode(refusalFormat, body, &refused)
	}, "SELECT id, sent, body FROM gateway_refusals WHERE id = ANY($1)", ids)
}

// of returns the refusal of either spelling of a key, or nil, and the ID under which it is or would be stored.
func (all refusals) of(c *candidate) (int64, *RefusedError) {
	id := short(c.ID[:])
	if twin := short(c.twin[:]); all[id] == nil && all[twin] != nil {
		id = twin
	}
	return id, all[id]
}

// keyPlaces returns the IDs under which a refusal of either spelling of its key would be stored.
func (p Payment) keyPlaces() []int64 {
	twin := p.respelled().ID
	return []int64{short(p.ID[:]), short(twin[:])}
}

// hasTold reports whether a caller may have been told that a payment's key will never be paid.
func (all refusals) hasTold(p Payment) bool {
	return slices.ContainsFunc(p.keyPlaces(), func(id int64) bool { return all[id] != nil && all[id].standing == told })
}

func (all refusals) check(c *candidate) error {
	if _, refused := all.of(c); refused != nil {
		return refused
	}
	return nil
}

// refuse has the commit store a candidate's error, if that tells its caller that the key is unpaid.
//
// SECURITY: a caller who is refused pays by another way. So it is told only once the refusal would outlive the database.
func (t *session) refuse(c *candidate, d *decision) {
	err, saysLess := c.answer.Err, []error{ErrConflict, ErrOldKeysUnread, payments.QueueFull, payments.Unavailable}
	if slices.ContainsFunc(saysLess, func(kind error) bool { return errors.Is(err, kind) }) {
		return
	}
	id, refused := d.refusals.of(c)
	if refused == nil && c.IsPublic {
		return
	} else if refused == nil {
		refused = refusalOf(err)
	}
	was := refused.standing
	if was == unsaid {
		if _, fits := d.allowances.ofKey(c.Submission).add(Spending{Refusals: 1}, c.Daily); !fits {
			c.answer.Err = fmt.Errorf("%w; this one would be refused because: %s", ErrManyRefusals, err.Error())
			return
		}
		d.refusals[id], d.refused = refused, append(d.refused, unnotedRefusal{refusalNote(id, refused.Code), c.amount()})
		spelled := c.Payment
		if id != short(c.ID[:]) {
			spelled = c.respelled()
		}
		d.spares.add(spelled, spare{kind: ofOtherKey, route: t.store.number})
		if refused.standing = untold; t.store.needsWitness {
			refused.standing = unproven
		}
	}
	if refused.standing == unproven {
		c.answer.Err = fmt.Errorf("%w; the cause is: %s", ErrRefusalPending, refused.Message)
	} else if _, isStored := errors.AsType[*RefusedError](err); isStored {
		c.answer.Err = &RefusedError{Code: refused.Code, Field: refused.Field, Message: refused.Message, IsRepeat: refused.IsRepeat || was == told}
	}
	if refused.standing == untold {
		refused.standing = told
	}
	if refused.standing != was {
		d.refusalRows = append(d.refusalRows, t.refusalRow(id, refused))
	}
}

// saveRefusals writes in the order of the keys, so that no two commits deadlock.
func (t *session) saveRefusals(rows []row) {
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.integers[0], b.integers[0]) })
	t.transaction.insert("gateway_refusals", rows, "ON CONFLICT (id) DO UPDATE SET sent = excluded.sent, body = excluded.body")
}

func refusalOf(err error) *RefusedError {
	refused := &RefusedError{Code: payments.InvalidRequest, Message: err.Error()}
	switch given, isGiven := errors.AsType[*payments.Error](err); {
	case isGiven:
		*refused = RefusedError{Code: given.Code, Field: given.Field, Message: given.Message}
	case errors.Is(err, ErrReferenceInUse):
		refused.Code = payments.ReferenceInUse
	case errors.Is(err, ErrLimit):
		refused.Code = payments.LimitExceeded
	}
	refused.standing = unsaid
	return refused
}

func (t *session) refusalRow(id int64, refused *RefusedError) row {
	return row{[]int64{id, int64(refused.standing), t.now}, encodeRow(refusalFormat, refused)}
}

// notedCodes are numbered in notes, so a new one goes last. The first stands for any other.
var notedCodes = []payments.Code{payments.InvalidRequest, payments.LimitExceeded, payments.ReferenceInUse, payments.OrderExpired}

func refusalNote(id int64, code payments.Code) note {
	n := note{12: byte(payment.WasRefused), 13: byte(max(slices.Index(notedCodes, code), 0))}
	binary.BigEndian.PutUint64(n[:], uint64(id))
	return n
}

// unnotedRefusal has the amount of its request, which says how deep its note must be.
type unnotedRefusal struct {
	note
	amount protocol.Amount
}

// askToNoteRefusals has a later batch log some refused keys, so that they outlive the database.
func (t *session) askToNoteRefusals(all []unnotedRefusal) {
	if lacking := &t.state.Unwitnessed; len(all) > 0 {
		t.noteUnwitnessed()
		lacking.HasRefusals, lacking.RefusedSince = true, cmp.Or(lacking.RefusedSince, t.now)
		t.insert("gateway_unnoted_refusals", mapped(all, func(r unnotedRefusal) row {
			return row{[]int64{short(r.note[:]), t.now, 0, int64(min(r.amount, math.MaxInt64))}, r.note[:]}
		}), "ON CONFLICT DO NOTHING")
	}
}

// takeRefusals returns the notes of up to some number of refused keys, for a batch.
func (t *session) takeRefusals(batch int64, most int) ([]byte, error) {
	if !t.state.Unwitnessed.HasRefusals || most == 0 {
		return nil, nil
	}
	notes, err := column[[]byte](t, "SELECT body FROM gateway_unnoted_refusals WHERE batch = 0 ORDER BY since LIMIT $1", most)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(notes, func(n []byte) bool { return len(n) != len(note{}) }) {
		return nil, errCorrupt
	}
	t.exec("UPDATE gateway_unnoted_refusals SET batch = $2 WHERE id = ANY($1)", mapped(notes, short), batch)
	t.state.Unwitnessed.HasRefusals = len(notes) == most
	return slices.Concat(notes...), nil
}

// noteRefusalsAgain is for those of a batch that will never run.
func (t *session) noteRefusalsAgain(batch int64) {
	t.exec("UPDATE gateway_unnoted_refusals SET batch = 0 WHERE batch = $1", batch)
	t.state.Unwitnessed.HasRefusals = true
}

// releaseRefusals lets callers be told of some refusals whose notes are final.
func (t *session) releaseRefusals(ids []int64) error {
	if len(ids) == 0 {
		return nil
	}
	t.exec("UPDATE gateway_refusals SET sent = $2 WHERE id = ANY($1) AND sent + 0 = $3", ids, int64(untold), int64(unproven))
	t.exec("DELETE FROM gateway_unnoted_refusals WHERE id = ANY($1)", ids)
	first, err := column[int64](t, "SELECT coalesce(min(since), 0) FROM gateway_unnoted_refusals")
	t.state.Unwitnessed.RefusedSince = cmp.Or(first...)
	return err
}

// splitNotes returns a batch's notes of refusals, and those of payments.
func splitNotes(logged []byte) (refused, others []note) {
	for ; len(logged) >= len(note{}); logged = logged[len(note{}):] {
		if one := note(logged); payment.Fate(one[12]) == payment.WasRefused {
			refused = append(refused, one)
		} else {
			others = append(others, one)
		}
	}
	return refused, others
}

// restoreRefusals stores the refusals that a recovery has read, unless the database has them.
func (t *session) restoreRefusals(notes []note) {
	t.insert("gateway_refusals", mapped(notes, func(n note) row {
		code := notedCodes[int(n[13])%len(notedCodes)]
		return t.refusalRow(short(n[:]), &RefusedError{Code: code, Message: string(code) + ", whose details the database has lost"})
	}), "ON CONFLICT DO NOTHING")
}
