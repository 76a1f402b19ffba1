package recovery_test

import (
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/store"
)

// load returns the folder of a database that it makes from a dump.
func (w world) load(dump string) string {
	folder := w.TempDir()
	old := must.Get(sql.Open("sqlite", filepath.Join(folder, "gateway.db")))
	_, err := old.ExecContext(w.Context(), "PRAGMA journal_mode = wal;"+string(must.Get(os.ReadFile(filepath.Join("testdata", dump)))))
	must.NoError(w, errors.Join(err, old.Close()))
	return folder
}

// The gateway of release 0.2.0 wrote the database on these same ledgers. It has a webhook, a cancelled payment, and payments
// of every queue that are queued or sealed.
func TestADatabaseOfSchema2EndsItsPaymentsAndTheyCanBeRecovered(t *testing.T) {
	inWorld(t, func(w world) {
		folder, own := w.load("schema2.sql"), append(alike("sealed"), alike("queued")...)
		expectPaidOnce := func(p *gatewaytest.Payer) {
			pay(p, own)
			for _, one := range own {
				if got := p.Await(payments.Succeeded, "", one); got.ID != store.IDOf(one.Key).String() {
					w.Errorf("%s has got another ID", one.Key)
				}
			}
			p.ExpectHolds(shop, 8*dollar, 10*dollar)
		}

		p := w.StartSponsor(w.T, folder, nil)
		p.Await(payments.Cancelled, "", alike("cancelled")[0])
		p.Await(payments.Succeeded, "", slices.Concat(own, w.orders(1, time.Hour), w.orders(2, time.Hour))...)
		expectPaidOnce(p)
		if kept := must.Get(p.Store.WebhookLags(w.Context())); len(kept) != 1 {
			w.Errorf("its webhooks are %v", kept)
		}
		p.Kill()

		p = w.start(w.TempDir())
		must.Get(w.recover(p.Store))
		expectPaidOnce(p)
	})
}
