package api

import (
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var filler, orderer = common.Address{0xf1}, evmtest.Key("owner")

// served is one of two routes, with its part of a replica and its webhook.
type served struct {
	*replica
	ends   *evmtest.Route
	heard  *receiver
	caller *caller
}

// twoRoutes is base and cedar, followed by one replica and by a client. Their lanes are 2, 3 and 4 deep.
type twoRoutes struct {
	t           *testing.T
	base, cedar *served
	home        *evmtest.Node
	client      *following.Follower
}

func eachNetwork(t *testing.T, test func(*testing.T, *twoRoutes)) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		routes := must.Get(evmtest.NewRoutes(new(time.Unix(1_800_000_000, 0)), func(_ protocol.Side, s *bridge.Settings) {
			s.Confirmations, s.OneDeliveryPerBlock, s.Minimum = [3]uint32{2, 3, 4}, false, 1
		}, "base", "cedar"))
		set, config := newRouteSet(evmtest.NetworkOf(routes...)), testConfig(t, withRetention)
		if location := fresh(); strings.HasPrefix(location, "postgres") {
			config.Database = location
		}
		var sides [2]*served
		for i, route := range routes {
			world := &audittest.World{Ashgrove: route.Nodes[protocol.Ashgrove], Brindle: route.Nodes[protocol.Brindle], Deployment: route.Deployment}
			sides[i] = &served{replica: newRouteReplica(t, world, config, route.Route, set), ends: route, heard: newReceiver(t)}
			sides[i].caller = sides[i].call(sides[i].heard)
		}
		n := &twoRoutes{t: t, base: sides[0], cedar: sides[1], home: routes[0].Nodes[protocol.Ashgrove]}
		n.base.serve()
		n.cedar.serve()
		nodes := func(node *evmtest.Node) reading.NodeConfig {
			return reading.NodeConfig{URLs: []string{node.Serve(t, node)}, MaxHeadAge: reading.Duration{Duration: 100 * 365 * 24 * time.Hour}}
		}
		reader := must.Get(reading.OpenWith(reading.Config{
			Network: set.network, Deployment: routes[0].Deployment, Ashgrove: nodes(n.home), Brindle: nodes(n.base.Brindle),
			Routes: configfile.Routes[reading.NodeConfig]{"cedar": nodes(n.cedar.Brindle)},
		}, ethrpc.DialQuorum))
		t.Cleanup(reader.Close)
		n.client = following.New(reader)
		for _, holder := range []common.Address{alice, filler, orderer.Address()} {
			must.NoError(t, routes[0].Fund(protocol.Ashgrove, holder, 1_000*protocol.Unit))
			must.NoError(t, routes[0].Fund(protocol.Brindle, holder, 900*protocol.Unit))
			n.deepen()
		}
		n.heard(n.base)
		test(t, n)
	})
}

func (n *twoRoutes) mine(node *evmtest.Node, tx evmtest.Tx) string {
	n.t.Helper()
	must.NoError(n.t, node.Mine(tx))
	return node.Tip().Hash.Hex()
}

// deepen makes all blocks final.
func (n *twoRoutes) deepen() {
	for _, node := range []*evmtest.Node{n.home, n.base.Brindle, n.cedar.Brindle} {
		node.Pass(4)
	}
}

func (n *twoRoutes) relay(on *served, direction protocol.Direction) {
	n.t.Helper()
	on.Source(direction).Pass(4)
	must.NoError(n.t, on.ends.Relay(direction))
}

func (n *twoRoutes) refuse(on *served, account common.Address) {
	n.mine(on.Brindle, evmtest.Tx{From: on.ends.Admin.Address(), To: on.contracts.Brindle.Custodian, Data: bridge.Mint.PackSetRefused(account, true)})
}

func (n *twoRoutes) issue(data []byte) {
	n.mine(n.home, evmtest.Tx{From: n.base.ends.Admin.Address(), To: n.base.contracts.Ashgrove.Token, Data: data})
}

func (n *twoRoutes) index() {
	for _, s := range []*served{n.base, n.cedar} {
		s.clock.Store(int64(max(n.home.Tip().Time, s.Brindle.Tip().Time)))
		s.index()
	}
}

// heard returns the events that a route's webhook has got since the last call, and that stand.
func (n *twoRoutes) heard(on *served) (lines []string) {
	n.index()
	before := on.heard.standing()
	on.caller.tell()
	for _, event := range on.heard.standing() {
		if !slices.ContainsFunc(before, func(e Event) bool { return e.ID == event.ID }) {
			lines = append(lines, summary(event))
		}
	}
	return lines
}

func (n *twoRoutes) expectHeard(on *served, want ...string) {
	n.t.Helper()
	if got := n.heard(on); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		n.t.Errorf("the webhook of %s got %q, and should have got %q", on.route.Name, got, want)
	}
}

// expect asks the API for a transaction's transfers, and compares each with what the client says of its ID.
func (n *twoRoutes) expect(tx string, want ...string) []Transfer {
	n.t.Helper()
	n.index()
	page, got := fetch[TransferPage](n.base.replica, "/v1/transactions/"+tx), []string(nil)
	for _, t := range page.Transfers {
		line := strings.TrimSpace(fmt.Sprint(t.Stage, " ", t.Reason))
		if t.Fill != nil {
			line += fmt.Sprint(" filled ", t.Fill.Received, " ", t.Fill.Outcome, " ", t.Fill.Final)
		}
		if got = append(got, line); t.ID != "" {
			n.expectSame(t)
		}
	}
	if !slices.Equal(got, want) {
		n.t.Fatalf("the transfers are %q, and should be %q", got, want)
	}
	return page.Transfers
}

func (n *twoRoutes) expectSame(indexed Transfer) {
	n.t.Helper()
	read, err := n.client.StatusOf(n.t.Context(), must.Get(transfer.ParseID(indexed.ID)))
	must.NoError(n.t, err)
	plain := func(t Transfer) (fields any) {
		t.FirstLeg = "" // The client does not look for it.
		must.NoError(n.t, json.Unmarshal(marshal(t), &fields))
		return withoutKeys(fields, "time", "fee_wei", "late", "expected_at", "obstacle")
	}
	shown := n.base.routes.servers[read.Route].render(&index.Transfer{Transfer: read})
	if !reflect.DeepEqual(plain(shown), plain(indexed)) {
		n.t.Errorf("the client has\n%s\nand the API\n%s", marshal(plain(shown)), marshal(plain(indexed)))
	}
}

func withoutKeys(value any, keys ...string) any {
	object, _ := value.(map[string]any)
	for key, member := range object {
		if withoutKeys(member, keys...); slices.Contains(keys, key) {
			delete(object, key)
		}
	}
	return value
}

// statement returns an account's whole history on a route, once it has compared that with the tokens' events.
func (n *twoRoutes) statement(on *served, account common.Address) transfer.Statement {
	n.t.Helper()
	n.index()
	s := fetch[transfer.Statement](on.replica, fmt.Sprintf("%s/v1/statement?address=%s&from=2027-01-15T08:00:01Z&to=9999-01-01", on.route.Prefix(), account))
	for _, side := range protocol.Sides {
		evidence, err := books.Check(n.t.Context(), on.ends.Bridge(side), side, &s)
		book := s.Book(side)
		rest := evidence.Other.In + evidence.Fills.In - book.Filled.Amount - evidence.Other.Out - evidence.Fills.Out
		if must.NoError(n.t, err); evidence.Mismatches != nil || *book.Outside != transfer.Difference(rest) ||
			book.Sent.Amount != book.Delivered.Amount+book.PassedOn.Amount+book.Refunded.Amount+book.Owed.Amount+book.InFlight.Amount {
			n.t.Errorf("on %s, %s has\n%+v\nand its events\n%+v", on.route.Ledger(side), account, book, evidence)
		}
	}
	return s
}

func (n *twoRoutes) fastDeposit(number uint64, payments ...protocol.Payment) (_ evmtest.FastDeposit, tx string) {
	deposit := evmtest.FastDeposit{From: alice, Ref: protocol.Series{1}.Ref(number), Offer: protocol.Offer{FeeBps: 100, FillBy: 1 << 32}, Payments: payments}
	return deposit, n.mine(n.home, deposit.Tx(n.base.contracts.Ashgrove.Bridge))
}

func (n *twoRoutes) fill(deposit evmtest.FastDeposit) string {
	return n.mine(n.base.Brindle, deposit.Fill(filler, n.base.contracts.Brindle.Bridge, 1<<40))
}

func pay(to common.Address, dollars protocol.Amount) protocol.Payment {
	return protocol.Payment{Recipient: to, Amount: dollars * protocol.Unit}
}

func total(count uint64, amount string) transfer.Total {
	return transfer.Total{Count: count, Amount: must.Get(protocol.ParseAmount(amount))}
}

func TestAFastDepositShowsItsFillThroughReorgsOfBothLedgers(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		fork := n.home.Tip().Number
		deposit, tx := n.fastDeposit(0, pay(bob, 10), pay(carol, 20))
		if got := n.expect(tx, "confirming depth", "confirming depth")[1]; got.Sender != alice || got.Offer.Fee != 200_000 || got.Offer.Place != 1 || got.Deadline.IsZero() {
			t.Errorf("it is %+v", got)
		}
		n.expect(n.fill(deposit), "confirming depth filled 9.9 waiting false", "confirming depth filled 19.8 waiting false")
		n.expectHeard(n.base, "sent 10", "sent 20", "filled 10", "filled 20")

		n.base.Brindle.Reorg(1, false)
		n.expect(tx, "confirming depth", "confirming depth")
		if n.expectHeard(n.base); n.statement(n.base, bob).Brindle.Filled.Count != 0 || slices.ContainsFunc(n.base.heard.standing(), func(e Event) bool { return e.Type == "filled" }) {
			t.Error("a fill has outlived its block")
		}
		n.fill(deposit)
		n.base.Brindle.Pass(1)
		n.expectHeard(n.base, "filled 10", "filled 20", "fill_final 10", "fill_final 20")
		waited, err := n.client.Wait(t.Context(), common.HexToHash(tx), following.WaitOptions{Spendable: true, Final: true})
		if amount, _ := waited[0].Credit(); err != nil || amount != 9_900_000 || n.statement(n.base, bob).Brindle.Filled != total(1, "9.9") {
			t.Errorf("the wait gives %+v: %v", waited, err)
		}

		n.home.Rewind(fork)
		n.home.Pass(2)
		n.expect(tx, "reorged block filled 9.9 unbacked true", "reorged block filled 19.8 unbacked true")
		if got := n.statement(n.base, bob).Brindle; got.Filled.Count != 0 || *got.Outside != 9_900_000 {
			t.Errorf("without its deposit, a fill gives %+v", got)
		}
		_, unfilled := n.fastDeposit(1<<20, pay(bob, 5))
		_, again := n.fastDeposit(0, pay(bob, 10), pay(carol, 20)) // It has other numbers now.
		n.expect(tx, "reorged block", "reorged block")
		n.relay(n.base, protocol.Deposits)
		n.deepen()
		n.expect(again, "repaid filled 9.9 repaid true", "repaid filled 19.8 repaid true")
		n.expect(unfilled, "minted")
		n.expectHeard(n.base, "sent 5", "sent 10", "sent 20", "delivered 5", "delivered 10", "delivered 20", "final 5", "final 10", "final 20")
		if got := n.statement(n.base, bob).Brindle; got.Filled != total(1, "9.9") || got.Received != total(1, "5") || *got.Outside != 0 {
			t.Errorf("the recipient has %+v", got)
		}
		if got := n.statement(n.base, filler).Brindle; got.Repaid != total(2, "30") || *got.Outside != -29_700_000 {
			t.Errorf("the filler has %+v", got)
		}
		if listed := fetch[TransferPage](n.base.replica, "/v1/transfers?stage=repaid&sender="+alice.Hex()).Transfers; len(listed) != 2 {
			t.Errorf("the list has %+v", listed)
		}
	})
}

func TestARecipientKeepsTheFillOfADepositThatIsRefunded(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		deposit, tx := n.fastDeposit(0, pay(bob, 10))
		n.fill(deposit)
		n.fill(evmtest.FastDeposit{From: carol, Ref: common.Hash{1}, Offer: deposit.Offer, Payments: []protocol.Payment{pay(carol, 1)}}) // Its deposit never comes.
		n.refuse(n.base, filler)
		n.relay(n.base, protocol.Deposits)
		n.expect(tx, "refunding depth filled 9.9 not_repaid true")
		n.relay(n.base, protocol.Payouts)
		n.deepen()
		if got := n.expect(tx, "refunded filled 9.9 not_repaid true")[0]; !strings.Contains(got.Explanation, "The recipient keeps it") {
			t.Error(got.Explanation)
		}
		n.expectHeard(n.base, "sent 10", "filled 10", "fill_final 10", "delivered 10", "delivered 10", "final 10")
		if n.statement(n.base, alice).Ashgrove.Refunded != total(1, "10") || n.statement(n.base, bob).Brindle.Filled != total(1, "9.9") {
			t.Error("the refund or the fill is missing from a statement")
		}
	})
}

func (n *twoRoutes) burnOnward(refundTo common.Address, payments ...protocol.Payment) string {
	return n.mine(n.base.Brindle, evmtest.BurnOnward(alice, n.base.contracts.Brindle.Bridge, n.cedar.contracts.Brindle.ChainID, refundTo, payments...))
}

// hold delivers the onward burns, and returns their parcel.
func (n *twoRoutes) hold() protocol.Parcel {
	n.relay(n.base, protocol.Payouts)
	return evmtest.Parcels(n.home.Tip())[0]
}

func TestAnOnwardTransferIsFollowedByOneIDToItsOneEnd(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		refused, deadEnd := common.Address{0xde}, n.cedar.contracts.Brindle.Fills
		n.refuse(n.cedar, refused)
		tx := n.burnOnward(carol, pay(bob, 1), pay(deadEnd, 2), pay(refused, 3), pay(bob, 1))
		if got := n.expect(tx, slices.Repeat([]string{"confirming depth"}, 4)...)[0]; got.To != "cedar" || got.Sender != alice || got.RefundTo != carol {
			t.Errorf("it is %+v", got)
		}
		parcel := n.hold()
		n.deepen()
		n.expect(tx, slices.Repeat([]string{"forwarding forward"}, 4)...)
		n.expectHeard(n.base, "sent 1", "sent 2", "sent 3", "sent 1", "delivered 1", "delivered 2", "delivered 3", "delivered 1")

		must.NoError(t, n.base.ends.Forward(parcel))
		n.expect(tx, "forwarding depth", "forwarding forward", "forwarding depth", "forwarding depth")
		n.home.Reorg(1, false)
		n.expect(tx, slices.Repeat([]string{"forwarding forward"}, 4)...)
		must.NoError(t, n.base.ends.Forward(parcel))
		n.relay(n.cedar, protocol.Deposits)
		got := n.expect(tx, "arrived", "forwarding forward", "refunding depth", "arrived")
		if got[0].Final || got[0].Onward.Deposit.ID != "cedar/deposits/0/1" || got[3].Onward.Deposit.ID != "cedar/deposits/0/3" {
			t.Errorf("the twins are %+v and %+v", got[0].Onward.Deposit, got[3].Onward.Deposit)
		}
		n.relay(n.cedar, protocol.Payouts)
		n.home.Wait(3_600)
		n.deepen()
		n.expect(tx, "arrived", "refunding return", "refunded", "arrived")
		back := n.mine(n.home, evmtest.Tx{From: bob, To: n.base.contracts.Ashgrove.Forwarder, Data: bridge.PackGiveBack(parcel, big.NewInt(2))})
		n.deepen()
		n.expect(back, "refunded")
		if slices.ContainsFunc(n.expect(tx, "arrived", "refunded", "refunded", "arrived"), func(t Transfer) bool { return !t.Final }) {
			t.Error("an end is not final")
		}
		if byClient := must.Get(n.client.Status(t.Context(), common.HexToHash(back))); len(byClient) != 1 || byClient[0].RefundTx().Hash.Hex() != back {
			t.Errorf("the client finds %+v", byClient)
		}

		// Each has one final event, on the route where it ended.
		n.expectHeard(n.base, "forwarded 1", "forwarded 3", "forwarded 1", "delivered 2", "final 2")
		n.heard(n.cedar)
		var ends []string
		for _, event := range n.cedar.heard.standing() {
			if event.Type == "final" {
				ends = append(ends, fmt.Sprint(event.Transfer.FirstLeg, " ", event.Transfer.Stage))
			}
		}
		if slices.Sort(ends); !slices.Equal(ends, []string{"payouts/0/1 minted", "payouts/0/3 refunded", "payouts/0/4 minted"}) {
			t.Errorf("the second route's ends are %q", ends)
		}
		if listed := fetch[TransferPage](n.base.replica, "/v1/transfers?stage=arrived&address="+carol.Hex()).Transfers; len(listed) != 2 {
			t.Errorf("the refund address has %+v", listed)
		}
		if n.statement(n.base, alice).Brindle.PassedOn != total(4, "7") || n.statement(n.base, bob).Ashgrove.Flows != (transfer.Flows{}) ||
			n.statement(n.cedar, bob).Brindle.Received != total(2, "2") ||
			n.statement(n.base, carol).Ashgrove.Returned != total(1, "2") || n.statement(n.cedar, carol).Ashgrove.Returned != total(1, "3") {
			t.Error("a statement lacks a leg")
		}

		n.home.Wait(100)
		for range listEvery {
			n.deepen()
		}
		n.index()
		n.base.webhooks, n.cedar.webhooks = nil, nil
		must.NoError(t, n.base.prune(t.Context()))
		n.expect(tx, "arrived", "refunded", "refunded", "arrived")
		must.NoError(t, n.cedar.prune(t.Context()))
		n.base.refuses("/v1/transfers/payouts/0/1", http.StatusGone, "retention")
		must.NoError(t, n.base.prune(t.Context()))
		if left := fetch[TransferPage](n.base.replica, "/v1/transfers").Transfers; len(left) != 0 {
			t.Errorf("%+v are left", left)
		}
	})
}

func TestAnOnwardTransferThatWaitsIsLateAndSaysWhy(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		tick := func(seconds int) {
			for range seconds {
				n.home.Wait(1)
				for _, node := range []*evmtest.Node{n.home, n.base.Brindle, n.cedar.Brindle} {
					node.Pass(1)
				}
			}
		}
		want := func(tx, state string, isLate bool, obstacle string) Transfer {
			t.Helper()
			got := n.expect(tx, state)[0]
			listed := slices.ContainsFunc(fetch[TransferPage](n.base.replica, "/v1/transfers?late=true").Transfers, func(t Transfer) bool { return t.ID == got.ID })
			if got.IsLate != isLate || listed != isLate || got.Onward.Obstacle != obstacle || got.ExpectedAt.IsZero() != (isLate || obstacle != "") {
				t.Errorf("listed as late: %t, and it is %s", listed, marshal(got))
			}
			return got
		}
		for _, s := range []*served{n.base, n.cedar} {
			for _, tally := range s.tallies {
				for _, member := range s.ledgers[protocol.Ashgrove].tip().State.Signers {
					tally.feeds = append(tally.feeds, feedState{SignerHealth: SignerHealth{State: string(protocol.Signing)}, address: member, height: 1 << 30})
				}
			}
		}
		tick(10)
		tx := n.burnOnward(carol, pay(bob, 1))
		want(tx, "confirming depth", false, "")
		parcel := n.hold()
		if got := want(tx, "forwarding forward", false, ""); !got.ExpectedAt.After(got.Destination.Time) {
			t.Errorf("it is expected at %s", got.ExpectedAt)
		}
		tick(40)
		want(tx, "forwarding forward", true, "")
		must.NoError(t, n.base.ends.Forward(parcel))
		want(tx, "forwarding depth", false, "")
		tick(40)
		want(tx, "forwarding quorum", true, "")

		n.mine(n.home, evmtest.Tx{From: n.cedar.ends.Admin.Address(), To: n.cedar.contracts.Ashgrove.Bridge, Data: bridge.Endpoint.PackPause()})
		tx = n.burnOnward(carol, pay(bob, 2))
		n.hold()
		want(tx, "forwarding forward", false, "pause")
		n.mine(n.home, evmtest.Tx{From: n.cedar.ends.Admin.Address(), To: n.cedar.contracts.Ashgrove.Bridge, Data: bridge.Endpoint.PackCloseDeposits()})
		tick(40)
		want(tx, "forwarding forward", true, "closed")
	})
}

func TestAnOnwardTransferOutlastsTroubleWithTheForwarderOrTheSecondRoute(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		tx := n.burnOnward(carol, pay(bob, 1))
		must.NoError(t, n.base.ends.Forward(n.hold()))
		n.base.index()
		n.cedar.clock.Add(2 * 3_600) // Its ledgers have stopped.
		n.cedar.Brindle.Down = true
		indexed := fetch[OneTransfer](n.base.replica, "/v1/transfers/payouts/0/1").Transfer
		if n.expectSame(indexed); indexed.Stage != transfer.Forwarding || indexed.Reason != transfer.ForRoute {
			t.Errorf("without its second route, it is %+v", indexed)
		}
		n.cedar.Brindle.Down = false
		n.expect(tx, "forwarding depth")

		n.issue(audittest.Dollar.PackBlacklist(n.base.contracts.Ashgrove.Forwarder))
		n.issue(audittest.Dollar.PackBlacklist(carol))
		paid, owed := n.burnOnward(alice, pay(bob, 2)), n.burnOnward(carol, pay(bob, 3))
		n.relay(n.base, protocol.Payouts)
		n.expect(paid, "refunded")
		if got := n.expect(owed, "owed")[0]; !strings.Contains(got.Explanation, "refused to pay "+carol.Hex()) {
			t.Error(got.Explanation)
		}
		n.issue(audittest.Dollar.PackUnBlacklist(carol))
		n.mine(n.home, evmtest.Tx{From: bob, To: n.base.contracts.Ashgrove.Bridge, Data: bridge.Endpoint.PackPayDebt(carol)})
		n.expect(owed, "refunded")
		if n.statement(n.base, alice).Ashgrove.Returned != total(1, "2") || n.statement(n.base, carol).Ashgrove.Debt.Paid != 3*protocol.Unit {
			t.Error("a statement lacks what was paid back")
		}
	})
}

// track returns a check of what a gateway would know of alice's payment, which it looks up only when its watch says that it has moved.
func (n *twoRoutes) track(source protocol.Side, payment following.Tracked) func(want string) {
	tracker, known := n.client.NewTracker(), ""
	payments, watch := []following.Tracked{payment}, (*following.Watch)(nil)
	return func(want string) {
		n.t.Helper()
		for _, side := range protocol.Sides {
			must.NoError(n.t, tracker.Advance(n.t.Context(), side))
		}
		if watch == nil || tracker.Due(watch, time.Time{}) == following.Moved {
			watch = must.Get(tracker.Track(n.t.Context(), source, transfer.MinBlock{}, payments, watch, func(_ int, t *transfer.Transfer) {
				payments[0].ID, payments[0].Block = t.ID, t.Source.Block
				_, credit := t.Credit()
				known = fmt.Sprint(t.Stage, " ", t.Spendable(), " ", credit != nil && credit.Confirmations.Reached(), " ", t.Final())
			}))
		}
		if known != want {
			n.t.Fatalf("the stage, and whether it is spendable, credited for good and final, are %q, and should be %q", known, want)
		}
	}
}

func TestATrackerNoticesFillsAndSecondLegs(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		deposit, _ := n.fastDeposit(0, pay(bob, 10))
		expect := n.track(protocol.Ashgrove, following.Tracked{From: alice, To: bob, Amount: 10 * protocol.Unit, Ref: deposit.Ref})
		expect("confirming false false false")
		n.fill(deposit)
		expect("confirming true false false")
		n.base.Brindle.Reorg(1, false)
		expect("confirming false false false")
		n.fill(deposit)
		expect("confirming true false false")
		n.base.Brindle.Pass(1)
		expect("confirming true true false")
		n.relay(n.base, protocol.Deposits)
		expect("repaid true true false")
		n.deepen()
		expect("repaid true true true")

		burn := bindings.Batch{Groups: []bindings.Group{{FirstRef: protocol.Series{2}.Ref(0), Payments: protocol.AppendPayment(nil, bob, protocol.Unit)}}}
		n.mine(n.base.Brindle, evmtest.Tx{From: alice, To: n.base.contracts.Brindle.Bridge, Data: bridge.Minter.PackBurnOnward(new(big.Int).SetUint64(n.cedar.contracts.Brindle.ChainID), carol, burn)})
		expect = n.track(protocol.Brindle, following.Tracked{From: alice, To: bob, Amount: protocol.Unit, Ref: burn.Groups[0].FirstRef, LastChain: n.cedar.contracts.Brindle.ChainID})
		expect("confirming false false false")
		parcel := n.hold()
		expect("forwarding false false false")
		must.NoError(t, n.base.ends.Forward(parcel))
		expect("forwarding false false false")
		const viewLife = 500 * time.Millisecond // for which a Tracker keeps its look at the last ledger
		n.relay(n.cedar, protocol.Deposits)
		time.Sleep(viewLife)
		expect("arrived true false false")
		n.deepen()
		time.Sleep(viewLife)
		expect("arrived true true true")
	})
}

func TestAnOrderShowsItsFee(t *testing.T) {
	eachNetwork(t, func(t *testing.T, n *twoRoutes) {
		vault, minter, owner := n.base.contracts.Ashgrove.Bridge, n.base.contracts.Brindle.Bridge, orderer.Address()
		sign := func(node *evmtest.Node, end common.Address, question []byte) []byte {
			return evmtest.Sign(must.Get(bridge.View(t.Context(), node, end, node.Tip().Hash, question, bridge.Minter.UnpackBurnOrderDigest)), orderer)
		}
		signed := bindings.Authorization{Owner: owner, ValidBefore: big.NewInt(1 << 39)}
		burn := bindings.IBurnOrdersBurnOrder{ChainId: big.NewInt(1), Recipient: bob, Amount: big.NewInt(2e6), Fee: big.NewInt(7), FeeRecipient: carol, Ref: common.Hash{1}}
		signed.Signature = sign(n.base.Brindle, minter, bridge.Minter.PackBurnOrderDigest(burn, signed))
		burned := n.mine(n.base.Brindle, evmtest.Tx{From: carol, To: minter, Data: bridge.Minter.PackBurnOrder(burn, signed)})
		deposit := bindings.IDepositOrdersDepositOrder{
			Recipient: bob, Amount: big.NewInt(3e6), Fee: big.NewInt(9), FeeRecipient: carol, Ref: common.Hash{2}, Offer: bridge.PackOffer(protocol.Offer{}),
		}
		signed.Signature = sign(n.home, vault, bridge.Endpoint.PackDepositOrderDigest(deposit, signed))
		deposited := n.mine(n.home, evmtest.Tx{From: carol, To: vault, Data: bridge.Endpoint.PackDepositOrder(deposit, signed, nil)})

		deposit.Ref, deposit.Fee = common.Hash{3}, big.NewInt(11) // This one's money goes through the Vault.
		digest := must.Get(bridge.View(t.Context(), n.home, vault, n.home.Tip().Hash, bridge.Endpoint.PackDepositOrderDigest(deposit, signed), bridge.Minter.UnpackBurnOrderDigest))
		domain := must.Get(bridge.View(t.Context(), n.home, n.base.contracts.Ashgrove.Token, n.home.Tip().Hash, audittest.Dollar.PackDOMAINSEPARATOR(), audittest.Dollar.UnpackDOMAINSEPARATOR))
		receive := crypto.Keccak256(
			crypto.Keccak256([]byte("ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)")),
			common.LeftPadBytes(owner[:], 32), common.LeftPadBytes(vault[:], 32), common.BigToHash(big.NewInt(3e6+11)).Bytes(), make([]byte, 32),
			common.BigToHash(signed.ValidBefore).Bytes(), digest[:])
		signed.Signature = evmtest.Sign(digest, orderer)
		byToken := evmtest.Sign(crypto.Keccak256Hash([]byte{0x19, 1}, domain[:], receive), orderer)
		authorized := n.mine(n.home, evmtest.Tx{From: carol, To: vault, Data: bridge.Endpoint.PackDepositOrder(deposit, signed, byToken)})

		n.deepen()
		for tx, fee := range map[string]protocol.Amount{burned: 7, deposited: 9, authorized: 11} {
			want, byClient := transfer.OrderFee{Amount: fee, Recipient: carol}, must.Get(n.client.Status(t.Context(), common.HexToHash(tx)))
			if got := n.expect(tx, "signing quorum")[0]; *got.OrderFee != want || *byClient[0].OrderFee != want {
				t.Errorf("its fee is %+v", got.OrderFee)
			}
		}
		paid, earned := n.statement(n.base, owner), n.statement(n.base, carol)
		if paid.Brindle.OrderFees.Amount != 7 || paid.Ashgrove.OrderFees.Amount != 20 || earned.Brindle.OrderFeesEarned.Amount != 7 || earned.Ashgrove.OrderFeesEarned.Amount != 20 {
			t.Errorf("the owner has %+v, and the collector %+v", paid, earned)
		}
		if row := n.base.exported("/v1/transactions/" + burned + "/transfers.csv")[0]; row["order_fee"] != "0.000007" || row["route"] != "base" {
			t.Errorf("its row is %v", row)
		}
	})
}
