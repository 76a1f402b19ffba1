package store

import (
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
)

// refusalsMigration adds a row for each key that has been refused.
var refusalsMigration = migration{statements: `
CREATE TABLE gateway_refusals (id BIGINT PRIMARY KEY, sent BIGINT NOT NULL, created BIGINT NOT NULL, name BYTEA NOT NULL);
CREATE INDEX gateway_refusals_by_created ON gateway_refusals (created);
`}

// finalRefusalsMigration keeps those rows for ever. One whose column sent is not 0 is from before it, and does not have its cause.
var finalRefusalsMigration = migration{statements: `
DROP INDEX gateway_refusals_by_created;
ALTER TABLE gateway_refusals RENAME COLUMN name TO body;
`}

// RefusedError answers every request whose key has been refused before. It has the first refusal.
type RefusedError struct {
	Code           payments.Code
	Field, Message string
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
			*found[id] = RefusedError{payments.InvalidRequest, "idempotency_key", "one that the gateway's earlier release did not record"}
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

// noteRefusal stores a candidate's error, if that tells its caller that the key is unpaid.
func (t *session) noteRefusal(c *candidate, all refusals) {
	err, saysLess := c.answer.Err, []error{ErrConflict, ErrOldKeysUnread, payments.QueueFull, payments.Unavailable}
	if c.IsPublic || all.check(c) != nil || slices.ContainsFunc(saysLess, func(kind error) bool { return errors.Is(err, kind) }) {
		return
	}
	refused := &RefusedError{Code: payments.InvalidRequest, Message: err.Error()}
	switch given, isGiven := errors.AsType[*payments.Error](err); {
	case isGiven:
		*refused = RefusedError{given.Code, given.Field, given.Message}
	case errors.Is(err, ErrReferenceInUse):
		refused.Code = payments.ReferenceInUse
	case errors.Is(err, ErrLimit):
		refused.Code = payments.LimitExceeded
	}
	id := short(c.ID[:])
	all[id] = refused
	t.insert("gateway_refusals", []row{{[]int64{id, 0, t.now}, encodeRow(refusalFormat, refused)}}, "")
}
