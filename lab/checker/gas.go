package checker

import (
	"math/big"
	"time"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Gas is what the bridge cost on a ledger's surviving chain.
type Gas struct {
	Transfers  uint64 `json:"transfers"` // sent from this ledger by users
	Sending    uint64 `json:"sending"`
	Batches    uint64 `json:"batches"`
	Entries    uint64 `json:"entries"` // delivered to this ledger
	Delivering uint64 `json:"delivering"`
	// Wasted went on transactions that reverted, pauses aside: coordinators getting in each other's way.
	Wasted uint64 `json:"wasted"`
}

func (g *Gas) count(e *events, used uint64) {
	switch {
	case len(e.delivered) > 0:
		g.Batches, g.Entries, g.Delivering = g.Batches+1, g.Entries+uint64(len(e.delivered)), g.Delivering+used
	case len(e.queued) > 0:
		g.Transfers, g.Sending = g.Transfers+uint64(len(e.queued)), g.Sending+used
	}
}

// BlockUse covers a ledger's surviving blocks in which traffic was offered in both directions.
type BlockUse struct {
	// GasPerBlock is what the headers say, and the base fee follows. Under Amsterdam that is the larger of the next two.
	GasPerBlock          PerBlock `json:"gas_per_block"`
	ExecutionGasPerBlock PerBlock `json:"execution_gas_per_block"`
	StateGasPerBlock     PerBlock `json:"state_gas_per_block"`
	BaseFeeWei           PerBlock `json:"base_fee_wei"`
}

// PerBlock sums up one figure of some blocks.
type PerBlock struct {
	Mean uint64 `json:"mean"`
	Max  uint64 `json:"max"`
}

// blockUse is one block's figures.
type blockUse struct{ gas, executionGas, stateGas, baseFee uint64 }

func useOf(raw Block) blockUse {
	use := blockUse{gas: raw.Header.GasUsed, executionGas: raw.ExecutionGas, stateGas: raw.StateGas}
	if raw.Header.BaseFee != nil {
		use.baseFee = uint64(amountOf(raw.Header.BaseFee))
	}
	return use
}

// blockUse counts the traffic of any route on Ashgrove, and of its own on a destination.
func (s *side) blockUse(played *scenario.Scenario, start time.Time) BlockUse {
	routes := []*scenario.Scenario{played}
	if s.chain == protocol.Ashgrove {
		routes = played.Routes()
	}
	var busy []blockUse
	for b := s.tip; b.parent != nil; b = b.parent {
		var deposits, burns float64
		for _, route := range routes {
			phase := route.PhaseAt(b.published.Sub(start))
			deposits, burns = deposits+phase.Deposits, burns+phase.Burns+phase.Onward
		}
		if deposits > 0 && burns > 0 {
			busy = append(busy, b.use)
		}
	}
	over := func(figure func(blockUse) uint64) (all PerBlock) {
		sum := new(big.Int)
		for _, use := range busy {
			sum.Add(sum, new(big.Int).SetUint64(figure(use)))
			all.Max = max(all.Max, figure(use))
		}
		all.Mean = sum.Div(sum, big.NewInt(int64(max(len(busy), 1)))).Uint64()
		return all
	}
	return BlockUse{
		GasPerBlock:          over(func(u blockUse) uint64 { return u.gas }),
		ExecutionGasPerBlock: over(func(u blockUse) uint64 { return u.executionGas }),
		StateGasPerBlock:     over(func(u blockUse) uint64 { return u.stateGas }),
		BaseFeeWei:           over(func(u blockUse) uint64 { return u.baseFee }),
	}
}
