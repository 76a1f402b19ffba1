package sim

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// books are what one block's chain has done, going by its logs. They never change, so a reorg needs no undoing.
type books struct {
	// outbox starts with each lane's origin, so that an entry's index is its number.
	outbox   [protocol.Lanes][]*item
	consumed protocol.Checkpoint
	spends   []spend
	// depths are what entries of the next block will need, and finalAt is the height at which this block's become final.
	depths, finalAt [protocol.Lanes]uint64
	// held are the onward transfers in the Forwarder, and gifts the other dollars that it has been sent.
	held  []heldTransfer
	gifts protocol.Amount
	// endings are this block's alone.
	endings []ending
}

// item is an entry in its place. Branches that share a prefix share its items.
type item struct {
	protocol.Entry
	protocol.Position
	// previous is the item before, and far an earlier one, by which any is reached in a logarithmic number of steps.
	previous, far *item
	final         bool
	finalAt       int // tick
}

func (it *item) followedBy(entry protocol.Entry, position protocol.Position) *item {
	next := &item{Entry: entry, Position: position, previous: it, far: it}
	if far := it.far; far != nil && far.far != nil && it.Count-far.Count == far.Count-far.far.Count {
		next.far = far.far
	}
	return next
}

func (it *item) extends(prefix *item) bool {
	for it.Count > prefix.Count {
		if it.far.Count >= prefix.Count {
			it = it.far
		} else {
			it = it.previous
		}
	}
	return it == prefix
}

// spend is what a delivery took from each cap.
type spend struct {
	time         uint64
	daily, burst protocol.Amount
}

// ending is an entry that an inbox consumed, and what the ledger did about it.
type ending struct {
	protocol.Entry
	payee common.Address // of a burn or a refund
	lane  int
	protocol.Position
	effect effect
}

// effect is value handed to someone by the bridge.
type effect struct {
	kind   string
	to     common.Address
	amount protocol.Amount
	// A refund or a debt names the entry that it ends.
	number uint64
}

const (
	minted   = "minted"
	refunded = "refunded"
	paid     = "paid"
	parked   = "parked"
)

var (
	queuedEvent        = vault.GetABI().Events[bindings.VaultQueuedEventName].ID
	deliveredEvent     = vault.GetABI().Events[bindings.VaultDeliveredEventName].ID
	recipientsEvent    = vault.GetABI().Events[bindings.VaultRecipientsEventName].ID
	parkedEvent        = escrow.GetABI().Events[bindings.EscrowParkedEventName].ID
	confirmationsEvent = vault.GetABI().Events[bindings.VaultConfirmationsSetEventName].ID
	offeredEvent       = vault.GetABI().Events[bindings.VaultOfferedEventName].ID
	sizeEvent          = inbox.GetABI().Events[bindings.InboxCheckpointSizeSetEventName].ID
	transferEvent      = dollar.GetABI().Events[bindings.DollarTokenTransferEventName].ID
)

func (w *world) openBooks(s protocol.Side, depths [protocol.Lanes]uint64) books {
	b := books{depths: depths, consumed: w.deployment.Leg((1 - s).Outbound()).Origin()}
	for lane, origin := range w.deployment.Leg(s.Outbound()).Origin() {
		b.outbox[lane] = []*item{{Position: origin, final: true}}
	}
	return b
}

func (b books) tip() (end protocol.Checkpoint) {
	for lane, items := range b.outbox {
		end[lane] = items[len(items)-1].Position
	}
	return end
}

// holds reports whether a position is a prefix of a lane of the outbox.
func (b books) holds(lane int, position protocol.Position) bool {
	return position.Count < uint64(len(b.outbox[lane])) && b.outbox[lane][position.Count].Position == position
}

// enter returns the books after one more block. It pairs each thing that the bridge handed out with an entry consumed.
func (o *oracle) enter(l *ledger, kept books, b *block) books {
	kept.endings = nil
	for lane, depth := range kept.depths { // No entry is final before those ahead of it.
		kept.finalAt[lane] = max(kept.finalAt[lane], b.Number+depth-1)
		kept.outbox[lane] = slices.Clip(kept.outbox[lane]) // Another branch may add to the same parent.
	}
	for _, r := range b.receipts {
		var table []byte
		handed := handouts{prepaid: map[common.Address]protocol.Amount{}}
		ended := len(kept.endings)
		for _, log := range r.Logs {
			switch {
			case !slices.Contains([]common.Address{l.Bridge, l.Inbox, l.Custodian, l.Token}, log.Address):
			case log.Topics[0] == recipientsEvent:
				table = must.Get(vault.UnpackRecipientsEvent(&log)).Table
			case log.Topics[0] == deliveredEvent:
				kept.deliver(l, must.Get(vault.UnpackDeliveredEvent(&log)), table, &handed, b.Time)
			default:
				handed.add(o.effectsOf(l, &kept, &log))
			}
		}
		if l.Side == protocol.Ashgrove && len(o.w.routes) > 1 {
			kept.followForwarder(l, b, r, kept.endings[ended:])
		}
		if len(handed.effects)+len(handed.prepaid) > 0 {
			o.w.fail(moneyAstray, "%s block %d: %+v came of no entry", l.Side, b.Number, handed)
		}
	}
	return kept
}

func (o *oracle) effectsOf(l *ledger, kept *books, log *types.Log) (effects []effect) {
	switch log.Topics[0] {
	case queuedEvent:
		event := must.Get(vault.UnpackQueuedEvent(log))
		lane := kept.outbox[event.Lane]
		for _, entry := range entriesOf(event) {
			o.lots.Attach(&entry)
			last := lane[len(lane)-1]
			position := last.Extend(entry)
			if o.items[position.Hash] == nil {
				o.items[position.Hash] = last.followedBy(entry, position)
			}
			if lane = append(lane, o.items[position.Hash]); entry.Kind == protocol.Refund {
				effects = append(effects, effect{refunded, entry.Recipient, entry.Amount, entry.Detail})
			}
		}
		kept.outbox[event.Lane] = lane
	case offeredEvent:
		event := must.Get(vault.UnpackOfferedEvent(log))
		o.lots.Add(protocol.ParseLot(event.Terms, event.Lot))
	case confirmationsEvent:
		for lane, depth := range must.Get(vault.UnpackConfirmationsSetEvent(log)).Confirmations {
			kept.depths[lane] = uint64(depth)
		}
	case sizeEvent:
		l.sizes = append(l.sizes, uint64(must.Get(inbox.UnpackCheckpointSizeSetEvent(log)).Size))
	case parkedEvent:
		event := must.Get(escrow.UnpackParkedEvent(log))
		return []effect{{parked, event.Creditor, protocol.Amount(event.Amount.Uint64()), event.Number}}
	case transferEvent:
		from, to := common.BytesToAddress(log.Topics[1][:]), common.BytesToAddress(log.Topics[2][:])
		amount := protocol.Amount(common.BytesToHash(log.Data).Big().Uint64())
		if from == (common.Address{}) {
			return []effect{{kind: minted, to: to, amount: amount}}
		} else if from == l.Custodian && to != l.Custodian {
			return []effect{{kind: paid, to: to, amount: amount}}
		}
	}
	return effects
}

// entriesOf takes an onward deposit's sender from the note, which starts each transfer's part with it.
func entriesOf(event *bindings.VaultQueued) []protocol.Entry {
	size := int(binary.BigEndian.Uint16(event.Head[protocol.HeaderSize:])) * protocol.PaymentSize
	entries, note := must.Get(protocol.UnpackSegments(slices.Concat(event.Head[:], event.Items[:size]), nil)), event.Items[size:]
	for i := range entries {
		if entries[i].Kind == protocol.OnwardDeposit {
			entries[i].Sender = common.Address(note[i*len(note)/len(entries):])
		}
	}
	return entries
}

func isExpired(e protocol.Entry, time uint64) bool {
	return e.Kind.IsDeposit() && time > e.Deadline()
}

// handouts are the effects of a transaction that have not been paired with an entry yet.
type handouts struct {
	effects []effect
	// The Vault pays each recipient once, for all of its entries in the delivery.
	prepaid map[common.Address]protocol.Amount
}

func (h *handouts) add(effects []effect) {
	for _, e := range effects {
		if e.kind == paid {
			h.prepaid[e.to] += e.amount
		} else {
			h.effects = append(h.effects, e)
		}
	}
}

// take returns the effect of the entry with that number, or the zero effect if it had none.
func (h *handouts) take(entry protocol.Entry, to common.Address, number uint64) (taken effect) {
	i := slices.IndexFunc(h.effects, func(e effect) bool { return e.number == number })
	if i < 0 {
		i = slices.IndexFunc(h.effects, func(e effect) bool { return e.kind == minted })
	}
	switch {
	case i >= 0:
		taken = h.effects[i]
		h.effects = slices.Delete(h.effects, i, i+1)
	case h.prepaid[to] >= entry.Amount:
		taken = effect{kind: paid, to: to, amount: entry.Amount}
		if h.prepaid[to] -= entry.Amount; h.prepaid[to] == 0 {
			delete(h.prepaid, to)
		}
	}
	return taken
}

func (b *books) deliver(l *ledger, event *bindings.VaultDelivered, table []byte, handed *handouts, time uint64) {
	lane, spent := int(event.Lane), spend{time: time}
	for i, entry := range must.Get(protocol.UnpackSegments(event.Segments, table)) {
		b.consumed[lane] = b.consumed[lane].Extend(entry)
		payee := entry.Recipient
		if l.w.oracle.lots.Attach(&entry); entry.Kind == protocol.OnwardBurn {
			payee = l.Forwarder
		}
		had := handed.take(entry, payee, b.consumed[lane].Count)
		if isCredited := had.kind == minted || had.kind == paid; isCredited != (event.Uncredited.Bit(i) == 0) {
			l.w.fail(moneyAstray, "a delivery's log says the opposite of the effect %+v", had)
		}
		b.endings = append(b.endings, ending{entry, payee, lane, b.consumed[lane], had})
		if spent.burst += entry.Amount; !isExpired(entry, time) {
			spent.daily += entry.Amount
		}
	}
	b.spends = append(slices.Clip(b.spends), spent)
}

// rightEffect is the one thing that an entry calls for at a block's time.
func (e ending) rightEffect(time uint64) effect {
	switch {
	case !e.Kind.IsDeposit() && e.payee == shunned:
		return effect{parked, e.Recipient, e.Amount, e.Count}
	case !e.Kind.IsDeposit():
		return effect{kind: paid, to: e.payee, amount: e.Amount}
	case e.Recipient == shunned || isExpired(e.Entry, time):
		return effect{refunded, e.RefundTo(), e.Amount, e.Count}
	default:
		return effect{kind: minted, to: e.Recipient, amount: e.Amount}
	}
}
