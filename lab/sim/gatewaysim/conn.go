package gatewaysim

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/must"
)

// idleLimit is how long a writer may hold the lock, as the gateway asks of PostgreSQL.
const idleLimit = 10 * time.Second

var errConnectionLost = errors.New("the connection to the database was lost")

// connect puts the server between a process and its pools.
func (s *server) connect(p *process, db *database.DB) {
	for _, pool := range []**sql.DB{&db.Reader, &db.Writer} {
		direct := *pool
		*pool = sql.OpenDB(connector{s, p, direct, pool == &db.Writer})
		(*pool).SetMaxOpenConns(direct.Stats().MaxOpenConnections)
		(*pool).SetMaxIdleConns(direct.Stats().MaxOpenConnections)
	}
}

type connector struct {
	server   *server
	process  *process
	direct   *sql.DB
	isWriter bool
}

func (c connector) Driver() driver.Driver { return c.direct.Driver() }
func (c connector) Close() error          { return c.direct.Close() }

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	opened := &conn{connector: c, statements: map[string]prepared{}}
	err := opened.alone(ctx, func() (err error) {
		if opened.held, err = c.direct.Conn(context.Background()); err != nil {
			return err
		}
		return opened.held.Raw(func(raw any) error {
			opened.raw = raw.(rawConn)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	c.server.conns = append(c.server.conns, opened)
	return opened, nil
}

type rawConn interface {
	driver.Conn
	driver.ConnBeginTx
}

// conn is one connection. A transaction takes time to begin and to commit, and its statements take none.
type conn struct {
	connector
	held       *sql.Conn
	raw        rawConn
	statements map[string]prepared
	tx         driver.Tx
	idle       *time.Timer
	isCut      bool
}

// reach takes a request to the server.
func (c *conn) reach(ctx context.Context) error {
	if err := c.process.travel(ctx, c.server.w.databaseDistance); err != nil {
		return err
	}
	return c.check()
}

func (c *conn) check() error {
	if c.isCut || c.server.isDown || c.process.isDead || c.process.lacksDatabase {
		return errConnectionLost
	}
	return nil
}

// enter reaches the server, and takes the lock for a writer.
func (c *conn) enter(ctx context.Context) error {
	if err := c.reach(ctx); err != nil || !c.isWriter {
		return err
	}
	select {
	case c.server.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := c.check()
	if err != nil {
		c.leave()
	}
	return err
}

func (c *conn) leave() {
	if c.isWriter {
		<-c.server.lock
	}
}

// alone runs a statement outside any transaction.
func (c *conn) alone(ctx context.Context, do func() error) error {
	if err := c.enter(ctx); err != nil {
		return err
	}
	defer c.leave()
	return do()
}

func (c *conn) run(ctx context.Context, do func() error) error {
	if err := c.check(); err != nil {
		return err
	} else if c.tx == nil {
		return c.alone(ctx, do)
	}
	return do()
}

func (c *conn) BeginTx(ctx context.Context, options driver.TxOptions) (_ driver.Tx, err error) {
	if err := c.enter(ctx); err != nil {
		return nil, err
	}
	if c.tx, err = c.raw.BeginTx(context.Background(), options); err != nil {
		c.tx = nil
		c.leave()
		return nil, err
	}
	if c.isWriter {
		c.idle = time.AfterFunc(idleLimit, func() {
			c.server.w.reached("frozen writer lost the lock")
			c.cut()
		})
	}
	return c, nil
}

func (c *conn) Commit() error {
	w := c.server.w
	if c.isWriter {
		c.process.pass(beforeCommit)
	}
	if err := c.reach(context.Background()); err != nil || c.isWriter && c.server.flaky > 0 && w.chance(c.server.flaky) {
		c.cut()
		return errConnectionLost
	}
	if err := c.end(c.tx.Commit); err != nil || !c.isWriter {
		return err
	}
	w.record(c.process.name, "commit")
	c.process.pass(afterCommit)
	if err := c.reach(context.Background()); err != nil || c.server.flaky > 0 && w.chance(c.server.flaky) {
		w.reached("answer to a commit lost")
		c.cut()
		return errConnectionLost
	}
	return nil
}

func (c *conn) Rollback() error {
	if c.tx == nil {
		return nil
	}
	return c.end(c.tx.Rollback)
}

func (c *conn) end(how func() error) error {
	if c.idle != nil {
		c.idle.Stop()
	}
	c.tx = nil
	defer c.leave()
	return how()
}

func (c *conn) cut() {
	c.isCut = true
	must.Do(c.Rollback())
}

// IsValid implements driver.Validator.
func (c *conn) IsValid() bool { return !c.isCut }

// ResetSession implements driver.SessionResetter.
func (c *conn) ResetSession(context.Context) error {
	if c.isCut {
		return driver.ErrBadConn
	}
	return nil
}

func (c *conn) Close() error {
	c.cut()
	c.server.conns = slices.DeleteFunc(c.server.conns, func(other *conn) bool { return other == c })
	for _, s := range c.statements {
		must.Do(s.Stmt.Close())
	}
	return c.held.Close()
}

func (c *conn) Begin() (driver.Tx, error) { return nil, errors.ErrUnsupported }

// Prepare keeps its statements, since parsing them again would take most of a run.
func (c *conn) Prepare(text string) (driver.Stmt, error) {
	if known, isKnown := c.statements[text]; isKnown {
		return known, nil
	}
	parsed, err := c.raw.Prepare(text)
	if err != nil {
		return nil, err
	}
	c.statements[text] = prepared{parsed, c}
	return c.statements[text], nil
}

type prepared struct {
	driver.Stmt
	conn *conn
}

func (prepared) Close() error { return nil }

func (s prepared) ExecContext(ctx context.Context, args []driver.NamedValue) (result driver.Result, err error) {
	err = s.conn.run(ctx, func() (err error) {
		result, err = s.Stmt.(driver.StmtExecContext).ExecContext(context.Background(), args)
		return err
	})
	return result, err
}

func (s prepared) QueryContext(ctx context.Context, args []driver.NamedValue) (rows driver.Rows, err error) {
	err = s.conn.run(ctx, func() (err error) {
		rows, err = s.Stmt.(driver.StmtQueryContext).QueryContext(context.Background(), args)
		return err
	})
	return rows, err
}
