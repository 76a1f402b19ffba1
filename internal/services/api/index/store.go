package index

import (
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/protocol"
)

const (
	// ReadConnections is how many snapshots can be open at once.
	ReadConnections = 18
	// maxIdleTime is how long a reader's connection is kept unused, so that an idle route holds few.
	maxIdleTime = time.Minute
	// maxLogBytes is the size at which SQLite's write-ahead log is emptied. At peak it is a third of that, unless readers overlap.
	maxLogBytes = 128 << 20
	// patience is how long PostgreSQL may take over one statement before its connections are given up.
	patience = 15 * time.Second
)

// ErrForeign means that a database was created for another deployment, or by another version.
var ErrForeign = errors.New("the index belongs to another deployment or version; check the deployment file, or give this replica an empty database")

// Store is the index's database. It is safe for concurrent use, and belongs to one process.
type Store struct {
	db             *database.DB
	reader, writer pool
	desks          desks
	// isGuest means that the database may have other routes' tables, so this one's names begin with its identity.
	isGuest bool

	route     protocol.Route
	network   protocol.Network
	visit     Visit
	archive   atomic.Pointer[archive]
	restoring sync.Mutex

	committing sync.Mutex
	histories  [2]atomic.Pointer[History]
	// lastCommits has each side's history before and after its newest commit, which may still be under way.
	lastCommits [2]atomic.Pointer[[2]History]
	fits        atomic.Pointer[laneFits] // at the last snapshot's blocks
	losses      atomic.Uint64
	lineage     atomic.Pointer[string]
	horizon     atomic.Pointer[Horizon]
	swept       atomic.Pointer[sweep]
	blooms      atomic.Pointer[blooms]

	// reading is held by every reader, so that the writer can replace it and wait for those that began before.
	reading  atomic.Pointer[sync.RWMutex]
	logLimit int64
	// These are usualSheet and runsPerListing, except in tests.
	shape  sheetShape
	effort int
}

type pool struct {
	*sql.DB
	adapt    func(string) string
	prepared map[statement]*sql.Stmt
	// isPostgres means that each statement costs a network round trip, so rows are inserted in bulk.
	isPostgres bool
}

// Open opens a route's index at a path or a PostgreSQL URL, and creates it if needed. Several routes can share the latter.
func Open(ctx context.Context, location string, route protocol.Route) (*Store, error) {
	return open(ctx, location, route, patience)
}

func open(ctx context.Context, location string, route protocol.Route, patience time.Duration) (*Store, error) {
	db, err := database.Open(location, database.Options{Readers: ReadConnections, Writers: 1, Patience: patience, MapsPages: true})
	if err != nil {
		return nil, fmt.Errorf("open the index: %w", err)
	}
	db.Reader.SetConnMaxIdleTime(maxIdleTime)
	adapt, isGuest := db.Adapt, db.IsPostgres && !route.IsFirst
	if isGuest {
		own := fmt.Sprintf("r%.8x_", route.Identity().Bytes())
		adapt = strings.NewReplacer(tablePrefix, own+tablePrefix, restoredPrefix, own+restoredPrefix).Replace
	}
	s := &Store{
		db: db, route: route, network: protocol.Network{route}, isGuest: isGuest, logLimit: maxLogBytes, shape: usualSheet, effort: runsPerListing,
		reader: pool{DB: db.Reader, adapt: adapt, isPostgres: db.IsPostgres}, writer: pool{DB: db.Writer, adapt: adapt, isPostgres: db.IsPostgres},
	}
	s.desks.taken = make(chan struct{}, ReadConnections)
	s.reading.Store(new(sync.RWMutex))
	if err := s.start(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("open the index: %w", err)
	}
	return s, nil
}

func (s *Store) start(ctx context.Context) error {
	err := s.create(ctx)
	for errors.Is(err, database.ErrSilent) { // A migration may need more patience, which each attempt gets.
		err = s.create(ctx)
	}
	if err != nil {
		return err
	}
	// pgx prepares and caches statements by itself, unless its URL says that a pooler rules that out.
	if !s.db.IsPostgres {
		if err := s.writer.prepareAll(ctx); err != nil {
			return err
		}
	}
	return s.load(ctx)
}

func (p *pool) prepareAll(ctx context.Context) error {
	p.prepared = map[statement]*sql.Stmt{}
	for s, text := range statements {
		prepared, err := p.PrepareContext(ctx, p.adapt(text))
		if err != nil {
			return fmt.Errorf("prepare %.80q: %w", text, err)
		}
		p.prepared[s] = prepared
	}
	return nil
}

func (s *Store) create(ctx context.Context) error {
	identityAt := func(version int) string { return fmt.Sprintf("version %d of %v", version, s.route.Identity()) }
	identity := identityAt(schemaVersion)
	adapt := func(text string) string { return s.writer.adapt(withPrefix(text)) }
	return s.write(ctx, func(t *session) error {
		old, err := s.findArchive(t)
		if err != nil {
			return err
		}
		s.archive.Store(old)
		if _, err := t.tx.ExecContext(ctx, adapt(settingsSchema)); err != nil {
			return err
		}
		var found string
		err = t.tx.QueryRowContext(ctx, adapt("SELECT value FROM @settings WHERE name = 'identity'")).Scan(&found)
		if errors.Is(err, sql.ErrNoRows) {
			if _, err = t.tx.ExecContext(ctx, adapt(schema)); err == nil {
				_, err = t.tx.ExecContext(ctx, adapt("INSERT INTO @settings VALUES ('identity', $1), ($2, $3)"), identity, lineageSetting, rand.Text())
			}
		} else if from := slices.Index([]string{identityAt(16), identityAt(17)}, found); err == nil && from >= 0 {
			err = errors.Join(t.migrate(16+from), t.exec(upsertSetting, "identity", identity))
		} else if err == nil && found != identity {
			return ErrForeign
		}
		if err != nil {
			return err
		}
		return t.identifyRows()
	})
}

// Close waits for running queries and closes the database.
func (s *Store) Close() {
	s.desks.close()
	s.db.Close()
}

// History returns a side's recent block summaries. The caller must not modify them.
func (s *Store) History(side protocol.Side) History { return *s.histories[side].Load() }

// historyAt returns the history that a transaction sees, given its newest block. That is from the database only as a last resort,
// because decoding it costs as much as many look-ups.
func (s *Store) historyAt(t *session, side protocol.Side, tip common.Hash) (History, error) {
	last := s.lastCommits[side].Load()
	for _, history := range []History{s.History(side), last[1], last[0]} {
		if history.Tip().hash() == tip {
			return history, nil
		}
	}
	return t.summaries(side, stateKept)
}

var selectSummaries = prepare("SELECT body FROM @marks WHERE pos >= $1 AND pos < $2 ORDER BY pos DESC LIMIT $3")

// trimLog empties SQLite's write-ahead log if it is too large. SQLite does that only at a moment when nobody is reading, and one
// client can see to it that there is none.
func (s *Store) trimLog(ctx context.Context) {
	if info, err := os.Stat(s.db.LogPath); err != nil || info.Size() <= s.logLimit {
		return
	}
	writer, err := s.writer.Conn(ctx) // Nothing may be written meanwhile.
	if err != nil {
		return
	}
	defer writer.Close()
	// The log can be copied once the readers of older commits have ended. Readers that begin after that do not use it, so none has to wait.
	for _, mode := range []string{"PRAGMA wal_checkpoint(PASSIVE)", "PRAGMA wal_checkpoint(TRUNCATE)"} {
		earlier := s.reading.Swap(new(sync.RWMutex))
		earlier.Lock()
		earlier.Unlock()                     //nolint:gocritic,staticcheck // It only waits.
		_, _ = writer.ExecContext(ctx, mode) // If this fails, the next commit tries again.
	}
}

func (t *session) summaries(side protocol.Side, count int) (History, error) {
	history, err := selectAll(t, selectSummaries, func(rows *sql.Rows) (summary *Summary, err error) {
		var body []byte
		if err = rows.Scan(&body); err == nil {
			err = json.Unmarshal(body, &summary)
		}
		return summary, err
	}, PosOf(side, 0), endOf(side), count)
	slices.Reverse(history)
	return history, err
}

var (
	selectSetting = prepare("SELECT value FROM @settings WHERE name = $1")
	upsertSetting = prepare("INSERT INTO @settings VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = excluded.value")
)

// Setting returns what SaveSetting last saved under a name, or "".
func (s *Store) Setting(ctx context.Context, name string) (value string, err error) {
	err = s.read(ctx, func(t *session) error {
		_, err := t.scan(selectSetting, []any{name}, &value)
		return err
	})
	return value, err
}

// SaveSetting keeps a value for as long as the index lasts.
func (s *Store) SaveSetting(ctx context.Context, name, value string) error {
	return s.write(ctx, func(t *session) error { return t.exec(upsertSetting, name, value) })
}
