package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/plumbing/service"
)

const (
	pollEvery       = 100 * time.Millisecond
	measureLagEvery = time.Second

	firstBackoff  = 250 * time.Millisecond
	maxBackoff    = time.Minute
	maxRetryAfter = time.Hour

	// A round fills each connection a few times over, so that few are idle while its last requests are answered.
	requestsPerConnection = 4
	usualEventBytes       = 1_000
	// mostRoundEvents bounds a round's memory, and what a restart repeats.
	mostRoundEvents = 8_192

	// slowAnswer is the time at which a receiver gets no more requests at once. One that works through them in turn then never
	// has so many that they time out.
	slowAnswer = timeout / 3
)

// Sender delivers a Source's events to one webhook, at least once. Only WatchLag and SetLag may run beside another of its methods.
type Sender struct {
	// Cores may be set before Run.
	Cores Cores

	config        Config
	receiver      *Receiver
	now           func() time.Time
	log           *slog.Logger
	lag, failures prometheus.Gauge

	round   *Round
	pending []*request // those of the round that the receiver has yet to take
	// width is how many requests may be open at once. Each prompt answer adds one, and each attempt that fails halves it.
	width   int
	backoff time.Duration

	// connections has an element for each open request.
	connections chan struct{}

	aside       []*request   // those of the round
	asideAt     time.Time    // when the last was set aside
	asideInARow atomic.Int64 // how many have been since the receiver took a request
	mayBeBack   atomic.Bool  // it has taken one since, so an outage may have ended
}

// NewSender reads a webhook's secrets, and registers its metrics for a service, such as "api".
func NewSender(config Config, serviceName string, now func() time.Time, log *slog.Logger, registry prometheus.Registerer) (*Sender, error) {
	receiver, err := config.Receiver()
	if err != nil {
		return nil, fmt.Errorf("webhook %s: %w", config.Name, err)
	}
	config.MaxBodyBytes = cmp.Or(config.MaxBodyBytes, DefaultMaxBodyBytes)
	config.Connections = cmp.Or(config.Connections, defaultConnections)
	gauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{
			Namespace: "trestle", Subsystem: serviceName, Name: name, Help: help, ConstLabels: prometheus.Labels{"webhook": config.Name},
		})
	}
	return &Sender{
		config: config, receiver: receiver, now: now, log: log.With("webhook", config.Name), width: 1,
		connections: make(chan struct{}, config.Connections),
		lag:         gauge("webhook_lag_seconds", "The age of the oldest event that the webhook has not received."),
		failures:    gauge("webhook_failures", "The attempts in a row that have failed."),
	}, nil
}

// Unregister removes the metrics, and closes the connections, of a Sender that no longer runs.
func (s *Sender) Unregister(registry prometheus.Registerer) {
	registry.Unregister(s.lag)
	registry.Unregister(s.failures)
	s.receiver.client.CloseIdleConnections()
}

// Run sends until ctx ends. It never gives an event up.
func (s *Sender) Run(ctx context.Context, source Source) {
	s.round = nil // Another replica may have gone on since the last call.
	defer s.noteSuccess()
	if keeper, keeps := source.(Keeper); keeps {
		var retrying sync.WaitGroup
		defer retrying.Wait()
		retrying.Go(func() { s.retryAside(ctx, keeper) })
	}
	for ctx.Err() == nil {
		hasSent, err := s.Step(ctx, source)
		if err != nil && ctx.Err() == nil {
			s.failures.Inc()
			s.backoff = min(max(2*s.backoff, firstBackoff), maxBackoff)
			wait := max(s.backoff, min(retryAfter(err), maxRetryAfter)) + rand.N(s.backoff/4)
			s.log.Warn("a webhook failed; will retry", "in", wait.Round(time.Millisecond).String(), "error", err)
			service.Sleep(ctx, wait)
		} else if s.noteSuccess(); !hasSent {
			service.Sleep(ctx, pollEvery)
		}
	}
}

func (s *Sender) noteSuccess() {
	s.backoff = 0
	s.failures.Set(0)
}

// Step makes one attempt to finish a round, and reports whether there was one.
func (s *Sender) Step(ctx context.Context, source Source) (bool, error) {
	if s.round == nil {
		most := requestsPerConnection * s.config.Connections * max(s.config.MaxBodyBytes/usualEventBytes, 1)
		round, err := source.Next(ctx, min(most, mostRoundEvents))
		if err != nil || len(round.Events) == 0 {
			return false, err
		}
		s.begin(round)
	}
	err := s.sendPending(ctx)
	if err == nil {
		err = s.finish(ctx)
	} else if ctx.Err() == nil && s.setAside() {
		s.backoff = 0
	}
	if err != nil && !errors.Is(err, ErrOutdated) {
		return true, err
	}
	s.round, s.pending = nil, nil
	return true, nil
}

// sendPending starts no request after one has failed. It returns the failure that asks for the longest wait.
func (s *Sender) sendPending(ctx context.Context) (failure error) {
	type answer struct {
		to   *request
		err  error
		took time.Duration
	}
	answers, unsent := make(chan answer), s.pending
	for open := 0; open > 0 || failure == nil && len(unsent) > 0; open-- {
		for ; failure == nil && len(unsent) > 0 && open < s.width && (open == 0 || !unsent[0].waits); open, unsent = open+1, unsent[1:] {
			go func(r *request, began time.Time) {
				err := s.attempt(ctx, r, s.round.Check)
				answers <- answer{r, err, time.Since(began)}
			}(unsent[0], time.Now())
		}
		got := <-answers
		if mayBeItsFault(got.err) {
			got.to.failures, got.to.failing = got.to.failures+1, got.to.failing+got.took
		} else {
			got.to.failures, got.to.failing = 0, 0
		}
		if got.to.isTaken = got.err == nil; got.to.isTaken {
			if s.noteSuccess(); got.took < slowAnswer && 2*open >= s.width {
				s.width = min(s.width+1, s.config.Connections)
			}
		} else if failure == nil || retryAfter(got.err) > retryAfter(failure) {
			failure = got.err
		}
	}
	if failure != nil {
		s.width = max(s.width/2, 1)
	}
	s.pending = slices.DeleteFunc(s.pending, func(r *request) bool { return r.isTaken })
	return failure
}

func (s *Sender) attempt(ctx context.Context, r *request, check func(context.Context) error) error {
	s.connections <- struct{}{}
	defer func() { <-s.connections }()
	now := s.now() // The request is as old as its check, however long this process is frozen before it is sent.
	if check != nil {
		if err := check(ctx); err != nil {
			return err
		}
	}
	ctx, done := s.Cores.take(ctx)
	defer done()
	whole := r.joined()
	r.ID = whole.ID
	answer, err := s.receiver.post(ctx, whole.ID, whole.Body, now)
	if err == nil {
		drain(answer)
		if s.asideInARow.Swap(0) > 0 {
			s.mayBeBack.Store(true)
		}
	}
	return err
}

// WatchLag keeps the metric of the webhook's lag current, until ctx ends.
func (s *Sender) WatchLag(ctx context.Context, measure func(context.Context) (time.Duration, error)) {
	for service.Sleep(ctx, measureLagEvery) {
		if lag, err := measure(ctx); err == nil { // A service reports a database that is down elsewhere.
			s.SetLag(lag)
		}
	}
}

// SetLag sets the metric of the webhook's lag.
func (s *Sender) SetLag(lag time.Duration) { s.lag.Set(lag.Seconds()) }
