package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// OnwardSize is the bytes of an onward transfer: its refund address and its payment.
const OnwardSize = common.AddressLength + PaymentSize

// OnwardTransfer is a payment on the last ledger, and who gets the dollars on Ashgrove if it is not made.
type OnwardTransfer struct {
	RefundTo, Recipient common.Address
	Amount              Amount
}

// PackOnward returns transfers as the Forwarder and the Vault take them.
func PackOnward(transfers []OnwardTransfer) []byte {
	packed := make([]byte, 0, len(transfers)*OnwardSize)
	for _, transfer := range transfers {
		packed = AppendPayment(append(packed, transfer.RefundTo[:]...), transfer.Recipient, transfer.Amount)
	}
	return packed
}

// UnpackOnward decodes every whole transfer of some bytes.
func UnpackOnward(packed []byte) []OnwardTransfer {
	transfers := make([]OnwardTransfer, len(packed)/OnwardSize)
	for i := range transfers {
		item := packed[i*OnwardSize:]
		transfers[i] = OnwardTransfer{common.Address(item), common.Address(item[common.AddressLength:]), Amount(Uint40(item[2*common.AddressLength:]))}
	}
	return transfers
}

// Parcel is consecutive onward burns of one delivery and one chunk, which a route's Forwarder holds between their two legs.
type Parcel struct {
	Epoch     uint64 // of the Vault's inbox
	Lane      int
	First     uint64 // the number of the first burn
	ChainID   uint64 // of the last ledger
	ForwardBy uint64 // the last time at which they can go on, in Unix seconds. After it they can only go back.
	// Transfers have, in a wind-down, the amounts that the Escrow paid.
	Transfers []OnwardTransfer
}

// ID is the name by which the Forwarder knows the parcel.
func (p Parcel) ID() common.Hash {
	const size, fields = common.HashLength, 6
	transfers := PackOnward(p.Transfers)
	return crypto.Keccak256Hash(slices.Concat(
		word(size), word(p.Epoch), word(uint64(p.Lane)), word(p.First), word(p.ChainID), word(p.ForwardBy), word(fields*size),
		word(uint64(len(transfers))), transfers, make([]byte, -len(transfers)&(size-1)),
	))
}
