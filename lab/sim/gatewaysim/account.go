package gatewaysim

import (
	"net/http"
	"strings"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// smallLimit is the most that an account's second API key may pay at once.
const smallLimit = 20 * protocol.Unit

// account is the company's own, or a partner's. All of them number their idempotency keys alike.
type account struct {
	name     string
	keyCount int
}

// secret and smallSecret are those of its two API keys.
func (a *account) secret() string      { return "all of " + a.name + "." }
func (a *account) smallSecret() string { return "little of " + a.name + "." }

func (w *world) drawAccounts() {
	for _, name := range []string{"", "alder", "birch"}[:pick(w, 1, 2, 3, 3)] {
		w.accounts = append(w.accounts, &account{name: name})
	}
}

// keyOf returns nil for a payment of the gateway's own.
func (w *world) keyOf(account, idempotencyKey string) *key {
	return w.byName[account+"/"+strings.Trim(idempotencyKey, `"`)]
}

// secretFor is the one with which a payment is asked for. A key that one API key's limit refuses must stay refused for the other.
func (w *world) secretFor(k *key) string {
	if k.isTooMuch && w.chance(0.7) {
		return k.account.smallSecret()
	}
	return k.account.secret()
}

// snoop has another account read or cancel a payment, which must look as if it did not exist.
func (w *world) snoop(k *key) {
	other := pick(w, w.accounts...)
	if other == k.account {
		return
	}
	method, path := http.MethodGet, "/v1/payments/"+k.id
	if w.chance(0.5) {
		method, path = http.MethodPost, path+"/cancel"
	}
	w.reached("payment asked for by another account")
	_, refused, isAnswered := w.call(other.secret(), method, path, "", nil, new(payments.Payment))
	if isAnswered && (refused == nil || refused.Code != payments.PaymentUnknown) {
		w.fail(wrongAnswer, "the account %q asks for %s, and gets %v", other.name, k.name, refused)
	}
}

// shownTo returns the key of a payment in an account's list or events.
func (w *world) shownTo(a *account, payment payments.Payment) *key {
	if payment.Account != a.name {
		w.fail(wrongAnswer, "the account %q is shown %s of %q", a.name, payment.IdempotencyKey, payment.Account)
	}
	return w.keyOf(a.name, payment.IdempotencyKey)
}
