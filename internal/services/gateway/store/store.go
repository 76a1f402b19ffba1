package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/protocol"
)

const readConnections, writeConnections = 8, 12

// acceptConnections leaves the other connections for writing to the sending of payments, which a crowd of new ones must not hold up.
const acceptConnections = writeConnections / 2

// The errors that callers act on. After any other error from a write, the write may or may not have been committed.
var (
	ErrForeign        = errors.New("this gateway cannot use the database")
	ErrStale          = errors.New("the database has lost data; run `trestle gateway recover`")
	ErrNotFound       = errors.New("the gateway has no such payment")
	ErrUnknown        = errors.New("the gateway has no record of this ID, and cannot tell whether it lost the payment in a restore or never issued the ID; if you were given the ID, repeat the request with its idempotency key, which pays at most once")
	ErrLost           = errors.New("the database has lost a payment with this key, which a ledger shows and which may have been made; repeat its request with the same key, which pays at most once")
	ErrForgotten      = errors.New("the payment ended longer ago than the gateway's retention")
	ErrConflict       = errors.New("the idempotency key was used for a different request")
	ErrReferenceInUse = errors.New("another payment has this order or ledger reference")
	ErrLimit          = errors.New("over the limit")
	ErrNotCancellable = errors.New("only a queued payment can be cancelled")
	ErrCursor         = errors.New("the cursor is not one that a list returned")
	ErrPruned         = errors.New("events after that number are past the gateway's retention; start again from 0")
	ErrNotLeader      = errors.New("this replica does not hold the lease")
	ErrNoBatch        = errors.New("the database has no such batch")
	errClosed         = errors.New("the database is closed")
	ErrChanged        = errors.New("the queue or the chain of batches has changed")
)

// DB is a gateway's database, with all of its routes. It is safe for concurrent use, and any number of processes may share it.
type DB struct {
	db   *database.DB
	file *file // nil for PostgreSQL
	// keepsSchema means that it must not migrate.
	keepsSchema bool
	// process is its own name among the receipts.
	process int64
	// base is route 0 as any process may use it, to reach the shared tables and to check the schema.
	base *Store

	mu sync.Mutex
	// served has the routes that Route has opened, and others those that have only been read, by their numbers.
	served, others map[int64]*Store

	// accepting has a place for each attempt of Accept, on all routes together.
	accepting chan struct{}
	// answered counts PostgreSQL's transactions that have succeeded.
	answered      atomic.Int64
	mustReplicate bool

	// directory is the last read of the Directory, and readingDirectory admits one at a time.
	directory        atomic.Pointer[directoryRead]
	readingDirectory chan struct{}

	blocks blockCache

	feedWrites chan *feedWrite
	background context.Context
	stop       context.CancelFunc
	running    sync.WaitGroup
}

// connect makes no query.
func connect(location string, checksPages bool) (*DB, error) {
	pools, err := database.Open(location, database.Options{IsDurable: true, ChecksPages: checksPages, Readers: readConnections, Writers: writeConnections})
	if err != nil {
		return nil, openFailure(err)
	}
	db := &DB{db: pools, process: shortOfText(rand.Text()), served: map[int64]*Store{}, others: map[int64]*Store{}, feedWrites: make(chan *feedWrite)}
	db.base, db.readingDirectory = db.view(0, listing{}), make(chan struct{}, 1)
	db.accepting = make(chan struct{}, acceptConnections)
	db.background, db.stop = context.WithCancel(context.Background())
	return db, nil
}

// Open is OpenRoute for a network of one route.
func Open(ctx context.Context, location string, deployment protocol.Deployment, treasury common.Address) (*Store, error) {
	return OpenRoute(ctx, location, protocol.OnlyRoute(deployment), treasury)
}

// OpenRoute opens the database at a path or a PostgreSQL URL, and creates or migrates its tables if needed. It is given the
// first route that the process serves. The result's Route opens the others.
func OpenRoute(ctx context.Context, location string, route protocol.Route, treasury common.Address) (*Store, error) {
	return OpenThrough(ctx, location, route, treasury, func(*database.DB) {})
}

// OpenReplicated is OpenRoute, except that nothing is migrated or committed while PostgreSQL has any of an Inspection's Risks.
func OpenReplicated(ctx context.Context, location string, route protocol.Route, treasury common.Address) (*Store, error) {
	return open(ctx, location, route, treasury, func(db *DB) { db.mustReplicate = true })
}

// OpenCurrent is OpenRoute, except that it returns ErrOlder and changes nothing if the database needs a migration.
func OpenCurrent(ctx context.Context, location string, route protocol.Route, treasury common.Address) (*Store, error) {
	return open(ctx, location, route, treasury, func(db *DB) { db.keepsSchema = true })
}

// OpenThrough is OpenRoute for a caller that stands between the store and its connections, as the simulation does.
// wrap may replace the two pools before their first query.
func OpenThrough(ctx context.Context, location string, route protocol.Route, treasury common.Address, wrap func(*database.DB)) (*Store, error) {
	return open(ctx, location, route, treasury, func(db *DB) { wrap(db.db) })
}

func open(ctx context.Context, location string, route protocol.Route, treasury common.Address, adjust func(*DB)) (*Store, error) {
	db, err := connect(location, true)
	if err != nil {
		return nil, err
	}
	adjust(db)
	if err := db.viewOf(route, treasury).prepareShared(ctx); err != nil {
		db.Close()
		return nil, openFailure(err)
	}
	db.running.Go(func() { db.writeFeeds(db.background) })
	s, err := db.Route(ctx, route, treasury)
	if err != nil {
		db.Close()
	}
	return s, err
}

func openFailure(err error) error {
	if isDamage(err) {
		err = damaged("a page or a row is corrupt")
	}
	return fmt.Errorf("open the gateway's database: %w", err)
}

// prepareShared marks every route as stale if an SQLite file is a copy.
func (s *Store) prepareShared(ctx context.Context) (err error) {
	db := s.DB
	if db.db.IsPostgres {
		if err := db.base.peek(ctx, (*session).checkStandby); err != nil {
			return err
		} else if err := db.checkDurability(ctx); err != nil { // A migration would stop the replicas of the release before.
			return err
		}
		return s.createShared(ctx)
	}
	var doubt string
	if db.file, doubt, err = openFile(ctx, db.db.Path, db.keepsSchema); err != nil {
		return err
	}
	if err = s.createShared(ctx); err == nil {
		err = db.base.read(ctx, (*session).checkEnds)
	}
	if err == nil && doubt != "" {
		err = db.MarkAllStale(ctx, doubt)
	}
	if err != nil {
		return err
	}
	return db.file.adopt(ctx, db.db.Writer)
}

// Close waits for running queries and closes the database.
func (db *DB) Close() {
	db.stop()
	db.running.Wait()
	if db.db.Close(); db.file != nil {
		db.file.close()
	}
}
