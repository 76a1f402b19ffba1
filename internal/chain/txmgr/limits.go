package txmgr

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// LoneShare divides max_fee_gwei, to give the highest tip that rests on the word of one node of several.
	LoneShare = 16
	// overbidFactor is how many times the going tip a transaction must offer, for its price not to be why it is left out.
	overbidFactor = 16
)

// ErrLeftOut is why a transaction waits with a fee that is not raised any more.
var ErrLeftOut = errors.New("blocks with room leave the transaction out at many times the going tip, so its fee is not raised: " +
	"the block producer may be throttling large transactions, or the nodes may suggest far less than it asks")

// mostTip returns the highest tip to offer through a ledger's nodes, as they stood at the last head.
//
// SECURITY: a node that is alone can invent a going tip, a full block, a base fee or a refusal. Of those only the tip is paid as offered.
func mostTip(ledger ethrpc.Client, maxFee *big.Int) *big.Int {
	if nodes, isQuorum := ledger.(interface{ IsAlone() bool }); isQuorum && nodes.IsAlone() {
		return new(big.Int).Div(maxFee, big.NewInt(LoneShare))
	}
	return maxFee
}

// isOverbid reports whether a block that left out a transaction shows that a higher tip would not help. A fee buys a place
// ahead of others, and a block with room for it has turned nobody away for their place. See journal/bugs/field-1.md.
func isOverbid(tx *types.Transaction, going *big.Int, block ethrpc.Header) bool {
	enough := new(big.Int).Mul(going, big.NewInt(overbidFactor))
	return !block.IsFull() && block.Gas+tx.Gas() <= block.MaxGas && tx.GasTipCapIntCmp(enough.Add(enough, block.BaseFee)) >= 0
}
