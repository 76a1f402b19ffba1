package main

import (
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// This file prices the transfers that take two steps on one ledger: a fill and its repayment, and an onward transfer.

var offer = protocol.Offer{FeeBps: 5, FillBy: validBefore.Uint64()}

// fastDeposit returns a batch whose first entry has that number.
func fastDeposit(first uint64, payments ...protocol.Payment) evmtest.FastDeposit {
	return evmtest.FastDeposit{From: holder(-1), Ref: series.Ref(first), Offer: offer, Payments: payments}
}

// priceFills has the user fill whole lots of one depositor's batch.
func (e *end) priceFills(f figures, customers []keys.Key) {
	t, count, first := newTraffic(), e.perCall(14)*protocol.LotSize, e.cursors[0].Count+1
	deposit, after := fastDeposit(first), e.balance(user)
	for _, customer := range customers[:count] {
		amount := t.small()
		deposit.Payments, after = append(deposit.Payments, protocol.Payment{Recipient: customer.Address(), Amount: amount}), after+offer.Fee(amount)
	}
	f["fill"] = each(e.call(e.Bridge, bridge.PackFill(0, deposit.Lots(first))), count)
	f["repayment"] = each(e.deliver(deposit.Entries(first, validBefore.Uint64()), threshold), count)
	e.expect(user, after)
}

// priceOnward gives every transfer a refund address of its own, which has never been seen before.
func (e *end) priceOnward(f figures, second *end) {
	t := newTraffic()
	for _, batch := range []struct {
		name  string
		count int
	}{{"onward_alone", 1}, {"onward_alone", 1}, {"onward_few", 100}, {"onward", 1_500}} {
		entries, locked := make([]protocol.Entry, batch.count), e.balance(second.Custodian)
		for i := range entries {
			entry := protocol.Entry{Kind: protocol.OnwardBurn, Sender: common.Address(t.bytes(20)), Detail: cedarID, Recipient: common.Address(t.bytes(20)), Amount: t.small()}
			entries[i], locked = entry, locked+entry.Amount
		}
		gas := e.deliver(entries, threshold)
		gas += e.call(e.Forwarder, bridge.PackForward(cedarID, evmtest.Parcels(e.Tip())))
		f[batch.name] = each(gas, batch.count)
		e.expect(second.Custodian, locked)
	}
}
