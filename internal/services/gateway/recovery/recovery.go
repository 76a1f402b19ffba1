// Package recovery brings a gateway's database that has lost data back in line with the ledgers, so that a request which is
// sent again is not paid again. docs/runbooks/gateway-recovery.md says what it cannot bring back.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/services/gateway/treasury"
	"trestle.example/trestle/protocol"
)

// Config is what a recovery works with.
type Config struct {
	Client *sending.Client
	Key    client.Key
	Store  *store.Store
	// Cancel names payments that were cancelled, or failed, in the data that was lost: by their IDs, or the company's own by their idempotency keys.
	Cancel []string
	// PayQueued says that all other queued payments are to be paid. Without it, Run lists any and returns ErrUnreviewed.
	PayQueued bool
	// OpenLimits lets API keys with daily limits go on at once. Otherwise they make no new payment until midnight UTC.
	OpenLimits bool
	// KeysKeepRoutes is the operator's word that no key comes again for another route. Otherwise new keys wait until every loss is read.
	KeysKeepRoutes bool
	// NewSince is the operator's word that no request which is queued, or still to come, was sent before that time, as in client.Order.
	// It lifts no doubt from a payment that was accepted earlier.
	NewSince time.Time
	// Out gets a line for each step.
	Out io.Writer
}

// Run stops some routes from accepting and sealing, recovers their ledgers, and lets them go on. Replicas may be running.
// If Run is interrupted, the next call carries on from where it was. The routes must differ only in Client, Key and Store.
//
// SECURITY: none goes on before all have been read, since a key that one has paid must be refused on the others.
func Run(ctx context.Context, routes ...Config) error {
	var printing sync.Mutex
	say := func(format string, args ...any) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintf(routes[0].Out, format+"\n", args...)
	}
	if err := treasury.CheckHome(ctx, routes[0].Client, routes[0].Store.DB); err != nil { // The cuts will hide what it shows.
		return err
	}
	var all []*route
	for _, config := range routes {
		if err := config.Store.MarkStale(ctx, "a recovery has begun"); err != nil {
			return err
		}
		all = append(all, newRoute(config, len(routes) > 1, say))
	}
	say("The gateway answers 503 until this command has finished. If it is interrupted, run it again.")
	err := routes[0].Store.CheckWhole(ctx)
	if err == nil {
		group, reading := errgroup.WithContext(ctx)
		for _, r := range all {
			for _, l := range r.ledgers {
				group.Go(func() error { return l.recover(reading) })
			}
		}
		err = group.Wait()
	}
	if err == nil {
		for _, r := range all { // Each lists its queued payments, even if an earlier one has some too.
			if failure := r.reviewAll(ctx); failure != nil && (err == nil || errors.Is(err, ErrUnreviewed)) {
				err = failure
			}
		}
	}
	for i := 0; i < len(all) && err == nil; i++ {
		err = all[i].end(ctx)
	}
	if errors.Is(err, store.ErrChanged) {
		return errors.New("another recovery of this database is running, or has just finished")
	} else if err != nil {
		return err
	}
	if routes[0].KeysKeepRoutes {
		if err := routes[0].Store.OverlookLosses(ctx); err != nil {
			return err
		}
	}
	if unread, err := routes[0].Store.UnreadLosses(ctx); err != nil {
		return err
	} else if len(unread) > 0 {
		say("New keys wait until you have also recovered %s, which may have paid them. If no caller changes a request's route, --keys-keep-routes lifts that.",
			strings.Join(unread, " and "))
		return nil
	}
	say("The gateway takes payments again. Send again every request that the database may lack, with the same Idempotency-Key and body, unless it was refused.")
	if !routes[0].OpenLimits {
		say("API keys that have daily limits make no new payments until midnight UTC, since what they have spent may be lost. --open-limits lifts that.")
	}
	say("Once those requests are sent, `trestle gateway doubts` lists any payment that only you can settle.")
	return nil
}

// route is the recovery of one route.
type route struct {
	Config
	ledgers [len(protocol.Sides)]*ledger
	lost    []store.Found // the orphans that stay in doubt
}

func newRoute(config Config, isNamed bool, say func(string, ...any)) *route {
	config.Cancel = slices.Compact(slices.Sorted(slices.Values(config.Cancel)))
	r := &route{Config: config}
	for _, side := range protocol.Sides {
		r.ledgers[side] = &ledger{Config: config, side: side, name: config.Client.Config().Deployment.Name(side), say: say}
		if isNamed {
			r.ledgers[side].say = func(format string, args ...any) { say("["+config.Client.Route.Name+"] "+format, args...) }
		}
	}
	return r
}

// reviewAll is for a route whose ledgers have been read.
func (r *route) reviewAll(ctx context.Context) (err error) {
	if err := errors.Join(r.ledgers[0].checkCut(ctx), r.ledgers[1].checkCut(ctx)); err != nil {
		return err
	}
	if r.lost, err = r.findLostOrphans(ctx, r.ledgers[:]); err != nil {
		return err
	}
	return r.review(ctx, r.ledgers[store.Witness])
}

func (r *route) end(ctx context.Context) error {
	if !r.NewSince.IsZero() {
		if err := r.Store.SaveLostOrphans(ctx, r.lost, true); err != nil {
			return err
		}
	}
	if err := r.checkEnds(ctx); err != nil {
		return err
	}
	if err := r.Store.CloseLimits(ctx, !r.OpenLimits); err != nil {
		return err
	}
	return r.Store.EndRecovery(ctx, [...]store.Recovery{r.ledgers[0].at, r.ledgers[1].at})
}
