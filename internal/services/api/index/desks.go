package index

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"sync"
)

// In a transaction of database/sql, every query starts a goroutine and binds its statement anew, which costs a third as much
// as SQLite takes to answer. So SQLite's readers keep their connections, and begin and end their own transactions.

// keptDesks is how many connections are kept while nothing uses them.
const keptDesks = ReadConnections - 6

// desk is a reader's connection, with the statements that it has prepared.
type desk struct {
	*sql.Conn
	bound      map[statement]runner
	begin, end *sql.Stmt
}

type desks struct {
	mu       sync.Mutex
	free     []*desk
	isClosed bool
	// taken has a place for each desk in use, so that nobody waits for a connection that lies free here.
	taken chan struct{}
}

// use calls work in a transaction.
func (all *desks) use(ctx context.Context, db *sql.DB, work func(*desk) error) error {
	select {
	case all.taken <- struct{}{}:
		defer func() { <-all.taken }()
	case <-ctx.Done():
		return ctx.Err()
	}
	d, err := all.take(ctx, db)
	if err != nil {
		return err
	}
	lasting := context.WithoutCancel(ctx)
	_, err = d.begin.ExecContext(lasting)
	defer func() {
		_, unended := d.end.ExecContext(lasting)
		all.put(d, unended == nil)
	}()
	if err != nil {
		return err
	}
	return work(d)
}

func (all *desks) take(ctx context.Context, db *sql.DB) (_ *desk, err error) {
	all.mu.Lock()
	if last := len(all.free) - 1; last >= 0 {
		defer all.mu.Unlock()
		d := all.free[last]
		all.free = all.free[:last]
		return d, nil
	}
	all.mu.Unlock()
	d := &desk{bound: map[statement]runner{}}
	if d.Conn, err = db.Conn(ctx); err != nil {
		return nil, err
	}
	var unprepared error
	d.begin, err = d.PrepareContext(ctx, "BEGIN")
	d.end, unprepared = d.PrepareContext(ctx, "ROLLBACK")
	if err = errors.Join(err, unprepared); err != nil {
		d.discard()
	}
	return d, err
}

func (all *desks) put(d *desk, isSound bool) {
	all.mu.Lock()
	isKept := isSound && !all.isClosed && len(all.free) < keptDesks
	if isKept {
		all.free = append(all.free, d)
	}
	all.mu.Unlock()
	if !isKept {
		d.discard()
	}
}

// discard closes the connection and its statements.
func (d *desk) discard() { _ = d.Raw(func(any) error { return driver.ErrBadConn }) }

func (all *desks) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, d := range all.free {
		d.discard()
	}
	all.free, all.isClosed = nil, true
}
