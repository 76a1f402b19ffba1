// Package repair turns a reconciled history into the calls that put both inboxes back on it. It does no I/O, so
// everyone who reads the same blocks gets the same calls, byte for byte.
package repair

import (
	"math/big"
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/history"
	"trestle.example/trestle/protocol"
)

// These limit the size of one call. A word costs about 25,000 gas and a debt about 33,000, so a full call stays well within
// a transaction's 16,777,216 gas, and within 128 KB.
const (
	wordsPerCall = 300
	debtsPerCall = 150
)

// Plan is a repair of both inboxes.
type Plan struct{ *history.Reconciliation }

// NewPlan makes the plan for a reconciled history. The plan is safe to execute only if both pauses are final.
func NewPlan(r *history.Reconciliation) *Plan { return &Plan{r} }

// Calls returns the repair calls for one ledger's inbox, in the order in which they must run. After some have run,
// a new plan yields exactly the remaining ones, so all of them can be scheduled at once.
//
// An inbox that needs no change still gets one call, unless it has had one of this same plan. A signer that has
// halted waits for a new epoch, and only the Vault's call checks the backing. An end that is waiting or retired
// takes no call.
func (p *Plan) Calls(side protocol.Side) (calls [][]byte) {
	inbox := p.Inbox(side)
	var debts []bindings.IVaultDebt
	if side == protocol.Ashgrove {
		debts = slices.Concat(p.ForgedDebts, p.RestoredDebts)
	}
	if !inbox.InService || inbox.JustRepaired && inbox.Sound() && len(debts) == 0 {
		return nil
	}

	part := bindings.IInboxRepair{Epoch: inbox.Epoch, Basis: p.Basis}
	var words []bindings.IInboxVoidWord
	for lane, planned := range inbox.Lanes {
		part.Found[lane], part.Values[lane] = planned.Found.Hash, planned.Cursor.Value
		part.Cursors[lane] = bindings.Position{Count: planned.Cursor.Count, Hash: planned.Cursor.Hash}
		words = append(words, planned.Words...)
	}
	for last := false; !last; part.Epoch++ {
		part.Voids = take(&words, wordsPerCall)
		struck := take(&debts, debtsPerCall)
		last = len(words) == 0 && len(debts) == 0

		needed := new(big.Int) // Only the last call checks the backing, which falls short until every forged debt is void.
		if last {
			needed.SetUint64(uint64(p.NeededBacking))
		}
		if side == protocol.Brindle {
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
