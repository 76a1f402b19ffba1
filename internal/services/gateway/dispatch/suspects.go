package dispatch

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// firstTriesPerSecond paces the requests for one suspect. With the hook's timeout, it also bounds how many are open.
	firstTriesPerSecond = 200
	// mostInHand bounds the suspects of each kind that wait in memory. The others are offered again when they are due.
	mostInHand = 4_000
)

// suspects asks the hook about each payment of a route whose last request failed, alone and beside the rounds.
type suspects struct {
	ask           Screener
	tasks         *sync.WaitGroup
	firstTries    *rate.Limiter
	turn          *semaphore.Weighted // guards admitted
	admitted      int                 // first tries that may start before the hook is probed again
	open          sync.WaitGroup      // first tries
	hungAt        atomic.Int64        // when one last failed slowly, in Unix milliseconds
	retries       *semaphore.Weighted
	untried, bad  *semaphore.Weighted // room in hand
	mu            sync.Mutex
	isInHand      map[int64]bool      // by Seq, until its answer is collected
	answers       map[int64]round     // by Seq
	failedAloneAt map[int64]time.Time // by Seq
}

func newSuspects(ask Screener, tasks *sync.WaitGroup) *suspects {
	return &suspects{
		ask: ask, tasks: tasks, firstTries: rate.NewLimiter(firstTriesPerSecond, hookConnections), retries: semaphore.NewWeighted(hookConnections),
		turn: semaphore.NewWeighted(1), untried: semaphore.NewWeighted(mostInHand), bad: semaphore.NewWeighted(mostInHand),
		isInHand: map[int64]bool{}, answers: map[int64]round{}, failedAloneAt: map[int64]time.Time{},
	}
}

func isSuspect(p *store.Payment) bool { return p.Deferral == forScreening }

// offer has the hook asked about some suspects, and returns at once.
func (s *suspects) offer(ctx context.Context, some []store.Payment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range some {
		room, try := s.untried, s.tryFirst
		if _, hasFailed := s.failedAloneAt[p.Seq]; hasFailed {
			room, try = s.bad, s.tryAgain
		}
		if s.isInHand[p.Seq] || !room.TryAcquire(1) {
			continue
		}
		s.isInHand[p.Seq] = true
		s.tasks.Go(func() {
			defer room.Release(1)
			answer := try(ctx, p)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.answers[p.Seq] = answer
		})
	}
}

func (s *suspects) tryFirst(ctx context.Context, p store.Payment) round {
	if err := s.awaitRoom(ctx); err != nil {
		return round{err: err, isDown: true}
	}
	defer s.open.Done()
	began := time.Now()
	answer := s.ask.round(ctx, []store.Payment{p})
	if answer.err != nil && !answer.isDown && time.Since(began) > askFor {
		s.hungAt.Store(time.Now().UnixMilli())
	}
	return answer
}

// awaitRoom admits first tries in groups, and counts them as open. A group waits for the one before it, unless requests hang.
// It always waits for the answer to an empty list, which comes late from a hook that has no worker free.
func (s *suspects) awaitRoom(ctx context.Context) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.turn.Release(1)
	if err := s.firstTries.Wait(ctx); err != nil {
		return err
	}
	if s.admitted == 0 {
		if time.Since(time.UnixMilli(s.hungAt.Load())) > 2*hookTimeout {
			s.open.Wait()
		}
		if _, err := s.ask(ctx, []payments.Candidate{}); err != nil {
			return err
		}
		s.admitted = hookConnections
	}
	s.admitted--
	s.open.Add(1)
	return nil
}

func (s *suspects) tryAgain(ctx context.Context, p store.Payment) round {
	if err := s.retries.Acquire(ctx, 1); err != nil {
		return round{err: err}
	}
	defer s.retries.Release(1)
	return s.ask.round(ctx, []store.Payment{p})
}

// collect returns the answers that have come since its last call, by Seq.
func (s *suspects) collect() map[int64]round {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.answers) == 0 {
		return nil
	}
	answers, now := s.answers, time.Now()
	s.answers = map[int64]round{}
	maps.DeleteFunc(s.failedAloneAt, func(_ int64, at time.Time) bool { return now.Sub(at) > time.Hour })
	for seq, answer := range answers {
		if delete(s.isInHand, seq); answer.err == nil {
			delete(s.failedAloneAt, seq)
		} else if !answer.isDown {
			s.failedAloneAt[seq] = now
		}
	}
	return answers
}

// recallSuspects puts those on which the hook has decided back in their places in the queue, where the decision takes effect.
func (q *queue) recallSuspects(ctx context.Context) error {
	var decided []int64
	for seq, answer := range q.suspects.collect() {
		if q.noteFitness(answer); answer.err != nil {
			q.metrics.screeningFailures.Inc()
			continue
		}
		q.screen.keep(answer)
		decided = append(decided, seq)
	}
	if len(decided) == 0 {
		return nil
	}
	return q.term.Requeue(ctx, decided)
}
