package coordinator

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

// A block takes a transaction only if its whole gas limit fits beside the gas that is used so far. So batches are cut to
// the room that those ahead will leave. journal/filling-blocks.md has the options.

// tailParts says how small a part of a block is worth a batch.
const tailParts = 8

// likelyUse returns how much of its bound a batch will use. Mints are priced by simulation, and keep their whole bound so
// that a block has a little left for others. Payouts to holders use up to two fifths.
func (l limits) likelyUse(cost uint64) uint64 {
	if l.side == protocol.Brindle {
		return cost
	}
	return cost / 5 * 2
}

// pack returns the gas that is spoken for in the block which takes a batch, given that of the block in which those ahead end.
func (l limits) pack(inBlock, cost uint64) uint64 {
	if inBlock+cost > l.blockGas {
		inBlock = 0
	}
	return inBlock + l.likelyUse(cost)
}

// room returns the most gas that the next batch should ask for. That is the rest of a block, unless such a batch would be
// mostly proof, and then it opens the next block.
func (l limits) room(f forecast, checkpointSize uint64) uint64 {
	const proofGas = foldReleaseGas + rowGas + (protocol.ReleaseSize+common.AddressLength)*params.TxDataNonZeroGasEIP2028
	overhead := l.fixedGas + l.extraFixed + checkpointSize*proofGas
	if part := max(l.blockGas/tailParts, 3*overhead); l.side == protocol.Ashgrove && 2*part <= l.blockGas {
		// Nothing says where payouts will end a large block, so all that might do so are small.
		return max(l.blockGas-min(l.likelyUse(f.gasAhead), l.blockGas), part)
	}
	if left := l.blockGas - min(f.gasInBlock, l.blockGas); left >= max(l.blockGas/tailParts, overhead/2*3) {
		return left
	}
	return l.blockGas
}
