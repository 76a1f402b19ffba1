package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/internal/txmgr"
	"trestle.example/trestle/protocol"
)

// Options is what a Courier works with.
type Options struct {
	Route               protocol.Route
	Source, Destination chain.Ledger
	// SwitchSource, if any, has Source prefer another of its nodes.
	SwitchSource func()
	// LogsArrived, if any, lets the newest block's logs be fetched in the background, and is called when they are.
	LogsArrived func()
	Key         keys.Key
	Limits      Ledger // the destination's; its URLs are not used
	Standby     bool
	Patience    time.Duration
	Log         *slog.Logger
	Metrics     prometheus.Registerer // may be nil
}

// Courier delivers one direction. Its caller fetches pages from each signer's feed, starting at After,
// hands them to Hear, and calls Step when anything may have changed. It is not safe for concurrent use.
type Courier struct {
	options     Options
	destination chain.Bridge
	ahead       *readAhead // nil without LogsArrived
	follower    *outbox.Follower
	settlements outbox.SettlementReader
	sender      *txmgr.Sender
	metrics     *metrics

	ballot ballot
	duty   duty
	doubt  doubt

	// head and status are the destination as last seen.
	head    chain.Header
	status  chain.Status
	settled outbox.Settlement

	inFlight []flight // sent and not yet included, in nonce order
	landed   []flight // included, and not yet accounted for
	// wary means that a batch failed, so the next is tried out before gas is spent on it.
	wary bool
}

// NewCourier returns a courier that has read nothing yet.
func NewCourier(options Options) *Courier {
	destination := chain.Bridge{Ledger: options.Destination, End: options.Route.Destination}
	var ahead *readAhead
	if options.LogsArrived != nil {
		ahead = &readAhead{Ledger: options.Source, filter: chain.Bridge{End: options.Route.Source}.QueuedFilter(), arrived: options.LogsArrived}
		options.Source = ahead
	}
	return &Courier{
		ahead:       ahead,
		options:     options,
		destination: destination,
		follower:    outbox.NewFollower(chain.Bridge{Ledger: options.Source, End: options.Route.Source}),
		settlements: outbox.SettlementReader{Destination: destination},
		sender:      txmgr.New(options.Destination, destination.ChainID, options.Key, options.Limits.MaxFeeGwei),
		metrics:     newMetrics(options.Metrics, options.Route.Direction),
		ballot:      ballot{route: options.Route},
		duty:        newDuty(options.Standby, options.Patience),
	}
}

// After is what to pass as "after" when next asking a feed. Feeds are numbered by the caller.
func (c *Courier) After(feed int) uint64 { return c.ballot.after(feed, c.status.Consumed()) }

// Hear takes a feed's reply, and tells how many signatures were of use. An error says what was wrong with
// the rest, and is no reason to stop asking that feed.
func (c *Courier) Hear(feed int, page protocol.Page) (useful int, err error) {
	return c.ballot.hear(feed, page)
}

// Step catches up with both ledgers, and sends what can be sent. After an error, call it again.
func (c *Courier) Step(ctx context.Context, now time.Time) error {
	if err := c.observeDestination(ctx, now); err != nil {
		return err
	}
	sourceErr := c.observeSource(ctx)
	// What was mirrored earlier can be delivered even while the source is out of reach.
	var deliverErr error
	if mirror := c.follower.Mirror(); mirror != nil && mirror.Covers(c.floor()) {
		c.ballot.track(mirror, c.follower.Revision())
		deliverErr = errors.Join(c.deliver(ctx, mirror, now), c.questionSource(ctx, mirror, now))
	}
	return errors.Join(sourceErr, deliverErr, c.account(ctx), c.observeSettlement(ctx, c.head))
}

func (c *Courier) observeDestination(ctx context.Context, now time.Time) error {
	head, err := c.destination.Ledger.Head(ctx)
	if err != nil || head.Hash == c.head.Hash {
		return err
	}
	status, err := c.destination.Status(ctx, head.Hash)
	if err != nil {
		return err
	}
	// Each round trip before a send can cost the Minter's next block. The last block's settlement only makes
	// the mirror keep a little more, so this one's can wait until the end of the step.
	if head.Parent != c.head.Hash {
		if err := c.observeSettlement(ctx, head); err != nil {
			return err
		}
	}
	included, err := c.sender.Observe(ctx, head)
	if err != nil {
		return err
	}

	c.head, c.status = head, status
	c.ballot.govern(status.Epoch, status.Signers, int(status.Threshold))
	c.duty.observe(c.cursors())
	c.review(ctx, included, now)
	return nil
}

func (c *Courier) observeSettlement(ctx context.Context, head chain.Header) error {
	settled, err := c.settlements.Read(ctx, head)
	if err == nil {
		c.settled = settled
	}
	return err
}

func (c *Courier) observeSource(ctx context.Context) error {
	head, err := c.options.Source.Head(ctx)
	if err != nil {
		return err
	}
	if c.ahead != nil && c.follower.Foresees(head) && !c.ahead.has(ctx, head.Hash) {
		return nil // Nothing in that block is final yet.
	}
	return c.follower.Sync(ctx, head, c.floor())
}

// floor is where the cursors could be after any reorg. Just after a repair, the newer ones are the lower.
func (c *Courier) floor() protocol.Checkpoint {
	floor := c.settled.Consumed
	for lane, cursor := range c.status.Consumed() {
		if cursor.Count < floor[lane].Count {
			floor[lane] = cursor
		}
	}
	return floor
}

func (c *Courier) cursors() counts { return forecastOf(c.status).least }

func (c *Courier) deliver(ctx context.Context, mirror *outbox.Mirror, now time.Time) error {
	consumed := c.status.Consumed()
	planner := planner{mirror, c.ballot.attested(consumed), limitsOf(c.options.Limits, uint64(c.status.Threshold))}
	c.metrics.observe(c.duty.active, mirror.At(mirror.Height()), consumed, planner.attested)
	if c.status.Paused {
		c.duty.watched = nil
		return nil
	}
	if lane, parted := mirror.Conflicts(consumed); parted {
		return fmt.Errorf("lane %d's cursor is not on the source's history; if that lasts, the bridge needs a repair", lane)
	}

	future := forecastOf(c.status)
	for _, sent := range c.inFlight {
		if _, gone := mirror.Conflicts(sent.goal.checkpoint); gone || !sent.goal.checkpoint.Within(mirror.Tip()) {
			return nil // The source no longer shows what is in flight. Let the destination settle that first.
		}
		future = planner.apply(future, &sent.batch)
	}
	for c.hasRoomInFlight() {
		next, err := planner.next(future)
		if next == nil || !c.duty.shouldSend(next, c.head, now) {
			return err
		}
		if err := c.send(ctx, mirror, *next, now); err != nil {
			return err
		}
		future = planner.apply(future, next)
	}
	return nil
}

func (c *Courier) send(ctx context.Context, mirror *outbox.Mirror, b batch, now time.Time) error {
	data, gas := b.calldata(mirror), gasFor(c.options.Limits, uint64(c.status.Threshold), b)
	if c.wary && len(c.inFlight) == 0 {
		call := ethereum.CallMsg{From: c.sender.Address(), To: &c.destination.Bridge, Data: data, Gas: gas}
		_, err := c.destination.Ledger.Call(ctx, call, c.head.Hash)
		if refusal := chain.Explain(err); isLasting(refusal) {
			return fmt.Errorf("the inbox would refuse the next batch: %w", refusal)
		}
		c.wary = false
	}

	sent, err := c.sender.Send(ctx, c.destination.Bridge, data, gas)
	if err != nil {
		return err
	}
	c.inFlight = append(c.inFlight, flight{batch: b, Sent: sent, at: moment{now, c.head.Number}})
	c.options.Log.Debug("sent a batch", "tx", sent.Hash, "nonce", sent.Nonce, "entries", b.size(), "goal", b.goal.checkpoint)
	return nil
}
