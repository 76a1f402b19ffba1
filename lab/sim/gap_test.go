package sim

import (
	"context"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// lossyLink loses some of the requests that send a transaction.
type lossyLink struct {
	ethrpc.Client
	loses func(tx *types.Transaction, beside group) bool
}

func (l lossyLink) Send(ctx context.Context, tx *types.Transaction) error {
	if l.loses(tx, groupOf(ctx)) {
		return errUnreachable
	}
	return l.Client.Send(ctx, tx)
}

// The base fee makes batches small, so that they go in groups. The request for one nonce is lost, and perhaps its repeats.
// The oracle fails the run if anything is sent behind that gap once the coordinator can know of it.
func TestAGapInTheNoncesIsClosedBeforeMoreIsSent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		place, losses int // the place in its group, or zero if it goes alone
	}{"alone": {0, 1}, "in a group": {3, 1}, "and its repeats": {3, 3}} {
		t.Run(name, func(t *testing.T) {
			onVault(t, func(s *stage) {
				s.coordinators[1].gone, s.baseFee = true, 400*gwei
				s.serve(0)
				s.head().state.SetBalance(s.coordinatorKeys[0].Address(), cost(1_000, ether), 0)
				s.run(1, 1) // Nothing is sent behind the first batch.
				s.run(23, 0)
				var lost []uint64
				link := s.coordinators[0].links[protocol.Ashgrove]
				link.Client = lossyLink{link.Client, func(tx *types.Transaction, beside group) bool {
					isFirst := len(lost) == 0 && tx.Nonce() > 1 && len(beside) == c.place
					if isFirst || (len(lost) < c.losses && slices.Contains(lost, tx.Nonce())) {
						lost = append(lost, tx.Nonce())
						return true
					}
					return false
				}}
				s.run(1, 1_500)
				s.run(12, 0)
				if reverts, _ := s.waste(); len(lost) != c.losses || reverts > 0 || len(s.waits[0]) != 1+1_500 {
					t.Errorf("the nonces %v were lost, %d batches reverted, and by the next block there were %d releases", lost, reverts, len(s.waits[0]))
				}
			})
		})
	}
}

// At this base fee every batch offers max_fee_gwei, so none can be replaced.
func TestPeakKeepsP5WhenRequestsOfGroupsAreLost(t *testing.T) {
	onVault(t, func(s *stage) {
		s.coordinators[1].gone, s.baseFee = true, 400*gwei
		s.serve(0)
		s.head().state.SetBalance(s.coordinatorKeys[0].Address(), cost(10_000, ether), 0)
		losses := map[uint64]int{}
		link := s.coordinators[0].links[protocol.Ashgrove]
		link.Client = lossyLink{link.Client, func(tx *types.Transaction, beside group) bool {
			if nonce := tx.Nonce(); losses[nonce] == 1 || (losses[nonce] == 0 && nonce%50 == 0 && len(beside) > 0) {
				losses[nonce]++
				return true
			}
			return false
		}}
		s.run(12, 0)
		s.run(72, peak)
		if s.demandP5(0, 0); len(losses) == 0 {
			t.Error("no request was lost")
		}
	})
}
