package sim

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/params"
)

// habits are the ways in which a real chain or its nodes differ from the plain ledger. Each is off at zero.
type habits struct {
	// isArbitrum gives contracts the parent chain's block.number, and the ledger's own through ArbSys.
	isArbitrum bool
	// blocksPerTick are made in each second, and share their timestamp.
	blocksPerTick int
	skipsEmpty    bool    // it makes no empty blocks
	missesSlots   float64 // the chance of each

	// gasPerByte is charged for a service's calldata before the call runs, as on Arbitrum.
	gasPerByte uint64
	// weiPerByte must be in a sender's balance beside the gas, as on an OP chain. Every balance counts as funds, if set.
	weiPerByte, funds float64
	gasLimit          uint64 // the most that the mempool takes
	freeGas           uint64 // what others leave of each block, whatever a service offers
	// blockGas limits a block. It takes a service's transaction only if the gas limit of that fits beside the gas used so far.
	blockGas uint64
	// showsTips means that nodes know what tip a block wants.
	showsTips bool
	// repriced excuses batches that run out of gas, and those above max_tx_gas.
	repriced bool
}

// refusal is a node's answer to a transaction that its habits do not allow.
func (l *ledger) refusal(tx *transaction) error {
	h := l.habits
	cost := float64(tx.gas) * float64(tx.feeCap)
	switch {
	case tx.gas > params.MaxTxGas && !h.isArbitrum && l.evm.Rules.AmsterdamTime == nil:
		return errors.New("transaction gas limit too high")
	case h.gasLimit > 0 && tx.gas > h.gasLimit:
		return errors.New("exceeds block gas limit")
	case h.funds > 0 && cost+h.weiPerByte*float64(len(tx.data)) > h.funds:
		return errors.New("insufficient funds for gas * price + value")
	case h.gasPerByte > 0 && tx.gas < 21_000+(h.gasPerByte+40)*uint64(len(tx.data)):
		return errors.New("intrinsic gas too low")
	}
	return nil
}

// produce makes the blocks of one slot.
func (l *ledger) produce() {
	for range max(l.blocksPerTick, 1) {
		isWanted := !l.skipsEmpty || slices.ContainsFunc(l.pool, func(tx *transaction) bool {
			return !tx.signed || tx.nonce == l.head().state.GetNonce(tx.from)
		})
		if isWanted && (l.missesSlots == 0 || !l.w.chance(l.missesSlots)) {
			l.mine()
		}
	}
}
