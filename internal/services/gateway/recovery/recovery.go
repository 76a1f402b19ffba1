// Package recovery brings a gateway's database that has lost data back in line with the ledgers, so that a request which is
// sent again is not paid again. docs/runbooks/gateway-recovery.md says what it cannot bring back.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Config is what a recovery works with.
type Config struct {
	Client *sending.Client
	Key    client.Key
	Store  *store.Store
	// Cancel has the idempotency keys of payments that were cancelled, or failed, in the data that was lost.
	Cancel []string
	// PayQueued says that all other queued payments are to be paid. Without it, Run lists any and returns ErrUnreviewed.
	PayQueued bool
	// OpenLimits lets API keys with daily limits go on at once. Otherwise they make no new payment until midnight UTC.
	OpenLimits bool
	// NewSince is the operator's word that no request which is queued, or still to come, was sent before that time, as in client.Order.
	// It lifts no doubt from a payment that was accepted earlier.
	NewSince time.Time
	// Out gets a line for each step.
	Out io.Writer
}

// Run stops the gateway from accepting and sealing, recovers both ledgers, and lets it go on. Replicas may be running.
// If Run is interrupted, the next call carries on from where it was.
func Run(ctx context.Context, config Config) error {
	config.Cancel = slices.Compact(slices.Sorted(slices.Values(config.Cancel)))
	var printing sync.Mutex
	say := func(format string, args ...any) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintf(config.Out, format+"\n", args...)
	}
	if err := config.Store.MarkStale(ctx, "a recovery has begun"); err != nil {
		return err
	}
	say("The gateway answers 503 until this command has finished. If it is interrupted, run it again.")
	if err := config.Store.CheckWhole(ctx); err != nil {
		return err
	}

	var ledgers [len(protocol.Sides)]*ledger
	group, reading := errgroup.WithContext(ctx)
	for _, side := range protocol.Sides {
		l := &ledger{Config: config, side: side, name: config.Client.Config().Deployment.Name(side), say: say}
		ledgers[side] = l
		group.Go(func() error { return l.recover(reading) })
	}
	err := group.Wait()
	if err == nil {
		err = errors.Join(ledgers[0].checkCut(ctx), ledgers[1].checkCut(ctx))
	}
	var lost []store.Found
	if err == nil {
		lost, err = config.findLostOrphans(ctx, ledgers[:])
	}
	if err == nil {
		err = config.review(ctx, ledgers[store.Witness])
	}
	if err == nil && !config.NewSince.IsZero() {
		err = config.Store.SaveLostOrphans(ctx, lost, true)
	}
	if err == nil {
		err = config.Store.CloseLimits(ctx, !config.OpenLimits)
	}
	if err == nil {
		err = config.Store.EndRecovery(ctx, [...]store.Recovery{ledgers[0].at, ledgers[1].at})
	}
	if errors.Is(err, store.ErrChanged) {
		return errors.New("another recovery of this database is running, or has just finished")
	} else if err != nil {
		return err
	}
	say("The gateway takes payments again. Send again every request that the database may lack, with the same Idempotency-Key and body, unless it was refused.")
	if !config.OpenLimits {
		say("API keys that have daily limits make no new payments until midnight UTC, since what they have spent may be lost. --open-limits lifts that.")
	}
	say("Once those requests are sent, `trestle gateway doubts` lists any payment that only you can settle.")
	return nil
}
