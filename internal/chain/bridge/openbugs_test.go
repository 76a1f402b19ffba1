package bridge_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/protocol"
)

// These bugs are in the contracts. journal/next-ends.md has their fixes.

const filledAmount = 900 * protocol.Unit

// filled returns a route on which Alice has deposited that amount to herself, and a filler has paid her. It is entry 2.
func filled() (*evmtest.Route, evmtest.FastDeposit) {
	r, _ := twoRoutes()
	filler := common.Address{0xf1}
	must.Do(errors.Join(r.Fund(protocol.Brindle, filler, filledAmount), r.Fund(protocol.Ashgrove, alice, filledAmount)))
	deposit := evmtest.FastDeposit{
		From: alice, Ref: protocol.Series{1}.Ref(0), Offer: protocol.Offer{FillBy: 1 << 39}, Lifetime: 3_600,
		Payments: []protocol.Payment{{Recipient: alice, Amount: filledAmount}},
	}
	must.Do(r.Nodes[protocol.Ashgrove].Mine(deposit.Tx(r.Ashgrove.Bridge)))
	must.Do(r.Nodes[protocol.Brindle].Mine(deposit.Fill(filler, r.Brindle.Bridge, 2)))
	return r, deposit
}

func TestThreeKeysCannotUseUpAFillWithOneUnit(t *testing.T) {
	r, deposit := filled()
	minter, status := r.Nodes[protocol.Brindle], must.Get(r.Status(protocol.Brindle))
	forged, delivery := must.Get(r.Undelivered(protocol.Deposits, 0))[0], evmtest.Delivery{Checkpoint: status.Consumed()}
	forged.Amount = 1
	delivery.AddTo(0, forged)
	delivery.Sign(r.Leg(protocol.Deposits), status.Epoch, r.Signers[:3]...)
	minter.Pass(12)
	must.Do(minter.Mine(evmtest.Tx{From: r.Admin.Address(), To: r.Brindle.Bridge, Data: delivery.Calldata()}))

	var found error
	if _, results := delivered(t, r, protocol.Brindle); results[1].Filler != (common.Address{}) {
		found = fmt.Errorf("one unit took the fill of %s", deposit.Payments[0].Amount)
	}
	knownbug.Expect(t, "known-110", "one unit took the fill of 900", found)
}

func TestAFilledDepositIsNotRefundedToItsSender(t *testing.T) {
	r, _ := filled()
	r.Nodes[protocol.Brindle].Wait(2 * 3_600)
	must.Do(errors.Join(r.Relay(protocol.Deposits), r.Relay(protocol.Payouts)))

	var found error
	if has := must.Get(r.Balance(protocol.Ashgrove, alice)) + must.Get(r.Balance(protocol.Brindle, alice)); has != filledAmount {
		found = fmt.Errorf("a sender of %s has %s", filledAmount, has)
	}
	knownbug.Expect(t, "known-104", "a sender of 900 has 1800", found)
}

// held has the first route's Forwarder hold so many transfers of a dollar.
func held(r, last *evmtest.Route, recipient common.Address, count int) []protocol.Parcel {
	payments := slices.Repeat([]protocol.Payment{{Recipient: recipient, Amount: protocol.Unit}}, count)
	must.Do(r.Fund(protocol.Brindle, alice, protocol.Amount(count)*protocol.Unit))
	must.Do(r.Nodes[protocol.Brindle].Mine(evmtest.BurnOnward(alice, r.Brindle.Bridge, last.Brindle.ChainID, alice, payments...)))
	must.Do(r.Relay(protocol.Payouts))
	return evmtest.Parcels(r.Nodes[protocol.Ashgrove].Tip())
}

func TestAFloodOfOnwardTransfersDoesNotReachAnotherRouteAtOnce(t *testing.T) {
	const batches, size = 4, 1_000
	r, cedar := twoRoutes()
	var flood [batches][]protocol.Parcel
	for i := range flood {
		flood[i] = held(r, cedar, alice, size)
	}
	var found error
	if !slices.ContainsFunc(flood[:], func(parcels []protocol.Parcel) bool { return r.Forward(parcels...) != nil }) {
		found = fmt.Errorf("%d transfers went on at once", must.Get(cedar.Status(protocol.Ashgrove)).Sent().Total())
	}
	knownbug.Expect(t, "known-117", "4000 transfers went on at once", found)
}

func TestAParcelOfWhichNothingGoesOnIsNotLogged(t *testing.T) {
	r, cedar := twoRoutes()
	must.Do(r.Forward(held(r, cedar, cedar.Brindle.Fills, 1)...)) // Cedar's Vault passes over a dead end.
	var found error
	if logged := lastEvents[bridge.Forwarded](r, protocol.Ashgrove); len(logged) != 0 {
		found = errors.New("it is logged as forwarded")
	}
	knownbug.Expect(t, "keel-1b", "logged as forwarded", found)
}

func TestTheGasForTransfersThatArePassedOverGrowsInProportion(t *testing.T) {
	gasFor := func(count int) uint64 {
		r, cedar := twoRoutes()
		must.Do(r.Forward(held(r, cedar, cedar.Brindle.Fills, count)...))
		return r.Nodes[protocol.Ashgrove].Tip().GasUsed
	}
	var found error
	if few, many := gasFor(protocol.ChunkSize/4), gasFor(protocol.ChunkSize); many > 4*few {
		found = fmt.Errorf("four times the transfers take %d gas in place of %d", many, few)
	}
	knownbug.Expect(t, "keel-1c", "four times the transfers take", found)
}
