package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// Status describes the transfers that a transaction on either ledger sent, in its order. A transaction that is
// waiting for a block, or that reverted, gives one Transfer that says so.
//
// The error is ErrUnknown only if both ledgers have answered. One that is out of reach is another error.
func (c *Client) Status(ctx context.Context, tx common.Hash) ([]Transfer, error) {
	var trouble error
	for _, direction := range protocol.Directions {
		transfers, err := c.statusOn(ctx, direction, tx)
		if !errors.Is(err, errNotHere) {
			if err == nil || errors.Is(err, ErrUnknown) {
				return transfers, err
			}
			trouble = errors.Join(trouble, err)
		}
	}
	if trouble != nil {
		return nil, fmt.Errorf("cannot tell what became of %s: %w", tx, trouble)
	}
	return nil, fmt.Errorf("%w: neither ledger has transaction %s, in a block or waiting for one. "+
		"Either the hash is wrong, or it was replaced or dropped and has moved no money", ErrUnknown, tx)
}

var errNotHere = errors.New("the transaction is not on this ledger")

func (c *Client) statusOn(ctx context.Context, direction protocol.Direction, tx common.Hash) ([]Transfer, error) {
	source := c.source(direction)
	if _, err := source.head(ctx); err != nil {
		return nil, err
	}
	included, err := source.receipt(ctx, tx)
	if errors.Is(err, chain.ErrNotFound) {
		waiting, err := source.nodes.HasTransaction(ctx, tx)
		if err == nil && !waiting {
			return nil, errNotHere
		}
		return []Transfer{{Stage: Pending, Reason: ForBlock, Direction: direction, Source: Tx{Hash: tx}}}, err
	}
	if err != nil {
		return nil, err
	}

	views := views{client: c}
	v, err := views.of(ctx, direction)
	if err != nil {
		return nil, err
	}
	if included.Status != 1 {
		failed := txAt(tx, uint64(included.Block), v.sourceHead, v.rules.Depths[0])
		return []Transfer{{Stage: Failed, Direction: direction, Source: failed}}, nil
	}
	var transfers []Transfer
	for _, log := range included.of(source, chain.QueuedTopic) {
		transfer, err := views.trace(ctx, direction, log)
		if err != nil {
			return nil, err
		}
		transfers = append(transfers, transfer)
	}
	if len(transfers) == 0 {
		return nil, fmt.Errorf("%w: transaction %s is on %s, but sent nothing across the bridge", ErrUnknown, tx, source.name)
	}
	return transfers, nil
}

// StatusOf describes the transfer that has an ID now.
func (c *Client) StatusOf(ctx context.Context, id ID) (Transfer, error) {
	if !id.valid() {
		return Transfer{}, fmt.Errorf("%w: %s is not an ID", ErrUnknown, id)
	}
	views := views{client: c}
	v, err := views.of(ctx, id.Direction)
	if err != nil {
		return Transfer{}, err
	}
	if count := v.outbox.Outbox[id.Lane].Count; id.Number > count {
		return Transfer{}, fmt.Errorf("%w: that lane has %d so far. One that is not yet in a block has no ID; ask by its transaction",
			ErrUnknown, count)
	}
	log, err := v.source.findEntry(ctx, id.Lane, id.Number, v.sourceHead.Number)
	if err != nil {
		return Transfer{}, fmt.Errorf("%s exists, but its transaction was not found: %w", id, err)
	}
	return views.trace(ctx, id.Direction, log)
}

// views holds a view of each direction that one answer has needed.
type views struct {
	client *Client
	taken  map[protocol.Direction]*view
}

func (vs *views) of(ctx context.Context, direction protocol.Direction) (v *view, err error) {
	if v = vs.taken[direction]; v != nil {
		return v, nil
	}
	if v, err = vs.client.look(ctx, direction); err != nil {
		return nil, err
	}
	if vs.taken == nil {
		vs.taken = map[protocol.Direction]*view{}
	}
	vs.taken[direction] = v
	return v, nil
}

// trace follows the entry that a Queued event announced, and its refund if it has one.
func (vs *views) trace(ctx context.Context, direction protocol.Direction, queued *types.Log) (Transfer, error) {
	v, err := vs.of(ctx, direction)
	if err != nil {
		return Transfer{}, err
	}
	transfer, refundLog, err := v.trace(ctx, queued)
	if err != nil || refundLog == nil {
		return transfer, err
	}
	refund, err := vs.trace(ctx, protocol.Payouts, refundLog)
	if err != nil {
		return Transfer{}, err
	}
	transfer.SetRefund(refund)
	return transfer, nil
}
