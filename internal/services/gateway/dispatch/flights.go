package dispatch

import (
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/services/gateway/store"
)

// flights has the batches that are being sent. Their carriers say which of them wait for a block, so sealing never waits for following.
type flights struct {
	mu       sync.Mutex
	byNumber map[int64]*sentBatch
}

type sentBatch struct {
	queue     store.Queue
	size      int
	takenAt   time.Time
	isAwaited func() bool
	gas       map[string]int64 // by account, if shares are counted
}

// flight sums up the batches of a queue that are in no block.
type flight struct {
	batches, payments int
	longest           time.Duration // that one has waited
}

func (f *flights) add(batch store.Batch, isAwaited func() bool) {
	if !slices.ContainsFunc(batch.Members, isExpected) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.byNumber[batch.Number] = &sentBatch{queue: batch.Queue, size: len(batch.Members), takenAt: time.Now(), isAwaited: isAwaited}
}

func (f *flights) remove(number int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.byNumber, number)
}

// charge notes what each account has in a batch.
func (f *flights) charge(number int64, gas map[string]int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if b := f.byNumber[number]; b != nil {
		b.gas = gas
	}
}

func (f *flights) isAwaited(number int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byNumber[number] != nil && f.byNumber[number].isAwaited()
}

func (f *flights) of(queue store.Queue) (sum flight) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.byNumber {
		if b.queue == queue && b.isAwaited() {
			sum = flight{sum.batches + 1, sum.payments + b.size, max(sum.longest, time.Since(b.takenAt))}
		}
	}
	return sum
}

// gasAhead returns what each account has in flight on a queue's ledger. It leaves out the batches of an earlier term, and those of other
// queues that have waited for longer than some patience. They may have another key, which cannot send.
func (f *flights) gasAhead(queue store.Queue, patience time.Duration) map[string]int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	sums := map[string]int64{}
	for _, b := range f.byNumber {
		isRival := b.queue.Source() == queue.Source() && time.Since(b.takenAt) <= patience
		if (b.queue == queue || isRival) && b.gas != nil && b.isAwaited() {
			for account, gas := range b.gas {
				sums[account] += gas
			}
		}
	}
	return sums
}
