package evmtest

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// FastDeposit is a batch of one lane that is offered to fillers. Payment i has the reference Ref + i, which must be numbered
// if there are several.
type FastDeposit struct {
	From     common.Address
	Ref      common.Hash
	Offer    protocol.Offer
	Lifetime uint32 // zero for the default
	Payments []protocol.Payment
}

// Tx returns the deposit's transaction at a Vault.
func (d FastDeposit) Tx(vault common.Address) Tx {
	return Tx{From: d.From, To: vault, Data: bridge.Endpoint.PackDepositFast(d.Lifetime, bridge.PackOffer(d.Offer), batchOf(d.Ref, d.Payments))}
}

// Lots returns the deposit's lots, if its first entry has that number.
func (d FastDeposit) Lots(first uint64) (lots []bridge.LotFill) {
	for payments := range slices.Chunk(d.Payments, protocol.LotSize) {
		before := uint64(len(lots) * protocol.LotSize)
		lots = append(lots, bridge.LotFill{Sender: d.From, Ref: protocol.RefPlus(d.Ref, before), Offer: d.Offer, First: first + before, Payments: payments})
	}
	return lots
}

// Entries returns the deposit's entries, if the first has that number and they have that deadline.
func (d FastDeposit) Entries(first, deadline uint64) (entries []protocol.Entry) {
	for _, fill := range d.Lots(first) {
		lot := protocol.Lot{ID: fill.ID(), Sender: d.From, Deadline: deadline, First: fill.First}
		for _, payment := range fill.Payments {
			entries = append(entries, lot.Entry(payment.Recipient, payment.Amount))
		}
	}
	return entries
}

// Fill returns the transaction by which a filler pays all of the deposit at a Minter, if its first entry has that number.
func (d FastDeposit) Fill(filler, minter common.Address, first uint64) Tx {
	return Tx{From: filler, To: minter, Data: bridge.PackFill(protocol.DefaultLaneLimits.LaneOf(d.Payments[0].Amount), d.Lots(first))}
}

// BurnOnward returns the transaction at a Minter that sends payments of one lane to another route's ledger. A refund address of
// zero means the sender.
func BurnOnward(from, minter common.Address, chainID uint64, refundTo common.Address, payments ...protocol.Payment) Tx {
	return Tx{From: from, To: minter, Data: bridge.Minter.PackBurnOnward(new(big.Int).SetUint64(chainID), refundTo, batchOf(common.Hash{}, payments))}
}

// Parcels returns those that Forwarders were given in a block.
func Parcels(block *Block) (parcels []protocol.Parcel) {
	for _, log := range block.Logs {
		if parcel, err := bridge.ParseHeld(&log); err == nil {
			parcels = append(parcels, parcel)
		}
	}
	return parcels
}

func batchOf(ref common.Hash, payments []protocol.Payment) bindings.Batch {
	return bindings.Batch{Groups: []bindings.Group{{FirstRef: ref, Payments: protocol.PackPayments(payments)}}}
}
