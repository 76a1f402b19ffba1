package checker

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/must"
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
		Contracts: [2]Contracts{
			{End: common.Address{1}, Inbox: common.Address{2}, Custodian: escrow, Token: common.Address{3}},
			{End: common.Address{4}, Inbox: common.Address{5}, Custodian: common.Address{6}, Token: common.Address{6}},
		},
		Caps: [2]Caps{{1_000_000 * unit, 400_000 * unit, 40}, {1_000_000 * unit, 400_000 * unit, 40}},
	}
	escrow   = common.Address{0xe5}
	reserves = [2]common.Address{escrow, {}}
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
	lines  map[common.Address]int64 // the length of each creditor's
	// These are the present transaction's.
	logs       []*types.Log
	uncredited []place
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
		if t.entry = burnOf(alice, to, units); chain == ashgrove {
			t.entry.kind, t.entry.sender, t.entry.detail = deposit, alice, d.header.Time+3600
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
	return w.event("Repaired", uint64(1), [lanes]bindings.Tally{before(1), before(1), before(1)}, uint64(0), inboxABI.PackRepair(plan))
}

func (w *world) pause() *tx { return w.event("Paused", bob, uint64(1)) }

func (w *world) mine(chain protocol.Side, txs ...*tx) *Block {
	w.now = w.now.Add(time.Second)
	d := &draft{chain: chain, lines: map[common.Address]int64{}, header: &types.Header{Number: big.NewInt(int64(len(w.branch[chain]) + 1)), Time: uint64(w.now.Unix())}}
	if height := len(w.branch[chain]); height > 0 {
		parent := w.branch[chain][height-1]
		d.header.ParentHash, d.queued, d.lines = parent.header.Hash(), parent.queued, maps.Clone(parent.lines)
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

func burnOf(owner, to common.Address, units int64) entry {
	return entry{terms: terms{kind: burn, recipient: to, amount: units * unit}, owner: owner}
}

func forgery(k kind, number uint64, units int64) entry {
	e := burnOf(thief, thief, units)
	if e.place = (place{laneOf(e.amount), number}); k != burn {
		e.kind, e.sender, e.detail = k, thief, 1<<40-1
	}
	return e
}

func (w *world) checker() Routes {
	schedule := &scenario.Schedule{Scenario: w.scenario}
	for chain, all := range w.sent.Sent {
		for _, sent := range all {
			schedule.Transfers[chain] = append(schedule.Transfers[chain], sent.Transfer)
		}
	}
	c := New(schedule, deployed)
	for _, chain := range protocol.Sides {
		if err := c[0].Observe(chain, w.published[chain]...); err != nil {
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
	var payments []byte
	for _, e := range entries {
		e.lane = laneOf(e.amount)
		d.queued[e.lane]++
		e.number = d.queued[e.lane]
		payments = append(payments, e.payment()...)
	}
	first := entries[0]
	d.emit("Queued", uint8(first.lane), first.chunk(), first.owner, before(first.number), [headSize]byte(first.head(len(entries))), payments)
}

func (d *draft) skip(e entry) entry {
	back := entry{terms: terms{refund, e.recipient, e.sender, e.amount}, detail: e.number, owner: e.recipient}
	d.uncredited = append(d.uncredited, e.place)
	d.queue(&back)
	d.emit("Skipped", uint8(e.lane), e.chunk(), e.number, uint8(0), back.number)
	return back
}

func (d *draft) park(e entry) {
	d.emit("Parked", uint8(e.lane), e.chunk(), e.recipient, e.number, big.NewInt(d.lines[e.recipient]), big.NewInt(e.amount))
	d.lines[e.recipient] += e.amount
	d.uncredited = append(d.uncredited, e.place)
}

// consume logs consecutive entries together.
func (d *draft) consume(entries ...entry) { d.log(d.delivery(entries...)) }

// delivery returns the Delivered event of consecutive entries. On Ashgrove it logs their table.
func (d *draft) delivery(entries ...entry) bindings.VaultDelivered {
	first := entries[0]
	event := bindings.VaultDelivered{Lane: uint8(first.lane), Chunk: first.chunk(), Previous: before(first.number), Voided: new(big.Int), Uncredited: new(big.Int)}
	var table []byte
	for i, e := range entries {
		if slices.Contains(d.uncredited, e.place) {
			event.Uncredited.SetBit(event.Uncredited, i, 1)
		}
		item := e.payment()
		if d.chain == ashgrove {
			table, item = append(table, e.recipient[:]...), append(bytesOf(int64(i), 2), bytesOf(e.amount, 5)...)
		}
		event.Segments = slices.Concat(event.Segments, e.head(1), item)
	}
	if table != nil {
		event.Table = crypto.Keccak256Hash(table)
		d.emit("Recipients", common.Hash(event.Table), table)
	}
	return event
}

func (d *draft) log(e bindings.VaultDelivered) {
	d.emit("Delivered", e.Lane, e.Chunk, e.Previous, e.Voided, e.Uncredited, e.Table, e.Segments)
}

func (e *entry) head(count int) []byte {
	return slices.Concat([]byte{byte(e.kind)}, e.sender[:], bytesOf(int64(e.detail), 5), bytesOf(int64(count), 2))
}

func (e *entry) payment() []byte { return slices.Concat(e.recipient[:], bytesOf(e.amount, 5)) }

func bytesOf(value int64, size int) []byte { return big.NewInt(value).FillBytes(make([]byte, size)) }

func (p place) chunk() uint64 { return (p.number - 1) / 256 }

func before(number uint64) bindings.Tally {
	return bindings.Tally{Count: number - 1, Value: new(big.Int)}
}

// emit encodes an event by the contracts' own ABI.
func (d *draft) emit(name string, args ...any) {
	at, log, event := deployed.Contracts[d.chain], new(types.Log), abi.Event{}
	for i, contract := range []abi.ABI{vaultABI.GetABI(), minterABI.GetABI(), inboxABI.GetABI(), escrowABI.GetABI(), tokenABI.GetABI()} {
		if log.Address, event = []common.Address{at.End, at.End, at.Inbox, at.Custodian, at.Token}[i], contract.Events[name]; event.Name == name {
			break
		}
	}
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
