package store

import (
	"context"
	"fmt"
	"math"
	"slices"
)

// spareMigration adds a second record of each key that must not count as new, in pages of its own. A row has the
// second half of the ID of a payment's key, or nothing for a key that is in one of the otherKeys.
//
// SECURITY: a damaged page can hide a row without an error, and its key would then pay again. A server may have no data_checksums,
// and those let a page of zeros pass for an empty one. No checksum shows an older version of a page, which a disk that drops a write returns.
var spareMigration = migration{
	statements: "CREATE TABLE gateway_spare_keys (id BIGINT PRIMARY KEY, body BYTEA NOT NULL)",
	fill: func(t *session) error {
		if t.version > 0 {
			t.state.Unspared = unspared{Steps: 2 + len(otherKeys), Next: math.MaxInt64}
		}
		return nil
	},
}

// keyTable is a table whose first column is the indexed part of a key's ID.
type keyTable struct{ name, column string }

// otherKeys have the keys that were refused, and those that a recovery has read from the ledgers.
var otherKeys = []keyTable{{"gateway_refusals", "id"}, {"gateway_notes", "id"}, {"gateway_found", "likeness"}}

// insert is the transaction's, and gives the rows of the otherKeys their second records.
func (t *session) insert(table string, rows []row, onConflict string) {
	t.transaction.insert(table, rows, onConflict)
	if slices.ContainsFunc(otherKeys, func(other keyTable) bool { return other.name == table }) {
		t.insertSpares(mapped(rows, func(r row) row { return spareRow(r.integers[0]) }))
	}
}

// keepSpares leaves out refills, whose keys are not kept either.
func (t *session) keepSpares(stored []Payment) {
	stored = slices.DeleteFunc(stored, func(p Payment) bool { return p.IsRefill })
	t.insertSpares(mapped(stored, func(p Payment) row { return spareRow(short(p.ID[:]), p.ID[len(half{}):]...) }))
}

func spareRow(id int64, second ...byte) row { return row{[]int64{id}, append([]byte{}, second...)} }

func (t *session) insertSpares(rows []row) {
	t.insert("gateway_spare_keys", rows, "ON CONFLICT DO NOTHING")
}

// spares are by the indexed part of their IDs.
type spares map[int64][]byte

func (t *session) queueSpares(found spares, ids []int64) {
	t.queue(func(rows scanner) error {
		var id int64
		var body []byte
		err := rows.Scan(&id, &body)
		found[id] = body
		return err
	}, "SELECT id, body FROM gateway_spare_keys WHERE id = ANY($1)", ids)
}

var errKeyMissing = fmt.Errorf("%w: a key has been used, and its record is missing", errCorrupt)

// checkUnused is for a key that neither a payment nor a stub has.
func (all spares) checkUnused(id ID) error {
	if slices.Equal(all[short(id[:])], id[len(half{}):]) {
		return errKeyMissing
	}
	return nil
}

// checkNew is checkUnused for a candidate, with what the otherKeys have shown.
func (all spares) checkNew(c *candidate, refused refusals, notes notesByID, made foundByTag) error {
	for _, id := range [...]ID{c.ID, c.twin} {
		place := short(id[:])
		body, isSpared := all[place]
		_, isNoted := notes[place]
		isFound := slices.ContainsFunc(made[id.Tag()], func(f Found) bool { return f.short() == place })
		if all.checkUnused(id) != nil || isSpared && len(body) == 0 && refused[place] == nil && !isNoted && !isFound {
			return errKeyMissing
		}
	}
	return nil
}

// unspared is how far the keys of schema 12 and before have been copied. It is zero once they all have.
type unspared struct {
	// Steps counts down through the otherKeys, the payments and the stubs, which is the order in which a key moves.
	Steps int
	// Next is the highest id or Seq that is left in this step.
	Next int64
}

// copySpares gives some older keys their second record, in commits that each hold up payments for a few milliseconds.
func (s *Store) copySpares(ctx context.Context) error {
	const atOnce, mostCommits = 1_024, 128
	if left, err := reading(ctx, s, func(t *session) (unspared, error) { return t.state.Unspared, nil }); left.Steps == 0 {
		return err
	}
	var commits int
	return s.writeWhile(ctx, func(t *session) (bool, error) {
		left := &t.state.Unspared
		if left.Steps == 0 {
			return false, nil
		}
		copied, err := t.spareSome(*left, atOnce)
		if commits++; len(copied) == atOnce {
			left.Next = copied[atOnce-1] - 1
		} else if left.Steps, left.Next = left.Steps-1, math.MaxInt64; left.Steps == 0 {
			*left = unspared{}
		}
		return commits < mostCommits, err
	})
}

// spareSome returns the ids or Seqs that it has copied, from the highest down.
func (t *session) spareSome(left unspared, most int) ([]int64, error) {
	const ofStubs, ofPayments = 1, 2
	highest := func(from keyTable) ([]int64, error) {
		return column[int64](t, fmt.Sprintf("SELECT %s FROM %s WHERE %[1]s <= $1 ORDER BY %[1]s DESC LIMIT $2", from.column, from.name), left.Next, most)
	}
	switch left.Steps {
	case ofPayments:
		stored, err := t.selectPayments("seq <= $1 ORDER BY seq DESC LIMIT $2", left.Next, most)
		seqs := seqsOf(stored)
		t.keepSpares(stored)
		return seqs, err
	case ofStubs:
		ids, err := highest(keyTable{"gateway_keys", "id"})
		found := stubs{}
		if t.queueStubs(found, ids); err == nil {
			err = t.flush()
		}
		var rows []row
		for id, kept := range found {
			rows = append(rows, spareRow(id, kept[0].key[:]...))
		}
		t.insertSpares(rows)
		return ids, err
	}
	ids, err := highest(otherKeys[left.Steps-ofPayments-1])
	t.insertSpares(mapped(ids, func(id int64) row { return spareRow(id) }))
	return ids, err
}
