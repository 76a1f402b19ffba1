package api

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

const (
	// maxHold bounds how long a block waits for the other ledger's index, where max_head_age would allow longer.
	maxHold = 30 * time.Second
	// maxCatchUpWait is how long a replica that has started waits for a block that was due before that. It is over a slot of 12 s.
	maxCatchUpWait = 15 * time.Second
	// idleAbove is the max_head_age above which a ledger is taken to make no empty blocks, so that none is ever due.
	idleAbove = 5 * time.Minute
)

// indexedLedger runs one ledger's indexer.
type indexedLedger struct {
	side       protocol.Side
	name       string         // as customers know it
	newestEnd  common.Address // of the deployment file
	nodes      *ethrpc.Quorum
	store      *index.Store
	indexer    *index.Indexer
	maxHeadAge time.Duration
	holdFor    time.Duration // see holdsBack
	changed    *broadcast
	now        func() time.Time

	restoreVersion1 func(context.Context) error

	head    atomic.Uint64         // the newest block that most nodes have
	failure atomic.Pointer[error] // of the indexer's last step
	current atomic.Pointer[sighting]
	// began is when the replica started, or found that its database had gone back. Only follow uses it.
	began sighting
}

// sighting is a moment at which the index had the nodes' newest block.
type sighting struct {
	at     time.Time
	losses uint64 // the store's
	tag    tagWatch
}

// follow indexes up to the newest block that most of the nodes have.
func (l *indexedLedger) follow(ctx context.Context) error {
	if l.tip() == nil { // The new bridge may have paid the old one's debts, so that comes first if it can. Its own loop reports a failure.
		_ = l.restoreVersion1(ctx)
	}
	for {
		before, last, now := l.tip(), l.sighting(), sighting{at: l.now(), losses: l.store.Losses()}
		if l.began.at.IsZero() || l.began.losses != now.losses {
			l.began = now
		}
		head, err := l.nodes.Head(ctx)
		if err != nil {
			return err
		}
		// SECURITY: an old head may not take blocks back, since its nodes may only lag. One from the future is never indexed.
		if err := ethrpc.Behind(head, 0, l.maxHeadAge, now.at); err != nil && (index.Clock(head.Time).After(now.at) || before != nil && head.Number < before.Number) {
			return err
		}
		if l.head.Store(head.Number); last != nil {
			l.indexer.CurrentAt = uint64(last.at.Unix())
		}
		l.indexer.Now = uint64(l.now().Unix())
		more, err := l.indexer.Step(ethrpc.WithBudget(ctx), head)
		if l.failure.Store(&err); err != nil {
			return err
		}
		tip := l.tip()
		hasCaughtUp := tip != nil && tip.Hash == head.Hash && (last != nil || !l.lacksBlockFromBeforeStart())
		if hasCaughtUp {
			now.tag = last.watchTag(tip, now.at)
			l.current.Store(&now)
		}
		if tip != before || (hasCaughtUp && last == nil) {
			l.changed.notify()
		}
		if tip == before && !more {
			return nil
		}
	}
}

// lacksBlockFromBeforeStart reports whether the block after the tip was due before the replica started. Having the nodes' head
// is then not enough: they may lag, and the replica would go back behind what it answered before. A block that does not come
// is given up, since the ledger may have skipped it.
func (l *indexedLedger) lacksBlockFromBeforeStart() bool {
	history := l.store.History(l.side)
	if history.Tip().Number < 2 || l.maxHeadAge > idleAbove || l.now().Sub(l.began.at) >= min(l.maxHeadAge, maxCatchUpWait) {
		return false
	}
	return !index.Clock(history.Tip().Time).Add(history.BlockTime()).After(l.began.at)
}

// holdsBack reports whether a block may wait, which delivers entries that the other ledger's index has yet to confirm. That index
// usually just lags, and answers meanwhile stay at the last pair of blocks that fit. The wait ends before that pair is too old, or once
// the other index would be too old without those entries. The replica then cannot tell where they are.
func (l *indexedLedger) holdsBack(block ethrpc.Header) bool {
	now := l.now()
	return l.sighting() != nil && now.Sub(index.Clock(block.Time)).Abs() < l.holdFor && l.behindAt(l.tip(), now.Add(2*retryEvery)) == nil
}

func (l *indexedLedger) tip() *index.Summary { return l.store.History(l.side).Tip() }

// sighting returns the last moment at which the index had the nodes' newest block. It is nil while the replica is catching up,
// after a start or after its database has gone back.
func (l *indexedLedger) sighting() *sighting {
	if last := l.current.Load(); last != nil && last.losses == l.store.Losses() {
		return last
	}
	return nil
}

// behindAt says why nothing should be answered from a block. The text is shown to the public.
func (l *indexedLedger) behindAt(block *index.Summary, now time.Time) error {
	switch failure := l.failure.Load(); { // Only its operator can end these.
	case failure == nil:
	case errors.Is(*failure, bridge.ErrMoved):
		return fmt.Errorf("the bridge has moved on %s, and this replica needs the new deployment file", l.name)
	case ethrpc.ReasonOf(*failure) == ethrpc.Unchecked:
		return fmt.Errorf("this replica cannot check old blocks of %s, and needs three URLs of it, or one that ends in %s", l.name, ethrpc.OneNode)
	}
	if block == nil || l.sighting() == nil {
		return fmt.Errorf("it is catching up with %s", l.name)
	}
	if ethrpc.Behind(ethrpc.Header{Number: block.Number, Time: block.Time}, 0, l.maxHeadAge, now) != nil {
		return fmt.Errorf("its newest block of %s dates from %s: the ledger has stopped, or its nodes lag or are out of reach",
			l.name, index.Clock(block.Time).Format(time.RFC3339))
	}
	return nil
}

func (l *indexedLedger) behind() error { return l.behindAt(l.tip(), l.now()) }

func (l *indexedLedger) status() (status LedgerStatus) {
	if err := l.behind(); err != nil {
		status.Behind = err.Error()
	}
	history := l.store.History(l.side)
	status.Head, status.BlockSeconds = l.head.Load(), history.BlockTime().Seconds()
	if tip := history.Tip(); tip != nil {
		status.Indexed, status.IndexedTime, status.Epoch = tip.Number, index.Clock(tip.Time), tip.Totals.Epoch
		status.AgeSeconds = max(0, l.now().Sub(status.IndexedTime).Truncate(time.Second).Seconds())
		if state := tip.State; state != nil {
			status.Paused, status.Phase, status.Successor = state.Paused, state.InPhase().String(), l.successor(state)
			status.Cures = state.Cures
		}
	}
	return status
}

// successor returns the end that the bridge is about to move to, or zero.
func (l *indexedLedger) successor(state *index.State) common.Address {
	if state.Contracts.Endpoint == l.newestEnd {
		return common.Address{}
	}
	return l.newestEnd
}
