package coordinator

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// underDailyCap returns a relayer of one direction, whose inbox has that cap.
func underDailyCap(t *testing.T, world *audittest.World, direction protocol.Direction, dollars protocol.Amount) *realInbox {
	status, node := world.Status(direction.Destination()), world.Source(direction.Reverse())
	status.Allowance.Limits.Daily = uint64(dollars * protocol.Unit)
	world.Must(world.Govern(direction, bridge.Inbox.PackLowerCaps(status.Allowance.Limits)))
	f := newFeeds(world.Deployment.Leg(direction), uint64(status.CheckpointSize))
	return newRealInbox(t, f, node, world.Source(direction), node, DefaultConfig().Ashgrove)
}

// deliverExactly lets the relayer do all that it will. Each batch must do what it was planned for, and the inbox must
// refuse the entry at which each lane stops.
func (w *realInbox) deliverExactly(world *audittest.World) {
	direction := w.route.Direction
	w.observe(w, world.Source(direction))
	for w.node.Pass(2); w.deliver(); w.node.Pass(2) {
		if sent := w.relayer.pending; len(sent) > 0 {
			if got := forecastOf(world.Status(direction.Destination()), 0).cursors; got != sent[len(sent)-1].reach {
				w.Fatalf("the batches were to reach %v, and reached %v", sent[len(sent)-1].reach, got)
			}
		}
	}
	for lane, window := range w.relayer.source.windows {
		if len(window.entries) > 0 && world.Deliver(direction, window.entries[0].Entry) == nil {
			w.Fatalf("lane %d stopped at %d, and the inbox took the next entry", lane, window.cursor.Count)
		}
	}
}

// Demand is over the cap, and hours pass. Half of the bridges begin with the ends of release 0.2.0, and move.
func TestTheForecastAgreesWithTheContractsOnRandomHistories(t *testing.T) {
	for seed := range uint64(map[bool]int{false: 8, true: 400}[isFullScale]) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, direction, moves := rand.New(rand.NewPCG(seed, 0)), protocol.Directions[seed%2], seed/2%2 == 0
			deploy := audittest.New
			if moves {
				deploy = audittest.NewPrevious
			}
			world := deploy(t, fiatPayer)
			w := underDailyCap(t, world, direction, protocol.Amount(312_500+random.IntN(4)*250_000))
			for round := range 30 {
				if moves && round == 10 {
					world.Move(protocol.Brindle, protocol.Ashgrove)
					ashgrove := world.Deployment.Ashgrove
					world.Must(world.Ashgrove.Mine(evmtest.Tx{From: fiatPayer, To: ashgrove.Token, Data: audittest.Dollar.PackApprove(ashgrove.Bridge, big.NewInt(1<<62))}))
					options := w.relayer.options
					options.Route = world.Deployment.Leg(direction)
					w.route, w.relayer = options.Route, NewRelayer(options)
				}
				for i := range random.IntN(8) {
					dollars := []protocol.Amount{900, 1_000, 1_001, 20_000, 25_000, 25_000, 25_000, 26_000, 90_000, 250_000}[random.IntN(10)]
					if direction == protocol.Deposits && random.IntN(2) == 0 {
						depositForEver(world, fiatPayer, dollars)
					} else {
						world.Send(direction, fiatPayer, payee(i), dollars*protocol.Unit)
					}
				}
				w.node.Wait([]uint64{0, 0, 1, 3, 7, 25}[random.IntN(6)] * 3600)
				w.deliverExactly(world)
			}
		})
	}
}

// Smaller burns take 95% of the cap, and a rival delivers each as soon as it fits.
func TestSteadyBurnsJustUnderTheCapKeepOutNoLargeOne(t *testing.T) {
	t.Parallel()
	world := audittest.New(t, fiatPayer)
	w := underDailyCap(t, world, protocol.Payouts, 500_000)
	for hour := range 25 + 26 {
		if hour == 25 {
			world.Send(protocol.Payouts, fiatPayer, payee(0), 250_000*protocol.Unit)
		}
		world.Send(protocol.Payouts, fiatPayer, payee(1), 19_000*protocol.Unit)
		for _, entry := range world.Waiting(protocol.Payouts) {
			if entry.Recipient != payee(1) || world.Deliver(protocol.Payouts, entry) != nil {
				break
			}
		}
		w.deliverExactly(world)
		w.node.Wait(3600)
	}
	if world.Status(protocol.Ashgrove).Cursors[2].Count != 1 {
		t.Error("the large burn has waited for 26 hours")
	}
}
