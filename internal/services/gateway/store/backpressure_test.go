package store

import (
	"errors"
	"fmt"
	"testing"

	"trestle.example/trestle/client/payments"
)

// heavy returns a batch that takes about 400 kB as an arrival, and has 21 postings for each payment.
func heavy(name int) []Submission {
	batch := make([]Submission, 200)
	for i := range batch {
		batch[i] = deposit(fmt.Sprint(name, "-", i))
		batch[i].Request.Metadata = map[string]string{}
		for field := range 20 {
			batch[i].Request.Metadata[fmt.Sprint(field)] = fmt.Sprintf("%x", random(48))
		}
	}
	return batch
}

// flood accepts heavy batches until one is refused, and counts the others.
func (f *fixture) flood() (accepted int) {
	for ; accepted < 200; accepted++ {
		if err := f.accept(heavy(accepted)...)[0].Err; err != nil {
			f.is(err, payments.QueueFull)
			return accepted
		}
	}
	f.Fatal("nothing was refused")
	return 0
}

func TestABurstIsTakenInByStepsThatKeepTheirProgress(t *testing.T) {
	onBoth(t, func(f *fixture) {
		accepted := f.flood()
		f.equal(f.accept(heavy(0)[0])[0].Err, ErrConflict) // A key that is known still gets its answer.

		f.is(f.term.Renew(f.Context()), nil)
		f.equal(f.count("gateway_arrivals"), int64(accepted-2))
		failure := errors.New("the write itself fails")
		f.is(f.write(f.Context(), func(*session) error { return failure }), failure)
		if left := f.count("gateway_arrivals"); left > 2 {
			f.Fatalf("%d arrivals are left", left)
		}

		f.equal(ok(f.Backlog(f.Context())).Queues[Deposits].Queued, int64(200*accepted))
		f.is(f.accept(heavy(accepted)...)[0].Err, nil) // The refused keys are free.
		f.is(f.catchUp(f.Context()), nil)
		for i, p := range ok(f.term.Queued(f.Context(), Deposits, 200*(accepted+1))) {
			f.equal(p.Key, fmt.Sprint(i/200, "-", i%200))
		}
	})
}

func TestACallerSeesAllThatWasAcknowledgedBehindABurst(t *testing.T) {
	onBoth(t, func(f *fixture) {
		for _, see := range []func(last string){
			func(last string) { f.is(errOf(f.Cancel(f.Context(), IDOf(last))), nil) },
			func(string) { f.equal(ok(f.Backlog(f.Context())).Queues[Deposits].Queued, int64(10*200-1)) },
		} {
			from := int(f.count("gateway_payments") / 200)
			for n := range 5 {
				f.accept(heavy(from + n)...)
			}
			see(fmt.Sprint(from+4, "-199"))
		}
	})
}

func TestALongLogIsFoldedByStepsAndHoldsBackNewPayments(t *testing.T) {
	onBoth(t, func(f *fixture) {
		for range 10 {
			f.is(f.write(f.Context(), func(t *session) error {
				for value := range int64(60_000) {
					t.post(searches, uint64(value)*0x9e3779b97f4a7c15, value)
				}
				return nil
			}), nil)
		}
		f.is(f.accept(deposit("new"))[0].Err, ErrBehind)
		_, hasMore, err := f.stepIndexes(f.Context(), false)
		f.equal([]any{hasMore, err, f.count("gateway_index_log")}, []any{true, nil, int64(9)})
		f.is(f.MergeIndexes(f.Context()), nil)
		f.is(f.accept(deposit("new"))[0].Err, nil)
	})
}
