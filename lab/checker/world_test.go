package checker

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	ashgrove = protocol.Ashgrove
	brindle  = protocol.Brindle
	unit     = scenario.Unit
)

var (
	alice, bob, thief = common.Address{0xa1}, common.Address{0xb0}, common.Address{0x66}
	stuck, blocked    = scenario.Refused(brindle)[0], scenario.Refused(ashgrove)[0]

	deployed = Setup{
		Vault: common.Address{1}, Dollar: common.Address{2}, Minter: common.Address{3}, Backed: common.Address{4},
		Caps: [2]Caps{{1_000_000 * unit, 400_000 * unit, 40}, {1_000_000 * unit, 400_000 * unit, 40}},
	}
	bridges  = [2]common.Address{deployed.Vault, deployed.Minter}
	tokens   = [2]common.Address{deployed.Dollar, deployed.Backed}
	reserves = [2]common.Address{deployed.Vault, {}}
)

// world writes the history of two ledgers by hand, as logs, so that a test can
// make them do what the real contracts never would. Each block takes a second.
type world struct {
	testing.TB
	scenario *scenario.Scenario
	sent     record.Record
	now      time.Time
	hashes   int64

	branch    [2][]*draft
	published [2][]Block
}

// draft is a block being written.
type draft struct {
	chain  protocol.Side
	header *types.Header
	queued [lanes]uint64
	logs   []*types.Log
}

// tx can be mined again after a reorg. Each time, entry becomes what it queued.
type tx struct {
	hash  common.Hash
	run   func(*draft) // nil reverts
	entry entry
}

// newWorld has depths of 2, 3 and 4 on both ledgers.
func newWorld(t testing.TB) *world {
	s := scenario.Default()
	s.Users.IdleSupply = 10_000_000
	s.Ashgrove.BlockTime = s.Brindle.BlockTime
	s.Ashgrove.Confirmations, s.Brindle.Confirmations = []uint64{2, 3, 4}, []uint64{2, 3, 4}
	start := time.Unix(1_800_000_000, 0)
	return &world{TB: t, scenario: s, now: start, sent: record.Record{Start: start}}
}

func (w *world) tx(run func(*draft)) *tx {
	w.hashes++
	return &tx{hash: common.BigToHash(big.NewInt(w.hashes)), run: run}
}

// send has alice send a deposit (on Ashgrove) or a burn.
func (w *world) send(chain protocol.Side, to common.Address, units int64) *tx {
	t := w.tx(nil)
	t.run = func(d *draft) {
		d.move(alice, reserves[chain], units*unit)
		if t.entry = (entry{terms: terms{burn, alice, to, units * unit}}); chain == ashgrove {
			t.entry.kind, t.entry.detail = deposit, d.header.Time+3600
		}
		d.queue(&t.entry)
	}
	at := w.now.Sub(w.sent.Start)
	transfer := scenario.Transfer{At: at, From: alice, To: to, Amount: uint64(units * unit)}
	w.sent.Sent[chain] = append(w.sent.Sent[chain], record.Sent{Transfer: transfer, Tx: t.hash, SentAt: at, Attempts: 1})
	return t
}

// finalize sends a transfer and buries it under the deepest lane's depth.
func (w *world) finalize(chain protocol.Side, to common.Address, units int64) *tx {
	t := w.send(chain, to, units)
	w.mine(chain, t)
	w.idle(chain, 3)
	return t
}

// deliver consumes the entries as the contracts would. If it skips one, its own entry is the refund.
func (w *world) deliver(entries ...entry) *tx {
	t := w.tx(nil)
	t.run = func(d *draft) {
		for _, e := range entries {
			switch {
			case d.chain == brindle && (e.recipient == stuck || d.header.Time > e.detail):
				t.entry = d.skip(e)
			case d.chain == ashgrove && e.recipient == blocked:
				d.park(e)
			default:
				d.move(reserves[d.chain], e.recipient, e.amount)
			}
			d.consume(e)
		}
	}
	return t
}

func (w *world) event(name string, args ...any) *tx {
	return w.tx(func(d *draft) { d.emit(name, args...) })
}

func (w *world) repair(cursor uint64) *tx {
	plan := bindings.IInboxRepair{Values: [lanes]*big.Int{common.Big0, common.Big0, common.Big0}}
	plan.Cursors[0].Count = cursor
	return w.event("Repaired", uint64(1), [lanes]bindings.Tally{before(1), before(1), before(1)}, uint64(0), minterABI.PackRepair(plan))
}

func (w *world) pause() *tx { return w.event("Paused", bob, uint64(1)) }

func (w *world) mine(chain protocol.Side, txs ...*tx) *Block {
	w.now = w.now.Add(time.Second)
	d := &draft{chain: chain, header: &types.Header{Number: big.NewInt(int64(len(w.branch[chain]) + 1)), Time: uint64(w.now.Unix())}}
	if height := len(w.branch[chain]); height > 0 {
		parent := w.branch[chain][height-1]
		d.header.ParentHash, d.queued = parent.header.Hash(), parent.queued
	}
	b := Block{Header: d.header, Published: w.now}
	for _, t := range txs {
		receipt := &types.Receipt{TxHash: t.hash}
		if d.logs = nil; t.run != nil {
			t.run(d)
			receipt.Status, receipt.Logs = types.ReceiptStatusSuccessful, d.logs
		}
		b.Receipts = append(b.Receipts, receipt)
	}
	w.branch[chain], w.published[chain] = append(w.branch[chain], d), append(w.published[chain], b)
	return &w.published[chain][len(w.published[chain])-1]
}

func (w *world) idle(chain protocol.Side, blocks int) {
	for range blocks {
		w.mine(chain)
	}
}

// reorg replaces depth blocks. The first new one holds the transactions that come back.
func (w *world) reorg(chain protocol.Side, depth int, back []*tx, dropped ...*tx) {
	w.branch[chain] = w.branch[chain][:len(w.branch[chain])-depth]
	first := w.mine(chain, back...)
	for _, t := range dropped {
		first.Dropped = append(first.Dropped, t.hash)
	}
	w.idle(chain, depth-1)
}

func (w *world) stealQuorum() {
	w.scenario.Faults = append(w.scenario.Faults, scenario.Fault{
		At: scenario.Duration{Duration: w.now.Sub(w.sent.Start)}, Do: scenario.Steal, Target: []scenario.Target{"signer-1", "signer-2", "signer-3"},
	})
}

func forgery(k kind, number uint64, units int64) entry {
	return entry{place: place{laneOf(units * unit), number}, terms: terms{k, thief, thief, units * unit}, detail: 1<<40 - 1}
}

func (w *world) checker() *Checker {
	schedule := &scenario.Schedule{Scenario: w.scenario}
	for chain, all := range w.sent.Sent {
		for _, sent := range all {
			schedule.Transfers[chain] = append(schedule.Transfers[chain], sent.Transfer)
		}
	}
	c := New(schedule, deployed)
	for _, chain := range protocol.Sides {
		if err := c.Observe(chain, w.published[chain]...); err != nil {
			w.Fatal(err)
		}
	}
	return c
}

// expect asserts that the report has exactly these kinds of violation.
func (w *world) expect(kinds ...Kind) *Report {
	w.Helper()
	report := w.checker().Report(w.sent)
	var got []Kind
	var messages string
	for _, v := range report.Violations {
		got, messages = append(got, v.Kind), fmt.Sprintf("%s\n%s: %s", messages, v.Kind, v.Message)
	}
	slices.Sort(got)
	if slices.Sort(kinds); !slices.Equal(got, kinds) || report.OK != (len(kinds) == 0) {
		w.Fatalf("ok is %t with violations %v, want %v%s", report.OK, got, kinds, messages)
	}
	return report
}

// named asserts that a violation lists the transaction.
func (w *world) named(report *Report, kind Kind, t *tx) {
	w.Helper()
	if !slices.ContainsFunc(report.Violations, func(v *Violation) bool { return v.Kind == kind && slices.Contains(v.Transactions, t.hash) }) {
		w.Errorf("no %s violation names %s", kind, t.hash)
	}
}

func (d *draft) move(from, to common.Address, amount int64) {
	d.emit("Transfer", from, to, big.NewInt(amount))
}

// queue logs entries of one lane together, as a batch does.
func (d *draft) queue(entries ...*entry) {
	var records []byte
	for _, e := range entries {
		e.lane = laneOf(e.amount)
		d.queued[e.lane]++
		e.number = d.queued[e.lane]
		records = slices.Concat(records, e.pack(), make([]byte, 32))
	}
	first := entries[0]
	d.emit("Queued", uint8(first.lane), first.chunk(), first.sender, before(first.number), records)
}

func (d *draft) skip(e entry) entry {
	back := entry{terms: terms{refund, e.recipient, e.sender, e.amount}, detail: e.number}
	d.queue(&back)
	d.emit("Skipped", uint8(e.lane), e.chunk(), e.number, uint8(0), back.number)
	return back
}

func (d *draft) park(e entry) {
	d.emit("Parked", uint8(e.lane), e.chunk(), e.recipient, e.number, big.NewInt(e.amount))
}

// consume logs consecutive entries together.
func (d *draft) consume(entries ...entry) {
	var packed []byte
	uncredited := new(big.Int)
	for _, e := range entries {
		if _, found := d.outcomes()[e.place]; found {
			uncredited.SetBit(uncredited, int((e.number-1)%chunkSize), 1)
		}
		packed = append(packed, e.pack()...)
	}
	d.emit("Delivered", uint8(entries[0].lane), entries[0].chunk(), before(entries[0].number), uncredited, packed)
}

// outcomes returns those that have been logged so far.
func (d *draft) outcomes() map[place]outcome {
	e := &events{outcomes: map[place]outcome{}}
	for _, log := range d.logs {
		if name := eventNames[log.Topics[0]]; name == "Skipped" || name == "Parked" || name == "Voided" {
			must.Do(e.addBridgeEvent(name, log))
		}
	}
	return e.outcomes
}

func (e *entry) pack() []byte {
	return slices.Concat([]byte{byte(e.kind)}, e.sender[:], e.recipient[:],
		big.NewInt(e.amount).FillBytes(make([]byte, 6)), new(big.Int).SetUint64(e.detail).FillBytes(make([]byte, 5)))
}

func (p place) chunk() uint64 { return (p.number - 1) / 64 }

func before(number uint64) bindings.Tally {
	return bindings.Tally{Count: number - 1, Value: new(big.Int)}
}

// emit encodes an event by the contracts' own ABI.
func (d *draft) emit(name string, args ...any) {
	log := &types.Log{Address: bridges[d.chain]}
	metadata := &bindings.VaultMetaData
	if name == "Transfer" {
		log.Address, metadata = tokens[d.chain], &bindings.DollarTokenMetaData
	} else if d.chain == brindle {
		metadata = &bindings.MinterMetaData
	}
	event := must.Get(metadata.ParseABI()).Events[name]
	log.Topics = []common.Hash{event.ID}
	var data []any
	for i, input := range event.Inputs {
		if input.Indexed {
			log.Topics = append(log.Topics, must.Get(abi.MakeTopics([]any{args[i]}))[0][0])
		} else {
			data = append(data, args[i])
		}
	}
	log.Data = must.Get(event.Inputs.NonIndexed().Pack(data...))
	d.logs = append(d.logs, log)
}
