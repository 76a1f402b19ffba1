package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
)

// departureTerm leads to the payments of a page that have left the queue some number of times.
func departureTerm(seq int64, times uint64) uint64 {
	return searchTerm('d', binary.AppendUvarint(binary.AppendVarint(nil, seq/pageSize), times))
}

var errSlotIsOld = fmt.Errorf("%w: a payment that has left the queue is shown in it", errCorrupt)

// checkDepartures fails if one of some payments has left the queue since the version of its page that the database returns.
//
// SECURITY: a disk that drops a write returns that older version, and a paid payment would be sent again under a new reference.
func (s *Store) checkDepartures(ctx context.Context, seqs []int64) error {
	if len(seqs) == 0 {
		return nil
	}
	var index *indexView
	return s.readAfter(ctx, func(t *session) {
		t.queueSlots(seqs)
		index = t.queueIndex(searches, wholeLog)
	}, func(*session) error { return index.checkDepartures(seqs) })
}

// checkQueued is checkDepartures for a snapshot that has loaded the slots of some payments. It makes no query unless one is queued.
func (t *session) checkQueued(stored []Payment) error {
	seqs := slices.DeleteFunc(seqsOf(stored), func(seq int64) bool { return !t.slot(seq).stage.isQueued() })
	if len(seqs) == 0 {
		return nil
	}
	index, err := t.openIndex(searches)
	if err != nil {
		return err
	}
	return index.checkDepartures(seqs)
}

// checkDepartureOf is checkDepartures for one payment, which may be unknown.
func (s *Store) checkDepartureOf(ctx context.Context, id ID) error {
	return s.read(ctx, func(t *session) error {
		found, err := t.selectPayments("id = $1", short(id[:]))
		if err = cmp.Or(err, t.loadSlots(seqsOf(found)...)); err != nil {
			return err
		}
		return t.checkQueued(found)
	})
}

func (v *indexView) checkDepartures(seqs []int64) error {
	next := func(seq int64) uint64 { return departureTerm(seq, v.t.slot(seq).departures+1) }
	v.runs = v.reaching(span{slices.Min(seqs), slices.Max(seqs)})
	found, err := v.all(mapped(seqs, next))
	if slices.ContainsFunc(found, func(p posting) bool { return v.t.slot(p.value).stage.isQueued() && p.term == next(p.value) }) {
		return errSlotIsOld
	}
	return err
}
