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

func TestAPlanRefusesATextThatTheSendersOtherAccountHasPaid(t *testing.T) {
	goRoutes(t, func(r *routes) {
		cedar := must.Get(r.On("cedar"))
		for _, order := range []Order{Deposit(bob, dollar, "rent"), Burn(bob, dollar, "rent")} {
			must.Get(r.send(order))
			chain := cedar.NewChain(sponsor, order.Direction.Source(), reading.LinkHash{})
			for _, accounts := range []reading.Accounts{{"base": alice.Address()}, {"dune": alice.Address()}} {
				verdict := must.Get(chain.Check(r.ctx, []Order{order}, CheckOptions{IsPlan: true, Accounts: accounts})).Verdicts[0]
				if _, hasPaid := accounts["base"]; hasPaid != (verdict.Obstacle == ReferenceUsed) || hasPaid && verdict.Use.Payment.Route != "base" {
					r.Errorf("with %v, the verdict on %s is %+v", accounts, order.Direction, verdict)
				}
			}
		}
	})
}
