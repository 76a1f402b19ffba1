package client

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// ChainEnds is how far a sender's chain has run at one block.
type ChainEnds struct {
	Last ChainEnd
	// Final has the last link that is as deep as each lane waits, and Limits the lanes' amounts.
	Final  [protocol.Lanes]ChainEnd
	Limits protocol.LaneLimits
}

// ChainEnds is LastLink, with the last links that are final.
func (c *Client) ChainEnds(ctx context.Context, side protocol.Side, sender common.Address) (ends ChainEnds, _ error) {
	at, err := c.source(side.Outbound()).lookCurrent(ctx)
	if err != nil {
		return ends, err
	}
	rule, err := at.rule(ctx)
	if err != nil {
		return ends, err
	}
	state, _ := at.state(ctx) // rule has read it.
	ends.Limits = state.Limits()
	ends.Last, err = at.lastLink(ctx, sender)
	for lane, later := 0, ends.Last; lane < protocol.Lanes && err == nil; lane++ {
		later, err = at.lastLinkBy(ctx, state, sender, rule.FinalBlock(lane, at.head.Number), later)
		ends.Final[lane] = later
	}
	return ends, err
}

// lastLinkBy returns where the chain that leads to a later link ended at a block. Nodes may lack that block's state, so it reads the next link's log.
func (v *view) lastLinkBy(ctx context.Context, state ledgerState, sender common.Address, block uint64, later ChainEnd) (ChainEnd, error) {
	if later.Block <= block {
		return later, nil
	}
	for page, err := range ethrpc.Pages(ctx, v.RPC, linkedFilter(state, sender), max(block+1, v.DeployedAt), later.Block) {
		if err != nil {
			return ChainEnd{}, v.named(err)
		}
		if len(page.Logs) > 0 {
			if link, _, err := parseLinked(&page.Logs[0]); err != nil || link.Previous.Block <= block {
				return link.Previous, err
			}
			break
		}
	}
	return ChainEnd{}, v.named(fmt.Errorf("%s has a link after block %d: %w", sender, block, errNoLog))
}

// MakeBlock sends the key's account an empty transaction, until the ledger has a new block. Some chains make none while they are idle.
func (c *Client) MakeBlock(ctx context.Context, key Key, side protocol.Side) error {
	ledger := c.source(side.Outbound())
	before, err := ledger.lookCurrent(ctx)
	if err != nil {
		return err
	}
	_, _, err = c.ensure(ctx, ledger, key, idempotentCall{
		done: func(at *view) (bool, error) { return at.head.Number > before.head.Number, nil },
		next: func(*view) (step, error) { return step{Call: Call{To: key.Address()}}, nil },
	})
	return err
}
