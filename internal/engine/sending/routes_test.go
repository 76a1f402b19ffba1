package sending

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func bothWays(text string) []Order {
	return []Order{Deposit(bob, 5*dollar, text), Burn(bob, 5*dollar, text)}
}

// earlierOn returns a client that pays any text on a route, as release 0.4.0 did.
func (r *routes) earlierOn(route string) *Client { return must.Get(r.On(route)).Skipping(SkipRoute) }

// attempts returns the error of each way to pay an order, or to call it unpaid.
func (r *routes) attempts(c *Client, order Order) map[string]error {
	errs := map[string]error{}
	_, errs["send"] = c.Send(r.ctx, alice, order)
	_, errs["batch"] = c.SendBatch(r.ctx, alice, []Order{order})
	if !order.IsRow {
		_, errs["authorize"] = c.Authorize(r.ctx, alice, order, time.Hour)
	}
	errs["review"] = must.Get(c.Review(r.ctx, alice.Address(), []Order{order})).Verdicts[0].Err
	found, err := c.LookUp(r.ctx, order.Direction, alice.Address(), ReferenceOf(order))
	if errs["look up"] = err; err == nil && found.Uses[0].State == reading.Paid {
		errs["look up"] = errors.New(found.Uses[0].String())
	}
	return errs
}

func (r *routes) expectAll(errs map[string]error, reason string) {
	r.Helper()
	for way, err := range errs {
		if !strings.Contains(fmt.Sprint(err), reason) {
			r.Errorf("%s gave %v, and not %q", way, err, reason)
		}
	}
}

func TestEveryOtherRouteRefusesAReferenceWithoutAskingItsOwn(t *testing.T) {
	goRoutes(t, func(r *routes) {
		cedar, unnamed := must.Get(r.On("cedar")), must.Get(r.On(""))
		for _, c := range []struct {
			on     *Client
			orders []Order
			reason string
		}{
			{cedar, bothWays("rent"), "belongs to the route base"},
			{cedar, bothWays("dune:rent"), "belongs to the route dune"},
			{unnamed, bothWays("cedar:rent"), "belongs to the route cedar"},
			{cedar, []Order{row(Deposit(bob, 5*dollar, "wage")), NumberedDeposit(bob, 5*dollar, "invoices", 7)}, "belongs to the route base"},
			{unnamed, []Order{NumberedBurn(bob, 5*dollar, "cedar.invoices", 7)}, "belongs to the route cedar"},
			{unnamed, []Order{NumberedDeposit(bob, 5*dollar, transfer.DefaultSeries, 7), NumberedBurn(bob, 5*dollar, transfer.WindowSeries, 1)}, "name the route"},
		} {
			for _, order := range c.orders {
				errs := r.attempts(c.on, order)
				r.expectAll(errs, c.reason)
				if err := errs["send"]; !errors.Is(err, reading.ErrRefused) || !errors.Is(err, transfer.ErrOtherRoute) || strings.Contains(err.Error(), "new reference") {
					r.Errorf("the refusal is: %v", err)
				}
				if quote := must.Get(c.on.QuoteOrder(r.ctx, alice.Address(), order)); quote.Fits || !strings.Contains(quote.Refusal, c.reason) {
					r.Errorf("the quote is %+v", quote)
				}
			}
		}
		for chain, node := range r.nodes {
			if len(node.mined) > 0 {
				r.Errorf("chain %d has a transaction", chain)
			}
		}
		for _, order := range append(bothWays("cedar:rent"), NumberedDeposit(bob, 5*dollar, "cedar.invoices", 7), NumberedBurn(bob, 5*dollar, transfer.DefaultSeries, 7)) {
			must.Get(cedar.Send(r.ctx, alice, order))
		}
		must.Get(unnamed.Send(r.ctx, alice, Deposit(bob, 5*dollar, "rent")))
	})
}

func TestAnotherRoutesReferenceIsNotCalledCancelled(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := Deposit(bob, 5*dollar, "cedar:rent")
		must.Get(must.Get(r.On("cedar")).Send(r.ctx, alice, NumberedDeposit(bob, 5*dollar, "cedar", 1)))
		for _, reference := range []reading.Reference{ReferenceOf(order), reading.Number("cedar", 1)} {
			if _, err := r.Cancel(r.ctx, alice, order.Direction, reference); !errors.Is(err, transfer.ErrOtherRoute) {
				r.Errorf("the cancellation gave %v", err)
			}
		}
		r.expectAll(r.attempts(r.Client, order), "belongs to the route cedar")
	})
}

func TestASignedOrderPaysNoTextThatAnotherRouteHasPaid(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order, cedar := Deposit(bob, 5*dollar, "rent"), must.Get(r.On("cedar"))
		signed := r.sign(order)
		_, _ = cedar.Send(r.ctx, alice, order)
		must.Get(r.Skipping(SkipRoute|SkipUntied).Submit(r.ctx, sponsor, signed)) // A stranger's program checks nothing.
		must.NoError(t, r.overpaid(bob, order.Amount))

		misplaced := must.Get(r.earlierOn("cedar").Authorize(r.ctx, alice, Burn(bob, 5*dollar, "wage"), time.Hour))
		_, err := cedar.Submit(r.ctx, sponsor, misplaced)
		r.expectRefusal(err, "belongs to the route base")
		r.expectRefusal(cedar.SubmitBatch(r.ctx, sponsor, []Authorization{misplaced})[0].Err, "belongs to the route base")
	})
}

func TestATextThatIsNotYetInABlockIsNotPaidAgainOnAnotherRoute(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := Burn(bob, 5*dollar, "cedar:rent")
		first, giveUp := context.WithTimeout(r.ctx, 2*time.Second)
		defer giveUp()
		r.nodes[3].minedAt = time.Now().Add(time.Minute)
		if _, err := must.Get(r.On("cedar")).Send(first, alice, order); !errors.Is(err, reading.ErrUnconfirmed) {
			r.Fatalf("the first attempt gave %v", err)
		}
		_, err := r.send(order)
		r.expectRefusal(err, "belongs to the route cedar")
	})
}

func TestATextThatAnEarlierReleasePaidOnAFurtherRouteStaysPaid(t *testing.T) {
	goRoutes(t, func(r *routes) {
		cedar := must.Get(r.On("cedar"))
		for _, order := range bothWays("rent") {
			first := must.Get(r.earlierOn("cedar").Send(r.ctx, alice, order))
			if again := must.Get(cedar.Send(r.ctx, alice, order)); !again.Repeat || again.Tx != first.Tx {
				r.Errorf("a retry gave %+v", again)
			}
			r.expectAll(r.attempts(r.Client, order), "on the route cedar")
			if must.Get(r.Cancel(r.ctx, alice, order.Direction, ReferenceOf(order))).Uses[0].State != reading.Paid {
				r.Error("a text that cedar has paid passes for cancelled")
			}
			r.expectAll(r.attempts(r.Client, order), "on the route cedar")
			order.Reference = "cedar:rent"
			r.expectAll(r.attempts(cedar, order), `spelled "rent", has already paid`)
		}
	})
}

func TestARowThatAnEarlierReleasePaidIsNotPaidAgainWithItsRoutesName(t *testing.T) {
	goRoutes(t, func(r *routes) {
		must.Get(r.earlierOn("cedar").Send(r.ctx, alice, row(Deposit(bob, 5*dollar, "wage"))))
		verdict := must.Get(must.Get(r.On("cedar")).Review(r.ctx, sponsor.Address(), []Order{row(Deposit(bob, 5*dollar, "cedar:wage"))})).Verdicts[0]
		if verdict.Obstacle != RowPaid || verdict.Payer.Account != alice.Address() {
			r.Errorf("a review gave %+v", verdict)
		}
	})
}

func TestARowThatAnotherPayerHasPaidOnAnotherRouteIsRefused(t *testing.T) {
	goRoutes(t, func(r *routes) {
		for _, order := range bothWays("wage") {
			order = row(order)
			must.Get(r.earlierOn("cedar").Send(r.ctx, alice, order))
			if verdict := must.Get(r.Review(r.ctx, sponsor.Address(), []Order{order})).Verdicts[0]; !strings.Contains(fmt.Sprint(verdict.Err), "this row on the route cedar") {
				r.Errorf("a review gave %+v", verdict)
			}
			_, err := r.Send(r.ctx, sponsor, order)
			r.expectRefusal(err, "this row on the route cedar")
		}
	})
}

func TestAChainPaysAPlainTextThatWasAcceptedForAFurtherRoute(t *testing.T) {
	goRoutes(t, func(r *routes) {
		cedar := must.Get(r.On("cedar"))
		must.Get(cedar.Send(r.ctx, alice, Deposit(bob, 5*dollar, "cedar:paid")))
		checked := must.Get(cedar.NewChain(alice, protocol.Ashgrove, reading.LinkHash{}).Check(r.ctx, []Order{Deposit(bob, 5*dollar, "open"), Deposit(bob, 5*dollar, "paid")}, CheckOptions{}))
		if verdicts := checked.Verdicts; verdicts[0].Err != nil || verdicts[1].Obstacle != ReferenceUsed {
			r.Errorf("the verdicts are %+v", verdicts)
		}
	})
}

func TestAPlanRefusesATextThatTheSendersOtherAccountHasPaid(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := Deposit(bob, 5*dollar, "rent")
		must.Get(r.earlierOn("cedar").Send(r.ctx, alice, order))
		chain := r.NewChain(sponsor, protocol.Ashgrove, reading.LinkHash{})
		for _, accounts := range []reading.Accounts{{"cedar": alice.Address()}, {"dune": alice.Address()}} {
			verdict := must.Get(chain.Check(r.ctx, []Order{order}, CheckOptions{IsPlan: true, Accounts: accounts})).Verdicts[0]
			if _, hasPaid := accounts["cedar"]; hasPaid != (verdict.Obstacle == ReferenceUsed) || hasPaid && verdict.Use.Payment.Route != "cedar" {
				r.Errorf("with %v, the verdict is %+v", accounts, verdict)
			}
		}
	})
}

func TestADeadDestinationStopsNothingOnAnotherRoute(t *testing.T) {
	goRoutes(t, func(r *routes) {
		r.nodes[3].isDead.Store(true)
		requests := r.nodes[4].requests
		for _, order := range []Order{Deposit(bob, dollar, "rent"), NumberedBurn(bob, dollar, "series", 1), Burn(bob, dollar, "base:wage")} {
			must.Get(r.send(order))
			must.Get(r.LookUpOrder(r.ctx, alice.Address(), Order{Direction: order.Direction, Reference: "unpaid"}))
		}
		if asked := r.nodes[4].requests - requests; asked > 0 {
			r.Errorf("a third route's destination was asked %d times", asked)
		}
		must.Get(r.send(Burn(bob, dollar, "rent")))
		must.Get(r.Cancel(r.ctx, alice, protocol.Payouts, reading.Text("unwanted")))
	})
}

func TestASlowDestinationHoldsUpNoPlanOfAnotherRoute(t *testing.T) {
	goRoutes(t, func(r *routes) {
		chain := r.NewChain(alice, protocol.Brindle, reading.LinkHash{})
		r.nodes[3].delay = 2 * time.Second
		r.nodes[4].isDead.Store(true)
		began := time.Now()
		checked := must.Get(chain.Check(r.ctx, []Order{Burn(bob, dollar, "rent")}, CheckOptions{IsPlan: true}))
		if took := time.Since(began); took > 400*time.Millisecond || checked.Verdicts[0].Err != nil { // The clock is simulated.
			r.Errorf("a plan took %s, and gave %+v", took, checked.Verdicts[0])
		}
	})
}

func TestABurnOfAnEarlierReleaseIsNotPaidAgainWhileItsDestinationIsDown(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := Burn(bob, 5*dollar, "rent")
		must.Get(r.earlierOn("cedar").Send(r.ctx, alice, order))
		r.nodes[3].isDead.Store(true)
		var found error
		if _, err := r.send(order); err == nil {
			found = errors.New("it is paid twice")
		}
		knownbug.Expect(r.T, "two-routes-1c", "paid twice", found)
	})
}
