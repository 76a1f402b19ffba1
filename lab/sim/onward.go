package sim

import (
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// carrierTrips is how many requests, one after another, lie between a parcel's block and its call, with one that was lost.
const carrierTrips = 16

var forwarder = bindings.NewForwarder()

// heldTransfer is an onward transfer in a Forwarder.
type heldTransfer struct {
	protocol.OnwardTransfer
	parcel             common.Hash
	place              int
	chainID, forwardBy uint64
	// wasPassedOver means that the second Vault would not take it.
	wasPassedOver bool
}

// followForwarder enters one transaction. Each onward burn that it ended must be held, and each transfer that left must have arrived once.
func (b *books) followForwarder(l *ledger, in *block, r receipt, endings []ending) {
	type leg struct {
		protocol.OnwardTransfer
		chainID uint64 // zero if it goes back
	}
	balance := map[leg]int{} // what has come in and gone out, less what the Forwarder says of that
	leave := func(parcel common.Hash, transfers *big.Int, isBack bool) {
		for place := range transfers.BitLen() {
			if transfers.Bit(place) == 0 {
				continue
			}
			i := slices.IndexFunc(b.held, func(h heldTransfer) bool { return h.parcel == parcel && h.place == place })
			if i < 0 || isBack != (in.Time > b.held[i].forwardBy) {
				l.w.fail(moneyAstray, "block %d: transfer %d of the parcel %s has left twice, or at the wrong time", in.Number, place, parcel)
			}
			gone := leg{b.held[i].OnwardTransfer, b.held[i].chainID}
			if b.held = slices.Delete(slices.Clone(b.held), i, i+1); isBack {
				gone.Recipient, gone.chainID = common.Address{}, 0
			}
			balance[gone]--
		}
	}
	for _, e := range endings {
		if e.Kind == protocol.OnwardBurn {
			balance[leg{protocol.OnwardTransfer{RefundTo: e.Sender, Recipient: e.Recipient, Amount: e.Amount}, e.Detail}]++
		}
	}
	for _, log := range r.Logs {
		second := slices.IndexFunc(l.w.routes, func(route *world) bool { return route.deployment.Ashgrove.Bridge == log.Address })
		if log.Topics[0] == queuedEvent && second >= 0 && r.tx.to == l.Forwarder {
			for _, e := range entriesOf(must.Get(vault.UnpackQueuedEvent(&log))) {
				balance[leg{protocol.OnwardTransfer{RefundTo: e.Sender, Recipient: e.Recipient, Amount: e.Amount}, l.w.routes[second].deployment.Brindle.ChainID}]++
			}
		} else if moved, err := dollar.UnpackTransferEvent(&log); err == nil {
			switch amount := protocol.Amount(moved.Value.Uint64()); {
			case moved.From == l.Forwarder && slices.Contains([]common.Address{users[0], users[1], users[2], fickle}, moved.To):
				balance[leg{OnwardTransfer: protocol.OnwardTransfer{RefundTo: moved.To, Amount: amount}}]++
			case moved.To == l.Forwarder && moved.From != l.Custodian:
				b.gifts += amount
			}
		} else if log.Address != l.Forwarder {
			continue
		} else if held, err := forwarder.UnpackHeldEvent(&log); err == nil {
			for place, transfer := range protocol.UnpackOnward(held.Parcel.Transfers) {
				h := heldTransfer{OnwardTransfer: transfer, parcel: held.Id, place: place, chainID: held.Parcel.ChainId.Uint64(), forwardBy: held.Parcel.ForwardBy.Uint64()}
				b.held = append(slices.Clip(b.held), h)
				balance[leg{transfer, h.chainID}]--
			}
		} else if gone, err := forwarder.UnpackForwardedEvent(&log); err == nil {
			leave(gone.Id, gone.Transfers, false)
			b.held = slices.Clone(b.held)
			for i := range b.held {
				b.held[i].wasPassedOver = b.held[i].wasPassedOver || b.held[i].parcel == gone.Id
			}
		} else if back, err := forwarder.UnpackReturnedEvent(&log); err == nil {
			leave(back.Id, back.Transfers, true)
		}
	}
	for _, count := range balance { // The order does not matter, since any one of them ends the run.
		if count != 0 {
			l.w.fail(moneyAstray, "block %d: the Forwarder's logs and the dollars that moved do not agree", in.Number)
		}
	}
}

// checkForwarder wants a Forwarder to have exactly what it holds.
func (o *oracle) checkForwarder(l *ledger) {
	want := l.head().books.gifts
	for _, h := range l.head().books.held {
		want += h.Amount
	}
	if got := read(l, l.Token, dollar.PackBalanceOf(l.Forwarder), dollar.UnpackBalanceOf); got.Cmp(wide(want)) != 0 {
		o.w.fail(underBacked, "the Forwarder has %s, and should have %d", got, want)
	}
}

// carried judges a carrier's transaction.
func (o *oracle) carried(b *block, r receipt) {
	w := o.w
	w.record(r.tx.hash[:], r.Err == nil)
	w.logf("ashgrove block %d: %x from the carrier %x, nonce %d: %v", b.Number, r.tx.hash[:4], r.tx.from[:2], r.tx.nonce, r.Err)
	if r.Err != nil {
		w.reached("carrier's call reverted: " + errorName(r.Err))
		w.wasted()
		return
	}
	first := w.routes[slices.IndexFunc(w.routes, func(route *world) bool { return route.deployment.Ashgrove.Forwarder == r.tx.to })]
	before, isUseful, offered := first.ledgers[protocol.Ashgrove].blocks[b.Parent].books.held, false, 0
	for _, log := range r.Logs {
		if gone, err := forwarder.UnpackForwardedEvent(&log); err == nil {
			isUseful = isUseful || !slices.ContainsFunc(before, func(h heldTransfer) bool { return h.parcel == gone.Id && h.wasPassedOver })
			if w.reached("forwarded"); gone.Transfers.Cmp(gone.Waited) != 0 {
				w.reached("second Vault passed a transfer over")
			}
			offered += strings.Count(gone.Waited.Text(2), "1")
		} else if _, err := forwarder.UnpackReturnedEvent(&log); err == nil {
			w.reached("given back")
			isUseful = true
		}
	}
	if !isUseful {
		w.wasted()
	}
	if r.tx.value > 0 {
		w.reached("second Vault's fee paid")
	}
	if most := uint64(offered) * maxVaultFeeGwei * gwei; r.tx.value > most && w.isQuiet {
		w.fail(badBatch, "a carrier has sent %d wei with %d transfers", r.tx.value, offered)
	}
}

// wasted takes a call that reverted, or only offered again what a Vault had passed over.
func (w *world) wasted() {
	if w.isQuiet {
		w.fail(badBatch, "a lone carrier has wasted a call")
	}
}

// canGoOn reports whether a carrier that has had time should have forwarded a transfer.
func (w *world) canGoOn(h heldTransfer) bool {
	i := slices.IndexFunc(w.routes, func(route *world) bool { return route.deployment.Brindle.ChainID == h.chainID })
	if i < 0 {
		return false
	}
	second := w.routes[i].ledgers[protocol.Ashgrove]
	return second.head().Time < h.forwardBy && !second.status().Paused && second.feeGwei <= maxVaultFeeGwei && h.Recipient != second.other().Token
}

// carrierPatience is how many ticks a transfer may wait in a Forwarder while nothing is wrong.
func (w *world) carrierPatience() int {
	home := w.routes[0].ledgers[protocol.Ashgrove]
	return 10 + 5*home.blockTicks + home.w.ticksFor(carrierTrips)
}

// watch times the transfers that can go on.
type watch struct {
	w      *world
	waited map[heldTransfer]int
}

func (w *world) newWatch() *watch { return &watch{w: w} }

// tick leaves out the transfers that come from one route, unless that is nil.
func (t *watch) tick(excused *world) {
	waited := map[heldTransfer]int{}
	for _, route := range t.w.routes {
		for _, h := range route.ledgers[protocol.Ashgrove].head().books.held {
			if route == excused || !t.w.canGoOn(h) {
				continue
			}
			if waited[h] = t.waited[h] + 1; waited[h] > t.w.carrierPatience() {
				t.w.fail(late, "an onward transfer has waited %d s in the Forwarder of route %d", waited[h], route.route)
			}
		}
	}
	t.waited = waited
}

// demandCarriage wants every Forwarder to get rid of some transfers, without a long pause. A carrier may first have to search
// the whole history, in the smallest pages.
func (w *world) demandCarriage(isDue func(heldTransfer) bool) {
	home := w.routes[0].ledgers[protocol.Ashgrove]
	pages := int(home.head().Number)
	allowed := w.carrierPatience() + pages/maxRounds + home.w.ticksFor(3*pages)
	for idle, before := 0, 0; ; w.tick() {
		due := 0
		for _, route := range w.routes {
			due += len(slices.DeleteFunc(slices.Clone(route.ledgers[protocol.Ashgrove].head().books.held), func(h heldTransfer) bool { return !isDue(h) }))
		}
		if idle++; due == 0 {
			return
		} else if due != before {
			idle, before = 0, due
		} else if idle > allowed {
			w.fail(stalled, "%d onward transfers have stayed in the Forwarders for %d s", due, idle)
		}
	}
}

// demandEveryEnd wants all the transfers of some routes to end, and every onward transfer to go on, or else to go back.
func (w *world) demandEveryEnd(healthy []*world) {
	deliver := func() {
		for _, route := range healthy {
			route.deliverAll()
		}
	}
	for _, route := range w.routes {
		route.traffic = traffic{}
	}
	deliver()
	w.skip(5 * time.Minute) // the longest rest of a search
	w.demandCarriage(w.canGoOn)
	deliver()
	// A route that is not healthy may deliver more after this. Those have their hour ahead, so they need only go on if they can.
	lastHour := w.routes[0].ledgers[protocol.Ashgrove].head().Time + 3_600
	w.skip(61 * time.Minute)
	w.demandCarriage(func(h heldTransfer) bool { return h.RefundTo != shunned && (h.forwardBy <= lastHour || w.canGoOn(h)) })
	deliver()
}
