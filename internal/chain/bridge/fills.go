package bridge

import (
	"bytes"
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// PackOffer converts to the contracts' form.
func PackOffer(offer protocol.Offer) bindings.Offer {
	return bindings.Offer{FeeBps: offer.FeeBps, FillBy: new(big.Int).SetUint64(offer.FillBy)}
}

// LotFill is a lot as a filler gives it to the Minter. IFastDeposits.sol describes the fields.
type LotFill struct {
	Sender   common.Address
	Ref      common.Hash
	Offer    protocol.Offer
	First    uint64
	LeftOut  *big.Int // nil leaves out none
	Payments []protocol.Payment
}

// ID returns the lot's.
func (l LotFill) ID() common.Hash {
	return protocol.LotID(l.Sender, l.Ref, l.Offer, protocol.PackPayments(l.Payments))
}

// PackFill returns the call to the Minter that pays lots of one lane.
func PackFill(lane int, lots []LotFill) []byte {
	packed := make([]bindings.IFillingLot, len(lots))
	for i, lot := range lots {
		packed[i] = bindings.IFillingLot{
			Sender: lot.Sender, Ref: lot.Ref, Offer: PackOffer(lot.Offer), First: lot.First,
			LeftOut: new(big.Int), Payments: protocol.PackPayments(lot.Payments),
		}
		if lot.LeftOut != nil {
			packed[i].LeftOut = lot.LeftOut
		}
	}
	return Minter.PackFill(uint8(lane), packed)
}

// UnpackFill returns the lots of a call that PackFill has made. Any other call has none.
func UnpackFill(data []byte) (lots []LotFill) {
	method := Minter.GetABI().Methods["fill"]
	arguments, isFill := bytes.CutPrefix(data, method.ID)
	values, err := method.Inputs.Unpack(arguments)
	if !isFill || err != nil {
		return nil
	}
	for _, l := range *abi.ConvertType(values[1], new([]bindings.IFillingLot)).(*[]bindings.IFillingLot) {
		lot := LotFill{Sender: l.Sender, Ref: l.Ref, Offer: protocol.Offer{FeeBps: l.Offer.FeeBps, FillBy: l.Offer.FillBy.Uint64()}, First: l.First, LeftOut: l.LeftOut}
		for packed := range slices.Chunk(l.Payments[:len(l.Payments)-len(l.Payments)%protocol.PaymentSize], protocol.PaymentSize) {
			lot.Payments = append(lot.Payments, protocol.Payment{Recipient: common.Address(packed), Amount: protocol.Amount(protocol.Uint40(packed[common.AddressLength:]))})
		}
		lots = append(lots, lot)
	}
	return lots
}

// Filled is a Filled event.
type Filled struct {
	Lot    common.Hash
	Filler common.Address
	Paid   *big.Int // a bit for each payment of the lot that the filler made
}

// ParseFilled decodes a Filled event. The caller checks that the log is a Minter's.
func ParseFilled(log *types.Log) (Filled, error) {
	if len(log.Topics) != 3 || log.Topics[0] != FilledTopic || len(log.Data) != wordSize {
		return Filled{}, impossible("Filled")
	}
	return Filled{log.Topics[1], common.BytesToAddress(log.Topics[2][:]), new(big.Int).SetBytes(log.Data)}, nil
}

// FillOf reads a lot's filler, and a bit for each payment that awaits its delivery. Both are zero before a fill, and again
// once all of it is delivered.
func (b Bridge) FillOf(ctx context.Context, at, lot common.Hash) (bindings.FillOfOutput, error) {
	return View(ctx, b.RPC, b.Fills, at, Fills.PackFillOf(lot), Fills.UnpackFillOf)
}

// offered is what an Offered event says beyond the lot.
type offered struct {
	ref   common.Hash
	offer protocol.Offer
}

func (d *decoder) noteOffered(log *types.Log) error {
	w := &words{data: log.Data}
	terms, ref, feeBps, fillBy := w.word(0), w.word(1), w.number(w.word(2)), w.number(w.word(3))
	if w.isBad || len(log.Topics) != 4 || feeBps > protocol.MaxFillFeeBps {
		return impossible("Offered")
	}
	d.lots.Add(protocol.ParseLot(terms, log.Topics[3]))
	d.offers[log.Topics[3]] = offered{ref, protocol.Offer{FeeBps: uint16(feeBps), FillBy: fillBy}}
	return nil
}

// attachOffers gives queued fast deposits their lots. The lane's hash vouches for a lot, but for its offer only
// through protocol.LotID of all its payments.
func (d *decoder) attachOffers(run *Run) error {
	for i := range run.Entries {
		if !d.lots.Attach(&run.Entries[i]) {
			return errNoLot
		}
		if lot, found := run.Entries[i].Lot(); found {
			run.Notes[i].LotRef, run.Notes[i].Offer = d.offers[lot.ID].ref, d.offers[lot.ID].offer
		}
	}
	return nil
}

// noteFiller takes a Repaid or a NotRepaid. The entries' outcomes tell the two apart.
func (d *decoder) noteFiller(log *types.Log) error {
	w := &words{data: log.Data}
	first, entries := w.number(w.word(0)), w.word(1).Big()
	if w.isBad || len(log.Topics) != 4 {
		return impossible("Repaid")
	}
	for i := range entries.BitLen() {
		if entries.Bit(i) == 1 {
			d.result(log, first+uint64(i)).Filler = common.BytesToAddress(log.Topics[3][:])
		}
	}
	return nil
}
