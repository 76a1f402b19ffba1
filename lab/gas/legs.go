package main

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// This file prices the transfers that take two steps on one ledger: a fill and its repayment, and an onward transfer.

const (
	lotSize = 96
	// These are the kinds in Types.sol.
	fastDeposit, onwardBurn protocol.Kind = 4, 5
)

var offer = bindings.Offer{FeeBps: 5, FillBy: validBefore}

func word(number uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(number)).Bytes() }

// attest signs entries of the first lane as the next ones.
func (e *end) attest(entries []protocol.Entry, segments []byte) ([]bindings.IDeliveryAttestation, [protocol.Lanes]bindings.IDeliveryRun) {
	runs := [protocol.Lanes]bindings.IDeliveryRun{{Start: e.cursors[0].Count, Limit: uint32(len(entries)), Segments: segments}}
	d := evmtest.Delivery{Checkpoint: e.cursors}
	d.Add(entries...)
	d.Sign(e.route, 0, e.keys[:threshold]...)
	e.cursors = d.Checkpoint
	e.Pass(12)
	attestation := bindings.IDeliveryAttestation{Signatures: d.Signatures}
	for lane, position := range d.Checkpoint {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
	}
	return []bindings.IDeliveryAttestation{attestation}, runs
}

// lotOf makes a lot of some payments from the number first on, and gives them its header. It also returns its row in a delivery's table.
func lotOf(first uint64, payments []protocol.Entry) (_ bindings.IFillingLot, row []byte) {
	lot := bindings.IFillingLot{Sender: holder(-1), Ref: series.Ref(first), Offer: offer, First: first, LeftOut: new(big.Int)}
	for _, payment := range payments {
		lot.Payments = protocol.AppendPayment(lot.Payments, payment.Recipient, payment.Amount)
	}
	terms := append(protocol.Entry{Kind: protocol.Deposit, Sender: lot.Sender, Detail: validBefore.Uint64()}.AppendHeader(nil), word(first)[26:]...)
	id := crypto.Keccak256(common.LeftPadBytes(lot.Sender[:], 32), lot.Ref[:], word(uint64(offer.FeeBps)), word(offer.FillBy.Uint64()), crypto.Keccak256(lot.Payments))
	header := crypto.Keccak256(terms, id)
	for i := range payments {
		payments[i].Kind, payments[i].Sender, payments[i].Detail = fastDeposit, common.Address(header), protocol.Uint40(header[common.AddressLength:])
	}
	return lot, append(terms, id...)
}

// onwardSegment is one segment of onward burns to one ledger.
func onwardSegment(entries []protocol.Entry) []byte {
	segment := binary.BigEndian.AppendUint16(protocol.Entry{Kind: onwardBurn, Detail: entries[0].Detail}.AppendHeader(nil), uint16(len(entries)))
	for _, entry := range entries {
		segment = protocol.AppendPayment(append(segment, entry.Sender[:]...), entry.Recipient, entry.Amount)
	}
	return segment
}

// priceFills has the user fill whole lots of one depositor's batch.
func (e *end) priceFills(f figures, customers []keys.Key) {
	t, count := newTraffic(), e.perCall(14)*lotSize
	var (
		lots    []bindings.IFillingLot
		entries []protocol.Entry
		table   []byte
		fees    protocol.Amount
	)
	for part := range slices.Chunk(customers[:count], lotSize) {
		var payments []protocol.Entry
		for _, customer := range part {
			payments = append(payments, protocol.Entry{Recipient: customer.Address(), Amount: t.small()})
			fees += payments[len(payments)-1].Amount * protocol.Amount(offer.FeeBps) / 10_000
		}
		lot, row := lotOf(e.cursors[0].Count+1+uint64(len(entries)), payments)
		lots, entries, table = append(lots, lot), append(entries, payments...), append(table, row...)
	}

	before := e.balance(user)
	f["fill"] = each(e.call(e.Bridge, minterABI.PackFill(0, lots)), count)
	attestations, runs := e.attest(entries, protocol.AppendSegments(nil, entries, nil))
	f["repayment"] = each(e.call(e.Bridge, minterABI.PackDeliverLots(attestations, runs, table)), count)
	e.expect(user, before+fees)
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
			entry := protocol.Entry{Kind: onwardBurn, Sender: common.Address(t.bytes(20)), Detail: cedarID, Recipient: common.Address(t.bytes(20)), Amount: t.small()}
			entries[i], locked = entry, locked+entry.Amount
		}
		attestations, runs := e.attest(entries, onwardSegment(entries))
		gas := e.call(e.Bridge, vaultABI.PackDeliver(attestations, runs, make([]byte, common.AddressLength)))
		gas += e.call(e.parts.Forwarder, forwarderABI.PackForward(big.NewInt(cedarID), e.heldParcels()))
		f[batch.name] = each(gas, batch.count)
		e.expect(second.Custodian, locked)
	}
}

// heldParcels returns those of the last block.
func (e *end) heldParcels() (parcels []bindings.IForwarderParcel) {
	for _, log := range e.Tip().Logs {
		if held, err := forwarderABI.UnpackHeldEvent(&log); err == nil {
			parcels = append(parcels, held.Parcel)
		}
	}
	if len(parcels) == 0 {
		e.err = cmp.Or(e.err, errors.New("the delivery has left the Forwarder no parcel"))
	}
	return parcels
}
