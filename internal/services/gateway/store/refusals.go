package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// refusalsMigration adds a row for each key that has been refused.
var refusalsMigration = migration{statements: `
CREATE TABLE gateway_refusals (id BIGINT PRIMARY KEY, sent BIGINT NOT NULL, created BIGINT NOT NULL, name BYTEA NOT NULL);
CREATE INDEX gateway_refusals_by_created ON gateway_refusals (created);
`}

// finalRefusalsMigration keeps those rows for ever. One whose column sent is not 0 is from before it, and does not have its cause.
// It adds a table of the refusals that no batch has noted.
var finalRefusalsMigration = migration{statements: `
DROP INDEX gateway_refusals_by_created;
ALTER TABLE gateway_refusals RENAME COLUMN name TO body;
CREATE TABLE gateway_unnoted_refusals (id BIGINT PRIMARY KEY, body BYTEA NOT NULL);
`}

// ErrManyRefusals takes the place of a refusal that would pass its caller's Daily limit, and leaves the key free.
var ErrManyRefusals = errors.New("this API key has had too many requests refused today (UTC), and the gateway records no more")

// RefusedError answers every request whose key has been refused before. It has the first refusal.
type RefusedError struct {
	Code           payments.Code
	Field, Message string

	isOld bool // An earlier release stored it, and did not note it.
}

func (e *RefusedError) Error() string {
	return "this idempotency key has been refused, and will never be paid, so try again under a new one; the cause was: " + e.Message
}

func refusalFormat(c *coder, e *RefusedError) {
	text(c, &e.Code)
	text(c, &e.Field)
	text(c, &e.Message)
}

// refusals are by the indexed part of a key's ID.
//
// SECURITY: a request that a proxy has held up looks like a new try. So a key whose caller was told no is never accepted.
type refusals map[int64]*RefusedError

func (t *session) queueRefusals(found refusals, ids []int64) {
	t.queue(func(rows scanner) error {
		var id, sent int64
		var body []byte
		if err := rows.Scan(&id, &sent, &body); err != nil {
			return err
		}
		if found[id] = new(RefusedError); sent != 0 {
			*found[id] = RefusedError{payments.InvalidRequest, "idempotency_key", "one that the gateway's earlier release did not record", true}
			return nil
		}
		return decode(refusalFormat, body, found[id])
	}, "SELECT id, sent, body FROM gateway_refusals WHERE id = ANY($1)", ids)
}

func (all refusals) check(c *candidate) error {
	for _, id := range [...]ID{c.ID, c.twin} {
		if refused := all[short(id[:])]; refused != nil {
			return refused
		}
	}
	return nil
}

// refuse has the commit store a candidate's error, if that tells its caller that the key is unpaid.
func (t *session) refuse(c *candidate, d *decision) {
	err, saysLess := c.answer.Err, []error{ErrConflict, ErrOldKeysUnread, payments.QueueFull, payments.Unavailable}
	refused, isRepeat := errors.AsType[*RefusedError](d.refusals.check(c))
	if c.IsPublic || isRepeat && !refused.isOld || slices.ContainsFunc(saysLess, func(kind error) bool { return errors.Is(err, kind) }) {
		return
	}
	if _, fits := d.allowances.of(c.Account, c.Caller).add(Spending{Refusals: 1}, c.Daily); !fits {
		c.answer.Err = fmt.Errorf("%w; this one would be refused because: %s", ErrManyRefusals, err.Error())
		return
	}
	if !isRepeat {
		refused = refusalOf(err)
	}
	id := short(c.ID[:])
	d.refusals[id], refused.isOld = refused, false
	d.refusalRows, d.refused = append(d.refusalRows, t.refusalRow(id, refused)), append(d.refused, refusalNote(id, refused.Code))
	d.spares.add(c.Payment, spare{kind: ofOtherKey, route: t.store.number})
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
	return refused
}

func (t *session) refusalRow(id int64, refused *RefusedError) row {
	return row{[]int64{id, 0, t.now}, encodeRow(refusalFormat, refused)}
}

// notedCodes are numbered in notes, so a new one goes last. The first stands for any other.
var notedCodes = []payments.Code{payments.InvalidRequest, payments.LimitExceeded, payments.ReferenceInUse, payments.OrderExpired}

func refusalNote(id int64, code payments.Code) note {
	n := note{12: byte(payment.WasRefused), 13: byte(max(slices.Index(notedCodes, code), 0))}
	binary.BigEndian.PutUint64(n[:], uint64(id))
	return n
}

// askToNoteRefusals has a later batch log some refused keys, so that they outlive the database.
func (t *session) askToNoteRefusals(notes ...note) {
	if len(notes) > 0 {
		t.noteUnwitnessed()
		t.state.Unwitnessed.HasRefusals = true
		t.insert("gateway_unnoted_refusals", mapped(notes, func(n note) row { return row{[]int64{short(n[:])}, n[:]} }), "ON CONFLICT DO NOTHING")
	}
}

// takeRefusals returns the notes of up to some number of refused keys.
func (t *session) takeRefusals(most int) ([]byte, error) {
	if !t.state.Unwitnessed.HasRefusals || most == 0 {
		return nil, nil
	}
	notes, err := column[[]byte](t, "SELECT body FROM gateway_unnoted_refusals ORDER BY id LIMIT $1", most)
	if err != nil {
		return nil, err
	} else if slices.ContainsFunc(notes, func(n []byte) bool { return len(n) != len(note{}) }) {
		return nil, errCorrupt
	}
	t.exec("DELETE FROM gateway_unnoted_refusals WHERE id = ANY($1)", mapped(notes, short))
	t.state.Unwitnessed.HasRefusals = len(notes) == most
	return slices.Concat(notes...), nil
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
