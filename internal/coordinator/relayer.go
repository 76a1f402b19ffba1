package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

// Options configures a Relayer.
type Options struct {
	Route               protocol.Route
	Source, Destination ethrpc.Client
	// RotateSource, if set, makes Source fail over to another of its nodes.
	RotateSource func()
	// Misled, if set, reports once that a node's answer has turned out to be false.
	Misled func() error
	// Background, if set, runs a read outside Step, and then calls Step again. The Driver uses a goroutine, and the
	// simulation runs the task at a moment that its seed chooses. Without it, Step waits for each read.
	Background func(task func())
	Key        keys.Key
	Limits     LedgerConfig // the destination's; its URLs are not used
	Standby    bool
	Patience   time.Duration
	Log        *slog.Logger
	Metrics    Registry // may be nil
}

// Relayer delivers one direction. Its caller asks each signer's feed for what Query returns, passes the replies to
// AddSignatures, and calls Step when anything may have changed. It is not safe for concurrent use.
type Relayer struct {
	options     Options
	source      source
	destination bridge.Bridge
	sender      *txmgr.Sender
	metrics     *metrics
	signatures  signaturePool
	failover    failover
	crowd       crowd

	// head is the newest block of the destination that has been read, and status and payoutGas are its state.
	head      ethrpc.Header
	status    bridge.Status
	payoutGas uint64
	// announcements are the Minter's at head. Batches go as offers until the block offerUntil.
	announcements [protocol.Lanes]bindings.IMinterAnnouncement
	offerUntil    uint64
	// Before these blocks the Minter excuses parts, and checkpoints are cut although a whole one may fit again.
	costlyUntil, cutUntil uint64
	farUntil              uint64
	// dearAt is the last block whose base fee forces a cut. Before dearUntil, such blocks count as frequent.
	dearAt, dearUntil uint64
	announced         uint64 // the height of the destination's newest block, read or not
	// These are the last measurements of each. The smallest is used, so that a few missed slots or one slow reply change
	// nothing. Too long a block time would plan for room that the caps will not have.
	blockTimes   [8]time.Duration
	roundTrips   [2]time.Duration
	hasBlockTime bool
	clock        ledgerClock
	// delivered is how many entries were consumed since the head before, and backlog how many signed ones were left.
	// isKeepingUp means that some were consumed, and that no more were left than at the head before.
	delivered, backlog uint64
	isKeepingUp        bool
	// shortBlocks is how many heads in a row before this one consumed fewer entries than arrive for a block, since one was full.
	shortBlocks int
	// arrivals are the entries that the source queued between each of the last heads, and queued its total at the last.
	arrivals [2]uint64
	queued   uint64

	owed       owed
	quietSince time.Time // when there was last a new head, or a transaction was sent

	destinationJob, receiptsJob, medianJob job

	nonce   *uint64     // the account's, at head; nil until it has been read
	pending []pendingTx // sent and not yet included, in nonce order
	mined   []pendingTx // included, but their receipts have not been read yet
	// stranded are the last group's batches from a lost request on. The mempool probably has those behind that one.
	stranded []pendingTx
	// passedOver means that the head left out a pending batch, hadOurs that it had others of ours, and hadRivals that it
	// had a good part of the work from someone else.
	passedOver, hadOurs, hadRivals bool
	misses                         int         // the fee bumps since a block last included a batch of ours
	feeSettledAt                   uint64      // the last block whose receipts changed the fee
	madeWayAt                      common.Hash // the last head at which makeWay gave batches up
	unblockedAt                    common.Hash // the last head at which unblock sent a transaction
	underbidAt                     common.Hash // the last head at which underbid has run
	failedAt                       common.Hash // the last head by which a batch was included that may have left work undone
	// lateBatches is how many in a row have missed the block after the one at which they were sent, or were sent early.
	// One that waited for the base fee does not count.
	lateBatches int
	// deliveredAt is the last block in which a batch succeeded. Until the block unsteadyUntil, batches go further apart.
	deliveredAt, unsteadyUntil uint64
	// simulateNext is set at the start and after a batch fails, so that the next is estimated before it is sent.
	simulateNext bool
	gas          gasModel
	usedPerEntry uint64  // the gas of each entry in the last sizable batch that succeeded, or zero
	estimableGas uint64  // lowered while batches are too large for the node to estimate
	unestimated  *counts // where the last batch started that was sent although it was too large to estimate
	// sendErr is why the last attempt to send failed. The next attempt waits for a new head, or until sendAgainAt.
	sendErr     error
	sendAgainAt time.Time
}

// NewRelayer returns a relayer that has read nothing yet.
func NewRelayer(options Options) *Relayer {
	if options.Background == nil {
		options.Background = func(task func()) { task() }
	}
	r := new(Relayer)
	r.reset(options, newMetrics(options.Metrics))
	return r
}

// reset forgets everything, as a restart would. The reads that are under way are never applied.
func (r *Relayer) reset(options Options, metrics *metrics) {
	*r = Relayer{
		options:     options,
		source:      source{Bridge: bridge.Bridge{RPC: options.Source, End: options.Route.Source}},
		destination: bridge.Bridge{RPC: options.Destination, End: options.Route.Destination},
		sender:      txmgr.New(options.Destination, options.Route.Destination.ChainID, options.Key, options.Limits.MaxFeeGwei),
		metrics:     metrics,
		signatures:  signaturePool{route: options.Route},
		failover:    newFailover(options.Standby, options.Patience),

		simulateNext: true, estimableGas: unlimitedGas,
	}
	r.source.tagged = r.source.TaggedOutbox()
	for lane := range r.source.readers {
		r.source.readers[lane] = r.source.OutboxLane(lane)
	}
}

// Query returns the parameters of the next request to a feed. The caller numbers the feeds from zero.
func (r *Relayer) Query(feed int) protocol.FeedQuery { return r.signatures.query(feed) }

// AddSignatures adds a feed's reply to the signature pool, and returns how many checkpoints it gave a quorum. An error
// explains why the reply was rejected. The caller should keep polling that feed regardless.
func (r *Relayer) AddSignatures(feed int, page protocol.Page) (quorums int, err error) {
	return r.signatures.Add(feed, page)
}

// Step applies the reads that have finished, starts the next ones, and sends what can be sent. Each read is a bounded
// piece of work, so a long backlog takes many steps. After an error, call it again.
func (r *Relayer) Step(ctx context.Context, now time.Time) error {
	r.forgetLies()
	r.signatures.expire(now)
	head, err := r.destination.RPC.Head(ctx)
	if err != nil {
		return err
	}
	r.announced = head.Number
	r.destinationJob.step(now, r.options.Background, func() read { return r.readDestination(ctx, head) })
	r.medianJob.step(now, r.options.Background, func() read { return r.rereadMedian(ctx, now) })
	// Entries that were read earlier can be delivered even while the source is unreachable.
	sourceErr := r.observeSource(ctx, now)
	r.receiptsJob.step(now, r.options.Background, func() read { return r.readReceipts(ctx) })
	if err = r.destinationJob.err; err == nil && r.status.CheckpointSize != 0 {
		err = r.deliver(ctx, now)
	}
	return errors.Join(cmp.Or(err, r.sender.OutOfCoin()), sourceErr, r.receiptsJob.err, r.staleness(head, now))
}

// forgetLies starts afresh after a false answer, which may have taught it any price, limit or deadline.
func (r *Relayer) forgetLies() {
	if r.options.Misled == nil {
		return
	}
	if reason := r.options.Misled(); reason != nil {
		r.options.Log.Warn("a node may be lying; reading everything again, from another if there is one", "reason", reason)
		wasActive := r.failover.active
		r.reset(r.options, r.metrics)
		r.failover.active = r.failover.active || wasActive
	}
}

// readDestination reads all that a batch depends on in one round trip.
func (r *Relayer) readDestination(ctx context.Context, head ethrpc.Header) read {
	if head.Hash == r.head.Hash {
		return nil
	}
	var (
		contract, parent = r.destination, r.head
		status           bridge.Status
		payouts          bindings.IVaultPayoutRules
		announcements    [protocol.Lanes]bindings.IMinterAnnouncement
		median           *big.Int
	)
	tasks, observe := r.sender.Prepare(head)
	tasks = append(tasks, func(ctx context.Context) (err error) {
		status, err = contract.Status(ctx, head.Hash)
		return err
	})
	if r.options.Route.Direction == protocol.Payouts {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			payouts, err = bridge.View(ctx, contract.RPC, contract.Bridge, head.Hash, bridge.Endpoint.PackPayoutRules(), bridge.Endpoint.UnpackPayoutRules)
			return err
		})
		if isFull(head) {
			tasks = append(tasks, func(ctx context.Context) error {
				if tip, err := contract.RPC.MedianTip(ctx, head.Number); err == nil { // Without it, the block counts as one with room.
					median = tip
				}
				return nil
			})
		}
	} else {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			announcements, err = bridge.View(ctx, contract.RPC, contract.Bridge, head.Hash, minter.PackAnnouncements(), minter.UnpackAnnouncements)
			return err
		})
	}
	if parent.Hash != head.Parent && head.Number > 0 {
		tasks = append(tasks, func(ctx context.Context) error {
			parent, _ = contract.RPC.HeaderByHash(ctx, head.Parent) // Without it, the block time stays as it was.
			return nil
		})
	}
	return func() func() error {
		err := contract.RPC.Parallel(ctx, tasks...)
		return func() error {
			if err != nil {
				return err
			}
			if parent.Hash == head.Parent && head.Number > 0 {
				pushSample(r.blockTimes[:], time.Duration(head.Time-min(parent.Time, head.Time))*time.Second, !r.hasBlockTime)
				r.hasBlockTime = true
			}
			pushSample(r.roundTrips[:], r.destinationJob.took, false)
			r.clock.observe(head, r.destinationJob.started)
			r.payoutGas, r.announcements = uint64(payouts.Gas), announcements
			r.adopt(head, status, observe(), median, r.destinationJob.ended)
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

func (r *Relayer) blockTime() time.Duration { return slices.Min(r.blockTimes[:]) }
func (r *Relayer) roundTrip() time.Duration { return slices.Min(r.roundTrips[:]) }
func (r *Relayer) isFarFromNode() bool      { return r.roundTrip() >= r.blockTime()/5 }

// adopt moves the relayer to a new head of the destination. The median tip is nil unless that is a full block of the Vault's.
func (r *Relayer) adopt(head ethrpc.Header, status bridge.Status, included uint64, median *big.Int, now time.Time) {
	if status.OneDeliveryPerBlock && head.Number > r.head.Number {
		r.failover.skip(head.Number - r.head.Number - 1)
	}
	before := r.status
	r.head, r.status, r.sendAgainAt = head, status, time.Time{}
	r.quietSince = now
	r.noteCost()
	// A reorg can shorten the chain by hundreds of blocks, and no deadline may wait for it to grow back.
	for i := range r.pending {
		r.pending[i].at.height = min(r.pending[i].at.height, r.announced)
	}
	for i := range r.failover.watched {
		r.failover.watched[i].since.height = min(r.failover.watched[i].since.height, r.announced)
	}
	queued := r.source.status.Sent().Total()
	r.arrivals, r.queued = [2]uint64{r.arrivals[1], queued - min(r.queued, queued)}, queued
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
		r.simulateNext, r.failedAt = true, head.Hash
	}
	if !r.isRunning() || !r.sender.CanPayBaseFee() || areSignaturesVoid || hasGoneBack {
		r.failover.forget()
	}
	consumed := sum(r.cursors())
	backlog := sum(r.signatures.signed()) - consumed
	if r.shortBlocks++; r.delivered >= slices.Min(r.arrivals[:]) || head.Number >= r.failover.crowdedUntil {
		r.shortBlocks = 0
	}
	r.delivered = consumed - min(before.Consumed().Total(), consumed)
	r.backlog, r.isKeepingUp = backlog, r.delivered > 0 && backlog <= r.backlog
	r.crowd.observe(head, median, median != nil && r.sender.MayHaveSet(median), r.delivered)
	r.sender.StayAbove(r.crowd.leastTip())
	r.failover.observe(r.cursors(), r.cappedLanes())
	r.reconcile(included, areSignaturesVoid, now)
}

// isRunning reports whether the inbox takes deliveries.
func (r *Relayer) isRunning() bool {
	return !r.status.Paused && (r.status.InPhase() == bridge.Open || r.status.InPhase() == bridge.Closed)
}

func (r *Relayer) cursors() counts { return forecastOf(r.status, 0).cursors }

// cappedLanes returns the lanes that the head's deliveries took about as far as the caps allowed.
func (r *Relayer) cappedLanes() (capped [protocol.Lanes]bool) {
	f, p := forecastOf(r.status, r.head.Time), planner{windows: &r.source.windows}
	for lane := range capped {
		// A coordinator cannot tell exactly how much room a block will have, so it leaves a little of the bucket unused.
		capped[lane] = f.burst[lane] < f.caps.Burst/20 || (len(p.windows[lane].entries) > 0 && !p.affords(f, lane))
	}
	return capped
}

func (r *Relayer) deliver(ctx context.Context, now time.Time) error {
	stops, err := r.stops(now)
	r.metrics.observe(r.failover.active, sum(r.signatures.signed()), sum(r.cursors()))
	if !r.isRunning() {
		return nil
	}

	p := planner{windows: &r.source.windows, limits: r.gas.apply(r.configuredLimits(), now), status: r.status, covering: stops}
	for lane := range stops {
		p.stops[lane] = slices.CompactFunc(slices.Clone(stops[lane]), func(a, b *attestation) bool { return a.count(lane) == b.count(lane) })
	}
	// The batches will run in the next block, so they are planned for the room that the caps will have then.
	f := forecastOf(r.status, r.head.Time).later(r.blockTime())
	if !r.failover.active && r.sender.CanPayBaseFee() {
		r.watchRival(ctx, p, f, now)
	}
	send := r.sendBatches
	if !r.failover.active {
		r.sendErr, send = nil, r.underbid
		r.withdraw(ctx)
	}
	if (r.failover.active || r.failover.leftToLaggard == r.head.Hash) && !now.Before(r.sendAgainAt) {
		if r.sendErr = send(ctx, r.withinFlightLimit(p), f, now); r.sendErr != nil {
			r.sendAgainAt = now.Add(retryAfter)
		} else if r.failover.active {
			r.sendErr = r.wakeLedger(ctx, p, f, now)
		}
	}
	return errors.Join(err, r.sendErr)
}

// flightLimit is max_entries_in_flight. Unless that is set, it is three blocks of steady traffic, within bounds.
func (r *Relayer) flightLimit() uint64 {
	return cmp.Or(r.options.Limits.MaxEntriesInFlight, min(max(3*slices.Min(r.arrivals[:]), LeastInFlight), mostInFlight))
}

// withinFlightLimit leaves each lane the stops within max_entries_in_flight of its cursor, and at least one.
func (r *Relayer) withinFlightLimit(p planner) planner {
	if r.status.OneDeliveryPerBlock {
		return p // One transaction is already the most that a block takes.
	}
	for lane, stops := range p.stops {
		limit := r.status.Cursors[lane].Count + r.flightLimit()
		if beyond := slices.IndexFunc(stops, func(a *attestation) bool { return a.count(lane) > limit }); beyond >= 0 {
			p.stops[lane] = stops[:max(beyond, 1)]
		}
	}
	return p
}

// watchRival tells the failover what this standby would deliver in the next block if it were active.
func (r *Relayer) watchRival(ctx context.Context, p planner, f forecast, now time.Time) {
	var deliverable counts
	for lane := range deliverable {
		alone := f
		deliverable[lane] = p.advance(&alone, lane, p.last(lane))
	}
	planned, limited := f, r.withinFlightLimit(p)
	for range maxBatchesInFlight {
		next, _, _ := r.nextBatch(limited, planned, now)
		if next == nil {
			break
		}
		if planned = planned.after(*next); r.status.OneDeliveryPerBlock {
			break
		}
	}
	r.failover.expect(f.cursors, planned.cursors, deliverable, moment{now, r.head.Number})
	// The rival is probably as far from its node as we are, and needs a round trip to read and another to send.
	slack := 2 * min(r.roundTrip(), time.Second)
	if r.isKeepingUp && r.head.Number < r.failover.crowdedUntil {
		slack += r.blockTime()
	}
	if r.failover.hasJustLost(r.head.Number) && r.blockTime() <= secondThoughts {
		slack += secondThoughts
	}
	r.failover.check(r.clock.local(r.head), now, slack)
	if r.hasNews(p) {
		r.failover.takeOver(r.head.Number)
	}
	// The rival may have stopped because the inbox refuses every batch.
	if r.failover.active {
		r.simulateNext = true
		r.abandon()
		// Just after a block, most of what the next one must carry has yet to arrive.
		traffic := slices.Min(r.arrivals[:])
		if keepsPace := r.flightLimit() >= traffic && sum(planned.cursors) >= min(sum(f.cursors)+traffic, sum(deliverable)); keepsPace {
			r.failover.judge(r.head, r.delivered, traffic)
			r.overtake(ctx, now)
		}
	}
}

// overtake prices a takeover's batches to come before those of a rival that is still delivering to the Vault. Behind
// them, they would fill the block with copies. The rival then gives way, so the premium is paid once.
// If the rival has stopped, its work has already lost a block, and must not lose the next to other traffic.
func (r *Relayer) overtake(ctx context.Context, now time.Time) {
	if r.delivered == 0 {
		r.stayAboveCrowd()
		r.crowd.doubt(now)
		r.hadOurs, r.hadRivals = false, false // They are from when it was last active.
	}
	if r.status.OneDeliveryPerBlock || r.delivered == 0 || (r.crowd.isConfirmed && r.isOutbiddingFutile()) {
		return
	}
	if r.sender.RaiseToMedian(ctx); !r.failover.wasShutOut || r.head.Number >= r.failover.crowdedUntil {
		r.sender.BumpFee()
	}
}

func (r *Relayer) sendBatches(ctx context.Context, p planner, f forecast, now time.Time) error {
	if err := r.bumpFees(ctx, p, f, now); err != nil {
		return err
	}
	if r.makeWay(p, f); r.holdsBack(p, f, now) {
		return nil
	}
	if r.status.OneDeliveryPerBlock && len(r.pending) > 0 && p.fallsShort(f, r.pending[0].batch) {
		return nil // A rival has spent the room that it counted on, so the next batch would start in the wrong place.
	}
	behind := func(b batch) {
		if f = f.after(b); r.status.OneDeliveryPerBlock {
			f = f.later(r.blockTime())
		}
	}
	for _, sent := range r.pending {
		behind(sent.batch)
	}
	for refused := uint64(unlimitedGas); r.maySend(now); {
		next, gas, err := r.nextToSend(p, f, now)
		if next == nil {
			return err
		}
		// A simulation runs at the head, where it would fail for want of the room that the next block brings.
		if atHead := forecastOf(r.status, r.head.Time); r.simulateNext && p.execute(atHead, *next).cursors == atHead.cursors {
			if slices.Max(atHead.served[:]) == r.head.Number && r.failedAt != r.head.Hash {
				r.simulateNext = false // The inbox has just taken a delivery, and refused none of ours.
			} else if next, gas, err = r.nextBatch(p, atHead, now); next == nil {
				return err
			}
		}
		data := r.encode(p, *next)
		if r.simulateNext && len(r.pending) == 0 {
			if gas, err = r.simulate(ctx, *next, data, gas, now); gas == 0 {
				r.failover.wasRefused = r.failover.wasRefused || errors.Is(err, errWouldRevert)
				return err
			}
		}
		if r.isRivalExcused(*next, refused != unlimitedGas) {
			r.failover.active = false
			return nil
		}
		switch err := r.send(ctx, *next, data, gas, now); {
		case err == nil:
			if behind(*next); len(r.pending) >= txmgr.GroupAfter && r.maySend(now) {
				if f, err = r.sendGroup(ctx, p, f, now); err != nil {
					return err
				}
			}
		case errors.Is(err, txmgr.ErrTooMuchGas) && gas < refused:
			refused = gas // A smaller batch goes at once, before a standby misses it.
		case errors.Is(err, txmgr.ErrBlocked):
			r.unblock(ctx)
			return err
		default:
			return err
		}
	}
	return nil
}

// sendGroup sends the next batches to the Vault in one round trip, and returns the forecast behind them.
func (r *Relayer) sendGroup(ctx context.Context, p planner, f forecast, now time.Time) (forecast, error) {
	var txs []pendingTx
	group := r.sender.Group()
	for ahead := f; !group.IsFull() && len(r.pending)+len(txs) < maxBatchesInFlight; {
		next, gas, _ := r.nextToSend(p, ahead, now) // The caller meets any error again.
		if next == nil {
			break
		}
		data := r.encode(p, *next)
		if group.Send(r.destination.Bridge, data, gas) != nil {
			break
		}
		txs, ahead = append(txs, pendingTx{batch: *next, data: data, gas: gas, at: moment{now, r.announced}}), ahead.after(*next)
	}
	sent, err := group.Submit(ctx)
	for i, tx := range txs[:len(sent)] {
		tx.Sent = sent[i]
		r.pending, f = append(r.pending, tx), f.after(tx.batch)
		r.options.Log.Debug("sent a batch", "tx", tx.Hash, "nonce", tx.Nonce, "entries", tx.size(), "reach", tx.reach)
	}
	if r.stranded = nil; isLost(err) {
		r.stranded = txs[len(sent):]
	}
	r.simulateNext = r.simulateNext || ethrpc.IsGasTooLow(err)
	return f, err
}

// nextToSend is nextBatch, unless a stranded batch would still do the work. One that is planned anew is often smaller,
// and would have to outbid the stranded one, for which the limits on fees may leave no room.
func (r *Relayer) nextToSend(p planner, f forecast, now time.Time) (*batch, uint64, error) {
	if r.simulateNext {
		r.stranded = nil
	}
	for _, tx := range r.stranded {
		isValid := tx.from == f.cursors
		for lane, end := range tx.ends {
			isValid = isValid && (end == nil || (!f.isStopped[lane] && slices.Contains(p.covering[lane], end)))
		}
		if isValid && !p.fallsShort(f, tx.batch) {
			if b := p.finish(f, batch{from: tx.from, ends: tx.ends, part: tx.part}); b != nil {
				return b, tx.gas, nil
			}
		}
	}
	return r.nextBatch(p, f, now)
}

// isLost reports whether a transaction failed to be sent for a reason that has nothing to do with it.
func isLost(err error) bool {
	return err != nil && !ethrpc.IsRefusal(err) && !ethrpc.IsUnderpriced(err) && !errors.Is(err, txmgr.ErrTooMuchGas)
}

// isRivalExcused reports whether a takeover that has sent nothing yet should end. Either the inbox has only now begun to
// take batches again, or the node has forced ours down to the size of the rival's.
func (r *Relayer) isRivalExcused(next batch, wasTooLarge bool) bool {
	isNoLarger := r.status.OneDeliveryPerBlock && wasTooLarge && next.size() <= r.delivered
	return r.failover.isUntried && (r.failover.wasRefused || isNoLarger)
}

// makeWay gives up the batches in flight to the Vault if they would take the room of a transfer that must open a block.
func (r *Relayer) makeWay(p planner, f forecast) {
	if r.status.OneDeliveryPerBlock || len(r.pending) == 0 || r.madeWayAt == r.head.Hash {
		return
	}
	if r.sender.IsAtMaxFee(r.pending[0].Nonce) {
		return // They would run all the same, and the simulation that follows would keep the transfer out of the next block too.
	}
	if r.arePendingInTheWay(p, f) {
		r.madeWayAt = r.head.Hash
		r.abandon()
	}
}

// holdsBack reports whether new batches must wait for the block that is due, because makeWay cannot replace them.
// One that just missed that block would open the next, and keep the large transfer out again.
// The wait starts a second early, which is less than a standby's default patience, and ends even if no block comes.
func (r *Relayer) holdsBack(p planner, f forecast, now time.Time) bool {
	if r.status.OneDeliveryPerBlock || len(r.pending) == 0 || !r.sender.IsAtMaxFee(r.pending[0].Nonce) {
		return false
	}
	overdue := now.Sub(time.Unix(int64(r.clock.local(r.head).Time), 0)) - r.blockTime()
	return overdue >= -time.Second && overdue < r.blockTime()/3 && r.arePendingInTheWay(p, f)
}

// arePendingInTheWay reports whether the batches in flight take the room of a transfer that must open a block.
func (r *Relayer) arePendingInTheWay(p planner, f forecast) bool {
	opening, behind := p.opening(f), f
	for _, sent := range r.pending {
		behind = behind.after(sent.batch)
	}
	for lane := range protocol.Lanes {
		if opening != nil && opening.ends[lane] != nil && behind.cursors[lane] == f.cursors[lane] && !p.affords(behind, lane) {
			return true
		}
	}
	return false
}

func (r *Relayer) send(ctx context.Context, b batch, data []byte, gas uint64, now time.Time) error {
	sent, err := r.sender.Send(ctx, r.destination.Bridge, data, gas)
	if !isLost(err) {
		r.stranded = slices.DeleteFunc(r.stranded, func(tx pendingTx) bool { return tx.from == b.from })
	}
	if err != nil {
		r.simulateNext = r.simulateNext || ethrpc.IsGasTooLow(err)
		return err
	}
	r.failover.isUntried = false
	if r.estimableGas != unlimitedGas {
		r.unestimated, r.estimableGas = &b.from, unlimitedGas
	}
	r.quietSince = now
	isEarly := r.status.OneDeliveryPerBlock && len(r.pending) > 0
	if isEarly && r.isFarFromNode() {
		r.farUntil = r.head.Number + farFor
	} else if isEarly { // A stranger can make batches late by filling a few blocks.
		r.farUntil = max(r.farUntil, r.head.Number+maxBlocksAhead)
	}
	r.pending = append(r.pending, pendingTx{
		batch: b, Sent: sent, data: data, gas: gas, at: moment{now, r.announced}, isEarly: isEarly, isOffer: r.isOffering(), wasRisked: r.simulateNext,
	})
	r.options.Log.Debug("sent a batch", "tx", sent.Hash, "nonce", sent.Nonce, "entries", b.size(), "reach", b.reach)
	return nil
}
