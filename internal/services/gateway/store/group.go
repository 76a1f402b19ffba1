package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

const (
	// fullGroup is the number of submissions at which a commit takes no further call.
	fullGroup = 1_000
	// groupEvery spaces a busy replica's commits, each of which costs as much as dozens of payments.
	groupEvery = 15 * time.Millisecond
)

// arrival is a call of Accept that waits for a commit.
type arrival struct {
	candidates []*candidate
	done       chan error
}

// acceptGroups lets one group gather at a time, while earlier ones may still wait for the disk.
func (s *Store) acceptGroups(ctx context.Context) {
	for {
		select {
		case first := <-s.arrivals:
			next, gathered := time.Now().Add(groupEvery), make(chan struct{})
			s.running.Go(func() { s.acceptGroup(ctx, first, sync.OnceFunc(func() { close(gathered) })) })
			<-gathered
			service.Sleep(ctx, time.Until(next))
		case <-ctx.Done():
			return
		}
	}
}

// acceptGroup commits a call, and all those that arrive before it asks for the lock.
func (s *Store) acceptGroup(ctx context.Context, first *arrival, onGathered func()) {
	group := []*arrival{first}
	var earlier precedents
	var hadLock bool
	err := s.writeAfter(ctx, func(t *session) {
		group = s.gather(group)
		t.queueEarlier(&earlier, candidatesOf(group))
	}, func(t *session) error {
		hadLock = true
		onGathered()
		return t.accept(candidatesOf(group), &earlier)
	})
	if !errors.Is(err, ErrStale) {
		_ = s.noteFault(err)
	}
	if !hadLock { // Those who waited through the failure share it, instead of waiting for one each.
		group = s.gather(group)
	}
	onGathered()

	var repeating []*arrival
	for _, call := range group {
		if err == nil && slices.ContainsFunc(call.candidates, (*candidate).isUndescribed) {
			repeating = append(repeating, call)
		} else {
			call.done <- err
		}
	}
	if len(repeating) > 0 {
		err = s.describeRepeats(ctx, slices.DeleteFunc(candidatesOf(repeating), func(c *candidate) bool { return !c.isUndescribed() }))
	}
	for _, call := range repeating {
		call.done <- err
	}
}

func (s *Store) gather(group []*arrival) []*arrival {
	for size := len(candidatesOf(group)); size < fullGroup; {
		select {
		case next := <-s.arrivals:
			group, size = append(group, next), size+len(next.candidates)
		default:
			return group
		}
	}
	return group
}

// describeRepeats may read a batch for each payment, so it runs after the lock has been freed.
func (s *Store) describeRepeats(ctx context.Context, repeats []*candidate) error {
	return s.read(ctx, func(t *session) error {
		stored := mapped(repeats, func(c *candidate) Payment { return c.Payment })
		described, err := t.describe(stored)
		if err == nil {
			err = t.maskEnds(stored, described)
		}
		t.needsConfirming = false // The group's commit has shown that they are stored.
		for i, p := range described {
			if p.Status == "" { // It has been pruned since.
				return ErrChanged
			}
			repeats[i].answer.Payment = p
			t.needsConfirming = t.needsConfirming || p.Status.Ended()
		}
		return err
	})
}

func candidatesOf(group []*arrival) []*candidate {
	return slices.Concat(mapped(group, func(call *arrival) []*candidate { return call.candidates })...)
}
