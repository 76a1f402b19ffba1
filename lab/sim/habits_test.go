package sim

import (
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
)

var (
	habitSeeds  = flag.Uint64("habit-seeds", 2, "how many seeds TestRealChains runs for each habit and ledger")
	traceHabits = flag.Bool("habit-trace", false, "print the runs of TestRealChains")
)

const ether = 1e18

// TestRealChains gives one ledger a habit, and runs every service with its default settings. The oracle checks that
// every transfer ends once, and that the monitor finds nothing.
func TestRealChains(t *testing.T) {
	arbitrum := habits{isArbitrum: true, blocksPerTick: 4, gasPerByte: 100}
	for name, c := range map[string]struct {
		habits
		play func(*ledger)
		// These bound the waste: the batches that revert, and the tip of the last batch.
		reverts int
		tip     int64
		// holdsUpLeader means that the leader misses blocks, so that a standby must step in, and may collide with it.
		holdsUpLeader bool
		// failedSeeds once had a needless takeover.
		failedSeeds []uint64
	}{
		"a repricing in mid-run": {play: func(l *ledger) {
			l.receive(6, 60)
			l.evm.Rules.AmsterdamTime, l.repriced = new(l.clock()+1), true
			l.receive(6, 60)
			l.receive(500, 120)
		}, reverts: 4, holdsUpLeader: true},
		"costlier entries, where a transaction cannot grow": {habits: habits{gasPerByte: 400, repriced: true}, play: (*ledger).receiveStream, reverts: 2},
		"a block gas limit below a batch":                   {habits: habits{gasLimit: 6_000_000}, play: (*ledger).receiveStream, holdsUpLeader: true},
		"blocks that others fill":                           {habits: habits{freeGas: 6_000_000}, play: (*ledger).receiveStream, tip: 500 * gwei, holdsUpLeader: true},
		"a base fee that rises a hundredfold and falls": {play: func(l *ledger) {
			l.w.traffic = traffic{0.5, []int{0}, 4}
			l.moveBaseFee(100 * gwei)
			l.receiveStream()
			l.moveBaseFee(gwei)
		}, failedSeeds: []uint64{3, 5, 31, 33, 37}},
		"a base fee that leaps above max_fee_gwei": {play: func(l *ledger) {
			l.w.traffic = traffic{0.5, []int{0}, 4}
			l.w.pass(20)
			l.baseFee = 1_000 * gwei
			l.w.pass(100)
			l.w.demandComplaint(l, "max_fee_gwei")
			l.baseFee = gwei
		}},
		"a data fee taken from the balance": {habits: habits{funds: 0.03 * ether, weiPerByte: 1_000 * gwei}, play: (*ledger).receiveStream},
		"Arbitrum, whose data becomes thirty times costlier": {habits: arbitrum, play: func(l *ledger) {
			l.repriced = true
			l.receive(410, 60)
			l.gasPerByte *= 30
			l.receive(1, 60)
			l.receiveStream()
		}, reverts: 6},
		"sub-second blocks, with reorgs": {habits: habits{blocksPerTick: 4}, play: func(l *ledger) {
			l.w.traffic = traffic{0.5, []int{0, 1, 2}, 2}
			for range 40 {
				l.w.inflict(shorterBranch)
				l.w.pass(2)
			}
		}, reverts: math.MaxInt, tip: 500 * gwei},
		"no blocks while idle": {habits: habits{skipsEmpty: true}, play: func(l *ledger) {
			l.w.pass(100)
			l.submit(l.w.transfers(l, 1, 0)) // It needs blocks that nobody else will make.
			l.w.settle(300)
			l.w.pass(100)
			l.other().submit(l.toNewcomers(60, 250_000*unit)) // The burst cap must refill.
			l.w.settle(400)
			for l.other().submit(l.toNewcomers(1, unit)); len(l.pool) == 0; {
				l.halted = true
				l.w.tick()
			}
			l.pool, l.halted = nil, false // The delivery is lost.
		}, holdsUpLeader: true},
		"missed slots": {habits: habits{missesSlots: 0.3}, play: (*ledger).receiveStream, reverts: 2, tip: 2 * gwei},
		"a sequencer's stall": {play: func(l *ledger) {
			l.w.traffic = traffic{0.3, []int{0, 1, 2}, 2}
			l.w.pass(20)
			l.stalledUntil, l.pace = l.w.ticks+200, 5
			l.w.pass(300)
		}, holdsUpLeader: true},
	} {
		for _, side := range []protocol.Side{protocol.Ashgrove, protocol.Brindle} {
			for seed := range max(*habitSeeds, 40) {
				if seed >= *habitSeeds && !slices.Contains(c.failedSeeds, seed) {
					continue
				}
				t.Run(fmt.Sprint(name, "/", side, "/", seed), func(t *testing.T) {
					t.Parallel()
					isAlone := seed%2 == 0
					w := newWorld(seed, map[bool]io.Writer{true: os.Stdout}[*traceHabits])
					w.adjust = func(s protocol.Side, terms *terms) {
						w.isSpreadOut, *terms = false, defaultTerms(s)
						if s == side {
							if terms.habits = c.habits; c.blocksPerTick > 0 || c.skipsEmpty {
								terms.blockTicks = 1
							}
							if c.blocksPerTick > 0 {
								terms.depths = [...]uint64{40, 48, 56}
							}
						}
					}
					result := w.play(seed, story{name, (*world).defaultCaps, func(w *world) {
						w.coordinators[1].gone = isAlone
						for _, host := range w.hosts() {
							host.nodes[side].maxCostGwei = ether / gwei // geth's default
						}
						c.play(w.ledgers[side])
						w.traffic = traffic{}
						w.ledgers[side].receive(1, 120)
					}})
					if result.Violation != nil {
						t.Fatal(result.Violation)
					}
					reverts, tip := w.ledgers[side].waste()
					t.Logf("%d s, %d batches reverted, and the last tipped %.1f gwei", w.ticks, reverts, float64(tip)/gwei)
					if !isAlone && c.holdsUpLeader {
						reverts -= 4
					}
					if reverts > c.reverts || tip > max(c.tip, 2*gwei) {
						t.Fail()
					}
				})
			}
		}
	}
}

// defaultTerms has the default sizes and limits, but shorter waits.
func defaultTerms(s protocol.Side) terms {
	config := coordinator.DefaultConfig()
	return terms{
		blockTicks: [...]int{3, 1}[s], depths: [...]uint64{3, 6, 8}, checkpointSize: uint64(bridge.DefaultSettings(s).CheckpointSize),
		limits: [...]coordinator.LedgerConfig{config.Ashgrove, config.Brindle.LedgerConfig}[s],
	}
}

func (w *world) pass(ticks int) {
	for range ticks {
		w.tick()
	}
}

// toNewcomers returns the other ledger's call that pays that many new accounts on this one, which cost the most gas.
func (l *ledger) toNewcomers(count int, amount protocol.Amount) *transaction {
	payments := make([]payment, count)
	for i := range payments {
		payments[i] = payment{common.BytesToAddress(l.w.freshHash().Bytes()), amount}
	}
	return l.other().pay(users[0], 0, payments)
}

// receive sends that many transfers to the ledger in one block, and wants everything delivered in that many seconds.
func (l *ledger) receive(count, limit int) {
	for ; count > 0; count -= 100 {
		l.other().submit(l.toNewcomers(min(count, 100), unit))
	}
	l.w.settle(limit)
}

// receiveStream sends the ledger more than a checkpoint. The Vault gets it in one block, and has to split it. The Minter
// cannot, so it gets a backlog of smaller blocks.
func (l *ledger) receiveStream() {
	traffic := l.w.traffic
	defer func() { l.w.traffic = traffic }()
	l.w.traffic.rate = 0
	if l.Side == protocol.Ashgrove {
		l.receive(500, 200)
		return
	}
	l.w.settle(60) // A standby would rightly take over work that was waiting throughout.
	for _, c := range l.w.coordinators {
		c.frozen = true
	}
	for range 10 {
		l.other().submit(l.toNewcomers(50, unit))
		l.w.pass(l.other().blockTicks)
	}
	l.w.pass(3 * l.other().blockTicks)
	for _, c := range l.w.coordinators {
		c.frozen = false
	}
	l.w.paced = l
	l.w.settle(200)
	l.w.paced = nil
}

// moveBaseFee changes the base fee as fast as EIP-1559 allows.
func (l *ledger) moveBaseFee(to int64) {
	for l.baseFee != to {
		l.baseFee = min(max(to, l.baseFee-l.baseFee/8), l.baseFee+l.baseFee/8)
		l.w.pass(l.blockTicks)
	}
}

// settle wants every transfer to have ended within that many seconds.
func (w *world) settle(limit int) {
	isBusy := func(l *ledger) bool {
		return l.head().books.consumed != l.other().head().books.tip() || slices.ContainsFunc(l.pool, func(tx *transaction) bool { return !tx.signed })
	}
	for start := w.ticks; slices.ContainsFunc(w.ledgers[:], isBusy); w.tick() {
		if w.ticks > start+limit {
			w.fail(stalled, "after %d s the inboxes are at %s and %s: %q", limit, w.ledgers[0].head().books.consumed, w.ledgers[1].head().books.consumed, w.coordinators[0].complaints)
		}
	}
}

func (w *world) demandComplaint(l *ledger, about string) {
	if said := w.coordinators[0].complaints[l.other().Side]; !strings.Contains(said, about) {
		w.fail(stalled, "the coordinator says %q, and nothing of %s", said, about)
	}
}

// waste counts the coordinators' batches that reverted, and returns the tip of the last batch.
func (l *ledger) waste() (reverts int, tip int64) {
	for _, b := range l.chain() {
		for _, r := range b.receipts {
			if r.tx.signed && r.Err != nil {
				reverts++
			} else if r.tx.signed {
				tip = r.tx.tip
			}
		}
	}
	return reverts, tip
}
