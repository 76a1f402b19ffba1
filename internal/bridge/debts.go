package bridge

import (
	"context"
	"fmt"
	"math/big"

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
		Topics: [][]common.Hash{{DebtPaidTopic}, {common.BytesToHash(creditor.Address[:])}},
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
