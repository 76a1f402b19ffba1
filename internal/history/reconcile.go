package history

import (
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Reconciliation compares the contracts' state with what the History says it should be.
type Reconciliation struct {
	Minter, Vault InboxResult
	Basis         Basis
	// HalfRepaired means that one inbox has just been repaired, and the other has had no call of that plan.
	HalfRepaired bool
	// ForgedDebts are the unpaid parts of parked payouts that were due to nobody, sorted by creditor.
	ForgedDebts []bindings.IVaultDebt
	// ForgedSince is where the oldest payout of each forged debt was parked.
	ForgedSince map[common.Address]DebtStart
	// StruckDebts are sums that a repair took off true debts, and that nothing has made good.
	StruckDebts []bindings.IVaultDebt
	// RestoredDebts are those sums as the Vault's repair gives them back, which is as negative amounts.
	RestoredDebts []bindings.IVaultDebt
	// StruckInherited is what repairs have rightly voided of forged debts that the Vault took over.
	StruckInherited map[common.Address]protocol.Amount
	// Doubts are the transfers of which the ledgers cannot tell whether they have been carried out.
	Doubts []Doubt
	// NeededBacking is the supply plus everything that is due. The supply includes forged tokens, which are fungible.
	NeededBacking protocol.Amount
	// Shortfall is what must be paid into the Vault before it can be repaired.
	Shortfall protocol.Amount
}

// InboxResult is the result for one inbox.
type InboxResult struct {
	Lanes [protocol.Lanes]LaneResult
	Epoch uint64
	// JustRepaired means that the inbox has been repaired on this Basis, and has not been resumed since.
	JustRepaired bool
	InService    bool
	Retired      bool
}

// LaneResult is the result for one lane. Found is the inbox's cursor, and Cursor is what it should be.
type LaneResult struct {
	Found, Cursor bindings.Tally
	// Reached is the entry at which the inbox last stood on the source's history.
	Reached uint64
	// Words holds the correct value of each word of void marks that the inbox has wrong.
	Words []bindings.IInboxVoidWord
	// Voids counts the entries beyond Cursor that must have no effect.
	Voids int
	// InFlight is the value that is still due.
	InFlight protocol.Amount
	// Unbacked lists the deliveries that were carried out without settling anything that was due.
	Unbacked []Unbacked
	// Lost are the due entries that the inbox has passed, or would pass, without carrying them out.
	Lost []Sent
}

// Unbacked is a delivery that the bridge made at a loss.
type Unbacked struct {
	*Consumed
	// Copy is the number of a nearby source entry with the same content, or zero. That entry was settled by another
	// delivery, or is itself a forged refund.
	Copy           uint64
	CopyIsForgery  bool
	IncidentIsOver bool // the inbox has since been repaired and resumed
}

// Inbox returns the result for one ledger's inbox.
func (r *Reconciliation) Inbox(side protocol.Side) *InboxResult {
	return [...]*InboxResult{&r.Vault, &r.Minter}[side]
}

// InFlight is the value that the inbox has yet to carry out.
func (m *InboxResult) InFlight() (value protocol.Amount) {
	for _, lane := range m.Lanes {
		value += lane.InFlight
	}
	return value
}

// Sound reports whether the lane is already as it should be.
func (l LaneResult) Sound() bool {
	return l.Found.Hash == l.Cursor.Hash && l.Found.Count == l.Cursor.Count && l.Found.Value.Cmp(l.Cursor.Value) == 0 &&
		len(l.Words) == 0
}

// Sound reports whether every lane is as it should be.
func (m *InboxResult) Sound() bool {
	return !slices.ContainsFunc(m.Lanes[:], func(lane LaneResult) bool { return !lane.Sound() })
}

// InOrder reports whether there is nothing to repair.
func (r *Reconciliation) InOrder() bool {
	return r.Minter.Sound() && r.Vault.Sound() && len(r.ForgedDebts)+len(r.RestoredDebts) == 0
}

// Sound reports whether there is nothing to repair and nothing to pay in.
func (r *Reconciliation) Sound() bool { return r.InOrder() && r.Shortfall == 0 }

// MatchLanes matches every delivery with its source entry, and looks up no debt. head is Ashgrove's block.
func MatchLanes(h *History, head uint64) {
	basis := h.basis()
	r := &Reconciliation{Minter: newInboxResult(&h.Deposits, basis), Vault: newInboxResult(&h.Payouts, basis), Basis: basis}
	for _, direction := range protocol.Directions {
		other := h.Channel(direction.Reverse())
		r.HalfRepaired = r.HalfRepaired || r.Inbox(direction.Destination()).JustRepaired && other.InService && other.endOf(basis) == 0
	}
	closures := h.closures()
	var payouts [protocol.Lanes]laneMatcher
	for lane := range protocol.Lanes {
		deposits := newLaneMatcher(h, protocol.Deposits, lane)
		payouts[lane] = newLaneMatcher(h, protocol.Payouts, lane)
		match(&deposits, &payouts[lane], closures)
		r.Minter.Lanes[lane], r.Vault.Lanes[lane] = deposits.result(h.Deposits.Retired), payouts[lane].result(h.Payouts.Retired)
		r.Doubts = slices.Concat(r.Doubts, deposits.doubts(&h.Payouts, payouts[lane].unbacked), payouts[lane].doubts(&h.Deposits, nil))
	}
	h.matched, h.steps = r, h.debtSteps(&payouts, head)
}

// Reconcile follows MatchLanes. It balances the debts, and derives the state that the contracts should have.
func Reconcile(h *History) *Reconciliation {
	r, debts := h.matched, h.balanceDebts()
	r.ForgedDebts, r.ForgedSince, r.StruckDebts, r.StruckInherited = byCreditor(debts.standing), debts.since, byCreditor(debts.missing), debts.inherited
	trulyOwed := protocol.Amount(max(int64(h.Owed)-h.OwedInError, 0))
	for _, debt := range r.StruckDebts {
		r.RestoredDebts = append(r.RestoredDebts, bindings.IVaultDebt{Creditor: debt.Creditor, Amount: new(big.Int).Neg(debt.Amount)})
	}
	if !h.Payouts.Retired { // A retired Vault takes no repair, and its successor owes its debts as they stand.
		for _, amount := range debts.missing {
			trulyOwed += amount
		}
		for _, amount := range debts.standing {
			trulyOwed -= min(amount, trulyOwed)
		}
	}
	r.NeededBacking = h.Supply + h.Elsewhere + r.Minter.InFlight() + r.Vault.InFlight()
	r.Shortfall = max(r.NeededBacking+trulyOwed, h.Balance) - h.Balance
	return r
}

func newInboxResult(channel *Channel, basis Basis) InboxResult {
	epoch := uint64(len(channel.Repairs))
	justRepaired := epoch > 0 && channel.endOf(basis) == epoch && !channel.Repairs[epoch-1].Resumed
	return InboxResult{Epoch: epoch, InService: channel.InService, Retired: channel.Retired, JustRepaired: justRepaired}
}

func (m *laneMatcher) result(isRetired bool) LaneResult {
	var reached uint64 // where the cursor last stood on the source's history
	for _, d := range m.epochs {
		if d.startsTrue {
			reached = d.reached
		}
	}
	// The cursor goes back to there, and further if an earlier repair passed over something that is due.
	count := reached
	if len(m.due) > 0 {
		count = min(count, m.due[0].after)
	}
	marked, voids, inFlight := marksAfter(m.repairs, m.lane), between(count, m.Outbox.Count).minus(m.due), m.valueOf(m.due)
	result := LaneResult{
		Found:    m.Cursor,
		Cursor:   bindings.Tally{Count: count, Hash: m.Prefix(count).Hash, Value: new(big.Int).Sub(m.Outbox.Value, inFlight)},
		Reached:  reached,
		Words:    m.changedWords(marked, marksOf(voids), count),
		Voids:    int(voids.size()),
		InFlight: protocol.Amount(inFlight.Uint64()),
		Unbacked: m.explainUnbacked(),
		Lost:     slices.Collect(m.sent(m.due.within(between(0, reached).plus(marked.numbers())))),
	}
	if isRetired && result.Cursor.Hash == result.Found.Hash { // What lies ahead of it has no effect, and so needs no marks.
		result.Cursor, result.Words, result.Voids = result.Found, nil, 0
	}
	return result
}

// changedWords lists the words in which a mark beyond count differs. This includes clearing stale marks, which would
// otherwise void the future entries that get those numbers.
func (m *laneMatcher) changedWords(has, wants marks, count uint64) (words []bindings.IInboxVoidWord) {
	indexes := slices.AppendSeq(slices.Collect(maps.Keys(has)), maps.Keys(wants))
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		differing := new(big.Int).Xor(has.word(index), wants.word(index))
		if differing.Sign() != 0 && index*wordBits+uint64(differing.BitLen()-1) > count {
			words = append(words, bindings.IInboxVoidWord{Lane: uint8(m.lane), Index: index, Bits: wants.word(index)})
		}
	}
	return words
}

// explainUnbacked looks for the newest settled copy of each unbacked delivery. That only helps the reader of a report, so it does
// not search further than a chunk either way from the delivery's own number.
func (m *laneMatcher) explainUnbacked() (explained []Unbacked) {
	if len(m.unbacked) == 0 {
		return nil
	}
	copies, nearby := map[content]uint64{}, slices.Concat(m.forgedRefunds, m.settledByStrays)
	for _, consumed := range m.unbacked {
		number := consumed.After.Count
		copies[contentOf(consumed.Entry)] = 0
		nearby = append(nearby, span{number - min(number, protocol.ChunkSize), number + protocol.ChunkSize})
	}
	for sent := range m.sent(join(nearby, 0).within(m.all()).minus(m.due)) {
		if _, wanted := copies[contentOf(sent.Entry)]; wanted {
			copies[contentOf(sent.Entry)] = sent.After.Count
		}
	}
	for _, consumed := range m.unbacked {
		number := copies[contentOf(consumed.Entry)]
		explained = append(explained, Unbacked{consumed, number, m.forgedRefunds.has(number), consumed.Epoch < m.closedEpochs})
	}
	return explained
}
