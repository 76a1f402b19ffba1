// Package tariff is where senders learn what calls cost in gas under a ledger's rules, and how much one transaction holds there.
//
// A transaction's gas limit comes from a node's estimate wherever there can be one. The figures here decide how many payments share a
// transaction, what is added to an estimate, and the limit of a call that no estimate can vouch for. The SDK's copy is generated from them.
package tariff

import (
	"cmp"
	"math"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// SlotGas is the state gas of a new storage slot under Amsterdam (EIP-8037).
	SlotGas = params.StorageCreationSize * params.CostPerStateByte
	// mostEstimated is the most gas that geth gives an estimate by default.
	mostEstimated = 50_000_000
)

// Work is what some part of a call takes, under any rules.
type Work struct {
	// Osaka and Amsterdam are its execution gas under each. Amsterdam charges for its new Slots besides.
	Osaka, Amsterdam, Slots uint64
}

// Times returns so many of the work.
func (w Work) Times(count uint64) Work {
	return Work{w.Osaka * count, w.Amsterdam * count, w.Slots * count}
}

// Plus returns the sum.
func (w Work) Plus(others ...Work) Work {
	for _, other := range others {
		w = Work{w.Osaka + other.Osaka, w.Amsterdam + other.Amsterdam, w.Slots + other.Slots}
	}
	return w
}

// Tariff is a ledger's prices and limits at one block.
type Tariff struct {
	isAmsterdam bool
	// A transaction may have so much gas for execution, and so much in all.
	execution, total uint64
}

// At returns the tariff of a block.
func At(head ethrpc.Header) Tariff {
	t := Tariff{isAmsterdam: head.IsAmsterdam, execution: params.MaxTxGas, total: params.MaxTxGas}
	if head.IsAmsterdam { // What a transaction has over EIP-7825's limit pays for new state.
		t.total = mostEstimated
	}
	return t.Within(InBlock(head))
}

// InBlock is the most gas that a transaction can have, and still fit the blocks after a head. Their limit can sink a little with each.
func InBlock(head ethrpc.Header) uint64 { return cmp.Or(head.MaxGas-head.MaxGas/128, math.MaxUint64) }

// Within returns the tariff for transactions that have at most so much gas.
func (t Tariff) Within(gas uint64) Tariff {
	return Tariff{t.isAmsterdam, min(t.execution, gas), min(t.total, gas)}
}

// Share returns the tariff for a part of a transaction.
func (t Tariff) Share(numerator, denominator uint64) Tariff {
	return Tariff{t.isAmsterdam, t.execution * numerator / denominator, t.total * numerator / denominator}
}

// Most is the most gas that a transaction may have.
func (t Tariff) Most() uint64 { return t.total }

// Of returns the gas of some work.
func (t Tariff) Of(w Work) uint64 {
	if t.isAmsterdam {
		return w.Amsterdam + w.Slots*SlotGas
	}
	return w.Osaka
}

// Holds reports whether one transaction can do some work.
func (t Tariff) Holds(w Work) bool {
	return t.Of(w) <= t.total && t.Of(Work{Osaka: w.Osaka, Amsterdam: w.Amsterdam}) <= t.execution
}

// Count returns how many of some work one transaction holds besides a fixed part. It is at least one.
func (t Tariff) Count(each, fixed Work) int {
	count := (t.total - min(t.total, t.Of(fixed))) / t.Of(each)
	each.Slots, fixed.Slots = 0, 0
	return int(max(min(count, (t.execution-min(t.execution, t.Of(fixed)))/t.Of(each)), 1))
}

// Floor is the least gas of a transaction with so many bytes of data (EIP-7623 and EIP-7976).
func (t Tariff) Floor(bytes uint64) uint64 {
	perToken := params.TxCostFloorPerToken
	if t.isAmsterdam {
		perToken = params.TxCostFloorPerToken7976
	}
	return params.TxGas + bytes*params.TxTokenPerNonZeroByte*perToken
}
