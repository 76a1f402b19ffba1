package sending

import (
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

func TestADeadDestinationHoldsUpNoPlanOfAnotherRoute(t *testing.T) {
	goRoutes(t, func(r *routes) {
		chain := r.NewChain(alice, protocol.Brindle, reading.LinkHash{})
		plan := func() []Verdict {
			return must.Get(chain.Check(r.ctx, []Order{Burn(bob, dollar, "rent"), Burn(bob, dollar, "")}, CheckOptions{IsPlan: true})).Verdicts
		}
		r.nodes[3].isDead.Store(true)
		began := time.Now()
		for range 4 {
			if verdicts := plan(); verdicts[0].Obstacle != Unreadable || verdicts[1].Err != nil {
				r.Errorf("the verdicts are %+v", verdicts)
			}
		}
		if took := time.Since(began); took > time.Second {
			r.Errorf("four plans took %s", took)
		}
		r.nodes[3].isDead.Store(false)
		time.Sleep(longestInquiry)
		if verdict := plan()[0]; verdict.Err != nil {
			r.Errorf("once it is back, the text gets %v", verdict.Err)
		}
	})
}

func TestASlowDestinationHoldsUpNoPlanOfAnotherRoute(t *testing.T) {
	goRoutes(t, func(r *routes) {
		chain := r.NewChain(alice, protocol.Brindle, reading.LinkHash{})
		r.nodes[3].delay = 2 * time.Second
		var found error
		for range 2 {
			began := time.Now()
			must.Get(chain.Check(r.ctx, []Order{Burn(bob, dollar, "rent"), Burn(bob, dollar, "")}, CheckOptions{IsPlan: true}))
			if took := time.Since(began); took > time.Second {
				found = fmt.Errorf("a plan took %s", took)
			}
			time.Sleep(longestInquiry)
		}
		knownbug.Expect(r.T, "two-routes-2b", "a plan took", found)
	})
}
