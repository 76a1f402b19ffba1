package dispatch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// leader is a Dispatcher during one term.
type leader struct {
	*Dispatcher
	term      *store.Term
	end       context.CancelCauseFunc
	tasks     sync.WaitGroup
	carriers  [len(store.Queues)]Carrier
	followers [len(store.Queues)]*follower
	flights   flights
	blocks    blocks
	// inheriting counts the carriers whose inherited batches are not all followed yet.
	inheriting atomic.Int64
	doubts     int64 // as recheck last counted them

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
	l := &leader{Dispatcher: d, term: term, end: end, flights: flights{byNumber: map[int64]*sentBatch{}}}
	for _, queue := range store.Queues {
		l.followers[queue] = &follower{leader: l, queue: queue}
	}
	return l
}

// start starts the tasks that run until ctx ends. Before a carrier seals, it waits only for the batches that its plans must count.
func (l *leader) start(ctx context.Context) error {
	carriers, err := l.options.Carriers(ctx, l.term)
	if err != nil {
		return err
	} else if err := l.readBlocks(ctx); err != nil {
		return fmt.Errorf("read where the last leader stopped: %w", err)
	}
	for _, carrier := range carriers {
		for _, queue := range carrier.Queues() {
			l.carriers[queue] = carrier
		}
		if releaser, releases := carrier.(Releaser); releases {
			releaser.OnUnpaid(func(number int64, unpaid []int64) { l.note(carried{number, unpaid, l.release}) })
		}
	}
	uncarried, err := l.inherit(ctx)
	if err != nil {
		return fmt.Errorf("list the open batches: %w", err)
	}
	l.inheriting.Store(int64(len(carriers)))
	var depositors sync.WaitGroup // those that have yet to take their batches
	for _, carrier := range carriers {
		if isDepositor(carrier) {
			depositors.Add(1)
		}
	}
	var burnOrders sync.WaitGroup // the carrier of customers' burns, until it has taken its batches
	if l.carriers[store.SponsoredBurns] != nil {
		burnOrders.Add(1)
	}
	for _, carrier := range carriers {
		l.tasks.Go(func() {
			hasBurnOrders := carrier == l.carriers[store.SponsoredBurns]
			if !hasBurnOrders && !isDepositor(carrier) { // It may have the same key, and would take their nonces.
				burnOrders.Wait()
			}
			if err := l.takeOver(ctx, uncarried[carrier]); err != nil {
				l.end(err)
			}
			if hasBurnOrders {
				burnOrders.Done()
			}
			// SECURITY: each queue of deposits counts the other's batches against the caps, or both could be given the same room.
			if isDepositor(carrier) {
				depositors.Done()
				depositors.Wait()
			}
			if ctx.Err() != nil {
				return
			}
			if witness, is := carrier.(Witness); is && carrier.Queues()[0].Source() == store.Witness {
				l.tasks.Go(func() { l.keepWitnessed(ctx, witness) })
			} else if is {
				l.tasks.Go(func() { l.keepLinkedAtHome(ctx, witness) })
			}
			l.sealFor(ctx, carrier)
		})
	}
	for _, f := range l.followers {
		l.tasks.Go(func() { f.run(ctx) })
	}
	l.tasks.Go(func() { repeat(ctx, l.options.Log.With("task", "carry"), 250*time.Millisecond, l.storeCarried) })
	l.tasks.Go(func() { repeat(ctx, l.options.Log.With("task", "recheck"), recheckEvery, l.recheck) })
	if len(l.options.Client.Network) > 1 {
		l.tasks.Go(func() { repeat(ctx, l.options.Log.With("task", "recheck"), recheckEvery, l.recheckOnward) })
	}
	l.tasks.Go(func() { repeat(ctx, l.options.Log.With("task", "books"), saveCursorEvery, l.saveCursor) })
	return nil
}

func isDepositor(c Carrier) bool { return c.Queues()[0].Source() == protocol.Ashgrove }

// take has batches that are on disk sent and followed. Only those that are expected in a block are urgent.
func (l *leader) take(ctx context.Context, areInherited bool, batches ...store.Batch) {
	for _, batch := range batches {
		b := &followed{number: batch.Number, findings: findings{isUnseen: isUnseen(batch)}}
		if slices.ContainsFunc(batch.Members, isExpected) {
			b.watch, b.isStale = l.blocks.NextBlock(batch.Queue.Source()), areInherited || batch.IsCarried
		}
		if !areInherited {
			b.final = l.tracker.Final() // Nothing has been signed for it.
			b.unsentAt = b.final[protocol.Brindle]
		}
		l.followers[batch.Queue].add(b)
		if !batch.IsCarried {
			l.carry(ctx, batch)
		}
	}
}

func (l *leader) carry(ctx context.Context, batch store.Batch) {
	number, queue := batch.Number, batch.Queue
	save := func(ctx context.Context, number int64, unpaid []int64) error {
		if l.flights.remove(number); len(unpaid) > 0 && !queue.IsSponsored() {
			asOf, err := l.options.Client.FinalAsOf(ctx, queue.Source())
			if err == nil {
				err = l.term.NoteReturns(ctx, number, unpaid, asOf)
			}
			if err != nil {
				return err
			}
		}
		return l.term.Carried(ctx, number, unpaid)
	}
	l.flights.add(batch, l.carriers[queue].Carry(ctx, batch, func(unpaid []int64) { l.note(carried{number, unpaid, save}) }))
}

// release puts some members back in their queue, while their batch still has others to send.
func (l *leader) release(ctx context.Context, number int64, unpaid []int64) error {
	return l.term.Record(ctx, number, store.Reports(unpaid, payment.Returned{}))
}

// carryAgain gives a batch of orders back to its carrier, which alone sends them, or finds that they have expired or were delivered.
func (l *leader) carryAgain(ctx context.Context, number int64) {
	writing, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	batch, err := l.term.Reopen(writing, number)
	if err != nil { // It may have been stored all the same, and then the next leader carries it.
		l.end(fmt.Errorf("open batch %d again: %w", number, err))
	} else {
		l.carry(ctx, batch)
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
		// A batch of customers' orders ends with its members, so it may have been pruned.
		if err := c.store(ctx, c.number, c.unpaid); err != nil && !errors.Is(err, store.ErrNoBatch) {
			return fmt.Errorf("note that batch %d is sent: %w", c.number, err)
		}
		for _, f := range l.followers {
			if b := f.find(c.number); b != nil {
				f.noteCarried(b, len(c.unpaid) > 0)
			}
		}
		l.mu.Lock()
		l.carried = l.carried[1:]
		l.mu.Unlock()
	}
	return nil
}
