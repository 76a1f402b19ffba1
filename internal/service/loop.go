package service

import (
	"context"
	"log/slog"
	"time"
)

// Wake tells a loop that there may be work. Pokes that arrive while it is busy count as one.
type Wake chan struct{}

// NewWake returns a Wake that nobody has poked.
func NewWake() Wake { return make(Wake, 1) }

// Poke never blocks.
func (w Wake) Poke() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// Loop calls step at once, whenever it is woken, and otherwise once an interval, until ctx ends.
// A failure is logged when it begins, now and then while it lasts, and when it ends.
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
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
