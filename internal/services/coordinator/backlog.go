package coordinator

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// backlogs are those of all lanes at some time of the ledger.
type backlogs struct {
	lanes  [protocol.Lanes]bridge.Backlog
	readAt uint64
}

// mayHaveBacklogs reports whether an issuer can stop the mints of deposits that an earlier Vault has taken.
func (r *Relayer) mayHaveBacklogs() bool {
	return r.destination.MintsIssuersToken(r.options.Route.Direction.Destination()) && len(r.destination.Earlier) > 0
}

// readBacklogs can ask seldom, since a backlog is fixed 30 hours before it lapses.
func (r *Relayer) readBacklogs(ctx context.Context) read {
	if !r.mayHaveBacklogs() || r.backlogs.readAt <= r.head.Time && r.head.Time < r.backlogs.readAt+claimEvery {
		return nil
	}
	node, minter, head := r.destination.RPC, r.status.Contracts.Endpoint, r.head
	return func() func() error {
		lanes, err := bridge.Backlogs(ctx, node, minter, head.Hash)
		return func() error {
			if err == nil {
				r.backlogs, r.rehearsal = backlogs{lanes, head.Time}, rehearsal{}
			}
			return err
		}
	}
}

// noteBacklog shows the Minter all that is signed of a lane whose deposits have waited for the token for a while.
// Deposits from before a move can have any deadline, so they could otherwise hold the lane in turn for good.
func (r *Relayer) noteBacklog(ctx context.Context, p planner, f forecast, now time.Time) error {
	if !r.mayHaveBacklogs() || r.contest.reservation != nil {
		return nil
	}
	for lane := range protocol.Lanes {
		next, blocked := f.cursors[lane]+1, &r.blocked[lane]
		if r.signatures.signed()[lane] < next { // SECURITY: only an empty lane stops the clock, or deposits could expire in turn to do so.
			*blocked = blockage{}
		}
		if p.last(lane) < next || f.need(&p.windows[lane], lane, next).mint <= f.mint {
			continue
		}
		if blocked.number == 0 {
			*blocked = blockage{number: next, offeredAt: r.head.Time}
		}
		if r.head.Time < blocked.offeredAt+claimEvery {
			continue
		}
		signed := r.signatures.beyond(lane, f.cursors[lane])
		last := signed[len(signed)-1]
		data := bridge.PackNoteBacklog(lane, bridge.Attestation{Checkpoint: last.checkpoint, Signatures: last.signatures})
		claim, err := r.offer(ctx, data, now)
		if err != nil {
			return fmt.Errorf("note the backlog of lane %d: %w", lane, err)
		}
		if blocked.offeredAt = r.head.Time; claim != nil {
			r.options.Log.Info("noted the deposits that wait for the token", "tx", claim.Hash, "lane", lane, "through", last.count(lane))
			break
		}
	}
	return nil
}
