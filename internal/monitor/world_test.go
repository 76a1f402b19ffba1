package monitor_test

import (
	"encoding/binary"
	"encoding/json"
	"math/big"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

const (
	ashgrove, brindle = judge.Ashgrove, judge.Brindle
	unit              = protocol.Unit
)

var (
	vault, minter, dollar = bindings.NewVault(), bindings.NewMinter(), bindings.NewDollarToken()

	admin, user, blocked, robber = common.Address{0xa}, common.Address{0xb}, common.Address{0xc}, common.Address{0xd}

	pauseKey = testKey(9)
	quorum   = slices.SortedFunc(slices.Values([]keys.Key{testKey(1), testKey(2), testKey(3)}),
		func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) })

	depths     = [2][3]uint32{{8, 16, 32}, {3, 6, 12}}
	deployment = protocol.Deployment{
		Ashgrove: protocol.End{ChainID: 1, Token: crypto.CreateAddress(admin, 0), Bridge: crypto.CreateAddress(admin, 1)},
		Brindle:  protocol.End{ChainID: 2, Token: crypto.CreateAddress(crypto.CreateAddress(admin, 2), 1), Bridge: crypto.CreateAddress(admin, 2)},
	}
	ends = [2]protocol.End{deployment.Ashgrove, deployment.Brindle}
)

func testKey(n byte) keys.Key {
	return keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{n})))
}

func wide(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world is a bridge with the default depths and block times, some traffic, honest deliveries, and a monitor.
type world struct {
	*testing.T
	now     time.Time
	ledgers [2]*ledger
	nodes   [2]*node // the monitor's
	halted  [2]bool
	idle    bool // nobody delivers

	config     monitor.Config
	monitor    *monitor.Monitor // nil while it is down
	memory     monitor.Memory
	clockError time.Duration
}

// start returns a world in which transfers have been going both ways, and the monitor has just restarted.
func start(t *testing.T) *world {
	t.Parallel()
	warmUp.Do(func() { warm = newWorld(t) })
	w := &world{T: t, now: warm.now, config: monitor.DefaultConfig(), monitor: warm.monitor}
	for side, l := range warm.ledgers {
		w.ledgers[side] = &ledger{
			id: l.id, clock: &w.now, history: slices.Clip(l.history), waiting: slices.Clip(l.waiting), floorTip: l.floorTip, serial: l.serial,
		}
		w.nodes[side] = &node{of: w.ledgers[side]}
	}
	w.restart()
	w.run(12 * time.Second)
	return w
}

// Blocks never change, so every test can branch off from one history.
var (
	warmUp sync.Once
	warm   *world
)

func newWorld(t *testing.T) *world {
	w := &world{T: t, now: time.Unix(1_800_000_000, 0), config: monitor.DefaultConfig()}
	for _, side := range judge.Sides {
		w.ledgers[side] = &ledger{id: ends[side].ChainID, clock: &w.now, floorTip: common.Big0}
		w.nodes[side] = &node{of: w.ledgers[side]}
		w.deploy(side)
		w.ledgers[side].mine()
	}
	w.restart()
	w.run(34 * 12 * time.Second)
	for _, side := range judge.Sides {
		if cursors := w.status(side).Cursors; cursors[0].Count == 0 || cursors[1].Count == 0 {
			t.Errorf("the %s has consumed only %+v", side.Contract(), cursors)
		}
	}
	return w
}

func (w *world) deploy(side judge.Side) {
	l, far := w.ledgers[side], ends[side.Other()]
	config := bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(far.ChainID), Remote: far.Bridge, RemoteToken: far.Token, Depths: depths[side],
		CheckpointSize: 400, Threshold: 3, DailyCap: uint64(10_000_000 * unit), BurstCap: uint64(10_000_000 * unit),
		Admin: admin, Monitors: []common.Address{pauseKey.Address()}, Timelock: 1,
	}
	for _, key := range quorum {
		config.Signers = append(config.Signers, key.Address())
	}
	create := func(nonce uint64, contract *bind.MetaData, arguments []byte) {
		l.do(func(evm *runtime.Config) {
			evm.Origin = admin
			evm.State.SetNonce(admin, nonce, 0)
			if _, _, _, err := runtime.Create(append(common.FromHex(contract.Bin), arguments...), evm); err != nil {
				w.Fatal(err)
			}
		})
	}
	w.fund(side, 1_000)
	if side == brindle {
		create(2, &bindings.MinterMetaData, minter.PackConstructor(config))
		l.call(admin, ends[side].Bridge, minter.PackSetRefused(blocked, true))
		return
	}
	token := ends[side].Token
	create(0, &bindings.DollarTokenMetaData, dollar.PackConstructor(admin))
	create(1, &bindings.VaultMetaData, vault.PackConstructor(config, token))
	l.call(admin, token, dollar.PackMint(user, wide(1e9*unit)))
	l.call(admin, token, dollar.PackBlacklist(blocked))
	l.call(user, token, dollar.PackApprove(ends[side].Bridge, wide(1e9*unit)))
}

// fund sets the pause key's balance, in whole coins.
func (w *world) fund(side judge.Side, coins uint64) {
	w.ledgers[side].do(func(evm *runtime.Config) {
		evm.State.SetBalance(pauseKey.Address(), new(uint256.Int).Mul(uint256.NewInt(coins), uint256.NewInt(1e18)), 0)
	})
}

// stop keeps what a restart would find on disk.
func (w *world) stop() {
	text := must(json.Marshal(w.monitor.Memory()))
	w.monitor, w.memory = nil, monitor.Memory{}
	must(0, json.Unmarshal(text, &w.memory))
}

func (w *world) restart() {
	if w.monitor != nil {
		w.stop()
	}
	w.monitor = monitor.New(w.config, deployment, [2]chain.Ledger{w.nodes[ashgrove], w.nodes[brindle]}, pauseKey, w.memory)
}

func (w *world) wipe() {
	w.monitor, w.memory = nil, monitor.Memory{}
	w.restart()
}

func (w *world) run(duration time.Duration) {
	for range duration / time.Second {
		w.now = w.now.Add(time.Second)
		if w.now.Unix()%4 == 1 {
			w.traffic(w.now.Unix() / 4)
		}
		for side, blockTime := range []int64{12, 1} {
			if w.now.Unix()%blockTime != 0 || w.halted[side] {
				continue
			}
			// Ashgrove's blocks deliver from Brindle, and the next of Brindle's from Ashgrove.
			if !w.idle && w.now.Unix()%12 == int64(side) {
				w.relay(judge.Side(side), depths[1-side])
			}
			w.ledgers[side].mine()
		}
		for i := 0; i < 2 && w.monitor != nil; i++ {
			_ = w.monitor.Step(w.Context(), w.now.Add(w.clockError)) // What matters shows in pauses and alerts.
		}
	}
}

func (w *world) traffic(n int64) {
	amount, to := []protocol.Amount{100, 200, 2_000, 300, 30_000}[n%5]*unit+protocol.Amount(n%1000), user
	if n%7 == 0 {
		to = blocked
	}
	w.ledgers[ashgrove].call(user, ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: wide(amount)}))
	if n%2 == 0 {
		w.ledgers[brindle].call(user, ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: to, Amount: wide(amount * 2 / 3), ChainId: common.Big1}))
	}
}

// truth is a side's bridge through a node that has nothing wrong with it.
func (w *world) truth(side judge.Side) chain.Bridge {
	return chain.Bridge{Ledger: &node{of: w.ledgers[side], seen: len(w.ledgers[side].history) - 1}, End: ends[side]}
}

func (w *world) status(side judge.Side) chain.Status {
	return must(w.truth(side).Status(w.Context(), w.ledgers[side].head().Hash))
}

// undelivered returns the entries after the inbox's cursors that have so many confirmations.
func (w *world) undelivered(inbox judge.Side, confirmations [3]uint32) (entries [3][]protocol.Entry) {
	source, blocks, cursors := w.truth(inbox.Other()), w.ledgers[inbox.Other()].blocks(), w.status(inbox).Cursors
	for _, b := range blocks {
		for _, log := range b.logs {
			// The lane is the first topic, and the number the first word.
			if log.Topics[0] != chain.QueuedTopic || binary.BigEndian.Uint64(log.Data[24:]) <= cursors[log.Topics[1][31]].Count {
				continue
			}
			if q := must(source.ParseQueued(&log)); uint64(len(blocks))-q.Block >= uint64(confirmations[q.Lane]) {
				entries[q.Lane] = append(entries[q.Lane], q.Entry)
			}
		}
	}
	return entries
}

// relay delivers true entries, in the lanes whose cursors are true.
func (w *world) relay(inbox judge.Side, confirmations [3]uint32) {
	entries, cursors := w.undelivered(inbox, confirmations), w.status(inbox).Consumed()
	all, tip := w.undelivered(inbox, [3]uint32{}), w.status(inbox.Other()).Outbox
	for lane, position := range cursors {
		for _, entry := range all[lane] {
			position = position.Extend(entry)
		}
		if position.Hash != tip[lane].Hash {
			entries[lane] = nil
		}
	}
	w.deliver(inbox, entries)
}

// deliver has the quorum sign whatever it is given.
func (w *world) deliver(inbox judge.Side, entries [3][]protocol.Entry) {
	status := w.status(inbox)
	end := status.Consumed()
	var attestation bindings.IInboxAttestation
	var runs [3]bindings.IInboxRun
	for lane := range entries {
		for _, entry := range entries[lane] {
			end[lane], runs[lane].Entries = end[lane].Extend(entry), entry.Append(runs[lane].Entries)
		}
		attestation.Checkpoint[lane] = bindings.Position{Count: end[lane].Count, Hash: end[lane].Hash}
	}
	for _, key := range quorum {
		route := deployment.Route(protocol.Directions[inbox.Other()])
		signature := protocol.NewSignature(must(key.Sign(route.Digest(status.Epoch, end))))
		attestation.Signatures = append(attestation.Signatures, signature[:]...)
	}
	w.ledgers[inbox].call(robber, ends[inbox].Bridge, vault.PackDeliver([]bindings.IInboxAttestation{attestation}, runs))
}

// forge puts invented entries into the inbox's next block, and runs until that is out.
func (w *world) forge(inbox judge.Side, count int, entry protocol.Entry) {
	var entries [3][]protocol.Entry
	entries[protocol.LaneOf(entry.Amount)] = slices.Repeat([]protocol.Entry{entry}, count)
	w.deliver(inbox, entries)
	w.nextBlock(inbox)
}

func (w *world) nextBlock(side judge.Side) {
	for before := w.ledgers[side].head(); w.ledgers[side].head() == before; {
		w.run(time.Second)
	}
}

func (w *world) loot(inbox judge.Side, amount protocol.Amount) protocol.Entry {
	if inbox == ashgrove {
		return protocol.Entry{Kind: protocol.Burn, Sender: robber, Recipient: robber, Amount: amount}
	}
	return protocol.Entry{Kind: protocol.Deposit, Sender: robber, Recipient: robber, Amount: amount, Detail: uint64(w.now.Unix()) + 3600}
}

func (w *world) asAdmin(side judge.Side, input []byte) {
	w.ledgers[side].call(admin, ends[side].Bridge, input)
	w.nextBlock(side)
}

func (w *world) gift(amount protocol.Amount) {
	w.ledgers[ashgrove].call(user, ends[ashgrove].Token, dollar.PackTransfer(ends[ashgrove].Bridge, wide(amount)))
}

// drain takes from the vault as a broken token could, and inflate mints as a broken Minter could.
func (w *world) drain(amount protocol.Amount) {
	w.ledgers[ashgrove].call(ends[ashgrove].Bridge, ends[ashgrove].Token, dollar.PackTransfer(robber, wide(amount)))
}

func (w *world) inflate(amount protocol.Amount) {
	w.ledgers[brindle].call(ends[brindle].Bridge, ends[brindle].Token, bindings.NewBackedToken().PackMint(robber, wide(amount)))
}

func (w *world) findings() (kinds []judge.Kind) {
	for _, finding := range w.monitor.Memory().Docket.Open {
		kinds = append(kinds, finding.Kind)
	}
	return kinds
}

func (w *world) fires(name string, side judge.Side) bool {
	return slices.ContainsFunc(w.monitor.Alerts(w.now.Add(w.clockError)), func(a monitor.Alert) bool { return a.Name == name && a.Ledger == side.String() })
}

// wantRunning can look at the present alone, since nothing but the admin closes a finding or ends a pause.
func (w *world) wantRunning() {
	w.Helper()
	if w.status(ashgrove).Paused || w.status(brindle).Paused || len(w.findings()) > 0 {
		w.Fatalf("the bridge is paused, or about to be: %+v", w.monitor.Memory().Docket.Open)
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

// wantPaused returns how long each side took.
func (w *world) wantPaused(within time.Duration, why ...judge.Kind) (took [2]time.Duration) {
	w.Helper()
	for waited := time.Duration(0); ; waited += time.Second {
		for _, side := range judge.Sides {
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

// resume resumes one side, waits, and resumes the other.
func (w *world) resume(first judge.Side, between func()) {
	w.Helper()
	w.asAdmin(first, vault.PackResume())
	between()
	w.run(30 * time.Second)
	if w.status(first).Paused {
		w.Fatalf("%s was paused again while the admin had yet to resume the other side", first)
	}
	w.asAdmin(first.Other(), vault.PackResume())
	w.run(time.Minute)
}
