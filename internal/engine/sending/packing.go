package sending

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// These functions write signed orders as the contracts' interfaces lay them out.

func packBurnSigned(limits protocol.LaneLimits, orders []*submitted) []byte {
	var lanes [protocol.Lanes][]byte
	for _, o := range orders {
		lane := &lanes[limits.LaneOf(o.Amount)]
		*lane = append(protocol.AppendUint40(protocol.AppendPayment(*lane, o.To, o.Amount), o.ValidBefore), o.From[:]...)
		*lane = append(binary.BigEndian.AppendUint32(*lane, uint32(o.Numbered.Number)), o.compact...)
	}
	return bridge.Minter.PackBurnSigned(lanes)
}

// packBurns returns the recipients and the orders of burnPacked.
func packBurns(orders []*submitted) (table, packed []byte) {
	rows := map[common.Address]int{}
	for _, o := range orders {
		if _, isListed := rows[o.To]; !isListed {
			rows[o.To], table = len(table)/common.AddressLength, append(table, o.To[:]...)
		}
		packed = binary.BigEndian.AppendUint64(packed, uint64(o.Amount)<<24|uint64(rows[o.To]))
		packed = protocol.AppendUint40(binary.BigEndian.AppendUint32(packed, uint32(o.Numbered.Number)), o.ValidBefore)
		packed = append(protocol.AppendUint40(packed, uint64(o.Fee)), o.compact...)
	}
	return table, packed
}

func packDeposits(orders []*submitted) (packed []byte) {
	for _, o := range orders {
		packed = binary.BigEndian.AppendUint32(append(packed, o.packedDepositHead()...), uint32(len(o.Signature)<<16|len(o.TokenSignature)))
		packed = append(append(packed, o.Signature...), o.TokenSignature...)
	}
	return packed
}

// packedDepositHead returns what depositPacked takes of an order before its signatures.
func (a Authorization) packedDepositHead() []byte {
	head := append(protocol.AppendUint40(protocol.AppendPayment(nil, a.To, a.Amount), uint64(a.Fee)), a.From[:]...)
	head = binary.BigEndian.AppendUint32(protocol.AppendUint40(head, a.ValidBefore), a.asDeposit().Lifetime)
	return append(protocol.AppendUint40(binary.BigEndian.AppendUint16(head, a.FillFeeBps), a.FillBy), a.Ref().Bytes()...)
}
