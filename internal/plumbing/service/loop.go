package service

import (
	"context"
	"log/slog"
	"time"
)

// Wake tells a loop that there may be work. Signals that arrive while the loop is busy are merged into one.
type Wake chan struct{}

// NewWake returns a Wake with no signal pending.
func NewWake() Wake { return make(Wake, 1) }

// Poke signals the loop without blocking.
func (w Wake) Poke() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// Loop calls step immediately, then whenever it is woken or the interval has passed, until ctx ends. It logs a failure
// when the failure begins, every ten seconds while it lasts, and when it ends.
func Loop(ctx context.Context, log *slog.Logger, wake Wake, interval time.Duration, step func(context.Context) error) {
	const repeatEvery = 10 * time.Second
	var reported time.Time
	for {
		err := step(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && time.Since(reported) > repeatEvery:
			log.Warn("cannot proceed; will retry", "error", err)
			reported = time.Now()
		case err == nil && !reported.IsZero():
			log.Info("proceeding again")
			reported = time.Time{}
		}
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-time.After(interval):
		}
	}
}

// Sleep waits for the duration, and reports false if ctx ended first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	// Under synctest, two goroutines that read timers which are already due can crash the race detector (golang/go#78156).
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
