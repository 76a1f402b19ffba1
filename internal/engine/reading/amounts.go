package reading

import (
	"math"
	"math/big"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// ShareOf returns what a claim pays at a ratio.
func ShareOf(ratio bridge.Ratio, claim protocol.Amount) protocol.Amount {
	return protocol.Amount(ratio.Of(BigOf(uint64(claim))).Uint64())
}

// SharedOf is ShareOf, but nil unless a loss is shared.
func SharedOf(ratio bridge.Ratio, claim protocol.Amount) *protocol.Amount {
	if !ratio.IsShared() {
		return nil
	}
	return new(ShareOf(ratio, claim))
}

// AmountOf decodes a number of tokens. An unlimited allowance becomes the largest Amount.
func AmountOf(word []byte) protocol.Amount {
	if value := new(big.Int).SetBytes(word); value.IsUint64() {
		return protocol.Amount(value.Uint64())
	}
	return math.MaxUint64
}

// BigOf converts a number for the bindings.
func BigOf(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
