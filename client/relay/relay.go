// Package relay delivers transfers without a coordinator, by running the coordinator's code in the caller's process.
// Like package client, it serves nothing and registers no HTTP handler.
package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Deliver is [client.Client.Wait] for when the coordinators are down or censoring: it gathers the signers' public signatures and
// delivers the transfers itself, and their refunds too. If a transfer ends as a debt that can be paid, Deliver pays it.
// The error names each debt that could not be paid, which stops no other.
//
// The key needs gas on the destination, and must send nothing else meanwhile. The inbox takes
// transfers in order, so the key also pays the gas of all others that are signed and waiting. If the source makes no
// empty blocks, the key needs gas there too, for the empty transactions that give a transfer its confirmations.
func Deliver(ctx context.Context, c *client.Client, payer client.Key, tx common.Hash, options client.WaitOptions) ([]transfer.Transfer, error) {
	transfers, err := waitAndRelay(ctx, c, payer, tx, options)
	if err != nil {
		return transfers, err
	}
	creditors := map[common.Address]bool{}
	var failures []error
	for _, t := range transfers {
		if creditor := t.Leg().Recipient; t.Stage == transfer.Owed && !creditors[creditor] {
			creditors[creditor] = true
			if _, err := c.PayDebt(ctx, payer, creditor); err != nil {
				// The delivery may have been sent, so this must not be reported as a refusal.
				reason := strings.TrimPrefix(err.Error(), client.ErrRefused.Error()+": ")
				failures = append(failures, fmt.Errorf("pay the Vault's debt to %s: %s", creditor, reason))
				if ctx.Err() != nil {
					break
				}
			}
		}
	}
	if len(failures) < len(creditors) {
		transfers, err = c.Wait(ctx, tx, options)
	}
	return transfers, errors.Join(append(failures, err)...)
}

// waitAndRelay waits for the transfers, and runs a relayer for each direction in which one is left waiting.
func waitAndRelay(ctx context.Context, c *client.Client, payer client.Key, tx common.Hash, options client.WaitOptions) ([]transfer.Transfer, error) {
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
	wakers := map[protocol.Direction]context.CancelFunc{}
	help := func(transfers []transfer.Transfer) {
		for _, t := range transfers {
			switch leg, back := t.Leg(), t.Leg().Direction.Reverse(); {
			case isFinalAndWaiting(leg) && !running[leg.Direction]:
				if end := wakers[leg.Direction]; end != nil {
					end()
				}
				running[leg.Direction] = true
				tasks.Go(func() {
					stop(runRelayer(ctx, c, payer, leg.Direction, c.Route().Under(c.Config().Signers...), inner.Trouble))
				})
			case leg.Stage == transfer.Confirming && !running[back] && wakers[back] == nil:
				// A relayer that follows no signer delivers nothing, but still has an idle destination make blocks.
				waking, end := context.WithCancel(ctx)
				wakers[back] = end
				tasks.Go(func() { _ = runRelayer(waking, c, payer, back, nil, inner.Trouble) })
			}
		}
	}
	var owed []transfer.Transfer
	inner.Unproved = func(transfers []transfer.Transfer) {
		help(transfers)
		// Nodes that are in doubt never prove a debt, but can prove its payment.
		if slices.ContainsFunc(transfers, func(t transfer.Transfer) bool { return t.Stage == transfer.Owed }) &&
			!slices.ContainsFunc(transfers, func(t transfer.Transfer) bool { return !t.Ended() }) {
			owed = transfers
			stop(nil)
		}
		reporting.Lock()
		defer reporting.Unlock()
		if options.Unproved != nil {
			options.Unproved(transfers)
		}
	}
	inner.Progress = func(transfers []transfer.Transfer) {
		help(transfers)
		reporting.Lock()
		defer reporting.Unlock()
		if options.Progress != nil {
			options.Progress(transfers)
		}
	}
	transfers, err := c.Wait(ctx, tx, inner)
	if owed != nil {
		return owed, nil
	}
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, client.ErrRefused) {
		if err = cause; len(running) > 1 { // The other direction's relayer may have sent a delivery.
			err = errors.New(strings.TrimPrefix(cause.Error(), client.ErrRefused.Error()+": "))
		}
	}
	return transfers, err
}

// isFinalAndWaiting does not ask for a count of the signatures, which gives up on slow feeds sooner than a relayer does.
func isFinalAndWaiting(leg transfer.Transfer) bool {
	return leg.Stage == transfer.Ready || (leg.Stage == transfer.Signing && leg.Reason == transfer.ForQuorum)
}

// runRelayer runs the coordinator's relayer for one direction until ctx ends. It fails at once if the payer has no gas to deliver.
func runRelayer(ctx context.Context, c *client.Client, payer client.Key, direction protocol.Direction, signers []string, onError func(error)) error {
	config, defaults := c.Config(), coordinator.DefaultConfig()
	route, from, to, limits := config.Deployment.Leg(direction), config.Brindle, config.Ashgrove, defaults.Ashgrove
	if direction == protocol.Deposits {
		from, to, limits = config.Ashgrove, config.Brindle, defaults.Brindle.LedgerConfig
	}
	limits.MaxFeeGwei = to.MaxFeeGwei
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return err
	}
	source := ethrpc.DialQuorum(route.Source.ChainID, from.URLs...)
	destination := ethrpc.DialQuorum(route.Destination.ChainID, to.URLs...)
	defer source.Close()
	defer destination.Close()
	if head, err := destination.Head(ctx); err == nil && signers != nil {
		if gas, err := destination.Balance(ctx, payer.Address(), head.Hash); err == nil && gas.Sign() == 0 {
			return fmt.Errorf("%w: %s has no coin on %s to pay for the delivery", client.ErrRefused, payer.Address(), direction.Destination())
		}
	}
	var sendTo ethrpc.Client = destination.Eager()
	if signers == nil || config.KeepPending {
		sendTo = &replacingOnlyItsOwn{Quorum: destination.Eager(), account: payer.Address(), mayBeAllowed: signers != nil}
	}
	driver := coordinator.NewDriver(feeds, signers, coordinator.Options{
		Route: route, Source: source.Eager(), RotateSource: source.Rotate, Destination: sendTo, Overtaken: destination.Overtaken,
		Misled: func() error { return errors.Join(source.Misled(), destination.Misled()) },
		Key:    payer, Limits: limits, Patience: defaults.Patience.Duration, Log: slog.New(slog.DiscardHandler),
	})

	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { source.Watch(ctx, driver.Wake) })
	running.Go(func() { destination.Watch(ctx, driver.Wake) })
	running.Go(func() { driver.Run(ctx) })
	for reported := ""; service.Sleep(ctx, defaults.Patience.Duration); {
		if err := driver.Err(); err != nil && err.Error() != reported {
			reported = err.Error()
			onError(err)
		}
	}
	return nil
}

// replacingOnlyItsOwn sends a transaction only if its nonce is free, or one that it has sent with before. A relayer outbids
// whatever holds its next nonce, and that may be one of the account's payments.
type replacingOnlyItsOwn struct {
	*ethrpc.Quorum
	account common.Address
	// mayBeAllowed means that --replace-pending would lift the limit.
	mayBeAllowed bool
	own          sync.Map
}

func (r *replacingOnlyItsOwn) Send(ctx context.Context, tx *types.Transaction) error {
	if _, isOwn := r.own.Load(tx.Nonce()); !isOwn {
		switch next, err := r.PendingNonce(ctx, r.account); {
		case err != nil:
			return err
		case next > tx.Nonce() && r.mayBeAllowed:
			return &txmgr.BlockedError{Account: r.account, Nonce: tx.Nonce()}
		case next > tx.Nonce():
			return fmt.Errorf("another transaction is waiting with nonce %d", tx.Nonce())
		}
		r.own.Store(tx.Nonce(), true)
	}
	return r.Quorum.Send(ctx, tx)
}
