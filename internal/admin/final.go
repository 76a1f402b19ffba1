package admin

import (
	"context"
	"fmt"

	"trestle.example/trestle/internal/service"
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

// awaitPremises waits until the blocks that a proposal was read at are final. It reports whether a reorg replaced one instead.
func (s *sender) awaitPremises(ctx context.Context, proposal Proposal) (replaced bool, _ error) {
	if !s.UntilFinal || s.Key == nil {
		return false, nil
	}
	for _, premise := range proposal.premises {
		contract, number := premise.contract, premise.block.Number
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
				s.say("%s: waiting until block %d is final.", contract.Side, number)
			}
			if s.explain(contract, r.err); !service.Sleep(ctx, pollEvery) {
				return false, fmt.Errorf("%s: block %d is not final yet: %w", contract.Side, number, ctx.Err())
			}
		}
	}
	return replaced, nil
}
