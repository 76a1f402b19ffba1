package history

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// DebtStart is where the oldest payout of a forged debt was parked.
type DebtStart struct {
	Place
	Parts int // how many parts of the debt have been paid since
}

// debtErrors is by how much the Vault's debts are wrong. Each creditor has one balance, so it is in standing or in missing, and never in both.
//
// SECURITY: a missing sum is only ever restored. To deliver payouts again for it would be a second way to make it good, and
// the ledger does not record which payouts a sum stood for.
type debtErrors struct {
	standing, missing map[common.Address]protocol.Amount // owed but not due, and due but voided
	// repeated is the part of standing that is a second copy of true transfers, and no forgery.
	repeated  map[common.Address]protocol.Amount
	parts     map[common.Address]protocol.Amount // what has been paid of the forged debts that still stand
	inherited map[common.Address]protocol.Amount // what repairs voided of the forged debts that the Vault took over
	since     map[common.Address]DebtStart
	// overVoided is the block of the first repair that voided more than was forged, even if that has been made good.
	overVoided map[common.Address]uint64
	// voided is from where to where each standing debt had stood when a repair voided some of it.
	voided map[common.Address][][2]Place
}

// raise notes a sum that a creditor was given and was not due. It first makes good what is missing.
func (e *debtErrors) raise(creditor common.Address, amount protocol.Amount, at Place, isRepeat bool) {
	if amount -= reduce(e.missing, creditor, amount); amount == 0 {
		return
	}
	if e.standing[creditor] == 0 {
		e.since[creditor], e.parts[creditor] = DebtStart{Place: at}, 0
	}
	if e.standing[creditor] += amount; isRepeat {
		e.repeated[creditor] += amount
	}
}

// lower takes up to an amount off a standing debt, forgeries first, and returns how much it took.
func (e *debtErrors) lower(creditor common.Address, amount protocol.Amount) protocol.Amount {
	amount = reduce(e.standing, creditor, amount)
	e.repeated[creditor] = min(e.repeated[creditor], e.standing[creditor])
	return amount
}

// limit lowers a standing debt to what is owed in all. The rest has left the Vault, and is a loss.
func (e *debtErrors) limit(creditor common.Address, owed protocol.Amount) protocol.Amount {
	return e.lower(creditor, max(e.standing[creditor], owed)-owed)
}

func reduce(sums map[common.Address]protocol.Amount, creditor common.Address, most protocol.Amount) protocol.Amount {
	taken := min(most, sums[creditor])
	if sums[creditor] -= taken; sums[creditor] == 0 {
		delete(sums, creditor)
	}
	return taken
}

// debtStep is a payout that was due to nobody, or a repair.
type debtStep struct {
	Place
	payout   *Consumed
	isRepeat bool
	struck   []bindings.IVaultDebt
}

// debtSteps returns them in order, up to the block head.
func (h *History) debtSteps(payouts *[protocol.Lanes]laneMatcher, head uint64) []debtStep {
	steps := []debtStep{{Place: Place{Block: head, Index: ^uint(0)}}}
	for _, lane := range payouts {
		for _, payout := range lane.unbacked {
			if isRepeat := lane.repeats[payout]; isRepeat || payout.Outcome == protocol.Parked {
				steps = append(steps, debtStep{Place: payout.Place, payout: payout, isRepeat: isRepeat})
			}
		}
	}
	for _, applied := range h.Payouts.Repairs {
		steps = append(steps, debtStep{Place: applied.Place, struck: applied.Struck})
	}
	// SECURITY: what a delivery has parked is in the debt that limits what it has paid, so it must be in the balance first.
	paysOut := func(s debtStep) int {
		if s.payout != nil && s.payout.Outcome != protocol.Parked {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(steps, func(a, b debtStep) int { return cmp.Or(a.Compare(b.Place), paysOut(a)-paysOut(b)) })
	return steps
}

// Creditors lists those whose debts Reconcile may ask about, some more than once. MatchLanes must have been called.
func (h *History) Creditors() (creditors []common.Address) {
	for _, s := range h.steps {
		if s.payout != nil {
			creditors = append(creditors, s.payout.Recipient)
		}
		for _, debt := range s.struck {
			creditors = append(creditors, debt.Creditor)
		}
	}
	return creditors
}

// balanceDebts follows the steps. A forged debt that has been paid counts as an ordinary loss. Payments are looked up only for the
// blocks in which a forged debt stood.
func (h *History) balanceDebts() *debtErrors {
	type sums = map[common.Address]protocol.Amount
	e := &debtErrors{
		standing: sums{}, missing: sums{}, repeated: sums{}, parts: sums{}, inherited: sums{},
		since: map[common.Address]DebtStart{}, overVoided: map[common.Address]uint64{}, voided: map[common.Address][][2]Place{},
	}
	h.paidOff = map[Place]protocol.Amount{}
	var (
		previous Place
		unread   uint64 // the first block whose payments have not been looked up
		payments []DebtChange
		records  = map[common.Address]debtRecord{}
	)
	for _, s := range h.steps {
		if len(e.standing) > 0 && unread <= s.Block {
			payments, unread = slices.AppendSeq(payments, h.Debts.Payments(max(unread, previous.Block), s.Block)), s.Block+1
		}
		for ; len(payments) > 0 && payments[0].Compare(s.Place) < 0; payments = payments[1:] {
			if paid, creditor := payments[0], payments[0].Creditor; paid.Compare(previous) > 0 && e.standing[creditor] > 0 {
				// SECURITY: a part goes to the forged payouts first, so that voiding the rest takes nothing from a true one. It goes to copies last.
				forged := e.lower(creditor, min(paid.Amount, e.standing[creditor]-e.repeated[creditor]))
				h.paidOff[paid.Place] = forged + e.limit(creditor, paid.Remaining)
				e.since[creditor], e.parts[creditor] = DebtStart{e.since[creditor].Place, e.since[creditor].Parts + 1}, e.parts[creditor]+forged
			}
		}
		previous = s.Place

		if payout := s.payout; payout != nil {
			creditor := payout.Recipient
			// A repeat that was paid outright has paid what was truly owed at the time.
			if e.raise(creditor, payout.Amount, s.Place, s.isRepeat); payout.Outcome != protocol.Parked && e.standing[creditor] > 0 {
				if _, isRead := records[creditor]; !isRead {
					records[creditor] = h.debtSince(creditor, s.Place)
				}
				e.limit(creditor, records[creditor].at(s.Place))
			}
		}
		for _, debt := range s.struck {
			h.strike(e, debt, s.Place)
		}
	}
	maps.DeleteFunc(e.since, func(creditor common.Address, _ DebtStart) bool { return e.standing[creditor] == 0 })
	for _, creditor := range slices.SortedFunc(maps.Keys(e.voided), common.Address.Cmp) {
		h.checkPayments(creditor, e.voided[creditor])
	}
	for _, creditor := range slices.SortedFunc(maps.Keys(e.overVoided), common.Address.Cmp) {
		if e.missing[creditor]+e.standing[creditor] > 0 {
			h.Debts.Since(creditor, e.overVoided[creditor]) // This checks the logs that the sum rests on against the creditor's record.
		}
	}
	return e
}

// checkPayments makes sure that no payment was left out while a debt stood that a repair then voided.
//
// SECURITY: no hash covers these logs. Without one, a true debt that was voided would pass for the forged one, which had been paid.
func (h *History) checkPayments(creditor common.Address, stood [][2]Place) {
	for paid := range h.Debts.PaymentsTo(creditor, stood[0][0].Block) {
		_, isKnown := h.paidOff[paid.Place]
		if !isKnown && slices.ContainsFunc(stood, func(s [2]Place) bool { return s[0].Compare(paid.Place) < 0 && paid.Compare(s[1]) < 0 }) {
			h.Debts.Missed(paid)
		}
	}
}

// strike follows one of a repair's debts.
func (h *History) strike(e *debtErrors, debt bindings.IVaultDebt, at Place) {
	if isRestored(debt) {
		e.raise(debt.Creditor, protocol.Amount(-debt.Amount.Int64()), at, true)
		return
	}
	struck, stood := protocol.Amount(debt.Amount.Uint64()), e.standing[debt.Creditor] > 0
	if stood {
		e.voided[debt.Creditor] = append(e.voided[debt.Creditor], [2]Place{e.since[debt.Creditor].Place, at})
	}
	if struck -= e.lower(debt.Creditor, struck); struck == 0 {
		return
	}
	unpaid := h.UnpaidInheritedForgery(debt.Creditor, at)
	if part := min(struck, unpaid-min(unpaid, e.inherited[debt.Creditor])); part > 0 {
		struck, e.inherited[debt.Creditor] = struck-part, e.inherited[debt.Creditor]+part
	}
	if struck == 0 {
		return
	}
	e.overVoided[debt.Creditor] = cmp.Or(e.overVoided[debt.Creditor], at.Block)
	// The true payouts have gone with the forged ones, so the parts that were paid of that debt count for them.
	if stood {
		struck -= min(struck, e.parts[debt.Creditor])
	}
	if struck > 0 {
		e.missing[debt.Creditor] += struck
	}
}

func isRestored(debt bindings.IVaultDebt) bool { return debt.Amount.Sign() < 0 }

// debtRecord is what a creditor is owed now, and the changes that led there. Paid marks all that lowered the debt.
type debtRecord struct {
	owed    protocol.Amount
	changes []DebtChange
}

// debtSince reads a creditor's record back to a place. It is blank if whatever was owed then has been paid, and so cannot be put right.
func (h *History) debtSince(creditor common.Address, from Place) debtRecord {
	record := debtRecord{owed: h.Debts.Owed(creditor)}
	for _, applied := range h.Payouts.Repairs {
		for _, debt := range applied.Struck {
			if debt.Creditor == creditor && applied.Compare(from) > 0 {
				size := protocol.Amount(new(big.Int).Abs(debt.Amount).Uint64())
				record.changes = append(record.changes, DebtChange{Amount: size, Paid: !isRestored(debt), Place: applied.Place})
			}
		}
	}
	if record.owed == 0 && len(record.changes) == 0 {
		return record
	}
	record.changes = append(record.changes, h.Debts.Since(creditor, from.Block)...)
	return record
}

// at returns what was owed just after a place.
func (r debtRecord) at(place Place) protocol.Amount {
	owed := int64(r.owed)
	for _, change := range r.changes {
		switch {
		case change.Compare(place) <= 0:
		case change.Paid:
			owed += int64(change.Amount)
		default:
			owed -= int64(change.Amount)
		}
	}
	return protocol.Amount(max(owed, 0))
}

// UnpaidInheritedForgery returns the forged debt to a creditor that the Vault took over, less what it had paid of that before a place.
//
// SECURITY: a forgery that has been paid must not account for a voided sum, which was then a true debt.
func (h *History) UnpaidInheritedForgery(creditor common.Address, before Place) protocol.Amount {
	forged := h.Debts.InheritedForgery(creditor)
	if forged == 0 {
		return 0
	}
	for change := range h.Debts.PaymentsTo(creditor, 0) {
		if change.Compare(before) > 0 {
			continue
		}
		if forged -= min(forged, change.Amount-h.paidOff[change.Place]); forged == 0 || !change.InPart {
			return 0
		}
	}
	return forged
}

func byCreditor(amounts map[common.Address]protocol.Amount) (debts []bindings.IVaultDebt) {
	for _, creditor := range slices.SortedFunc(maps.Keys(amounts), common.Address.Cmp) {
		debts = append(debts, bindings.IVaultDebt{Creditor: creditor, Amount: big.NewInt(int64(amounts[creditor]))})
	}
	return debts
}
