package dispatch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"trestle.example/trestle/internal/gateway/store"
)

// batchesPerPage is how many open batches a new leader holds in memory at once.
const batchesPerPage = 32

// leader is a Dispatcher during one term.
type leader struct {
	*Dispatcher
	term     *store.Term
	end      context.CancelCauseFunc
	tasks    sync.WaitGroup
	carriers [len(store.Routes)]Carrier
	follower follower

	mu      sync.Mutex
	carried []carried // yet to be stored
}

// carried is what a Carrier has said of a batch.
type carried struct {
	number int64
	unpaid []int64
	store  func(ctx context.Context, number int64, unpaid []int64) error
}

func newLeader(d *Dispatcher, term *store.Term, end context.CancelCauseFunc) *leader {
	l := &leader{Dispatcher: d, term: term, end: end}
	l.follower.leader = l
	return l
}

// start takes over the open batches, and starts the tasks that run until ctx ends.
func (l *leader) start(ctx context.Context) error {
	carriers, err := l.options.Carriers(ctx, l.term)
	if err != nil {
		return err
	}
	for _, carrier := range carriers {
		for _, route := range carrier.Routes() {
			l.carriers[route] = carrier
		}
		if releaser, releases := carrier.(Releaser); releases {
			releaser.OnUnpaid(func(number int64, unpaid []int64) { l.note(carried{number, unpaid, l.term.Release}) })
		}
	}
	for after, isLast := int64(0), false; !isLast; {
		page, err := l.options.Store.OpenBatches(ctx, after, batchesPerPage)
		if err != nil {
			return fmt.Errorf("read the open batches: %w", err)
		}
		for _, batch := range page {
			l.take(ctx, true, batch)
			after = batch.Number
		}
		isLast = len(page) < batchesPerPage
	}
	for _, carrier := range carriers {
		l.tasks.Go(func() { l.sealFor(ctx, carrier) })
	}
	l.tasks.Go(func() { l.follower.run(ctx) })
	l.tasks.Go(func() { repeat(ctx, l.options.Log.With("task", "carry"), 250*time.Millisecond, l.storeCarried) })
	return nil
}

// take has batches that are on disk sent and followed.
func (l *leader) take(ctx context.Context, areInherited bool, batches ...store.Batch) {
	for _, batch := range batches {
		l.follower.add(batch, areInherited)
		if number := batch.Number; !batch.IsCarried {
			l.carriers[batch.Route].Carry(ctx, batch, func(unpaid []int64) { l.note(carried{number, unpaid, l.term.Carried}) })
		}
	}
}

func (l *leader) note(c carried) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.carried = append(l.carried, c)
}

func (l *leader) storeCarried(ctx context.Context) error {
	l.mu.Lock()
	waiting := l.carried
	l.mu.Unlock()
	for _, c := range waiting {
		if b := l.follower.find(c.number); b != nil { // Otherwise its members have all ended, and it may have been pruned.
			if err := c.store(ctx, c.number, c.unpaid); err != nil {
				return fmt.Errorf("note that batch %d is sent: %w", c.number, err)
			} else if len(c.unpaid) > 0 {
				l.follower.setStale(b, true)
			}
		}
		l.mu.Lock()
		l.carried = l.carried[1:]
		l.mu.Unlock()
	}
	return nil
}
