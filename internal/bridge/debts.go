package bridge

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/protocol"
)

// Creditor is the Vault's record of one account, which carries over to a successor.
type Creditor struct {
	Address common.Address
	Owed    protocol.Amount
	// Payments is how many times the debt has been paid, and PaidAt is the block of the last time.
	Payments, PaidAt uint64
}

// Creditor reads the Vault's record of an account at a block.
func (b Bridge) Creditor(ctx context.Context, at common.Hash, address common.Address) (Creditor, error) {
	debt, err := View(ctx, b.RPC, b.Bridge, at, Endpoint.PackDebtOf(address), Endpoint.UnpackDebtOf)
	if err != nil {
		return Creditor{}, err
	}
	return Creditor{address, protocol.Amount(debt.Amount.Uint64()), debt.Payments.Uint64(), debt.PaidAt}, nil
}

// LastPayment returns the DebtPaid log of a creditor's last payment, which this Vault must have made.
func (b Bridge) LastPayment(ctx context.Context, creditor Creditor) (types.Log, error) {
	block := new(big.Int).SetUint64(creditor.PaidAt)
	logs, err := b.RPC.Logs(ctx, ethereum.FilterQuery{
		Addresses: []common.Address{b.Bridge}, FromBlock: block, ToBlock: block,
		Topics: [][]common.Hash{{DebtPaidTopic}, {common.BytesToHash(creditor.Address[:])}, {numberTopic(creditor.Payments)}},
	})
	if err != nil {
		return types.Log{}, err
	}
	for _, log := range logs {
		if debt, err := ParseDebt(&log); err == nil && debt.Payment == creditor.Payments {
			return log, nil
		}
	}
	return types.Log{}, fmt.Errorf("%w: block %d lacks a payment to %s", ErrBadLogs, creditor.PaidAt, creditor.Address)
}

func numberTopic(number uint64) common.Hash { return common.BigToHash(new(big.Int).SetUint64(number)) }

// PaymentsIn reads the DebtPaid logs of a block that has more of them than one reply holds, oldest first. It pages by their
// serial numbers, back from the Vault's count at a later block.
func (b Bridge) PaymentsIn(ctx context.Context, at common.Hash, block uint64) ([]types.Log, error) {
	count, err := b.DebtPayments(ctx, at)
	if err != nil {
		return nil, err
	}
	return b.PaymentsUpTo(ctx, count.Uint64(), block)
}

// DebtPayments returns how many payments of debts the Vault had made by a block.
func (b Bridge) DebtPayments(ctx context.Context, at common.Hash) (*big.Int, error) {
	return View(ctx, b.RPC, b.Bridge, at, Endpoint.PackDebtPayments(), Endpoint.UnpackDebtPayments)
}

// PaymentsUpTo is PaymentsIn for a caller that has read that count.
func (b Bridge) PaymentsUpTo(ctx context.Context, count, block uint64) (payments []types.Log, _ error) {
	const mostTopics = 1000 // that geth takes
	number := new(big.Int).SetUint64(block)
	for last, size := count, uint64(mostTopics); last > 0; {
		serials := make([]common.Hash, min(size, last))
		for i := range serials {
			serials[i] = numberTopic(last - uint64(i))
		}
		logs, err := b.RPC.Logs(ctx, ethereum.FilterQuery{
			Addresses: []common.Address{b.Bridge}, FromBlock: number, ToBlock: number, Topics: [][]common.Hash{{DebtPaidTopic}, nil, nil, serials},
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
