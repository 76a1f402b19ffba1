package store

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"trestle.example/trestle/internal/plumbing/database"
)

// PostgreSQL's settings last for one transaction, since a pooler may give the next one another connection. Every query has an
// index, and a plan that was cached while a table was small must use it too.
const (
	configure = `SELECT set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true),
		set_config('jit', 'off', true), set_config('idle_in_transaction_session_timeout', '10s', true)`

	takeLock = configure + `, set_config('lock_timeout', '250ms', true), set_config('synchronous_commit', 'off', true),
		pg_advisory_xact_lock(1953654131, 1)`

	// confirm adds an empty record to the log. The transaction's commit then waits until the disk and the synchronous standby
	// have that record, and with it every commit that is visible now.
	confirm = configure + `, pg_logical_emit_message(true, 'trestle', ''), set_config('client_min_messages', 'warning', true),
		CASE WHEN current_setting('synchronous_commit') <> 'remote_apply' THEN set_config('synchronous_commit', 'on', true) END`

	// evictFrozen ends the session that holds the lock, if it has been waiting for its client. No timeout of the server covers
	// a client that froze halfway through sending a statement or receiving its rows.
	evictFrozen = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE locktype = 'advisory' AND classid = 1953654131 AND objid = 1 AND granted AND datname = current_database()
		AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '700ms'`

	lockNotAvailable, undefinedTable = "55P03", "42P01"
)

type postgresTransaction struct {
	ctx    context.Context
	conn   *pgx.Conn
	queued pgx.Batch
}

// onPostgres runs do again if it has not got the lock. Its first flush has then failed.
func onPostgres(ctx context.Context, pool *sql.DB, isWrite bool, do func(transaction) error) error {
	pooled, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer pooled.Close()
	return pooled.Raw(func(driver any) error {
		t := &postgresTransaction{ctx: ctx, conn: driver.(*stdlib.Conn).Conn()}
		if !isWrite {
			// SECURITY: a standby refuses this level, so no balancer can give the read to one that lacks a payment.
			return t.run(do, "SERIALIZABLE, READ ONLY", configure)
		}
		for {
			if err := t.run(do, "READ COMMITTED", takeLock, "SET LOCAL lock_timeout = 0"); !hasCode(err, lockNotAvailable) {
				return err
			}
			if _, err := t.conn.Exec(ctx, evictFrozen); err != nil {
				return fmt.Errorf("end the session of a frozen replica: %w", err)
			}
		}
	})
}

func (t *postgresTransaction) run(do func(transaction) error, isolation string, first ...string) error {
	defer t.rollback()
	t.queued = pgx.Batch{}
	t.queue(nil, "BEGIN ISOLATION LEVEL "+isolation)
	for _, text := range first {
		t.queue(nil, text)
	}
	return do(t)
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
	return t.conn.SendBatch(t.ctx, &queued).Close()
}

// commit frees the lock before it waits for the disk, so that writes share that wait instead of queuing for one each.
// SECURITY: chaining keeps both transactions in one session, so no crash or failover can come between them unnoticed.
func (t *postgresTransaction) commit(onUnlocked func()) error {
	t.queue(nil, "COMMIT AND CHAIN")
	t.queue(nil, confirm)
	if err := t.flush(); err != nil {
		return err
	}
	onUnlocked()
	_, err := t.conn.Exec(t.ctx, "COMMIT")
	// SECURITY: if somebody cancels the wait for the standby, PostgreSQL reports success and only adds a warning.
	if warning := database.TakeWarning(t.conn.PgConn()); warning != nil && warning.Routine == "SyncRepWaitForLSN" {
		return warning
	}
	if pgconn.Timeout(err) {
		return fmt.Errorf("PostgreSQL is still waiting for its disk, or for a synchronous standby: %w", err)
	}
	return err
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}
