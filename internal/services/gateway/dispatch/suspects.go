package dispatch

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// listsAtOnce and leastAlone are so few that a small hook which comes back from a fault has room for new payments.
	listsAtOnce, leastAlone = 4, 16
	// mostAlone makes about 200 requests a second.
	mostAlone  = 256
	retryEvery = 250 * time.Millisecond
	// mostInHand bounds the suspects that wait in memory. The others are offered again when they are due.
	mostInHand = 4_000
)

// suspects asks the hook again about the payments of a queue whose request failed, beside the rounds, and stores its decisions.
// Each is retried in a list a quarter as long as the one that failed, so a payment that breaks the hook ends up alone.
// While requests hang, it does not wait for their timeouts, and asks about the other suspects one by one.
type suspects struct {
	*leader
	mu       sync.Mutex
	waiting  map[int64]store.Payment // by Seq
	failedIn map[int64]int           // the length of each one's last list, by Seq
	// answered counts the retries since the last failure. Each doubles the lists again.
	answered int
	// decided and failure are what requests have brought since the last call of save.
	decided []store.Report
	failure error
}

// watchSuspects works until the term ends.
func (l *leader) watchSuspects(term context.Context, queue store.Queue) *suspects {
	s := &suspects{leader: l, waiting: map[int64]store.Payment{}, failedIn: map[int64]int{}}
	if log := l.options.Log.With("task", "screen", "queue", queue.String()); l.options.Screen != nil {
		l.tasks.Go(func() { repeat(term, log, retryEvery, func(context.Context) error { s.retry(term); return nil }) })
		l.tasks.Go(func() { repeat(term, log, retryEvery, s.save) })
	}
	return s
}

// offer has the hook asked about some payments, and returns the reports that keep them out of the others' way meanwhile.
func (s *suspects) offer(some []store.Payment) (reports []store.Report) {
	const mostSeconds = 30
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range some {
		if len(s.waiting) < mostInHand && (s.failedIn[p.Seq] != 1 || len(s.waiting) < mostInHand/2) {
			s.waiting[p.Seq] = p
		}
		wait := 2 + rand.Uint32N(uint32(min(max(time.Since(p.Created).Seconds(), 1), mostSeconds))) //nolint:gosec // It need not be secret.
		reports = append(reports, store.Report{Seq: p.Seq, Event: p.Screened(payments.Decision{Message: forScreening.Message, RetryAfter: wait}, time.Now())})
	}
	return reports
}

// blame notes that some requests have failed, and returns the payments that did not fail alone.
func (s *suspects) blame(failed [][]store.Payment) (inCompany []store.Payment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, list := range failed {
		for i := range list {
			s.failedIn[list[i].Seq] = len(list)
		}
		if len(list) > 1 {
			inCompany = append(inCompany, list...)
		}
	}
	return inCompany
}

// takeLists puts the payments that failed in short lists first, since they are nearest to an answer, and those that failed alone last.
func (s *suspects) takeLists() (lists [][]store.Payment) {
	const mostDoublings = 12
	s.mu.Lock()
	defer s.mu.Unlock()
	rank := func(p store.Payment) int {
		if length := cmp.Or(s.failedIn[p.Seq], mostInHand); length > 1 {
			return length
		}
		return math.MaxInt
	}
	rest := slices.SortedFunc(maps.Values(s.waiting), func(a, b store.Payment) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b.Seq, a.Seq)) })
	for len(rest) > 0 && len(lists) < listsAtOnce {
		length := (cmp.Or(s.failedIn[rest[0].Seq], mostInHand) + listsAtOnce - 1) / listsAtOnce << min(s.answered, mostDoublings)
		list := splitBySize(s.options.Client.Route.Name, rest[:min(length, len(rest))])[0]
		for i := range list {
			delete(s.waiting, list[i].Seq)
		}
		lists, rest = append(lists, list), rest[len(list):]
	}
	s.answered += min(len(lists), 1)
	return lists
}

// takeAlone returns the oldest suspects that have not had a request to themselves, each in a list of its own.
func (s *suspects) takeAlone(most int) (lists [][]store.Payment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seq := range slices.Sorted(maps.Keys(s.waiting)) {
		if s.failedIn[seq] != 1 && len(lists) < most {
			lists, s.failedIn[seq] = append(lists, []store.Payment{s.waiting[seq]}), 1
			delete(s.waiting, seq)
		}
	}
	return lists
}

func (s *suspects) hasUntried() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.waiting)), func(seq int64) bool { return s.failedIn[seq] != 1 })
}

// retry asks about some lists, and then about lone payments for as long as each wave of requests hangs. A wave is wider than the last only
// if the hook had room both before and after that one. Its requests then hung on their own account, and not in a fault or in a queue.
func (s *suspects) retry(ctx context.Context) {
	last := s.launch(ctx, s.takeLists())
	for width, hadRoom := leastAlone, false; !last.endsWithin(s.hook.patience()) && s.hasUntried(); {
		hasRoom, isKnown := s.hook.hasRoom(ctx)
		if isKnown && !hasRoom || last.open.Load() == 0 {
			break
		} else if hadRoom && hasRoom {
			width = min(4*width, mostAlone)
		}
		last, hadRoom = s.launch(ctx, s.takeAlone(width)), hasRoom
	}
	<-last.done
}

// wave is some requests that began together.
type wave struct {
	open atomic.Int64
	done chan struct{}
}

func (w *wave) endsWithin(wait time.Duration) bool {
	select {
	case <-w.done:
		return true
	case <-time.After(wait):
		return false
	}
}

func (s *suspects) launch(ctx context.Context, lists [][]store.Payment) *wave {
	w := &wave{done: make(chan struct{})}
	if w.open.Store(int64(len(lists))); len(lists) == 0 {
		close(w.done)
	}
	for i := range lists {
		s.tasks.Go(func() {
			if s.takeIn(s.options.Screen.round(ctx, s.options.Client.Route.Name, lists[i:i+1])); w.open.Add(-1) == 0 {
				close(w.done)
			}
		})
	}
	return w
}

func (s *suspects) takeIn(got round) {
	s.offer(s.blame(got.failed))
	decided := append(got.others, store.Reports(got.allowed, payment.Screened{Decision: payments.Decision{Action: payments.Allow}, Now: time.Now()})...)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range decided {
		delete(s.waiting, r.Seq)
		delete(s.failedIn, r.Seq)
	}
	if s.decided = append(s.decided, decided...); got.err != nil {
		s.answered, s.failure = 0, got.err
		s.metrics.screeningFailures.Inc()
	}
}

// save stores the decisions in one commit. If that fails, their payments are offered again when they are due.
func (s *suspects) save(ctx context.Context) error {
	s.mu.Lock()
	decided, failure := s.decided, s.failure
	s.decided, s.failure = nil, nil
	s.mu.Unlock()
	return errors.Join(failure, s.report(ctx, decided))
}

// report stores what has happened to some queued payments.
func (l *leader) report(ctx context.Context, reports []store.Report) error {
	if len(reports) == 0 {
		return nil
	}
	return l.term.Record(ctx, store.NoBatch, reports)
}
