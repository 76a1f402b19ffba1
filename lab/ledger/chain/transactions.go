package chain

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
)

// Check applies the rules that do not depend on the sender's account.
func (c *Chain) Check(tx *types.Transaction) error {
	if !tx.Protected() {
		return errors.New("only replay-protected (EIP-155) transactions allowed over RPC")
	}
	// Under Amsterdam the limit is on execution gas, and a transaction may bring more to pay for new state.
	if tx.Gas() > c.cfg.MaxTxGas && tx.Gas() <= c.Head().GasLimit && !c.isAmsterdam(c.Head()) {
		return fmt.Errorf("%w (cap: %d, tx: %d)", core.ErrGasLimitTooHigh, c.cfg.MaxTxGas, tx.Gas())
	}
	return txpool.ValidateTransaction(tx, c.Head(), c.signer, &txpool.ValidationOptions{
		Config:  c.blocks.Config(),
		Accept:  1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType,
		MaxSize: c.cfg.MaxTxBytes,
		MinTip:  new(big.Int),
	})
}

// CheckFee refuses a transaction that could not pay for the next block.
func (c *Chain) CheckFee(tx *types.Transaction) error {
	if baseFee := eip1559.CalcBaseFee(c.blocks.Config(), c.Head()); tx.GasFeeCapIntCmp(baseFee) < 0 {
		return fmt.Errorf("%w: maxFeePerGas: %s, baseFee: %s", core.ErrFeeCapTooLow, tx.GasFeeCap(), baseFee)
	}
	return nil
}

// Account returns an account's next nonce and balance at the head.
func (c *Chain) Account(address common.Address) (uint64, *big.Int, error) {
	world, err := c.states.View(c.Head().Root)
	if err != nil {
		return 0, nil, err
	}
	nonce, balance := world.GetNonce(address), world.GetBalance(address)
	return nonce, balance.ToBig(), world.Error()
}

// Included reports whether the transaction is in the chain.
func (c *Chain) Included(tx common.Hash) bool {
	return rawdb.ReadTxLookupEntry(c.eth.ChainDb(), tx) != nil
}

// RecoverSenders starts working out the senders of the blocks' transactions, on all cores.
func (c *Chain) RecoverSenders(blocks []*types.Block) {
	core.SenderCacher().RecoverFromBlocks(c.signer, blocks)
}
