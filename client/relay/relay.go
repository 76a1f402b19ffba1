// Package relay delivers transfers without a coordinator, by running the coordinator's code in the caller's process.
// Like package client, it serves nothing and registers no HTTP handler.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/transfer"
)

// Deliver is [client.Client.Wait] for when the coordinators are down or censoring: it gathers the signers' public signatures and
// delivers the transfers itself, and their refunds too. It carries an onward transfer on to its last ledger, or gives it back once its
// hour is over. If a transfer ends as a debt that can be paid, Deliver pays it.
// The error names each debt that could not be paid, which stops no other.
//
// The key needs gas on the destination, and must send nothing else meanwhile. The inbox takes
// transfers in order, so the key also pays the gas of all others that are signed and waiting. If the source makes no
// empty blocks, the key needs gas there too, for the empty transactions that give a transfer its confirmations.
// For an onward transfer it needs gas on the last ledger as well, and pays the second route's fee for the transfer's whole parcel.
func Deliver(ctx context.Context, c *client.Client, payer client.Key, tx common.Hash, options client.WaitOptions) ([]transfer.Transfer, error) {
	transfers, err := waitAndRelay(ctx, c, payer, tx, options)
	if err != nil {
		return transfers, err
	}
	type debt struct {
		route    string
		creditor common.Address
	}
	creditors := map[debt]bool{}
	var failures []error
	for _, t := range transfers {
		if leg := lastLeg(t); t.Stage == transfer.Owed {
			owed := debt{leg.Route, cmp.Or(leg.RefundTo, leg.Recipient)}
			if creditors[owed] {
				continue
			}
			creditors[owed] = true
			vault, err := routeOf(c, leg)
			if err == nil {
				_, err = vault.PayDebt(ctx, payer, owed.creditor)
			}
			if err != nil {
				// The delivery may have been sent, so this must not be reported as a refusal.
				reason := strings.TrimPrefix(err.Error(), client.ErrRefused.Error()+": ")
				failures = append(failures, fmt.Errorf("pay the Vault's debt to %s: %s", owed.creditor, reason))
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

// lastLeg returns the part of a transfer's way that is under way, or in which it ended.
func lastLeg(t transfer.Transfer) transfer.Transfer {
	if t.Onward != nil && t.Onward.Deposit != nil {
		return t.Onward.Deposit.Leg()
	}
	return t.Leg()
}

func routeOf(c *client.Client, leg transfer.Transfer) (*client.Client, error) {
	if leg.Route == "" || leg.Route == c.Route().Name {
		return c, nil
	}
	return c.On(leg.Route)
}

// waitAndRelay waits for the transfers, and does whatever one is left waiting for.
func waitAndRelay(ctx context.Context, c *client.Client, payer client.Key, tx common.Hash, options client.WaitOptions) ([]transfer.Transfer, error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	var reporting sync.Mutex // The caller's functions are called one at a time.
	inner := options
	inner.Trouble = func(err error) {
		reporting.Lock()
		defer reporting.Unlock()
		if options.Trouble != nil {
			options.Trouble(err)
		}
	}
	helpers := &crew{client: c, payer: payer, trouble: inner.Trouble, stop: stop, tasks: &tasks, working: map[uint64]*worker{}}
	help := func(transfers []transfer.Transfer) { helpers.help(ctx, transfers) }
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
		if err = cause; helpers.hired > 1 { // Another worker may have sent a transaction.
			err = errors.New(strings.TrimPrefix(cause.Error(), client.ErrRefused.Error()+": "))
		}
	}
	return transfers, err
}
