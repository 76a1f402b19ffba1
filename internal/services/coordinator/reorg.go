package coordinator

import (
	"context"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// aftermath is how many heads count as full from a reorg on. What it has put back in the mempool competes for the blocks after them.
const aftermath = 3

// isReorg reports whether a new head takes the place of the last one, or follows a block that has.
func (r *Relayer) isReorg(head ethrpc.Header) bool {
	return r.nonce != nil && head.Parent != r.head.Hash && (head.Number == r.head.Number || head.Number == r.head.Number+1)
}

// isStepBack reports whether a head is only the last one's parent, to which the nodes' vote returns while the slower ones
// execute a block full of mints. Taken for a reorg, it would undo every batch in flight. If it lasts, it is one.
func (r *Relayer) isStepBack(head ethrpc.Header, now time.Time) bool {
	return r.mintsMany() && r.nonce != nil && head.Hash == r.head.Parent && now.Sub(r.destinationJob.ended) < secondThoughts
}

// expectCrowd follows a reorg. That has made releases late already, so they do not wait to be left out before they offer more.
func (r *Relayer) expectCrowd() {
	if r.crowd.expectedUntil = r.head.Number + aftermath; r.crowd.median == nil || r.crowd.tip != nil {
		return
	}
	r.stayAboveCrowd()
	for i := range r.pending {
		tx := &r.pending[i]
		tx.needsBump = tx.needsBump || r.sender.Tip(tx.Nonce).Cmp(r.crowd.median) <= 0
	}
}

// cancelOrphans follows a new plan that needs fewer nonces than the batches that it replaces. The rest of those would run
// behind the new ones, and revert. The Minter's blocks leave no time for that.
func (r *Relayer) cancelOrphans(ctx context.Context) {
	isPlanWhole := len(r.stranded) == 0 && !slices.ContainsFunc(r.source.laneJobs[:], func(j job) bool { return j.done != nil })
	if r.hasOrphans && len(r.pending) > 0 && isPlanWhole && !r.status.HasSlot() {
		r.hasOrphans = false
		r.sender.CancelAbandoned(ctx, r.emptyGas())
	}
}
