package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

// overtaken makes one attempt to accept a submission, and runs something between its snapshot and its commit.
func (f *fixture) overtaken(one Submission, meanwhile func()) error {
	f.is(f.catchUp(f.Context()), nil)
	c, d := f.candidateOf(one), newDecision()
	return f.transact(f.Context(), optimistic, func(t *session) (err error) {
		d.precedents = ok(t.precedents([]*candidate{c}))
		f.is(t.decide(c, d), nil)
		meanwhile()
		t.beginWriting()
		t.save(d)
		return t.commit(nil)
	})
}

func TestACommitFailsIfAnotherHasChangedWhatItReliedOn(t *testing.T) {
	limited := func(key string) Submission {
		one := deposit(key)
		one.Daily.Amount = 25 * protocol.Unit
		return one
	}
	refused := deposit("refused")
	refused.Refusal = errors.New("no")
	onBoth(t, func(f *fixture) {
		other := replicaOf(f.TB, f.location)
		cedar := other.route("cedar")
		f.accept(limited("first"), deposit("second").by("other"))
		for _, c := range []struct {
			name      string
			loser     Submission
			meanwhile func()
		}{
			{"a limit, on another route", limited("over"), func() { cedar.accept(limited("within")) }},
			{"a key", deposit("a"), func() { other.accept(deposit("a")) }},
			{"a key, on another route", deposit("b"), func() { cedar.accept(deposit("b")) }},
			{"a key in quotes", deposit("c"), func() { other.accept(deposit(`"c"`)) }},
			{"a key without quotes", deposit(`"d"`), func() { other.accept(deposit("d")) }},
			{"a refusal", deposit("refused"), func() { other.accept(refused) }},
			{"an arrival's reference", invoice("e", Deposits, "x"), func() { other.accept(invoice("f", Instant, "x")) }},
			{"a queued payment's reference", invoice("g", Deposits, "y"), func() { other.accept(invoice("h", Deposits, "y")); f.is(other.catchUp(f.Context()), nil) }},
			{"a loss of data", deposit("i"), func() { f.is(other.MarkStale(f.Context(), "a test says so"), nil) }},
		} {
			f.is(f.overtaken(deposit("beside "+c.name).by("other"), func() { other.accept(deposit("also " + c.name).by("other")) }), nil)
			if err := f.overtaken(c.loser, c.meanwhile); !database.IsRace(err) {
				f.Errorf("after %s, the commit gives %v", c.name, err)
			}
		}
	})
}

func (s Submission) by(caller string) Submission {
	s.Caller = caller
	return s
}

func TestAPaymentIsAcknowledgedAndShownWhileAnotherHasTheLock(t *testing.T) {
	t.Parallel()
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	other := replicaOf(t, f.location)
	cedar := other.route("cedar").lead(time.Minute)
	f.deposits(1, 1)
	f.is(other.catchUp(t.Context()), nil)
	f.is(f.write(t.Context(), func(*session) error {
		for _, replica := range []*fixture{f, other} {
			one := order(fmt.Sprint(replica.process))
			made := replica.accept(one)[0].Payment
			f.equal([]payments.Payment{other.get(one.Key), f.accept(one)[0].Payment}, []payments.Payment{made, made})
		}
		f.equal(ok(other.Backlog(t.Context())).Queues[SponsoredBurns].Queued, int64(2))
		cedar.pay(2, 2)
		return nil
	}), nil)
	f.equal(f.queue(SponsoredBurns), []int64{2, 3})
}

// The leader has read them in one order, and a crash takes back the writes that gave them their Seqs. The last gets the same one again.
func TestATermEndsIfArrivalsAreTakenInAgainInAnotherOrder(t *testing.T) {
	onBoth(t, func(f *fixture) {
		other := replicaOf(f.TB, f.location)
		for _, key := range []string{"a", "b", "c"} {
			other.accept(deposit(key))
		}
		restore := f.backUp()
		f.is(replicaOf(f.TB, f.location).catchUp(f.Context()), nil)
		planned := f.plan(Deposits, 1)
		restore()
		ok(f.db.Writer.Exec(`UPDATE gateway_arrivals SET number = (SELECT min(number) FROM gateway_arrivals) - 1
			WHERE number = (SELECT number FROM gateway_arrivals ORDER BY number LIMIT 1 OFFSET 1)`))
		f.is(f.trySeal(planned), ErrNotLeader)
	})
}

func TestAQueueIsReadFromItsFirstPayment(t *testing.T) {
	onBoth(t, func(f *fixture) {
		first := func() int64 {
			f.queue(Deposits)
			f.is(f.term.Renew(f.Context()), nil)
			return ok(reading(f.Context(), f.Store, func(t *session) (int64, error) { return t.state.Queues[Deposits].FirstPage, nil }))
		}
		f.deposits(1, 3*pageSize)
		b := f.seal(Deposits, 2*pageSize)
		f.equal(first(), int64(2))
		f.is(f.term.Carried(f.Context(), b.Number, []int64{5}), nil)
		f.equal([]int64{first(), f.queue(Deposits)[0]}, []int64{0, 5})
	})
}

func TestNoTransactionReadsTheDeadRowsThatABackupKeeps(t *testing.T) {
	t.Parallel()
	// On a shared server, any other test's open write would keep the state's column arrivals from rising.
	f := replicaOf(t, databasetest.NewServer(t, "fsync=off").URL("postgres")).lead(time.Minute)
	watcher := ok(pgx.Connect(t.Context(), f.location))
	defer watcher.Close(t.Context())
	backup := ok(pgx.Connect(t.Context(), f.location))
	defer backup.Close(t.Context())
	ok(backup.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"))
	feed := ok(f.LeaseFeed(t.Context(), "books", "replica", time.Minute))
	f.deposits(-1, -1)
	f.seal(Deposits, 1)
	ok(watcher.Exec(t.Context(), "ANALYZE")) // Plans are then made for tables of one row.
	const rounds = 40
	for n := range rounds {
		f.deposits(n*pageSize, (n+1)*pageSize-1)
		b := f.seal(Deposits, pageSize)
		f.record(b, payments.Sent, b.Members)
		f.is(feed.Renew(t.Context()), nil)
		f.is(f.MergeIndexes(t.Context()), nil)
	}
	f.Close() // Its sessions then report what they have read.
	f.eventually(func() error {
		return watcher.QueryRow(t.Context(), "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' HAVING count(*) = 2").Scan(new(int))
	})
	var slow []string
	// The indexes' logs are folded at 16 rows here, so a reader finds 8 live ones on average.
	f.is(watcher.QueryRow(t.Context(), `SELECT array_agg(indexrelname::text) FILTER (WHERE idx_tup_read > CASE relname WHEN 'gateway_index_log' THEN 8 ELSE 4 END * idx_scan)
		 FROM pg_stat_user_indexes
		WHERE idx_scan >= $1 AND relname <> 'gateway_payments' HAVING count(*) > 5`, rounds).Scan(&slow), nil)
	f.equal(slow, []string(nil))
}
