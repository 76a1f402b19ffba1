// Package repair turns a reconciled history into the calls that put both ledgers' contracts back on it. It does no I/O, so
// everyone who reads the same blocks gets the same calls, byte for byte.
package repair

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/protocol"
)

// These limit the size of one command. A word costs about 25,000 gas and a range about 80,000, so a full command stays well
// within a transaction's 16,777,216 gas, and within 128 KB.
const (
	wordsPerCommand  = 210
	rangesPerCommand = 90
)

// Call is one call of the admin.
type Call struct {
	To         common.Address
	Data       []byte
	Timelocked bool
	Summary    string
}

// Command is calls that must be made in one transaction, in this order.
//
// SECURITY: only the inbox's repair notices that a plan is stale, and only the refill that the backing is missing.
type Command []Call

// Plan is a repair of both ledgers.
type Plan struct {
	*history.Reconciliation
	// LeaveShort leaves out the refill, so that the plan runs without its backing. That is for a loss which a wind-down will share.
	LeaveShort bool

	deployment protocol.Deployment
}

// NewPlan makes the plan for a reconciled history. The plan is safe to execute only if both pauses are final.
func NewPlan(r *history.Reconciliation, deployment protocol.Deployment) *Plan {
	return &Plan{Reconciliation: r, deployment: deployment}
}

// Commands returns one ledger's commands, in the order in which they must run. All but a very large plan has one. After some have
// run, a new plan yields the remaining ones, so all of them can be scheduled at once.
//
// An inbox that needs no change is still repaired, unless it has been by this same plan, because a signer that has halted waits
// for a new epoch.
func (p *Plan) Commands(side protocol.Side) []Command {
	commands, custodian := p.repairs(side), p.deployment.End(side).Custodian
	var books Call
	switch {
	case side == protocol.Brindle && p.SupplyIsUnbooked:
		books = Call{custodian, bridge.Mint.PackRebook(bigOf(p.Supply)), true, fmt.Sprintf("book a supply of %s", p.Supply)}
	case side == protocol.Ashgrove && !p.LeaveShort && !p.Waiting && (len(commands) > 0 || p.Unbooked > 0):
		books = Call{custodian, bridge.Escrow.PackRefill(bigOf(p.ToBook)), false, fmt.Sprintf("book a balance of %s", p.ToBook)}
	default:
		return commands
	}
	if len(commands) == 0 {
		return []Command{{books}}
	}
	commands[len(commands)-1] = append(commands[len(commands)-1], books)
	return commands
}

// repairs returns the commands that put one inbox right, and on Ashgrove the debts.
func (p *Plan) repairs(side protocol.Side) (commands []Command) {
	inbox, end := p.Inbox(side), p.deployment.End(side)
	var restore, strike []bridge.Range
	if side == protocol.Ashgrove {
		restore, strike = p.Restore, p.Strike
	}
	if inbox.JustRepaired && inbox.Sound() && len(restore)+len(strike) == 0 {
		return nil
	}

	part := bindings.IInboxRepair{Epoch: inbox.Epoch, Basis: p.Basis}
	var words []bindings.IInboxVoidWord
	for lane, planned := range inbox.Lanes {
		part.Found[lane], part.Values[lane] = planned.Found.Hash, planned.Cursor.Value
		part.Cursors[lane] = bindings.Position{Count: planned.Cursor.Count, Hash: planned.Cursor.Hash}
		words = append(words, planned.Words...)
	}
	for ; len(commands) == 0 || len(words)+len(restore)+len(strike) > 0; part.Epoch++ {
		var command Command
		restored := pack(take(&restore, rangesPerCommand))
		if struck := pack(take(&strike, rangesPerCommand-len(restored))); len(restored)+len(struck) > 0 {
			summary := fmt.Sprintf("correct the debts, restoring %d ranges and striking %d", len(restored), len(struck))
			command = append(command, Call{end.Custodian, bridge.Escrow.PackCorrectDebts(restored, struck), true, summary})
		}
		part.Voids = take(&words, wordsPerCommand)
		commands = append(commands, append(command, Call{end.Inbox, bridge.Inbox.PackRepair(part), true, fmt.Sprintf("repair, ending epoch %d", part.Epoch)}))
		for lane, cursor := range part.Cursors {
			part.Found[lane] = cursor.Hash
		}
	}
	return commands
}

func pack(ranges []bridge.Range) (packed []bindings.IEscrowRange) {
	for _, r := range ranges {
		packed = append(packed, r.Pack())
	}
	return packed
}

func bigOf(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }

func take[T any](from *[]T, most int) (taken []T) {
	count := min(most, len(*from))
	taken, *from = (*from)[:count], (*from)[count:]
	return taken
}
