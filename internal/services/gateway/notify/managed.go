package notify

import (
	"context"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/store"
)

// lookEvery is how often the owner's changes are read. That also spares requests the wait for them.
// A look that takes longer than lookWithin stops the owner's webhooks, since one may have been changed.
const lookEvery, lookWithin = 400 * time.Millisecond, 1200 * time.Millisecond

// target is all that a webhook of the owner's is run with.
type target struct {
	feed, account, url, secret, oldSecret string
	allowsPrivate, hasAllAccounts         bool
}

// runManaged serves the webhooks that the owner has set, until ctx ends.
func (n *Notifier) runManaged(ctx context.Context) {
	stops := map[target]func(){}
	keepOnly := func(wanted map[target]bool) {
		var stopping sync.WaitGroup
		for one, stop := range stops {
			if !wanted[one] {
				stopping.Go(stop)
				delete(stops, one)
			}
		}
		stopping.Wait()
	}
	defer keepOnly(nil)
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, lookEvery) {
		wanted := n.targets(ctx)
		keepOnly(wanted)
		for one := range wanted {
			if stops[one] == nil {
				stops[one] = n.start(ctx, one)
			}
		}
	}
}

// targets returns none unless it knows that they are the owner's present wish.
func (n *Notifier) targets(ctx context.Context) map[target]bool {
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	all, err := n.db.Directory(ctx, lookEvery/2)
	if err != nil || all.IsUnconfirmed { // The replica reports both elsewhere.
		return nil
	}
	wanted := map[target]bool{}
	for _, account := range all.Accounts {
		for _, w := range account.Webhooks {
			if time.Now().After(w.OldUntil) {
				w.OldSecret = ""
			}
			wanted[target{w.Feed, store.AccountNamed(account.Name), w.URL, w.Secret, w.OldSecret, w.AllowPrivate, w.AllAccounts}] = true
		}
	}
	return wanted
}

func (n *Notifier) start(ctx context.Context, t target) (stop func()) {
	config := webhook.Config{Name: t.feed, URL: t.url, Secret: t.secret, OldSecret: t.oldSecret, IsOnlyPublic: !t.allowsPrivate}
	h, err := n.add(Config{Config: config, Account: t.account, hasAllAccounts: t.hasAllAccounts})
	if err != nil {
		n.log.Error("cannot start a webhook", "error", err)
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { h.run(ctx) })
	return func() {
		cancel()
		running.Wait()
		n.hooks.Delete(h.Name)
		h.sender.Unregister(n.registry)
	}
}
