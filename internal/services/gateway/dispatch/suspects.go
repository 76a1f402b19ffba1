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
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// retriesAtOnce is so few that a hook which comes back from a fault has room for new payments.
	retriesAtOnce = 4
	retryEvery    = 250 * time.Millisecond
	// mostInHand bounds the suspects that wait in memory. The others are offered again when they are due.
	mostInHand = 4_000
)

// suspects asks the hook again about the payments of a queue whose request failed, beside the rounds, and stores its decisions.
// Each is retried in a list a quarter as long as the one that failed, so a payment that breaks the hook ends up alone.
type suspects struct {
	*leader
	mu       sync.Mutex
	waiting  map[int64]store.Payment // by Seq
	failedIn map[int64]int           // the length of each one's last list, by Seq
	// answered counts the rounds since the last that failed. Each doubles the lists again.
	answered int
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

// take returns the next lists. Payments that failed in short ones go first, since they are nearest to an answer, and those that failed alone last.
func (s *suspects) take() (lists [][]store.Payment) {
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
	for len(rest) > 0 && len(lists) < retriesAtOnce {
		length := (cmp.Or(s.failedIn[rest[0].Seq], mostInHand) + retriesAtOnce - 1) / retriesAtOnce << min(s.answered, mostDoublings)
		list := splitBySize(s.options.Client.Route.Name, rest[:min(length, len(rest))])[0]
		for i := range list {
			delete(s.waiting, list[i].Seq)
		}
		lists, rest = append(lists, list), rest[len(list):]
	}
	return lists
}

// retry makes one round of requests.
func (s *suspects) retry(ctx context.Context) error {
	lists := s.take()
	if len(lists) == 0 {
		return nil
	}
	got := s.options.Screen.round(ctx, s.options.Client.Route.Name, lists)
	s.offer(s.blame(got.failed))
	decided := append(got.others, store.Reports(got.allowed, payment.Screened{Decision: payments.Decision{Action: payments.Allow}, Now: time.Now()})...)

	s.mu.Lock()
	for _, r := range decided {
		delete(s.waiting, r.Seq)
		delete(s.failedIn, r.Seq)
	}
	if s.answered++; got.err != nil {
		s.answered = 0
		s.metrics.screeningFailures.Inc()
	}
	s.mu.Unlock()
	return errors.Join(got.err, s.report(ctx, decided))
}

// report stores what has happened to some queued payments.
func (l *leader) report(ctx context.Context, reports []store.Report) error {
	if len(reports) == 0 {
		return nil
	}
	return l.term.Record(ctx, store.NoBatch, reports)
}
