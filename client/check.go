package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// conditions are what the ledgers show about some orders of one direction. A quote and a payment both judge the orders by
// its refusal method, so they cannot disagree.
type conditions struct {
	*snapshot
	views views
	funds map[common.Address]funds // of the senders that are known
	// lastOfAshgrove names that ledger's contracts to an instant payment, which has no view of it. It may be nil.
	lastOfAshgrove *bridge.Status
	// isBlocked has the recipients whom the destination would refuse to pay.
	isBlocked map[common.Address]bool
	// deadEnds has the recipients that either ledger shows nobody can spend from, such as the contracts of other bridges.
	deadEnds map[common.Address]bool
	// isGateway means that the one sender has sent linked batches on Brindle, as instant payments are. It is read only for deposits with texts.
	isGateway bool
	queue     transfer.Queue
	// overrun is how much of a new deposit's lifetime the wait for the source's finality tag would use up.
	overrun time.Duration
	tagLag  uint64 // in blocks
}

// preflight refuses valid orders of one direction that would revert now, or that would end in a refund or a debt. It
// reads the source at the block where they were found unpaid, so that an earlier attempt's success cannot cause a refusal.
func (c *Client) preflight(ctx context.Context, source *view, p *payment) error {
	from, orders := p.from, p.orders
	found, err := c.conditionsAt(ctx, source, []common.Address{from}, orders)
	if err == nil && found.isGateway {
		err = found.destination.checkNotPaidInstantly(ctx, from, orders)
	}
	if err == nil {
		err = found.judge(from, orders...)
	}
	if err == nil && !p.isSigned {
		err = found.checkNotLost(ctx, from, orders)
	}
	if err == nil && len(orders) == 1 && c.config.Quoted != nil {
		c.config.Quoted(found.quote(from, orders[0]))
	}
	return err
}

// conditionsAt is readConditions with the destination's newest block.
func (c *Client) conditionsAt(ctx context.Context, source *view, senders []common.Address, orders []Order) (_ *conditions, err error) {
	var both views
	direction := orders[0].Direction
	both[direction.Source()] = source
	if both[direction.Destination()], err = c.destination(direction).lookAnyway(ctx); err != nil {
		return nil, err
	}
	return c.readConditions(ctx, both, senders, orders)
}

// readConditions takes one round trip, or two for a deposit with a text, or if the source has a finality tag.
func (c *Client) readConditions(ctx context.Context, both views, senders []common.Address, orders []Order) (*conditions, error) {
	direction := orders[0].Direction
	source, destination := both[direction.Source()], both[direction.Destination()]
	found := &conditions{views: both, funds: map[common.Address]funds{}}
	var hourly []byte
	err := both.together(ctx, func(ctx context.Context) (err error) {
		if found.snapshot, err = c.takeSnapshot(ctx, direction, both); err == nil {
			err = source.named(found.readTag(ctx))
		}
		return err
	}, func(ctx context.Context) (err error) {
		hourly, err = destination.readWelcome(ctx, found, senders, orders)
		return err
	}, func(ctx context.Context) (err error) {
		found.deadEnds, err = both.readDeadEnds(ctx, orders)
		return err
	}, func(ctx context.Context) (err error) {
		if len(senders) == 1 {
			found.funds[senders[0]], err = source.fundsOf(ctx, senders[0])
		} else if len(senders) > 1 {
			found.funds, err = source.readFunds(ctx, senders)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	found.queue, found.lastOfAshgrove = found.queueOf(ctx, hourly), c.ashgrove.lastStatus.Load()
	return found, nil
}

// readWelcome reads what a destination has spent in each hour, and sets isBlocked and isGateway.
func (v *view) readWelcome(ctx context.Context, found *conditions, senders []common.Address, orders []Order) (hourly []byte, _ error) {
	questions := []bridge.Question{{To: v.Inbox, Input: bridge.Inbox.PackHourlySpending(), Size: len(transfer.Queue{}.Hourly) * common.HashLength}}
	asked := map[common.Address]int{}
	for _, order := range orders {
		if asked[order.To] != 0 || order.To == (common.Address{}) {
			continue
		}
		if asked[order.To] = len(questions); v.side == protocol.Brindle {
			questions = append(questions, bridge.Word(v.Custodian, bridge.Mint.PackRefused(order.To)))
		} else {
			questions = append(questions, bridge.Word(v.Token, token.PackIsBlacklisted(order.To))) // Not every token has it.
		}
	}
	needsLink := v.side == protocol.Brindle && len(senders) == 1 && slices.ContainsFunc(orders, func(o Order) bool { return o.Direction == protocol.Deposits && o.Reference != "" })
	if needsLink {
		state, err := v.state(ctx)
		if err != nil {
			return nil, err
		}
		questions = append(questions, bridge.Word(state.Contracts.References, references.PackLastLink(senders[0])))
	}
	answers, err := bridge.Bundle(ctx, v.RPC, v.head.Hash, questions...)
	if err != nil {
		return nil, v.named(err)
	}
	found.isBlocked, found.isGateway = make(map[common.Address]bool, len(asked)), needsLink && amountOf(answers[len(answers)-1]) != 0
	for to, i := range asked {
		found.isBlocked[to] = amountOf(answers[i]) != 0
	}
	return answers[0], nil
}

func (c *conditions) readTag(ctx context.Context) error {
	tag, head := c.outbox.Tag(), c.source.head
	if tag == protocol.NoTag {
		return nil
	}
	tagged, err := c.source.unpinned.HeaderByTag(ctx, tag.String())
	if err != nil {
		return fmt.Errorf("read the %s block, which the bridge waits for: %w", tag, err)
	}
	c.tagLag = head.Number - min(tagged.Number, head.Number)
	c.overrun = transfer.TagOverrun(time.Duration(head.Time-min(tagged.Time, head.Time)) * time.Second)
	return nil
}

// queueOf gathers what transfer.Queue needs to predict a wait for the caps.
func (s *snapshot) queueOf(ctx context.Context, hourly []byte) transfer.Queue {
	caps := s.inbox.Caps()
	q := transfer.Queue{DailyCap: caps.Daily, BurstCap: caps.Burst, Refill: caps.Refill, Now: time.Unix(int64(s.destination.head.Time), 0)}
	q.DailyRoom, q.Limits = s.inbox.Allowance.DailyRoom[:], s.inbox.Limits()
	for lane := range protocol.Lanes {
		q.InFlight[lane], q.BurstRoom[lane] = s.status().InFlight(lane), protocol.Amount(s.inbox.Allowance.BurstRoom[lane])
	}
	q.Sent = q.InFlight
	for lane, sent := range s.outbox.Outbox {
		count := sent.Count - min(sent.Count, s.inbox.Cursors[lane].Count)
		q.First[lane] = transfer.LeastFirst(s.outbox.Limits(), lane, count, q.InFlight[lane])
		if s.source != s.destination { // An instant payment meets no caps.
			// A failure marks the lane as unread, which matters only to the answers that rest on it.
			_ = q.ReadAhead(lane, count, func(n uint64) (protocol.Amount, error) { return s.valueOfNext(ctx, lane, n) })
		}
	}
	for age := range len(hourly) / common.HashLength {
		q.Hourly[age] = amountOf(hourly[age*common.HashLength:][:common.HashLength])
	}
	return q
}

// valueOfNext returns the value of a lane's first n transfers in flight. The cursor's value has the void ones already, even those behind.
func (s *snapshot) valueOfNext(ctx context.Context, lane int, n uint64) (protocol.Amount, error) {
	cursor := s.inbox.Cursors[lane]
	sent, err := s.sentThrough(ctx, lane, cursor.Count+n)
	if err != nil {
		return 0, err
	}
	behind, err := s.voidValueAfter(ctx, lane, cursor.Count+n)
	value := new(big.Int).Add(sent.Value, new(big.Int).SetUint64(uint64(behind)))
	if err != nil || value.Cmp(cursor.Value) < 0 {
		return 0, err
	}
	return amountOf(value.Sub(value, cursor.Value).Bytes()), nil
}

// errUnreadQueue takes the place of an answer that rests on a lane which the nodes did not show.
var errUnreadQueue = fmt.Errorf("%w how long the caps would hold the transfer, because the nodes do not show the logs of those ahead of it; "+
	"try again, or list other nodes", ErrCannotTell)

// judge is refusal, with the blocks that it rests on.
func (c *conditions) judge(from common.Address, orders ...Order) error {
	return c.dated(c.refusal(from, orders))
}

func (c *conditions) dated(err error) error {
	if err != nil {
		return doubted(refuse("%w (as of %s)", reasonOf(err), c.views.asOf().Blocks(c.deployment)), c.views.behind())
	}
	return nil
}

// refusal returns the first reason not to send some orders together. The sender may be unknown.
func (c *conditions) refusal(from common.Address, orders []Order) error {
	for i, order := range orders { // It is checked only now, because an unclean reference that has been paid stays paid.
		if err := transfer.CheckReference(order.Reference); err != nil {
			return blame(orders, i, refuse("%w", err))
		}
	}
	if err := cmp.Or(c.checkOpen(), c.checkSender(from)); err != nil {
		return err
	}
	var total protocol.Amount
	for i, order := range orders {
		if err := cmp.Or(c.checkAmount(order.Amount), c.checkRecipient(order.To)); err != nil {
			return blame(orders, i, err)
		}
		total += order.Amount
	}
	if held, isKnown := c.funds[from]; isKnown && held.balance < total {
		return refuse("%s has %s on %s, and needs %s", from, held.balance, c.source.name, total)
	}
	return c.checkQueue(orders)
}

func (c *conditions) checkSender(from common.Address) error {
	if c.funds[from].isBlacklisted {
		return refuse("the token's issuer has blacklisted %s, so its tokens cannot move", from)
	}
	return nil
}

func (s *snapshot) checkOpen() error {
	switch {
	case s.route.Direction == protocol.Deposits && s.isWindingDown():
		return refuse("the bridge is winding down, and takes no more deposits")
	case s.outbox.InPhase() == bridge.Waiting:
		return refuse("the bridge is not open yet on %s, because its predecessor has not handed over", s.source.name)
	case s.outbox.Paused || s.inbox.Paused:
		return refuse("the bridge is paused; try again once it has resumed")
	case s.route.Direction == protocol.Payouts && s.mintStop != "":
		return refuse("%s", s.mintStop.Explain(s.source.name))
	}
	return nil
}

func (s *snapshot) isWindingDown() bool { return s.outbox.WindingDown || s.inbox.WindingDown }

func (s *snapshot) minimum() protocol.Amount { return protocol.Amount(s.outbox.Terms.Minimum.Uint64()) }

func (s *snapshot) checkAmount(amount protocol.Amount) error {
	switch largest := s.outbox.Limits().Max(); {
	case amount > largest:
		return refuse("%s is more than the largest transfer, %s; send it in parts", amount, largest)
	case amount < s.minimum():
		return refuse("%s is less than the smallest transfer, %s", amount, s.minimum())
	}
	return nil
}

// checkQueue refuses deposits that would lock money only to be refunded. A burn has no deadline, and is paid in the end.
func (c *conditions) checkQueue(orders []Order) error {
	if c.route.Direction != protocol.Deposits {
		return nil
	}
	cause := c.destination.name + "'s caps"
	if c.overrun > 0 {
		cause = "Late finality"
	}
	queue, limits := c.queue, c.outbox.Limits()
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
			return refuse(claim+"try again later, give it a longer lifetime of up to 26 hours, or ignore the queue", cause, leastWaits[lane].Round(time.Minute))
		case transfer.Outlasts(waits[lane], order.Lifetime):
			return refuse("%w", errUnreadQueue)
		}
	}
	return nil
}

// checkMintRoom takes the value of all the deposits that would be in flight. Nothing says when an issuer will make room for them.
func (c *conditions) checkMintRoom(needed protocol.Amount) error {
	const advice = "the deposit would wait, and might be refunded, so try again later or ignore the queue"
	switch room := amountOf(c.books.MintRoom.Bytes()); {
	case c.mintStop != "":
		return refuse("%s; %s", c.mintStop.Explain(c.destination.name), advice)
	case needed > room:
		return refuse("the token's issuer lets the bridge mint only %s more, and %s would be in flight; %s", room, needed, advice)
	}
	return nil
}
