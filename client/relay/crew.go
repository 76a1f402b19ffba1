package relay

import (
	"context"
	"sync"
	"sync/atomic"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// task is what a transfer can wait for. Where several wait on one ledger, the greatest comes first.
type task int

const (
	wake    task = 1 + iota // a block, for its confirmations
	deliver                 // a delivery
	carry                   // the Forwarder, which gives it only an hour
)

// job is a task on one side of one route.
type job struct {
	task
	route string
	side  protocol.Side
}

// jobFor returns what a leg waits for, or the zero job if the payer cannot help.
func jobFor(leg transfer.Transfer) job {
	switch {
	case leg.Onward != nil && (leg.Reason == transfer.ForForward || leg.Reason == transfer.ForReturn):
		return job{carry, leg.Route, protocol.Ashgrove}
	// This does not wait for a count of the signatures, which gives up on slow feeds sooner than a relayer does.
	case leg.Stage == transfer.Ready, leg.Stage == transfer.Signing && leg.Reason == transfer.ForQuorum:
		return job{deliver, leg.Route, leg.Direction.Destination()}
	case leg.Stage == transfer.Confirming:
		return job{wake, leg.Route, leg.Direction.Source()}
	}
	return job{}
}

// crew keeps at most one worker on each ledger, since all of them send with the payer's key.
type crew struct {
	client  *client.Client
	payer   client.Key
	trouble func(error)
	stop    context.CancelCauseFunc
	tasks   *sync.WaitGroup

	working map[uint64]*worker // by chain ID
	hired   int                // the workers so far that could have moved a transfer
	// parcelled are the onward burns that wait for the Forwarder.
	parcelled atomic.Pointer[[]transfer.ID]
}

type worker struct {
	job
	dismiss context.CancelFunc
	done    chan struct{}
}

// help gives each ledger the worker that the transfers need most. One that is no longer needed stays until another is.
func (c *crew) help(ctx context.Context, transfers []transfer.Transfer) {
	type posting struct {
		job
		route *client.Client
	}
	var parcelled []transfer.ID
	wanted := map[uint64]posting{}
	for _, t := range transfers {
		leg := lastLeg(t)
		needed := jobFor(leg)
		if needed.task == 0 {
			continue
		}
		route, err := routeOf(c.client, leg)
		if err != nil {
			c.trouble(err)
			continue
		}
		if needed.task == carry {
			parcelled = append(parcelled, leg.ID)
		}
		if ledger := route.Route().End(needed.side).ChainID; needed.task > wanted[ledger].task {
			wanted[ledger] = posting{needed, route}
		}
	}
	c.parcelled.Store(&parcelled)
	for ledger, next := range wanted {
		last := c.working[ledger]
		// A relayer also wakes its destination.
		if last == nil || (last.job != next.job && (next.task != wake || last.job != job{deliver, next.job.route, next.side})) {
			c.working[ledger] = c.hire(ctx, next.job, next.route, last)
		}
	}
}

// hire starts a worker, once the one before it on its ledger has stopped.
func (c *crew) hire(ctx context.Context, next job, route *client.Client, last *worker) *worker {
	ctx, dismiss := context.WithCancel(ctx)
	w := &worker{next, dismiss, make(chan struct{})}
	if next.task != wake {
		c.hired++
	}
	c.tasks.Go(func() {
		defer close(w.done)
		if last != nil {
			last.dismiss()
			<-last.done
		}
		var err error
		switch inbound := next.side.Other().Outbound(); next.task {
		case wake:
			_ = runRelayer(ctx, route, c.payer, inbound, nil, c.trouble)
		case deliver:
			err = runRelayer(ctx, route, c.payer, inbound, route.Route().Under(route.Config().Signers...), c.trouble)
		case carry:
			err = runCarrier(ctx, route, c.payer, func() []transfer.ID { return *c.parcelled.Load() }, c.trouble)
		}
		if err != nil {
			c.stop(err)
		}
	})
	return w
}
