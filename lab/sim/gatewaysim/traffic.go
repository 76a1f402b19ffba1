package gatewaysim

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// window is how far apart the numbers of one sender's orders may be.
const window = 64

var (
	customers = []keys.Key{evmtest.Key("customer", 0), evmtest.Key("customer", 1), evmtest.Key("customer", 2)}
	stranger  = common.Address{0x57}
)

// makeTraffic has the company and its customers want payments while the storm lasts.
func (w *world) makeTraffic() {
	wishes := []func(){w.wantPayment, w.wantPayment, w.wantTwins, w.wantReferenceTwice, w.wantBatch, w.wantOrder, w.wantOrder, w.wantOrderSignedAgain, w.wantBusySender}
	wishes = slices.DeleteFunc(wishes, func(func()) bool { return w.chance(0.3) })
	wishes = append(wishes, w.wantPayment)
	for pace := pick(w, 1.5, 3, 6); w.isStormy(); w.sleep(0, pace) {
		if len(w.keys) < 150 {
			pick(w, wishes...)()
		}
	}
}

func (w *world) newKey(p *purpose, request payments.Request) *key {
	k := &key{name: fmt.Sprint("k", len(w.keys)), purpose: p, request: request, told: told{known: -1, endedIn: -1}}
	w.keys, p.keys = append(w.keys, k), append(p.keys, k)
	w.byName[k.name] = k
	w.logf("%s is for %s", k.name, k.describe())
	return k
}

// drawFate decides what the hook will say of a payment, and whether the company will change its mind.
func (w *world) drawFate(k *key) *key {
	if w.hasHook && w.chance(0.4) {
		k.heldUntil = time.Now().Add(w.seconds(1, 30))
	}
	if k.mayBeStopped() {
		k.isDenied, k.isUnwanted = w.hasHook && w.chance(0.12), w.chance(0.25)
	}
	return k
}

// screen is the company's hook.
func (w *world) screen(candidates []payments.Candidate) (decisions []payments.Decision, _ error) {
	if w.isHookDown {
		return nil, errors.New("the hook is down")
	}
	for _, c := range candidates {
		decision := payments.Decision{ID: c.ID, Action: payments.Allow}
		if k := w.keyOf(c.IdempotencyKey); k != nil && time.Now().Before(k.heldUntil) {
			decision.Action, decision.RetryAfter = payments.Hold, uint32(w.between(1, 8))
		} else if k != nil && k.isDenied {
			decision.Action = payments.Deny
		}
		decisions = append(decisions, decision)
	}
	return decisions, nil
}

// drawPayment draws a payment from the treasury.
func (w *world) drawPayment() (*purpose, payments.Request) {
	request := payments.Request{Direction: protocol.Deposits}
	dollars := pick(w, w.between(1, 40), w.between(1, 40), w.between(1, 40), w.between(1_001, 2_000))
	if w.chance(0.35) {
		request.Speed, dollars = payments.Instant, w.between(1, 40)
	} else if !w.isLean && w.chance(0.4) {
		request.Direction = protocol.Payouts
	}
	p := w.newPurpose(request.Direction, dollars)
	request.Recipient, request.Amount = p.to, p.amount
	if p.isShunned = p.digit == 1 && w.chance(0.15); p.isShunned {
		go w.shun(p)
	}
	return p, request
}

// shun has a ledger refuse a recipient, perhaps while the payment is on its way. Ashgrove relents, and someone then has the debt paid.
func (w *world) shun(p *purpose) {
	l := w.ledgers[p.side]
	end := l.contract.End
	if w.sleep(0, 8); p.side == protocol.Brindle {
		l.submit(audittest.Admin, end.Custodian, bindings.NewBackedToken().PackSetRefused(p.to, true))
		return
	}
	l.submit(audittest.Admin, end.Token, audittest.Dollar.PackBlacklist(p.to))
	for w.sleep(5, 30); ; w.sleep(5, 15) {
		if slices.ContainsFunc(p.keys, func(k *key) bool { return !k.last.Status.Ended() || k.isInDoubt() }) {
			l.submit(audittest.Admin, end.Token, audittest.Dollar.PackUnBlacklist(p.to))
			l.submit(stranger, end.Bridge, bridge.Endpoint.PackPayDebt(p.to))
		}
	}
}

func (w *world) wantPayment() { go w.pursue(w.drawFate(w.newKey(w.drawPayment()))) }

// wantTwins makes equal payments to one recipient, under different keys.
func (w *world) wantTwins() {
	p, request := w.drawPayment()
	for range w.between(2, 3) {
		k := w.drawFate(w.newKey(p, request))
		time.AfterFunc(w.seconds(0, pick(w, 0.1, 15)), func() { w.pursue(k) })
	}
}

// wantReferenceTwice gives a payment a ledger reference, and may ask for it again under another key.
func (w *world) wantReferenceTwice() {
	p, request := w.drawPayment()
	p.isOnce, request.Speed, request.LedgerReference = true, "", fmt.Sprint("invoice ", len(w.keys))
	for range w.between(1, 2) {
		k := w.drawFate(w.newKey(p, request))
		time.AfterFunc(w.seconds(0, pick(w, 0.1, 30)), func() { w.pursue(k) })
	}
}

func (w *world) wantBatch() {
	var batch []*key
	for range w.between(2, 6) {
		batch = append(batch, w.drawFate(w.newKey(w.drawPayment())))
	}
	go w.pursue(batch...)
}

// sign has a customer sign an order. One that lasts an hour outlives the run, so it must be paid.
func (w *world) sign(customer keys.Key, order client.Order, isShortLived bool) payments.Request {
	life := time.Hour
	if isShortLived {
		life = w.seconds(10, 70)
	}
	l := w.ledgers[order.Direction.Source()]
	signed := client.Authorization{
		Order: order, From: customer.Address(), ValidBefore: uint64(time.Now().Add(life).Unix()), Bridge: l.contract.End.Bridge, Batches: l.repairMark(),
	}
	signature := must.Get(customer.Sign(signed.Digest(w.bridge.Deployment)))
	signature[64] += 27
	signed.Signature = signature[:]
	return payments.Request{Order: &signed}
}

func (w *world) newOrder(customer keys.Key, p *purpose, order client.Order, isShortLived bool) *key {
	isShortLived = isShortLived || w.story.hasDeepReorg // A repair ends every earlier order, but only at its deadline.
	k := w.newKey(p, w.sign(customer, order, isShortLived))
	k.isShortLived = isShortLived
	return k
}

func (w *world) drawOrder(customer int, direction protocol.Direction, isInWindow bool) (*purpose, client.Order) {
	p := w.newPurpose(direction, w.between(1, 40))
	p.isOnce = true
	order := client.Order{Direction: direction, To: p.to, Amount: p.amount}
	switch {
	case isInWindow:
		w.lastNumbers[customer]++
		order.Numbered = transfer.Numbered{Series: transfer.WindowSeries, Number: w.lastNumbers[customer]}
	case w.chance(0.5):
		order.Numbered = transfer.Numbered{Series: transfer.DefaultSeries, Number: uint64(len(w.keys) + 1)}
	default:
		order.Reference = fmt.Sprint("order ", len(w.keys))
	}
	return p, order
}

func (w *world) wantOrder() {
	customer, direction := w.between(0, len(customers)-1), pick(w, protocol.Directions[:]...)
	p, order := w.drawOrder(customer, direction, direction == protocol.Payouts && w.chance(0.5))
	if w.chance(0.15) && order.Numbered.Series != transfer.WindowSeries {
		w.wantUnfundedOrder(p, order)
		return
	}
	k := w.drawFate(w.newOrder(customers[customer], p, order, w.chance(0.6)))
	go w.pursue(k)
	if w.chance(0.3) {
		time.AfterFunc(w.seconds(0, 40), func() { w.submitByStranger(k) })
	}
}

// wantUnfundedOrder has a customer sign before she has the money, which may come before or after her order's deadline.
func (w *world) wantUnfundedOrder(p *purpose, order client.Order) {
	pauper, l := evmtest.Key("pauper", len(w.keys)), w.ledgers[order.Direction.Source()]
	go w.pursue(w.drawFate(w.newOrder(pauper, p, order, true)))
	time.AfterFunc(w.seconds(0, 60), func() {
		l.submit(pauper.Address(), l.contract.End.Token, audittest.Dollar.PackApprove(l.contract.End.Bridge, wide(p.amount)))
		l.submit(customers[0].Address(), l.contract.End.Token, audittest.Dollar.PackTransfer(pauper.Address(), wide(p.amount)))
	})
}

// wantOrderSignedAgain replaces an order with another that has its reference, or sends the same one under a second key.
func (w *world) wantOrderSignedAgain() {
	customer := w.between(0, len(customers)-1)
	p, order := w.drawOrder(customer, pick(w, protocol.Directions[:]...), false)
	first := w.drawFate(w.newOrder(customers[customer], p, order, true))
	go w.pursue(first)
	w.during(w.seconds(0, 25), func() {
		second := w.newOrder(customers[customer], p, order, true)
		if w.chance(0.3) {
			second.request = first.request
		}
		go w.pursue(second)
	})
}

// wantBusySender has one customer sign more burns at once than the ledger's window of numbers holds.
func (w *world) wantBusySender() {
	if len(w.keys) > 50 {
		return
	}
	customer := w.between(0, len(customers)-1)
	var burst []*key
	for range pick(w, 5, 10, 70, 90) {
		p, order := w.drawOrder(customer, protocol.Payouts, true)
		isDoomed := w.chance(0.05)
		k := w.newOrder(customers[customer], p, order, isDoomed)
		if burst = append(burst, k); isDoomed || w.chance(0.05) {
			w.drawFate(k)
		}
	}
	go w.pursue(burst...)
}

// submitByStranger sends a customer's order past the gateway, as anyone may who has seen it.
func (w *world) submitByStranger(k *key) {
	order := k.request.Order
	if order == nil || k.id == "" {
		return
	}
	signed := bindings.Authorization{Owner: order.From, ValidBefore: new(big.Int).SetUint64(order.ValidBefore), Batches: order.Batches, Signature: order.Signature}
	data := bridge.Endpoint.PackDepositFor(bindings.IVaultDeposit{Recipient: order.To, Amount: wide(order.Amount), Ref: order.Ref()}, signed, nil)
	if order.Direction == protocol.Payouts {
		chainID := new(big.Int).SetUint64(w.bridge.Deployment.Ashgrove.ChainID)
		data = bridge.Minter.PackBurnFor(bindings.IMinterBurn{Amount: wide(order.Amount), ChainId: chainID, Recipient: order.To, Ref: order.Ref()}, signed)
	}
	w.logf("a stranger submits the order of %s", k.name)
	w.reached("order submitted by a stranger")
	for _, other := range w.keys {
		other.mayLeaveWindow = other.mayLeaveWindow || k.pushesOut(other)
	}
	w.ledgers[order.Direction.Source()].submit(stranger, order.Bridge, data)
}

// pushesOut reports whether paying this order ends another's number.
func (k *key) pushesOut(other *key) bool {
	a, b := k.request.Order, other.request.Order
	return a != nil && b != nil && a.From == b.From && a.Numbered.Series == transfer.WindowSeries && b.Numbered.Series == transfer.WindowSeries &&
		a.Numbered.Number >= b.Numbered.Number+window
}

func wide(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
