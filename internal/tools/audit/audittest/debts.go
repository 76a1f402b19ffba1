package audittest

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// PayDebt pays a creditor all that it is owed, as far as the token, the caps and a pause allow.
func (w *World) PayDebt(creditor common.Address) {
	for err := error(nil); err == nil; {
		err = w.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(creditor))
	}
}

// strikes returns, from the logs alone, every range of a creditor's line that was ever struck, and those that have not been restored.
func (w *World) strikes(creditor common.Address) (ever, standing []bridge.Range) {
	for _, block := range w.Ashgrove.Blocks {
		for _, log := range block.Logs {
			switch debt, err := bridge.ParseDebt(&log); {
			case err != nil || debt.Creditor != creditor:
			case debt.Kind == bridge.DebtStruck:
				ever, standing = append(ever, debt.Range), append(standing, debt.Range)
			case debt.Kind == bridge.DebtRestored:
				standing = slices.DeleteFunc(standing, func(r bridge.Range) bool { return r == debt.Range })
			}
		}
	}
	slices.SortFunc(ever, func(a, b bridge.Range) int { return int(a.Position - b.Position) })
	return ever, standing
}

// Strike has the admin of a paused Vault strike an amount of what a creditor is owed, by hand. It spares the oldest part.
func (w *World) Strike(creditor common.Address, spared, amount protocol.Amount) {
	w.t.Helper()
	line, err := w.End(protocol.Ashgrove).Creditor(w.t.Context(), w.Ashgrove.Tip().Hash, creditor)
	w.Must(err)
	var struck []bindings.IEscrowRange
	gaps, _ := w.strikes(creditor)
	next := line.Head
	for _, gap := range append(gaps, bridge.Range{Position: line.Length}) {
		owed := max(gap.Position, next) - next
		passed := min(spared, owed)
		if taken := min(amount, owed-passed); taken > 0 {
			struck, amount = append(struck, bridge.Range{Creditor: creditor, Position: next + passed, Amount: taken}.Pack()), amount-taken
		}
		next, spared = max(next, gap.Position+gap.Amount), spared-passed
	}
	if amount > 0 {
		w.t.Fatalf("%s is owed %s too little for that", creditor, amount)
	}
	w.Must(w.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(nil, struck)))
}

// Restore is the same for up to an amount of what was struck, newest strike first.
func (w *World) Restore(creditor common.Address, amount protocol.Amount) {
	w.t.Helper()
	line, err := w.End(protocol.Ashgrove).Creditor(w.t.Context(), w.Ashgrove.Tip().Hash, creditor)
	w.Must(err)
	var restored, struck []bindings.IEscrowRange
	var sum protocol.Amount
	_, standing := w.strikes(creditor)
	for _, strike := range slices.Backward(standing) {
		if sum < amount {
			restored, sum = append(restored, strike.Pack()), sum+strike.Amount
		}
	}
	if sum > amount {
		struck = append(struck, bridge.Range{Creditor: creditor, Position: line.Length + amount, Amount: sum - amount}.Pack())
	}
	w.Must(w.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(restored, struck)))
}
