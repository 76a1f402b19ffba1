package treasury

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	checkEvery   = time.Second
	showTimeout  = 2 * time.Second
	othersEvery  = 10 * time.Second
	catchUpEvery = 100 * time.Millisecond
	releaseEvery = 200 * time.Millisecond
	idleAfter    = 15 * time.Second
	stepTimeout  = 30 * time.Second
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
	return t.config.Store.ExpectLink(ctx, side, last, t.lacks(side, last), func() reading.Link {
		asking, cancel := context.WithTimeout(ctx, showTimeout)
		defer cancel()
		link, _ := t.config.Client.LinkOf(asking, side, t.config.Key.Address(), last) // Without it, this route stops all the same.
		return link
	})
}

// CheckHome compares every route of the database with the home ledger, and marks those that have lost data. It asks no destination.
func CheckHome(ctx context.Context, c *sending.Client, db *store.DB) error {
	return checkHome(ctx, c, db, func(store.Neighbour) bool { return true })
}

func checkHome(ctx context.Context, c *sending.Client, db *store.DB, isDue func(store.Neighbour) bool) error {
	routes, err := db.Neighbours(ctx)
	if err != nil || len(routes) < 2 {
		return err
	}
	for _, route := range routes {
		if !isDue(route) {
			continue
		}
		last, err := c.LastLinkAt(ctx, protocol.Ashgrove, route.Vault, route.Treasury)
		if err == nil {
			why := fmt.Sprintf("it lacks the treasury's batch in %s block %d", c.Config().Deployment.Name(protocol.Ashgrove), last.Block)
			err = route.ExpectLink(ctx, protocol.Ashgrove, last, why, nil)
		}
		if err != nil && !errors.Is(err, store.ErrStale) {
			return fmt.Errorf("compare the route %s with the home ledger: %w", route.Name, err)
		}
	}
	return nil
}

func (t *Treasury) releaseEnds(ctx context.Context) error {
	lack, err := t.config.Store.Lack(ctx)
	if err != nil || lack.Held == 0 {
		return err
	}
	ends, err := t.config.Client.ChainEnds(ctx, store.Witness, t.config.Key.Address())
	if err != nil {
		return err
	}
	return t.config.Store.ReleaseEnds(ctx, ends)
}

func (t *Treasury) lacks(side protocol.Side, link reading.ChainEnd) string {
	return fmt.Sprintf("it lacks the treasury's batch in %s block %d", t.config.Client.Config().Deployment.Name(side), link.Block)
}

// CatchUp returns once the database has been compared with a block of the Witness that is newer than some time, or ctx has ended.
// If the ledger makes none by itself, it sends a transaction.
//
// SECURITY: a node that lags would hide the links which show that a database is old.
func (t *Treasury) CatchUp(ctx context.Context, began time.Time) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	idleSince := time.Now()
	repeat(ctx, t.config.Log.With("task", "check", "ledger", t.config.Client.Deployment.Name(store.Witness)), catchUpEvery, func(ctx context.Context) error {
		newest, err := t.config.Client.NewestBlockTime(ctx, store.Witness)
		if err == nil {
			err = t.check(ctx, store.Witness)
		}
		if errors.Is(err, store.ErrStale) || err == nil && !newest.Before(began) {
			stop()
		} else if err == nil && time.Since(idleSince) >= idleAfter {
			err = t.config.Client.MakeBlock(ctx, t.config.Key, store.Witness)
			idleSince = time.Now()
		}
		return err
	})
}

// Watch repeats Check, and shows the ends that final links follow, until ctx ends. Every replica runs it.
func (t *Treasury) Watch(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { repeat(ctx, t.config.Log.With("task", "ends"), releaseEvery, t.releaseEnds) })
	tasks.Go(func() {
		repeat(ctx, t.config.Log.With("task", "check other routes"), othersEvery, func(ctx context.Context) error {
			return checkHome(ctx, t.config.Client, t.config.Store.DB, func(route store.Neighbour) bool { return !route.IsServed })
		})
	})
	for _, side := range protocol.Sides {
		log := t.config.Log.With("task", "check", "ledger", t.config.Client.Deployment.Name(side))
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

// mend has the batches sent again that a reorg has dropped after they counted as final, until ctx ends. No later one could run.
func (c *carrier) mend(ctx context.Context) {
	const patience = 3 * time.Second
	soundAt := time.Now()
	repeat(ctx, c.config.Log.With("task", "mend", "ledger", c.config.Client.Deployment.Name(c.side)), checkEvery, func(ctx context.Context) error {
		if !errors.Is(c.chain.Trouble(), sending.ErrOtherChain) {
			soundAt = time.Now()
			return nil
		}
		if why, err := c.config.Store.NeedsRecovery(ctx); err != nil || why != "" { // A recovery's own link is unknown until it ends.
			soundAt = time.Now()
			return err
		}
		// Nodes that only lag have the batches by then.
		if newest, err := c.config.Client.NewestBlockTime(ctx, c.side); err != nil || min(newest.Sub(soundAt), time.Since(soundAt)) < patience {
			return err
		}
		last, err := c.config.Client.LastLink(ctx, c.side, c.config.Key.Address())
		if err != nil {
			return err
		}
		if next, err := c.config.Store.BatchAfter(ctx, c.side, last.Hash); err != nil {
			return err
		} else if next == 0 { // Even if the reorg has left no link at all, only a recovery can begin a chain there.
			return c.config.Store.MarkStale(ctx, c.lacks(c.side, last))
		}
		return c.config.Store.Rewind(ctx, c.side, last.Hash)
	})
}
