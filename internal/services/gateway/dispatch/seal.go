package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	// pollEvery is how often a queue is read. Payments come through every replica, so only the database knows of them all.
	pollEvery = 50 * time.Millisecond
	// restFor is how long a queue is left alone after an attempt that moved nothing.
	restFor = 500 * time.Millisecond
)

var (
	forBlocks    = payments.Reason{Code: payment.LedgerBusy, Message: "Earlier batches are still waiting for a block."}
	forNodes     = payments.Reason{Code: payment.LedgerUnreachable, Message: "The gateway cannot read the ledgers, or one has stopped making blocks."}
	forScreening = payments.Reason{Code: payment.Unscreened, Message: "The screening hook gives no valid answer."}
	forPause     = payments.Reason{Code: "paused", Message: "The bridge is paused."}
	forRepair    = payments.Reason{Code: "paused", Message: "The bridge's repair is not final yet."}
	forHook      = payments.Reason{Code: "screening_busy", Message: "The screening hook is still being asked about earlier payments."}
)

// sealFor seals the queues of one carrier, until ctx ends.
func (l *leader) sealFor(ctx context.Context, carrier Carrier) {
	var sealers []*sealer
	for _, queue := range carrier.Queues() {
		allowed, alone := approvals{}, l.watchSuspects(ctx, queue)
		fresh, deferred := l.newSealer(queue, allowed, alone), l.newSealer(queue, allowed, alone)
		deferred.fresh, deferred.ration, sealers = fresh, fresh.ration, append(sealers, fresh, deferred)
	}
	again := service.NewWake()
	service.Loop(ctx, l.options.Log.With("task", "seal"), again, pollEvery, func(ctx context.Context) (failures error) {
		for _, q := range sealers {
			if time.Now().After(q.restUntil) {
				if q.failure = q.step(ctx, again); q.failure != nil && q.screen.running == nil {
					q.restUntil = time.Now().Add(restFor)
				}
			}
			if q.failure != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", q.queue, q.failure))
			}
		}
		return failures
	})
}

// sealer is the sealing of one queue, or of its deferred payments. The two take turns, so neither can hold up the other.
type sealer struct {
	*leader
	packing
	queue    store.Queue
	screen   screen
	suspects *suspects
	ration   *ration
	fresh    *sealer // the queue's other one, if this one has its deferred payments

	heldSince time.Time      // when the first queued payment was seen, by this replica's clock
	screening map[int64]bool // the Seqs of the payments whose time has come, while the hook is asked about them
	// most is how many one plan may have. Each plan that a cancellation spoils halves it, so that a stream of them cannot spoil all.
	most      int
	restUntil time.Time
	// These say since when the hook has been down and the carrier stalled, or are zero.
	downSince, stalledSince time.Time
	failure                 error            // of the last step
	waiting                 *payments.Reason // as it is stored, if that is known
}

func (l *leader) newSealer(queue store.Queue, allowed approvals, alone *suspects) *sealer {
	return &sealer{
		leader: l, queue: queue, packing: packings[queue], most: packings[queue].page,
		screen: screen{Screener: l.options.Screen, approvals: allowed}, suspects: alone, ration: new(ration),
	}
}

// step seals what is due. It pokes again if there may be more.
func (q *sealer) step(term context.Context, again service.Wake) error {
	ctx, cancel := context.WithTimeout(term, stepTimeout)
	defer cancel()
	asked, isAsking := q.screen.collect()
	if isAsking {
		return q.failure
	} else if asked.err != nil {
		q.metrics.screeningFailures.Inc()
	}
	q.noteFitness(asked)
	q.suspects.blame(asked.failed)
	if err := q.report(ctx, append(asked.others, q.suspects.offer(slices.Concat(asked.failed...))...)); err != nil {
		return err
	}
	if asked.isDown && q.fresh == nil {
		return errors.Join(asked.err, q.setWaiting(ctx, forScreening))
	}
	flying := q.flights.of(q.queue)
	q.metrics.inFlight.WithLabelValues(q.queue.String()).Set(float64(flying.batches))
	head := q.tracker.Head(q.queue.Source())
	if _, blockTime := q.tracker.Pace(q.queue.Source()); q.pacedFor(head, blockTime).isBusy(flying, blockTime) {
		return q.setWaiting(ctx, forBlocks)
	}
	room := q.ration.room(head, q.options.Client.Ledgers[q.queue.Source()].MaxFeeGwei, tariff.At(head).Of(q.work), flying.payments)
	if room == 0 && q.isCutOff(q.queue.Source()) {
		return q.setWaiting(ctx, forNodes)
	} else if room == 0 {
		return q.setWaiting(ctx, forDeliveries)
	}
	began := time.Now()
	q.restUntil = began.Add(q.linger/4 - pollEvery/2) // A queue that lingers is read less often.
	queued, isMore, err := q.read(ctx, began)
	if err != nil || len(queued) == 0 {
		return err
	}
	isRationed := len(queued) > room
	queued = queued[:min(len(queued), room)]
	// SECURITY: a payment that was made before the database was lost must not be planned again.
	found, queued, err := q.term.Adopt(ctx, queued)
	if err != nil {
		return q.afterFailedSeal(err)
	}
	q.take(term, false, found...)
	allowed, unasked, suspects := q.screen.sift(queued)
	putOff := q.suspects.offer(suspects)
	if asked.isDown { // Deferred payments keep no order, so those that need the hook make way for those that do not.
		for i := range unasked {
			putOff = append(putOff, store.Report{Seq: unasked[i].Seq, Event: payment.Postponed{Until: began.Add(hookTimeout)}})
		}
		unasked = nil
	}
	if err := q.report(ctx, putOff); err != nil {
		return err
	}
	if reserver, is := q.carriers[q.queue].(Reserver); is {
		defer reserver.EndPlan()
	}
	if hasAdopted, err := q.adoptPaid(ctx, term, unasked); hasAdopted || err != nil {
		return err
	}
	if len(unasked) > 0 {
		if q.ask(term, queued, unasked, again); len(allowed) == 0 {
			return q.failure
		}
	}
	plan, err := q.plan(ctx, allowed)
	if len(unasked) > 0 {
		plan.Waiting = cmp.Or(plan.Waiting, forHook)
	} else {
		q.screening = nil
	}
	if isRationed {
		plan.Waiting = cmp.Or(plan.Waiting, forDeliveries)
	}
	if err != nil || len(found)+len(putOff)+len(plan.Batches)+len(plan.Verdicts) == 0 {
		q.restUntil = time.Now().Add(restFor)
		return errors.Join(err, q.setWaiting(ctx, plan.Waiting))
	}
	sealed, err := q.term.Seal(ctx, plan.Batches, plan.Verdicts)
	if err != nil {
		q.most = max(len(queued)/2, 1)
		return q.afterFailedSeal(err)
	}
	q.take(term, false, sealed...)
	q.countShares(sealed, allowed)
	for _, b := range sealed {
		q.ration.spend(len(b.Members), tariff.At(q.tracker.Head(q.queue.Source())).Of(q.work))
	}
	q.screen.forget(plan)
	q.metrics.noteSealed(q.queue, plan, time.Since(began))
	if q.most = min(2*q.most, q.page); isMore || isRationed || len(unasked) > 0 {
		q.restUntil = time.Time{}
		again.Poke()
	} else {
		q.heldSince = began
	}
	return errors.Join(asked.err, q.setWaiting(ctx, plan.Waiting))
}

// noteFitness offers the lease to others once this replica has been unable to screen or to send for a while.
func (q *sealer) noteFitness(asked round) {
	lasts := func(since *time.Time, isSo bool) bool {
		if *since = cmp.Or(*since, time.Now()); !isSo {
			*since = time.Time{}
		}
		return isSo && time.Since(*since) > unfitAfter
	}
	hasAsked := asked.isDown || len(asked.allowed)+len(asked.others)+len(asked.failed) > 0
	stall := q.stall()
	if hasAsked && lasts(&q.downSince, asked.isDown) || lasts(&q.stalledSince, stall.Code != "" && stall != payment.ForGas) {
		q.giveWay(q.end)
	}
}

// read returns the payments whose time has come, and whether there may be more behind them.
func (q *sealer) read(ctx context.Context, now time.Time) (queued []store.Payment, isMore bool, err error) {
	newest, blockTime := q.tracker.Pace(q.queue.Source())
	q.heldSince = cmp.Or(q.heldSince, now)
	cutOff := q.pacedFor(q.tracker.Head(q.queue.Source()), blockTime).cutOff(now, newest, blockTime)
	isEarly := q.screening == nil && !q.heldSince.Before(cutOff)
	switch {
	case q.fresh == nil:
		queued, err = q.term.Queued(ctx, q.queue, q.most)
	case isEarly:
		return nil, false, nil
	default:
		queued, err = q.term.Due(ctx, q.queue, q.most)
	}
	isMore, isEmpty := len(queued) == q.most, len(queued) == 0
	queued, mayGoOn := q.withinShares(queued)
	switch isMore = isMore && mayGoOn; {
	case err != nil:
	case isEmpty:
		q.heldSince, q.screening = time.Time{}, nil
		reason := q.stall()
		if q.isCutOff(q.queue.Source()) {
			reason = forNodes
		}
		err = q.setWaiting(ctx, reason)
	case len(queued) == 0: // Each account that has any has its share in flight.
		q.screening, err = nil, q.setWaiting(ctx, forBlocks)
	case isEarly:
		queued = queued[:len(queued)-len(queued)%q.full]
	case q.screening != nil:
		if queued = slices.DeleteFunc(queued, func(p store.Payment) bool { return !q.screening[p.Seq] }); len(queued) == 0 {
			q.screening = nil
		}
	}
	return queued, isMore, err
}

// stall returns why the queue's carrier cannot send what the ledger would take, if it cannot.
func (q *sealer) stall() (none payments.Reason) {
	if explainer, is := q.carriers[q.queue].(Explainer); is && !q.tracker.IsPaused(q.queue.Source()) {
		return explainer.Stall()
	}
	return none
}

// ask starts a round of screening for some of the payments that have been read. No others join those until all are decided.
func (q *sealer) ask(term context.Context, read, unasked []store.Payment, ended service.Wake) {
	q.screening, q.restUntil = make(map[int64]bool, len(read)), time.Time{}
	for i := range read {
		q.screening[read[i].Seq] = true
	}
	running := make(chan round, 1)
	q.screen.running = running
	q.tasks.Go(func() {
		route := q.options.Client.Route.Name
		running <- q.screen.round(term, route, splitBySize(route, unasked))
		ended.Poke()
	})
}

func (q *sealer) afterFailedSeal(err error) error {
	if errors.Is(err, store.ErrChanged) {
		return nil
	} else if !errors.Is(err, store.ErrStale) {
		q.end(fmt.Errorf("seal %s: %w", q.queue, err)) // The commit may have happened, and only a new term reads the batches again.
	}
	return err
}

// plan has the carrier judge the payments that screening has let through. Its Waiting is set after an error too.
func (q *sealer) plan(ctx context.Context, allowed []store.Payment) (plan Plan, err error) {
	// Instant payments keep their order while they wait.
	mustQueue := q.queue == store.Instant && q.fresh != nil && (q.fresh.waiting == nil || q.fresh.waiting.Code != "")
	switch {
	case len(allowed) == 0 || mustQueue:
	case q.queue == store.Instant && q.tracker.IsPaused(protocol.Ashgrove): // Their carrier must not wait for that ledger's nodes.
		plan.Waiting = forPause
	case q.queue <= store.Burns && q.tracker.AwaitsFinalRepair(q.queue.Source()): // The batch could not be told from those that the reorg dropped.
		plan.Waiting = forRepair
	case q.queue == store.Burns && q.isCutOff(protocol.Ashgrove): // Instant payments would wait for its timeout.
		plan.Waiting = forNodes
	default:
		plan, err = q.carriers[q.queue].Plan(ctx, q.queue, allowed)
	}
	if err != nil {
		return Plan{Waiting: forNodes}, err
	}
	if err := q.report(ctx, store.Reports(plan.Dry, payment.FloatDry{})); err != nil {
		return Plan{Waiting: plan.Waiting}, err
	}
	if q.fresh != nil { // The rest no longer wait for a reason of their own.
		err = q.report(ctx, store.Reports(plan.leftOut(allowed), payment.Unblocked{}))
	}
	return plan, err
}

// hasStuckBatch reports whether a batch has waited for longer than the blocks that may be in flight explain.
func (q *sealer) hasStuckBatch() bool {
	_, blockTime := q.tracker.Pace(q.queue.Source())
	return q.flights.of(q.queue).longest > max(payment.StandstillAfter, (blocksInFlight+2)*min(blockTime, maxTimedBlock))
}

func (q *sealer) setWaiting(ctx context.Context, reason payments.Reason) error {
	if (reason.Code == "" || reason.Code == payment.LedgerBusy) && q.hasStuckBatch() {
		reason = payment.ForStuckBatch
	}
	if q.fresh != nil || q.waiting != nil && *q.waiting == reason {
		return nil
	}
	q.waiting = nil
	err := q.term.SetWaiting(ctx, q.queue, reason)
	if err == nil {
		q.waiting = &reason
	}
	return err
}

// leftOut returns the Seqs of those of some payments that the plan does not name.
func (p Plan) leftOut(queued []store.Payment) (seqs []int64) {
	isNamed := make(map[int64]bool, len(queued))
	for _, v := range p.Verdicts {
		isNamed[v.Seq] = true
	}
	for _, b := range p.Batches {
		for i := range b.Members {
			isNamed[b.Members[i].Seq] = true
		}
	}
	for i := range queued {
		if !isNamed[queued[i].Seq] {
			seqs = append(seqs, queued[i].Seq)
		}
	}
	return seqs
}
