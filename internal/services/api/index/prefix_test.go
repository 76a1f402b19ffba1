package index

import (
	"testing"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The indexer that is ahead holds back what the other has yet to confirm.
func TestALaggingSideHoldsNoTransferOfAnHonestBridge(t *testing.T) {
	for _, ahead := range protocol.Sides {
		f := newFixture(t, func() string { return t.TempDir() + "/index.db" })
		f.refuse(carol)
		f.now()
		round := func(i protocol.Amount) {
			f.Relay()
			for _, direction := range protocol.Directions {
				f.send(direction, alice, bob, 1+i)
				f.send(direction, bob, alice, 2000+i)
			}
			f.send(protocol.Deposits, alice, carol, 1+i)
		}
		round(0)
		f.now()
		f.indexers[ahead].HoldsBack = func(ethrpc.Header) bool { return true }
		for i := range protocol.Amount(3) {
			f.Ashgrove.Pass(4)
			f.Brindle.Pass(4)
			round(1 + i)
			f.Must(f.follow(ahead))
			f.peek(func(s *Snapshot) error {
				page, err := s.List(Query{Filter: All()}, Bookmark{}, 100)
				for _, got := range page.Transfers {
					for got := &got.Transfer; got != nil; got = got.Refund {
						if got.Stage == transfer.Held {
							t.Errorf("with %s ahead, %s is held", ahead, got.ID)
						}
					}
				}
				return err
			})
		}
	}
}
