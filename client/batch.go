package client

import (
	"context"
	"fmt"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

const (
	// MaxBatch is the most orders in a batch, which keeps its transaction within the ledgers' gas and size limits.
	MaxBatch = 500
	// gasPerLog is what a batch pays for one more Queued event.
	gasPerLog = 7_000
)

// SendBatch sends many orders of one direction in one transaction, so that either all of them are paid or none is. It
// returns once they are in a block. For deposits, it first approves their total if the Vault's allowance is less.
//
// It is safe to call again. If one transaction has paid all of the orders, SendBatch returns that transaction. If only
// some have been paid, it refuses the batch and names them.
func (c *Client) SendBatch(ctx context.Context, key Key, orders []Order) (Sent, error) {
	if err := validateBatch(c.deployment, orders); err != nil {
		return Sent{}, err
	}
	source, lookup := c.source(orders[0].Direction), c.lookUp(key.Address(), orders...)
	release, err := source.takeTurn(ctx, key.Address(), wholeTurn)
	if err != nil {
		return Sent{}, err
	}
	defer release()

	var deposits []bindings.IVaultDeposit
	var burns []bindings.IMinterBurn
	for _, order := range orders {
		deposits, burns = append(deposits, order.asDeposit()), append(burns, order.asBurn(c.deployment))
	}
	return c.sendOnce(ctx, key, lookup, func(at *view) (step, error) {
		if source == c.brindle {
			return step{Call: Call{Data: minter.PackBurnMany(burns, lookup.sequence())}}, nil
		}
		if approval, err := at.approval(ctx, key.Address(), totalOf(orders)); approval.isApproval || err != nil {
			return approval, err
		}
		return step{Call: Call{Data: vault.PackDepositMany(deposits, lookup.sequence())}}, nil
	})
}

// splitGas is the most that a batch can cost beyond its estimate. It logs an event for each run of orders in one lane and
// chunk. Other people's transfers move the chunks' boundaries, which can split each run once more.
func splitGas(limits protocol.LaneLimits, orders []Order) (gas uint64) {
	for i, order := range orders {
		if i == 0 || limits.LaneOf(order.Amount) != limits.LaneOf(orders[i-1].Amount) {
			gas += gasPerLog
		}
	}
	return gas
}

func validateBatch(d protocol.Deployment, orders []Order) error {
	if len(orders) == 0 || len(orders) > MaxBatch {
		return refuse("a batch holds 1 to %d orders, not %d", MaxBatch, len(orders))
	}
	seen := map[string]bool{}
	for i, order := range orders {
		if err := order.validate(d); err != nil {
			return fmt.Errorf("order %d: %w", i+1, err)
		}
		if order.Direction != orders[0].Direction {
			return refuse("a batch holds deposits or burns, not both")
		}
		if seen[order.Reference] {
			return refuse("the batch has the reference %q twice", order.Reference)
		}
		seen[order.Reference] = true
	}
	return nil
}
