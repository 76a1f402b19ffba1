package bridge_test

import (
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func twoRoutes() (first, second *evmtest.Route) {
	routes := must.Get(evmtest.NewRoutes(new(time.Unix(1_800_000_000, 0)), nil, "brindle", "cedar"))
	return routes[0], routes[1]
}

// lastLogs returns those of one side's contracts in its newest block.
func lastLogs(r *evmtest.Route, side protocol.Side) []types.Log {
	return slices.DeleteFunc(slices.Clone(r.Nodes[side].Tip().Logs), func(log types.Log) bool { return !slices.Contains(r.Bridge(side).Sources(), log.Address) })
}

func lastEvents[T any](r *evmtest.Route, side protocol.Side) (values []T) {
	for _, event := range must.Get(r.Bridge(side).Decode(lastLogs(r, side))) {
		if value, is := event.Value.(T); is {
			values = append(values, value)
		}
	}
	return values
}

func wantMissed(t *testing.T, r *evmtest.Route, side protocol.Side, event common.Hash) {
	t.Helper()
	if _, err := r.Bridge(side).Decode(slices.DeleteFunc(lastLogs(r, side), func(log types.Log) bool { return log.Topics[0] == event })); err == nil {
		t.Errorf("the logs of event %s were not missed", event)
	}
}

func delivered(t *testing.T, r *evmtest.Route, side protocol.Side) (entries []protocol.Entry, results []bridge.Result) {
	tip := bridge.TallyOf(must.Get(r.Status(side)).Cursors[0])
	reader := r.Bridge(side).InboxLane(0, 0)
	for _, run := range must.Get(bridge.Await(t.Context(), func() ([]bridge.Run, error) { return reader.Read(t.Context(), tip, 0, tip.Count) })) {
		entries, results = append(entries, run.Entries...), append(results, run.Results...)
	}
	return entries, results
}

func TestAFastDepositIsReadWithItsLotsAndFillers(t *testing.T) {
	r, _ := twoRoutes()
	vault, minter, good, refused := r.Nodes[protocol.Ashgrove], r.Nodes[protocol.Brindle], common.Address{0xf1}, common.Address{0xf2}
	must.Do(errors.Join(r.Fund(protocol.Brindle, good, 1_000*protocol.Unit), r.Fund(protocol.Brindle, refused, 1_000*protocol.Unit), r.Fund(protocol.Ashgrove, alice, 1_000*protocol.Unit)))
	deposit := evmtest.FastDeposit{From: alice, Ref: protocol.Series{1}.Ref(0), Offer: protocol.Offer{FeeBps: 30, FillBy: 1 << 39}, Lifetime: 7_200}
	for i := range 300 { // The third lot lies in two chunks.
		deposit.Payments = append(deposit.Payments, protocol.Payment{Recipient: common.Address{1, byte(i)}, Amount: protocol.Unit})
	}
	must.Do(vault.Mine(deposit.Tx(r.Ashgrove.Bridge)))
	want, lots := deposit.Entries(3, vault.Tip().Time+7_200), deposit.Lots(3)
	if got := must.Get(r.Undelivered(protocol.Deposits, 0)); !slices.Equal(got, want) || got[299].RefundTo() != alice || got[299].Deadline() != vault.Tip().Time+7_200 {
		t.Fatalf("the last entry is %+v, want %+v", got[len(got)-1], want[299])
	}
	if note := lastEvents[bridge.Queued](r, protocol.Ashgrove)[100].Note; note.Offer != deposit.Offer || note.LotRef != lots[1].Ref || note.Owner != alice {
		t.Errorf("a note is %+v", note)
	}
	wantMissed(t, r, protocol.Ashgrove, bridge.OfferedTopic)

	must.Do(minter.Mine(evmtest.Tx{From: refused, To: r.Brindle.Bridge, Data: bridge.PackFill(0, lots[:1])}))
	must.Do(minter.Mine(evmtest.Tx{From: good, To: r.Brindle.Bridge, Data: bridge.PackFill(0, lots[2:3])}))
	fill := must.Get(r.Bridge(protocol.Brindle).FillOf(t.Context(), minter.Tip().Hash, lots[2].ID()))
	if filled := lastEvents[bridge.Filled](r, protocol.Brindle)[0]; filled.Lot != lots[2].ID() || filled.Filler != good || fill.Filler != good || filled.Paid.Cmp(fill.Unpaid) != 0 {
		t.Errorf("the fill is logged as %+v and recorded as %+v", filled, fill)
	}
	must.Do(minter.Mine(evmtest.Tx{From: r.Admin.Address(), To: r.Brindle.Custodian, Data: bridge.Mint.PackSetRefused(refused, true)}))
	must.Do(r.Relay(protocol.Deposits))
	wantMissed(t, r, protocol.Brindle, bridge.LotsGivenTopic)

	entries, results := delivered(t, r, protocol.Brindle)
	if !slices.Equal(entries[2:], want) {
		t.Error("the entries were delivered otherwise than they were queued")
	}
	for i, result := range results[2:] {
		if result != [...]bridge.Result{{Outcome: protocol.Refused, Refund: uint64(1 + i), Filler: refused}, {}, {Filler: good}, {}}[i/protocol.LotSize] {
			t.Fatalf("payment %d has %+v", i, result)
		}
	}
	if balance := must.Get(r.Balance(protocol.Brindle, good)); balance != 1_000*protocol.Unit+protocol.LotSize*deposit.Offer.Fee(protocol.Unit) {
		t.Errorf("the filler has %s", balance)
	}
}

func TestAnOnwardTransferIsFollowedOnOrBack(t *testing.T) {
	r, cedar := twoRoutes()
	home, bob := r.Nodes[protocol.Ashgrove], common.Address{0xb0}
	must.Do(r.Fund(protocol.Brindle, alice, 100*protocol.Unit))
	burn := func(refundTo, recipient common.Address) {
		must.Do(r.Nodes[protocol.Brindle].Mine(evmtest.BurnOnward(alice, r.Brindle.Bridge, cedar.Brindle.ChainID, refundTo, protocol.Payment{Recipient: recipient, Amount: protocol.Unit})))
	}
	burn(common.Address{}, cedar.Brindle.Fills) // Cedar's Vault passes over a dead end.
	burn(bob, bob)
	burns := must.Get(r.Undelivered(protocol.Payouts, 0))
	must.Do(r.Relay(protocol.Payouts))
	wantMissed(t, r, protocol.Ashgrove, bridge.HeldTopic)
	entries, results := delivered(t, r, protocol.Ashgrove)
	if !slices.Equal(entries, burns) || burns[0].RefundTo() != alice || burns[1].LastChain() != cedar.Brindle.ChainID || results[1].Parcel != results[0].Parcel {
		t.Fatalf("%+v were delivered as %+v, with %+v", burns, entries, results)
	}

	parcel := *results[0].Parcel
	must.Do(r.Forward(parcel))
	forwarded, runs := lastEvents[bridge.Forwarded](r, protocol.Ashgrove)[0], must.Get(cedar.Bridge(protocol.Ashgrove).ParseRuns(lastLogs(cedar, protocol.Ashgrove)))
	if _, found := forwarded.DepositOf(0, runs); found || forwarded.ID != parcel.ID() {
		t.Errorf("a transfer to a dead end went on: %+v", forwarded)
	}
	if deposit, _ := forwarded.DepositOf(1, runs); deposit.RefundTo() != bob || deposit.Owner != r.Ashgrove.Forwarder || deposit.Deadline() <= home.Tip().Time {
		t.Errorf("the second leg is %+v", deposit)
	}
	must.Do(cedar.Relay(protocol.Deposits))

	home.Wait(3_601)
	waiting := must.Get(r.Bridge(protocol.Ashgrove).Waiting(t.Context(), home.Tip().Hash, parcel.ID()))
	must.Do(home.Mine(evmtest.Tx{From: bob, To: r.Ashgrove.Forwarder, Data: bridge.PackGiveBack(parcel, waiting)}))
	if returned := lastEvents[bridge.Returned](r, protocol.Ashgrove)[0]; returned.ID != parcel.ID() || returned.Transfers.Uint64() != 1 {
		t.Errorf("what went back is %+v", returned)
	}

	must.Do(home.Mine(evmtest.Tx{From: r.Admin.Address(), To: r.Ashgrove.Token, Data: dollar.PackBlacklist(r.Ashgrove.Forwarder)}))
	burn(alice, bob)
	must.Do(r.Relay(protocol.Payouts))
	if _, results = delivered(t, r, protocol.Ashgrove); results[2] != (bridge.Result{NotForwarded: true}) {
		t.Errorf("with the Forwarder refused, the result is %+v", results[2])
	}
	if back, on := must.Get(r.Balance(protocol.Ashgrove, alice)), must.Get(cedar.Balance(protocol.Brindle, bob)); back != 2*protocol.Unit || on != protocol.Unit {
		t.Errorf("%s came back and %s went on", back, on)
	}
}

func TestAPackedOnwardBurnIsReadWithItsOwnerAndFee(t *testing.T) {
	r, cedar := twoRoutes()
	minter, owner, collector, chain := r.Nodes[protocol.Brindle], evmtest.Key("owner"), common.Address{0xc0}, new(big.Int).SetUint64(cedar.Brindle.ChainID)
	must.Do(r.Fund(protocol.Brindle, owner.Address(), 100*protocol.Unit))
	order := bindings.IBurnOrdersBurnOrder{ChainId: chain, Recipient: alice, Amount: big.NewInt(2e6), Fee: big.NewInt(7), FeeRecipient: collector, Ref: protocol.Window.Ref(1)}
	ask := bridge.Minter.PackBurnOrderDigest(order, bindings.Authorization{ValidBefore: big.NewInt(1 << 39)})
	signature := evmtest.Sign(must.Get(bridge.View(t.Context(), minter, r.Brindle.Bridge, minter.Tip().Hash, ask, bridge.Minter.UnpackBurnOrderDigest)), owner)
	signature[32] |= (signature[64] - 27) << 7
	packed := slices.Concat(protocol.AppendUint40(nil, 2e6), []byte{0, 0, 0, 0, 0, 0, 1}, protocol.AppendUint40(protocol.AppendUint40(nil, 1<<39), 7), signature[:64])
	must.Do(minter.Mine(evmtest.Tx{From: collector, To: r.Brindle.Bridge, Data: bridge.Minter.PackBurnPacked(chain, collector, common.Address{}, alice[:], packed, bindings.Link{})}))

	if queued := lastEvents[bridge.Queued](r, protocol.Brindle)[0]; queued.RefundTo() != owner.Address() || queued.Ref != order.Ref {
		t.Errorf("the burn is %+v", queued)
	}
	if paid := lastEvents[bridge.FeesPaid](r, protocol.Brindle)[0]; paid.Collector != collector || !slices.Equal(paid.Fees, []bridge.OrderFee{{Owner: owner.Address(), Amount: 7, Ref: order.Ref}}) {
		t.Errorf("the fees are %+v", paid)
	}
	must.NoError(t, r.Relay(protocol.Payouts))
}

func TestOlderEndsRefuseEachFeatureByName(t *testing.T) {
	for _, release := range []bridge.Release{bridge.ThisRelease, bridge.ReleaseBa396d73, bridge.Release47ddc915, bridge.Release530cbd75} {
		for _, side := range protocol.Sides {
			file := evmtest.AsReleased(deployment, release)
			node := &evmtest.Node{Chain: evmtest.NewChain(file.End(side).ChainID, new(time.Unix(1_800_000_000, 0)))}
			node.Release = release
			must.Do(node.Deploy(file.Leg(side.Outbound()), admin, admin, evmtest.Settings(side, admin, evmtest.Addresses(signers...))))
			end, isNew := bridge.Bridge{RPC: node, End: file.End(side)}, release == bridge.ThisRelease || release == bridge.ReleaseBa396d73
			features := must.Get(end.Features(t.Context(), must.Get(end.Status(t.Context(), node.Tip().Hash)), node.Tip().Hash))
			for _, feature := range bridge.AllFeatures {
				if err := features.Need(feature); isNew != (err == nil) || !isNew && (!errors.Is(err, bridge.ErrMissingFeature) || !strings.Contains(err.Error(), string(feature))) {
					t.Errorf("%s of %s, asked for %s: %v", side.Contract(), release, feature, err)
				}
			}
			if features.DepositsClosed || features.OnwardOpen != (isNew && side == protocol.Brindle) {
				t.Errorf("%s of %s has %+v", side.Contract(), release, features)
			}
		}
	}
}
