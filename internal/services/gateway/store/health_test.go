package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (f *fixture) inspect() (Inspection, error) {
	return Inspect(f.Context(), f.location, protocol.OnlyRoute(protocol.Deployment{}), testTreasury)
}

func TestInspectingMigratesNothing(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.equal(ok(f.inspect()).IsOlder, false)
		f.is(f.write(f.Context(), func(t *session) error { t.state.Schema--; return nil }), nil)
		for range 2 {
			f.equal(ok(f.inspect()).IsOlder, true)
		}
	})
}

func TestInspectingMixesNoLogIntoABackup(t *testing.T) {
	c := crash(t)
	copyFile(t, c.vacuumed, c.path)
	f := &fixture{TB: t, location: c.path}
	f.equal(ok(f.inspect()).Stale, isReplaced)
	f.equal(bytes.Equal(ok(os.ReadFile(c.path)), ok(os.ReadFile(c.vacuumed))), true)
}

func TestAServerThatWaitsForAMissingStandbySaysSo(t *testing.T) {
	t.Parallel()
	_, standby, location := databasetest.NewPair(t)
	f := replicaOf(t, location)
	f.equal(ok(f.Standbys(t.Context())), database.Standbys{Connected: 1, AreAwaited: true})
	backup := ok(pgconn.Connect(t.Context(), location+"&replication=true&application_name=pg_basebackup"))
	defer backup.Close(t.Context())
	standby.Crash()
	for deadline := time.Now().Add(time.Minute); errOf(f.inspect()) == nil && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	f.is(errOf(f.inspect()), database.ErrNoStandby)
	f.equal(ok(f.Standbys(t.Context())), database.Standbys{IsStuck: true, AreAwaited: true})
	f.is(errOf(Open(t.Context(), location, protocol.Deployment{}, testTreasury)), database.ErrNoStandby)
}

func TestAFullDatabaseFailsItsCheckUntilItHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, large := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")), deposit("large")
		large.Request.Reference = string(make([]byte, 100_000))
		ok(f.db.Writer.Exec("PRAGMA max_page_count = 1"))
		f.equal(errOf(f.Accept(t.Context(), []Submission{large})) != nil && f.Check(t.Context()) != nil, true)
		ok(f.db.Writer.Exec("PRAGMA max_page_count = 1000"))
		time.Sleep(2 * faultLasts)
		f.is(f.Check(t.Context()), nil)
	})
}

func TestNoFlippedBitOfAPaymentGoesUnnoticed(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 1)
		var body []byte
		f.is(f.db.Reader.QueryRow("SELECT body FROM gateway_payments").Scan(&body), nil)
		for bit := range 8 * len(body) {
			damaged := bytes.Clone(body)
			damaged[bit/8] ^= 1 << (bit % 8)
			f.is(decode(paymentFormat, damaged, new(Payment)), errCorrupt)
		}
		body[bytes.Index(body, deposit("1").Request.Recipient.Bytes())] ^= 1
		ok(f.db.Writer.Exec(f.db.Adapt("UPDATE gateway_payments SET body = $1"), body))
		f.is(errOf(f.term.Queued(f.Context(), Deposits, 1)), errCorrupt)
		f.is(f.fault.Load().err, errCorrupt)
	})
}

// setClock puts a PostgreSQL database's clock off by some time, for its new connections.
func (f *fixture) setClock(offset string) {
	ok(f.db.Writer.Exec(`CREATE OR REPLACE FUNCTION public.clock_timestamp() RETURNS timestamptz LANGUAGE sql
		AS $$ SELECT pg_catalog.clock_timestamp() + interval '` + offset + `' $$`))
	ok(f.db.Writer.Exec("DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET search_path = public, pg_catalog', current_database()); END $$"))
	f.db.Reconnect()
}

func TestALeaseEndsWhenTheClockGoesBack(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t))
	f.setClock("10 minutes")
	f.lead(3 * time.Second).setClock("0")
	f.equal(ok(f.Backlog(t.Context())).Leader, "")
	f.is(errOf(f.Lease(t.Context(), "next", time.Minute)), nil)
}

func TestAPeriodsBatchesDoNotDependOnTheDatabasesClock(t *testing.T) {
	f := replicaOf(t, databasetest.Postgres(t)).lead(time.Minute)
	f.deposits(1, 2)
	for _, offset := range []string{"3 hours", "-9 hours"} {
		f.setClock(offset)
		b := f.seal(Deposits, 1)
		f.record(b, payments.Succeeded, b.Members)
		f.is(f.term.Carried(t.Context(), b.Number, nil), nil)
	}
	f.equal(ok(f.BatchesAround(t.Context(), transfer.Period{From: time.Now(), To: time.Now()})), []int64{1, 2})
}
