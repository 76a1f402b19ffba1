package bridge

import (
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// PackForward returns the call to a Forwarder that deposits parcels on the route to their last ledger.
func PackForward(chainID uint64, parcels []protocol.Parcel) []byte {
	packed := make([]bindings.IForwarderParcel, len(parcels))
	for i, parcel := range parcels {
		packed[i] = packParcel(parcel)
	}
	return Forwarder.PackForward(new(big.Int).SetUint64(chainID), packed)
}

// PackGiveBack returns the call to a Forwarder that pays a late parcel's transfers, one for each bit, to their refund addresses.
func PackGiveBack(parcel protocol.Parcel, transfers *big.Int) []byte {
	return Forwarder.PackGiveBack(packParcel(parcel), transfers)
}

func packParcel(p protocol.Parcel) bindings.IForwarderParcel {
	return bindings.IForwarderParcel{
		Epoch: p.Epoch, Lane: uint8(p.Lane), First: p.First, ChainId: new(big.Int).SetUint64(p.ChainID),
		ForwardBy: new(big.Int).SetUint64(p.ForwardBy), Transfers: protocol.PackOnward(p.Transfers),
	}
}

// Waiting reads a bit for each of a parcel's transfers that has neither gone on nor gone back.
func (b Bridge) Waiting(ctx context.Context, at, parcel common.Hash) (*big.Int, error) {
	return View(ctx, b.RPC, b.Forwarder, at, Forwarder.PackWaiting(parcel), Forwarder.UnpackWaiting)
}

// RouteTo returns what a Forwarder must know to reach another route's ledger.
func RouteTo(route protocol.Deployment) bindings.IForwarderRoute {
	return bindings.IForwarderRoute{ChainId: new(big.Int).SetUint64(route.Brindle.ChainID), Inbox: route.Ashgrove.Inbox}
}

// RouteTo reads the Inbox on Ashgrove of the route by which the Forwarder reaches a ledger, or zero if it knows none.
func (b Bridge) RouteTo(ctx context.Context, at common.Hash, chainID uint64) (common.Address, error) {
	return View(ctx, b.RPC, b.Forwarder, at, Forwarder.PackRouteTo(new(big.Int).SetUint64(chainID)), Forwarder.UnpackRouteTo)
}

// ParseHeld decodes a Held event. The caller checks that the log is a Forwarder's.
func ParseHeld(log *types.Log) (protocol.Parcel, error) {
	w := &words{data: log.Data[min(wordSize, len(log.Data)):]}
	number := func(index uint64) uint64 { return w.number(w.word(index)) }
	parcel := protocol.Parcel{
		Epoch: number(0), Lane: int(number(1)), First: number(2), ChainID: number(3), ForwardBy: number(4), Transfers: protocol.UnpackOnward(w.bytes(5)),
	}
	if w.isBad || len(log.Topics) != 4 || log.Topics[0] != HeldTopic || log.Topics[1] != topicOf(uint64(parcel.Lane)) ||
		len(parcel.Transfers) > protocol.ChunkSize || parcel.ID() != log.Topics[3] {
		return protocol.Parcel{}, impossible("Held")
	}
	return parcel, nil
}

func (d *decoder) noteHeld(log *types.Log) (protocol.Parcel, error) {
	parcel, err := ParseHeld(log)
	for i := range parcel.Transfers {
		d.result(log, parcel.First+uint64(i)).Parcel = &parcel
	}
	return parcel, err
}

func (d *decoder) noteNotForwarded(log *types.Log) error {
	w := &words{data: log.Data}
	first, count := w.number(w.word(0)), w.number(w.word(1))
	if w.isBad || len(log.Topics) != 3 || count > protocol.ChunkSize {
		return impossible("NotForwarded")
	}
	for i := range count {
		d.result(log, first+i).NotForwarded = true
	}
	return nil
}

// holds reports whether a parcel has an onward burn with that number.
func holds(parcel *protocol.Parcel, number uint64, burn protocol.Entry) bool {
	held := parcel.Transfers[number-parcel.First]
	return parcel.ChainID == burn.LastChain() && held.RefundTo == burn.RefundTo() && held.Recipient == burn.Recipient && held.Amount <= burn.Amount
}

// Forwarded is a Forwarded event. Each mask has a bit for each of the parcel's transfers.
type Forwarded struct {
	ID         common.Hash
	Vault      common.Address // the second route's
	Transfers  *big.Int       // those that went on
	Waited     *big.Int       // those that were offered to the Vault
	FirstIndex uint64         // the Place of the first that was offered

	Tx    common.Hash
	Index uint // of the log in its block
}

// ParseForwarded decodes a Forwarded event. The caller checks that the log is a Forwarder's.
func ParseForwarded(log *types.Log) (Forwarded, error) {
	w := &words{data: log.Data}
	vault, transfers, waited, first := w.word(0), w.word(1).Big(), w.word(2).Big(), w.number(w.word(3))
	if w.isBad || len(log.Topics) != 2 || log.Topics[0] != ForwardedTopic {
		return Forwarded{}, impossible("Forwarded")
	}
	return Forwarded{log.Topics[1], common.BytesToAddress(vault[:]), transfers, waited, first, log.TxHash, log.Index}, nil
}

// PlaceOf returns the Place in the Note of the onward deposit that the parcel's transfer i became, if it went on.
func (f Forwarded) PlaceOf(i int) (place uint64, wentOn bool) {
	place = f.FirstIndex
	for before := range i {
		place += uint64(f.Waited.Bit(before))
	}
	return place, f.Transfers.Bit(i) == 1
}

// DepositOf finds the onward deposit that the parcel's transfer i became, among the second Vault's runs in ledger order.
// Those must include every Queued of the transaction.
func (f Forwarded) DepositOf(i int, runs []Run) (_ Queued, found bool) {
	place, wentOn := f.PlaceOf(i)
	// A transaction can make several calls with the same places. This event follows its own call's logs directly.
	for _, run := range slices.Backward(runs) {
		if wentOn && run.Tx == f.Tx && run.Index < f.Index && run.Notes != nil && run.Entries[0].Kind == protocol.OnwardDeposit {
			if n := slices.IndexFunc(run.Notes, func(note Note) bool { return note.Place == place }); n >= 0 {
				return run.Queued()[n], true
			}
		}
	}
	return Queued{}, false
}

// Returned is a Returned event.
type Returned struct {
	ID        common.Hash
	Transfers *big.Int // a bit for each of the parcel's transfers that was paid to its refund address
}

// ParseReturned decodes a Returned event. The caller checks that the log is a Forwarder's.
func ParseReturned(log *types.Log) (Returned, error) {
	if len(log.Topics) != 2 || log.Topics[0] != ReturnedTopic || len(log.Data) != wordSize {
		return Returned{}, impossible("Returned")
	}
	return Returned{log.Topics[1], new(big.Int).SetBytes(log.Data)}, nil
}
