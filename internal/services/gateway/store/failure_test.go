package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// eventually repeats a call, as a client does after an error.
func (f *fixture) eventually(call func() error) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); call() != nil; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.is(call(), nil)
		}
	}
}

func (f *fixture) tryDeposit(key string) func() error {
	return func() error { return errOf(f.Accept(f.Context(), []Submission{deposit(key)})) }
}

// onEachTable runs statements in which %[1]s stands for a table.
func (f *fixture) onEachTable(statements string) {
	query := "SELECT name FROM sqlite_schema WHERE type = 'table' AND name LIKE 'gateway%'"
	if f.db.IsPostgres {
		query = "SELECT tablename FROM pg_tables WHERE tablename LIKE 'gateway%'"
	}
	f.is(f.locked(f.Context(), func(t *session) error {
		for _, table := range ok(column[string](t, query)) {
			for statement := range strings.SplitSeq(statements, ";") {
				t.exec(fmt.Sprintf(statement, table))
			}
		}
		return nil
	}), nil)
}

// backUp is like a snapshot of a disk, which nothing in it gives away.
func (f *fixture) backUp() (restore func()) {
	f.onEachTable("CREATE TABLE old_%[1]s AS SELECT * FROM %[1]s")
	return func() {
		if f.db.IsPostgres {
			f.onEachTable("ALTER TABLE %[1]s REPLICA IDENTITY FULL") // They are published, and gateway_origin has no key.
		}
		if f.onEachTable("DELETE FROM %[1]s; INSERT INTO %[1]s SELECT * FROM old_%[1]s"); f.db.IsPostgres {
			ok(f.db.Writer.Exec(setOrigin))
		}
	}
}

func TestARunningReplicaNoticesAnOldOrEmptyDatabase(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		for _, isEmpty := range []bool{false, true} {
			f := replicaOf(t, fresh()).lead(time.Minute)
			f.deposits(1, 1)
			restore := f.backUp()
			ok(f.Cancel(t.Context(), IDOf("1")))
			if restore(); isEmpty && f.db.IsPostgres {
				f.onEachTable("DROP TABLE %[1]s")
			}
			if p, err := f.Get(t.Context(), IDOf("1")); err == nil {
				t.Errorf("a cancelled payment is shown as %s", p.Status)
			}
			f.is(f.term.Renew(t.Context()), ErrNotLeader)
			f.is(f.tryDeposit("2")(), ErrStale)
			f.is(replicaOf(t, f.location).tryDeposit("2")(), ErrStale)
		}
	})
}

// The leader is frozen through a restore, and another replica commits so much that the version gives nothing away.
func TestALeaderCannotActOnWhatARestoreHasLost(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		for _, isPaymentLost := range []bool{true, false} {
			f := replicaOf(t, fresh()).lead(time.Minute)
			f.deposits(1, 2)
			b := f.seal(Deposits, 1)
			restore := f.backUp()
			if isPaymentLost {
				f.deposits(3, 3)
			} else {
				f.record(b, payments.Succeeded, b.Members)
			}
			planned := f.plan(Deposits, 10)
			restore()
			other := replicaOf(t, f.location)
			for n := 10; n < 15; n++ {
				other.deposits(n, n)
			}
			f.is(f.trySeal(planned), ErrNotLeader)
			f.is(f.term.Renew(t.Context()), ErrNotLeader)
		}
	})
}

func TestAReplicaThatFreezesWithTheLockIsEvicted(t *testing.T) {
	t.Parallel()
	f := replicaOf(t, databasetest.Postgres(t))
	for _, partOfAQuery := range []string{"", "Q\x00\x00\x10\x00SELECT"} {
		frozen := ok(pgconn.Connect(t.Context(), f.location))
		defer frozen.Close(t.Context())
		ok(frozen.Exec(t.Context(), "BEGIN; "+strings.Replace(takeLock, "$1", "1", 1)+"; SET LOCAL idle_in_transaction_session_timeout = 0").ReadAll())
		ok(frozen.Conn().Write([]byte(partOfAQuery)))
		f.is(f.catchUp(t.Context()), nil)
	}
}

// A pooler such as PgBouncer may run each transaction on another connection.
func TestNoTransactionLeavesAnythingOnItsConnection(t *testing.T) {
	t.Parallel()
	f := replicaOf(t, databasetest.Postgres(t)+"&default_query_exec_mode=exec").lead(time.Minute)
	playALife(f)
	f.pruneAll()
	var left int
	f.is(f.db.Writer.QueryRow(`SELECT (SELECT COUNT(*) FROM pg_prepared_statements) + (SELECT COUNT(*) FROM pg_settings WHERE source = 'session' AND name NOT LIKE 'transaction%')
		+ (SELECT COUNT(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())`).Scan(&left), nil)
	f.equal(left, 0)
	f.equal(ok(f.inspect()).Risks, []string{
		"PostgreSQL has fsync = off, so a power cut can lose acknowledged payments",
		"PostgreSQL waits for no synchronous standby, so a failover or a restore can lose acknowledged payments",
		"PostgreSQL has data_checksums = off, so it may not notice a damaged page",
	})
}

// The log's own writer is held back, so a commit that nobody waited for is lost with the server's memory.
func TestACrashOfPostgresLosesNothingThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	server := databasetest.NewServer(t, "fsync=off", "synchronous_commit=off", "wal_writer_delay=10s")
	var count atomic.Int64
	var acknowledged [40][]Submission
	var clients sync.WaitGroup
	replicas := []*fixture{replicaOf(t, server.URL("postgres")), replicaOf(t, server.URL("postgres"))}
	paying, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range acknowledged {
		clients.Go(func() {
			for n := 0; paying.Err() == nil; n++ {
				if key := fmt.Sprint(i, "-", n); replicas[i%2].tryDeposit(key)() == nil {
					acknowledged[i] = append(acknowledged[i], deposit(key))
					count.Add(1)
				}
			}
		})
	}
	f := replicas[0]
	f.eventually(func() error {
		if count.Load() < 400 {
			return errors.New("too few payments are acknowledged")
		}
		return nil
	})
	server.Crash()
	stop()
	clients.Wait()
	server.Start("fsync=off")
	f.eventually(func() error {
		answers, err := f.Accept(t.Context(), slices.Concat(acknowledged[:]...))
		f.equal(slices.IndexFunc(answers, func(a Acceptance) bool { return !a.IsRepeat }), -1)
		f.equal(errors.Is(err, ErrStale), false)
		return err
	})
}

// After the first, PostgreSQL closes the connection. After the second, it reports that the commit succeeded.
const byTerminating, byCancelling = "pg_terminate_backend(pid, 60000)", "pg_cancel_backend(pid)"

// interruptCommit ends a write while it waits for the standby.
func (f *fixture) interruptCommit(how string, write func() error) {
	f.Helper()
	failed := make(chan error)
	go func() { failed <- write() }()
	f.eventually(func() error {
		return f.db.Reader.QueryRow("SELECT " + how + " FROM pg_stat_activity WHERE wait_event = 'SyncRep'").Scan(new(bool))
	})
	f.equal(<-failed != nil, true)
}

func (f *fixture) brief() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), 300*time.Millisecond)
	f.Cleanup(cancel)
	return ctx
}

// A caller who hears of a failure pays again under a new key, and one who has seen an event asks only for later ones.
func TestNoRefusalOrEventRestsOnThePrimaryAlone(t *testing.T) {
	t.Parallel()
	_, standby, location := databasetest.NewPair(t, "fsync=off")
	f := replicaOf(t, location).lead(time.Minute)
	f.deposits(1, 2)
	b := f.seal(Deposits, 1)

	standby.Crash()
	f.interruptCommit(byTerminating, func() error { return f.term.Record(t.Context(), b.Number, reaching(payments.Sent, b.Members)) })
	if events, err := f.Events(f.brief(), 0, 1); err == nil {
		t.Errorf("it shows %+v", events)
	}
	if events, err := f.EventsOf(f.brief(), "", 0, 1); err == nil {
		t.Errorf("it shows an account %+v", events)
	}
	f.interruptCommit(byTerminating, func() error { return errOf(f.term.Seal(t.Context(), nil, []Verdict{{Seq: 2}})) })
	if _, err := f.Cancel(f.brief(), IDOf("2")); err == nil || errors.Is(err, ErrNotCancellable) {
		t.Errorf("it answers: %v", err)
	}
}

func TestNothingIsAcknowledgedBeforeTheStandbyHasIt(t *testing.T) {
	t.Parallel()
	primary, standby, location := databasetest.NewPair(t, "fsync=off", "synchronous_commit=off")
	f := replicaOf(t, location).lead(time.Minute)
	f.deposits(1, 1)

	// A payment and a cancellation become visible on the primary alone.
	standby.Crash()
	f.interruptCommit(byCancelling, f.tryDeposit("2"))
	f.interruptCommit(byTerminating, func() error { return errOf(f.Cancel(t.Context(), IDOf("1"))) })
	f.equal(f.queue(Deposits), []int64{2})
	f.equal(errOf(f.Get(f.brief(), IDOf("1"))) != nil, true)
	f.equal(errOf(f.Get(f.brief(), IDOf("2"))) != nil, true)
	f.equal(errOf(f.Events(f.brief(), 0, 1)) != nil, true)
	f.equal(errOf(f.Accept(f.brief(), []Submission{deposit("2")})) != nil, true)

	standby.Start("fsync=off")
	f.eventually(f.tryDeposit("2"))
	primary.Crash()
	f.equal(f.tryDeposit("3")() != nil, true)
	f.is(standby.Promote(), nil)
	f.eventually(f.tryDeposit("3"))
	var queue []Payment
	f.eventually(func() (err error) { // Each connection to the old primary fails once.
		queue, err = f.term.Queued(t.Context(), Deposits, 10)
		return err
	})
	f.equal(seqsOf(queue), []int64{2, 3})
}
