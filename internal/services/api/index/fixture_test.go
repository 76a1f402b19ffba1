package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestMain(m *testing.M) { databasetest.Main(m) }

var (
	alice, bob, carol = common.Address{0xa1}, common.Address{0xb0}, common.Address{0xca}
	vault             = audittest.Deployment.Ashgrove.Bridge
)

// fixture is an index of the real contracts, on ledgers in memory whose lanes are 2, 3 and 4 deep.
type fixture struct {
	*audittest.World
	t          *testing.T
	fresh      func() string
	location   string
	store      *Store
	indexers   [2]*Indexer
	signatures uint64
}

func each(t *testing.T, test func(t *testing.T, f *fixture)) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) { test(t, newFixture(t, fresh)) })
}

func newFixture(t *testing.T, fresh func() string, others ...common.Address) *fixture {
	f := &fixture{World: audittest.NewDeep(t, [3]uint32{2, 3, 4}, append(others, alice, bob)...), t: t, fresh: fresh}
	f.Brindle.Pass(1)
	f.open(fresh())
	return f
}

func (f *fixture) open(location string) {
	f.t.Helper()
	store, err := Open(f.t.Context(), location, protocol.OnlyRoute(audittest.Deployment))
	f.Must(err)
	f.t.Cleanup(store.Close)
	f.location, f.store = location, store
	for _, side := range protocol.Sides {
		f.indexers[side] = NewIndexer(store, audittest.Deployment, side, ethrpc.NewQuorum(f.ledger(side)))
	}
}

// replica returns a new, empty index of the same ledgers.
func (f *fixture) replica() *fixture {
	other := *f
	other.open(f.fresh())
	return &other
}

func (f *fixture) ledger(side protocol.Side) *evmtest.Node { return f.Source(side.Outbound()) }

func (f *fixture) follow(side protocol.Side) error {
	for {
		if more, err := f.indexers[side].Step(f.t.Context(), f.ledger(side).Tip().Header); !more {
			return err
		}
	}
}

// look brings the index up to date, and reads it.
func (f *fixture) look(look func(*Snapshot) error) {
	f.t.Helper()
	f.Must(f.follow(protocol.Ashgrove))
	f.Must(f.store.RefreshBlooms(f.t.Context())) // Brindle's next segments have none.
	f.Must(f.follow(protocol.Brindle))
	f.peek(look)
}

func (f *fixture) peek(look func(*Snapshot) error) {
	f.t.Helper()
	f.Must(f.store.Read(f.t.Context(), func(transfer.ID) uint64 { return f.signatures }, look))
}

// send returns the transaction of a new transfer.
func (f *fixture) send(direction protocol.Direction, from, to common.Address, dollars protocol.Amount) common.Hash {
	f.t.Helper()
	f.Send(direction, from, to, dollars*protocol.Unit)
	return f.Source(direction).Tip().Hash
}

// depositMany sends deposits of 1, 2 and more dollars in one transaction.
func (f *fixture) depositMany(from, to common.Address, count int, firstRef common.Hash) common.Hash {
	group := bindings.Group{FirstRef: firstRef}
	for i := range count {
		group.Payments = protocol.AppendPayment(group.Payments, to, protocol.Amount(i+1)*protocol.Unit)
	}
	f.Must(f.Ashgrove.Mine(evmtest.Tx{From: from, To: vault, Data: bridge.Endpoint.PackDepositMany(0, bindings.Batch{Groups: []bindings.Group{group}})}))
	return f.Ashgrove.Tip().Hash
}

// remine puts an orphaned transaction into a new block, under its old hash.
func (f *fixture) remine(on *evmtest.Node, tx evmtest.Tx, hash common.Hash) {
	f.Must(on.Mine(tx))
	for i := range on.Tip().Logs {
		on.Tip().Logs[i].TxHash = hash
	}
}

func (f *fixture) transfer(tx common.Hash) *Transfer {
	f.t.Helper()
	found := f.byTx(tx, 10)
	if len(found) != 1 {
		f.t.Fatalf("the transaction has %d transfers", len(found))
	}
	return found[0]
}

func (f *fixture) expect(tx common.Hash, stage transfer.Stage, reason transfer.Reason) *Transfer {
	f.t.Helper()
	t := f.transfer(tx)
	if t.Stage != stage || t.Reason != reason {
		f.t.Fatalf("it is %s for %q, and should be %s for %q: %s", t.Stage, t.Reason, stage, reason, t.Explain(protocol.Deployment{}))
	}
	return t
}

func (f *fixture) byTx(tx common.Hash, limit int) []*Transfer {
	return f.pages(func(s *Snapshot, after Bookmark) (Page, error) { return s.ByTx(tx, after, limit) })
}

func (f *fixture) list(filter Filter, limit int) []*Transfer {
	return f.pages(func(s *Snapshot, after Bookmark) (Page, error) { return s.List(Query{Filter: filter}, after, limit) })
}

func (f *fixture) pages(read func(*Snapshot, Bookmark) (Page, error)) (all []*Transfer) {
	f.t.Helper()
	for after, more := (Bookmark{}), true; more; more = after != (Bookmark{}) {
		f.look(func(s *Snapshot) error {
			page, err := read(s, after)
			all, after = append(all, page.Transfers...), page.Next
			return err
		})
	}
	return all
}

// changes reads all that has happened since a cursor, a few at a time, and moves it.
func (f *fixture) changes(cursor *Cursor, account *common.Address) (all []Change) {
	f.t.Helper()
	for more := true; more; {
		f.peek(func(s *Snapshot) error {
			changes, next, err := s.Changes(*cursor, account, 3)
			all, more, *cursor = append(all, changes...), next != *cursor, next
			return err
		})
	}
	return all
}

// expectChanges brings the index up to date, and compares its changes with such as "sent 5", in any order.
func (f *fixture) expectChanges(cursor *Cursor, want ...string) {
	f.t.Helper()
	f.look(func(*Snapshot) error { return nil })
	got := summarise(f.changes(cursor, nil))
	if slices.Sort(want); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
		f.t.Fatalf("the changes are [%s], and should be [%s]", strings.Join(got, ", "), strings.Join(want, ", "))
	}
}

func summarise(changes []Change) (lines []string) {
	for _, change := range changes {
		if change.Transfer == nil {
			lines = append(lines, fmt.Sprint(change.Kind, " ", change.Side))
		} else {
			lines = append(lines, fmt.Sprint(change.Kind, " ", change.Transfer.Amount))
		}
	}
	return lines
}

func (f *fixture) now() (cursor Cursor) {
	f.look(func(s *Snapshot) error { cursor = s.Tips.Now(); return nil })
	return cursor
}

func (f *fixture) refuse(recipient common.Address) {
	f.Must(f.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(recipient, true)))
}

func (f *fixture) lowerCaps(direction protocol.Direction, daily, burst protocol.Amount) {
	caps := protocol.CapLimits{Daily: daily * protocol.Unit, Burst: burst * protocol.Unit, Refill: time.Minute}
	f.Must(f.Govern(direction, bridge.Inbox.PackLowerCaps(bridge.PackCaps(caps))))
}

func (f *fixture) payDebt(creditor common.Address) {
	f.Issue(audittest.Dollar.PackUnBlacklist(creditor))
	f.Must(f.Govern(protocol.Payouts, bridge.Endpoint.PackPayDebt(creditor)))
}

// everything makes each event that the index stores happen at least once.
func (f *fixture) everything() {
	f.refuse(carol)
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	f.send(protocol.Deposits, alice, carol, 1)
	f.send(protocol.Payouts, alice, carol, 2)
	f.send(protocol.Deposits, alice, bob, 2000)
	f.Relay()
	f.payDebt(carol)
	f.Issue(audittest.Dollar.PackBlacklist(carol))
	f.send(protocol.Payouts, bob, alice, 3)
	forged := protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: 4 * protocol.Unit}
	f.Must(f.Deliver(protocol.Payouts, forged, f.Waiting(protocol.Payouts)[0]))
	f.Repair()
	f.Resume()
	f.Relay()
	f.correctDebts(between(2, 6), nil)
	f.WindDown()
	f.Ashgrove.Pass(4)
	f.Brindle.Pass(4)
	f.ShareLoss()
}

// correctDebts restores and strikes ranges by hand.
func (f *fixture) correctDebts(restored, struck []bindings.IEscrowRange) {
	f.OnBoth(bridge.Endpoint.PackPause())
	f.Must(f.Execute(protocol.Payouts, bridge.Escrow.PackCorrectDebts(restored, struck)))
	f.Resume()
}

// between is a part of carol's line, in dollars.
func between(low, high protocol.Amount) []bindings.IEscrowRange {
	return []bindings.IEscrowRange{bridge.Range{Creditor: carol, Position: low * protocol.Unit, Amount: (high - low) * protocol.Unit}.Pack()}
}
