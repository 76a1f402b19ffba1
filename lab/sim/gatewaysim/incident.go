package gatewaysim

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

// reorgTooDeeply undoes final blocks of one ledger. The signers stop, the monitor pauses both ledgers, and the admin runs the
// real repair's plan, and resumes.
func (r *route) reorgTooDeeply() {
	r.sleep(15, 40)
	l := pick(r.world, r.ledgers[:]...)
	since := time.Now().Add(-r.seconds(5, 30))
	depth := int(r.depths[0])
	for blocks := l.canonical(); int64(blocks[len(blocks)-depth-1].Time) > max(since.Unix(), r.start.Unix()); {
		depth++
	}
	r.isUndermined, r.underminedAt, r.haveSignersStopped = true, time.Now(), true
	r.reached("too deep a reorg of " + l.Title())
	l.reorg(depth, pick(r.world, 0, 0.5, 1, 1))
	go r.attendDoubts()

	r.sleep(1, 6)
	for _, l := range r.ledgers {
		l.submit(audittest.Admin, l.contract.End.Bridge, bridge.Endpoint.PackPause())
	}
	r.sleep(10, 30)
	r.govern("repairs", r.bridge.Repair)
	r.sleep(1, 15)
	r.govern("resumes", r.bridge.Resume)
	r.haveSignersStopped = false
}

// attendDoubts settles the payments that the gateway lists, as soon as it lets the operator, and even before the repair.
func (r *route) attendDoubts() {
	for {
		if r.sleep(5, 25); r.isRestoring || r.isRecovering || !slices.ContainsFunc(r.keys, (*key).isInDoubt) {
			continue
		}
		p := r.newProcess("settle")
		time.AfterFunc(pick(r.world, r.seconds(0, 2), time.Minute, time.Minute), p.kill)
		r.logf("%s has ended: %v", p.name, p.settleDoubts(r.decide))
		p.isDead = true
	}
}

// decide asks the recipient, who cannot tell twins apart. A payment that is still on its way counts as unpaid, which the gateway must refuse.
func (w *world) decide(payment payments.Payment) string {
	k := w.keyOf(payment.Account, payment.IdempotencyKey)
	switch {
	case k != nil && k.purpose.timesPaid(k.purpose.ledger.head()) == 0 && !k.purpose.isShunned:
		w.reached("doubt decided: unpaid")
		return "unpaid"
	case payment.Status.Ended():
		return string(payment.Status)
	}
	w.reached("doubt decided: paid")
	return string(payments.Succeeded)
}

// mayBeRevived reports that too deep a reorg may have erased the blocks by which a payment ended unpaid: those of its refund, of an order's
// deadline or reference, or of a batch that ran without it.
func (r *route) mayBeRevived(k *key) bool {
	return r.isUndermined && (k.request.Order != nil || k.offeredAt.Before(r.underminedAt))
}

// isUnlisted reports that a payment has been made although it had ended unpaid, and that the gateway has not said so.
func (w *world) isUnlisted(k *key) bool {
	p := k.purpose
	return w.story.losses == 0 && k.isEndedUnpaid() &&
		p.timesPaid(p.ledger.head()) > p.count(func(k *key) bool { return !k.isEndedUnpaid() || k.wasListed })
}

func (k *key) isInDoubt() bool { return k.last.Reason.Code == "in_doubt" }

// isErased reports that a payment of the treasury has succeeded, and that its recipient has nothing.
func (w *world) isErased(k *key) bool {
	p := k.purpose
	return k.hasSucceeded() && k.request.Order == nil && !p.isShunned && p.timesPaid(p.ledger.head()) == 0
}

// govern has the admin make some calls. Each takes a second of the bridge's own clock, so the ledgers stand still for that long.
func (r *route) govern(what string, calls func()) {
	r.logf("the admin %s", what)
	r.bridge.Brindle.Wait(uint64(time.Since(r.bridge.Fresh()[0].Now()).Seconds()))
	calls()
	for _, l := range r.ledgers {
		l.adopt()
	}
	r.judgeLedgers()
	time.Sleep(time.Until(r.bridge.Fresh()[0].Now()))
}

// repairMark is what an order must name to be valid since the last repair.
func (l *ledger) repairMark() common.Hash {
	call := ethereum.CallMsg{To: &l.contract.End.Bridge, Data: bridge.Endpoint.PackRepairMark()}
	return common.BytesToHash(must.Get(l.chain.Call(l.head().Header, l.head().State, call)))
}
