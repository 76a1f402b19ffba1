package statement

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
)

// ride is a transaction that took some payments from their senders. Each bears an equal share of its cost, rounded down to a wei.
type ride struct {
	// all counts its payments, and shown those of each kind that the statement has.
	all   uint32
	shown [len(payments.Kinds)]uint32
	// gas and fees are one payment's shares. They are nil if somebody else paid for the transaction.
	gas, fees *big.Int
}

// rides are those of a span, by their hashes.
type rides map[common.Hash]*ride

// board counts payments that were sent in the span. An entry that an earlier release wrote names no transaction.
func (all rides) board(e store.Entry, isShown bool) {
	if e.SourceTx == (common.Hash{}) {
		return
	}
	if all[e.SourceTx] == nil {
		all[e.SourceTx] = new(ride)
	}
	r := all[e.SourceTx]
	if r.all += uint32(e.Count); isShown {
		r.shown[slices.Index(payments.Kinds[:], kindOf(e.Movement))] += uint32(e.Count)
	}
}

// divide gives a transaction's ride its shares, once all have boarded. It returns the gas that no payment bears.
func (all rides) divide(cost store.Cost) (unshared *big.Int) {
	r := all[cost.Hash]
	if r == nil {
		return cost.Gas
	}
	count := big.NewInt(int64(r.all))
	r.gas, unshared = new(big.Int).QuoRem(cost.Gas, count, new(big.Int))
	r.fees = new(big.Int).Quo(cost.Value, count)
	return unshared
}

// sharesOf returns those of one payment that a transaction sent.
func (all rides) sharesOf(hash common.Hash) (gasWei, feesWei string) {
	if r := all[hash]; r != nil {
		return weiOrNothing(r.gas), weiOrNothing(r.fees)
	}
	return "", ""
}

// charge gives each flow the sum of its payments' shares.
func (all rides) charge(flows map[payments.Kind]*payments.Flow) {
	for i, kind := range payments.Kinds {
		var gas, fees, count, product big.Int
		for _, r := range all {
			if r.gas != nil && r.shown[i] > 0 {
				count.SetUint64(uint64(r.shown[i]))
				gas.Add(&gas, product.Mul(r.gas, &count))
				fees.Add(&fees, product.Mul(r.fees, &count))
			}
		}
		flows[kind].GasWei, flows[kind].FeesWei = weiOrNothing(&gas), weiOrNothing(&fees)
	}
}

func weiOrNothing(wei *big.Int) string {
	if wei == nil || wei.Sign() == 0 {
		return ""
	}
	return wei.String()
}
