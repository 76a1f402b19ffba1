package history

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// Correction is a change that the admin made to the Escrow's books.
type Correction struct {
	Place
	// Debts are the ranges that correctDebts restored and struck, in that order.
	Debts []bridge.Debt
	// Books means that it was a refill or a shared loss, which closes the books on all that was lost before it.
	Books bool
	Ratio bridge.Ratio // if it was a shared loss
}

// WrongDebt is by how much the Escrow's debt to one creditor is wrong.
type WrongDebt struct {
	Creditor common.Address
	// NotDue is owed for payouts that were not due, and Missing was struck although it was.
	NotDue, Missing protocol.Amount
}

// line is all that has ever been irregular about one creditor's debts. It holds positions as numbers: a range's
// millionths are those above its position, up to and including its end.
type line struct {
	unbacked []Unbacked   // the payouts that were parked or repeated
	changes  []placedDebt // the strikes and restorations, oldest first
}

type placedDebt struct {
	bridge.Debt
	Place
}

func spanOf(position, amount protocol.Amount) span {
	return span{uint64(position), uint64(position + amount)}
}

func rangeOf(creditor common.Address, s span) bridge.Range {
	return bridge.Range{Creditor: creditor, Position: protocol.Amount(s.after), Amount: protocol.Amount(s.last - s.after)}
}

// Payee returns whom the Escrow pays or owes for an entry, unless that goes to the Forwarder.
func Payee(e protocol.Entry) common.Address {
	if e.Kind == protocol.OnwardBurn {
		return e.RefundTo()
	}
	return e.Recipient
}

// reconcileDebts finds the ranges to restore and to strike.
func (r *Reconciliation) reconcileDebts(h *History) {
	lines := map[common.Address]*line{}
	lineOf := func(creditor common.Address) *line {
		if lines[creditor] == nil {
			lines[creditor] = new(line)
		}
		return lines[creditor]
	}
	for _, lane := range r.Vault.Lanes {
		for _, payout := range lane.Unbacked {
			// What went to the Forwarder is nobody's payment on Ashgrove.
			if payout.Outcome == protocol.Parked || payout.isRepeat && payout.Parcel == nil {
				l := lineOf(Payee(payout.Entry))
				l.unbacked = append(l.unbacked, payout)
			}
		}
	}
	var bookings []Place
	for _, correction := range h.Corrections {
		if correction.Books {
			bookings = append(bookings, correction.Place)
		}
		for _, debt := range correction.Debts {
			l := lineOf(debt.Creditor)
			l.changes = append(l.changes, placedDebt{debt, correction.Place})
		}
	}
	for _, record := range h.Creditors(slices.SortedFunc(maps.Keys(lines), common.Address.Cmp)) {
		r.correct(lines[record.Address], record, bookings)
	}
}

// correct compares what is struck of one line with what should be. A forged debt that has been paid is an ordinary loss.
func (r *Reconciliation) correct(l *line, record bridge.Creditor, bookings []Place) {
	standing, everStruck := l.strikes()
	struck, owed := join(standing, 0), between(uint64(record.Head), uint64(record.Length)).minus(everStruck)
	unpaid, forged := struck.plus(owed), l.positions(false)

	// A payout that was repeated and paid counts as a payment of its recipient's other debts, oldest first.
	copies := l.positions(true).within(unpaid)
	wanted, overpaid := forged.within(unpaid).plus(copies), max(l.repeated(forged, bookings), copies.size())-copies.size()
	for _, others := range []numbers{struck, owed} {
		covered := others.minus(wanted).first(overpaid)
		wanted, overpaid = wanted.plus(covered), overpaid-covered.size()
	}

	// Only a whole strike can be restored. What was right of it is struck again, at its new place at the end of the line.
	toStrike, end := wanted.minus(struck), uint64(record.Length)
	wrong := WrongDebt{record.Address, protocol.Amount(toStrike.size()), protocol.Amount(struck.minus(wanted).size())}
	for _, s := range standing {
		if right := wanted.moved(s, end); right.size() < s.last-s.after {
			r.Restore, toStrike, end = append(r.Restore, rangeOf(record.Address, s)), append(toStrike, right...), end+s.last-s.after
		}
	}
	for _, s := range join(toStrike, 0) {
		r.Strike = append(r.Strike, rangeOf(record.Address, s))
	}
	if wrong.NotDue+wrong.Missing > 0 {
		r.WrongDebts = append(r.WrongDebts, wrong)
	}
}

// strikes returns those that have not been restored, in the order of the line, and every position that was ever struck.
func (l *line) strikes() (standing []span, ever numbers) {
	var all []span
	stands := map[span]bool{}
	for _, change := range l.changes {
		s := spanOf(change.Position, change.Amount)
		all, stands[s] = append(all, s), change.Kind == bridge.DebtStruck
	}
	maps.DeleteFunc(stands, func(_ span, isStanding bool) bool { return !isStanding })
	return slices.SortedFunc(maps.Keys(stands), span.compare), join(all, 0)
}

// positions returns every place that the repeats, or else the forgeries, have had in the line.
func (l *line) positions(ofRepeats bool) numbers {
	var parked []span
	for _, payout := range l.unbacked {
		if payout.Outcome == protocol.Parked && payout.isRepeat == ofRepeats {
			parked = append(parked, spanOf(payout.Position, payout.Amount))
		}
	}
	set := join(parked, 0)
	for _, change := range l.changes {
		if change.Kind == bridge.DebtRestored {
			set = set.plus(set.moved(spanOf(change.Position, change.Amount), uint64(change.NewPosition)))
		}
	}
	return set
}

// repeated returns how much should be struck for the repeats, paid or not.
//
// SECURITY: what had not been struck when the books were closed has been made good, perhaps by the creditor. So it is never
// taken out of a later debt.
func (l *line) repeated(forged numbers, bookings []Place) uint64 {
	balanceAt := func(at Place) (repeats, struck int64) {
		for _, payout := range l.unbacked {
			if payout.isRepeat && payout.Compare(at) < 0 {
				repeats += int64(payout.Amount)
			}
		}
		for _, change := range l.changes {
			size := int64(change.Amount) - int64(forged.moved(spanOf(change.Position, change.Amount), 0).size())
			if change.Kind == bridge.DebtRestored {
				size = -size
			}
			if change.Compare(at) < 0 {
				struck += size
			}
		}
		return repeats, struck
	}
	var closed int64
	for _, at := range bookings {
		repeats, struck := balanceAt(at)
		closed = max(closed, repeats-struck)
	}
	repeats, _ := balanceAt(Place{Block: ^uint64(0)})
	return uint64(repeats - closed)
}
