package dispatch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
)

const (
	// startsPerSecond paces the askers that hanging requests start. A hook that comes back gets them until its first answer shows that.
	startsPerSecond = 200
	// After so many requests have hung with no payment answered, the hook is more likely swamped than they are bad, and none starts more askers.
	mostHung = 700
	// mostRetries is how many requests may be open for payments that have failed alone. A small hook that comes back must have room for others.
	mostRetries = 6
	// mostInHand bounds the suspects of each kind that wait in memory. The others are offered again when they are due.
	mostInHand = 4_000
	// leastPatience is how long any request may take before it counts as hanging.
	leastPatience = 1200 * time.Millisecond
	// An answer's duration says for so long what is normal for the hook.
	durationLife = 30 * time.Second
)

// suspects asks the hook about the payments of a queue whose last request failed, beside the rounds.
//
// An asker starts with one payment, takes twice as many after each answer, and ends at a failure. So a hook that is back gets few
// and long lists. A request that hangs starts two more askers, so payments on which the hook hangs hold up no others for long.
type suspects struct {
	ask     Screener
	tasks   *sync.WaitGroup
	pace    *rate.Limiter
	sample  *atomic.Pointer[payments.Candidate]
	probing singleflight.Group

	mu            sync.Mutex
	untried, bad  line                // The bad ones have failed alone.
	isInHand      map[int64]bool      // by Seq, until its answer is collected
	answers       []answer            // that are yet to be collected
	failedAloneAt map[int64]time.Time // by Seq
	hung          int                 // requests since the hook last answered any payment
	hungAt        time.Time
	answeredAt    time.Time
	answerTook    time.Duration
}

// line is the suspects of one kind that wait for an asker.
type line struct {
	waiting             []store.Payment
	askers, least, most int
}

// answer is the outcome of one request.
type answer struct {
	round
	released []store.Payment // those of its payments that are not back in their line
}

func newSuspects(ask Screener, sample *atomic.Pointer[payments.Candidate], tasks *sync.WaitGroup) *suspects {
	return &suspects{
		ask: ask, sample: sample, tasks: tasks, pace: rate.NewLimiter(startsPerSecond, startsPerSecond),
		untried: line{least: 2, most: startsPerSecond * int(hookTimeout/time.Second)}, bad: line{least: 1, most: mostRetries},
		isInHand: map[int64]bool{}, failedAloneAt: map[int64]time.Time{},
	}
}

func isSuspect(p *store.Payment) bool { return p.Deferral == forScreening }

// takeIn offers the suspects of a round, and notes whether it had an answer.
func (s *suspects) takeIn(ctx context.Context, ended round) {
	if len(ended.allowed)+len(ended.verdicts) > len(ended.suspects) {
		s.mu.Lock()
		s.hung = 0
		s.mu.Unlock()
	}
	s.keepSample(ended)
	s.offer(ctx, ended.suspects)
}

func (s *suspects) keepSample(ended round) {
	if ended.sample != nil {
		s.sample.Store(ended.sample)
	}
}

// offer has the hook asked about some suspects, and returns at once.
func (s *suspects) offer(ctx context.Context, some []store.Payment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range some {
		l := &s.untried
		if _, hasFailed := s.failedAloneAt[p.Seq]; hasFailed {
			l = &s.bad
		}
		if !s.isInHand[p.Seq] && len(l.waiting) < mostInHand {
			s.isInHand[p.Seq], l.waiting = true, append(l.waiting, p)
			s.staff(ctx, l, l.least)
		}
	}
}

// staff starts askers until a line has so many. The caller holds mu.
func (s *suspects) staff(ctx context.Context, l *line, askers int) {
	for ; l.askers < min(askers, l.most) && len(l.waiting) > 0 && ctx.Err() == nil; l.askers++ {
		s.tasks.Go(func() {
			for size := 1; size > 0 && ctx.Err() == nil; {
				size = s.try(ctx, l, size)
			}
			service.Sleep(ctx, time.Second/startsPerSecond) // A hook may fail at once.
			s.mu.Lock()
			defer s.mu.Unlock()
			l.askers--
			s.staff(ctx, l, l.least)
		})
	}
}

// try asks about up to so many of a line's first payments, and returns how many to ask about next, or 0.
func (s *suspects) try(ctx context.Context, l *line, size int) int {
	s.mu.Lock()
	var asked []store.Payment
	if size = min(size, len(l.waiting)); size > 0 {
		asked = splitBySize(l.waiting[:size])[0]
		l.waiting = l.waiting[len(asked):]
	}
	if s.mu.Unlock(); len(asked) == 0 {
		return 0
	}
	began := time.Now()
	open, end := context.WithCancel(ctx)
	s.tasks.Go(func() {
		if s.hangs(ctx, open, began) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.hung, s.hungAt = s.hung+1, time.Now()
			for i := 0; i < 2 && s.hung < mostHung && s.pace.Allow(); i++ {
				s.staff(ctx, l, l.askers+1)
			}
		}
	})
	got := answer{s.ask.round(ctx, asked), asked}
	end()
	s.keepSample(got.round)

	s.mu.Lock()
	defer s.mu.Unlock()
	if len(got.suspects) > 1 {
		l.waiting, got.released = slices.Concat(asked, l.waiting), nil
	}
	if s.answers = append(s.answers, got); got.err != nil {
		return 0
	}
	s.hung, s.answeredAt, s.answerTook = 0, time.Now(), time.Since(began)
	if time.Since(s.hungAt) < 2*leastPatience { // Any list would be likely to hang.
		return 1
	}
	return 2 * len(asked)
}

// hangs waits until a request has ended, or is overdue and yet the hook answers others.
func (s *suspects) hangs(ctx, open context.Context, began time.Time) bool {
	for wait := leastPatience; wait > 0; wait = s.patience() - time.Since(began) {
		if !service.Sleep(open, wait) {
			return false
		}
	}
	return s.answersOthers(ctx) && open.Err() == nil && time.Since(began) >= s.patience()
}

// answersOthers asks again about a payment that the hook has allowed, and ignores the decision. Its callers share one request.
// An empty list is second best, since a hook that hangs on every payment may still answer that.
func (s *suspects) answersOthers(ctx context.Context) bool {
	_, err, _ := s.probing.Do("", func() (any, error) {
		sample, began := s.sample.Load(), time.Now()
		if sample == nil {
			return s.ask(ctx, []payments.Candidate{})
		}
		_, err := s.ask(ctx, []payments.Candidate{*sample})
		if time.Since(began) < leastPatience { // It may refuse a payment that has been sent.
			err = nil
		}
		return nil, err
	})
	return err == nil
}

// patience is how long a request may take. It grows with the queue of a hook that has too much to do.
func (s *suspects) patience() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.answeredAt) > durationLife {
		return leastPatience
	}
	return max(leastPatience, 2*s.answerTook)
}

// collect returns the answers that have come since its last call.
func (s *suspects) collect() []answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.answers) == 0 {
		return nil
	}
	answers, now := s.answers, time.Now()
	s.answers = nil
	maps.DeleteFunc(s.failedAloneAt, func(_ int64, at time.Time) bool { return now.Sub(at) > time.Hour })
	for _, got := range answers {
		for _, p := range got.released {
			if delete(s.isInHand, p.Seq); got.err == nil {
				delete(s.failedAloneAt, p.Seq)
			} else if !got.isDown {
				s.failedAloneAt[p.Seq] = now
			}
		}
	}
	return answers
}

// recallSuspects puts those on which the hook has decided back in their places in the queue, where the decision takes effect.
func (q *sealer) recallSuspects(ctx context.Context) error {
	var decided []int64
	for _, got := range q.suspects.collect() {
		if q.noteFitness(got.round); got.err != nil {
			q.metrics.screeningFailures.Inc()
			continue
		}
		q.screen.keep(got.round)
		for i := range got.released {
			decided = append(decided, got.released[i].Seq)
		}
	}
	if len(decided) == 0 {
		return nil
	}
	return q.term.Requeue(ctx, decided)
}
