package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// conditions are what the ledgers show about some orders of one direction.
type conditions struct {
	*following.Snapshot
	views   reading.Views
	network protocol.Network
	// features are the source's. They are read only for deposits, and for burns that need one.
	features bridge.Features
	// secondLegs has the route that each onward transfer names.
	secondLegs map[string]secondLeg
	// refusedCollectors has those who would collect a burn's fee, and whom the token refuses.
	refusedCollectors map[common.Address]bool
	funds             map[common.Address]reading.Funds // of the senders that are known
	// lastOfAshgrove names that ledger's contracts to an instant payment, which has no view of it. It may be nil.
	lastOfAshgrove *bridge.Status
	// isBlocked has the recipients whom the destination would refuse to pay.
	isBlocked map[common.Address]bool
	// deadEnds has the recipients that either ledger shows nobody can spend from, such as the contracts of other bridges.
	deadEnds map[common.Address]bool
	// isGateway means that the one sender has sent linked batches on Brindle, as instant payments are. It is read only for deposits that may have texts.
	isGateway bool
	// rowPayers has who has paid each order's row, once judge has read that.
	rowPayers []RowPayer
	// answers are the destination's, to the caller's own questions.
	answers [][]byte
	queue   transfer.Queue
	// overrun is how much of a new deposit's lifetime the wait for the source's finality tag would use up.
	overrun time.Duration
	tagLag  uint64 // in blocks
}

// conditionsAt is readConditions. A nil destination means that ledger's newest block.
func (c *Client) conditionsAt(ctx context.Context, source, destination *reading.View, senders []common.Address, orders []Order, more ...bridge.Question) (_ *conditions, err error) {
	var both reading.Views
	direction := orders[0].Direction
	if destination == nil {
		if destination, err = c.Destination(direction).LookAnyway(ctx); err != nil {
			return nil, err
		}
	}
	both[direction.Source()], both[direction.Destination()] = source, destination
	return c.readConditions(ctx, both, senders, orders, more...)
}

// readConditions takes one round trip, or two for a deposit with a text, or if the source has a finality tag. It also asks the destination any more questions.
func (c *Client) readConditions(ctx context.Context, both reading.Views, senders []common.Address, orders []Order, more ...bridge.Question) (*conditions, error) {
	direction := orders[0].Direction
	source, destination := both[direction.Source()], both[direction.Destination()]
	found := &conditions{views: both, network: c.Network, funds: map[common.Address]reading.Funds{}}
	var hourly []byte
	err := both.Together(ctx, func(ctx context.Context) (err error) {
		if found.Snapshot, err = c.TakeSnapshot(ctx, direction, both); err == nil {
			err = source.Named(found.readTag(ctx))
		}
		return err
	}, func(ctx context.Context) (err error) {
		hourly, err = readWelcome(ctx, destination, found, senders, orders, more)
		return err
	}, func(ctx context.Context) (err error) {
		found.deadEnds, err = readDeadEnds(ctx, both, orders)
		return err
	}, func(ctx context.Context) (err error) {
		if direction == protocol.Deposits || slices.ContainsFunc(orders, func(o Order) bool { return o.feature() != "" }) {
			found.features, err = source.Features(ctx)
		}
		return err
	}, func(ctx context.Context) (err error) {
		if direction == protocol.Payouts && source != destination {
			found.secondLegs = c.readSecondLegs(ctx, destination, orders)
			found.refusedCollectors, err = readCollectors(ctx, source, orders)
		}
		return err
	}, func(ctx context.Context) (err error) {
		if len(senders) == 1 {
			found.funds[senders[0]], err = source.FundsOf(ctx, senders[0])
		} else if len(senders) > 1 {
			found.funds, err = source.ReadFunds(ctx, senders)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	found.queue, found.lastOfAshgrove = found.QueueOf(ctx, hourly), c.Ledgers[protocol.Ashgrove].LastStatus.Load()
	return found, nil
}

// readWelcome reads what a destination has spent in each hour, and sets isBlocked, isGateway and answers.
func readWelcome(ctx context.Context, v *reading.View, found *conditions, senders []common.Address, orders []Order, more []bridge.Question) (hourly []byte, _ error) {
	questions := []bridge.Question{{To: v.Inbox, Input: bridge.Inbox.PackHourlySpending(), Size: len(transfer.Queue{}.Hourly) * common.HashLength}}
	asked := map[common.Address]int{}
	for _, order := range orders {
		for _, to := range order.accounts() {
			if asked[to] == 0 {
				asked[to], questions = len(questions), append(questions, aboutRefusal(v, to))
			}
		}
	}
	needsLink := v.Side == protocol.Brindle && len(senders) == 1 && slices.ContainsFunc(orders, func(o Order) bool { return o.Direction == protocol.Deposits && !ReferenceOf(o).IsNumbered() })
	if needsLink {
		state, err := v.State(ctx)
		if err != nil {
			return nil, err
		}
		questions = append(questions, bridge.Word(state.Contracts.References, bridge.References.PackLastLink(senders[0])))
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.Head.Hash, append(questions, more...)...)
	if err != nil {
		return nil, v.Named(err)
	}
	answers, found.answers = answers[:len(questions)], answers[len(questions):]
	found.isBlocked, found.isGateway = make(map[common.Address]bool, len(asked)), needsLink && reading.AmountOf(answers[len(answers)-1]) != 0
	for to, i := range asked {
		found.isBlocked[to] = reading.AmountOf(answers[i]) != 0
	}
	return answers[0], nil
}

func (c *conditions) readTag(ctx context.Context) error {
	tag, head := c.Outbox.Tag(), c.Source.Head
	if tag == protocol.NoTag {
		return nil
	}
	tagged, err := c.Source.Unpinned.HeaderByTag(ctx, tag.String())
	if err != nil {
		return fmt.Errorf("read the %s block, which the bridge waits for: %w", tag, err)
	}
	c.tagLag = head.Number - min(tagged.Number, head.Number)
	c.overrun = transfer.TagOverrun(time.Duration(head.Time-min(tagged.Time, head.Time)) * time.Second)
	return nil
}

// errUnreadQueue takes the place of an answer that rests on a lane which the nodes did not show.
var errUnreadQueue = fmt.Errorf("%w how long the caps would hold the transfer, because the nodes do not show the logs of those ahead of it; "+
	"try again, or list other nodes", reading.ErrCannotTell)

// dated makes a refusal of a reason, with the blocks that it rests on.
func (c *conditions) dated(err error) error {
	if err != nil {
		return reading.Doubted(reading.Refuse("%w (as of %s)", reading.ReasonOf(err), c.views.AsOf().Blocks(c.Deployment)), c.views.Behind())
	}
	return nil
}

// checkOrder makes the checks that are about one order alone. Its Obstacle counts only with an error.
func (c *conditions) checkOrder(from common.Address, order Order) (Obstacle, error) {
	if feature := order.feature(); feature != "" && !c.features.Has(feature) {
		return Unsupported, reading.Refuse("%w", c.features.Need(feature))
	}
	if err := cmp.Or(c.checkPayee(order), c.checkCollector(order.FeeTo)); err != nil {
		return RecipientRefused, err
	}
	if err := checkAmount(c.Outbox, order.Amount); err != nil || order.Onward == "" {
		return AmountOutOfRange, err
	}
	return c.checkOnward(from, order)
}

// ErrRetired comes with the refusal of a deposit on a route that takes no more.
var ErrRetired = errors.New("is retired: it takes no more deposits, and its tokens can still be burned")

func (c *conditions) checkRetired() error {
	if c.features.DepositsClosed && !c.IsWindingDown() {
		return reading.Refuse("the route %s %w", c.Source.Route, ErrRetired)
	}
	return nil
}

func (c *conditions) checkSender(from common.Address) error {
	if c.funds[from].IsBlacklisted {
		return reading.Refuse("the token's issuer has blacklisted %s, so its tokens cannot move", from)
	}
	return nil
}

func checkOpen(s *following.Snapshot) error {
	switch {
	case s.Route.Direction == protocol.Deposits && s.IsWindingDown():
		return reading.Refuse("the bridge is winding down, and takes no more deposits")
	case s.Outbox.InPhase() == bridge.Waiting:
		return reading.Refuse("the bridge is not open yet on %s, because its predecessor has not handed over", s.Source.Title)
	case s.Outbox.Paused || s.Inbox.Paused:
		return reading.Refuse("the bridge is paused; try again once it has resumed")
	case s.Route.Direction == protocol.Payouts && s.MintStop != "":
		return reading.Refuse("%s", s.MintStop.Explain(s.Source.Title))
	}
	return nil
}

func minimumOf(s bridge.Status) protocol.Amount { return protocol.Amount(s.Terms.Minimum.Uint64()) }

func checkAmount(s bridge.Status, amount protocol.Amount) error {
	switch largest := s.Limits().Max(); {
	case amount > largest:
		return reading.Refuse("%s is more than the largest transfer, %s; send it in parts", amount, largest)
	case amount < minimumOf(s):
		return reading.Refuse("%s is less than the smallest transfer, %s", amount, minimumOf(s))
	}
	return nil
}

// checkQueue refuses deposits that would lock money only to be refunded. A burn has no deadline, and is paid in the end.
func (c *conditions) checkQueue(orders []Order) error {
	if c.Route.Direction != protocol.Deposits {
		return nil
	}
	cause := c.Destination.Title + "'s caps"
	if c.overrun > 0 {
		cause = "Late finality"
	}
	queue, limits := c.queue, c.Outbox.Limits()
	for _, order := range orders {
		queue.InFlight[limits.LaneOf(min(order.Amount, limits.Max()))] += order.Amount
	}
	var waits, leastWaits [protocol.Lanes]time.Duration
	for lane := range waits {
		waits[lane], leastWaits[lane] = queue.Wait(lane, 0)+c.overrun, queue.AtBest().Wait(lane, 0)+c.overrun
	}
	for _, order := range orders {
		if err := c.checkMintRoom(queue.Total()); err != nil && !order.IgnoreQueue {
			return err
		}
		switch lane := limits.LaneOf(min(order.Amount, limits.Max())); {
		case order.IgnoreQueue:
		case transfer.Outlasts(leastWaits[lane], order.Lifetime):
			claim := "%s would hold the deposit for about %s, so it would be refunded and not minted; "
			if !transfer.Outlasts(queue.WithLuck().Wait(lane, 0)+c.overrun, order.Lifetime) {
				claim = "cannot tell whether the deposit fits until the transfers in flight are delivered: %s could hold it for about %s, and it would then be refunded; "
			}
			return reading.Refuse(claim+"try again later, give it a longer lifetime of up to 26 hours, or ignore the queue", cause, leastWaits[lane].Round(time.Minute))
		case transfer.Outlasts(waits[lane], order.Lifetime):
			return reading.Refuse("%w", errUnreadQueue)
		}
	}
	return nil
}

// checkMintRoom takes the value of all the deposits that would be in flight. Nothing says when an issuer will make room for them.
func (c *conditions) checkMintRoom(needed protocol.Amount) error {
	const advice = "the deposit would wait, and might be refunded, so try again later or ignore the queue"
	switch room := reading.AmountOf(c.Books.MintRoom.Bytes()); {
	case c.MintStop != "":
		return reading.Refuse("%s; %s", c.MintStop.Explain(c.Destination.Title), advice)
	case needed > room:
		return reading.Refuse("the token's issuer lets the bridge mint only %s more, and %s would be in flight; %s", room, needed, advice)
	}
	return nil
}

// takeRoom counts a transfer that is in no block yet as in flight.
func (c *conditions) takeRoom(amount protocol.Amount) {
	limits := c.Outbox.Limits()
	c.queue.InFlight[limits.LaneOf(min(amount, limits.Max()))] += amount
}
