package dispatch

import (
	"cmp"
	"context"
	"errors"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	leaseLife  = 3 * time.Second
	renewEvery = 500 * time.Millisecond
	standEvery = 250 * time.Millisecond
	// silenceLimit is how long a leader goes on without an answer from the database. It is longer than the lease, because a slow
	// database is slow for every replica, and a term that has been replaced can store nothing.
	silenceLimit = 10 * time.Second
	// outOfReachAfter is how long a ledger may show no current block before the replica counts as cut off from it.
	outOfReachAfter = 4 * time.Second
	// A replica that is cut off leaves the lease to others for a head start. If none takes it, the ledger itself may be down, so the
	// replica leads for the sake of the other ledger, and offers the lease again after a while.
	headStart     = 2 * time.Second
	caretakerTerm = time.Minute
	// unfitAfter is how long a leader may be unable to screen or to send before it lets another replica try.
	unfitAfter = 10 * time.Second
)

var (
	errLeaseLapsed = errors.New("the lease could not be renewed in time")
	errCutOff      = errors.New("a ledger is out of reach")
	errRelieved    = errors.New("a replica that leads fewer routes has asked for this one")
	errUnfit       = errors.New("it cannot screen or cannot send, and another replica may be able to")
)

func (d *Dispatcher) reachesLedgers() bool {
	for side := range d.reachedAt {
		if at := d.reachedAt[side].Load(); at == nil || time.Since(*at) > outOfReachAfter {
			return false
		}
	}
	return true
}

// isCutOff is false while a new replica has yet to try a ledger.
func (d *Dispatcher) isCutOff(side protocol.Side) bool {
	return time.Since(*cmp.Or(d.reachedAt[side].Load(), &d.startedAt)) > outOfReachAfter
}

// giveWay ends a term, unless that has just been tried.
func (d *Dispatcher) giveWay(end context.CancelCauseFunc) {
	if !d.options.IsAlone && !d.hasGivenWay(caretakerTerm) {
		d.gaveWayAt.Store(new(time.Now()))
		end(errUnfit)
	}
}

func (d *Dispatcher) hasGivenWay(within time.Duration) bool {
	at := d.gaveWayAt.Load()
	return at != nil && time.Since(*at) < within
}

func (d *Dispatcher) campaign(ctx context.Context) {
	takenAt := time.Now() // when the lease was last known to have a holder
	spread, route, replica := d.options.Spread, d.options.Client.Route.Name, d.options.Replica
	var wasRelieved bool
	service.Loop(ctx, d.options.Log.With("task", "lease"), nil, standEvery, func(ctx context.Context) error {
		asking, cancel := context.WithTimeout(ctx, leaseLife)
		defer cancel()
		leader, err := d.options.Store.Leader(asking)
		if spread.see(route, leader); err != nil || leader != "" {
			takenAt, wasRelieved = time.Now(), false
			if err == nil && d.reachesLedgers() && !d.hasGivenWay(shyFor) && spread.mayAsk(replica, route, time.Now()) {
				return d.options.Store.AskForLease(asking, replica, leaseLife)
			}
			return err
		}
		wait := spread.wait(replica)
		if d.options.IsAlone {
			wait = 0
		}
		if !d.reachesLedgers() || d.hasGivenWay(caretakerTerm) || wasRelieved {
			wait = headStart
		}
		if time.Since(takenAt) < wait {
			return nil
		}
		term, err := d.options.Store.Lease(asking, replica, leaseLife)
		if errors.Is(err, store.ErrNotLeader) {
			return nil
		} else if err == nil {
			spread.see(route, replica)
			d.serve(ctx, term)
			takenAt, wasRelieved = time.Now(), term.IsAskedFor()
		}
		return err
	})
}

// serve leads for one term.
func (d *Dispatcher) serve(ctx context.Context, term *store.Term) {
	d.options.Log.Info("this replica now leads")
	d.setLeader(true)
	d.metrics.terms.Inc()
	leading, end := context.WithCancelCause(ctx)
	l := newLeader(d, term, end)
	l.tasks.Go(func() {
		if err := l.start(leading); err != nil {
			end(err)
		}
	})
	end(d.hold(leading, term))
	d.setLeader(false)
	d.options.Log.Info("this replica no longer leads", "why", context.Cause(leading))

	resigning, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = term.Resign(resigning) // Otherwise the lease runs out.
	l.tasks.Wait()
	d.metrics.clear()
}

func (d *Dispatcher) setLeader(isLeader bool) {
	d.isLeader.Store(isLeader)
	d.metrics.leader.Set(service.Indicator(isLeader))
}

// hold renews the lease, and returns why it has stopped.
func (d *Dispatcher) hold(ctx context.Context, term *store.Term) error {
	renewedAt, patientUntil := time.Now(), time.Now().Add(caretakerTerm)
	for {
		if d.reachesLedgers() {
			patientUntil = time.Time{}
		} else if time.Now().After(patientUntil) {
			return errCutOff
		}
		if !service.Sleep(ctx, renewEvery) {
			return ctx.Err()
		}
		askedAt, lapse := time.Now(), renewedAt.Add(silenceLimit)
		asking, cancel := context.WithDeadline(ctx, lapse)
		err := term.Renew(asking)
		cancel()
		switch {
		case err == nil && term.IsAskedFor():
			return errRelieved
		case err == nil:
			renewedAt = askedAt
		case errors.Is(err, store.ErrNotLeader):
			return err
		case !time.Now().Before(lapse):
			return errors.Join(errLeaseLapsed, err)
		}
	}
}
