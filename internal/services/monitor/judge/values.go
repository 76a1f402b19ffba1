package judge

import (
	"math/big"

	"trestle.example/trestle/protocol"
)

// Values are the sums of a prefix of each lane. A nil sum is zero.
type Values [protocol.Lanes]*big.Int

// ValuesOf returns the tallies' sums.
func ValuesOf(tallies [protocol.Lanes]Tally) (values Values) {
	for lane, tally := range tallies {
		values[lane] = tally.Value
	}
	return values
}

// Beyond adds up by how much each lane exceeds the greatest of its bounds.
func (v Values) Beyond(bounds ...Values) *big.Int {
	total := new(big.Int)
	for lane, value := range v {
		greatest := new(big.Int)
		for _, bound := range bounds {
			if bound[lane] != nil && bound[lane].Cmp(greatest) > 0 {
				greatest = bound[lane]
			}
		}
		if value != nil && value.Cmp(greatest) > 0 {
			total.Add(total, value).Sub(total, greatest)
		}
	}
	return total
}
