package daemon

import (
	"context"
	"log/slog"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

// Tasks are what Service.Run starts.
type Tasks struct{ all []func(context.Context) error }

// Go adds a task. A task returns when its context ends.
func (t *Tasks) Go(task func(context.Context)) {
	t.Try(func(ctx context.Context) error {
		task(ctx)
		return nil
	})
}

// Try is Go for a task whose error stops the service, with all of its routes.
func (t *Tasks) Try(task func(context.Context) error) { t.all = append(t.all, task) }

// Loop adds a task that runs the function Loop.
func (t *Tasks) Loop(log *slog.Logger, wake service.Wake, interval time.Duration, step func(context.Context) error) {
	t.Go(func(ctx context.Context) { service.Loop(ctx, log, wake, interval, step) })
}
