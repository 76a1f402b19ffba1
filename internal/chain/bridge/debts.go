package bridge

import (
	"cmp"
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

func amountOf(value *big.Int) protocol.Amount { return protocol.Amount(value.Uint64()) }

// Range is a part of a creditor's line of debts. IEscrow.sol describes the line.
type Range struct {
	Creditor         common.Address
	Position, Amount protocol.Amount
}

// Pack converts to the contracts' form.
func (r Range) Pack() bindings.IEscrowRange {
	return bindings.IEscrowRange{Creditor: r.Creditor, Position: new(big.Int).SetUint64(uint64(r.Position)), Amount: new(big.Int).SetUint64(uint64(r.Amount))}
}

// DebtKind says what happened to a Range.
type DebtKind uint8

// Each has an event.
const (
	DebtParked DebtKind = iota
	DebtPaid
	DebtStruck
	DebtRestored
)

// Debt is a change in what the Escrow owes one creditor.
type Debt struct {
	Kind DebtKind
	Range
	// Lane and Number identify the payout that was parked.
	Lane   int
	Number uint64
	// Serial is the number of a payment among all, and PreviousPaidAt is the block of the creditor's one before it.
	Serial, PreviousPaidAt uint64
	// NewPosition is where a restored range is owed again.
	NewPosition protocol.Amount
}

// Change returns how much more the creditor is owed.
func (d Debt) Change() int64 {
	if d.Kind == DebtPaid || d.Kind == DebtStruck {
		return -int64(d.Amount)
	}
	return int64(d.Amount)
}

// ParseDebt decodes a Parked, DebtPaid, DebtStruck or DebtRestored event.
func ParseDebt(log *types.Log) (Debt, error) {
	rangeOf := func(creditor common.Address, position, amount *big.Int) Range {
		return Range{creditor, amountOf(position), amountOf(amount)}
	}
	switch {
	case len(log.Topics) == 0 || len(log.Data) == 0:
	case log.Topics[0] == ParkedTopic:
		if e, err := Escrow.UnpackParkedEvent(log); err == nil {
			return Debt{Kind: DebtParked, Range: rangeOf(e.Creditor, e.Position, e.Amount), Lane: int(e.Lane), Number: e.Number}, nil
		}
	case log.Topics[0] == DebtPaidTopic:
		if e, err := Escrow.UnpackDebtPaidEvent(log); err == nil {
			return Debt{Kind: DebtPaid, Range: rangeOf(e.Creditor, e.Position, e.Amount), Serial: e.Serial.Uint64(), PreviousPaidAt: e.PreviousPaidAt}, nil
		}
	case log.Topics[0] == DebtStruckTopic:
		if e, err := Escrow.UnpackDebtStruckEvent(log); err == nil {
			return Debt{Kind: DebtStruck, Range: rangeOf(e.Creditor, e.Position, e.Amount)}, nil
		}
	default:
		if e, err := Escrow.UnpackDebtRestoredEvent(log); err == nil {
			return Debt{Kind: DebtRestored, Range: rangeOf(e.Creditor, e.Position, e.Amount), NewPosition: amountOf(e.NewPosition)}, nil
		}
	}
	return Debt{}, impossible("debt")
}

// Ratio is the share of its face value at which the Escrow pays every claim, once a loss is shared.
type Ratio bindings.IEscrowRatio

// IsShared reports whether a loss has been shared.
func (r Ratio) IsShared() bool { return r.Claims != nil && r.Claims.Sign() > 0 }

// Of returns what is sent for a claim, rounded down.
func (r Ratio) Of(claim *big.Int) *big.Int {
	if !r.IsShared() {
		return claim
	}
	share := new(big.Int).Mul(claim, r.Assets)
	return share.Quo(share, r.Claims)
}

// Fate is what has become of a Range. The three add up to its amount.
type Fate struct{ Paid, Struck, Owed protocol.Amount }

// Fate reads what had become of a range by a block. It follows a restored range to its new place.
func (b Bridge) Fate(ctx context.Context, at common.Hash, debt Range) (Fate, error) {
	fate, err := View(ctx, b.RPC, b.Custodian, at, Escrow.PackFateOf(debt.Pack()), Escrow.UnpackFateOf)
	if err != nil {
		return Fate{}, err
	}
	return Fate{amountOf(fate.Paid), amountOf(fate.Struck), amountOf(fate.Owed)}, nil
}

// Creditor is the Escrow's record of one account.
type Creditor struct {
	Address common.Address
	Owed    protocol.Amount
	// Length is the sum of all that was ever parked or restored. All below Head is paid or struck.
	Length, Head protocol.Amount
	PaidAt       uint64 // the block of the last payment, or zero
}

// Creditor reads the Escrow's record of an account at a block.
func (b Bridge) Creditor(ctx context.Context, at common.Hash, address common.Address) (Creditor, error) {
	line, err := View(ctx, b.RPC, b.Custodian, at, Escrow.PackLineOf(address), Escrow.UnpackLineOf)
	if err != nil {
		return Creditor{}, err
	}
	return Creditor{address, amountOf(line.Owed), amountOf(line.Length), amountOf(line.Head), line.PaidAt}, nil
}

// PaymentsIn reads the DebtPaid logs of a block that has more of them than one reply holds, oldest first. It pages by their
// serial numbers, back from the Escrow's count at a later block.
func (b Bridge) PaymentsIn(ctx context.Context, at common.Hash, block uint64) ([]types.Log, error) {
	count, err := b.DebtPayments(ctx, at)
	if err != nil {
		return nil, err
	}
	return b.PaymentsUpTo(ctx, count, block)
}

// DebtPayments returns how many payments of debts the Escrow had made by a block.
func (b Bridge) DebtPayments(ctx context.Context, at common.Hash) (uint64, error) {
	return View(ctx, b.RPC, b.Custodian, at, Escrow.PackDebtPayments(), Escrow.UnpackDebtPayments)
}

// PaymentsUpTo is PaymentsIn for a caller that has read that count.
func (b Bridge) PaymentsUpTo(ctx context.Context, count, block uint64) (payments []types.Log, _ error) {
	const mostTopics = 1000 // that geth takes
	number := new(big.Int).SetUint64(block)
	for last, size := count, uint64(mostTopics); last > 0; {
		serials := make([]common.Hash, min(size, last))
		for i := range serials {
			serials[i] = topicOf(last - uint64(i))
		}
		logs, err := b.RPC.Logs(ctx, ethereum.FilterQuery{
			Addresses: []common.Address{b.Custodian}, FromBlock: number, ToBlock: number, Topics: [][]common.Hash{{DebtPaidTopic}, nil, serials},
		})
		if err != nil {
			if size = uint64(len(serials)) / 2; size == 0 {
				return nil, err
			}
			continue
		}
		if len(logs) == 0 && len(payments) > 0 { // A block's serials are consecutive.
			break
		}
		payments, last = append(payments, logs...), last-uint64(len(serials))
	}
	slices.SortFunc(payments, func(a, b types.Log) int { return cmp.Compare(a.Index, b.Index) })
	return payments, nil
}
