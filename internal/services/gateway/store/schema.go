package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

// schemaVersion covers the tables, formats.go and the fields of state, of which a replica drops any that it does not know.
// A release that changes one adds a migration.
const schemaVersion = len(migrations)

// A payment's row is written once and deleted once. What changes is packed, by page and by batch. Times are Unix microseconds.
// The columns id, claim, reference and link hold 8 bytes of a hash, or 0 for none, so readers compare the whole value.
const schema = `
CREATE TABLE gateway_payments (
	seq BIGINT PRIMARY KEY, id BIGINT NOT NULL, claim BIGINT NOT NULL, reference BIGINT NOT NULL, created BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_payments_by_id ON gateway_payments (id);
CREATE INDEX gateway_payments_by_claim ON gateway_payments (claim) WHERE claim <> 0;
CREATE INDEX gateway_payments_by_reference ON gateway_payments (reference, seq) WHERE reference <> 0;

CREATE TABLE gateway_pages (
	number BIGINT PRIMARY KEY, created BIGINT NOT NULL, ended BIGINT NOT NULL, queues BIGINT NOT NULL, kinds BIGINT NOT NULL, slots BYTEA NOT NULL);
CREATE INDEX gateway_pages_by_created ON gateway_pages (created);
CREATE INDEX gateway_pages_by_ended ON gateway_pages (ended) WHERE ended <> 0;
CREATE INDEX gateway_pages_queued ON gateway_pages (number) WHERE queues <> 0;

CREATE TABLE gateway_verdicts (seq BIGINT PRIMARY KEY, due BIGINT NOT NULL, reason BYTEA NOT NULL);
CREATE INDEX gateway_verdicts_by_due ON gateway_verdicts (due) WHERE due <> 0;

CREATE TABLE gateway_batches (number BIGINT PRIMARY KEY, link BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_batches_by_link ON gateway_batches (link) WHERE link <> 0;

CREATE TABLE gateway_progress (number BIGINT PRIMARY KEY, ended BIGINT NOT NULL, kept BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_progress_open ON gateway_progress (number) WHERE ended = 0;
CREATE INDEX gateway_progress_unused ON gateway_progress (ended) WHERE kept = 0;

CREATE TABLE gateway_found (likeness BIGINT, ref BIGINT, body BYTEA NOT NULL, PRIMARY KEY (likeness, ref));

CREATE TABLE gateway_events (last BIGINT PRIMARY KEY, created BIGINT NOT NULL, batch BIGINT NOT NULL, body BYTEA NOT NULL);
`

// By default PostgreSQL vacuums a table once a fifth of it is dead, which for a day's payments is too seldom.
// Truncating a table would lock it, and hashes do not compress.
const postgresTuning = `
ALTER TABLE gateway_state SET (vacuum_truncate = false);
ALTER TABLE gateway_payments SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.05);
ALTER TABLE gateway_pages SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
ALTER TABLE gateway_progress SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 2000);
ALTER TABLE gateway_events SET (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
ALTER TABLE gateway_batches ALTER body SET STORAGE EXTERNAL;
ALTER TABLE gateway_progress ALTER body SET STORAGE EXTERNAL;
ALTER TABLE gateway_events ALTER body SET STORAGE EXTERNAL;
`

// booksSchema is what statements are made from. A key named block also holds the ledger.
const booksSchema = `
CREATE TABLE gateway_entries (number BIGINT PRIMARY KEY, sealed BIGINT NOT NULL, ended BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_entries_by_sealed ON gateway_entries (sealed, number);
CREATE INDEX gateway_entries_long_lived ON gateway_entries (ended) WHERE ` + isLongLived + `;

CREATE TABLE gateway_costs (block BIGINT PRIMARY KEY, created BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_costs_by_created ON gateway_costs (created);

CREATE TABLE gateway_holdings (block BIGINT PRIMARY KEY, created BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_holdings_by_created ON gateway_holdings (created);
`

// migration takes a database from one schema to the next. All that are due share one transaction, so none may take time that
// grows with the database. Each route has its own schema, and only route 0 runs the statements that name the sharedTables. From its commit on, every transaction of an older replica fails with ErrForeign.
type migration struct {
	statements, postgresOnly string
	// fill runs after the statements of all migrations, since it uses this release's code. It may change the state.
	fill func(*session) error
}

// migrations are in order, and a new one goes last. An empty database has schema 0.
var migrations = [...]migration{
	{statements: schema, postgresOnly: postgresTuning},
	{statements: booksSchema, fill: (*session).enterOpenBatches},
	verdictsMigration,
	keysMigration,
	wholeMigration,
	witnessMigration,
	asideMigration,
	oldKeysMigration,
	refusalsMigration,
	debtsMigration,
	notesMigration,
	lostOrphansMigration,
	joined(routesMigration, receiptsMigration, arrivalsMigration, eventsMigration, accountEventsMigration, indexMigration, longLivedMigration, spendingMigration, feedsMigration,
		finalRefusalsMigration, clockMigration, spareMigration, doubtsMigration, returnsMigration, directoryMigration, lossesMigration,
		onwardEndsMigration, dueInTurnMigration),
	joined(
		prunedLinksMigration,
	),
}

// joined makes one migration of the changes of one release.
func joined(parts ...migration) (all migration) {
	for _, part := range parts {
		all.statements += part.statements + ";"
		all.postgresOnly += part.postgresOnly + ";"
	}
	all.fill = func(t *session) (err error) {
		for i := 0; i < len(parts) && err == nil; i++ {
			if parts[i].fill != nil {
				err = parts[i].fill(t)
			}
		}
		return err
	}
	return all
}

var errTablesInUse = errors.New("it needs a migration, and another session, such as pg_dump, is using its tables: start again once that has ended")

// ErrOlder is for a command that has not been asked to upgrade the database.
var ErrOlder = fmt.Errorf("%w: an earlier release wrote it, and could not use it after a migration; "+
	"run that release's command, or first start this release's gateway, which migrates it", ErrForeign)

// create checks that a route's tables are missing or this gateway's, and brings them to this release's schema.
func (s *Store) create(ctx context.Context) error { return s.patiently(ctx, (*session).migrate) }

// patiently repeats a migration for some seconds while its tables are in use.
func (s *Store) patiently(ctx context.Context, migrate func(*session) error) error {
	for tries := 10; ; tries-- {
		if err := s.locked(ctx, migrate); !errors.Is(err, errTablesInUse) || tries == 1 || !service.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// createShared is create for route 0, whichever route this is. It migrates all routes in one commit, also those that nobody serves.
// Only a database's own gateway may do that.
func (s *Store) createShared(ctx context.Context) error {
	return s.base.patiently(ctx, func(t *session) error {
		if exists, err := t.hasTable("gateway_state"); err != nil {
			return err
		} else if !exists {
			return t.migrate()
		} else if err := t.loadAnyState(); err != nil || t.state.Schema == schemaVersion {
			return err
		}
		all, own := map[int64]listing{0: s.route}, s.view(0, s.route)
		if own.identity = s.identity; t.state.Schema > lastWithoutRoutes {
			var err error
			if all, err = t.listings(); err != nil {
				return err
			} else if err := own.findIn(all); err != nil {
				return err
			}
		}
		numbers := slices.Sorted(maps.Keys(all))
		for _, number := range numbers {
			t.lock(routeLock(number))
		}
		for _, number := range numbers {
			route := own
			if number != own.number {
				route = s.view(number, all[number])
			}
			if err := t.on(route).migrate(); err != nil {
				return err
			}
		}
		return nil
	})
}

// recreate is create for a route that was open when its tables went.
func (s *Store) recreate(ctx context.Context) error {
	if s.identity == "" {
		return fmt.Errorf("%w: %s", ErrStale, wentBack)
	} else if err := s.createShared(ctx); err != nil {
		return err
	}
	return s.base.locked(ctx, func(t *session) error { return s.list(t.on(s)) })
}

func (t *session) migrate() (err error) {
	defer func() {
		if hasCode(err, lockNotAvailable) && t.state.Schema > 0 { // Before the state is read, it is the writers' lock.
			err = errTablesInUse
		}
	}()
	t.lock(routeLock(t.store.number))
	t.exec("CREATE TABLE IF NOT EXISTS gateway_state (version BIGINT PRIMARY KEY, body BYTEA NOT NULL)")
	if err := t.flush(); err != nil {
		return err
	}
	versions, err := column[int64](t, "SELECT version FROM gateway_state ORDER BY version DESC LIMIT 1")
	if err != nil {
		return err
	} else if len(versions) == 0 {
		t.exec("INSERT INTO gateway_state (version, body) VALUES (0, $1)", []byte("{}"))
	}
	if err := t.loadAnyState(); err != nil || t.state.Schema == schemaVersion && cmp.Or(t.state.Identity, t.store.identity) == t.state.Identity {
		return err
	}
	if t.store.keepsSchema && 0 < t.state.Schema && t.state.Schema < schemaVersion {
		return ErrOlder
	}
	if t.store.db.IsPostgres { // While it waits for a table, it holds up every older replica.
		t.exec("SET LOCAL lock_timeout = '100ms'")
	}
	if err := t.dropLeftovers(); err != nil {
		return err
	}
	for _, statement := range t.dueStatements() {
		t.exec(statement)
		if err := t.flush(); err != nil { // PostgreSQL prepares all statements of a flush before it runs any.
			return err
		}
	}
	for _, step := range migrations[t.state.Schema:] {
		if err = t.flush(); err == nil && step.fill != nil {
			err = step.fill(t)
		}
		if err != nil {
			return err
		}
	}
	if t.state.Stale != "" && (t.state.Schema <= lastWithoutRoutes || t.state.Stale == isCopy) {
		t.markLost(t.state.Stale)
	}
	t.state.Schema, t.state.Identity = schemaVersion, cmp.Or(t.state.Identity, t.store.identity)
	t.savePostings()
	body, _ := json.Marshal(t.state)                   // A state always encodes.
	t.exec("UPDATE gateway_state SET body = $1", body) // Its version stays, so an old or empty database still shows as one.
	t.saveEvents()
	return nil
}

// dueStatements returns those of the migrations that the route has yet to run.
func (t *session) dueStatements() (due []string) {
	for _, step := range migrations[t.state.Schema:] {
		if t.store.db.IsPostgres {
			step.statements += ";" + step.postgresOnly
		}
		for statement := range strings.SplitSeq(step.statements, ";") {
			if strings.TrimSpace(statement) != "" && (t.store.number == 0 || !sharedTables.MatchString(statement)) {
				due = append(due, statement)
			}
		}
	}
	return due
}

var createdTable, laterRoutesTable = regexp.MustCompile(`CREATE TABLE (\w+)`), regexp.MustCompile(`^gateway\d+_`)

const lastWithoutRoutes = 12

// dropLeftovers deals with a dump of an older schema that was loaded over a newer database. The tables that it lacks are not its own.
func (t *session) dropLeftovers() error {
	if t.state.Schema == 0 {
		return nil
	}
	for _, match := range createdTable.FindAllStringSubmatch(strings.Join(t.dueStatements(), ";"), -1) {
		if exists, err := t.hasTable(match[1]); err != nil {
			return err
		} else if exists {
			t.exec("DROP TABLE " + match[1])
			t.state.Stale = isCopy
		}
	}
	if t.store.number == 0 && t.state.Schema <= lastWithoutRoutes {
		names, err := t.tables()
		if err != nil {
			return err
		}
		for _, name := range names {
			if laterRoutesTable.MatchString(name) {
				t.exec("DROP TABLE " + name)
				t.state.Stale = isCopy
			}
		}
	}
	return t.flush()
}

func (t *session) hasTable(name string) (bool, error) {
	names, err := t.tables()
	return slices.Contains(names, t.store.rename(name)), err
}

func (t *session) tables() ([]string, error) {
	if t.store.db.IsPostgres {
		return column[string](t, "SELECT tablename::text FROM pg_tables WHERE schemaname = current_schema()")
	}
	return column[string](t, "SELECT name FROM sqlite_schema WHERE type = 'table'")
}
