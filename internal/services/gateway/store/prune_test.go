package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

func (f *fixture) pruneAll() { f.is(f.Prune(f.Context(), -time.Hour), nil) }

// rows counts payments, pages, verdicts, batches, their progress, and events.
func (f *fixture) rows() []int {
	return mapped([]string{"payments", "pages", "verdicts", "batches", "progress", "events"}, func(table string) (count int) {
		f.is(f.db.Reader.QueryRow("SELECT COUNT(*) FROM gateway_"+table).Scan(&count), nil)
		return count
	})
}

func TestPruningLeavesOnlyWhatIsRecentOrUnfinished(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 3_000)
		f.judge(Verdict{Seq: 1}, Verdict{Seq: 2, Until: time.Now().Add(time.Hour)})
		first, second := f.seal(Deposits, 1_000), f.seal(Deposits, 2_000)
		f.record(first, payments.Succeeded, first.Members)
		f.is(errors.Join(f.term.Carried(f.Context(), first.Number, nil), f.term.Carried(f.Context(), second.Number, nil)), nil)
		f.record(second, payments.Succeeded, second.Members[1:])
		f.record(second, payments.Owed, second.Members[:1])
		before, owed := f.rows(), f.get("1003")
		f.is(f.Prune(f.Context(), time.Hour), nil)
		f.equal(f.rows(), before)

		f.pruneAll()
		f.equal(f.rows(), []int{2, 2, 1, 1, 1, 0})
		f.equal(f.get("1003"), owed)
		for _, b := range []Batch{first, second} {
			f.equal(ok(f.KnowsLink(f.Context(), protocol.Ashgrove, b.Link.Hash())), true)
			f.equal(ok(f.KnowsLink(f.Context(), protocol.Brindle, b.Link.Hash())), false)
		}

		f.record(second, payments.Succeeded, second.Members)
		ok(f.Cancel(f.Context(), IDOf("2")))
		f.pruneAll()
		f.equal(f.rows(), make([]int, 6))
		f.equal(ok(f.Backlog(f.Context())), Backlog{Leader: "leader"})
		f.deposits(0, 1)
		f.equal(f.queue(Deposits), []int64{3_001})
	})
}

func TestPruningWaitsForEveryWebhook(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx := f.Context()
		f.is(ok(f.LeaseFeed(ctx, "gone", "replica", time.Minute)).Resign(ctx), nil)
		f.deposits(1, 2)
		b := f.seal(Deposits, 2)
		f.record(b, payments.Succeeded, b.Members)
		f.is(f.term.Carried(ctx, b.Number, nil), nil)
		events := ok(f.Events(ctx, 0, 10))
		feed, err := f.LeaseFeed(ctx, "books", "replica", time.Minute)
		f.is(err, nil)
		f.is(feed.Save(ctx, events[1].Number), nil)
		f.pruneAll()
		f.equal(ok(f.Events(ctx, 0, 10)), events)
		f.equal(ok(f.WebhookLags(ctx))["books"], time.Duration(0))

		f.equal(f.ForgetWebhook(ctx, "books") != nil && f.ForgetWebhook(ctx, "typo") != nil, true)
		f.is(f.ForgetWebhook(ctx, "gone"), nil)
		f.pruneAll()
		f.equal(f.rows(), make([]int, 6))
		f.is(errOf(f.Events(ctx, events[0].Number, 10)), ErrPruned)
	})
}

func TestPruningDoesNotWaitForABackup(t *testing.T) {
	onBoth(t, func(f *fixture) {
		backup := ok(f.db.Reader.BeginTx(f.Context(), &f.db.Snapshot))
		defer func() { f.is(backup.Rollback(), nil) }()
		f.is(backup.QueryRow("SELECT version FROM gateway_state").Scan(new(int)), nil)
		ctx, cancel := context.WithTimeout(f.Context(), transactionTimeout)
		defer cancel()
		f.is(f.Prune(ctx, 0), nil)
		f.is(ctx.Err(), nil)
	})
}

func TestAReaderIsToldOfEventsThatItHasMissed(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 2)
		f.judge(Verdict{Seq: 1}, Verdict{Seq: 2})
		events := ok(f.Events(f.Context(), 0, 10))
		f.pruneAll()
		f.is(errOf(f.Events(f.Context(), events[0].Number, 10)), ErrPruned)
		f.is(errOf(f.Events(f.Context(), events[1].Number, 10)), nil)
		f.is(errOf(f.Events(f.Context(), 0, 10)), nil)
	})
}
