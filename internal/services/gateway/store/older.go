package store

import (
	"context"
	"fmt"
	"math"

	"trestle.example/trestle/client/payments"
)

// A migration must not take time that grows with the database. So the rows of schema 12 and before get their spares and their
// postings afterwards, in the background.

// unspared is how far that has come. It is zero once it is done.
type unspared struct {
	// Steps counts down through the olderTables.
	Steps int
	// Next is the highest key that is left in this step.
	Next int64
}

// olderTable is a table whose older rows lack something. supply is given some of their keys, from the highest down.
type olderTable struct {
	keyTable
	supply func(t *session, keys []int64) error
}

// olderTables are done from the last to the first. A key moves in that order too, from the otherKeys to a payment and to a stub.
var olderTables = append([]olderTable{
	{keyTable{"gateway_keys", "id"}, (*session).spareStubs},
	{keyTable{"gateway_payments", "seq"}, (*session).sparePayments},
}, append(mapped(otherKeys, func(table keyTable) olderTable { return olderTable{table, (*session).spareOthers} }),
	olderTable{keyTable{"gateway_events", "last"}, (*session).linkEvents}, entriesTable.older(), costsTable.older(),
)...)

// lastUnindexed returns the highest Seq that no search finds yet, or 0.
func (s *state) lastUnindexed() int64 {
	const ofPayments = 2
	switch {
	case s.Unspared.Steps > ofPayments:
		return s.OlderSeq
	case s.Unspared.Steps == ofPayments:
		return s.Unspared.Next
	}
	return 0
}

// supplyOlder does some of that work, in commits that each hold the lock for a few milliseconds.
func (s *Store) supplyOlder(ctx context.Context) error {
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
		from := olderTables[left.Steps-1]
		keys, err := column[int64](t, fmt.Sprintf("SELECT %s FROM %s WHERE %[1]s <= $1 ORDER BY %[1]s DESC LIMIT $2", from.column, from.name), left.Next, atOnce)
		if err != nil {
			return false, err
		}
		if commits++; len(keys) == atOnce {
			left.Next = keys[atOnce-1] - 1
		} else if left.Steps, left.Next = left.Steps-1, math.MaxInt64; left.Steps == 0 {
			*left = unspared{}
		} else if olderTables[left.Steps-1].column == "seq" {
			left.Next = t.state.OlderSeq
		}
		return commits < mostCommits, from.supply(t, keys)
	})
}

func (t *session) spareStubs(ids []int64) error {
	found := stubs{}
	t.queueStubs(found, ids)
	err := t.flush()
	var rows []row
	for id, kept := range found {
		rows = append(rows, t.spareOf(ofPayment, id, kept[0].key))
	}
	t.insertSpares(rows)
	return err
}

func (t *session) sparePayments(seqs []int64) error {
	stored, err := t.payments(seqs)
	if err != nil {
		return err
	}
	shown, err := t.describe(stored)
	for i := range shown {
		t.postRequest(&stored[i])
		t.postProgress(stored[i].Seq, new(payments.Progress), &shown[i].Progress)
	}
	t.insertSpares(mapped(stored, func(p Payment) row { return t.spareOf(ofPayment, short(p.ID[:]), p.ID.secondHalf()) }))
	return err
}

func (t *session) spareOthers(ids []int64) error {
	t.insertSpares(mapped(ids, func(id int64) row { return t.spareOf(ofOtherKey, id, half{}) }))
	return nil
}

func (t *session) linkEvents(lasts []int64) error {
	t.exec(`UPDATE gateway_events SET previous = coalesce((SELECT e.last FROM gateway_events e WHERE e.last < gateway_events.last ORDER BY e.last DESC LIMIT 1), 0)
		WHERE last = ANY($1) AND previous = 0`, lasts)
	return nil
}

func (b bookTable) older() olderTable {
	return olderTable{keyTable(b), func(t *session, keys []int64) error {
		for _, key := range keys {
			t.postRow(b, key)
		}
		return nil
	}}
}
