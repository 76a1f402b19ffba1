package store

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"trestle.example/trestle/internal/plumbing/database"
)

// PostgreSQL's settings last for one transaction, since a pooler may give the next one another connection. Every query has an
// index, and a plan that was cached while a table was small must use it too. Such a plan would also read all dead rows for
// a join or for max(), so the frequent queries have neither.
const (
	configure = `SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
		set_config('jit', 'off', true), set_config('idle_in_transaction_session_timeout', '10s', true)`

	// Every write shares the lock 0, only so that evictFrozen can find it.
	beginWrite = configure + `, set_config('lock_timeout', '250ms', true), set_config('synchronous_commit', 'off', true),
		pg_advisory_xact_lock_shared(1953654131, 0)`
	takeLock = "SELECT pg_advisory_xact_lock(1953654131, $1)"

	// confirm adds an empty record to the log. The transaction's commit then waits until the disk and the synchronous standby
	// have that record, and with it every commit that is visible now.
	confirm = configure + `, pg_logical_emit_message(true, 'trestle', ''), set_config('client_min_messages', 'warning', true),
		CASE WHEN current_setting('synchronous_commit') <> 'remote_apply' THEN set_config('synchronous_commit', 'on', true) END`

	// evictFrozen ends each session that is writing, if it has been waiting for its client. No timeout of the server covers
	// a client that froze halfway through sending a statement or receiving its rows. A client that is only short of CPU looks the same,
	// and would have to do its work again. So it gets most of a lease, unless an acceptance ($1) may be waiting for a row that it has written.
	evictFrozen = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()
		AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 1953654131 AND granted)
		AND wait_event_type = 'Client' AND state_change < clock_timestamp() - CASE WHEN $1 AND backend_xid IS NOT NULL THEN interval '700ms' ELSE interval '2s' END`

	lockNotAvailable, undefinedTable, undefinedColumn = "55P03", "42P01", "42703"
)

type postgresTransaction struct {
	ctx    context.Context
	conn   *pgx.Conn
	queued pgx.Batch
	// hasBegun means that a flush has succeeded, so the transaction has the lock that it began with.
	hasBegun bool
	// askedAt is when the server was last given something to answer.
	askedAt       *time.Time
	mustReplicate bool
}

// onPostgres runs do again if it has not got its lock. Its first flush has then failed.
func (db *DB) onPostgres(ctx context.Context, pool *sql.DB, how access, askedAt *time.Time, do func(transaction) error) error {
	pooled, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer pooled.Close()
	return pooled.Raw(func(driver any) error {
		for {
			t := &postgresTransaction{ctx: ctx, conn: driver.(*stdlib.Conn).Conn(), askedAt: askedAt, mustReplicate: db.mustReplicate}
			failure := t.run(how, do)
			if !hasCode(failure, lockNotAvailable) {
				return failure
			}
			if _, err := t.conn.Exec(ctx, evictFrozen, how == optimistic); err != nil {
				return fmt.Errorf("end the session of a frozen replica: %w", err)
			} else if t.hasBegun {
				return failure
			}
		}
	})
}

func (t *postgresTransaction) run(how access, do func(transaction) error) error {
	defer t.rollback()
	if how <= snapshot {
		// SECURITY: a standby refuses this level, so no balancer can give the read to one that lacks a payment.
		t.queue(nil, "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY")
		t.queue(nil, configure)
		return do(t)
	}
	level := "READ COMMITTED"
	if how.hasOneSnapshot() {
		level = "REPEATABLE READ"
	}
	t.queue(nil, "BEGIN ISOLATION LEVEL "+level)
	t.queue(nil, beginWrite)
	t.lock(how)
	t.queue(nil, "SET LOCAL lock_timeout = '2s'") // Any later wait is for a commit's last moments, unless its replica has frozen.
	return do(t)
}

func (t *postgresTransaction) lock(id access) { t.queue(nil, takeLock, int32(id)) }

// SECURITY: the session is the one that had the snapshot, so no failover can have taken away what that showed.
func (t *postgresTransaction) beginWriting() {
	t.queue(nil, "COMMIT")
	t.queue(nil, "BEGIN ISOLATION LEVEL READ COMMITTED")
	t.queue(nil, beginWrite)
}

func (t *postgresTransaction) given(columns []string, values []int64) (with string, args []any) {
	var arrays []string
	for i := range columns {
		own := make([]int64, len(values)/len(columns))
		for n := range own {
			own[n] = values[n*len(columns)+i]
		}
		arrays, args = append(arrays, fmt.Sprintf("$%d::BIGINT[]", i+1)), append(args, own)
	}
	return fmt.Sprintf("WITH given (%s) AS (SELECT * FROM unnest(%s)) ", strings.Join(columns, ", "), strings.Join(arrays, ", ")), args
}

// rollback also runs after the context has ended. If it fails, the driver closes the connection.
func (t *postgresTransaction) rollback() {
	if t.conn.PgConn().TxStatus() != 'I' {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(t.ctx), time.Second)
		defer cancel()
		_, _ = t.conn.Exec(ctx, "ROLLBACK")
	}
}

func (t *postgresTransaction) queue(scan func(scanner) error, text string, args ...any) {
	if statement := t.queued.Queue(text, args...); scan != nil {
		statement.Query(func(rows pgx.Rows) error {
			for rows.Next() {
				if err := scan(rows); err != nil {
					return err
				}
			}
			return rows.Err()
		})
	}
}

func (t *postgresTransaction) insert(table string, rows []row, onConflict string) {
	if len(rows) == 0 {
		return
	}
	var arrays []any
	text := "INSERT INTO " + table + " SELECT * FROM unnest("
	for i := range rows[0].integers {
		arrays = append(arrays, mapped(rows, func(r row) int64 { return r.integers[i] }))
		text += fmt.Sprintf("$%d::BIGINT[], ", len(arrays))
	}
	arrays = append(arrays, mapped(rows, func(r row) []byte { return r.body }))
	t.queue(nil, fmt.Sprintf("%s$%d::BYTEA[]) %s", text, len(arrays), onConflict), arrays...)
}

func (t *postgresTransaction) flush() error {
	queued := t.queued
	if t.queued = (pgx.Batch{}); queued.Len() == 0 {
		return nil
	}
	*t.askedAt = time.Now()
	err := t.conn.SendBatch(t.ctx, &queued).Close()
	t.hasBegun = t.hasBegun || err == nil
	return err
}

// commit frees the lock before it waits for the disk, so that writes share that wait instead of queuing for one each.
// SECURITY: chaining keeps both transactions in one session, so no crash or failover can come between them unnoticed.
func (t *postgresTransaction) commit(onUnlocked func()) error {
	t.queue(nil, "COMMIT AND CHAIN")
	t.queue(nil, confirm)
	if onUnlocked != nil {
		if err := t.flush(); err != nil {
			return err
		}
		onUnlocked()
	}
	// SECURITY: a change of the settings also ends the wait, as when Patroni gives up on a standby. So they are read on both sides of it.
	var before, after durability
	t.queue(before.scan, selectDurability)
	t.queue(nil, "COMMIT")
	t.queue(after.scan, selectDurability)
	// SECURITY: a server that has just been given its standbys' names waits for none until its checkpointer has read them too.
	var standbys database.Standbys
	t.queue(func(row scanner) error { return row.Scan(standbys.Columns()...) }, database.SelectStandbys)
	err := t.flush()
	// SECURITY: if somebody cancels the wait for the standby, PostgreSQL reports success and only adds a warning.
	if warning := database.TakeWarning(t.conn.PgConn()); warning != nil && warning.Routine == "SyncRepWaitForLSN" {
		return warning
	}
	if pgconn.Timeout(err) {
		return fmt.Errorf("PostgreSQL is still waiting for its disk, or for a synchronous standby: %w", err)
	}
	if err = cmp.Or(err, before.check(t.mustReplicate), after.check(t.mustReplicate)); err == nil && standbys.IsStuck {
		return database.ErrNoStandby
	}
	return err
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}

// isMissing reports whether PostgreSQL lacks this release's tables, as after a restore under a running replica.
func isMissing(err error) bool { return hasCode(err, undefinedTable) || hasCode(err, undefinedColumn) }
