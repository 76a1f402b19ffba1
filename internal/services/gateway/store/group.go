package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/payment"
)

const (
	// fullGroup is the number of submissions at which a commit takes no further call.
	fullGroup = 1_000
	// groupEvery spaces a busy replica's commits, each of which costs as much as dozens of payments.
	groupEvery = 15 * time.Millisecond
	// groupsAtOnce lets commits overlap while the database is far away or its disk is slow.
	groupsAtOnce = 4
	// mostAttempts is far more than races take, since each that is lost shows the next attempt its winner.
	mostAttempts = 40
	// confirmEvery spaces the attempts while the clocks are in doubt.
	confirmEvery = 100 * time.Millisecond
)

// call is one of Accept that waits for a commit.
type call struct {
	candidates []*candidate
	done       chan error
}

// acceptGroups commits each call together with those that have come by the time that it may begin.
func (s *Store) acceptGroups(ctx context.Context) {
	open := make(chan struct{}, groupsAtOnce)
	for {
		select {
		case first := <-s.calls:
			open <- struct{}{}
			next, group := time.Now().Add(groupEvery), s.gather(first)
			isFull := len(candidatesOf(group)) >= fullGroup
			s.running.Go(func() {
				defer func() { <-open }()
				s.acceptGroup(ctx, group)
			})
			if !isFull {
				service.Sleep(ctx, time.Until(next))
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) gather(first *call) []*call {
	group := []*call{first}
	for size := len(first.candidates); size < fullGroup; {
		select {
		case next := <-s.calls:
			group, size = append(group, next), size+len(next.candidates)
		default:
			return group
		}
	}
	return group
}

// acceptGroup ends each call as soon as all of its candidates have their answers.
func (s *Store) acceptGroup(ctx context.Context, group []*call) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	var err error
	for err == nil && len(group) > 0 {
		waiting := slices.DeleteFunc(candidatesOf(group), func(c *candidate) bool { return c.isAnswered })
		if err = s.commitGroup(ctx, waiting); err != nil {
			break
		}
		if group = endAnswered(group); len(group) == 0 {
			return
		}
		if err = s.catchUpFor(ctx, waiting); err == nil {
			err = s.describeRepeats(ctx, slices.DeleteFunc(waiting, func(c *candidate) bool { return !c.isUndescribed() }))
		}
		if err == nil {
			for _, c := range candidatesOf(group) {
				c.was = payment.WasAccepted // The queue has given it its fate.
			}
			group = endAnswered(group)
		}
	}
	if !errors.Is(err, ErrStale) && !errors.Is(err, ErrChanged) {
		_ = s.noteFault(err)
	}
	for _, one := range group {
		one.done <- err
	}
}

// catchUpFor takes in the arrivals that some candidates wait for.
func (s *Store) catchUpFor(ctx context.Context, candidates []*candidate) error {
	var done []*Store
	for _, c := range candidates {
		if route := cmp.Or(c.heldOn, s); (!c.isAnswered || c.was != payment.WasAccepted) && !slices.Contains(done, route) {
			if err := route.catchUp(ctx); err != nil {
				return err
			}
			done = append(done, route)
		}
	}
	return nil
}

// endAnswered returns the other calls.
func endAnswered(group []*call) []*call {
	return slices.DeleteFunc(group, func(one *call) bool {
		isOpen := slices.ContainsFunc(one.candidates, func(c *candidate) bool { return !c.isAnswered || c.isUndescribed() || c.was != payment.WasAccepted })
		if !isOpen {
			one.done <- nil
		}
		return !isOpen
	})
}

// commitGroup makes attempts until one has lost no race.
func (s *Store) commitGroup(ctx context.Context, candidates []*candidate) (err error) {
	for range mostAttempts {
		switch err = s.attempt(ctx, candidates); {
		case errors.Is(err, errNeedsLock):
			if err := s.catchUp(ctx); err != nil {
				return err
			}
		case errors.Is(err, errClockUnconfirmed) && service.Sleep(ctx, confirmEvery):
		case !database.IsRace(err):
			return err
		}
	}
	return err
}

// describeRepeats may read a batch for each payment, so the calls that have no repeats do not wait for it.
func (s *Store) describeRepeats(ctx context.Context, repeats []*candidate) error {
	if len(repeats) == 0 {
		return nil
	}
	return s.read(ctx, func(t *session) error {
		stored := mapped(repeats, func(c *candidate) Payment { return c.Payment })
		// SECURITY: the database may have been replaced since the commit, and those Seqs given to others.
		now, err := t.selectPayments("seq = ANY($1)", seqsOf(stored))
		if err != nil {
			return err
		}
		isThere := map[mark]bool{}
		for _, p := range now {
			isThere[p.mark()] = true
		}
		if slices.ContainsFunc(stored, func(p Payment) bool { return !isThere[p.mark()] }) { // It may also have been pruned.
			return ErrChanged
		}
		described, err := t.describe(stored)
		if err == nil {
			err = t.maskEnds(stored, described)
		}
		t.needsConfirming = false // The group's commit has shown that they are stored.
		for i, p := range described {
			repeats[i].answer.Payment = p
			t.needsConfirming = t.needsConfirming || p.Status.Ended()
		}
		return err
	})
}

func candidatesOf(group []*call) []*candidate {
	return slices.Concat(mapped(group, func(one *call) []*candidate { return one.candidates })...)
}
