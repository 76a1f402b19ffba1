package repair

import (
	"math/big"
	"slices"

	"trestle.example/trestle/contracts/bindings"
)

// weighed is a Debt, with its payouts judged.
type weighed struct {
	*Debt
	// excess is its forged payouts less what has been voided. It is negative if a repair voided too much.
	excess int64
	backed []*Consumed
}

type weighedDebts []*weighed

func weighDebts(payouts *Flow, vault *Mend, cancelled map[*Consumed]bool) (debts weighedDebts) {
	byDebt := map[*Debt]*weighed{}
	for lane := range payouts.Lanes {
		unbacked := map[*Consumed]bool{}
		for _, payout := range vault.Lanes[lane].Unbacked {
			unbacked[payout.Consumed] = true
		}
		for i := range payouts.Lanes[lane].Consumed {
			payout := &payouts.Lanes[lane].Consumed[i]
			if payout.Debt == nil {
				continue
			}
			debt := byDebt[payout.Debt]
			if debt == nil {
				debt = &weighed{Debt: payout.Debt, excess: -int64(payout.Debt.Struck)}
				byDebt[payout.Debt], debts = debt, append(debts, debt)
			}
			if unbacked[payout] || cancelled[payout] {
				debt.excess += int64(payout.Amount)
			} else {
				debt.backed = append(debt.backed, payout)
			}
		}
	}
	return debts
}

// cancelled picks parked payouts that must count as never made. A debt that was rightly voided can come to
// match a transfer after all, if a reorg then reaches back past the repair, and that transfer is still due.
// The Vault does not record which payouts a voided sum stood for, but any that add up to it leave the creditor whole.
func (debts weighedDebts) cancelled() map[*Consumed]bool {
	cancelled := map[*Consumed]bool{}
	for _, debt := range debts {
		missing := -debt.excess
		for _, payout := range slices.Backward(debt.backed) {
			if int64(payout.Amount) <= missing {
				cancelled[payout], missing = true, missing-int64(payout.Amount)
			}
		}
	}
	return cancelled
}

// corrections lists what is still to be voided, and what was voided and should not have been.
// A forged debt that has been paid is a loss like any other.
func (debts weighedDebts) corrections() (forged, struck []bindings.IVaultDebt) {
	slices.SortStableFunc(debts, func(a, b *weighed) int { return a.Creditor.Cmp(b.Creditor) })
	for _, debt := range debts {
		if debt.excess > 0 && !debt.Paid {
			forged = append(forged, bindings.IVaultDebt{Creditor: debt.Creditor, Amount: big.NewInt(debt.excess)})
		} else if debt.excess < 0 {
			struck = append(struck, bindings.IVaultDebt{Creditor: debt.Creditor, Amount: big.NewInt(-debt.excess)})
		}
	}
	return forged, struck
}
