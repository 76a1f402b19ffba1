package bridge

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/protocol"
)

// FeesPaid is a FeesPaid event: the fees in the token of one call's orders.
type FeesPaid struct {
	Collector common.Address
	Fees      []OrderFee
}

// OrderFee is what an owner paid on top of the transfer with that reference.
type OrderFee struct {
	Owner  common.Address
	Amount protocol.Amount
	Ref    common.Hash
}

// ParseFeesPaid decodes a FeesPaid event. The caller checks that the log is an end's.
func ParseFeesPaid(log *types.Log) (FeesPaid, error) {
	const feeSize = protocol.PaymentSize + wordSize
	w := &words{data: log.Data}
	fees := w.bytes(0)
	if w.isBad || len(log.Topics) != 2 || log.Topics[0] != FeesPaidTopic || len(fees)%feeSize != 0 {
		return FeesPaid{}, impossible("FeesPaid")
	}
	paid := FeesPaid{Collector: common.BytesToAddress(log.Topics[1][:])}
	for fee := range slices.Chunk(fees, feeSize) {
		amount := protocol.Amount(protocol.Uint40(fee[common.AddressLength:]))
		paid.Fees = append(paid.Fees, OrderFee{common.Address(fee), amount, common.Hash(fee[protocol.PaymentSize:])})
	}
	return paid, nil
}
