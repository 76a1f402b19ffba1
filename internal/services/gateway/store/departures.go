package store

import (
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
	}, func(t *session) error {
		next := func(seq int64) uint64 { return departureTerm(seq, t.slot(seq).departures+1) }
		index.runs = index.reaching(span{slices.Min(seqs), slices.Max(seqs)})
		found, err := index.all(mapped(seqs, next))
		if slices.ContainsFunc(found, func(p posting) bool { return t.slot(p.value).stage.isQueued() && p.term == next(p.value) }) {
			return errSlotIsOld
		}
		return err
	})
}
