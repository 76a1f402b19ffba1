package gatewaysim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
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
	wishes := []func(*route){
		(*route).wantPayment, (*route).wantPayment, (*route).wantTwins, (*route).wantReferenceTwice, (*route).wantBatch, (*route).wantTooMuch,
		(*route).wantOrder, (*route).wantOrder, (*route).wantOrderSignedAgain, (*route).wantBusySender,
	}
	wishes = slices.DeleteFunc(wishes, func(func(*route)) bool { return w.chance(0.3) })
	wishes = append(wishes, (*route).wantPayment)
	for pace := pick(w, 1.5, 3, 6); w.isStormy(); w.sleep(0, pace) {
		if w.wisher = pick(w, w.accounts...); len(w.keys) < 150 {
			pick(w, wishes...)(w.anyRoute())
		}
	}
}

func (r *route) newKey(p *purpose, request payments.Request) *key {
	request.Route = r.requested()
	r.wisher.keyCount++
	text := fmt.Sprint("k", r.wisher.keyCount)
	k := &key{account: r.wisher, name: r.wisher.name + "/" + text, text: text, purpose: p, request: request, told: told{known: -1, endedIn: -1}}
	r.keys, p.keys = append(r.keys, k), append(p.keys, k)
	r.byName[k.name] = k
	r.logf("%s is on %s for %s", k.name, r.Name, k.describe())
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
		if k := w.keyOf(c.Account, c.IdempotencyKey); k != nil && time.Now().Before(k.heldUntil) {
			decision.Action, decision.RetryAfter = payments.Hold, uint32(w.between(1, 8))
		} else if k != nil && k.isDenied {
			decision.Action = payments.Deny
		}
		decisions = append(decisions, decision)
	}
	return decisions, nil
}

// drawPayment draws a payment from the treasury.
func (r *route) drawPayment() (*purpose, payments.Request) {
	request := payments.Request{Direction: protocol.Deposits}
	dollars := pick(r.world, r.between(1, 40), r.between(1, 40), r.between(1, 40), r.between(1_001, 2_000))
	if r.chance(0.35) {
		request.Speed, request.InstantOnly, dollars = payments.Instant, r.chance(0.3), r.between(1, 40)
	} else if !r.isLean && r.chance(0.4) {
		request.Direction = protocol.Payouts
	} else if r.chance(0.3) { // Nobody fills it.
		request.Speed = payments.Fast
	}
	p := r.newPurpose(request.Direction, dollars)
	request.Recipient, request.Amount = p.to, p.amount
	if request.Direction == protocol.Payouts && r.goesOnward() {
		request.Onward = r.sendOnward(p)
	} else if p.isShunned = p.digit == 1 && r.chance(0.15); p.isShunned {
		go r.shun(p)
	}
	return p, request
}

// shun has a ledger refuse a recipient, perhaps while the payment is on its way. Ashgrove relents, and someone then has the debt paid.
func (w *world) shun(p *purpose) {
	l := p.ledger
	end := l.contract.End
	if w.sleep(0, 8); l.Side == protocol.Brindle {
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

func (r *route) wantPayment() { go r.pursue(r.drawFate(r.newKey(r.drawPayment()))) }

func (r *route) wantTooMuch() {
	k := r.drawFate(r.newKey(r.drawPayment()))
	k.isTooMuch = k.request.Amount > smallLimit
	go r.pursue(k)
}

// wantTwins makes equal payments to one recipient, under different keys or from different accounts.
func (r *route) wantTwins() {
	p, request := r.drawPayment()
	for range r.between(2, 3) {
		r.wisher = pick(r.world, r.accounts...)
		k := r.drawFate(r.newKey(p, request))
		time.AfterFunc(r.seconds(0, pick(r.world, 0.1, 15)), func() { r.pursue(k) })
	}
}

// wantReferenceTwice gives a payment a ledger reference, and may ask for it again under another key.
func (r *route) wantReferenceTwice() {
	p, request := r.drawPayment()
	p.isOnce, request.Speed, request.LedgerReference = true, "", r.text(strings.TrimPrefix(fmt.Sprint(r.wisher.name, "/invoice ", len(r.keys)), "/"))
	request.Row, request.InstantOnly = request.Onward == "" && r.chance(0.4), false
	for range r.between(1, 2) {
		k := r.drawFate(r.newKey(p, request))
		time.AfterFunc(r.seconds(0, pick(r.world, 0.1, 30)), func() { r.pursue(k) })
	}
}

// text returns a reference that belongs to the route.
func (r *route) text(plain string) string {
	if r.IsFirst {
		return plain
	}
	return transfer.TextOn(r.Name, plain)
}

func (r *route) wantBatch() {
	var batch []*key
	for range r.between(2, 6) {
		on := pick(r.world, r, r.other())
		batch = append(batch, r.drawFate(on.newKey(on.drawPayment())))
	}
	go r.pursue(batch...)
}

// sign has a customer sign an order. One that lasts an hour outlives the run, so it must be paid.
func (r *route) sign(customer keys.Key, order client.Order, isShortLived bool) payments.Request {
	life := time.Hour
	if isShortLived {
		life = r.seconds(10, 70)
	}
	l := r.ledgers[order.Direction.Source()]
	signed := client.Authorization{
		Order: order, From: customer.Address(), ValidBefore: uint64(time.Now().Add(life).Unix()), Bridge: l.contract.End.Bridge, Batches: l.repairMark(),
	}
	if order.Fee != 0 || order.Onward != "" || order.Fast {
		signed.Form = client.Full
	}
	if order.Fast {
		signed.FillBy = math.MaxUint32
	}
	if order.Onward != "" {
		signed.LastChain = r.other().Brindle.ChainID
	}
	if order.Numbered.Series == transfer.WindowSeries && signed.Batches == (common.Hash{}) && r.chance(0.4) {
		signed.Form = client.Packed
	}
	signature := must.Get(customer.Sign(signed.Digest(r.bridge.Deployment)))
	signature[64] += 27
	signed.Signature = signature[:]
	return payments.Request{Order: &signed}
}

func (r *route) newOrder(customer keys.Key, p *purpose, order client.Order, isShortLived bool) *key {
	isShortLived = isShortLived || r.story.hasDeepReorg // A repair ends every earlier order, but only at its deadline.
	k := r.newKey(p, r.sign(customer, order, isShortLived))
	k.isShortLived = isShortLived
	return k
}

func (r *route) drawOrder(customer int, direction protocol.Direction, isInWindow bool) (*purpose, client.Order) {
	p := r.newPurpose(direction, r.between(1, 40))
	p.isOnce = true
	order := client.Order{Direction: direction, To: p.to, Amount: p.amount}
	if r.chance(0.4) {
		order.Fee, order.FeeTo = protocol.Amount(r.between(1, 99))*protocol.Unit/100, r.treasuryKey.Address()
	}
	if direction == protocol.Payouts && r.goesOnward() {
		order.Onward = r.sendOnward(p)
	}
	switch {
	case isInWindow:
		r.lastNumbers[customer]++
		order.Numbered = transfer.Numbered{Series: transfer.WindowSeries, Number: r.lastNumbers[customer]}
	case r.chance(0.5):
		order.Numbered = transfer.Numbered{Series: transfer.DefaultSeries, Number: uint64(len(r.keys) + 1)}
	default:
		order.Reference = r.text(fmt.Sprint("order ", len(r.keys)))
	}
	return p, order
}

func (r *route) wantOrder() {
	customer, direction := r.between(0, len(customers)-1), pick(r.world, protocol.Directions[:]...)
	p, order := r.drawOrder(customer, direction, direction == protocol.Payouts && r.chance(0.5))
	if r.chance(0.15) && order.Numbered.Series != transfer.WindowSeries {
		r.wantUnfundedOrder(p, order)
		return
	}
	k := r.drawFate(r.newOrder(customers[customer], p, order, r.chance(0.6)))
	go r.pursue(k)
	if r.chance(0.3) {
		time.AfterFunc(r.seconds(0, 40), func() { r.submitByStranger(k) })
	}
}

// wantUnfundedOrder has a customer sign before she has the money, which may come before or after her order's deadline.
func (r *route) wantUnfundedOrder(p *purpose, order client.Order) {
	pauper, l := evmtest.Key("pauper", len(r.keys)), r.ledgers[order.Direction.Source()]
	go r.pursue(r.drawFate(r.newOrder(pauper, p, order, true)))
	time.AfterFunc(r.seconds(0, 60), func() {
		l.submit(pauper.Address(), l.contract.End.Token, audittest.Dollar.PackApprove(l.contract.End.Bridge, wide(p.amount+order.Fee)))
		l.submit(customers[0].Address(), l.contract.End.Token, audittest.Dollar.PackTransfer(pauper.Address(), wide(p.amount+order.Fee)))
	})
}

// wantOrderSignedAgain replaces an order with another that has its reference, or sends the same one under a second key.
func (r *route) wantOrderSignedAgain() {
	customer := r.between(0, len(customers)-1)
	p, order := r.drawOrder(customer, pick(r.world, protocol.Directions[:]...), false)
	first := r.drawFate(r.newOrder(customers[customer], p, order, true))
	go r.pursue(first)
	r.during(r.seconds(0, 25), func() {
		second := r.newOrder(customers[customer], p, order, true)
		if r.chance(0.3) {
			second.request = first.request
		}
		go r.pursue(second)
	})
}

// wantBusySender has one customer sign more burns at once than the ledger's window of numbers holds.
func (r *route) wantBusySender() {
	if len(r.keys) > 50 {
		return
	}
	customer := r.between(0, len(customers)-1)
	var burst []*key
	for range pick(r.world, 5, 10, 70, 90) {
		p, order := r.drawOrder(customer, protocol.Payouts, true)
		isDoomed := r.chance(0.05)
		k := r.newOrder(customers[customer], p, order, isDoomed)
		if burst = append(burst, k); isDoomed || r.chance(0.05) {
			r.drawFate(k)
		}
	}
	go r.pursue(burst...)
}

// submitByStranger sends a customer's order past the gateway, as anyone may who has seen it.
func (r *route) submitByStranger(k *key) {
	order := k.request.Order
	if order == nil || k.id == "" {
		return
	}
	r.logf("a stranger submits the order of %s", k.name)
	r.reached("order submitted by a stranger")
	for _, other := range r.keys {
		other.mayLeaveWindow = other.mayLeaveWindow || k.pushesOut(other)
	}
	r.ledgers[order.Direction.Source()].submit(stranger, order.Bridge, r.callFor(order))
}

func (r *route) callFor(o *client.Authorization) []byte {
	signed := bindings.Authorization{Owner: o.From, ValidBefore: new(big.Int).SetUint64(o.ValidBefore), Batches: o.Batches, Signature: o.Signature}
	chainID := new(big.Int).SetUint64(cmp.Or(o.LastChain, r.Ashgrove.ChainID))
	switch isDeposit := o.Direction == protocol.Deposits; {
	case isDeposit && o.Form == client.Plain:
		return bridge.Endpoint.PackDepositFor(bindings.IVaultDeposit{Recipient: o.To, Amount: wide(o.Amount), Ref: o.Ref()}, signed, nil)
	case isDeposit:
		return bridge.Endpoint.PackDepositOrder(bindings.IDepositOrdersDepositOrder{
			Recipient: o.To, Amount: wide(o.Amount), Ref: o.Ref(), Fee: wide(o.Fee), FeeRecipient: o.FeeTo, Lifetime: uint32(o.Lifetime / time.Second),
			Offer: bridge.PackOffer(protocol.Offer{FeeBps: o.FillFeeBps, FillBy: o.FillBy}),
		}, signed, nil)
	case o.Form == client.Plain:
		return bridge.Minter.PackBurnFor(bindings.IMinterBurn{Amount: wide(o.Amount), ChainId: chainID, Recipient: o.To, Ref: o.Ref()}, signed)
	}
	return bridge.Minter.PackBurnOrder(bindings.IBurnOrdersBurnOrder{
		ChainId: chainID, Recipient: o.To, Amount: wide(o.Amount), Fee: wide(o.Fee), FeeRecipient: o.FeeTo, Ref: o.Ref(),
	}, signed)
}

// pushesOut reports whether paying this order ends another's number.
func (k *key) pushesOut(other *key) bool {
	a, b := k.request.Order, other.request.Order
	return a != nil && b != nil && k.route() == other.route() && a.From == b.From && a.Numbered.Series == transfer.WindowSeries && b.Numbered.Series == transfer.WindowSeries &&
		a.Numbered.Number >= b.Numbered.Number+window
}

func wide(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
