package client

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Status describes the transfers that a transaction on either ledger sent, in order, and then those that it
// delivered or whose debt it paid. A transaction that is waiting for a block, or that reverted, gives one Transfer that says so.
//
// If the nodes show none, the error is an *UnknownError. If a ledger's newest block is older than MaxHeadAge, the error is
// ErrCannotTell, unless all of the transfers are final.
func (c *Client) Status(ctx context.Context, tx common.Hash) ([]transfer.Transfer, error) {
	return c.engine.Status(ctx, tx)
}

// Find is Status for a transaction of any route whose nodes are listed. It also returns the client of that route, or else this one.
// The other routes are asked only if this one has no such transfer, or cannot tell, and each is given five seconds.
func (c *Client) Find(ctx context.Context, tx common.Hash) (*Client, []transfer.Transfer, error) {
	route, transfers, err := c.engine.Find(ctx, tx)
	found, unlisted := c.On(route)
	if unlisted != nil {
		return c, nil, unlisted
	}
	return found, transfers, err
}

// StatusOf describes the transfer that has an ID, on the route that it names. An ID without a route is the first route's.
// Its errors are like those of Status.
func (c *Client) StatusOf(ctx context.Context, id transfer.ID) (transfer.Transfer, error) {
	return c.engine.StatusOf(ctx, id)
}

// Wait follows a transaction's transfers until all have ended, and returns them. Check that each is Spendable, because a
// transfer can end without paying its recipient. With an error, Wait returns the state that it last saw.
//
// A transaction that reverted is not the end of its order, which another may have carried or may yet carry. The error is
// then ErrUnconfirmed. Send the order again, which finds that other transaction if there is one.
func (c *Client) Wait(ctx context.Context, tx common.Hash, options WaitOptions) ([]transfer.Transfer, error) {
	return c.engine.Wait(ctx, tx, options)
}

// Await waits up to five seconds for the nodes to have some blocks, and otherwise returns ErrCannotTell. Once it has
// returned nil, no answer of this client is as of earlier ones. Use it to see a payment that another client has sent,
// by passing that payment's MinBlock. A client sees its own payments without it.
func (c *Client) Await(ctx context.Context, least transfer.MinBlock) error {
	return c.engine.Await(ctx, least)
}

// CatchUp waits for the nodes to show what has happened until now, which takes a block of each ledger and whatever they lag.
// No later answer of this client is as of earlier blocks. A ledger that makes no block for 40 s, and is not too old for that, counts as idle.
func (c *Client) CatchUp(ctx context.Context) error {
	return c.engine.CatchUp(ctx)
}

// LastRepair returns when the destination of a direction was last repaired, or zero if it never was. Before then, a transfer may have
// been delivered whose reference is now unused.
func (c *Client) LastRepair(ctx context.Context, direction protocol.Direction) (time.Time, error) {
	return c.engine.LastRepair(ctx, direction)
}

// LostSince reads the repairs of a direction from a time on. It reads each incident once, and nothing if there has been no repair.
func (c *Client) LostSince(ctx context.Context, direction protocol.Direction, since time.Time) (Lost, error) {
	return c.engine.LostSince(ctx, direction, since)
}

// BlockHash returns the hash of a ledger's block, or zero if the ledger is shorter. It tells apart networks that have the same chain IDs.
func (c *Client) BlockHash(ctx context.Context, side protocol.Side, number uint64) (common.Hash, error) {
	return c.engine.BlockHash(ctx, side, number)
}
