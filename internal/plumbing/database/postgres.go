package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"trestle.example/trestle/internal/plumbing/service"
)

// isSet reports whether a URL or the environment has one of libpq's settings.
func isSet(location, name, variable string) bool {
	return strings.Contains(location, name+"=") || os.Getenv(variable) != ""
}

// parse reads a URL. Unless it or the environment says otherwise, hosts that take no writes or do not answer are passed over.
func parse(location string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(location)
	if err != nil {
		return nil, err
	}
	if !isSet(location, "connect_timeout", "PGCONNECT_TIMEOUT") {
		config.ConnectTimeout = connectTimeout
	}
	if !isSet(location, "target_session_attrs", "PGTARGETSESSIONATTRS") {
		config.ValidateConnect = takesWrites
	}
	return config, nil
}

const connectTimeout = 2 * time.Second

// takesWrites is libpq's target_session_attrs=read-write, but for its comment. Without that, Pgpool-II may ask a standby.
func takesWrites(ctx context.Context, conn *pgconn.PgConn) error {
	results, err := conn.Exec(ctx, "/*NO LOAD BALANCE*/ SELECT current_setting('transaction_read_only')").ReadAll()
	if err == nil && string(results[0].Rows[0][0]) == "on" {
		return pgconn.ErrReadOnlyConnection
	}
	return err
}

// connector tries first the host that worked last. In the URL's order, every new connection would wait for a host that is dead.
type connector struct {
	url       string
	db        *DB
	preferred atomic.Int64
}

func (*connector) Driver() driver.Driver { return stdlib.GetDefaultDriver() }

func (c *connector) Connect(ctx context.Context) (driver.Conn, error) {
	config, err := parse(c.url) // This reads certificates and password files, which may have been replaced.
	if err != nil {
		return nil, err
	}
	config.OnNotice = keepWarning
	staysOpen, generation := config.OnPgError, c.db.generation.Load()
	config.OnPgError = func(conn *pgconn.PgConn, refusal *pgconn.PgError) bool {
		if refusal.Code == readOnlyTransaction { // The host is no longer the primary, so its readers are out of date too.
			c.db.generation.Add(1)
		}
		return staysOpen(conn, refusal)
	}
	retire := stdlib.OptionResetSession(func(context.Context, *pgx.Conn) error {
		if c.db.generation.Load() != generation {
			return driver.ErrBadConn
		}
		return nil
	})
	hosts := hostsOf(config)
	connectIf := func(isWanted pgconn.AfterConnectFunc) (driver.Conn, error) {
		return c.race(ctx, len(hosts), func(ctx context.Context, host int) (driver.Conn, error) {
			own, ways := config.Copy(), hosts[host]
			own.Host, own.Port, own.TLSConfig, own.Fallbacks, own.AfterConnect = ways[0].Host, ways[0].Port, ways[0].TLSConfig, ways[1:], isWanted
			return stdlib.GetConnector(*own, retire).Connect(ctx)
		})
	}
	if len(hosts) > 1 {
		if conn, err := connectIf(canCommit); !errors.Is(err, ErrNoStandby) {
			return conn, err
		}
	}
	return connectIf(nil) // A primary that waits for its standbys can still say so.
}

// headStart is how long the preferred host has to itself, and how long one that has refused is left alone.
const headStart = 200 * time.Millisecond

// race returns the first connection to any host, or fails once all have. While a dead host is silent, the others are asked again
// and again, so a standby is found as soon as it has been promoted.
func (c *connector) race(ctx context.Context, hosts int, connect func(context.Context, int) (driver.Conn, error)) (driver.Conn, error) {
	type outcome struct {
		host int
		conn driver.Conn
		err  error
	}
	racing, stop := context.WithCancel(ctx)
	defer stop()
	outcomes, preferred := make(chan outcome), int(c.preferred.Load())%hosts
	try := func(host int, after time.Duration) {
		if after > 0 && !service.Sleep(racing, after) {
			return
		}
		conn, err := connect(racing, host)
		select {
		case outcomes <- outcome{host, conn, err}:
		case <-racing.Done():
			if err == nil {
				_ = conn.Close() // Another host has won.
			}
		}
	}
	go try(preferred, 0)
	othersTurn := time.NewTimer(headStart)
	defer othersTurn.Stop()
	for failures, haveBegun := make([]error, hosts), false; ; {
		select {
		case <-ctx.Done():
			return nil, errors.Join(append(failures, ctx.Err())...)
		case <-othersTurn.C:
			for host := range hosts {
				if host != preferred {
					go try(host, 0)
				}
			}
			haveBegun = true
		case got := <-outcomes:
			if got.err == nil {
				if was := int(c.preferred.Swap(int64(got.host))); was != got.host && errors.Is(failures[was%hosts], ErrNoStandby) {
					c.db.generation.Add(1) // Its readers are out of date.
				}
				return got.conn, nil
			} else if failures[got.host] = got.err; !slices.Contains(failures, nil) {
				return nil, errors.Join(failures...)
			} else if !haveBegun {
				othersTurn.Reset(0)
			}
			go try(got.host, headStart)
		}
	}
}

// hostsOf returns the ways to reach each host, such as with and without TLS.
func hostsOf(config *pgx.ConnConfig) [][]*pgconn.FallbackConfig {
	hosts := [][]*pgconn.FallbackConfig{{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}}
	for _, way := range config.Fallbacks {
		if last := hosts[len(hosts)-1][0]; way.Host != last.Host || way.Port != last.Port {
			hosts = append(hosts, nil)
		}
		hosts[len(hosts)-1] = append(hosts[len(hosts)-1], way)
	}
	return hosts
}

const warningKey, readOnlyTransaction = "warning", "25006"

func keepWarning(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.SeverityUnlocalized == "WARNING" {
		conn.CustomData()[warningKey] = (*pgconn.PgError)(notice)
	}
}

// TakeWarning returns the last warning that PostgreSQL has sent on a connection since the previous call, or nil.
func TakeWarning(conn *pgconn.PgConn) *pgconn.PgError {
	warning, _ := conn.CustomData()[warningKey].(*pgconn.PgError)
	delete(conn.CustomData(), warningKey)
	return warning
}

// Reconnect closes PostgreSQL's idle connections, and the others before their next use. Call it after a timeout: if their host has
// gone silent, each would cost another.
func (db *DB) Reconnect() {
	if !db.IsPostgres {
		return
	}
	db.generation.Add(1)
	for _, pool := range []*sql.DB{db.Reader, db.Writer} {
		pool.SetMaxIdleConns(0)
		pool.SetMaxIdleConns(pool.Stats().MaxOpenConnections)
	}
}
