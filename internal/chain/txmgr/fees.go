package txmgr

import (
	"cmp"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

const minTipWei = params.GWei / 1_000

// bid is what a transaction offers for each unit of gas.
type bid struct{ tip, feeCap *big.Int }

// goingTip is the tip to offer where a node suggests that much.
func goingTip(suggested *big.Int) *big.Int { return bigMax(suggested, big.NewInt(minTipWei)) }

// marketBid has a max fee of twice the base fee, which stays valid through six full blocks.
func marketBid(tip, baseFee *big.Int) bid {
	return bid{tip, new(big.Int).Add(tip, new(big.Int).Lsh(baseFee, 1))}
}

// offersEnough reports whether a transaction would pay the market's tip, also if the base fee rose by half.
func offersEnough(tx *types.Transaction, market bid, baseFee *big.Int) bool {
	needed := new(big.Int).Add(baseFee, new(big.Int).Rsh(baseFee, 1))
	return tx.GasTipCapIntCmp(market.tip) >= 0 && tx.GasFeeCapIntCmp(needed.Add(needed, market.tip)) >= 0
}

// outbid adds an eighth to a price. Nodes ask a replacement for a tenth more.
func outbid(price *big.Int) *big.Int { return new(big.Int).Add(price, new(big.Int).Rsh(price, 3)) }

// raised returns a stand-in for a transaction, whose replacement offers half as much again as the transaction itself.
func raised(tx *types.Transaction) *types.Transaction {
	third := func(price *big.Int) *big.Int { return price.Add(price, new(big.Int).Div(price, big.NewInt(3))) }
	return types.NewTx(&types.DynamicFeeTx{GasTipCap: third(tx.GasTipCap()), GasFeeCap: third(tx.GasFeeCap())})
}

// fit turns a bid into one that replaces old, unless that is nil, and that stays within most and the node's fee cap.
//
// A replacement must raise the max fee as well as the tip, so one at the ceiling would keep a low tip for good. The max
// fee therefore stays well below the ceiling while it can, and an offer that can never be replaced has the highest tip.
func (s *Submitter) fit(want bid, old *types.Transaction, gas uint64, baseFee *big.Int, most bid) (tip, feeCap *big.Int) {
	ceiling := s.ceiling(gas, most.feeCap)
	tip, feeCap = want.tip, bigMin(want.feeCap, new(big.Int).Div(new(big.Int).Lsh(ceiling, 1), big.NewInt(3)))
	if old != nil {
		tip, feeCap = bigMax(tip, outbid(old.GasTipCap())), bigMax(feeCap, outbid(old.GasFeeCap()))
	}
	feeCap = bigMax(feeCap, new(big.Int).Add(outbid(baseFee), tip)) // The base fee rises by an eighth at most.

	// Only a refusal reveals the node's cap. Just below the usual one, going over it finds out in time.
	usual := new(big.Int).Div(big.NewInt(params.Ether), new(big.Int).SetUint64(max(gas, 1)))
	if s.costLimit == nil && feeCap.Cmp(usual) <= 0 && outbid(feeCap).Cmp(usual) > 0 {
		feeCap = usual.Add(usual, common.Big1)
	}
	if outbid(feeCap).Cmp(ceiling) > 0 {
		tip, feeCap = ceiling, ceiling
	}
	return bigMin(tip, most.tip), feeCap
}

// ceiling is the highest max fee that maxFee and the node's cap allow with that much gas.
func (s *Submitter) ceiling(gas uint64, maxFee *big.Int) *big.Int {
	return bigMin(maxFee, cmp.Or(s.priceLimit(gas), maxFee))
}

func inWei(gwei uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(gwei), big.NewInt(params.GWei))
}

func bigMin(a, b *big.Int) *big.Int {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}

func bigMax(a, b *big.Int) *big.Int {
	if a.Cmp(b) > 0 {
		return a
	}
	return b
}
