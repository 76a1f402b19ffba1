package dispatch

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// The orders take up to twice their estimate, and mints come in waves, as the home ledger's blocks make them final.
func TestTheBaseFeeLevelsOffUnderEndlessOrders(t *testing.T) {
	const limit, maxFee, each, wave = 60_000_000, 500, 13_000, 16_000_000
	for _, actual := range []int{each, 22_000, 2 * each} {
		var r ration
		fee, highest, late := 1.0, 0.0, 0
		for block := range uint64(3_600) {
			head := ethrpc.Header{Number: block + 1, MaxGas: limit, BaseFee: big.NewInt(int64(fee * params.GWei))}
			count := r.room(head, maxFee, each, 0)
			r.spend(count, each)
			used := count * actual
			if block%12 < 9 {
				used += wave
			}
			if used = min(used, limit); block >= 1_800 {
				late += used
			}
			fee *= 1 + (float64(used)/(limit/2)-1)/8
			highest = max(highest, fee)
		}
		if mean := late / 1_800; highest > maxFee/4 || mean < 0.49*limit {
			t.Errorf("at %d gas an order, the base fee reached %.0f gwei, and blocks settled at %d gas", actual, highest, mean)
		}
	}
}
