package sim

import (
	"fmt"
	"testing"

	"trestle.example/trestle/protocol"
)

// Only three signers and the standby are left, and one signer looks at the ledger some seconds after a repair is final.
// The oracle allows 30 s beside those, and the first releases need 26 at most: the patience, and two blocks.
func TestAStandbyReleasesInTimeAfterASignerIsLateForAnEpoch(t *testing.T) {
	t.Parallel()
	for _, delay := range []int{0, 5, 10, 11, 12, 23} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			shallow := func(_ protocol.Side, terms *terms) { terms.depths = [3]uint64{2, 3, 4} }
			onStage(t, protocol.Ashgrove, shallow, func(s *stage) {
				s.coordinators[0].gone, s.signers[3].gone, s.signers[4].gone = true, true, true
				s.actors = append(s.actors, func() { s.govern(s.other()) })
				for s.wishes[protocol.Ashgrove].epoch, s.wishes[protocol.Brindle].epoch = 1, 1; s.status().Epoch == 0; {
					s.tick()
				}
				s.send(10, 10)
				finalAt := 0
				s.afterBlock = func() {
					if finalAt == 0 && s.finalEpoch() == 1 {
						finalAt, s.signers[2].withheldUntil = s.ticks, s.ticks+delay
						for _, signer := range s.signers[:3] {
							signer.settledAt[protocol.Brindle] = 0 // It is overdue, so chance adds no delay.
						}
					}
				}
				s.drain()
				waited := s.ticks - finalAt - delay
				if s.head().books.consumed[0].Count != 10 || waited > 26 {
					t.Errorf("%d s after the last signer could look, the Vault is at %s", waited, s.head().books.consumed)
				}
			})
		})
	}
}
