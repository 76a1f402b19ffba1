package repair

import (
	"maps"
	"math/big"
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Plan is the verdict on a History, and the way back from it.
type Plan struct {
	Minter, Vault Mend
	// ForgedDebts are the still unpaid parts of parked payouts that nobody was due, in order of creditor.
	ForgedDebts []bindings.IVaultDebt
	// StruckDebts are sums that a wrong repair took off true debts, and that no whole payouts add up to,
	// so that delivering some again cannot restore them.
	StruckDebts []bindings.IVaultDebt
	// NeededBacking is the supply, forged tokens included since nobody can tell them apart, and all that is due.
	NeededBacking protocol.Amount
	// Shortfall is what must be paid into the Vault before it can be repaired.
	Shortfall protocol.Amount
}

// Mend is the plan for one inbox.
type Mend struct {
	Lanes [protocol.Lanes]LaneMend
	Epoch uint64
	// Fresh means that the inbox has been repaired since it last ran.
	Fresh bool
}

// LaneMend is the plan for one lane.
type LaneMend struct {
	Found  bindings.IInboxCursor
	Cursor bindings.Tally
	// Words are those void words that differ from the inbox's.
	Words []bindings.IInboxVoidWord
	// Voids counts the entries beyond Cursor that must have no effect.
	Voids int
	// InFlight is the value that is still due.
	InFlight protocol.Amount
	// Unbacked were carried out, and settled nothing that was due.
	Unbacked []Unbacked
	// Lost are the numbers of due entries that the inbox has passed, or would pass, without carrying them out.
	Lost []uint64
	// Overdrawn means that a quorum vouched for more entries than the source has.
	Overdrawn bool
}

// Unbacked is a delivery that the bridge made at a loss.
type Unbacked struct {
	*Consumed
	// Copy is the number of a source entry with the same content, or zero. That one was settled by
	// another delivery, or is itself a forged refund.
	Copy           uint64
	CopyIsForgery  bool
	IncidentIsOver bool // it was repaired, and the bridge resumed
}

// Mend returns the plan for a direction's inbox.
func (p *Plan) Mend(direction protocol.Direction) *Mend {
	if direction == protocol.Deposits {
		return &p.Minter
	}
	return &p.Vault
}

// InFlight is the value that the inbox has yet to carry out.
func (m *Mend) InFlight() (value protocol.Amount) {
	for _, lane := range m.Lanes {
		value += lane.InFlight
	}
	return value
}

// Sound reports whether the lane is already as it should be.
func (l LaneMend) Sound() bool {
	return l.Found.Hash == l.Cursor.Hash && l.Found.Count == l.Cursor.Count && l.Found.Value.Cmp(l.Cursor.Value) == 0 &&
		len(l.Words) == 0 && !l.Overdrawn
}

func (m *Mend) sound() bool {
	return !slices.ContainsFunc(m.Lanes[:], func(lane LaneMend) bool { return !lane.Sound() })
}

// Sound reports whether there is nothing to repair and nothing to pay in.
func (p *Plan) Sound() bool {
	return p.Minter.sound() && p.Vault.sound() && len(p.ForgedDebts) == 0 && p.Shortfall == 0
}

// Reckon makes the plan. It is worth acting on only if both ends are paused, and both pauses are final.
func Reckon(h *History) *Plan {
	plan := &Plan{Minter: newMend(&h.Deposits), Vault: newMend(&h.Payouts)}
	plan.mendLanes(h, nil)
	debts := weighDebts(&h.Payouts, &plan.Vault, nil)
	if cancelled := debts.cancelled(); len(cancelled) > 0 {
		plan.mendLanes(h, cancelled)
		debts = weighDebts(&h.Payouts, &plan.Vault, cancelled)
	}
	plan.ForgedDebts, plan.StruckDebts = debts.corrections()

	trulyOwed := h.Owed
	for _, forged := range plan.ForgedDebts {
		trulyOwed -= protocol.Amount(forged.Amount.Uint64())
	}
	plan.NeededBacking = h.Supply + plan.Minter.InFlight() + plan.Vault.InFlight()
	plan.Shortfall = max(plan.NeededBacking+trulyOwed, h.Balance) - h.Balance
	return plan
}

func (p *Plan) mendLanes(h *History, cancelled map[*Consumed]bool) {
	for lane := range protocol.Lanes {
		deposits, payouts := newBook(&h.Deposits, lane, nil), newBook(&h.Payouts, lane, cancelled)
		match(deposits, payouts)
		p.Minter.Lanes[lane], p.Vault.Lanes[lane] = deposits.mend(), payouts.mend()
	}
}

func newMend(flow *Flow) Mend {
	epoch := len(flow.Repairs)
	return Mend{Epoch: uint64(epoch), Fresh: epoch > 0 && flow.Repairs[epoch-1].ResumedAt == 0}
}

func (b *book) mend() LaneMend {
	mend := LaneMend{Found: b.Cursor, Unbacked: b.explainUnbacked(), Overdrawn: b.Cursor.Due > uint64(len(b.Sent))}
	reached, marked := b.lastTrueCount(), marksAfter(b.repairs, b.lane)

	// The cursor goes back to the true history, and further if an earlier repair passed over something that is due.
	count := reached
	if first := slices.Index(b.fates, due); first >= 0 {
		count = min(count, uint64(first))
	}
	voids := marks{}
	for number := count + 1; number <= uint64(len(b.Sent)); number++ {
		if b.fates[number-1] != due {
			voids.add(number)
			mend.Voids++
			continue
		}
		mend.InFlight += b.Sent[number-1].Amount
		if number <= reached || marked.has(number) {
			mend.Lost = append(mend.Lost, number)
		}
	}

	value := b.valueOf(func(number uint64) bool { return b.fates[number-1] != due })
	mend.Cursor = bindings.Tally{Count: count, Hash: b.hashAt(count), Value: value}
	mend.Words = b.changedWords(marked, voids, count)
	return mend
}

// lastTrueCount is where the cursor last stood on the source's history.
func (b *book) lastTrueCount() uint64 {
	next := len(b.Consumed) - 1
	for epoch := len(b.repairs); epoch >= 0; epoch-- {
		for ; next >= 0 && b.Consumed[next].Epoch == uint64(epoch); next-- {
			if after := b.Consumed[next].After; b.isTrue(after) {
				return after.Count
			}
		}
		if epoch > 0 {
			if start := position(b.repairs[epoch-1].Cursors[b.lane]); b.isTrue(start) {
				return start.Count
			}
		}
	}
	return 0
}

// changedWords lists the words that differ in a mark beyond count. That includes clearing stale marks,
// which would swallow whatever comes to have their numbers.
func (b *book) changedWords(has, wants marks, count uint64) (words []bindings.IInboxVoidWord) {
	indexes := slices.AppendSeq(slices.Collect(maps.Keys(has)), maps.Keys(wants))
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		differing := new(big.Int).Xor(has.word(index), wants.word(index))
		if differing.Sign() != 0 && index*wordBits+uint64(differing.BitLen()-1) > count {
			words = append(words, bindings.IInboxVoidWord{Lane: uint8(b.lane), Index: index, Bits: wants.word(index)})
		}
	}
	return words
}

func (b *book) explainUnbacked() []Unbacked {
	if len(b.unbacked) == 0 {
		return nil
	}
	copies := map[content]uint64{}
	for _, consumed := range b.unbacked {
		copies[contentOf(consumed.Entry)] = 0
	}
	for i, sent := range b.Sent {
		if number, wanted := copies[contentOf(sent.Entry)]; wanted && number == 0 && b.fates[i] != due {
			copies[contentOf(sent.Entry)] = uint64(i + 1)
		}
	}
	explained := make([]Unbacked, len(b.unbacked))
	for i, consumed := range b.unbacked {
		number := copies[contentOf(consumed.Entry)]
		explained[i] = Unbacked{consumed, number, number != 0 && b.fates[number-1] == forgedRefund, consumed.Epoch < b.closedEpochs}
	}
	return explained
}
