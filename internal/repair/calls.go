package repair

import (
	"math/big"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// What one call holds at most. A word costs about 25,000 gas and a debt about 10,000, so a full call
// stays well within a transaction's 16,777,216 gas, and within 128 KB.
const (
	wordsPerCall = 400
	debtsPerCall = 250
)

// Calls encodes a direction's part of the plan as calls of its inbox's repair, to be run in order.
// After some have run, a new plan gives exactly the rest, so all can be scheduled at once.
//
// An inbox with nothing to mend still gets one call, unless it has had one during this pause: a signer that
// halted waits for a new epoch, and only the Vault's call checks the backing.
func (p *Plan) Calls(direction protocol.Direction) (calls [][]byte) {
	mend := p.Mend(direction)
	var debts []bindings.IVaultDebt
	if direction == protocol.Payouts {
		debts = p.ForgedDebts
	}
	if mend.Fresh && mend.sound() && len(debts) == 0 {
		return nil
	}

	part := bindings.IInboxRepair{Epoch: mend.Epoch}
	var words []bindings.IInboxVoidWord
	for lane, planned := range mend.Lanes {
		part.Found[lane], part.Cursors[lane] = planned.Found.Hash, planned.Cursor
		words = append(words, planned.Words...)
	}
	for last := false; !last; part.Epoch++ {
		part.Voids = take(&words, wordsPerCall)
		struck := take(&debts, debtsPerCall)
		last = len(words) == 0 && len(debts) == 0

		needed := new(big.Int) // It cannot be met until every forged debt is gone.
		if last {
			needed.SetUint64(uint64(p.NeededBacking))
		}
		if direction == protocol.Deposits {
			calls = append(calls, bindings.NewMinter().PackRepair(part))
		} else {
			calls = append(calls, bindings.NewVault().PackRepair(part, struck, needed))
		}
		for lane, cursor := range part.Cursors {
			part.Found[lane] = cursor.Hash
		}
	}
	return calls
}

func take[T any](from *[]T, most int) (taken []T) {
	count := min(most, len(*from))
	taken, *from = (*from)[:count], (*from)[count:]
	return taken
}
