package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/protocol"
)

const readConnections, writeConnections = 8, 12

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
	ErrLimit          = errors.New("over the API key's limit")
	ErrNotCancellable = errors.New("only a queued payment can be cancelled")
	ErrCursor         = errors.New("the cursor is not one that a list returned")
	ErrPruned         = errors.New("events after that number are past the gateway's retention; start again from 0")
	ErrNotLeader      = errors.New("this replica does not hold the lease")
	ErrNoBatch        = errors.New("the database has no such batch")
	ErrChanged        = errors.New("the queue or the chain of batches has changed")
)

// Store is safe for concurrent use, and any number of processes may share its database.
type Store struct {
	db       *database.DB
	file     *file // nil for PostgreSQL
	identity string
	treasury common.Address

	needsWitness bool

	// writing admits one write of this process at a time, in order of arrival.
	writing chan struct{}
	// endingOrphans admits one call of endOrphans at a time.
	endingOrphans chan struct{}
	// version is that of this process's last durable commit, and confirmedAt is when it learnt that.
	version     atomic.Int64
	confirmedAt atomic.Pointer[time.Time]
	// name is its own in the state's receipts.
	name string
	// hasMetDamage means that the database has yet to record that a page or a row of it is corrupt.
	hasMetDamage atomic.Bool
	// answered counts PostgreSQL's transactions that have succeeded.
	answered atomic.Int64
	// fault is the last failure that was the database's, until Check finds that it has passed.
	fault atomic.Pointer[fault]

	// ledgerTime is what SetLedgerTime was last given, or 0.
	ledgerTime atomic.Int64

	arrivals chan *arrival
	closed   <-chan struct{}
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// connect makes no query.
func connect(location string, deployment protocol.Deployment, treasury common.Address, checksPages bool) (*Store, error) {
	db, err := database.Open(location, database.Options{IsDurable: true, ChecksPages: checksPages, Readers: readConnections, Writers: writeConnections})
	if err != nil {
		return nil, fmt.Errorf("open the gateway's database: %w", err)
	}
	return &Store{
		db: db, treasury: treasury, writing: make(chan struct{}, 1), arrivals: make(chan *arrival),
		endingOrphans: make(chan struct{}, 1), name: rand.Text()[:10],
		// A move of the bridge keeps the tokens, so it keeps the database too.
		identity: fmt.Sprintf("the treasury %v, with the tokens %v on chain %d and %v on chain %d", treasury,
			deployment.Ashgrove.Token, deployment.Ashgrove.ChainID, deployment.Brindle.Token, deployment.Brindle.ChainID),
	}, nil
}

// Open opens the database at a path or a PostgreSQL URL, and creates or migrates its tables if needed.
func Open(ctx context.Context, location string, deployment protocol.Deployment, treasury common.Address) (*Store, error) {
	return OpenThrough(ctx, location, deployment, treasury, func(*database.DB) {})
}

// OpenThrough is Open for a caller that stands between the store and its connections, as the simulation does.
// wrap may replace the two pools before their first query.
func OpenThrough(ctx context.Context, location string, deployment protocol.Deployment, treasury common.Address, wrap func(*database.DB)) (*Store, error) {
	s, err := connect(location, deployment, treasury, true)
	if err != nil {
		return nil, err
	}
	wrap(s.db)
	if err := s.prepare(ctx); err != nil {
		if s.closeFiles(); database.IsCorrupt(err) || errors.Is(err, errCorrupt) {
			err = damaged("a page or a row is corrupt")
		}
		return nil, fmt.Errorf("open the gateway's database: %w", err)
	}
	background, stop := context.WithCancel(context.WithoutCancel(ctx))
	s.closed, s.stop = background.Done(), stop
	s.running.Go(func() { s.acceptGroups(background) })
	return s, nil
}

// prepare refuses a database that is not whole, and marks one that is a copy as stale.
func (s *Store) prepare(ctx context.Context) (err error) {
	var doubt string
	if s.db.IsPostgres {
		err = s.peek(ctx, (*session).checkStandby)
	} else {
		s.file, doubt, err = openFile(ctx, s.db.Path)
	}
	if err != nil {
		return err
	}
	if err = s.create(ctx); err == nil {
		err = s.read(ctx, (*session).checkEnds)
	}
	if err == nil && doubt != "" {
		err = s.MarkStale(ctx, doubt)
	}
	switch {
	case err != nil:
		return err
	case s.db.IsPostgres:
		return s.checkOrigin(ctx)
	}
	return s.file.adopt(ctx, s.db.Writer)
}

// Close waits for running queries and closes the database.
func (s *Store) Close() {
	s.stop()
	s.running.Wait()
	s.closeFiles()
}

func (s *Store) closeFiles() {
	if s.db.Close(); s.file != nil {
		s.file.close()
	}
}
