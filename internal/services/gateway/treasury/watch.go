package treasury

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

const (
	checkEvery  = time.Second
	stepTimeout = 30 * time.Second
)

// Check compares the database with both ledgers. If it lacks a batch that has run, Check marks it as stale and returns store.ErrStale.
func (t *Treasury) Check(ctx context.Context) error {
	return errors.Join(t.check(ctx, protocol.Ashgrove), t.check(ctx, protocol.Brindle))
}

// SECURITY: a batch is stored before it is signed, and the ledger is read first. So a whole database always knows the link.
func (t *Treasury) check(ctx context.Context, side protocol.Side) error {
	last, err := t.config.Client.LastLink(ctx, side, t.config.Key.Address())
	if err != nil {
		return err
	}
	name := t.config.Client.Config().Deployment.Name(side)
	return t.config.Store.ExpectLink(ctx, side, last, fmt.Sprintf("it lacks the treasury's batch in %s block %d", name, last.Block))
}

// Watch repeats Check until ctx ends. Every replica runs it.
func (t *Treasury) Watch(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, side := range protocol.Sides {
		log := t.config.Log.With("task", "check", "ledger", side.Title())
		tasks.Go(func() { repeat(ctx, log, checkEvery, func(ctx context.Context) error { return t.check(ctx, side) }) })
	}
}

// repeat is service.Loop with a time limit on each step.
func repeat(ctx context.Context, log *slog.Logger, interval time.Duration, step func(context.Context) error) {
	service.Loop(ctx, log, nil, interval, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return step(ctx)
	})
}
