package gatewaysim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
)

// company is what the gateway's users want, and have been told.
type company struct {
	accounts []*account
	// wisher is the account of the next keys.
	wisher   *account
	keys     []*key
	byName   map[string]*key
	purposes []*purpose
	answers  int

	isHookDown bool
	// lossyProxy is the chance that a request is held up, and that an answer is lost.
	lossyProxy float64
}

// key is one idempotency key.
type key struct {
	account *account
	// name is its account's, a slash, and text.
	name, text string
	purpose    *purpose
	request    payments.Request

	heldUntil time.Time
	// isTooMuch means that it is often sent with an API key that may not pay so much.
	isTooMuch bool
	// Each of these allows it to end unpaid.
	isDenied, isUnwanted, isShortLived, mayLeaveWindow bool

	told
}

func (k *key) route() *route { return k.purpose.route }

// decision is what the company's screening comes to.
func (k *key) decision() payments.Action {
	if k.isDenied {
		return payments.Deny
	}
	return payments.Allow
}

// mayBeStopped is false for an order that could not end unpaid within the run.
func (k *key) mayBeStopped() bool { return k.request.Order == nil || k.isShortLived }

func (k *key) describe() string {
	r := k.request
	if o := r.Order; o != nil {
		return fmt.Sprintf("an order of %.2x for %s, %s to %x, as %s%v, valid for %.0f s", o.From[:], o.Direction, o.Amount, o.To[18:], o.Reference, o.Numbered,
			time.Until(time.Unix(int64(o.ValidBefore), 0)).Seconds())
	}
	return fmt.Sprintf("%s %s, %s to %x %s", r.Direction, r.Speed, r.Amount, r.Recipient[18:], r.LedgerReference)
}

// question is a moment at which a request began.
type question struct {
	at     time.Time
	losses int
}

// call makes one request at any replica. It reports false if no definite answer came.
func (w *world) call(secret, method, path, key string, body, into any) (asked question, refused *payments.Error, isAnswered bool) {
	asked = question{time.Now(), w.losses}
	var content []byte
	if body != nil {
		content = must.Get(json.Marshal(body))
	}
	if w.sleep(0.001, 0.01); w.chance(w.lossyProxy) {
		w.reached("request held by a proxy")
		w.during(w.seconds(1, 30), func() { go w.deliver(secret, method, path, key, content) })
		w.sleep(0, 2)
		return asked, nil, false
	}
	answered := make(chan *httptest.ResponseRecorder, 1)
	go func() { answered <- w.deliver(secret, method, path, key, content) }()
	var answer *httptest.ResponseRecorder
	select {
	case answer = <-answered:
	case <-time.After(8 * time.Second):
	}
	if answer == nil || w.chance(w.lossyProxy) {
		w.reached("answer lost")
		return asked, nil, false
	}
	w.record(method, path, answer.Code, answer.Body.Len())
	if answer.Code == http.StatusOK {
		w.answers++
		must.Do(json.Unmarshal(answer.Body.Bytes(), into))
		return asked, nil, true
	}
	var failure payments.Failure
	must.Do(json.Unmarshal(answer.Body.Bytes(), &failure))
	return asked, failure.Error, w.isDefinite(asked, failure.Error)
}

func (w *world) isDefinite(asked question, refused *payments.Error) bool {
	if refused.Code == payments.NeedsRecovery {
		w.alarmed(asked, refused)
	}
	return refused.Status != http.StatusTooManyRequests && refused.Status < http.StatusInternalServerError
}

// deliver returns nil if no replica answers.
func (w *world) deliver(secret, method, path, key string, content []byte) *httptest.ResponseRecorder {
	p := pick(w, w.replicas...)
	if p == nil || p.travel(context.Background(), 0) != nil {
		return nil
	}
	request, answer := httptest.NewRequestWithContext(p.life, method, path, bytes.NewReader(content)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+secret)
	request.Header.Set("Content-Type", "application/json")
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	if p.api.ServeHTTP(answer, request); p.travel(context.Background(), 0) != nil {
		return nil
	}
	return answer
}

// pursue asks for some payments until it has an answer, and again after each loss, as the runbook says. It also repeats them for no reason.
func (w *world) pursue(group ...*key) {
	for _, k := range group {
		k.offeredAt = time.Now()
	}
	for w.chance(0.25) {
		w.reached("one key at several replicas at once")
		go w.create(group)
	}
	for ; ; w.sleep(0.2, 3+float64(len(w.keys))/8) {
		if slices.ContainsFunc(group, func(k *key) bool { return k.known != w.losses || k.mustRepeat }) || w.chance(0.03) {
			w.create(group)
		}
		for _, k := range group {
			switch isOpen := k.id != "" && k.endedIn != w.losses; {
			case k.isUnwanted && isOpen && w.chance(0.5):
				go w.ask(k, http.MethodPost, "/cancel", nil)
			case isOpen && !k.heldUntil.IsZero() && time.Now().After(k.heldUntil) && w.chance(0.3):
				w.reached("decision posted")
				go w.ask(k, http.MethodPost, "/decision", payments.Ruling{Action: k.decision()})
			case (isOpen || k.isInDoubt()) && w.chance(0.5/float64(len(group))):
				go w.ask(k, http.MethodGet, "", nil)
			case k.id != "" && w.chance(0.03/float64(len(group))):
				go w.snoop(k)
			case k.end != "" && k.request.Order == nil && !w.story.hasDeepReorg && w.chance(0.01):
				go w.createOther(k, k.route())
			}
		}
	}
}

func (w *world) create(group []*key) {
	if k := group[0]; len(group) == 1 && w.chance(0.8) {
		var payment payments.Payment
		spelling := k.text
		if w.story.losses == 0 && w.chance(0.3) { // After a loss, the runbook asks for the original spelling.
			spelling = strconv.Quote(k.text)
		}
		if asked, refused, isAnswered := w.call(w.secretFor(k), http.MethodPost, "/v1/payments", spelling, k.request, &payment); isAnswered {
			w.created(k, asked, &payment, refused)
		}
		return
	}
	var many payments.Many
	for _, k := range group {
		many.Payments = append(many.Payments, payments.Keyed{IdempotencyKey: k.text, Request: k.request})
	}
	var results payments.Results
	asked, refused, isAnswered := w.call(w.secretFor(group[0]), http.MethodPost, "/v1/payments/batch", "", many, &results)
	if isAnswered && refused != nil {
		w.fail(wrongAnswer, "a batch of requests was refused: %v", refused)
	}
	for i, result := range results.Results {
		if result.Error == nil || w.isDefinite(asked, result.Error) {
			w.created(group[i], asked, result.Payment, result.Error)
		}
	}
}

// createOther uses a key that has ended for a different payment, which must never be made.
func (w *world) createOther(k *key, on *route) {
	request, p := k.request, on.newPurpose(k.request.Direction, 1)
	request.Route, request.Recipient, request.Amount, request.Onward = on.requested(), p.to, p.amount, ""
	w.reached("key used with another body")
	if _, refused, isAnswered := w.call(k.account.secret(), http.MethodPost, "/v1/payments", k.text, request, new(payments.Payment)); isAnswered && refused == nil {
		w.fail(paidTwice, "%s has ended, and was accepted for another payment", k.name)
	}
}

// tryOtherRoute uses the keys that have ended on the route that they were not for. Only a whole or recovered database can refuse that.
func (w *world) tryOtherRoute() {
	for _, k := range w.keys {
		if len(w.routes) > 1 && k.end != "" && k.request.Order == nil && !w.story.hasDeepReorg && w.chance(0.5) {
			w.reached("key used on another route")
			go w.createOther(k, k.route().other())
		}
	}
}

// ask reads, cancels or decides on a payment.
func (w *world) ask(k *key, method, verb string, body any) {
	var payment payments.Payment
	switch asked, refused, isAnswered := w.call(k.account.secret(), method, "/v1/payments/"+k.id+verb, "", body, &payment); {
	case !isAnswered:
	case refused == nil:
		w.shown(k, asked, payment)
	case refused.Code == payments.NotFound || refused.Code == payments.PaymentUnknown:
		w.forgotten(k, asked, refused)
	case refused.Code == payments.PaymentPruned:
		k.mustRepeat = true
	}
}

// watchPayments reads an account's list of payments and its events.
func (w *world) watchPayments(a *account) {
	var after int64
	for losses := 0; ; w.sleep(1, 4) {
		if losses != w.losses {
			after, losses = 0, w.losses
		}
		var page payments.Page
		var events payments.Events
		if w.chance(0.2) {
			asked, _, _ := w.call(a.secret(), http.MethodGet, "/v1/payments?limit=1000", "", nil, &page)
			for _, payment := range page.Payments {
				if k := w.shownTo(a, payment); k != nil {
					w.shown(k, asked, payment)
				}
			}
			continue
		}
		asked, refused, _ := w.call(a.secret(), http.MethodGet, fmt.Sprint("/v1/events?limit=1000&after=", after), "", nil, &events)
		if refused != nil && refused.Code == payments.EventsPruned {
			after = 0
		}
		for _, event := range events.Events {
			after = event.Number
			if k := w.shownTo(a, event.Payment); k != nil && event.Payment.Status.Ended() {
				w.ended(k, asked, event.Payment)
			}
		}
	}
}
