package store

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// One commit of Prune deletes at most this much, so that it holds the lock for a few milliseconds.
const (
	pagesAtOnce = 8
	rowsAtOnce  = 64
)

// Prune deletes the payments that ended longer ago than a retention, with their batches and events.
// It keeps their keys, the payments in doubt, and what a webhook has neither received nor set aside.
// A payment stays as long as any of the 128 in its page that has ended. Any replica may call it.
func (s *Store) Prune(ctx context.Context, retention time.Duration) error {
	err := s.writeWhile(ctx, func(t *session) (bool, error) {
		if hasMore, err := t.redate(); hasMore || err != nil {
			return hasMore, err
		}
		// SECURITY: an end that has not been compared with the ledgers since its retention passed may have been erased by a reorg.
		checkedAt, err := t.lastCheck()
		if err != nil {
			return false, err
		}
		return t.prune(min(t.longerAgoThan(retention), min(checkedAt, t.lastOnwardCheck())-retention.Microseconds()))
	})
	if err == nil {
		err = cmp.Or(s.supplyOlder(ctx), s.mergeIndexes(ctx, true), s.read(ctx, (*session).checkDeferrals))
	}
	if err != nil || s.db.IsPostgres {
		return err
	}
	return s.file.checkpoint(ctx, s.db.Writer)
}

// writeWhile commits a step again and again, for as long as it reports that there may be more to do.
func (s *Store) writeWhile(ctx context.Context, step func(*session) (bool, error)) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = s.write(ctx, func(t *session) (err error) {
			hasMore, err = step(t)
			return err
		})
	}
	return err
}

func (t *session) prune(before int64) (hasDeleted bool, _ error) {
	before = min(before, cmp.Or(t.state.Unwitnessed.HeldSince, before))
	hooks, err := t.allHooks()
	if err != nil {
		return false, err
	} else if len(hooks) > 0 {
		var unsent int64
		t.queueFirstEventAfter(&unsent, slices.MinFunc(hooks, func(a, b *hook) int { return cmp.Compare(a.Position, b.Position) }).Position)
		if err := t.flush(); err != nil {
			return false, err
		}
		before = min(before, cmp.Or(unsent, before))
	}
	// Events name payments, and both name batches.
	for _, step := range []func(int64) (bool, error){t.pruneEvents, t.prunePayments, t.pruneBatches, t.pruneCheckpoints, t.pruneEras, t.pruneSpending, t.ageFound} {
		if hasDeleted, err := step(before); hasDeleted || err != nil {
			return hasDeleted, err
		}
	}
	return false, nil
}

func (t *session) pruneEvents(before int64) (bool, error) {
	var old []int64
	err := t.each(func(rows scanner) error {
		var last, created int64
		err := rows.Scan(&last, &created)
		if created < before {
			old = append(old, last)
		}
		return err
	}, "SELECT last, created FROM gateway_events ORDER BY last LIMIT $1", rowsAtOnce)
	if err != nil || len(old) == 0 {
		return false, err
	}
	t.state.PrunedEvent = max(t.state.PrunedEvent, old[len(old)-1])
	t.exec("DELETE FROM gateway_events WHERE last = ANY($1)", old)
	t.exec("DELETE FROM gateway_account_events WHERE last = ANY($1)", old)
	return true, nil
}

func (t *session) prunePayments(before int64) (bool, error) {
	pages, err := t.selectPages("ended <> 0 AND ended < $1 ORDER BY ended LIMIT $2", before, pagesAtOnce)
	if err != nil || len(pages) == 0 {
		return false, err
	}
	var seqs, judged []int64
	for _, p := range pages {
		for seq, s := range p.all() {
			if s.stage.hasEnded() {
				seqs = append(seqs, seq)
			}
		}
		t.state.Books.PaymentsFrom = laterOf(t.state.Books.PaymentsFrom, p.ended)
		p.ended, p.isChanged = 0, true // A recovery may have reopened all of its payments that had ended.
	}
	if seqs, err = t.withoutDoubted(seqs); err == nil {
		seqs, err = t.withoutUnwatched(seqs, pages, before)
	}
	if err == nil {
		err = t.keepKeys(seqs)
	}
	if err != nil {
		return false, err
	}
	members := map[int64]int{}
	for _, seq := range seqs {
		if batch := t.slot(seq).batch; batch == 0 {
			judged = append(judged, seq)
		} else {
			members[batch]++
		}
		t.setSlot(seq, slot{})
	}
	for number, count := range members {
		t.exec("UPDATE gateway_progress SET kept = kept - $2 WHERE number = $1", number, count)
	}
	t.exec("DELETE FROM gateway_verdicts WHERE seq = ANY($1)", judged)
	t.exec("DELETE FROM gateway_onward_ends WHERE seq = ANY($1)", seqs)
	t.exec("DELETE FROM gateway_returns WHERE seq = ANY($1)", seqs)
	t.exec("DELETE FROM gateway_payments WHERE seq = ANY($1)", seqs)
	return true, nil
}

func (t *session) pruneBatches(before int64) (bool, error) {
	numbers, err := column[int64](t, "SELECT number FROM gateway_progress WHERE kept = 0 AND ended > 0 AND ended < $1 ORDER BY ended LIMIT $2", before, rowsAtOnce)
	if err != nil || len(numbers) == 0 {
		return false, err
	}
	t.keepLinks(numbers)
	t.exec("DELETE FROM gateway_progress WHERE number = ANY($1)", numbers)
	t.exec("DELETE FROM gateway_debts WHERE number = ANY($1)", numbers)
	t.exec("DELETE FROM gateway_batches WHERE number = ANY($1)", numbers)
	return true, nil
}
