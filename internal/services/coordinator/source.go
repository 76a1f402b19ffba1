package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// minWindow is a little more than the entries that wait for their confirmations in lane 0 at peak.
	minWindow = 32_768
	// rereadEvery bounds how often a disagreement with the signers makes the relayer change nodes and read again.
	rereadEvery = 2 * time.Second
	// maxSourceLag is how long a quorum waits for the source's node to reach it, before it is taken for one that a reorg has orphaned.
	maxSourceLag = 10 * time.Minute
	// countFinalEvery is how often the final entries are counted. Only a metric and the readiness need them.
	countFinalEvery = 5 * time.Second
)

// source is what the relayer knows of the source ledger.
type source struct {
	bridge.Bridge
	head    ethrpc.Header
	status  bridge.Status
	windows [protocol.Lanes]window
	readers [protocol.Lanes]*bridge.LaneReader // each is used only by its lane's job

	tagged *bridge.TaggedOutbox // used only by finalJob

	statusJob, finalJob job
	laneJobs            [protocol.Lanes]job
	// isFailing marks a lane whose logs the node has failed to give since it last gave any.
	isFailing [protocol.Lanes]bool
	rereadAt  time.Time
}

// windowSize is how many entries of each lane are held.
func (r *Relayer) windowSize() uint64 {
	size := max(minWindow, 2*uint64(r.status.CheckpointSize))
	if r.status.HasSlot() {
		return size
	}
	return max(size, r.flightLimit())
}

// observeSource reads the outbox's newest entries before they are final, so that nothing has to be read between a
// quorum and its batch.
func (r *Relayer) observeSource(ctx context.Context, now time.Time) error {
	s := &r.source
	head, err := s.RPC.Head(ctx)
	if err != nil {
		return err
	}
	s.statusJob.step(now, r.options.Background, func() read { return r.readOutbox(ctx, head) })
	if s.status.CheckpointSize == 0 || r.status.CheckpointSize == 0 {
		return s.statusJob.err // One of the ledgers has not been read yet.
	}
	err = s.statusJob.err
	for lane := range s.laneJobs {
		s.laneJobs[lane].step(now, r.options.Background, func() read { return r.readLane(ctx, lane) })
		r.voidJobs[lane].step(now, r.options.Background, func() read { return r.readVoids(ctx, lane) })
		r.refusalJobs[lane].step(now, r.options.Background, func() read { return r.readRefusals(ctx, lane) })
		err = errors.Join(err, s.laneJobs[lane].err, r.voidJobs[lane].err, r.refusalJobs[lane].err)
	}
	r.horizonJob.step(now, r.options.Background, func() read { return r.readHorizon(ctx) })
	r.backlogJob.step(now, r.options.Background, func() read { return r.readBacklogs(ctx) })
	if r.options.Metrics != nil {
		s.finalJob.step(now, r.options.Background, func() read { return r.countFinal(ctx, now) })
	}
	return errors.Join(err, r.horizonJob.err, r.backlogJob.err)
}

func (r *Relayer) readOutbox(ctx context.Context, head ethrpc.Header) read {
	s := &r.source
	if head.Hash == s.head.Hash {
		return nil
	}
	contract := s.Bridge
	return func() func() error {
		status, err := contract.Status(ctx, head.Hash)
		return func() error {
			if err != nil {
				return err
			}
			s.head, s.status = head, status
			for lane, tip := range status.Sent() {
				if s.windows[lane].contradicts(tip) { // A reorg has replaced entries that were not final.
					s.windows[lane].dropUnproven()
				}
			}
			return nil
		}
	}
}

// readLane reads the next page of a lane's window.
func (r *Relayer) readLane(ctx context.Context, lane int) read {
	w, reader, tip := &r.source.windows[lane], r.source.readers[lane], bridge.TallyOf(r.source.status.Outbox[lane])
	after, through := w.end(), min(tip.Count, (w.cursor.Count+r.windowSize())/protocol.ChunkSize*protocol.ChunkSize)
	if after >= through {
		r.source.isFailing[lane] = false
		return nil
	}
	return func() func() error {
		runs, err := reader.Read(ctx, tip, after, through)
		return func() error {
			if errors.Is(err, bridge.ErrSearching) {
				return nil
			}
			fits := w.extend(runs, min(through, w.cursor.Count+r.windowSize()))
			if !fits && !w.dropUnproven() {
				err = errParted(lane)
			}
			r.source.isFailing[lane] = err != nil || !fits
			return err
		}
	}
}

func errParted(lane int) error {
	return fmt.Errorf("lane %d's cursor or signed entries are not on the source's history; if that lasts, the bridge needs a repair", lane)
}

// stops returns, for each lane, the signed checkpoints at which its run can end, in ascending order.
//
// If the source node disagrees with a quorum, either may be wrong: the node may lie or lag, or a deep reorg may have
// orphaned what was signed. So the relayer asks both again, and asks another node.
func (r *Relayer) stops(now time.Time) (stops [protocol.Lanes][]*attestation, err error) {
	s := &r.source
	var disputed []*attestation
	isDoubted := false
	for lane := range stops {
		w, tip := &s.windows[lane], s.status.Sent()[lane]
		signed := r.signatures.beyond(lane, w.cursor.Count)
		for _, a := range signed {
			if w.has(a.checkpoint[lane]) {
				stops[lane], w.proven = append(stops[lane], a), max(w.proven, a.count(lane))
			}
		}
		if s.status.CheckpointSize == 0 {
			continue
		}
		if tip.Count == w.cursor.Count && tip != w.cursor {
			err = errParted(lane)
		}
		isDoubted = isDoubted || s.isFailing[lane]
		for _, a := range signed {
			if a.count(lane) > w.proven && (w.contradicts(a.checkpoint[lane]) || (!w.covers(a.count(lane)) && a.count(lane) > tip.Count)) {
				disputed = append(disputed, a)
			}
		}
	}

	// A node that is a moment behind the signers' nodes catches up by itself, so a disagreement has to last.
	switch {
	case !isDoubted && len(disputed) == 0:
		s.rereadAt = time.Time{}
	case s.rereadAt.IsZero():
		s.rereadAt = now.Add(rereadEvery)
	case !now.Before(s.rereadAt):
		s.rereadAt = now.Add(rereadEvery)
		r.reread(disputed, now)
	}
	return stops, err
}

func (r *Relayer) reread(disputed []*attestation, now time.Time) {
	if r.options.RotateSource != nil {
		r.options.RotateSource()
	}
	r.source.head.Hash = common.Hash{} // This makes the next step read the outbox again.
	disputed = slices.DeleteFunc(disputed, func(a *attestation) bool {
		isAwaited := now.Sub(a.formedAt) < maxSourceLag
		for lane, signed := range a.checkpoint {
			isAwaited = isAwaited && (signed.Count == 0 || !r.source.windows[lane].contradicts(signed))
		}
		return isAwaited
	})
	for _, a := range disputed {
		for lane, signed := range a.checkpoint {
			if w := &r.source.windows[lane]; signed.Count > w.proven && w.contradicts(signed) {
				r.options.Log.Warn("the source node's entries are not those that were signed; reading them again", "lane", lane)
				w.dropUnproven()
			}
		}
	}
	if r.signatures.discard(disputed); len(disputed) > 0 {
		r.signatures.askAgain()
	}
}

// countFinal counts the entries that signers should have signed. It ignores errors, which the other reads report.
func (r *Relayer) countFinal(ctx context.Context, now time.Time) read {
	s := &r.source
	if now.Sub(s.finalJob.started) < countFinalEvery {
		return nil
	}
	if head, status, tagged := s.head, s.status, s.tagged; status.Tag() != protocol.NoTag {
		return func() func() error {
			tagged.Record(head, status)
			_ = tagged.Advance(ctx)
			final, _ := tagged.Final()
			return func() error { r.metrics.countedFinal = final.Sent().Total(); return nil }
		}
	}
	contract, rule, height := s.Bridge, s.status.Finality(), s.head.Number
	return func() func() error {
		final, err := ethrpc.Each(ctx, contract.RPC, protocol.Lanes, func(ctx context.Context, lane int) (protocol.Position, error) {
			header, err := contract.RPC.HeaderByNumber(ctx, max(rule.FinalBlock(lane, height), contract.DeployedAt))
			if err != nil {
				return protocol.Position{}, err
			}
			status, err := contract.Status(ctx, header.Hash)
			return status.Sent()[lane], err
		})
		return func() error {
			if err == nil {
				r.metrics.countedFinal = protocol.Checkpoint(final).Total()
			}
			return nil
		}
	}
}
