package feed

import (
	"testing"

	"trestle.example/trestle/protocol"
)

// A signer that restarts during its halt gives no head until the repair, and must not withhold every status for so long.
func TestOnlyAHaltedSignerCountsWithoutAHead(t *testing.T) {
	t.Parallel()
	for state, want := range map[protocol.SignerState]bool{protocol.Halted: true, protocol.Abstaining: false} {
		h := Heads{need: witnesses}
		h.numbers[protocol.Brindle] = []uint64{100, 100, headOf(protocol.Page{State: state})}
		if h.Allow(protocol.Brindle, 99) || h.Allow(protocol.Brindle, 100) != want {
			t.Errorf("beside a signer that is %v, block 99 is allowed, or block 100 is not %t", state, want)
		}
	}
}
