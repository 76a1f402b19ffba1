package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// lastLane is the lane that waits longest. What is final there is final for an admin.
const lastLane = protocol.Lanes - 1

// isFinal reports whether a block is final at the batch's. Nodes that lag can only delay that.
func (r *viewBatch) isFinal(block uint64) bool {
	if r.err != nil {
		return false
	}
	rule, err := r.branch.Finality(r.ctx, r.status, r.head.Number)
	r.err = r.contract.wrap(err)
	return err == nil && rule.FinalAt(lastLane, block) <= r.head.Number
}

// deepest returns the number of the block that has the last lane's confirmations. Every node keeps the state from there on.
func (r *viewBatch) deepest() uint64 {
	return max(r.status.Depth().FinalBlock(lastLane, r.head.Number), r.contract.DeployedAt)
}

// checkLoggedFinal requires that something which the state shows is final. It goes by the newest event of that name, because a
// node may have no state at a finality tag.
func (r *viewBatch) checkLoggedFinal(what, event string, end common.Address) error {
	query := ethereum.FilterQuery{Addresses: []common.Address{end}, Topics: [][]common.Hash{{endpoint.GetABI().Events[event].ID}}}
	for page, err := range ethrpc.PagesBackward(r.ctx, r.branch.RPC, query, r.contract.DeployedAt, r.head.Number) {
		if err != nil {
			return r.contract.wrap(err)
		}
		if len(page.Logs) == 0 {
			continue
		}
		if block := page.Logs[len(page.Logs)-1].BlockNumber; !r.isFinal(block) && r.err == nil {
			return fmt.Errorf("%w: %s in block %d is not final%s", ErrTooEarly, what, block, asOf(r.premise()))
		}
		return r.err
	}
	return r.contract.wrap(fmt.Errorf("%w: they do not show %s", bridge.ErrBadLogs, what))
}

// awaitPremises waits until the blocks that a proposal was read at are final. It reports whether a reorg replaced one instead.
func (s *sender) awaitPremises(ctx context.Context, proposal Proposal) (replaced bool, _ error) {
	if !s.UntilFinal || s.Key == nil {
		return false, nil
	}
	for _, premise := range proposal.premises {
		contract, number := premise.contract, premise.block.Number
		if slices.ContainsFunc(proposal.Calls, func(call Call) bool { return call.Contract == contract }) {
			continue // Its calls are final.
		}
		for said := false; ; said = true {
			r := contract.readAnyAge(ctx)
			if r.err == nil && r.head.Number >= number {
				now, err := r.branch.RPC.HeaderByNumber(ctx, number)
				if r.err = contract.wrap(err); err == nil && (now.Hash != premise.block.Hash || r.isFinal(number)) {
					replaced = replaced || now.Hash != premise.block.Hash
					break
				}
			}
			if !said {
				s.say("%s: waiting until block %d is final.", contract, number)
			}
			if s.explain(contract, r.err); !service.Sleep(ctx, pollEvery) {
				return false, fmt.Errorf("%s: block %d is not final yet: %w", contract, number, ctx.Err())
			}
		}
	}
	return replaced, nil
}
