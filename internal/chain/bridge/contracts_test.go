package bridge_test

import (
	"errors"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

var (
	admin, alice, blocked = common.Address{0xad}, common.Address{0xa1}, common.Address{0xb1}
	deployment            = evmtest.Deployment(admin, 1, 2)
	signers               = []keys.Key{evmtest.Key(0), evmtest.Key(1), evmtest.Key(2)}
	dollar                = bindings.NewDollarToken()
)

const opening = uint64(1_000_000 * protocol.Unit)

// ledger is one side's real contracts, on which alice has money.
type ledger struct {
	*evmtest.Node
	t    *testing.T
	side protocol.Side
	end  bridge.Bridge
}

func newLedger(t *testing.T, side protocol.Side) ledger {
	clock, end := bridgetest.Start, deployment.End(side)
	node := &evmtest.Node{Chain: evmtest.NewChain(end.ChainID, &clock)}
	must.Do(node.Deploy(deployment.Leg(side.Outbound()), admin, admin, evmtest.Settings(side, admin, evmtest.Addresses(signers...))))
	node.SetBalance(end.Token, alice, opening)
	if side == protocol.Ashgrove {
		node.SetBalance(end.Token, end.Custodian, opening)
	}
	node.Book(end.Custodian)
	l := ledger{node, t, side, bridge.Bridge{RPC: node, End: end}}
	l.call(alice, end.Token, dollar.PackApprove(end.Bridge, big.NewInt(1<<62)))
	return l
}

func (l ledger) call(from, to common.Address, data []byte) {
	must.Do(l.Mine(evmtest.Tx{From: from, To: to, Data: data}))
}

func (l ledger) status() bridge.Status { return must.Get(l.end.Status(l.t.Context(), l.Tip().Hash)) }

func (l ledger) deliver(entries ...protocol.Entry) {
	status := l.status()
	l.call(admin, status.Contracts.Endpoint, evmtest.Deliver(deployment.Leg(l.side.Inbound()), 0, status.Consumed(), signers, entries...))
}

func burnTo(recipient common.Address) protocol.Entry {
	return protocol.Entry{Kind: protocol.Burn, Recipient: recipient, Amount: protocol.Unit}
}

func TestTheBooksAreReadWithOrWithoutAReader(t *testing.T) {
	for _, side := range protocol.Sides {
		l := newLedger(t, side)
		status, books, err := l.end.StatusAndBooks(t.Context(), l.Tip().Hash)
		if err != nil || books.Held.Uint64() != opening || books.Booked.Uint64() != opening || status.HasSlot() != (side == protocol.Brindle) {
			t.Fatalf("%s has %+v and %+v: %v", side, status, books, err)
		}
		l.end.Reader = common.Address{}
		if again := l.status(); !reflect.DeepEqual(again, status) {
			t.Errorf("without a Reader, %s has %+v", side, again)
		}
	}
}

func TestEachPaymentOfABatchHasItsOwnerAndReference(t *testing.T) {
	l, series := newLedger(t, protocol.Brindle), protocol.Series{7}
	payments := func(count int) []byte {
		return slices.Repeat(protocol.AppendPayment(nil, blocked, protocol.Unit), count)
	}
	want := []common.Hash{{}, {1}, {2}}
	for number := range uint64(300) {
		want = append(want, series.Ref(5+number))
	}
	l.call(alice, l.end.Bridge, bridge.Minter.PackBurnMany(common.Big1, bindings.Batch{Groups: []bindings.Group{
		{Payments: payments(1)}, {Texts: slices.Concat(want[1][:], want[2][:]), Payments: payments(2)}, {FirstRef: want[3], Payments: payments(300)},
	}}))
	var got []common.Hash
	for _, run := range must.Get(l.end.OutboxLane(0).Read(t.Context(), bridge.TallyOf(l.status().Outbox[0]), 0, 303)) {
		for _, queued := range run.Queued() {
			if got = append(got, queued.Ref); queued.Owner != alice || queued.Entry != burnTo(blocked) {
				t.Fatalf("entry %d is %+v", queued.Number(), queued)
			}
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the references are %x", got)
	}
}

func TestPayoutsAreReadThroughTheirTablesInTwoRoundTrips(t *testing.T) {
	l := newLedger(t, protocol.Ashgrove)
	l.call(admin, l.end.Token, dollar.PackBlacklist(blocked))
	var want []protocol.Entry
	for i := range byte(20) {
		entries := append(slices.Repeat([]protocol.Entry{burnTo(common.Address{1, i})}, 30), burnTo(blocked))
		l.deliver(entries...)
		want = append(want, entries...)
	}
	tip, provider := bridge.TallyOf(l.status().Cursors[0]), bridgetest.Hosted(l.Node, time.Second, new(bridgetest.Meter))
	var got []protocol.Entry
	for _, run := range must.Get(bridge.Bridge{RPC: provider, End: l.end.End}.InboxLane(0, 0).Read(t.Context(), tip, 0, tip.Count)) {
		got = append(got, run.Entries...)
		for i, result := range run.Results {
			if (result.Outcome == protocol.Parked) != (run.Entries[i].Recipient == blocked) {
				t.Errorf("the payout to %s has the outcome %d", run.Entries[i].Recipient, result.Outcome)
			}
		}
	}
	if !slices.Equal(got, want) || provider.Elapsed > 2*time.Second {
		t.Errorf("%d of %d payouts were read in %s", len(got), len(want), provider.Elapsed)
	}
}

func TestADeliveryIsNotDecodedWithoutEachOfItsLogs(t *testing.T) {
	l := newLedger(t, protocol.Ashgrove)
	l.call(admin, l.end.Token, dollar.PackBlacklist(blocked))
	l.deliver(burnTo(alice), burnTo(blocked))
	logs := slices.DeleteFunc(slices.Clone(l.Tip().Logs), func(log types.Log) bool { return log.Address == l.end.Token })
	totals := bridge.OpeningTotals(deployment, l.side)
	for _, event := range must.Get(l.end.Decode(logs)) {
		must.Do(totals.Add(event))
	}
	if status, books, err := l.end.StatusAndBooks(t.Context(), l.Tip().Hash); err != nil || totals != status.Totals(books) || totals.Owed != protocol.Unit {
		t.Errorf("the logs add up to %+v: %v", totals, err)
	}
	for i := range logs {
		if _, err := l.end.Decode(slices.Delete(slices.Clone(logs), i, i+1)); err == nil {
			t.Errorf("log %d was not missed", i)
		}
	}
}

func TestALaneIsReadAcrossAMoveAndOnlyWithTheNewFile(t *testing.T) {
	l := newLedger(t, protocol.Ashgrove)
	l.deliver(burnTo(alice))
	settings := evmtest.Settings(l.side, admin, nil)
	settings.Inherited = l.status().Contracts
	layout, next := bridge.Layout{Deployer: common.Address{0xde}, Parts: settings.Parts(l.side, deployment.Ashgrove)}, deployment
	next.Ashgrove = layout.End(deployment.Ashgrove)
	before := l.Tip().Hash
	for _, part := range layout.Parts {
		must.Do(l.Mine(evmtest.Creation(layout.Deployer, settings.Creation(part, layout, next.Leg(protocol.Deposits)).Input())))
	}
	signatures := evmtest.Sign(l.end.HandoverDigest(l.end.Bridge, next.Ashgrove.Bridge, 1<<40), signers...)
	handOver := bridge.Endpoint.PackHandOver(next.Ashgrove.Bridge, big.NewInt(1<<40), signatures)
	l.call(admin, settings.Inherited.Governance, bridge.Governance.PackSchedule(l.end.Bridge, handOver))
	l.call(admin, l.end.Bridge, handOver)

	if _, err := l.end.Status(t.Context(), l.Tip().Hash); !errors.Is(err, bridge.ErrMoved) {
		t.Errorf("with the old file, the error is %v", err)
	}
	l.end.End = next.Ashgrove
	l.deliver(burnTo(blocked))
	if runs, err := l.end.InboxLane(0, 0).Read(t.Context(), bridge.TallyOf(l.status().Cursors[0]), 0, 2); err != nil || len(runs) != 2 {
		t.Errorf("%d runs were read: %v", len(runs), err)
	}
	if status, err := l.end.Status(t.Context(), before); err != nil || status.Cursors[0].Count != 1 {
		t.Errorf("before the successor's Reader existed, the status is %+v: %v", status, err)
	}
	if next.Identity() != deployment.Identity() {
		t.Error("the move changed the bridge's identity")
	}
}

func TestTheClaimsDigestIsTheEscrows(t *testing.T) {
	l := newLedger(t, protocol.Ashgrove)
	l.call(admin, l.end.Token, dollar.PackBlacklist(blocked))
	l.deliver(burnTo(alice), burnTo(blocked))
	want := must.Get(bridge.View(t.Context(), l.Node, l.end.Custodian, l.Tip().Hash, bridge.Escrow.PackClaimsDigest(big.NewInt(77)), bridge.Escrow.UnpackClaimsDigest))
	if got := l.end.ClaimsDigest(0, 77, big.NewInt(int64(2*protocol.Unit)), protocol.Unit); got != want {
		t.Errorf("the digest is %s, want %x", got, want)
	}
}
