package service

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

// maxLag is a third of the 30 s in which a final transfer is to be delivered.
const maxLag = 10 * time.Second

// ErrBehind means that a loop's steps succeed, but cannot keep up with new blocks.
var ErrBehind = errors.New("it is falling behind: new blocks have waited over " + maxLag.String() +
	" to be processed; check how fast its nodes answer, and its CPU and disk")

// Lag measures how long an event, such as a new head, waits until a loop finishes a step that began after it. It is
// measured outside the step so that it grows while a slow step is still running. It uses only elapsed time, so it
// depends on neither the block time nor the wall clock. The zero Lag is ready for concurrent use.
type Lag struct {
	mu sync.Mutex
	// inStep is when the oldest event that the running step covers arrived. queued is the same for later events.
	inStep, queued time.Time
	behind         bool
}

// Notify records that an event has arrived.
func (l *Lag) Notify() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queued.IsZero() {
		l.queued = time.Now()
	}
}

// Step runs one step of the loop.
func (l *Lag) Step(step func() error) error {
	l.mu.Lock()
	l.inStep, l.queued = l.queued, time.Time{}
	l.mu.Unlock()

	err := step()

	l.mu.Lock()
	defer l.mu.Unlock()
	// The lag drops at the end of every step, so a lower limit for recovery keeps the state from flapping.
	wasBehind := l.behind || l.age() > maxLag
	l.inStep = time.Time{}
	l.behind = wasBehind && l.age() > maxLag/4
	return err
}

func (l *Lag) age() time.Duration {
	switch {
	case !l.inStep.IsZero():
		return time.Since(l.inStep)
	case !l.queued.IsZero():
		return time.Since(l.queued)
	default:
		return 0
	}
}

// Seconds returns how long the oldest unprocessed event has waited.
func (l *Lag) Seconds() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.age().Seconds()
}

// Err returns ErrBehind while the loop is behind, and otherwise nil.
func (l *Lag) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.behind || l.age() > maxLag {
		return ErrBehind
	}
	return nil
}

// Log warns periodically while the loop is behind, until ctx ends.
func (l *Lag) Log(ctx context.Context, log *slog.Logger) {
	for wasBehind := false; Sleep(ctx, maxLag/2); {
		err := l.Err()
		if err != nil {
			log.Warn("behind", "error", err, "lag_seconds", int(l.Seconds()))
		} else if wasBehind {
			log.Info("caught up")
		}
		wasBehind = err != nil
	}
}
