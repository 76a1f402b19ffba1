package sending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const dollar = protocol.Unit

var alice, bob, collector = enginetest.Alice, common.Address{0xb0, 0xb}, common.Address{0xc0, 0x1}

// routes is a live network of the routes base, cedar and dune, on which Alice has 10,000 dollars on each ledger. Its client is base's.
type routes struct {
	*Client
	*testing.T
	ctx         context.Context
	base, cedar *evmtest.Route
	nodes       map[uint64]*mortal // by chain ID
}

// mortal is a node that can stop answering.
type mortal struct {
	*miner
	isDead atomic.Bool
	delay  time.Duration
}

func (m *mortal) Head(ctx context.Context) (ethrpc.Header, error) {
	if m.isDead.Load() {
		<-ctx.Done()
		return ethrpc.Header{}, ctx.Err()
	}
	time.Sleep(m.delay)
	return m.miner.Head(ctx)
}

// goRoutes lets no transfer go on to dune, whose least transfer is 5 dollars.
func goRoutes(t *testing.T, test func(*routes)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
		defer stop()
		all := must.Get(evmtest.NewRoutes(new(time.Unix(1_800_000_000, 0)), func(_ protocol.Side, s *bridge.Settings) {
			if s.Confirmations, s.Minimum = [3]uint32{2, 2, 2}, 1; s.Routes[0].ChainId.Uint64() == 2 && s.Routes[1].ChainId.Uint64() == 4 {
				s.Minimum = 5 * dollar
			}
			s.Routes = slices.DeleteFunc(s.Routes, func(to bindings.IForwarderRoute) bool { return to.ChainId.Uint64() == 4 })
		}, "base", "cedar", "dune"))
		r := &routes{T: t, ctx: ctx, base: all[0], cedar: all[1], nodes: map[uint64]*mortal{}}
		for _, route := range all {
			for side, node := range route.Nodes {
				must.NoError(t, route.Fund(protocol.Side(side), alice.Address(), 10_000*dollar))
				r.nodes[route.End(protocol.Side(side)).ChainID] = &mortal{miner: newMiner(t, node)}
			}
		}
		listed := reading.NodeConfig{URLs: []string{"in memory"}, MaxHeadAge: reading.Duration{Duration: enginetest.AnyAge}}
		config := reading.Config{Deployment: r.base.Deployment, Network: evmtest.NetworkOf(all...), Ashgrove: listed, Brindle: listed, Routes: configfile.Routes[reading.NodeConfig]{"cedar": listed, "dune": listed}}
		r.Client = must.Get(Over(reading.OpenWith(must.Get(config.On("base")), func(chainID uint64, _ ...string) *ethrpc.Quorum { return ethrpc.NewQuorum(r.nodes[chainID]) })))
		defer r.Close()
		test(r)
	})
}

func (r *routes) send(order Order) (Sent, error) { return r.Send(r.ctx, alice, order) }

func (r *routes) sign(order Order) Authorization {
	return must.Get(r.Authorize(r.ctx, alice, order, time.Hour))
}

// mine runs a transaction on a chain, between the client's requests.
func (r *routes) mine(chainID uint64, tx evmtest.Tx) {
	defer r.nodes[chainID].serve()()
	must.NoError(r.T, r.nodes[chainID].Mine(tx))
}

func (r *routes) expectRefusal(err error, reason string) {
	r.Helper()
	if !errors.Is(err, reading.ErrRefused) || !strings.Contains(err.Error(), reason) {
		r.Errorf("want a refusal that says %q, got %v", reason, err)
	}
}

func (r *routes) expectBalance(route *evmtest.Route, side protocol.Side, holder common.Address, want protocol.Amount) {
	r.Helper()
	if got := must.Get(route.Balance(side, holder)); got != want {
		r.Errorf("%s has %s on %s, want %s", holder, got, route.Ledger(side), want)
	}
}

func TestAnOrderThatIsSubmittedOnAnotherRouteIsToldItsOwn(t *testing.T) {
	goRoutes(t, func(r *routes) {
		cedar, signed := must.Get(r.On("cedar")), r.sign(Deposit(bob, 5*dollar, "rent"))
		_, err := cedar.Submit(r.ctx, sponsor, signed)
		r.expectRefusal(err, "is signed for the route base")
		r.expectRefusal(cedar.SubmitBatch(r.ctx, sponsor, []Authorization{signed})[0].Err, "is signed for the route base")
	})
}

func TestOneKeySendsOnSeveralRoutesAtOnce(t *testing.T) {
	goRoutes(t, func(r *routes) {
		var sends sync.WaitGroup
		for i := range 12 {
			sends.Go(func() {
				if _, err := must.Get(r.On(r.Network[i%3].Name)).Send(r.ctx, alice, NumberedDeposit(bob, 5*dollar, transfer.DefaultSeries, uint64(i))); err != nil {
					r.Error(err)
				}
			})
		}
		sends.Wait()
		must.NoError(t, r.cedar.Relay(protocol.Deposits))
		if r.expectBalance(r.cedar, protocol.Brindle, bob, 20*dollar); len(r.nodes[1].mined) != 12 {
			r.Errorf("it took %d transactions", len(r.nodes[1].mined))
		}
	})
}

func TestNoRoutesContractIsARecipient(t *testing.T) {
	goRoutes(t, func(r *routes) {
		for _, end := range []protocol.End{r.cedar.Ashgrove, r.cedar.Brindle} {
			for _, to := range append(end.Helpers(), end.Bridge, end.Custodian, end.Token) {
				_, err := r.send(Deposit(to, dollar, "rent"))
				r.expectRefusal(err, "nobody could spend")
			}
		}
		if _, err := r.On("elm"); err == nil || !strings.Contains(err.Error(), "base, cedar, dune") {
			r.Errorf("an unknown route gave %v", err)
		}
	})
}

func TestARetiredRouteTakesOnlyBurns(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := Deposit(bob, dollar, "rent")
		signed := r.sign(order)
		r.mine(1, evmtest.Tx{From: r.base.Admin.Address(), To: r.base.Ashgrove.Bridge, Data: bridge.Endpoint.PackCloseDeposits()})
		_, single := r.send(order)
		checked := must.Get(r.NewChain(alice, protocol.Ashgrove, reading.LinkHash{}).Check(r.ctx, []Order{order}, CheckOptions{}))
		for _, err := range []error{single, r.SubmitBatch(r.ctx, sponsor, []Authorization{signed})[0].Err, checked.Verdicts[0].Err} {
			if !errors.Is(err, ErrRetired) {
				r.Errorf("a deposit gave %v", err)
			}
		}
		if quote := must.Get(r.Quote(r.ctx, protocol.Deposits, dollar)); !quote.Closed || quote.Fits || checked.Verdicts[0].Obstacle != Retired {
			r.Errorf("the quote is %+v, and the verdict %+v", quote, checked.Verdicts[0])
		}
		_, err := must.Get(r.On("cedar")).Send(r.ctx, alice, onward("base", Burn(bob, 5*dollar, "cedar:on")))
		r.expectRefusal(err, "the route base takes no more deposits")
		must.Get(r.send(Burn(bob, dollar, "out")))
	})
}

func onward(last string, order Order) Order {
	order.Onward = last
	return order
}

func TestAnOnwardTransferArrivesHoweverItIsSent(t *testing.T) {
	goRoutes(t, func(r *routes) {
		order := func(number uint64) Order {
			return onward("cedar", NumberedBurn(bob, 5*dollar, transfer.WindowSeries, number))
		}
		refunded := order(4)
		refunded.RefundTo = collector
		first := must.Get(r.send(order(1)))
		must.Get(r.SendBatch(r.ctx, alice, []Order{order(2)}))
		must.Get(r.Submit(r.ctx, sponsor, r.sign(order(3))))
		must.NoError(t, r.SubmitBatch(r.ctx, sponsor, []Authorization{r.sign(refunded)})[0].Err)
		if again := must.Get(r.send(order(1))); !again.Repeat || again.Tx != first.Tx {
			r.Errorf("a retry gave %+v", again)
		}
		if _, err := r.send(onward("", order(1))); !errors.Is(err, reading.ErrConflict) {
			r.Errorf("its reference, for a plain burn, gave %v", err)
		}
		if burns := must.Get(r.base.Undelivered(protocol.Payouts, 0)); burns[2].RefundTo() != alice.Address() || burns[3].RefundTo() != collector {
			r.Errorf("the burns are %+v", burns)
		}
		must.NoError(t, r.base.Relay(protocol.Payouts))
		must.NoError(t, errors.Join(r.base.Forward(evmtest.Parcels(r.nodes[1].Tip())...), r.cedar.Relay(protocol.Deposits)))
		r.expectBalance(r.cedar, protocol.Brindle, bob, 20*dollar)
	})
}

func TestAnOnwardTransferThatWouldComeBackIsRefused(t *testing.T) {
	goRoutes(t, func(r *routes) {
		r.mine(3, evmtest.Tx{From: r.cedar.Admin.Address(), To: r.cedar.Brindle.Custodian, Data: bridge.Mint.PackSetRefused(collector, true)})
		r.mine(1, evmtest.Tx{From: r.cedar.Admin.Address(), To: r.cedar.Ashgrove.Token, Data: reading.Token.PackBlacklist(bob)})
		toBlocked := onward("cedar", Burn(alice.Address(), 5*dollar, "on"))
		toBlocked.RefundTo = bob
		for reason, order := range map[string]Order{
			"base, cedar, dune":                    onward("elm", Burn(bob, 5*dollar, "on")),
			"on base already":                      onward("base", Burn(bob, 5*dollar, "on")),
			"not let transfers from base go on to": onward("dune", Burn(bob, 5*dollar, "on")),
			"less than the smallest transfer, 5":   onward("cedar", Burn(bob, dollar, "on")),
			"refuses to credit":                    onward("cedar", Burn(collector, 5*dollar, "on")),
			"as the refund address":                toBlocked,
		} {
			_, err := r.send(order)
			r.expectRefusal(err, reason)
			if quote, err := r.QuoteOrder(r.ctx, alice.Address(), order); quote.Fits || !strings.Contains(fmt.Sprint(quote.Refusal, err), reason) {
				r.Errorf("want a quote that says %q, got %+v: %v", reason, quote, err)
			}
		}
		must.Get(r.send(onward("cedar", Burn(bob, 5*dollar, "on")))) // The dollar's issuer has no say on cedar.
	})
}
