package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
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

func (c *connector) Connect(ctx context.Context) (_ driver.Conn, failures error) {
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
	for first, turn := c.preferred.Load(), int64(0); turn < int64(len(hosts)); turn++ {
		ways := hosts[(first+turn)%int64(len(hosts))]
		config.Host, config.Port, config.TLSConfig, config.Fallbacks = ways[0].Host, ways[0].Port, ways[0].TLSConfig, ways[1:]
		conn, err := stdlib.GetConnector(*config, retire).Connect(ctx)
		if err == nil {
			c.preferred.Store(first + turn)
			return conn, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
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
