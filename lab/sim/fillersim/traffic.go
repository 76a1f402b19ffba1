package fillersim

import (
	"encoding/binary"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// order is one deposit of one lane, which is one lot unless it has over 96 payments.
type order struct {
	sender   common.Address
	ref      common.Hash
	amounts  []protocol.Amount
	offer    protocol.Offer
	lifetime time.Duration
}

// payment is what the judge knows of one recipient.
type payment struct {
	*order
	amount protocol.Amount
	// lotSum is that of the lot which it is in.
	lotSum protocol.Amount
	// confirmations are the most that it has had on the true ledger.
	confirmations uint64
	// writtenOff is the destination's last block before a repair let its mint stand without a deposit.
	writtenOff uint64
	// signed has the calldata of its fills, by transaction. Those from before a too-deep reorg are unguarded, since their number no longer holds.
	signed    map[common.Hash]string
	unguarded []string
}

func (p *payment) cost() protocol.Amount {
	return p.amount - p.amount*protocol.Amount(p.offer.FeeBps)/10_000
}

// usualOrder is one that every filler should take.
func (w *world) usualOrder(sender common.Address, amounts ...protocol.Amount) order {
	ref := protocol.Series{1}.Ref(uint64(len(w.payments)))
	return order{sender, ref, amounts, protocol.Offer{FeeBps: 5, FillBy: uint64(w.now().Unix()) + 600}, protocol.MaxLifetime}
}

func (w *world) drawOrder() order {
	least, most := 1, 600
	if w.chance(0.1) {
		least, most = 1_001, 3_000
	}
	o := w.usualOrder(pick(w, senders...))
	for range pick(w, 1, 1, 1, 2, 5) {
		o.amounts = append(o.amounts, protocol.Amount(w.between(least*int(dollar), most*int(dollar))))
	}
	switch w.between(1, 20) {
	case 1:
		o.offer = protocol.Offer{}
	case 2:
		o.offer.FeeBps = pick[uint16](w, 0, 2, 500)
	case 3:
		o.offer.FillBy = uint64(w.now().Unix()) + uint64(w.between(0, 8))
	case 4:
		o.lifetime = time.Hour
	}
	return o
}

// write returns an order's transaction, with recipients that are new.
func (w *world) write(o order) (tx evmtest.Tx, recipients []common.Address) {
	group := bindings.Group{FirstRef: o.ref}
	for i, amount := range o.amounts {
		recipient := common.Address{0x7e}
		binary.BigEndian.PutUint32(recipient[16:], uint32(len(w.payments)+1))
		p := &payment{order: &o, amount: amount}
		for _, other := range o.amounts[i-i%protocol.LotSize : min(len(o.amounts), i-i%protocol.LotSize+protocol.LotSize)] {
			p.lotSum += other
		}
		w.payments[recipient], recipients = p, append(recipients, recipient)
		group.Payments = protocol.AppendPayment(group.Payments, recipient, amount)
	}
	offer := bindings.Offer{FeeBps: o.offer.FeeBps, FillBy: new(big.Int).SetUint64(o.offer.FillBy)}
	data := bridge.Endpoint.PackDepositFast(uint32(o.lifetime.Seconds()), offer, bindings.Batch{Groups: []bindings.Group{group}})
	tx = w.home.call(o.sender, w.bridge.Deployment.Ashgrove.Bridge, data)
	w.orders[tx.Hash] = o
	return tx, recipients
}

func (w *world) send(o order) (recipients []common.Address) {
	tx, recipients := w.write(o)
	w.home.queued = append(w.home.queued, tx)
	return recipients
}

func (w *world) deposit() {
	if recipients := w.send(w.drawOrder()); w.chance(0.1) {
		w.after(w.between(0, 2*w.blockTicks), func() { w.refuse(pick(w, recipients...), true) })
	}
}

func (w *world) refuse(account common.Address, isRefused bool) {
	w.dest.submit(audittest.Admin, w.bridge.Deployment.Brindle.Custodian, bridge.Mint.PackSetRefused(account, isRefused))
}
