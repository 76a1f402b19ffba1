package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// MaxCancel is the most references in one call of Cancel, which keeps its transaction within the ledgers' gas limit.
const MaxCancel = 150

// Cancel uses up those of the key's references that are unused, so that no transaction or signed order can ever pay them.
// It works while the bridge is paused, and is safe to call again. It returns once the state of every reference is final.
//
// A payment may get there first, so check each State. Only Cancelled shows that a payment has not been and will not be made.
func (c *Client) Cancel(ctx context.Context, key Key, direction protocol.Direction, unwanted ...Reference) (Uses, error) {
	if len(unwanted) == 0 || len(unwanted) > MaxCancel {
		return Uses{}, refuse("one call cancels 1 to %d references, not %d", MaxCancel, len(unwanted))
	}
	if err := validateReferences(direction, unwanted); err != nil {
		return Uses{}, err
	}
	uses, both, err := c.cancelOn(ctx, key, direction, unwanted)
	if err == nil && direction == protocol.Deposits {
		if err = c.cancelInstant(ctx, key, uses, &both); err != nil {
			err = fmt.Errorf("%w: no deposit can pay the references, but an instant payment may: %s", ErrUnconfirmed, reasonOf(err).Error())
		}
	}
	if err != nil {
		return Uses{}, err
	}
	return Uses{uses, both.asOf()}, nil
}

// cancelInstant also cancels a treasury's cancelled texts on Brindle, and notes those that an instant payment has used first.
//
// SECURITY: a gateway can pay a deposit's text there, and only that ledger can stop a batch that is on its way to it.
func (c *Client) cancelInstant(ctx context.Context, key Key, uses []Use, both *views) error {
	var texts []Reference
	var places []int
	for i, use := range uses {
		if use.Text != "" && use.State == Cancelled {
			texts, places = append(texts, use.Reference), append(places, i)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	if isTreasury, err := c.linksOnBrindle(ctx, key.Address()); !isTreasury {
		return err
	}
	there, later, err := c.cancelOn(ctx, key, protocol.Payouts, texts)
	for i, use := range there {
		if *both = later; use.Payment != nil && use.Payment.Instant {
			uses[places[i]] = use
		}
	}
	return err
}

// linksOnBrindle reports whether an account sends linked batches there, as a gateway does. Its first may be in the mempool, so
// for an account that has sent none it waits until the transactions that are pending now are in blocks.
func (c *Client) linksOnBrindle(ctx context.Context, account common.Address) (bool, error) {
	pending, err := c.brindle.nodes.PendingNonce(ctx, account)
	for err == nil {
		var v *view
		if v, err = c.brindle.lookAnyway(ctx); err != nil {
			break
		}
		last, unread := v.lastLink(ctx, account)
		included, uncounted := v.RPC.Nonce(ctx, account, v.head.Hash)
		if err = cmp.Or(unread, uncounted); err == nil && (last.Block != 0 || included >= pending) {
			return last.Block != 0, nil
		} else if err == nil || hasReason(err, ethrpc.Moved) {
			c.reportTrouble(fmt.Errorf("%s has a transaction that waits for a block of %s", account, v.name))
			service.Sleep(ctx, time.Second)
			err = ctx.Err()
		}
	}
	return false, err
}

func (c *Client) cancelOn(ctx context.Context, key Key, direction protocol.Direction, unwanted []Reference) (_ []Use, both views, _ error) {
	var found []claim
	source, _, err := c.ensure(ctx, c.source(direction), key, idempotentCall{
		done: func(at *view) (_ bool, err error) {
			if found, err = at.lookUp(ctx, claimsOf(key.Address(), unwanted)); err != nil {
				return false, err
			}
			return !slices.ContainsFunc(found, func(one claim) bool { return !one.isUsed() }), checkClean(found)
		},
		next: func(at *view) (step, error) { return at.cancellation(ctx, found) },
		final: func(at *view) (_ bool, err error) {
			if at.isAlone {
				return false, at.behind
			}
			if err = at.markFinal(ctx, found); err != nil || !areFinal(found) {
				return false, err
			}
			both[direction.Source()] = at
			both[direction.Destination()], err = c.destination(direction).lookAnyway(ctx)
			return true, err
		},
	})
	if err != nil {
		return nil, both, err
	}
	c.saw(transfer.MinBlockOn(source.side, source.head.Number))
	return usesOf(found), both, nil
}

// cancellation returns the call that cancels the unused claims.
//
// SECURITY: it leaves out the others. The contract would cancel a text that a batch of version 1 has paid.
func (v *view) cancellation(ctx context.Context, found []claim) (step, error) {
	var refs [][32]byte
	for _, one := range found {
		if !one.isUsed() {
			refs = append(refs, one.ref)
		}
	}
	slices.SortFunc(refs, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) // Numbers cost least in order.
	state, err := v.state(ctx)
	return step{Call: Call{To: state.Contracts.References, Data: references.PackCancel(refs, oldBatchesOf(found))}, spareGas: gasPerRun}, err
}
