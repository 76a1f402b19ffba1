package dispatch

import (
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// Final transfers go first. A queue leaves a third of each block for their deliveries, and more as the base fee climbs towards max_fee_gwei.
// Under a lasting load the fee therefore stops where the blocks are at their target, far below what the coordinators will pay.
const (
	mostShare, leastShare = 2.0 / 3, 1.0 / 64
	// The share falls between these parts of max_fee_gwei. A steeper fall would make the fee swing.
	cheap, dear = 1.0 / 32, 1.0 / 4
	// blocksInFlight bounds what waits in the mempool, where it would go on filling blocks after the share has fallen.
	blocksInFlight = 4
)

var forDeliveries = payments.Reason{
	Code: payment.LedgerBusy, Message: "The ledger is full or its base fee is high, so new payments leave room for the delivery of those that are final.",
}

// shareAt returns the part of a block that one queue may take.
func shareAt(baseFee *big.Int, maxFeeGwei uint64) float64 {
	wei, _ := baseFee.Float64()
	risen := math.Log(wei/params.GWei/float64(maxFeeGwei)/cheap) / math.Log(dear/cheap)
	return mostShare - (mostShare-leastShare)*min(max(risen, 0), 1)
}

// ration is the gas that a queue may still seal. Each block adds to it.
type ration struct {
	gas   float64
	block uint64
}

// room returns how many payments of some gas may be sealed at a head, while some others wait for a block.
func (r *ration) room(head ethrpc.Header, maxFeeGwei, each uint64, flying int) int {
	if head.MaxGas == 0 || head.BaseFee == nil {
		return math.MaxInt
	}
	perBlock := shareAt(head.BaseFee, maxFeeGwei) * float64(head.MaxGas)
	if head.Number > r.block {
		r.gas, r.block = min(r.gas+float64(head.Number-r.block)*perBlock, mostShare*float64(head.MaxGas)), head.Number
	}
	return max(min(int(math.Ceil(r.gas/float64(each))), int(math.Ceil(blocksInFlight*perBlock/float64(each)))-flying), 0)
}

func (r *ration) spend(count int, each uint64) { r.gas = max(r.gas-float64(count)*float64(each), 0) }
