package history

import (
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// payoutID identifies a delivery to the Vault. A repair lets a number be used again, so the epoch is part of it.
type payoutID struct {
	lane          int
	epoch, number uint64
}

// restoration identifies one of a repair's debts.
type restoration struct {
	Place
	index int
}

// DebtStart is where the oldest payout of a forged debt was parked.
type DebtStart struct {
	Place
	Parts int // how many parts of the debt have been paid since
}

// forgedPayouts returns the parked payouts that were due to nobody.
func forgedPayouts(vault *InboxResult) map[payoutID]DebtChange {
	forged := map[payoutID]DebtChange{}
	for lane, result := range vault.Lanes {
		for _, payout := range result.Unbacked {
			if payout.Outcome == protocol.Parked {
				forged[payoutID{lane, payout.Epoch, payout.After.Count}] = DebtChange{Creditor: payout.Recipient, Amount: payout.Amount, Place: payout.Place}
			}
		}
	}
	return forged
}

// balanceDebts follows the forged payouts, and the repairs from an epoch on, up to the block head. It returns the forged
// debts that still stand, what repairs voided of those that the Vault took over, and the sums that they voided beyond the forged ones and have not
// restored. A forged debt that has been paid counts as an ordinary loss. Payments are looked up only for the blocks in which a forged debt stood.
// Unless restoresAll is set, only the restorations in h.byHand count.
func (h *History) balanceDebts(
	forged map[payoutID]DebtChange, epoch, head uint64, restoresAll bool,
) (standing, inherited map[common.Address]protocol.Amount, since map[common.Address]DebtStart, overStruck []DebtChange) {
	type step struct {
		DebtChange
		repair *Repair
	}
	steps := []step{{DebtChange: DebtChange{Place: Place{Block: head, Index: ^uint(0)}}, repair: &Repair{}}}
	for _, payout := range forged {
		steps = append(steps, step{DebtChange: payout})
	}
	for _, applied := range h.Payouts.Repairs[epoch:] {
		steps = append(steps, step{DebtChange{Place: applied.Place}, &applied})
	}
	// A cancelled payout has the place of the repair that voided it, and must come first.
	slices.SortStableFunc(steps, func(a, b step) int { return a.Compare(b.Place) })

	standing, since = map[common.Address]protocol.Amount{}, map[common.Address]DebtStart{}
	inherited, h.paidOff, h.excessive = map[common.Address]protocol.Amount{}, map[Place]protocol.Amount{}, nil
	var (
		previous Place
		unread   uint64 // the first block whose payments have not been looked up
		payments []DebtChange
		setAside = map[common.Address]protocol.Amount{} // of the sums in overStruck, what plans have made good
	)
	for _, s := range steps {
		if len(standing) > 0 && unread <= s.Block {
			payments, unread = slices.AppendSeq(payments, h.Debts.Payments(max(unread, previous.Block), s.Block)), s.Block+1
		}
		for ; len(payments) > 0 && payments[0].Compare(s.Place) < 0; payments = payments[1:] {
			switch paid := payments[0]; {
			case paid.Compare(previous) <= 0:
			case paid.InPart && paid.Amount < standing[paid.Creditor]:
				// SECURITY: a part goes to the forged payouts first, so that voiding the rest takes nothing from a true one.
				standing[paid.Creditor] -= paid.Amount
				h.paidOff[paid.Place] = paid.Amount
				since[paid.Creditor] = DebtStart{since[paid.Creditor].Place, since[paid.Creditor].Parts + 1}
			default:
				h.paidOff[paid.Place] = standing[paid.Creditor]
				delete(standing, paid.Creditor)
			}
		}
		previous = s.Place

		forge := func(creditor common.Address, amount protocol.Amount) {
			if standing[creditor] == 0 {
				since[creditor] = DebtStart{Place: s.Place}
			}
			standing[creditor] += amount
		}
		if s.repair == nil {
			forge(s.Creditor, s.Amount)
			continue
		}
		for i, debt := range s.repair.Struck {
			if id := (restoration{s.Place, i}); isRestored(debt) {
				amount := protocol.Amount(-debt.Amount.Int64())
				if !restoresAll && !slices.Contains(h.byHand, id) {
					setAside[debt.Creditor] += amount
					continue
				}
				open := owedTo(debt.Creditor, overStruck)
				fits := min(amount, open-min(open, setAside[debt.Creditor]))
				if overStruck = restore(overStruck, debt.Creditor, fits); fits < amount {
					forge(debt.Creditor, amount-fits)
					h.excessive = append(h.excessive, id)
				}
				continue
			}
			struck, stood := protocol.Amount(debt.Amount.Uint64()), standing[debt.Creditor]
			if struck < stood {
				standing[debt.Creditor] -= struck
				continue
			}
			delete(standing, debt.Creditor)
			if struck -= stood; struck == 0 {
				continue
			}
			unpaid := h.UnpaidInheritedForgery(debt.Creditor, s.Place)
			if part := min(struck, unpaid-min(unpaid, inherited[debt.Creditor])); part > 0 {
				struck, inherited[debt.Creditor] = struck-part, inherited[debt.Creditor]+part
			}
			if struck > 0 {
				overStruck = append(overStruck, DebtChange{Creditor: debt.Creditor, Amount: struck, Place: s.Place})
			}
		}
		// SECURITY: a plan that moves a cursor back has cancelled payouts for these sums, which may be delivered again at any time.
		if !restoresAll && s.repair.rewinds() {
			for _, debt := range overStruck {
				if h.mayRepeat(s.repair, debt) {
					setAside[debt.Creditor] = max(setAside[debt.Creditor], owedTo(debt.Creditor, overStruck))
				}
			}
		}
	}
	maps.DeleteFunc(since, func(creditor common.Address, _ DebtStart) bool { return standing[creditor] == 0 })
	return standing, inherited, since, overStruck
}

// rewinds reports whether a repair took back a delivery or a void mark.
func (r *Repair) rewinds() bool {
	for lane, cursor := range r.Cursors {
		if was := r.Previous[lane]; cursor.Count < was.Count || was.Value != nil && r.Values[lane].Cmp(was.Value) < 0 {
			return true
		}
	}
	return false
}

// mayRepeat reports whether a repair can have made one of the payouts behind a voided sum due again.
//
// SECURITY: a repair that takes back a forgery, or somebody else's payout, does not make the sum good. Its restoration is a true debt.
func (h *History) mayRepeat(r *Repair, voided DebtChange) bool {
	before := uint64(slices.IndexFunc(h.Payouts.Repairs, func(other Repair) bool { return other.Place == r.Place }))
	var reopens [protocol.Lanes]bool
	for lane := range reopens {
		was, is := h.Payouts.settledBy(lane, before), h.Payouts.settledBy(lane, before+1)
		reopens[lane] = len(was.minus(is)) > 0
		if record := &h.Payouts.Lanes[lane]; record.isTrue(position(r.Previous[lane])) {
			for sent := range record.sent(was.plus(between(0, r.Previous[lane].Count)).minus(is).within(record.all())) {
				if sent.Recipient == voided.Creditor {
					return true
				}
			}
		}
	}
	// Where the cursor had left the source's history, the entries do not show what was taken back.
	for change := range h.Debts.Before(voided.Creditor, voided.Block) {
		switch lane := change.Lane; {
		case change.Compare(voided.Place) > 0:
		case change.Paid && !change.InPart:
			return false
		case !change.Paid && (reopens[lane] || change.Number > r.Cursors[lane].Count) && !h.Payouts.Lanes[lane].isTrue(position(r.Previous[lane])):
			return true
		}
	}
	return false
}

func isRestored(debt bindings.IVaultDebt) bool { return debt.Amount.Sign() < 0 }

// restore takes a restored sum off those that were wrongly voided, and returns what is left of each. A plan restores one
// whole sum at a time, so that the others keep the payouts that were cancelled for them.
func restore(overStruck []DebtChange, creditor common.Address, amount protocol.Amount) []DebtChange {
	if i := slices.IndexFunc(overStruck, func(c DebtChange) bool { return c.Creditor == creditor && c.Amount == amount }); i >= 0 {
		return slices.Delete(overStruck, i, i+1)
	}
	for i := range slices.Backward(overStruck) {
		if overStruck[i].Creditor == creditor {
			part := min(amount, overStruck[i].Amount)
			overStruck[i].Amount, amount = overStruck[i].Amount-part, amount-part
		}
	}
	return slices.DeleteFunc(overStruck, func(c DebtChange) bool { return c.Amount == 0 })
}

func owedTo(creditor common.Address, debts []DebtChange) (sum protocol.Amount) {
	for _, debt := range debts {
		if debt.Creditor == creditor {
			sum += debt.Amount
		}
	}
	return sum
}

// UnpaidInheritedForgery returns the forged debt to a creditor that the Vault took over, less what it had paid of that before a place.
//
// SECURITY: a forgery that has been paid must not account for a voided sum, which was then a true debt.
func (h *History) UnpaidInheritedForgery(creditor common.Address, before Place) protocol.Amount {
	forged := h.Debts.InheritedForgery(creditor)
	if forged == 0 {
		return 0
	}
	for change := range h.Debts.Before(creditor, before.Block) {
		if !change.Paid || change.Compare(before) > 0 {
			continue
		}
		if forged -= min(forged, change.Amount-h.paidOff[change.Place]); forged == 0 || !change.InPart {
			return 0
		}
	}
	return forged
}

// cancel selects parked payouts that must count as never made. After a debt was correctly voided, a reorg can give the
// source a matching transfer, and that transfer is still due. The Vault does not record which payouts a voided sum stood
// for, but any that add up to it leave the creditor with the right amount. Each is given the place of that repair, so that no
// earlier payment is counted against it. If none add up to it, the plan restores the sum itself.
func (h *History) cancel(overStruck []DebtChange, forged map[payoutID]DebtChange) map[payoutID]DebtChange {
	cancelled := map[payoutID]DebtChange{}
	for _, missing := range overStruck {
		var newest, chosen []parkedPayout
		left := missing.Amount
		for change := range h.Debts.Before(missing.Creditor, missing.Block) {
			if change.Compare(missing.Place) > 0 {
				continue
			}
			epoch, _ := slices.BinarySearchFunc(h.Payouts.Repairs, change.Place, func(r Repair, p Place) int { return r.Compare(p) })
			id := payoutID{change.Lane, uint64(epoch), change.Number}
			if payout := (parkedPayout{id, change.Amount}); !change.Paid && change.Amount <= missing.Amount && forged[id].Amount == 0 && cancelled[id].Amount == 0 {
				if len(newest) < mostPayouts {
					newest = append(newest, payout)
				}
				if change.Amount <= left {
					chosen, left = append(chosen, payout), left-change.Amount
				}
			}
			if change.Paid && !change.InPart || left == 0 {
				break
			}
		}
		if left > 0 {
			chosen = addingUpTo(missing.Amount, newest)
		}
		for _, payout := range chosen {
			cancelled[payout.id] = DebtChange{Creditor: missing.Creditor, Amount: payout.amount, Place: missing.Place}
		}
		if len(cancelled) > 0 && len(h.byHand) > 0 { // That can make a restoration too large, and so change the later sums.
			break
		}
	}
	return cancelled
}

type parkedPayout struct {
	id     payoutID
	amount protocol.Amount
}

// These limit the search for payouts that add up to a sum, which is exhaustive among sixteen.
const (
	mostPayouts = 1 << 10
	mostSums    = 1 << 16
)

// addingUpTo returns some of the payouts that are worth exactly a total, or nil.
func addingUpTo(total protocol.Amount, payouts []parkedPayout) (chosen []parkedPayout) {
	sums, reachedBy := []protocol.Amount{0}, map[protocol.Amount]parkedPayout{}
	for _, payout := range payouts {
		for _, earlier := range sums {
			if sum := earlier + payout.amount; reachedBy[sum].amount == 0 && (sum == total || sum < total && len(sums) < mostSums) {
				sums, reachedBy[sum] = append(sums, sum), payout
			}
		}
	}
	for left := total; reachedBy[left].amount > 0; left -= reachedBy[left].amount {
		chosen = append(chosen, reachedBy[left])
	}
	return chosen
}

func byCreditor(amounts map[common.Address]protocol.Amount) (debts []bindings.IVaultDebt) {
	for _, creditor := range slices.SortedFunc(maps.Keys(amounts), common.Address.Cmp) {
		debts = append(debts, bindings.IVaultDebt{Creditor: creditor, Amount: big.NewInt(int64(amounts[creditor]))})
	}
	return debts
}
