package monitor_test

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	ashgrove, brindle = protocol.Ashgrove, protocol.Brindle
	unit              = protocol.Unit
)

var (
	vault, minter, dollar = bindings.NewVault(), bindings.NewMinter(), bindings.NewDollarToken()

	admin, user, blocked, robber = common.Address{0xa}, common.Address{0xb}, common.Address{0xc}, common.Address{0xd}

	pauseKey = evmtest.Key("monitor")
	quorum   = []keys.Key{evmtest.Key(1), evmtest.Key(2), evmtest.Key(3)}

	confirmations = [2][3]uint32{{8, 16, 32}, {3, 6, 12}}
	deployment    = evmtest.Deployment(admin, 1, 2)
)

func wide(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }

// world is a bridge with the default confirmations and block times, some traffic, honest deliveries, and a monitor.
type world struct {
	*testing.T
	now     time.Time
	ends    [2]protocol.End
	ledgers [2]*evmtest.Chain
	nodes   [2]*evmtest.Node // the monitor's
	halted  [2]bool
	sleepy  [2]bool // the ledger makes a block only for a transaction from the monitor
	idle    bool    // nobody delivers
	quiet   bool    // nobody sends a transfer
	tagLag  uint64  // if not zero, each ledger's finalized block follows so many seconds behind its head

	isLimited [2]atomic.Bool // the nodes of an overlapped monitor
	sends     [2]sendFaults
	callDelay [2]atomic.Int64

	config     monitor.Config
	monitor    *monitor.Monitor // nil while it is down
	memory     monitor.Memory
	clockError time.Duration
	found      map[judge.Kind]bool // every kind that has been open
	suspicions []monitor.Alert     // every one so far, because a later one replaces it, and a restart forgets it
}

// start returns a world in which transfers have been going both ways, and the monitor has just restarted.
func start(t *testing.T) *world {
	t.Parallel()
	warmUp.Do(func() { warm = newWorld(t) })
	w := warm.branch(t)
	w.monitor = warm.monitor
	w.restart()
	w.run(12 * time.Second)
	return w
}

// branch returns a world with the same past, its own future, and no monitor.
func (w *world) branch(t *testing.T) *world {
	b := &world{T: t, now: w.now, ends: w.ends, config: monitor.DefaultConfig(), found: map[judge.Kind]bool{}}
	for side, l := range w.ledgers {
		b.ledgers[side] = l.Clone(&b.now)
		b.nodes[side] = &evmtest.Node{Chain: b.ledgers[side]}
	}
	return b
}

// Blocks never change, so every test can branch off from one history.
var (
	warmUp sync.Once
	warm   *world
)

// deployed returns a world with no transfers and no monitor.
func deployed(t *testing.T) *world { return deployedWith(t, [2]protocol.FinalityTag{}) }

func deployedWith(t *testing.T, tags [2]protocol.FinalityTag) *world {
	w := blank(t)
	for _, side := range protocol.Sides {
		w.deploy(side, tags[side])
	}
	return w
}

// blank returns a world with no contracts.
func blank(t *testing.T) *world {
	w := &world{T: t, now: time.Unix(1_800_000_000, 0), config: monitor.DefaultConfig(), found: map[judge.Kind]bool{}}
	w.ends = [2]protocol.End{deployment.Ashgrove, deployment.Brindle}
	for side, end := range w.ends {
		w.ledgers[side] = evmtest.NewChain(end.ChainID, &w.now)
		w.nodes[side] = &evmtest.Node{Chain: w.ledgers[side]}
	}
	return w
}

func newWorld(t *testing.T) *world {
	w := deployed(t)
	w.restart()
	w.run(34 * 12 * time.Second)
	for _, side := range protocol.Sides {
		if cursors := w.status(side).Cursors; cursors[0].Count == 0 || cursors[1].Count == 0 {
			t.Errorf("the %s has consumed only %+v", side.Contract(), cursors)
		}
	}
	return w
}

func (w *world) deploy(side protocol.Side, tag protocol.FinalityTag) {
	chosen := settings(side)
	chosen.FinalityTag = tag
	token := w.ends[side].Token
	setup := [2][]evmtest.Tx{ashgrove: {
		{From: admin, To: token, Data: dollar.PackMint(user, wide(1e9*unit))},
		{From: admin, To: token, Data: dollar.PackBlacklist(blocked)},
		{From: user, To: token, Data: dollar.PackApprove(w.ends[side].Bridge, wide(1e9*unit))},
	}, brindle: {{From: admin, To: w.ends[side].Custodian, Data: bridge.Mint.PackSetRefused(blocked, true)}}}[side]
	must.Do(w.ledgers[side].Deploy(w.route(side), admin, admin, chosen, append(setup, funding(1_000))...))
}

func settings(side protocol.Side) bridge.Settings {
	s := evmtest.Settings(side, admin, evmtest.Addresses(quorum...), pauseKey.Address())
	s.Caps = protocol.CapLimits{Daily: 10_000_000 * unit, Burst: 10_000_000 * unit, Refill: 40 * time.Second}
	s.CheckpointSize = 1 // Every delivery then counts as full, so the Slot lets a thief deliver in each block.
	return s
}

func (w *world) deployment() protocol.Deployment {
	return protocol.Deployment{Ashgrove: w.ends[ashgrove], Brindle: w.ends[brindle]}
}

func (w *world) route(source protocol.Side) protocol.Leg {
	return w.deployment().Leg(source.Outbound())
}

// funding sets the pause key's balance, in whole native tokens.
func funding(balance uint64) evmtest.Tx {
	return evmtest.Tx{Effect: func(world *state.StateDB) {
		world.SetBalance(pauseKey.Address(), new(uint256.Int).Mul(uint256.NewInt(balance), uint256.NewInt(1e18)), 0)
	}}
}

func (w *world) fund(side protocol.Side, balance uint64) { w.ledgers[side].Submit(funding(balance)) }

// call puts a transaction into the side's next block. It may revert, as a delivery does once the bridge is paused.
func (w *world) call(side protocol.Side, from, to common.Address, input []byte) {
	w.ledgers[side].Submit(evmtest.Tx{From: from, To: to, Data: input})
}

func (w *world) mine(side protocol.Side) {
	l := w.ledgers[side]
	if l.MinePending(uint64(w.now.Unix())); w.tagLag != 0 {
		l.Finalized = max(l.Finalized, l.Tip().Number-min(l.Tip().Number, w.tagLag/evmtest.BlockSeconds[side]))
	}
}

// catchUp makes the blocks that a halt missed, with the timestamps that they would have had.
func (w *world) catchUp(side protocol.Side, blockTime uint64) {
	for l := w.ledgers[side]; l.Tip().Time+blockTime <= uint64(w.now.Unix()); {
		l.MinePending(l.Tip().Time + blockTime)
	}
}

// stop keeps what a restart would find on disk.
func (w *world) stop() {
	text := must.Get(json.Marshal(w.monitor.Memory()))
	w.monitor, w.memory = nil, monitor.Memory{}
	must.Do(json.Unmarshal(text, &w.memory))
}

func (w *world) restart() {
	if w.monitor != nil {
		w.stop()
	}
	w.monitor = monitor.New(w.config, w.deployment(), [2]ethrpc.Client{&echoing{Node: w.nodes[ashgrove]}, &echoing{Node: w.nodes[brindle]}}, pauseKey, w.memory)
}

// describeLedgers restarts the monitor with the ledgers' true block time, and the promise that neither backdates blocks.
func (w *world) describeLedgers() {
	w.config.Ashgrove.MinBlockTime.Duration = 12 * time.Second
	w.config.Ashgrove.MaxBackdating.Duration, w.config.Brindle.MaxBackdating.Duration = time.Second, time.Second
	w.restart()
}

func (w *world) wipe() {
	w.monitor, w.memory = nil, monitor.Memory{}
	w.restart()
}

func (w *world) run(duration time.Duration) {
	for range duration / time.Second {
		if w.now = w.now.Add(time.Second); w.now.Unix()%4 == 1 && !w.quiet {
			w.traffic(w.now.Unix() / 4)
		}
		for _, side := range protocol.Sides {
			if w.now.Unix()%int64(evmtest.BlockSeconds[side]) != 0 || w.halted[side] || (w.sleepy[side] && w.ledgers[side].Mempool == nil) {
				continue
			}
			// Ashgrove's blocks deliver from Brindle, and the next of Brindle's from Ashgrove.
			if !w.idle && w.now.Unix()%12 == int64(side) {
				w.relay(side, w.confirmed(side.Other()))
			}
			w.mine(side)
		}
		w.step()
		w.step()
	}
}

func (w *world) step() {
	if w.monitor == nil {
		return
	}
	_ = w.monitor.Step(w.Context(), w.now.Add(w.clockError)) // What matters shows in pauses and alerts.
	for _, kind := range w.findings() {
		w.found[kind] = true
	}
	for _, alert := range w.monitor.Alerts(w.now) {
		if alert.Name == monitor.Suspicious && !slices.Contains(w.suspicions, alert) {
			w.suspicions = append(w.suspicions, alert)
		}
	}
}

func (w *world) traffic(n int64) {
	amount, to := []protocol.Amount{100, 200, 2_000, 300, 30_000}[n%5]*unit+protocol.Amount(n%1000), user
	if n%7 == 0 {
		to = blocked
	}
	w.call(ashgrove, user, w.inService(ashgrove), vault.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: wide(amount)}))
	if n%2 == 0 {
		w.call(brindle, user, w.inService(brindle), minter.PackBurn(bindings.IMinterBurn{Recipient: to, Amount: wide(amount * 2 / 3), ChainId: common.Big1}))
	}
}

// truth is a side's bridge through a node that has nothing wrong with it.
func (w *world) truth(side protocol.Side) bridge.Bridge {
	return bridge.Bridge{RPC: &evmtest.Node{Chain: w.ledgers[side]}, End: w.ends[side]}
}

func (w *world) status(side protocol.Side) bridge.Status {
	return must.Get(w.truth(side).Status(w.Context(), w.ledgers[side].Tip().Hash))
}

func (w *world) books(side protocol.Side) bridge.Books {
	_, books, err := w.truth(side).StatusAndBooks(w.Context(), w.ledgers[side].Tip().Hash)
	must.Do(err)
	return books
}

func (w *world) inService(side protocol.Side) common.Address {
	if len(w.ends[side].Earlier) == 0 {
		return w.ends[side].Bridge
	}
	return w.status(side).Contracts.Endpoint
}

// undelivered returns the entries after the inbox's cursors that have so many confirmations.
func (w *world) undelivered(inbox protocol.Side, confirmations [3]uint32) (entries [3][]protocol.Entry) {
	source, ledger, cursors := w.truth(inbox.Other()), w.ledgers[inbox.Other()], w.status(inbox).Cursors
	for _, b := range ledger.Blocks {
		for _, log := range b.Logs {
			// The lane is the first topic. The first word is the count before the run, and the fifth has its length.
			if log.Topics[0] != bridge.QueuedTopic ||
				binary.BigEndian.Uint64(log.Data[24:])+uint64(binary.BigEndian.Uint16(log.Data[128+protocol.HeaderSize:])) <= cursors[log.Topics[1][31]].Count {
				continue
			}
			if run := must.Get(source.ParseQueued(&log)); ledger.Tip().Number+1-run.Block >= uint64(confirmations[run.Lane]) {
				entries[run.Lane] = append(entries[run.Lane], run.Entries[max(cursors[run.Lane].Count, run.Before.Count)-run.Before.Count:]...)
			}
		}
	}
	return entries
}

// confirmed returns the confirmations that the newest final entries of a source have.
func (w *world) confirmed(source protocol.Side) (confirmations [3]uint32) {
	height := w.ledgers[source].Tip().Number
	rule := must.Get(w.truth(source).Finality(w.Context(), w.status(source), height))
	for lane := range confirmations {
		confirmations[lane] = uint32(height + 1 - rule.FinalBlock(lane, height))
	}
	return confirmations
}

// relay delivers true entries, in the lanes whose cursors are true.
func (w *world) relay(inbox protocol.Side, confirmations [3]uint32) {
	entries := w.undelivered(inbox, confirmations)
	for lane, isTrue := range w.trueLanes(inbox) {
		if !isTrue {
			entries[lane] = nil
		}
	}
	w.deliver(inbox, entries)
}

func (w *world) trueLanes(inbox protocol.Side) (lanes [3]bool) {
	all, tip := w.undelivered(inbox, [3]uint32{}), w.status(inbox.Other()).Outbox
	for lane, position := range w.status(inbox).Consumed() {
		for _, entry := range all[lane] {
			position = position.Extend(entry)
		}
		lanes[lane] = position.Hash == tip[lane].Hash
	}
	return lanes
}

// deliver has the quorum sign whatever it is given.
func (w *world) deliver(inbox protocol.Side, entries [3][]protocol.Entry) {
	status := w.status(inbox)
	d := evmtest.Delivery{Checkpoint: status.Consumed()}
	for lane := range entries {
		for _, entry := range entries[lane] {
			d.AddTo(lane, entry)
		}
	}
	d.Sign(w.route(inbox.Other()), status.Epoch, quorum...)
	w.call(inbox, robber, w.inService(inbox), d.Calldata())
}

// forge puts invented entries into the inbox's next block, and runs until that is out.
func (w *world) forge(inbox protocol.Side, count int, entry protocol.Entry) {
	var entries [3][]protocol.Entry
	entries[protocol.DefaultLaneLimits.LaneOf(entry.Amount)] = slices.Repeat([]protocol.Entry{entry}, count)
	w.deliver(inbox, entries)
	w.nextBlock(inbox)
}

func (w *world) nextBlock(side protocol.Side) {
	for before := w.ledgers[side].Tip(); w.ledgers[side].Tip() == before; {
		w.run(time.Second)
	}
}

func (w *world) loot(inbox protocol.Side, amount protocol.Amount) protocol.Entry {
	if inbox == ashgrove {
		return protocol.Entry{Kind: protocol.Burn, Recipient: robber, Amount: amount}
	}
	return protocol.Entry{Kind: protocol.Deposit, Sender: robber, Recipient: robber, Amount: amount, Detail: uint64(w.now.Unix()) + 3600}
}

func (w *world) asAdmin(side protocol.Side, input []byte) {
	w.call(side, admin, w.inService(side), input)
	w.nextBlock(side)
}

// govern calls a side's Governance, and runs until that block is out.
func (w *world) govern(side protocol.Side, from common.Address, input []byte) {
	w.call(side, from, w.status(side).Contracts.Governance, input)
	w.nextBlock(side)
}

// timelocked schedules a call, and makes it in the block after.
func (w *world) timelocked(side protocol.Side, contract common.Address, input []byte) {
	w.govern(side, admin, bridge.Governance.PackSchedule(contract, input))
	w.call(side, admin, contract, input)
	w.nextBlock(side)
}

func (w *world) gift(amount protocol.Amount) {
	w.call(ashgrove, user, w.ends[ashgrove].Token, dollar.PackTransfer(w.ends[ashgrove].Custodian, wide(amount)))
}

// drain takes from the Escrow as a broken token could, and inflate mints as a broken Minter could.
func (w *world) drain(amount protocol.Amount) {
	w.call(ashgrove, w.ends[ashgrove].Custodian, w.ends[ashgrove].Token, dollar.PackTransfer(robber, wide(amount)))
}

func (w *world) inflate(amount protocol.Amount) {
	w.call(brindle, w.inService(brindle), w.ends[brindle].Custodian, bridge.Mint.PackMintMany(protocol.AppendPayment(nil, robber, amount), common.Big0))
}

func (w *world) findings() (kinds []judge.Kind) {
	for _, finding := range w.monitor.Memory().Incidents.Open {
		kinds = append(kinds, finding.Kind)
	}
	return kinds
}

func (w *world) fires(name string, side protocol.Side) bool {
	return slices.ContainsFunc(w.monitor.Alerts(w.now.Add(w.clockError)), func(a monitor.Alert) bool { return a.Name == name && a.Ledger == side.String() })
}

// wantRunning can look at the present alone, since nothing but the admin ends a pause.
func (w *world) wantRunning() {
	w.Helper()
	if w.status(ashgrove).Paused || w.status(brindle).Paused || len(w.findings()) > 0 {
		w.Fatalf("the bridge is paused, or about to be: %+v", w.monitor.Memory().Incidents.Open)
	}
}

// wantCalm is wantRunning for a monitor that is known to be looking.
func (w *world) wantCalm() {
	w.Helper()
	w.wantRunning()
	if alerts := w.monitor.Alerts(w.now); len(alerts) > 0 {
		w.Fatalf("alerts are firing: %+v", alerts)
	}
}

// wantCalmButForMovedReleases is wantCalm for a monitor that has missed blocks. It allows a suspicion that names a
// release which a reorg did move into an earlier block, because the ledgers show that just as they show an early one.
func (w *world) wantCalmButForMovedReleases() {
	w.Helper()
	w.wantRunning()
	latest := map[common.Hash]uint64{} // each transaction's highest block on any branch
	for _, branch := range w.ledgers[ashgrove].History {
		for _, b := range branch.Blocks {
			for _, a := range b.Txs {
				latest[a.Hash] = max(latest[a.Hash], b.Number)
			}
		}
	}
	alerts := append(w.monitor.Alerts(w.now), w.suspicions...)
	for _, b := range w.ledgers[ashgrove].Blocks {
		for _, log := range b.Logs {
			if release, err := w.truth(ashgrove).ParseConsumption(&log); err == nil && b.Number < latest[log.TxHash] {
				text := fmt.Sprintf("The Vault consumed lane %d up to entry %d,", release.Lane, release.End.Count)
				alerts = slices.DeleteFunc(alerts, func(a monitor.Alert) bool { return a.Name == monitor.Suspicious && strings.HasPrefix(a.Text, text) })
			}
		}
	}
	if len(alerts) > 0 {
		w.Fatalf("alerts are firing: %+v", alerts)
	}
}

func (w *world) wantAlert(name string, side protocol.Side) {
	w.Helper()
	if !w.fires(name, side) {
		w.Errorf("%s is not firing on %s; the alerts are %+v", name, side, w.monitor.Alerts(w.now))
	}
}

// wantPaused returns how long each side took.
func (w *world) wantPaused(within time.Duration, why ...judge.Kind) (took [2]time.Duration) {
	w.Helper()
	for waited := time.Duration(0); ; waited += time.Second {
		for _, side := range protocol.Sides {
			if !w.status(side).Paused {
				took[side] = waited + time.Second
			}
		}
		if max(took[ashgrove], took[brindle]) <= waited {
			break
		}
		if waited == within {
			w.Fatalf("not paused on both sides after %s; the alerts are %+v", within, w.monitor.Alerts(w.now))
		}
		w.run(time.Second)
	}
	if !slices.ContainsFunc(w.findings(), func(kind judge.Kind) bool { return slices.Contains(why, kind) }) {
		w.Fatalf("paused for %v, not for %v", w.findings(), why)
	}
	return took
}
