package coordinator

import (
	"cmp"
	"context"
	"math"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// readDestination reads all that a batch depends on in one round trip.
func (r *Relayer) readDestination(ctx context.Context, head ethrpc.Header, now time.Time) read {
	if head.Hash == r.head.Hash || (head.Hash == r.sighting.hash && now.Before(r.sighting.rereadAt)) {
		return nil
	}
	var (
		contract, parent = r.destination, r.head
		account          = r.sender.Address()
		knownSlot        = r.status.Contracts.Slot
		isContested      = head.Number < r.contest.until
		isReorg          = r.isReorg(head)
		status           bridge.Status
		books            bridge.Books
		payouts          bindings.IEscrowPayoutRules
		slot             slotState
		before           hindsight
		tips             ethrpc.Tips
		balance          *big.Int
	)
	tasks, observe := r.sender.Prepare(head)
	tasks = append(tasks, slot.tasks(contract.RPC, knownSlot, account, head, isContested)...)
	if r.options.Route.Direction == protocol.Deposits {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			status, books, err = contract.StatusAndBooks(ctx, head.Hash)
			return err
		}, func(ctx context.Context) error {
			balance, _ = contract.RPC.Balance(ctx, account, head.Hash) // Without it, the receipt is read.
			return nil
		})
	} else {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			status, err = contract.Status(ctx, head.Hash)
			return err
		}, viewInto(&payouts, contract.RPC, contract.Custodian, head.Hash, bridge.Escrow.PackPayoutRules(), bridge.Escrow.UnpackPayoutRules))
		if head.IsFull() || isReorg || head.Number < r.crowd.expectedUntil {
			tasks = append(tasks, func(ctx context.Context) error {
				if paid, err := contract.RPC.Tips(ctx, head.Number); err == nil { // Without it, the block counts as one with room.
					tips = paid
				}
				return nil
			})
		}
	}
	if r.failover.active && r.wasAway(head) {
		tasks = append(tasks, before.task(contract, account, head.Parent))
	}
	if parent.Hash != head.Parent && head.Number > 0 {
		tasks = append(tasks, func(ctx context.Context) error {
			parent, _ = contract.RPC.HeaderByHash(ctx, head.Parent) // Without it, the block time stays as it was.
			return nil
		})
	}
	return func() func() error {
		err := contract.RPC.Parallel(ctx, tasks...)
		if err == nil && status.Contracts.Slot != knownSlot { // Only the status says where the Slot is.
			slot = slotState{}
			err = contract.RPC.Parallel(ctx, slot.tasks(contract.RPC, status.Contracts.Slot, account, head, isContested)...)
		}
		return func() error {
			if err != nil {
				return err
			}
			if r.awaitsTips(head, tips) {
				return nil
			}
			if parent.Hash == head.Parent && head.Number > 0 {
				pushSample(r.blockTimes[:], time.Duration(head.Time-min(parent.Time, head.Time))*time.Second, !r.hasBlockTime)
				r.hasBlockTime = true
			}
			pushSample(r.roundTrips[:], r.destinationJob.took, false)
			r.clock.observe(head, r.sighting.at)
			if r.payoutGas != uint64(payouts.Gas) { // What was learned may only have made up for a false one.
				r.gas.fixed, r.gas.perEntry, r.simulateNext = peak{}, peak{}, true
			}
			r.payoutGas, r.slot, r.mintRoom = uint64(payouts.Gas), slot, math.MaxUint64
			if books.MintRoom != nil && books.MintRoom.IsUint64() {
				r.mintRoom = protocol.Amount(books.MintRoom.Uint64())
			}
			isNext, unread := r.head.Hash == head.Parent, len(r.mined)
			r.adopt(head, status, observe(), r.sighting, r.destinationJob.ended)
			r.sighting = sighting{}
			r.failover.standAside(before.deliveredByOthers(sum(r.cursors()), *r.nonce))
			if isReorg {
				r.expectCrowd()
			}
			if isNext && len(r.mined) == unread+1 {
				r.inferReceipt(&r.mined[unread], r.balance, balance)
			}
			r.balance = balance
			return nil
		}
	}
}

func pushSample(samples []time.Duration, sample time.Duration, isFirst bool) {
	copy(samples, samples[1:])
	for i := range samples {
		if isFirst || i == len(samples)-1 {
			samples[i] = sample
		}
	}
}

// blockTime is the shortest of the last intervals. At the Vault one alone does not count, such as ends a longer branch: the
// batches of the next eight blocks would leave most of the burst cap unused.
func (r *Relayer) blockTime() time.Duration {
	times := r.blockTimes
	if slices.Sort(times[:]); r.status.HasSlot() || times[1] > maxTimedBlock {
		return times[0]
	}
	return times[1]
}

func (r *Relayer) roundTrip() time.Duration { return slices.Min(r.roundTrips[len(r.roundTrips)-2:]) }

func (r *Relayer) isFarFromNode() bool { return r.roundTrip() >= r.blockTime()/5 }

// adopt moves the relayer to a new head of the destination.
func (r *Relayer) adopt(head ethrpc.Header, status bridge.Status, included uint64, seen sighting, now time.Time) {
	if status.HasSlot() && head.Number > r.head.Number {
		r.failover.skip(head.Number - r.head.Number - 1)
	}
	if !status.HasSlot() && head.Parent != r.head.Hash && head.Number <= r.head.Number+1 {
		// Another branch can have the same nonce and cursors, and a token that is paused.
		r.simulateNext, r.failedAt = true, head.Hash
	}
	isFork := head.IsAmsterdam != r.head.IsAmsterdam && r.head.Number > 0
	if isFork {
		r.gas.forkedAt = head.Number
		r.appraiseAnew()
	}
	before := r.status
	r.head, r.status, r.sendAgainAt = head, status, time.Time{}
	r.quietSince, r.startedAt = now, cmp.Or(r.startedAt, now)
	// A reorg can shorten the chain by hundreds of blocks, and no deadline may wait for it to grow back.
	r.crowd.expectedUntil = min(r.crowd.expectedUntil, head.Number+aftermath)
	r.contest.until = min(r.contest.until, head.Number+contestFor)
	for i := range r.pending {
		r.pending[i].at.height = min(r.pending[i].at.height, r.announced)
	}
	for i := range r.failover.watched {
		r.failover.watched[i].since.height = min(r.failover.watched[i].since.height, r.announced)
	}
	r.arrivals, r.queued = [2]uint64{r.arrivals[1], seen.queued - min(r.queued, seen.queued)}, seen.queued
	r.signatures.follow(status, r.windowSize())
	for lane, cursor := range status.Consumed() {
		if status.Epoch != before.Epoch {
			// A repair voids the quorums that vouched for the held entries, which a reorg may have orphaned.
			r.source.windows[lane] = window{}
		}
		r.source.windows[lane].follow(cursor)
	}

	areSignaturesVoid := status.Epoch != before.Epoch || status.Threshold != before.Threshold || !slices.Equal(status.Signers, before.Signers)
	hasGoneBack := !before.Consumed().Within(status.Consumed())
	if hasGoneBack { // A batch that had succeeded may have reverted on the new branch.
		r.simulateNext, r.failedAt, r.hasOrphans = true, head.Hash, true
	}
	wasRepaired := before.CheckpointSize != 0 && status.Epoch != before.Epoch
	if !r.isRunning() || !r.sender.CanPayBaseFee() || wasRepaired || hasGoneBack {
		r.failover.forget()
	}
	consumed := sum(r.cursors())
	backlog := sum(r.signatures.signed()) - consumed
	if r.shortBlocks++; r.delivered >= slices.Min(r.arrivals[:]) || head.Number >= r.failover.crowdedUntil {
		r.shortBlocks = 0
	}
	r.delivered = consumed - min(before.Consumed().Total(), consumed)
	r.backlog, r.isKeepingUp = backlog, r.delivered > 0 && backlog <= r.backlog
	r.crowd.observe(head, seen.tips, r.sender.MayHaveSet, r.delivered)
	r.sender.StayAbove(cmp.Or(r.crowd.tip, new(big.Int))) // Nothing announces a full block, so a batch must always win ties.
	r.failover.observe(r.cursors(), r.cappedLanes())
	r.judgeHolder()
	r.reconcile(included, areSignaturesVoid, now)
	if isFork && len(r.pending) > 0 { // No block may be able to hold them, and a bump would keep their gas.
		r.abandon()
		r.simulateNext, r.hasOrphans = true, true
	}
}

// isRunning reports whether the inbox takes deliveries.
func (r *Relayer) isRunning() bool {
	return !r.status.Paused && r.status.InPhase() == bridge.Open
}

func (r *Relayer) cursors() counts { return forecastOf(r.status, 0).cursors }

// lastDeliveryAt returns the block of the inbox's last delivery, whoever made it.
func (r *Relayer) lastDeliveryAt() uint64 {
	served := forecastOf(r.status, 0).served
	return slices.Max(served[:])
}

// atHead returns the inbox with the room that it has at the head, and the Slot as it will be in the next block.
func (r *Relayer) atHead() forecast {
	f := forecastOf(r.status, r.head.Time)
	for lane := range f.daily {
		// A lane whose turn a rival spoils must not get every turn.
		f.served[lane] = max(f.served[lane], min(r.triedAt[lane], r.head.Number))
	}
	f.ration, f.mint, f.height, f.backlogs = r.ration(), r.mintRoom, r.head.Number, r.backlogs.lanes
	if r.horizon.latestDeadline > r.head.Time+longestLife { // An older answer is of no use.
		f.latestDeadline = r.horizon.latestDeadline
	}
	return f
}
