package txmgr

import (
	"context"
	"maps"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/semaphore"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
)

const (
	// maxJobs is how many jobs of an account are under way at once. It is a fifth of what geth's mempool holds in all.
	maxJobs = 1_024
	// maxBusyJobs is how many of them make requests at once. Their transactions may arrive out of order, and geth holds 64 behind a gap.
	maxBusyJobs = 32
)

// Ledger is what Ensure needs of a ledger's nodes.
type Ledger interface {
	ethrpc.Client
	// PendingNonce returns the first nonce that neither a block nor the mempool has used.
	PendingNonce(ctx context.Context, account common.Address) (uint64, error)
}

// Account owns the nonces of one key on one ledger. It is safe for concurrent use, and runs no goroutine of its own.
type Account struct {
	ledger Ledger
	key    keys.Key
	maxFee *big.Int

	jobs, busy *semaphore.Weighted
	tip        shared[position]
	pending    shared[uint64]

	mu        sync.Mutex
	included  uint64 // at the last head that was read
	slots     map[uint64]*slot
	submitter Submitter // Each offer works on a copy, and puts back what it has learned of the node's fee cap.
	// room is how many transactions the nodes are thought to take from the account. A refusal lowers it, and progress doubles it.
	room uint64
	// afterStuck is the nonce after the last one that was taken from another program's stuck transaction, or zero.
	afterStuck uint64
	refusals   uint64 // of its offers, for a reason other than their price
}

// NewAccount returns an account that never offers more than maxFeeGwei for a unit of gas.
func NewAccount(ledger Ledger, chainID uint64, key keys.Key, maxFeeGwei uint64) *Account {
	return &Account{
		ledger: ledger, key: key, maxFee: inWei(maxFeeGwei), submitter: *NewSubmitter(ledger, chainID, key),
		jobs: semaphore.NewWeighted(maxJobs), busy: semaphore.NewWeighted(maxBusyJobs),
		tip: newShared[position](), pending: newShared[uint64](), slots: map[uint64]*slot{}, room: maxJobs,
	}
}

// slot is a nonce that the account has taken. Only the job that holds it may touch its fields. A slot that nobody holds
// has the pending transaction of a job that has ended.
type slot struct {
	nonce  uint64
	isHeld bool // guarded by Account.mu
	// tx is the last transaction that a node may have, and floor is what the next one must outbid.
	tx, floor  *types.Transaction
	isAccepted bool   // A node has said that it took tx.
	at         moment // when it last did
	// isAmsterdam says under which rules tx got its gas limit.
	isAmsterdam bool
}

// isOutdated reports whether a fork has changed the prices by which the slot's transaction got its gas limit. No block may be able to
// hold it, and geth still keeps it, and answers "already known".
func (s *slot) isOutdated(head ethrpc.Header) bool {
	return s.tx != nil && s.isAmsterdam != head.IsAmsterdam
}

// position is a head, and the account's nonce there.
type position struct {
	head     ethrpc.Header
	included uint64
	since    time.Time // when that head was first seen, or zero if its nonce could not be read
}

// look returns the position as of a read that began after some time.
func (a *Account) look(ctx context.Context, after time.Time) (position, error) {
	return a.tip.get(ctx, after, func(last position) (position, error) {
		head, err := a.ledger.Head(ctx)
		if err != nil || head.Hash == last.head.Hash && !last.since.IsZero() {
			return last, err
		}
		included, err := a.ledger.Nonce(ctx, a.key.Address(), head.Hash)
		if err != nil {
			return position{head: head}, err
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		if included > a.included {
			a.room = min(2*a.room, maxJobs)
		}
		a.included = included
		maps.DeleteFunc(a.slots, func(nonce uint64, s *slot) bool { return nonce < included && !s.isHeld })
		return position{head, included, time.Now()}, nil
	})
}

func (a *Account) pendingNonce(ctx context.Context, after time.Time) (uint64, error) {
	return a.pending.get(ctx, after, func(uint64) (uint64, error) { return a.ledger.PendingNonce(ctx, a.key.Address()) })
}

// hasRoom reports whether the nodes would take one more transaction, as far as the account's own show.
func (a *Account) hasRoom() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.firstUnheld(a.included)-a.included < a.room
}

// takeNext holds the first nonce from some nonce on that no job holds. It returns nil if the nodes have no room for that one.
func (a *Account) takeNext(from uint64) *slot {
	a.mu.Lock()
	defer a.mu.Unlock()
	nonce := a.firstUnheld(max(from, a.included))
	if nonce-a.included >= a.room {
		return nil
	}
	return a.hold(nonce)
}

// take holds a nonce. It returns nil if a job holds it already.
func (a *Account) take(nonce uint64) *slot { return a.takeBetween(nonce, nonce+1) }

// takeBetween holds the first nonce of a range that no job holds, or returns nil.
func (a *Account) takeBetween(from, before uint64) *slot {
	a.mu.Lock()
	defer a.mu.Unlock()
	if nonce := a.firstUnheld(from); nonce < before {
		return a.hold(nonce)
	}
	return nil
}

func (a *Account) firstUnheld(nonce uint64) uint64 {
	for a.slots[nonce] != nil && a.slots[nonce].isHeld {
		nonce++
	}
	return nonce
}

func (a *Account) hold(nonce uint64) *slot {
	if a.slots[nonce] == nil {
		a.slots[nonce] = &slot{nonce: nonce}
	}
	a.slots[nonce].isHeld = true
	return a.slots[nonce]
}

// release gives up a slot, which may be nil.
func (a *Account) release(s *slot) {
	if s == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.isHeld = false; !s.isAccepted || s.nonce < a.included {
		delete(a.slots, s.nonce)
	}
}

// noteRefusal takes a refusal that no fee cures for a limit on pending transactions, such as an EIP-7702 account has.
func (a *Account) noteRefusal(nonce uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if nonce > a.included {
		a.room = min(a.room, nonce-a.included)
	}
}

// shared is an answer of the nodes that many jobs need. One of them asks, and the others use what it got.
type shared[T any] struct {
	turn    *semaphore.Weighted
	askedAt time.Time
	value   T
	err     error
}

func newShared[T any]() shared[T] { return shared[T]{turn: semaphore.NewWeighted(1)} }

// get returns the result of a read that began after some time.
func (s *shared[T]) get(ctx context.Context, after time.Time, read func(last T) (T, error)) (none T, _ error) {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return none, err
	}
	defer s.turn.Release(1)
	if s.askedAt.After(after) {
		return s.value, s.err
	}
	askedAt := time.Now()
	value, err := read(s.value)
	if err != nil && ctx.Err() != nil { // That is no answer for the other jobs.
		return none, err
	}
	s.askedAt, s.value, s.err = askedAt, value, err
	return value, err
}
