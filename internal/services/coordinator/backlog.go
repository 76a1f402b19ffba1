package coordinator

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// lapseFor is how many seconds a backlog stays lapsed.
const lapseFor = 24 * 3600

// backlog is the Minter's record of a lane's deposits that are refunded after lapsesAt, whatever their deadlines.
type backlog struct{ count, lapsesAt uint64 }

func (b backlog) hasLapsed(number, time uint64) bool {
	return number <= b.count && b.lapsesAt < time && time <= b.lapsesAt+lapseFor
}

// backlogs are those of all lanes at some time of the ledger.
type backlogs struct {
	lanes  [protocol.Lanes]backlog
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
	var questions []bridge.Question
	for lane := range uint8(protocol.Lanes) {
		questions = append(questions, bridge.Question{To: r.status.Contracts.Endpoint, Input: bridge.Minter.PackBacklogOf(lane), Size: 64})
	}
	node, head := r.destination.RPC, r.head
	return func() func() error {
		answers, err := bridge.Bundle(ctx, node, head.Hash, questions...)
		return func() error {
			if err != nil {
				return err
			}
			r.backlogs, r.rehearsal = backlogs{readAt: head.Time}, rehearsal{}
			for lane, answer := range answers {
				if found, err := bridge.Minter.UnpackBacklogOf(answer); err == nil { // The Minter of commit 530cbd75 gives no answer.
					r.backlogs.lanes[lane] = backlog{found.Count.Uint64(), found.LapsesAt.Uint64()}
				}
			}
			return nil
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
