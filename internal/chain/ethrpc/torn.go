package ethrpc

import (
	"reflect"
	"slices"
)

// While anvil mines a block, it can answer a read at the block before from the new block's state. A monitor that got a
// status from one block and the backing from the next would see a loss. The same read is right once the block is complete.

// maxReads ends the repeats if the answers go on differing, as those of a load balancer can.
const maxReads = 5

// developmentChains are anvil's default chain ID, and the next one for a second ledger.
var developmentChains = []uint64{31_337, 31_338}

// mayTear reports whether a request reads the state at a block of a development chain.
func (n *Node) mayTear(args []any) bool {
	return slices.Contains(developmentChains, n.chainID) && slices.ContainsFunc(args, func(arg any) bool {
		_, is := arg.(blockByHash)
		return is
	})
}

// untilSteady repeats a read until it has the same result twice in a row. A revert is a result.
func untilSteady[T any](read func() (T, error)) (T, error) {
	answer, err := read()
	for reads := 1; reads < maxReads && (err == nil || IsRevert(err)); reads++ {
		last, reverted := answer, err != nil
		if answer, err = read(); reverted == (err != nil) && reflect.DeepEqual(answer, last) {
			break
		}
	}
	return answer, err
}
