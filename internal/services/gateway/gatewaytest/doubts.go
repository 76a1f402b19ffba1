package gatewaytest

import (
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
)

func (p *Payer) operator() recovery.Config {
	return recovery.Config{Client: p.Client, Key: Treasury, Store: p.Store, Out: p.t.Output()}
}

// Doubts returns what `trestle gateway doubts` lists.
func (p *Payer) Doubts() (all []recovery.Doubt) {
	p.t.Helper()
	must.NoError(p.t, recovery.Doubts(p.t.Context(), p.operator(), func(d *recovery.Doubt) error {
		all = append(all, *d)
		return nil
	}))
	return all
}

// AwaitDoubt waits until the replica has put a payment in doubt with some status, and the ledgers can no longer change it. It returns it as it is listed.
func (p *Payer) AwaitDoubt(status payments.Status, key string) recovery.Doubt {
	p.t.Helper()
	return p.AwaitDoubtIn("", status, key)
}

// AwaitDoubtIn is AwaitDoubt for an account's key.
func (p *Payer) AwaitDoubtIn(account string, status payments.Status, key string) recovery.Doubt {
	p.t.Helper()
	var got payments.Payment
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(2 * time.Second) {
		if got = must.Get(p.Store.GetByKey(p.t.Context(), account, key)); got.Reason.Code != payment.InDoubt || got.Status != status {
			continue
		}
		all := p.Doubts()
		d := all[slices.IndexFunc(all, func(d recovery.Doubt) bool { return d.ID == got.ID })]
		if d.Shown.Status.Ended() || d.Shown.Status == payments.Sending && !d.MayRun {
			return d
		}
	}
	p.t.Fatalf("%s is %s %+v, and was to be %s and in doubt", key, got.Status, got.Reason, status)
	return recovery.Doubt{}
}

// Settle is `trestle gateway settle` for one payment.
func (p *Payer) Settle(id string, decision payment.Decision) error {
	return recovery.Settle(p.t.Context(), map[string]payment.Decision{id: decision}, p.operator())
}

// SettleAsPaid waits until a payment that has not ended is in doubt, and settles it as succeeded.
func (p *Payer) SettleAsPaid(one store.Submission) {
	p.t.Helper()
	must.NoError(p.t, p.Settle(p.AwaitDoubt(payments.Sending, one.Key).ID, "succeeded"))
	p.Await(payments.Succeeded, payment.Settled, one)
}
