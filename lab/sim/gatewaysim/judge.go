package gatewaysim

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// The ways in which a run can fail.
const (
	paidTwice    = "paid twice"    // a key pays once
	endChanged   = "end changed"   // an end never changes
	falseFailure = "false failure" // what has failed or been cancelled is never paid
	falseSuccess = "false success" // what has succeeded is paid in a final block
	lostPayment  = "lost payment"  // though the database had lost nothing
	moneyAstray  = "money astray"  // the treasury has spent what no key explains
	falseAlarm   = "false alarm"   // it asked for a recovery, though the database had lost nothing
	notPaid      = "not paid"      // though nothing was wrong with the payment
	stalled      = "stalled"       // after the faults had ended
	wrongAnswer  = "wrong answer"
	crashed      = "crashed"
)

// patience is how long anything may take once the faults have ended.
const patience = 8 * time.Minute

// fail passes over a rule that too deep a reorg has lifted, on its own route alone. It can erase a success, and give a payment any end. If the
// database has lost data too, nothing may be left of what the gateway has said. A key must still pay once, and every payment must end.
func (r *route) fail(kind, format string, args ...any) {
	isAboutWhatWasSaid := kind == endChanged || kind == falseFailure || kind == wrongAnswer
	if r.isUndermined && (kind == falseSuccess || kind == notPaid || isAboutWhatWasSaid && r.losses > 0) {
		r.reached("after too deep a reorg: " + kind)
	} else {
		r.world.fail(kind, format, args...)
	}
}

// purpose is one recipient and amount on one ledger. Twins share one, and so do keys with one reference.
//
// The judge counts payments by the token's own logs, and so needs no format of the gateway or the bridge. Up to six purposes
// share a recipient, and each adds 1 to a different decimal of what it has received.
type purpose struct {
	// route pays it. That is not its ledger's route if it goes onward.
	route  *route
	ledger *ledger
	to     common.Address
	amount protocol.Amount
	digit  protocol.Amount
	// isOnce means that a reference lets only one of its keys be paid.
	isOnce bool
	// isShunned means that its ledger refuses the recipient for a time. No other purpose has that recipient.
	isShunned bool
	// isFast means that a filler may pay it. No other purpose has that recipient either.
	isFast bool
	keys   []*key
}

func (r *route) newPurpose(direction protocol.Direction, dollars int) *purpose {
	p := &purpose{route: r, ledger: r.ledgers[direction.Destination()], to: r.nextRecipient(), digit: 1}
	if n := len(r.purposes); n > 0 && r.purposes[n-1].digit*10 < protocol.Unit && !r.purposes[n-1].isShunned && !r.purposes[n-1].isFast && r.chance(0.5) {
		p.to, p.digit = r.purposes[n-1].to, r.purposes[n-1].digit*10
	}
	p.amount = protocol.Amount(dollars)*protocol.Unit + p.digit
	r.purposes = append(r.purposes, p)
	return p
}

func (r *route) nextRecipient() common.Address {
	return common.BigToAddress(big.NewInt(int64(0x10000 + len(r.purposes))))
}

func (p *purpose) timesPaid(at *block) int {
	if p.isFast {
		return int((at.received[p.to] + p.amount/2) / p.amount)
	}
	return int(at.received[p.to] / p.digit % 10)
}

// count returns how many payments some of its keys stand for.
func (p *purpose) count(matches func(*key) bool) (n int) {
	for _, k := range p.keys {
		if matches(k) && (n == 0 || !p.isOnce) {
			n++
		}
	}
	return n
}

func (p *purpose) String() string {
	text := fmt.Sprintf("%s to %x on %s, for", p.amount, p.to[18:], p.ledger)
	for _, k := range p.keys {
		text += fmt.Sprintf(" %s (%s %s)", k.name, k.last.Status, k.last.Reason.Code)
	}
	return text
}

// told is what the gateway has said of a key.
type told struct {
	offeredAt time.Time
	id        string
	last      payments.Progress
	// known is the number of losses before the last request that got a definite answer, and acknowledged the same for the last that showed the payment.
	known, acknowledged int
	acknowledgedAt      time.Time
	refused             *payments.Error
	// refusedAt is when it first got a refusal that is final for a key.
	refusedAt time.Time
	// refusedIn is the number of losses before that refusal, if it had been acknowledged before one of them. Otherwise it is zero.
	refusedIn             int
	mustRepeat, wasListed bool

	end payments.Status
	// endedIn is the number of losses before the last request that showed its end, and endedAt when the first of those was answered.
	endedIn int
	endedAt time.Time
}

func (k *key) isEndedUnpaid() bool {
	return k.end == payments.Failed || k.end == payments.Cancelled || k.end == payments.Refunded
}

func (k *key) hasSucceeded() bool { return k.end == payments.Succeeded }

// judgeLedgers runs after every block and every end.
func (r *route) judgeLedgers() {
	for _, p := range r.purposes {
		if own := r.ledgers[p.ledger.Side]; own.network == p.ledger.network {
			p.route.judgePurpose(p)
		} else if p.timesPaid(own.head()) > 0 {
			r.fail(moneyAstray, "%s has paid %s", r.Name, p)
		}
	}
}

func (r *route) judgePurpose(p *purpose) {
	l := p.ledger
	switch paid := p.timesPaid(l.head()); {
	case paid > p.count(func(*key) bool { return true }):
		r.fail(paidTwice, "the ledger has paid %d times %s", paid, p)
	case paid > p.count(func(k *key) bool { return !k.isEndedUnpaid() || r.mayBeRevived(k) }):
		r.fail(falseFailure, "the ledger has paid %d times %s", paid, p)
	case p.timesPaid(l.final(0)) < p.count((*key).hasSucceeded):
		r.fail(falseSuccess, "final blocks have paid only %d times %s", p.timesPaid(l.final(0)), p)
	}
}

// created judges a definite answer to a request for a payment.
func (w *world) created(k *key, asked question, payment *payments.Payment, refused *payments.Error) {
	k.known, k.mustRepeat = max(k.known, asked.losses), false
	if refused == nil {
		w.shown(k, asked, *payment)
		return
	}
	if k.refused == nil {
		w.logf("%s is refused: %s: %v", k.name, refused.Code, refused)
	}
	if k.refused = refused; refused.Code != payments.IdempotencyConflict && k.refusedAt.IsZero() {
		if k.refusedAt = time.Now(); k.id != "" && k.acknowledged != w.losses {
			k.refusedIn = max(asked.losses, k.acknowledged+1)
		}
	}
	w.reached("refused: " + string(refused.Code))
	w.forgotten(k, asked, refused)
	switch isExcused := refused.Code == payments.ReferenceInUse && len(k.purpose.keys) > 1 || refused.Code == payments.OrderExpired && k.isShortLived ||
		refused.Code == payments.LimitExceeded && k.isTooMuch; {
	case k.end != "" && asked.at.After(k.endedAt):
		k.route().fail(endChanged, "%s had ended as %s, and is now refused: %v", k.name, k.end, refused)
	case !isExcused:
		k.route().fail(wrongAnswer, "%s is refused as %s: %v", k.name, refused.Code, refused)
	}
}

// forgotten judges an answer by which the gateway does not have a payment.
func (w *world) forgotten(k *key, asked question, refused *payments.Error) {
	if k.id != "" && k.acknowledged == w.losses && asked.at.After(k.acknowledgedAt) {
		k.route().fail(lostPayment, "%s was acknowledged, and now gets %s: %v", k.name, refused.Code, refused)
	}
}

// shown judges an answer that describes a payment as it is.
func (w *world) shown(k *key, asked question, payment payments.Payment) {
	if k.id == "" || asked.losses > k.acknowledged {
		k.acknowledged, k.acknowledgedAt = asked.losses, time.Now()
		// The gateway keeps a number's place in the window only if it knows of the order before it sends a later one.
		k.mayLeaveWindow = k.mayLeaveWindow || slices.ContainsFunc(w.keys, func(later *key) bool {
			return later.pushesOut(k) && (k.id != "" || later.offeredAt != k.offeredAt && !later.offeredAt.IsZero())
		})
	}
	if !k.refusedAt.IsZero() && asked.at.After(k.refusedAt) && !(w.mayHaveRestored(k) && isCancelled(payment.Progress)) {
		k.route().fail(endChanged, "%s had been refused as %s, and is now %s", k.name, k.refused.Code, payment.Status)
	}
	if k.id != "" && payment.ID != k.id {
		k.route().fail(wrongAnswer, "%s had the ID %s, and now has %s", k.name, k.id, payment.ID)
	}
	if payment.Route != k.route().Name {
		w.fail(wrongAnswer, "%s is shown on the route %q", k.name, payment.Route)
	}
	if k.id = payment.ID; payment.AsDeposit {
		w.reached("instant payment went as a deposit")
	}
	if payment.Status != k.last.Status || payment.Reason.Code != k.last.Reason.Code {
		w.logf("%s is %s %s %s", k.name, payment.Status, payment.Reason.Code, payment.Reason.Message)
		w.reached(strings.TrimSpace(fmt.Sprintf("shown: %s %s", payment.Status, payment.Reason.Code)))
	}
	if k.last = payment.Progress; payment.Status.Ended() {
		w.ended(k, asked, payment)
	} else if k.end != "" && k.endedIn == w.losses && asked.at.After(k.endedAt) {
		k.route().fail(endChanged, "%s had ended as %s, and is now %s", k.name, k.end, payment.Status)
	}
}

// mayHaveRestored reports whether a backup may have brought back a payment that was lost and then refused. It must be cancelled.
func (w *world) mayHaveRestored(k *key) bool { return k.refusedIn > 0 && w.losses > k.refusedIn }

// isCancelled also takes a cancellation that waits for its note, or for its order to expire.
func isCancelled(p payments.Progress) bool {
	return p.Status == payments.Cancelled || p.Status == payments.Queued && (p.Reason.Code == "ending" || p.Reason.Code == "cancelling")
}

// ended judges an end, in an answer or an event.
func (w *world) ended(k *key, asked question, payment payments.Payment) {
	if k.end != "" && k.end != payment.Status {
		k.route().fail(endChanged, "%s had ended as %s, and has now ended as %s %+v", k.name, k.end, payment.Status, payment.Reason)
	}
	if k.end != "" && asked.losses > k.endedIn {
		w.reached("ended again after a loss: " + string(k.end))
	}
	if o := k.request.Order; o != nil && payment.Status == payments.Succeeded && payment.Reason.Code == "" && payment.FeePaid != o.Fee {
		k.route().fail(wrongAnswer, "%s has a fee of %s, and shows %s", k.name, o.Fee, payment.FeePaid)
	} else if payment.FeePaid != 0 {
		w.reached("fee paid")
	}
	isFirst := k.end == ""
	if k.end, k.last = payment.Status, payment.Progress; asked.losses > k.endedIn {
		k.endedIn, k.endedAt = asked.losses, time.Now()
	}
	if k.wasListed = k.wasListed || k.isInDoubt() || payment.Reason.Code == "settled"; !isFirst {
		return
	}
	w.logf("%s has ended as %s %s", k.name, k.end, payment.Reason.Code)
	k.route().judgePurpose(k.purpose)
	if k.isEndedUnpaid() {
		k.route().submitByStranger(k) // The ledger must refuse it.
	}
	if !k.hasSucceeded() && !k.mayEndAs(k.end) && (k.end != payments.Cancelled || !w.mayHaveRestored(k)) {
		k.route().fail(notPaid, "%s, which is %s, has ended as %s %+v", k.name, k.describe(), k.end, payment.Reason)
	}
}

// mayEndAs reports whether a payment has a cause to end unpaid in that way.
func (k *key) mayEndAs(end payments.Status) bool {
	switch p := k.purpose; end {
	case payments.Cancelled:
		return k.isUnwanted
	case payments.Refunded:
		return p.isShunned
	case payments.Failed:
		return k.isDenied || k.isShortLived || k.mayLeaveWindow || p.isShunned || p.isOnce && len(p.keys) > 1
	}
	return false
}

// alarmed judges the gateway's word that it needs a recovery.
func (w *world) alarmed(asked question, refused *payments.Error) {
	if w.losses == 0 {
		w.fail(falseAlarm, "%v", refused)
	}
	w.alarmAt = asked.at
}

// settle demands that every payment on some routes ends, unless the gateway has refused it.
func (w *world) settle(routes ...*route) {
	isOpen := func(k *key) bool {
		if !slices.Contains(routes, k.route()) {
			return false
		}
		isRefused := k.refused != nil && (k.id == "" || k.acknowledged != w.losses)
		return k.known != w.losses || k.mustRepeat || !isRefused && (k.endedIn != w.losses || k.isInDoubt() || w.isErased(k) || w.isUnlisted(k))
	}
	if await(patience, func() bool {
		return w.troubles == 0 && !slices.ContainsFunc(w.keys, isOpen) && !slices.ContainsFunc(routes, (*route).isBusy)
	}) {
		return
	}
	if i := slices.IndexFunc(w.keys, isOpen); i >= 0 {
		w.fail(stalled, "%s, which is %s, is %s %+v", w.keys[i].name, w.keys[i].describe(), w.keys[i].last.Status, w.keys[i].last.Reason)
	} else {
		w.fail(stalled, "the gateway keeps sending, or asking for recoveries")
	}
}

// repeatAll sends every request once more, which must change nothing.
func (w *world) repeatAll() {
	for _, k := range w.keys {
		k.mustRepeat = true
	}
	w.settle(w.routes...)
}

// isBusy reports whether anything is on its way across the bridge.
func (r *route) isBusy() bool {
	for _, l := range r.ledgers {
		for lane, consumed := range l.status().Consumed() {
			if consumed.Count < uint64(len(l.other().head().outbox[r.index][lane])) {
				return true
			}
		}
	}
	return false
}

// balanceBooks wants the treasury to have spent exactly what its keys' recipients have received, and to have the fees of the paid orders.
func (r *route) balanceBooks() {
	var paid, earned protocol.Amount
	for _, p := range r.purposes {
		if p.route != r {
			continue
		}
		times := p.timesPaid(p.ledger.head())
		if len(p.keys) > 0 && p.keys[0].request.Order == nil {
			paid += protocol.Amount(times-p.count((*key).isUnrepaid)) * p.amount
		} else if len(p.keys) > 0 {
			earned += protocol.Amount(times) * p.keys[0].request.Order.Fee
		}
		if times > p.count(func(k *key) bool { return k.hasSucceeded() || k.end == "" && k.id != "" }) {
			r.fail(falseFailure, "the ledger has paid %d times %s", times, p)
		}
	}
	if left := r.treasuryHolds(); left+paid != r.opening+earned {
		r.fail(moneyAstray, "the treasury had %s, has %s, has paid %s, and has earned %s", r.opening, left, paid, earned)
	}
}
