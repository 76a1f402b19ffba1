package network

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// fork returns the rules of a ledger's nodes.
func (p *Plan) fork(side protocol.Side) chain.Fork {
	rules := p.Scenario.Ledger(side)
	switch _, maxTxGas := p.GasLimits(side); {
	case rules.Fork == scenario.Amsterdam && rules.ForkAt.Duration > 0:
		return chain.AmsterdamLater
	case rules.Fork == scenario.Amsterdam:
		return chain.Amsterdam
	case maxTxGas > scenario.EthereumTxGas: // Prague has Osaka's prices for all that the bridge does, and no such limit.
		return chain.Prague
	}
	return chain.Osaka
}

// ScheduleForks gives each ledger that has a fork_at the time of its fork, counted from start.
func (p *Plan) ScheduleForks(ctx context.Context, start time.Time) error {
	for _, route := range p.Routes() {
		for _, side := range route.Scenario.Sides() {
			if route.fork(side) != chain.AmsterdamLater {
				continue
			}
			at := start.Add(route.Scenario.Ledger(side).ForkAt.Duration)
			if _, err := route.Ledger(side).ScheduleFork(ctx, uint64(at.Unix())); err != nil {
				return fmt.Errorf("schedule the fork of %s: %w", route.Scenario.LedgerName(side), err)
			}
		}
	}
	return nil
}
