package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/coordinator"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// Relay is Wait for when the coordinators are down or unwilling: it gathers the signers' public signatures and
// delivers the transfers itself, and their refunds too. If one is owed and can be paid, it has that done.
//
// Any key will do, which needs coin on the destination and must send nothing else meanwhile. The inbox takes
// transfers in order, so the key also pays the gas of all others that are signed and waiting.
func (c *Client) Relay(ctx context.Context, payer Key, tx common.Hash, options WaitOptions) ([]Transfer, error) {
	transfers, err := c.deliver(ctx, payer, tx, options)
	if err != nil {
		return transfers, err
	}
	creditors := map[common.Address]bool{}
	for _, t := range transfers {
		if creditor := t.leg().Recipient; t.Stage == Owed && !creditors[creditor] {
			creditors[creditor] = true
			if _, err := c.PayDebt(ctx, payer, creditor); err != nil {
				return transfers, fmt.Errorf("the Vault still keeps what it owes %s: %s", creditor, reasonOf(err))
			}
		}
	}
	if len(creditors) == 0 {
		return transfers, nil
	}
	return c.Wait(ctx, tx, options)
}

// deliver waits for the transfers, and runs a courier for each direction in which one is left waiting.
func (c *Client) deliver(ctx context.Context, payer Key, tx common.Hash, options WaitOptions) ([]Transfer, error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	var reporting sync.Mutex // The caller's functions are called one at a time.
	inner, running := options, map[protocol.Direction]bool{}
	inner.Trouble = func(err error) {
		reporting.Lock()
		defer reporting.Unlock()
		if options.Trouble != nil {
			options.Trouble(err)
		}
	}
	inner.Progress = func(transfers []Transfer) {
		for _, t := range transfers {
			if leg := t.leg(); leg.Stage == Ready && !running[leg.Direction] {
				running[leg.Direction] = true
				tasks.Go(func() { stop(c.courier(ctx, payer, leg.Direction, inner.Trouble)) })
			}
		}
		reporting.Lock()
		defer reporting.Unlock()
		if options.Progress != nil {
			options.Progress(transfers)
		}
	}
	transfers, err := c.Wait(ctx, tx, inner)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrRefused) {
		err = cause
	}
	return transfers, err
}

// courier is a coordinator for one direction. It runs until ctx ends, unless the payer has no coin.
func (c *Client) courier(ctx context.Context, payer Key, direction protocol.Direction, trouble func(error)) error {
	destination, defaults := c.destination(direction), coordinator.DefaultConfig()
	if head, err := destination.head(ctx); err == nil {
		if coin, err := destination.nodes.Balance(ctx, payer.Address(), head.Hash); err == nil && coin.Sign() == 0 {
			return refuse("%s has no coin on %s to pay for the delivery", payer.Address(), destination.name)
		}
	}
	limits := defaults.Ashgrove
	if direction == protocol.Deposits {
		limits = defaults.Brindle
	}
	limits.MaxFeeGwei = destination.maxFeeGwei
	driver := coordinator.NewDriver(c.feeds, c.signers, coordinator.Options{
		Route: c.deployment.Route(direction), Source: c.source(direction).nodes, Destination: destination.nodes,
		Key: payer, Limits: limits, Patience: defaults.Patience.Duration, Log: slog.New(slog.DiscardHandler),
	})

	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { driver.Run(ctx) })
	for reported := ""; service.Sleep(ctx, defaults.Patience.Duration); {
		if err := driver.Trouble(); err != nil && err.Error() != reported {
			reported = err.Error()
			trouble(err)
		}
	}
	return nil
}
