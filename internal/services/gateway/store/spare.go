package store

import (
	"context"
	"fmt"
	"math"
	"slices"
)

// spareMigration adds, on PostgreSQL, a second record of each key, in pages of its own.
//
// SECURITY: a damaged page can hide a row without an error, and its key would then pay again. A server may have no data_checksums,
// and those let a page of zeros pass for an empty one. SQLite's pages have checksums of our own, which do not.
var spareMigration = migration{
	postgresOnly: "CREATE TABLE gateway_spare_keys (id BIGINT PRIMARY KEY, body BYTEA NOT NULL)",
	fill: func(t *session) error {
		if t.store.db.IsPostgres && t.state.Newest.Seq > 0 {
			t.state.Unspared = unspared{t.state.Newest.Seq, math.MaxInt64}
		}
		return nil
	},
}

// unspared is how far the keys of schema 12 and before have been copied. It is zero once they all have.
type unspared struct {
	// Seq is the newest payment that is left. The stubs come afterwards, since pruning makes them of payments.
	Seq int64
	// Stubs is the highest id in gateway_keys that is left.
	Stubs int64
}

// spares has the second half of each key's ID, by the indexed part.
type spares map[int64]half

func (t *session) queueSpares(found spares, ids []int64) {
	if t.store.db.IsPostgres {
		t.queue(func(rows scanner) error {
			var id int64
			var body []byte
			var second half
			err := rows.Scan(&id, &body)
			copy(second[:], body)
			found[id] = second
			return err
		}, "SELECT id, body FROM gateway_spare_keys WHERE id = ANY($1)", ids)
	}
}

// checkUnused is for keys that neither a payment nor a stub has.
func (all spares) checkUnused(ids ...ID) error {
	for _, id := range ids {
		if second, isKnown := all[short(id[:])]; isKnown && second == id.secondHalf() {
			return fmt.Errorf("%w: a key has been used, and its payment is missing", errCorrupt)
		}
	}
	return nil
}

func spareRow(id int64, second half) row { return row{[]int64{id}, second[:]} }

// keepSpares leaves out refills, whose keys are not kept either.
func (t *session) keepSpares(stored []Payment) {
	if t.store.db.IsPostgres {
		stored = slices.DeleteFunc(stored, func(p Payment) bool { return p.IsRefill })
		t.insertSpares(mapped(stored, func(p Payment) row { return spareRow(short(p.ID[:]), p.ID.secondHalf()) }))
	}
}

func (t *session) insertSpares(rows []row) {
	t.insert("gateway_spare_keys", rows, "ON CONFLICT DO NOTHING")
}

// copySpares gives some older keys their second record, in commits that each hold up payments for a few milliseconds.
func (s *Store) copySpares(ctx context.Context) error {
	const atOnce, mostCommits = 1_024, 128
	if left, err := reading(ctx, s, func(t *session) (unspared, error) { return t.state.Unspared, nil }); left == (unspared{}) {
		return err
	}
	var commits int
	return s.writeWhile(ctx, func(t *session) (hasMore bool, err error) {
		if left := &t.state.Unspared; left.Seq > 0 {
			err = t.sparePayments(left, atOnce)
		} else if left.Stubs != 0 {
			err = t.spareStubs(left, atOnce)
		}
		commits++
		return t.state.Unspared != unspared{} && commits < mostCommits, err
	})
}

func (t *session) sparePayments(left *unspared, most int) error {
	stored, err := t.selectPayments("seq <= $1 ORDER BY seq DESC LIMIT $2", left.Seq, most)
	if left.Seq = 0; len(stored) == most {
		left.Seq = stored[most-1].Seq - 1
	}
	t.keepSpares(stored)
	return err
}

func (t *session) spareStubs(left *unspared, most int) error {
	ids, err := column[int64](t, "SELECT id FROM gateway_keys WHERE id <= $1 ORDER BY id DESC LIMIT $2", left.Stubs, most)
	if err != nil {
		return err
	}
	found := stubs{}
	t.queueStubs(found, ids)
	if err := t.flush(); err != nil {
		return err
	}
	var rows []row
	for id, kept := range found {
		rows = append(rows, spareRow(id, kept[0].key))
	}
	if left.Stubs = 0; len(ids) == most {
		left.Stubs = ids[most-1] - 2 // Ids are odd, so this is not 0.
	}
	t.insertSpares(rows)
	return nil
}
