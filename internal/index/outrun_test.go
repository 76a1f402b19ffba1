package index

import (
	"testing"

	"trestle.example/trestle/protocol"
)

// The doubt of outside-21 must refuse no page of an honest bridge that was served before, whichever side's index lags.
func TestALaggingSideAddsNoDoubtOnAnHonestBridge(t *testing.T) {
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
		for i := range protocol.Amount(3) {
			f.Ashgrove.Pass(4)
			f.Brindle.Pass(4)
			round(1 + i)
			f.Must(f.follow(ahead))
			f.peek(func(s *Snapshot) error {
				page, err := s.List(All(), Bookmark{}, 100)
				for _, got := range page.Transfers {
					for ; got != nil; got = got.Back {
						if got.MayHaveMoved && !got.MayBeDelivered {
							t.Errorf("with %s ahead, %s is in doubt", ahead, got.ID)
						}
					}
				}
				return err
			})
		}
	}
}
