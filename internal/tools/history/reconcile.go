package history

import (
	"maps"
	"math/big"
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// Reconciliation compares the contracts' state with what the History says it should be.
type Reconciliation struct {
	Minter, Vault InboxResult
	Basis         Basis
	// HalfRepaired means that one inbox has just been repaired, and the other has had no call of that plan.
	HalfRepaired bool
	// WrongDebts is sorted by creditor. Restoring the ranges of Restore, and then striking those of Strike, puts them right.
	WrongDebts      []WrongDebt
	Restore, Strike []bridge.Range
	// Doubts are the transfers of which the ledgers cannot tell whether they have been carried out.
	Doubts []Doubt

	// Supply includes forged tokens, which are fungible.
	Supply protocol.Amount
	// SupplyIsUnbooked means that someone other than the bridge has changed the supply.
	SupplyIsUnbooked bool
	// Claims is the supply, all that is due in both directions, and the true debts, at face value.
	Claims protocol.Amount
	// Waiting means that version 1 still has the dollars or the right to mint. The next three are then zero.
	Waiting bool
	// ToBook is what the Escrow must hold and have booked. It is never less than is booked already.
	ToBook protocol.Amount
	// Shortfall is by how much the Escrow's balance is less than that, and Unbooked by how much its books are.
	Shortfall, Unbooked protocol.Amount
}

// InboxResult is the result for one inbox.
type InboxResult struct {
	Lanes [protocol.Lanes]LaneResult
	Epoch uint64
	// JustRepaired means that the inbox has been repaired on this Basis, and has not been resumed since.
	JustRepaired bool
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

	isRepeat bool // It is a true entry that had been settled, and that a repair made due again.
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

// InOrder reports whether every lane and every debt is as it should be.
func (r *Reconciliation) InOrder() bool {
	return r.Minter.Sound() && r.Vault.Sound() && len(r.WrongDebts) == 0
}

// IsBacked reports whether there is nothing to pay in, and nothing to book.
func (r *Reconciliation) IsBacked() bool { return r.Shortfall+r.Unbooked == 0 && !r.SupplyIsUnbooked }

// Reconcile derives the state that the contracts should have.
func Reconcile(h *History) *Reconciliation {
	r := matchLanes(h)
	r.reconcileDebts(h)
	r.reconcileBooks(h.Books)
	return r
}

// matchLanes matches every delivery with its source entry.
func matchLanes(h *History) *Reconciliation {
	basis := h.basis()
	r := &Reconciliation{Minter: newInboxResult(&h.Deposits, basis), Vault: newInboxResult(&h.Payouts, basis), Basis: basis}
	for _, direction := range protocol.Directions {
		other := h.Channel(direction.Reverse())
		r.HalfRepaired = r.HalfRepaired || r.Inbox(direction.Destination()).JustRepaired && other.endOf(basis) == 0
	}
	closures := h.closures()
	for lane := range protocol.Lanes {
		deposits := newLaneMatcher(h, protocol.Deposits, lane)
		payouts := newLaneMatcher(h, protocol.Payouts, lane)
		match(&deposits, &payouts, closures)
		r.Minter.Lanes[lane], r.Vault.Lanes[lane] = deposits.result(), payouts.result()
		r.Doubts = slices.Concat(r.Doubts, deposits.doubts(&h.Payouts, payouts.unbacked), payouts.doubts(&h.Deposits, nil))
	}
	return r
}

func (r *Reconciliation) reconcileBooks(books Books) {
	trulyOwed := books.Owed
	for _, debt := range r.WrongDebts {
		trulyOwed += debt.Missing - debt.NotDue
	}
	r.Supply, r.Claims = books.Supply, books.Supply+r.Minter.InFlight()+r.Vault.InFlight()+trulyOwed
	r.SupplyIsUnbooked = books.Supply != books.BookedSupply && !books.Waiting[protocol.Brindle]
	if r.Waiting = books.Waiting != [2]bool{}; r.Waiting {
		return
	}
	r.ToBook = max(books.Booked, protocol.Amount(books.Ratio.Of(new(big.Int).SetUint64(uint64(r.Claims))).Uint64()))
	r.Shortfall, r.Unbooked = max(r.ToBook, books.Balance)-books.Balance, r.ToBook-books.Booked
}

func newInboxResult(channel *Channel, basis Basis) InboxResult {
	epoch := uint64(len(channel.Repairs))
	justRepaired := epoch > 0 && channel.endOf(basis) == epoch && !channel.Repairs[epoch-1].Resumed
	return InboxResult{Epoch: epoch, JustRepaired: justRepaired}
}

func (m *laneMatcher) result() LaneResult {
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
	return LaneResult{
		Found:    m.Cursor,
		Cursor:   bindings.Tally{Count: count, Hash: m.Prefix(count).Hash, Value: new(big.Int).Sub(m.Outbox.Value, inFlight)},
		Reached:  reached,
		Words:    m.changedWords(marked, marksOf(voids), count),
		Voids:    int(voids.size()),
		InFlight: protocol.Amount(inFlight.Uint64()),
		Unbacked: m.explainUnbacked(),
		Lost:     slices.Collect(m.sent(m.due.within(between(0, reached).plus(marked.numbers())))),
	}
}

// changedWords lists the words in which a mark beyond count differs. This includes clearing stale marks, which would
// otherwise void the future entries that get those numbers.
func (m *laneMatcher) changedWords(has, wants marks, count uint64) (words []bindings.IInboxVoidWord) {
	chunks := slices.AppendSeq(slices.Collect(maps.Keys(has)), maps.Keys(wants))
	slices.Sort(chunks)
	for _, chunk := range slices.Compact(chunks) {
		differing := new(big.Int).Xor(has.word(chunk), wants.word(chunk))
		if differing.Sign() != 0 && chunk*protocol.ChunkSize+uint64(differing.BitLen()) > count {
			words = append(words, bindings.IInboxVoidWord{Lane: uint8(m.lane), Chunk: chunk, Bits: wants.word(chunk)})
		}
	}
	return words
}

// copyReach is how many entries on either side of a delivery's number are searched for its copy. That only helps the reader of
// a report, and in a quiet lane every few entries cost a request.
const copyReach = 64

// explainUnbacked looks for the newest settled copy of each unbacked delivery.
func (m *laneMatcher) explainUnbacked() (explained []Unbacked) {
	if len(m.unbacked) == 0 {
		return nil
	}
	copies, nearby := map[content]uint64{}, slices.Concat(m.forgedRefunds, m.settledByStrays)
	for _, consumed := range m.unbacked {
		number := consumed.After.Count
		copies[consumed.content()] = 0
		nearby = append(nearby, span{number - min(number, copyReach), number + copyReach})
	}
	for sent := range m.sent(join(nearby, 0).within(m.all()).minus(m.due)) {
		if _, wanted := copies[sent.content()]; wanted {
			copies[sent.content()] = sent.After.Count
		}
	}
	for _, consumed := range m.unbacked {
		number := copies[consumed.content()]
		explained = append(explained, Unbacked{consumed, number, m.forgedRefunds.has(number), consumed.Epoch < m.closedEpochs, m.repeats[consumed]})
	}
	return explained
}
