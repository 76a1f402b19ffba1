package reading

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
func (c *Reader) ChainEnds(ctx context.Context, side protocol.Side, sender common.Address) (ChainEnds, error) {
	at, err := c.Ledgers[side].LookCurrent(ctx)
	if err != nil {
		return ChainEnds{}, err
	}
	return at.chains.Get(ctx, sender, func() (ChainEnds, error) { return at.chainEnds(ctx, sender) })
}

func (v *View) chainEnds(ctx context.Context, sender common.Address) (ends ChainEnds, _ error) {
	rule, err := v.Rule(ctx)
	if err != nil {
		return ends, err
	}
	state, _ := v.State(ctx) // rule has read it.
	ends.Limits = state.Limits()
	ends.Last, err = v.LastLink(ctx, sender)
	for lane, later := 0, ends.Last; lane < protocol.Lanes && err == nil; lane++ {
		later, err = v.LastLinkBy(ctx, state, sender, rule.FinalBlock(lane, v.Head.Number), later)
		ends.Final[lane] = later
	}
	return ends, err
}

// LastLinkBy returns where the chain that leads to a later link ended at a block. Nodes may lack that block's state, so it reads the next link's log.
func (v *View) LastLinkBy(ctx context.Context, state LedgerState, sender common.Address, block uint64, later ChainEnd) (ChainEnd, error) {
	if later.Block <= block {
		return later, nil
	}
	for page, err := range ethrpc.Pages(ctx, v.RPC, LinkedFilter(state, sender), max(block+1, v.DeployedAt), later.Block) {
		if err != nil {
			return ChainEnd{}, v.Named(err)
		}
		if len(page.Logs) > 0 {
			if link, _, err := ParseLinked(&page.Logs[0]); err != nil || link.Previous.Block <= block {
				return link.Previous, err
			}
			break
		}
	}
	return ChainEnd{}, v.Named(fmt.Errorf("%s has a link after block %d: %w", sender, block, ErrNoLog))
}
