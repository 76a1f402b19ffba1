package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
)

func TestABackupHasNoFileUnderItsNameUntilItIsWhole(t *testing.T) {
	t.Parallel()
	f, path := replicaOf(t, filepath.Join(t.TempDir(), "gateway.db")), filepath.Join(t.TempDir(), "backup.db")
	f.deposits(1, 5_000)
	written := make(chan error, 1)
	go func() { written <- f.BackUp(t.Context(), path) }()
	first, err := os.Stat(path)
	for err != nil && len(written) == 0 {
		first, err = os.Stat(path)
	}
	f.is(<-written, nil)
	if err == nil {
		f.equal(first.Size(), ok(os.Stat(path)).Size())
	}
	f.equal(len(ok(os.ReadDir(filepath.Dir(path)))), 1)
	f.equal(replicaOf(t, path).count("gateway_payments"), int64(5_000))
}

func TestAWebhookThatIsAddedAgainAfterALossGetsTheEventsSince(t *testing.T) {
	onBoth(t, func(f *fixture) {
		add := func(name string) []string {
			added := ok(f.EditAccount(f.Context(), Edit{AccountChange: payments.AccountChange{Account: name}}, func(a *Account, _ *payments.AccountChange) error {
				a.Webhooks = []Webhook{{}}
				a.Webhooks[0].Name = "books"
				return nil
			}))
			position, _ := ok(f.LeaseFeed(f.Context(), added.Webhooks[0].Feed, "replica", time.Minute)).Position()
			return mapped(ok(f.Events(f.Context(), position, 10)), func(e payments.Event) string { return e.Payment.IdempotencyKey })
		}
		f.pay(1, 1)
		f.equal(add("early"), []string{})
		f.deposits(2, 2)
		b := f.seal(Deposits, 1)
		f.is(f.MarkAllStale(f.Context(), isCopy), nil)
		f.record(b, payments.Succeeded, b.Members)
		f.equal(add("lost"), []string{"2"})
	})
}
