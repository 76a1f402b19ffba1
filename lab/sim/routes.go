package sim

import (
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/coordinator/onward"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	// byCarrier is the route of a carrier's transactions, which serve them all.
	byCarrier = -1
	// nowhere is the chain ID of a ledger that no route goes to.
	nowhere = 99
)

var (
	// fickle is a refund address that the dollar's issuer blocks for a while.
	fickle = common.Address{0xf1}

	maxVaultFeeGwei = coordinator.DefaultConfig().Onward.MaxVaultFeeGwei

	routeStories = []story{
		{"storm on every route", (*world).anyCaps, (*world).playRoutesStorm},
		{"storm on every route", (*world).anyCaps, (*world).playRoutesStorm},
		{"steady routes", (*world).defaultCaps, (*world).playSteadyRoutes},
		{"broken route", (*world).defaultCaps, (*world).playBrokenRoute},
	}

	onwardFaults = []fault{
		{"carrier off", func(w *world) func() { c := pick(w, w.carriers...); c.crash(); return set(&c.off, true) }},
		{"carrier restarts", func(w *world) func() { pick(w, w.carriers...).crash(); return nil }},
		{"carrier's node omits logs", func(w *world) func() { return set(&pick(w, w.carriers...).home().omits, pick(w, 0.3, 1)) }},
		{"carrier's node mishandles sends", func(w *world) func() { return set(&pick(w, w.carriers...).home().badSender, true) }},
		{"refund address blocked", func(w *world) func() { return set(&w.routes[0].wishes[protocol.Ashgrove].blocksFickle, true) }},
		{"an hour passes", func(w *world) func() { w.leap(time.Duration(w.between(3_590, 3_610)) * time.Second); return nil }},
		{"gift to the Forwarder", func(w *world) func() {
			l := w.ledgers[protocol.Ashgrove]
			l.submit(l.call(users[0], l.Token, dollar.PackTransfer(l.Forwarder, common.Big1)))
			return nil
		}},
	}
)

// joinNetwork fits a route's terms to the home ledger that it shares, and its limits to the larger kinds of entry.
func (w *world) joinNetwork(s protocol.Side, t *terms) {
	if first := w.routes[0].ledgers[s]; s == protocol.Ashgrove {
		if t.feeGwei = pick(w, 0, 0, 0, maxVaultFeeGwei, maxVaultFeeGwei, maxVaultFeeGwei+1); first != nil {
			t.blockTicks, t.clockError = first.blockTicks, first.clockError
		}
	}
	if t.limits.MaxTxGas < params.MaxTxGas {
		t.limits.MaxTxGas += 500_000 + t.checkpointSize*20_000
		t.limits.MaxTxBytes += protocol.Lanes * t.checkpointSize * protocol.LotRowSize
	}
	if s == protocol.Ashgrove {
		t.limits.MaxTxBytes = max(t.limits.MaxTxBytes, coordinator.LeastOnwardBytes)
	}
}

func (w *world) payments(count int, recipients ...common.Address) []protocol.Payment {
	payments, lane := make([]protocol.Payment, count), pick(w, w.traffic.lanes...)
	for i := range payments {
		newcomer := common.BytesToAddress(w.freshHash().Bytes())
		payments[i] = protocol.Payment{Recipient: pick(w, append(recipients, users[0], newcomer, newcomer, shunned)...), Amount: w.amount(lane)}
	}
	return payments
}

// fastDeposit returns a call that makes one lot. Nobody fills it.
func (w *world) fastDeposit(count int) *transaction {
	l := w.ledgers[protocol.Ashgrove]
	tx := evmtest.FastDeposit{
		From: pick(w, users...), Ref: protocol.Series(w.freshHash().Bytes()).Ref(0), Offer: protocol.Offer{FeeBps: 5, FillBy: 1},
		Lifetime: pick[uint32](w, 0, 900), Payments: w.payments(count),
	}.Tx(l.Bridge)
	return l.withFees(l.call(tx.From, tx.To, tx.Data), count)
}

// onwardBurn returns a call that burns to another route's ledger, perhaps to a dead end there, or to a ledger that has no route.
func (w *world) onwardBurn(count int) *transaction {
	l, last := w.ledgers[protocol.Brindle], w.otherRoute().deployment.Brindle
	chainID, refundTo := last.ChainID, pick(w, common.Address{}, users[1], users[2], shunned)
	if w.chance(0.2) {
		chainID, refundTo = nowhere, pick(w, users[1], fickle, fickle, shunned)
	}
	tx := evmtest.BurnOnward(pick(w, users...), l.Bridge, chainID, refundTo, w.payments(count, users[1], last.Token)...)
	return l.call(tx.From, tx.To, tx.Data)
}

func (w *world) otherRoute() *world {
	return w.routes[(w.route+w.between(1, len(w.routes)-1))%len(w.routes)]
}

// carrierHost is the part of a coordinator that carries on the onward transfers of every route.
type carrierHost struct {
	host
	index   int
	carrier *onward.Carrier // nil while the process is not running
	loop    thread
}

func (w *world) hireCarriers() {
	for index := 0; index < 2 && len(w.routes) > 1; index++ {
		c := &carrierHost{index: index}
		c.open(w, fmt.Sprint("carrier ", index))
		c.isCarrier, c.home().isMany = true, true
		c.home().head().state.SetBalance(evmtest.Key("carrier", index).Address(), cost(coordinatorEther, params.Ether), 0)
		w.carriers, w.actors = append(w.carriers, c), append(w.actors, c.step)
	}
}

func (c *carrierHost) home() *node { return c.nodes[protocol.Ashgrove] }

func (c *carrierHost) crash() {
	c.killThreads()
	c.carrier = nil
}

func (c *carrierHost) step() {
	if !c.runs() {
		return
	}
	if c.carrier == nil {
		options := onward.Options{
			Ledger: c.links[protocol.Ashgrove], ChainID: homeID, Key: evmtest.Key("carrier", c.index), Limits: c.home().limits,
			MaxVaultFee: new(big.Int).SetUint64(maxVaultFeeGwei * gwei), Standby: c.index > 0, Patience: coordinator.DefaultConfig().Patience.Duration,
		}
		for _, route := range c.w.routes {
			options.Routes = append(options.Routes, onward.Route{Home: route.deployment.Ashgrove, Log: c.w.logger("carrier", c.index)})
			options.Destinations = append(options.Destinations, route.deployment.Brindle.ChainID)
		}
		c.carrier = onward.NewCarrier(options)
	}
	for range maxRounds {
		if !c.run(&c.loop, func() { c.complain(protocol.Ashgrove, c.carrier.Step(context.Background(), c.now())) }) || !c.carrier.HasMore() {
			break
		}
	}
}

// playRoutesStorm has everything go wrong that the promises allow for, on one route after another.
func (w *world) playRoutesStorm() {
	for _, route := range w.routes {
		route.corrupt()
		route.traffic = route.mixedTraffic()
	}
	pick(w, w.carriers...).gone = w.chance(0.4)
	for range 4 {
		pick(w, w.routes...).storm(w.between(10, 30), nodeFaults, ledgerFaults, hostFaults, adminFaults, onwardFaults, onwardFaults)
	}
	for _, route := range w.routes {
		route.endFaults()
	}
	pick(w, w.routes...).inflictLasting()
	w.demandEveryEnd(w.routes)
}

// playSteadyRoutes holds one route's transfers, and every onward transfer, to their times.
func (w *world) playSteadyRoutes() {
	for _, route := range w.routes {
		route.traffic = traffic{0.15, []int{0, 0, 1, 2}, 3}
	}
	watch := w.newWatch()
	if w.isQuiet = w.chance(0.5); w.isQuiet || w.chance(0.3) {
		pick(w, w.carriers...).gone = true
	}
	pick(w, w.routes...).runPromptly(80, []int{0, 1, 2}, func() {
		if !w.isQuiet && w.chance(0.03) {
			w.inflict(shallowReorg)
		}
		watch.tick(nil)
	})
	w.isQuiet = false
	w.demandEveryEnd(w.routes)
}

// playBrokenRoute ruins one route. Another must not be late, be paused or lose anything, and nor may the onward transfers between the rest.
func (w *world) playBrokenRoute() {
	for _, route := range w.routes {
		route.traffic = traffic{0.15, []int{0, 0, 1, 2}, 3}
	}
	for range w.between(20, 40) {
		w.tick()
	}
	broken, watch := pick(w, w.routes...), w.newWatch()
	switch l := broken.ledgers[protocol.Brindle]; w.between(0, 3) {
	case 0:
		w.reached("a destination halted for good")
		l.halted = true
	case 1:
		w.reached("a route was robbed")
		broken.oracle.undermined, broken.thievery = true, [2]float64{0.3, 0.3}
	case 2:
		w.reached("a destination had too deep a reorg")
		broken.oracle.undermined = true
		depth := min(l.depths[2]+5, l.head().Number)
		l.reorg(l.head().Number-depth, timesOf(l.chain()[l.head().Number+1-depth:]), 1)
	default:
		w.reached("a route flooded the others with onward burns")
		for range 40 {
			l.submit(broken.onwardBurn(5))
		}
		for _, route := range w.routes {
			for _, l := range route.ledgers {
				l.isFlooded = route != broken
			}
		}
	}
	broken.otherRoute().runPromptly(60, []int{0, 1, 2}, func() { watch.tick(broken) })
	if broken.endFaults(); broken.oracle.undermined {
		broken.demandPause()
	}
	w.demandEveryEnd(slices.DeleteFunc(slices.Clone(w.routes), func(route *world) bool { return route == broken }))
}
