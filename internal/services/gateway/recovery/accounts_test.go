package recovery_test

import (
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

// namesakes returns a deposit of the company's and one of a partner's, which have the same key.
func namesakes(name string) (own, partners store.Submission) {
	own = alike(name)[0]
	partners = own
	partners.Account = "acme"
	return own, partners
}

func TestWhatARecoveryFindsOfAKeyHoldsForItsAccountOnly(t *testing.T) {
	inWorld(t, func(w world) {
		own, partners := namesakes("invoice")
		folder := w.TempDir()
		db := w.OpenStore(w.T, folder)
		must.Get(db.Accept(w.Context(), []store.Submission{own, partners}))
		db.Close()
		backup := w.copyOf(folder)
		db = w.OpenStore(w.T, folder)
		db.RequireWitness()
		must.Get(db.Cancel(w.Context(), store.IDOf(own.Key)))
		db.Close()
		p := w.start(folder)
		p.Await(payments.Cancelled, "", own)
		p.Await(payments.Succeeded, "", partners)
		p.Kill()

		p = w.start(w.recovered(backup))
		p.Await(payments.Succeeded, "", partners)
		p.Await(payments.Cancelled, "", own)
		p.ExpectHolds(shop, 0, dollar)
	})
}

func TestARecoveryCancelsTheCompanysPaymentByItsKeyAndAPartnersByItsID(t *testing.T) {
	inWorld(t, func(w world) {
		ownFirst, partnersFirst := namesakes("first")
		ownSecond, partnersSecond := namesakes("second")
		_, backup := w.backUpQueued([]store.Submission{ownFirst, partnersFirst, ownSecond, partnersSecond})
		db := w.OpenStore(w.T, backup)
		id := must.Get(db.GetByKey(w.Context(), "acme", partnersSecond.Key)).ID
		must.Get(w.recoverWith(db, recovery.Config{Cancel: []string{ownFirst.Key, id}, PayQueued: true}))
		db.Close()

		p := w.start(backup)
		p.Await(payments.Succeeded, "", partnersFirst, ownSecond)
		p.Await(payments.Cancelled, "", ownFirst, partnersSecond)
		p.ExpectHolds(shop, 0, 2*dollar)
	})
}
