package dispatch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	lookEvery = 200 * time.Millisecond
	// stepTimeout ends a step that waits on a connection which has gone silent.
	stepTimeout = 30 * time.Second
)

// Options are what a Dispatcher works with.
type Options struct {
	Store   *store.Store
	Client  *sending.Client
	Replica string
	// IsAlone means that no other replica can use the database.
	IsAlone bool
	// Spread is that of the replica's other routes, or nil if it has none.
	Spread *Spread
	// Carriers is called at the start of each term, with a context that ends with the term. After an error the lease is given up.
	Carriers func(ctx context.Context, term *store.Term) ([]Carrier, error)
	Screen   Screener // nil allows every payment
	// Followed, unless it is nil, is called every few seconds of a term, with a final block of each ledger. Every payment's stored
	// progress has taken in all that happened up to those blocks.
	Followed func(ctx context.Context, final [len(protocol.Sides)]uint64) error
	Log      *slog.Logger
	Registry prometheus.Registerer
}

// Dispatcher is one replica's part in sealing, sending and following, all of which it does only while it has the lease.
type Dispatcher struct {
	options   Options
	tracker   *following.Tracker
	metrics   metrics
	hook      *watchedHook
	isLeader  atomic.Bool
	gaveWayAt atomic.Pointer[time.Time]
	startedAt time.Time
	looked    [len(protocol.Sides)]service.Wake              // poked after each look at a ledger
	reachedAt [len(protocol.Sides)]atomic.Pointer[time.Time] // when each ledger last showed a current block
}

// New returns a Dispatcher that does nothing until it is Run.
func New(options Options) *Dispatcher {
	options.Spread = cmp.Or(options.Spread, new(Spread))
	hook := &watchedHook{screener: options.Screen}
	if options.Screen != nil {
		options.Screen = hook.ask
	}
	return &Dispatcher{
		options: options, hook: hook, startedAt: time.Now(), tracker: options.Client.NewTracker(), metrics: newMetrics(options.Registry),
		looked: [...]service.Wake{service.NewWake(), service.NewWake()},
	}
}

// IsLeader reports whether this replica believes that it has the lease.
func (d *Dispatcher) IsLeader() bool { return d.isLeader.Load() }

// Run competes for the lease, and leads whenever it has it, until ctx ends.
func (d *Dispatcher) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	for _, side := range protocol.Sides {
		watchers.Go(func() {
			repeat(ctx, d.options.Log.With("ledger", d.options.Client.Deployment.Name(side)), lookEvery, func(ctx context.Context) error {
				err := d.tracker.Advance(ctx, side)
				if d.looked[side].Poke(); err == nil {
					d.reachedAt[side].Store(new(time.Now()))
				}
				return err
			})
		})
	}
	d.campaign(ctx)
}

// repeat is service.Loop with a time limit on each step.
func repeat(ctx context.Context, log *slog.Logger, interval time.Duration, step func(context.Context) error) {
	service.Loop(ctx, log, nil, interval, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return step(ctx)
	})
}

// afterStep returns the context in which a step stores its progress. It has a time limit of its own, and ends if the step is cancelled.
func afterStep(step context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(step), stepTimeout)
	stop := context.AfterFunc(step, func() {
		if errors.Is(step.Err(), context.Canceled) {
			cancel()
		}
	})
	return ctx, func() { stop(); cancel() }
}
