package fillersim

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const (
	dollar = protocol.Unit
	// maxRounds is how often a filler steps in one tick, if it has more to do.
	maxRounds = 4
)

var (
	// depths are the lanes' confirmations on both ledgers. Only the fault deepReorg goes as deep.
	depths     = [protocol.Lanes]uint32{4, 5, 6}
	fillerKeys = []keys.Key{evmtest.Key("filler", 0), evmtest.Key("filler", 1)}
	senders    = []common.Address{{0x5e, 1}, {0x5e, 2}, {0x5e, 3}}
)

// world is one run. All that varies comes from random.
type world struct {
	t      testing.TB
	seed   uint64
	random *rand.Rand
	ticks  int
	// reached counts the noteworthy states, and trace is told all that happens.
	reached map[string]int
	trace   func(format string, args ...any)

	bridge     *audittest.World
	home, dest *ledger
	blockTicks int // of the home ledger
	hosts      []*host
	payments   map[common.Address]*payment // by recipient
	orders     map[common.Hash]order       // by transaction
	load       float64                     // the chance of a deposit in each tick

	isStalled bool // Nothing is delivered.
	undo      map[int][]func()
	active    map[string]bool
	stops     stops
}

// host is one filler's machine.
type host struct {
	key    keys.Key
	config filler.RouteConfig
	nodes  [2][]*node
	// process is nil after a crash, which leaves it nothing.
	process *filler.Filler
	isOff   bool
}

func newWorld(t testing.TB, seed uint64) *world {
	return &world{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), reached: map[string]int{}, trace: func(string, ...any) {},
		payments: map[common.Address]*payment{}, orders: map[common.Hash]order{}, undo: map[int][]func(){}, active: map[string]bool{}, blockTicks: 3,
	}
}

func accounts() []common.Address { return slices.Concat(senders, evmtest.Addresses(fillerKeys...)) }

// open starts the ledgers of a bridge, with no filler yet.
func (w *world) open(bridge *audittest.World) {
	w.bridge = bridge
	bridge.Must(bridge.Brindle.Mine(evmtest.Tx{Effect: func(s *state.StateDB) {
		for _, key := range fillerKeys {
			s.AddBalance(key.Address(), new(uint256.Int).Mul(uint256.NewInt(params.Ether), uint256.NewInt(1_000)), 0)
		}
	}}))
	w.home, w.dest = w.newLedger(protocol.Ashgrove), w.newLedger(protocol.Brindle)
	w.home.chain.Pass(int(depths[protocol.Lanes-1]))
	w.dest.chain.Pass(int(depths[protocol.Lanes-1]))
}

// hire adds a filler with three nodes of each ledger.
func (w *world) hire(policy func(*filler.RouteConfig)) *host {
	h := &host{key: fillerKeys[len(w.hosts)], config: filler.DefaultConfig().Brindle}
	h.config.CoinPrice, h.config.MaxStall.Duration = 0, 8*time.Second
	policy(&h.config)
	for side, l := range []*ledger{w.home, w.dest} {
		for range 3 {
			h.nodes[side] = append(h.nodes[side], l.newNode())
		}
	}
	w.hosts = append(w.hosts, h)
	return h
}

// play draws a story, plays it, and then demands that the fillers recover.
func (w *world) play() {
	w.blockTicks, w.load = w.between(2, 4), pick(w, 0.2, 0.5, 0.9)
	w.open(audittest.NewDeep(w.t, depths, accounts()...))
	for range w.between(1, len(fillerKeys)) {
		w.hire(func(c *filler.RouteConfig) {
			c.MaxAtRisk, c.MaxPerSender = pick[protocol.Amount](w, 1_500, 5_000, 50_000)*dollar, pick[protocol.Amount](w, 1_000, 3_000, 50_000)*dollar
			c.Confirmations = []filler.Tier{{UpTo: 500 * dollar, Blocks: 1}, {UpTo: 4_000 * dollar, Blocks: uint64(w.between(1, 3))}}
			c.MinFeeBps, c.MaxTxGas = pick[uint16](w, 0, 3), pick[uint64](w, 400_000, params.MaxTxGas)
		})
	}
	var chosen []fault
	switch w.pass(6); w.between(1, 5) {
	case 1: // The next delivery makes a waiting fill harmless, so here there is none, and the limit is soon reached.
		chosen, w.isStalled, w.load = append(chosen, pick(w, delays...), pick(w, delays...), pick(w, faults[2:5]...)), true, pick(w, 0.3, 0.9)
		w.after(50, func() { w.isStalled = false })
		for _, h := range w.hosts {
			h.config.MaxAtRisk, h.config.MaxStall.Duration, h.process = protocol.Amount(w.between(2_000, 6_000))*dollar, time.Hour, nil
			h.config.MaxPerSender = h.config.MaxAtRisk
		}
		w.pass(6)
	case 2:
		chosen = append(chosen, faults[0], delays[0])
	default:
		for range w.between(2, 5) {
			chosen = append(chosen, pick(w, slices.Concat(faults, delays)...))
		}
	}
	for range w.between(40, 70) {
		if w.chance(0.2) {
			w.inject(pick(w, chosen...))
		}
		if w.chance(w.load) {
			w.deposit()
		}
		w.pass(1)
	}
	w.judgeEnd()
}

// pass runs ticks of a second, in each of which the destination makes a block.
func (w *world) pass(ticks int) {
	for range ticks {
		w.ticks++
		w.dest.chain.Wait(1)
		for _, undo := range w.undo[w.ticks] {
			undo()
		}
		delete(w.undo, w.ticks)
		if w.ticks%w.blockTicks == 0 {
			w.home.produce()
		}
		if !w.isStalled && w.chance(0.8) {
			w.deliver()
		}
		w.dest.produce()
		w.judgeBlocks()
		w.noteStops()
		for _, i := range w.random.Perm(len(w.hosts)) {
			w.step(w.hosts[i])
		}
	}
}

func (w *world) now() time.Time { return w.bridge.Fresh()[0].Now() }

func (w *world) step(h *host) {
	if h.isOff {
		return
	}
	if h.process == nil {
		var quorums [2]*ethrpc.Quorum
		for side, nodes := range h.nodes {
			quorums[side] = ethrpc.NewSerialQuorum(nodes[0], nodes[1], nodes[2])
		}
		h.process = filler.New(filler.Options{
			Route: protocol.OnlyRoute(w.bridge.Deployment), Home: quorums[protocol.Ashgrove], Destination: quorums[protocol.Brindle],
			HomeMaxAge: time.Minute, Config: h.config, Key: h.key, Log: slog.New(slog.DiscardHandler),
		})
	}
	for range maxRounds {
		err := h.process.Step(w.t.Context(), w.now())
		report := h.process.Report()
		w.logf("filler %.2x: %s at risk, %s lost; stop: %v; error: %v", h.key.Address(), report.AtRisk, report.Lost, report.Stop, err)
		if err != nil || !h.process.HasMore() {
			return
		}
	}
}

// deliver stands for the signers and the coordinator. It offers the next block all that is final.
func (w *world) deliver() {
	status := w.dest.status()
	var entries []protocol.Entry
	for lane, cursor := range status.Consumed() {
		waiting, _, _ := w.home.after(lane, cursor)
		entries = append(entries, waiting...)
	}
	if len(entries) > 0 && !status.Paused {
		data := evmtest.Deliver(w.bridge.Deployment.Leg(protocol.Deposits), status.Epoch, status.Consumed(), audittest.Signers, entries...)
		w.dest.submit(audittest.Admin, w.bridge.Deployment.Brindle.Bridge, data)
	}
}

func (w *world) logf(format string, args ...any) {
	w.trace("%4d  "+format, append([]any{w.ticks}, args...)...)
}

func (w *world) fail(kind, format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d: %s at tick %d: %s", w.seed, kind, w.ticks, fmt.Sprintf(format, args...))
}

func (w *world) chance(p float64) bool     { return w.random.Float64() < p }
func (w *world) between(low, high int) int { return low + w.random.IntN(high-low+1) }

func pick[T any](w *world, among ...T) T { return among[w.random.IntN(len(among))] }
