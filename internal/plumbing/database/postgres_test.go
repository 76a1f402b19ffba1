package database

import (
	"context"
	"database/sql"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/stdlib"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
)

func TestMain(m *testing.M) { databasetest.Main(m) }

func TestAHostThatHasBecomeReadOnlyIsLeft(t *testing.T) {
	t.Parallel()
	db := must.Get(Open(databasetest.Postgres(t), Options{}))
	defer db.Close()
	var name string
	must.Do(db.Reader.QueryRowContext(t.Context(), "SELECT current_database()").Scan(&name))
	must.Get(db.Writer.ExecContext(t.Context(), "ALTER DATABASE "+name+" SET default_transaction_read_only = on; SET default_transaction_read_only = on"))
	if _, err := db.Writer.ExecContext(t.Context(), "CREATE TABLE t ()"); err == nil {
		t.Fatal("it takes writes")
	}
	if _, err := db.Reader.ExecContext(t.Context(), "SELECT 1"); err == nil {
		t.Error("a reader has stayed on it, or has connected to it again")
	}
}

func TestAStatementThatIsOnlySlowEndsAtSomeAttempt(t *testing.T) {
	t.Parallel()
	db := must.Get(Open(databasetest.Postgres(t), Options{Patience: 50 * time.Millisecond}))
	defer db.Close()
	err := ErrSilent
	for attempts := 0; errors.Is(err, ErrSilent) && attempts < 12; attempts++ {
		err = db.Watch(t.Context(), func(ctx context.Context, _ func()) error {
			_, err := db.Writer.ExecContext(ctx, "SELECT pg_sleep(0.3)")
			return err
		})
	}
	if err != nil {
		t.Error(err)
	}
}

func TestTheEnvironmentsSettingsGoBeforeTheDefaults(t *testing.T) {
	location := databasetest.Postgres(t)
	timeout := func() (timeout time.Duration, _ error) {
		db := must.Get(Open(location, Options{}))
		defer db.Close()
		conn, err := db.Reader.Conn(t.Context())
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		err = conn.Raw(func(raw any) error { timeout = raw.(*stdlib.Conn).Conn().Config().ConnectTimeout; return nil })
		return timeout, err
	}
	t.Setenv("PGCONNECT_TIMEOUT", "77")
	if got, err := timeout(); got != 77*time.Second {
		t.Errorf("the timeout is %s, with the error %v", got, err)
	}
	t.Setenv("PGTARGETSESSIONATTRS", "standby")
	if _, err := timeout(); err == nil {
		t.Error("it has connected to a primary")
	}
}

func TestABurstsConnectionsAreGivenBack(t *testing.T) {
	t.Parallel()
	db := must.Get(Open(databasetest.Postgres(t), Options{Readers: 8}))
	defer db.Close()
	var burst []*sql.Conn
	for range 8 {
		burst = append(burst, must.Get(db.Reader.Conn(t.Context())))
	}
	for _, conn := range burst {
		must.Do(conn.Close())
	}
	for deadline := time.Now().Add(2 * time.Minute); db.Reader.Stats().OpenConnections > 1; time.Sleep(100 * time.Millisecond) {
		if must.Do(db.Reader.PingContext(t.Context())); time.Now().After(deadline) {
			t.Fatalf("%d connections are still open", db.Reader.Stats().OpenConnections)
		}
	}
}
