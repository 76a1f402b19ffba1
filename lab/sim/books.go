package sim

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/must"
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

// spend is what a delivery took from each cap.
type spend struct {
	time         uint64
	daily, burst protocol.Amount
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
	queuedEvent        = vault.GetABI().Events[bindings.VaultQueuedEventName].ID
	deliveredEvent     = vault.GetABI().Events[bindings.VaultDeliveredEventName].ID
	parkedEvent        = vault.GetABI().Events[bindings.VaultParkedEventName].ID
	confirmationsEvent = vault.GetABI().Events[bindings.VaultConfirmationsSetEventName].ID
	sizeEvent          = vault.GetABI().Events[bindings.VaultCheckpointSizeSetEventName].ID
	transferEvent      = dollar.GetABI().Events[bindings.DollarTokenTransferEventName].ID
)

func openBooks(s protocol.Side, depths [protocol.Lanes]uint64) books {
	b := books{depths: depths, consumed: deployment.Route((1 - s).Outbound()).Origin()}
	for lane, origin := range deployment.Route(s.Outbound()).Origin() {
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
	}
	for _, r := range b.receipts {
		var effects []effect
		prepaid := map[common.Address]protocol.Amount{}
		for _, log := range r.Logs {
			if log.Address == l.Bridge && log.Topics[0] == deliveredEvent {
				kept.deliver(o.w, must.Get(vault.UnpackDeliveredEvent(&log)), effects, prepaid, b.Time)
				effects = nil
			} else {
				effects = append(effects, o.effectsOf(l, &kept, &log)...)
			}
		}
		if len(effects)+len(prepaid) > 0 {
			o.w.fail(moneyAstray, "%s block %d: %+v and %v came of no entry", l.Side, b.Number, effects, prepaid)
		}
	}
	return kept
}

func (o *oracle) effectsOf(l *ledger, kept *books, log *types.Log) (effects []effect) {
	switch log.Topics[0] {
	case queuedEvent:
		event := must.Get(vault.UnpackQueuedEvent(log))
		lane := slices.Clip(kept.outbox[event.Lane])
		for record := range slices.Chunk(event.Records, protocol.EntrySize+common.HashLength) {
			entry, last := protocol.UnpackEntry(record), lane[len(lane)-1]
			position := last.Extend(entry)
			if o.items[position.Hash] == nil {
				o.items[position.Hash] = &item{Entry: entry, Position: position, previous: last}
			}
			if lane = append(lane, o.items[position.Hash]); entry.Kind == protocol.Refund {
				effects = append(effects, effect{refunded, entry.Recipient, entry.Amount, entry.Detail})
			}
		}
		kept.outbox[event.Lane] = lane
	case confirmationsEvent:
		for lane, depth := range must.Get(vault.UnpackConfirmationsSetEvent(log)).Confirmations {
			kept.depths[lane] = uint64(depth)
		}
	case sizeEvent:
		l.sizes = append(l.sizes, uint64(must.Get(vault.UnpackCheckpointSizeSetEvent(log)).Size))
	case parkedEvent:
		event := must.Get(vault.UnpackParkedEvent(log))
		return []effect{{kind: parked, to: event.Creditor, amount: protocol.Amount(event.Amount.Uint64())}}
	case transferEvent:
		from, to := common.BytesToAddress(log.Topics[1][:]), common.BytesToAddress(log.Topics[2][:])
		amount := protocol.Amount(common.BytesToHash(log.Data).Big().Uint64())
		if from == (common.Address{}) {
			return []effect{{kind: minted, to: to, amount: amount}}
		} else if from == l.Bridge && to != l.Bridge {
			return []effect{{kind: paid, to: to, amount: amount}}
		}
	}
	return effects
}

func isExpired(e protocol.Entry, time uint64) bool {
	return e.Kind == protocol.Deposit && time > e.Detail
}

// splitPayouts gives each entry an effect of its own. The Vault pays a recipient once in a delivery, at its first entry,
// and prepaid keeps the rest of that payment for the later ones.
func splitPayouts(entries []protocol.Entry, effects []effect, prepaid map[common.Address]protocol.Amount) (split []effect) {
	for _, entry := range entries {
		to := entry.Recipient
		if prepaid[to] == 0 && len(effects) > 0 {
			next := effects[0]
			if effects = effects[1:]; next.kind != paid || next.to != to || next.amount <= entry.Amount {
				split = append(split, next)
				continue
			}
			prepaid[to] = next.amount
		}
		if prepaid[to] >= entry.Amount {
			split = append(split, effect{kind: paid, to: to, amount: entry.Amount})
			if prepaid[to] -= entry.Amount; prepaid[to] == 0 {
				delete(prepaid, to)
			}
		}
	}
	return append(split, effects...)
}

func (b *books) deliver(w *world, event *bindings.VaultDelivered, effects []effect, prepaid map[common.Address]protocol.Amount, time uint64) {
	entries, lane := must.Get(protocol.UnpackEntries(event.Entries)), int(event.Lane)
	if effects = splitPayouts(entries, effects, prepaid); len(entries) != len(effects) {
		w.fail(moneyAstray, "%d entries of lane %d had the effects %+v", len(entries), lane, effects)
	}
	spent := spend{time: time}
	for i, entry := range entries {
		isCredited := effects[i].kind == minted || effects[i].kind == paid
		if isCredited != (event.Uncredited.Bit(int(b.consumed[lane].Count%protocol.ChunkSize)) == 0) {
			w.fail(moneyAstray, "a delivery's log says the opposite of the effect %+v", effects[i])
		}
		b.consumed[lane] = b.consumed[lane].Extend(entry)
		b.endings = append(b.endings, ending{entry, lane, b.consumed[lane], effects[i]})
		if spent.burst += entry.Amount; !isExpired(entry, time) {
			spent.daily += entry.Amount
		}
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
	case e.Recipient == shunned || isExpired(e.Entry, time):
		return effect{refunded, e.Sender, e.Amount, e.Count}
	default:
		return effect{kind: minted, to: e.Recipient, amount: e.Amount}
	}
}
