package chain_test

import (
	"math/big"
	"testing"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Each of fourteen transfers fits the room alone, and no delivery has yet left the lane short.
func TestTheRoomIsSharedWithAllThatIsAhead(t *testing.T) {
	const lane, consumed, amount = 2, 5, 100
	var flow chain.Flow
	flow.Source.Outbox[lane].Value = big.NewInt((consumed + 14) * amount)
	flow.Destination.Cursors[lane].Count, flow.Destination.Cursors[lane].Value = consumed, big.NewInt(consumed*amount)
	flow.Destination.Allowance.Room[lane] = 8*amount + amount/2

	reach, err := flow.Reach(lane, func(yield func(protocol.Amount, error) bool) {
		for i := 0; i < 14 && yield(amount, nil); i++ {
		}
	})
	if err != nil || reach != consumed+8 {
		t.Fatalf("the room reaches entry %d, %v; want %d", reach, err, consumed+8)
	}
}
