package store

import (
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
)

// ErrOvertaken keeps a request that was held up on its way from being paid after its caller has been told no.
var ErrOvertaken = errors.New("a request with this key and a later Trestle-Sent has been refused; send it anew if you still want it paid, and if this goes on, check that the clocks of your machines agree")

// refusalsMigration adds, for each key that has been refused within the retention, when the last such request was sent, by its caller's clock.
var refusalsMigration = migration{statements: `
CREATE TABLE gateway_refusals (id BIGINT PRIMARY KEY, sent BIGINT NOT NULL, created BIGINT NOT NULL, name BYTEA NOT NULL);
CREATE INDEX gateway_refusals_by_created ON gateway_refusals (created);
`}

// refusals has the column sent, by the indexed part of a key's ID.
type refusals map[int64]int64

func (t *session) queueRefusals(found refusals, candidates []*candidate) {
	var ids []int64
	for _, c := range candidates {
		if c.Sent != 0 {
			ids = append(ids, short(c.ID[:]))
		}
	}
	if len(ids) > 0 {
		t.queue(func(rows scanner) error {
			var id, sent int64
			err := rows.Scan(&id, &sent)
			found[id] = sent
			return err
		}, "SELECT id, sent FROM gateway_refusals WHERE id = ANY($1)", ids)
	}
}

func (all refusals) check(c *candidate) error {
	if c.Sent != 0 && c.Sent <= all[short(c.ID[:])] {
		return ErrOvertaken
	}
	return nil
}

// noteRefusal records a candidate's error, if that tells its caller that the key is unpaid.
func (t *session) noteRefusal(c *candidate, all refusals) {
	id, saysLess := short(c.ID[:]), []error{ErrConflict, ErrOldKeysUnread, payments.QueueFull, payments.Unavailable}
	if c.Sent > all[id] && !slices.ContainsFunc(saysLess, func(kind error) bool { return errors.Is(c.answer.Err, kind) }) {
		all[id] = c.Sent
		t.insert("gateway_refusals", []row{{[]int64{id, c.Sent, t.now}, []byte(c.Key)}}, "ON CONFLICT (id) DO UPDATE SET sent = excluded.sent, created = excluded.created")
	}
}

func (t *session) pruneRefusals(before int64) (bool, error) {
	old, err := column[int64](t, "SELECT id FROM gateway_refusals WHERE created < $1 ORDER BY created LIMIT $2", before, pagesAtOnce*pageSize)
	t.exec("DELETE FROM gateway_refusals WHERE id = ANY($1)", old)
	return len(old) > 0, err
}
