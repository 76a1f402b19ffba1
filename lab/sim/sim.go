package sim

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// Result is what one seed came to.
type Result struct {
	Seed  uint64
	Story string
	// Violation is nil if the run passed.
	Violation *Violation
	// Simulated is the time that passed in the run.
	Simulated time.Duration
	Coverage  Coverage
	// Fingerprint covers every block, transaction, published signature and random choice, each with its tick.
	// It covers no Go name, log line or error text, so a refactoring that keeps behaviour keeps it.
	Fingerprint string
}

// Violation is the first thing that went wrong.
type Violation struct {
	Kind   string
	Tick   int
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at tick %d: %s", v.Kind, v.Tick, v.Detail) }

// Coverage counts how often each noteworthy state was reached.
type Coverage map[string]int

const (
	// FirstManySeed is the first of the seeds in which the Minter takes any number of deliveries a block.
	FirstManySeed = 500_000_000
	// FirstTagSeed ends those. From it on, a ledger is final by a tag.
	FirstTagSeed = 1_000_000_000
	// FirstRoutesSeed ends those. From it on, seeds have several routes, with fast deposits and onward transfers.
	FirstRoutesSeed = 2_000_000_000
)

// Run plays one seed. If trace is not nil, it gets an account of the run.
func Run(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	story := pick(w, stories...)
	switch {
	case seed >= FirstRoutesSeed:
		story = pick(w, routeStories...)
		for range w.between(1, 2) {
			w.addRoute()
		}
	case seed >= FirstTagSeed:
		story, w.hasTags = pick(w, tagStories...), true
	case seed >= FirstManySeed:
		w.mintsMany = true
	}
	return w.play(seed, story)
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := (&run{random: rand.New(rand.NewPCG(seed, 0)), coverage: Coverage{}, digest: sha256.New(), trace: trace}).addRoute()
	w.now = time.Unix(1_800_000_000+int64(w.between(0, secondsInADay)), 0)
	return w
}

func (w *world) play(seed uint64, story story) (result Result) {
	start := w.now
	defer func() {
		defer w.killThreads()
		result = Result{Seed: seed, Story: story.name, Simulated: w.now.Sub(start), Coverage: w.coverage}
		if reason := recover(); reason != nil {
			result.Violation = withStack(reason).(*Violation)
			result.Violation.Tick = w.ticks
		}
		result.Fingerprint = fmt.Sprintf("%x-%08x", w.digest.Sum(nil)[:8], w.random.Uint32())
	}()

	w.reached("story: " + story.name)
	for _, route := range w.routes {
		route.populate(story.caps)
	}
	w.hireCarriers()
	story.play(w)
	return result
}

// withStack turns a panic that the simulation did not intend into a violation, while its stack can still be read.
func withStack(reason any) any {
	switch reason.(type) {
	case *Violation, powerCut:
		return reason
	}
	return &Violation{Kind: brokenInvariant, Detail: fmt.Sprintf("%v\n%s", reason, debug.Stack())}
}

// Search plays count seeds from first on, that many at a time, and yields each result as it comes.
func Search(ctx context.Context, first, count uint64, workers int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		results := make(chan Result)
		var taken atomic.Uint64
		var running sync.WaitGroup
		for range workers {
			running.Go(func() {
				for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
					if result, ended := runWatched(ctx, first+n-1); ended {
						select {
						case results <- result:
						case <-ctx.Done():
						}
					}
				}
			})
		}
		go func() {
			running.Wait()
			close(results)
		}()
		for result := range results {
			if !yield(result) {
				return
			}
		}
	}
}

// runWatched gives up on a run that spins. Nothing can stop its goroutine, but the seed gets reported.
func runWatched(ctx context.Context, seed uint64) (result Result, ended bool) {
	const limit = 2 * time.Minute // a thousand times the usual
	done := make(chan Result, 1)
	go func() { done <- Run(seed, nil) }()
	select {
	case result = <-done:
		return result, true
	case <-time.After(limit):
		return Result{Seed: seed, Violation: &Violation{Kind: runaway, Detail: "the run does not end; replay it, and send it SIGQUIT"}}, true
	case <-ctx.Done():
		return result, false
	}
}
