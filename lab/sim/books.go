package sim

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// books are what one block's chain has done, going by its logs. They never change, so a reorg needs no undoing.
type books struct {
	// outbox starts with each lane's origin, so that an entry's index is its number.
	outbox   [protocol.Lanes][]*item
	consumed protocol.Checkpoint
	spends   []spend
	// endings are this block's alone.
	endings []ending
}

// item is an entry in its place. Branches that share a prefix share its items.
type item struct {
	protocol.Entry
	protocol.Position
	previous *item
	final    bool
	finalAt  int // tick
}

type spend struct {
	time  uint64
	value protocol.Amount
}

// ending is an entry that an inbox consumed, and what the ledger did about it.
type ending struct {
	protocol.Entry
	lane int
	protocol.Position
	effect effect
}

// effect is value handed to someone by the bridge.
type effect struct {
	kind   string
	to     common.Address
	amount protocol.Amount
	// A refund names the deposit that it ends.
	number uint64
}

const (
	minted   = "minted"
	refunded = "refunded"
	paid     = "paid"
	parked   = "parked"
)

var (
	queuedEvent    = vault.GetABI().Events[bindings.VaultQueuedEventName].ID
	deliveredEvent = vault.GetABI().Events[bindings.VaultDeliveredEventName].ID
	parkedEvent    = vault.GetABI().Events[bindings.VaultParkedEventName].ID
	transferEvent  = dollar.GetABI().Events[bindings.DollarTokenTransferEventName].ID
)

func openBooks(s side) books {
	b := books{consumed: deployment.Route((1 - s).direction()).Origin()}
	for lane, origin := range deployment.Route(s.direction()).Origin() {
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
	for _, r := range b.receipts {
		var effects []effect
		for _, log := range r.logs {
			if log.Address == l.Bridge && log.Topics[0] == deliveredEvent {
				kept.deliver(o.w, must(vault.UnpackDeliveredEvent(&log)), effects, b.Time)
				effects = nil
			} else if e, found := o.effectOf(l, &kept, &log); found {
				effects = append(effects, e)
			}
		}
		if len(effects) > 0 {
			o.w.fail(moneyAstray, "%s block %d: %+v came of no entry", l.side, b.Number, effects)
		}
	}
	return kept
}

func (o *oracle) effectOf(l *ledger, kept *books, log *types.Log) (e effect, found bool) {
	switch log.Topics[0] {
	case queuedEvent:
		event := must(vault.UnpackQueuedEvent(log))
		entry := protocol.Entry{
			Kind: protocol.Kind(event.Kind), Sender: event.Sender, Recipient: event.Recipient,
			Amount: protocol.Amount(event.Amount.Uint64()), Detail: event.Detail.Uint64(),
		}
		lane := &kept.outbox[event.Lane]
		last := (*lane)[len(*lane)-1]
		position := last.Extend(entry)
		if o.items[position.Hash] == nil {
			o.items[position.Hash] = &item{Entry: entry, Position: position, previous: last}
		}
		*lane = append(slices.Clip(*lane), o.items[position.Hash])
		return effect{refunded, entry.Recipient, entry.Amount, entry.Detail}, entry.Kind == protocol.Refund
	case parkedEvent:
		event := must(vault.UnpackParkedEvent(log))
		return effect{kind: parked, to: event.Creditor, amount: protocol.Amount(event.Amount.Uint64())}, true
	case transferEvent:
		from, to := common.BytesToAddress(log.Topics[1][:]), common.BytesToAddress(log.Topics[2][:])
		e = effect{kind: paid, to: to, amount: protocol.Amount(common.BytesToHash(log.Data).Big().Uint64())}
		if from == (common.Address{}) {
			e.kind = minted
		}
		return e, e.kind == minted || (from == l.Bridge && to != l.Bridge)
	}
	return e, false
}

func (b *books) deliver(w *world, event *bindings.VaultDelivered, effects []effect, time uint64) {
	entries, lane := must(protocol.UnpackEntries(event.Entries)), int(event.Lane)
	if len(entries) != len(effects) {
		w.fail(moneyAstray, "%d entries of lane %d had the effects %+v", len(entries), lane, effects)
	}
	spent := spend{time: time}
	for i, entry := range entries {
		b.consumed[lane] = b.consumed[lane].Extend(entry)
		b.endings = append(b.endings, ending{entry, lane, b.consumed[lane], effects[i]})
		spent.value += entry.Amount
	}
	b.spends = append(slices.Clip(b.spends), spent)
}

// rightEffect is the one thing that an entry calls for at a block's time.
func (e ending) rightEffect(time uint64) effect {
	switch {
	case e.Kind != protocol.Deposit && e.Recipient == shunned:
		return effect{kind: parked, to: e.Recipient, amount: e.Amount}
	case e.Kind != protocol.Deposit:
		return effect{kind: paid, to: e.Recipient, amount: e.Amount}
	case e.Recipient == shunned || time > e.Detail:
		return effect{refunded, e.Sender, e.Amount, e.Count}
	default:
		return effect{kind: minted, to: e.Recipient, amount: e.Amount}
	}
}
