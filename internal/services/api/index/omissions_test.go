package index

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// through returns a new index, whose nodes of each ledger are made from the true one.
func (f *fixture) through(nodes func(*evmtest.Node) *ethrpc.Quorum) *fixture {
	other := f.replica()
	for _, side := range protocol.Sides {
		other.indexers[side] = NewIndexer(other.store, audittest.Deployment, side, nodes(f.ledger(side)))
	}
	return other
}

// answers returns every transfer, and the ID of every change.
func (f *fixture) answers() (transfers []transfer.Transfer, _ []string) {
	var changes []Change
	for _, t := range f.list(All(), 100) {
		transfers = append(transfers, t.Transfer)
	}
	for cursor, more := Beginning(f.Deployment), true; more; {
		f.peek(func(s *Snapshot) error {
			some, next, err := s.Changes(cursor, nil, 1_000)
			changes, more, cursor = append(changes, some...), next != cursor, next
			return err
		})
	}
	return transfers, distinctIDs(changes)
}

func distinctIDs(changes []Change) (ids []string) {
	for _, change := range changes {
		ids = append(ids, change.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// No total in the contracts' state covers these logs. The control shows that each lie works on an index that trusts the liar.
func TestOneNodeOfThreeChangesNoAnswerByOmittingLogs(t *testing.T) {
	f := withEveryone(t)
	f.UseEverything(func() {})
	wantTransfers, wantChanges := f.answers()
	for _, topic := range []common.Hash{
		bridge.FilledTopic, bridge.RepaidTopic, bridge.NotRepaidTopic, bridge.FeesPaidTopic, bridge.ForwardedTopic, bridge.ReturnedTopic,
	} {
		liar := func(node *evmtest.Node) *evmtest.Node {
			return &evmtest.Node{Chain: node.Chain, Hide: func(log types.Log) bool { return hasTopic(log, topic) }}
		}
		transfers, changes := f.through(func(node *evmtest.Node) *ethrpc.Quorum { return ethrpc.NewSerialQuorum(liar(node), node, node) }).answers()
		if !reflect.DeepEqual(transfers, wantTransfers) || !slices.Equal(changes, wantChanges) {
			t.Errorf("one node of three changed an answer by omitting %s", topic)
		}
		control := f.through(func(node *evmtest.Node) *ethrpc.Quorum { return ethrpc.NewQuorum(liar(node)) })
		if topic != bridge.NotRepaidTopic && slices.EqualFunc(control.list(All(), 100), wantTransfers, func(a *Transfer, b transfer.Transfer) bool {
			return reflect.DeepEqual(a.Transfer, b)
		}) {
			t.Errorf("omitting %s is no lie", topic)
		}
	}
}

func TestAFillThatIsReadBeforeItsDepositIsAnnounced(t *testing.T) {
	for _, isRefunded := range []bool{false, true} {
		f := newFixture(t, func() string { return t.TempDir() + "/index.db" }, slices.Clone(audittest.Everyone)...)
		start := f.now()
		cursor := start
		early := evmtest.FastDeposit{From: alice, Ref: protocol.Series{1}.Ref(0), Offer: audittest.Offer, Payments: []protocol.Payment{dollars(bob, 5), dollars(carol, 6)}}
		f.Fill(audittest.Filler, early)
		f.Brindle.Pass(4)
		f.expectChanges(&cursor)
		f.Do(protocol.Ashgrove, early.Tx(vault))
		f.Fill(audittest.Filler, f.SendFast(alice, 2, dollars(bob, 7)))
		f.Ashgrove.Pass(4)
		if isRefunded {
			f.refuse(audittest.Filler)
		}
		f.Relay()
		f.Brindle.Pass(4)

		resumed, err := ParseCursor(cursor.String()) // on a replica that had the deposit first
		f.Must(err)
		other := f.replica()
		other.now()
		ofFills := func(cursor Cursor) (ids []string) {
			for _, change := range other.changes(&cursor, nil) {
				if change.Kind == WasFilled || change.Kind == FillIsFinal {
					ids = append(ids, change.ID)
				}
			}
			return slices.Sorted(slices.Values(ids))
		}
		if got, want := ofFills(resumed), ofFills(start); len(want) != 6 || !slices.Equal(got, want) {
			t.Errorf("the reader got the fills' events %v, and they are %v", got, want)
		}
	}
}

func TestABlockWithMoreFillsThanAReplyHoldsIsIndexed(t *testing.T) {
	const mostLogs, count = 10, 2*receiptsPerPage + 5
	f := withEveryone(t)
	var deposits []evmtest.FastDeposit
	for series := range byte(count) {
		deposits = append(deposits, f.SendFast(alice, series+1, dollars(carol, 5)))
	}
	f.now()
	for i, deposit := range deposits {
		fill := deposit.Fill(audittest.Filler, f.InService(protocol.Brindle), 1<<40)
		fill.Hash = common.Hash{0xf1, byte(i)}
		f.Brindle.Submit(fill)
	}
	f.mine(protocol.Brindle)
	f.Brindle.Pass(2)

	var urls []string
	for range 3 {
		own := &evmtest.Node{Chain: f.Brindle.Clone(new(Clock(f.Brindle.Tip().Time)))}
		urls = append(urls, own.Serve(t, &bridgetest.Provider{Client: own, Meter: new(bridgetest.Meter), MaxLogs: mostLogs}))
	}
	nodes := ethrpc.DialQuorum(f.Deployment.Brindle.ChainID, urls...)
	defer nodes.Close()
	for steps := 0; f.store.History(protocol.Brindle).Tip().Hash != f.Brindle.Tip().Hash; steps++ {
		if f.indexers[protocol.Brindle].nodes != nodes || f.indexers[protocol.Brindle].staged != nil { // It is restarted after every page.
			f.indexers[protocol.Brindle] = NewIndexer(f.store, audittest.Deployment, protocol.Brindle, nodes)
		}
		if _, err := f.indexers[protocol.Brindle].Step(t.Context(), f.Brindle.Tip().Header); steps > 20 {
			t.Fatalf("the index does not pass the block: %v", err)
		}
	}
	listed := f.list(From(alice), 100)
	if len(listed) != count || slices.ContainsFunc(listed, func(t *Transfer) bool { return t.Fill == nil }) {
		t.Errorf("some of %d deposits lack their fills", len(listed))
	}
}
