package store

import (
	"errors"
	"sync"
	"testing"

	"trestle.example/trestle/client/payments"
)

// inOrder has some writes wait for the route's lock in order, and returns their errors and how many commits they took.
func (f *fixture) inOrder(writes ...func() error) (failures []error, commits int64) {
	before := f.term.writes.Load()
	failures = make([]error, len(writes))
	var callers sync.WaitGroup
	f.writing <- struct{}{}
	for i, write := range writes {
		callers.Go(func() { failures[i] = write() })
		f.eventually(func() error {
			f.term.waiting.mu.Lock()
			defer f.term.waiting.mu.Unlock()
			if len(f.term.waiting.parts) <= i {
				return errors.New("the write is not waiting to share a commit")
			}
			return nil
		})
	}
	<-f.writing
	callers.Wait()
	return failures, f.term.writes.Load() - before
}

func TestWritesThatWaitShareACommitAndOneThatFailsSpoilsNoOther(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 6)
		one, two := f.seal(Deposits, 2), f.seal(Deposits, 2)
		record := func(b Batch, members []Member) func() error {
			return func() error { return f.term.Record(f.Context(), b.Number, reaching(payments.Sent, members)) }
		}
		plan := f.plan(Deposits, 2)
		seal := func() error { return errOf(f.term.Seal(f.Context(), []Batch{plan}, nil)) }
		failures, commits := f.inOrder(record(one, one.Members[:1]), seal, record(one, one.Members[1:]), seal, record(two, two.Members))
		for i, want := range []error{nil, nil, nil, ErrChanged, nil} {
			f.is(failures[i], want)
		}
		f.equal(commits, int64(2)) // The second write of a batch has its own.
		f.equal(len(f.story()), 4)
		for key, want := range map[string]payments.Status{"1": payments.Sent, "2": payments.Sent, "4": payments.Sent, "6": payments.Sending} {
			f.equal(f.get(key).Status, want)
		}
	})
}

func TestARenewalHidesNoPaymentThatComesBackInItsCommit(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.deposits(1, 3*pageSize)
		b := f.seal(Deposits, 2*pageSize)
		f.queue(Deposits)
		failures, _ := f.inOrder(func() error { return f.term.Carried(f.Context(), b.Number, []int64{5}) }, func() error { return f.term.Renew(f.Context()) })
		f.is(errors.Join(failures...), nil)
		f.equal(f.queue(Deposits)[0], int64(5))
	})
}
