package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Options configures a Relayer.
type Options struct {
	Route               protocol.Leg
	Source, Destination ethrpc.Client
	// LedgerName, if set, gives the ledgers their own names in messages.
	LedgerName func(protocol.Side) string
	// RotateSource, if set, makes Source fail over to another of its nodes.
	RotateSource func()
	// Misled, if set, reports once that a node's answer has turned out to be false.
	Misled func() error
	// Overtaken, if set, is that method of Destination.
	Overtaken func() (ethrpc.Header, ethrpc.Mempool)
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
	rehearsal   rehearsal
	crowd       crowd
	sighting    sighting
	contest     contest
	timing      timing

	// head is the newest block of the destination that has been read, and the next five are its state.
	head      ethrpc.Header
	status    bridge.Status
	slot      slotState
	payoutGas uint64
	balance   *big.Int // the account's, which is read only for deposits
	mintRoom  protocol.Amount
	announced uint64 // the height of the destination's newest block, read or not
	// These are the last measurements of each. The smallest is used, so that a few missed slots or one slow reply change
	// nothing. Too long a block time would plan for room that the caps will not have.
	blockTimes   [8]time.Duration
	roundTrips   [8]time.Duration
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

	// triedAt is the head by which a batch last gave lane 1 or 2 the room while the other waited, whether or not it succeeded.
	triedAt counts

	blocked    [protocol.Lanes]blockage
	horizon    horizon
	horizonJob job
	backlogs   backlogs
	backlogJob job

	owed, unsigned owed
	overtaken      overtaken
	wokenAt        common.Hash // the last head at which wakeLedger asked for a block
	startedAt      time.Time   // when the first head had been read
	quietSince     time.Time   // when there was last a new head, or a transaction was sent

	destinationJob, receiptsJob, droppedJob, datingJob, lookoutJob, probeJob job
	// isSampling means that the prices in the windows may rest on samples.
	isSampling                           bool
	appraisalJobs, voidJobs, refusalJobs [protocol.Lanes]job

	nonce   *uint64     // the account's, at head; nil until it has been read
	pending []pendingTx // sent and not yet included, in nonce order
	mined   []pendingTx // included, but their receipts have not been read yet
	// stranded are the last group's batches from a lost request on. The mempool probably has those behind that one.
	stranded []pendingTx
	// hasOrphans means that the mempool may hold batches from before the cursors went back, or before a reset.
	hasOrphans bool
	// passedOver means that the head left out a pending batch, hadOurs that it had others of ours, and hadRivals that it
	// had a good part of the work from someone else.
	passedOver, hadOurs, hadRivals bool
	misses                         int // the fee bumps since a block last included a batch of ours
	leftOut                        leftOut
	feeSettledAt                   uint64      // the last block whose receipts changed the fee
	unblockedAt                    common.Hash // the last head at which unblock sent a transaction
	underbidAt                     common.Hash // the last head at which underbid has run
	vettedAt                       common.Hash // the last head at which vetPending has run
	failedAt                       common.Hash // the last head by which a batch was included that may have left work undone
	// lateBatches is how many in a row have missed the block after the one at which they were sent, or were sent early.
	// One that waited for the base fee does not count.
	lateBatches int
	// deliveredAt is the last block in which a batch succeeded. Until the block unsteadyUntil, batches go further apart.
	deliveredAt, unsteadyUntil uint64
	// Until the block lateNewsUntil, a block that is overdue is taken to have been made.
	lateNewsUntil uint64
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
	if options.LedgerName == nil {
		options.LedgerName = protocol.Side.String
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
	r.signatures.now = now
	head, err := r.destination.RPC.Head(ctx)
	if err != nil {
		return err
	}
	if r.isStepBack(head, now) {
		head = r.head
	}
	r.announced = head.Number
	r.destinationJob.step(now, r.options.Background, func() read { return r.readDestination(ctx, head, now) })
	r.probeJob.step(now, r.options.Background, func() read { return r.probeMajority(ctx, now) })
	// Entries that were read earlier can be delivered even while the source is unreachable.
	sourceErr := r.observeSource(ctx, now)
	r.receiptsJob.step(now, r.options.Background, func() read { return r.readReceipts(ctx) })
	r.droppedJob.step(now, r.options.Background, func() read { return r.findDropped(ctx, now) })
	isLooking := r.wasAway(head) && now.Sub(r.destinationJob.started) < lookFirstFor
	if err = r.destinationJob.err; err == nil && r.status.CheckpointSize != 0 && !isLooking {
		err = r.deliver(ctx, now)
	}
	return errors.Join(cmp.Or(err, r.sender.OutOfCoin()), sourceErr, r.receiptsJob.err, r.staleness(head, now), r.lackOfQuorum(now))
}

// forgetLies starts afresh after a false answer, which may have taught it any price or limit. A standby keeps its
// deadlines, since a quorum has vouched for that work. Otherwise each disagreement would give a dead rival another block.
func (r *Relayer) forgetLies() {
	if r.options.Misled == nil {
		return
	}
	if reason := r.options.Misled(); reason != nil {
		r.options.Log.Warn("the nodes disagree; reading everything again, from another if there is one", "reason", reason)
		before := *r
		r.reset(r.options, r.metrics)
		r.sender.Inherit(before.sender)
		r.hasOrphans, r.overtaken = true, before.overtaken
		if r.failover.active = r.failover.active || before.failover.active; !r.failover.active {
			r.failover.watched = before.failover.watched
		}
	}
}

func (r *Relayer) deliver(ctx context.Context, now time.Time) error {
	stops, err := r.stops(now)
	r.metrics.observe(r.failover.active, sum(r.signatures.signed()), sum(r.cursors()))
	if !r.isRunning() {
		return nil
	}

	r.timing.observe(sum(r.signatures.signed()), now)

	// The batches will run in the next block, so they are planned for the room that the caps will have then.
	p, f := planner{windows: &r.source.windows, stops: stops, limits: r.configuredLimits(), blockTime: r.blockTime()}, r.atHead().later(r.blockTime())
	if !r.failover.active && r.sender.CanPayBaseFee() {
		r.watchRival(ctx, p, f, now)
	}
	r.stepAppraisals(ctx, now)
	send := r.sendBatches
	if !r.failover.active {
		r.withdraw(ctx)
		r.sendErr, send = r.wakeLedger(ctx, p, f, now), r.underbid
	}
	if (r.failover.active || r.failover.leftToLaggard == r.head.Hash) && !now.Before(r.sendAgainAt) {
		if r.sendErr = send(ctx, r.withinFlightLimit(p), f, now); r.sendErr != nil {
			r.sendAgainAt = now.Add(retryAfter)
		} else if r.failover.active {
			r.cancelOrphans(ctx)
			r.sendErr = r.wakeLedger(ctx, p, f, now)
		}
	}
	return errors.Join(err, r.sendErr, r.checkMintRoom(p), r.claimRoom(ctx, p, f, now), r.noteBacklog(ctx, p, f, now))
}

// checkMintRoom returns an error if the token, and not a cap, keeps a signed deposit waiting.
func (r *Relayer) checkMintRoom(p planner) error {
	f := r.atHead()
	ifAllowed := f
	ifAllowed.mint = math.MaxUint64
	for lane, stops := range p.stops {
		if w := &p.windows[lane]; len(stops) > 0 && ifAllowed.affords(w, lane) && !f.affords(w, lane) {
			return fmt.Errorf("the token lets the bridge mint only %s; its issuer must unpause it or raise the bridge's allowance", r.mintRoom)
		}
	}
	return nil
}
