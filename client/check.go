package client

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// conditions are what the ledgers show about some orders of one direction. A quote and a payment both judge the orders by
// its refusal method, so they cannot disagree.
type conditions struct {
	*snapshot
	orders []Order
	from   common.Address // zero if the sender is not known
	funds  protocol.Amount
	// isBlocked has, for the first order to each recipient, whether the destination would refuse to pay it.
	isBlocked []bool
	queue     transfer.Queue
	// overrun is how much of a new deposit's lifetime the wait for the source's finality tag would use up.
	overrun time.Duration
}

// preflight refuses valid orders of one direction that would revert now, or that would end in a refund or a debt. It
// reads the source at the block where they were found unpaid, so that an earlier attempt's success cannot cause a refusal.
func (c *Client) preflight(ctx context.Context, source *view, from common.Address, orders ...Order) (err error) {
	var both views
	direction := orders[0].Direction
	both[direction.Source()] = source
	if both[direction.Destination()], err = c.destination(direction).lookAnyway(ctx); err != nil {
		return err
	}
	found, err := c.readConditions(ctx, both, from, orders)
	if err != nil {
		return err
	}
	if err = found.refusal(); err != nil {
		return doubted(fmt.Errorf("%w (as of %s)", err, both.asOf().Blocks(c.deployment)), both.behind())
	}
	return nil
}

// readConditions takes one round trip, unless the source has a finality tag. It reads nothing about a zero address.
func (c *Client) readConditions(ctx context.Context, both views, from common.Address, orders []Order) (*conditions, error) {
	direction := orders[0].Direction
	source, destination := both[direction.Source()], both[direction.Destination()]
	found := &conditions{orders: orders, from: from, isBlocked: make([]bool, len(orders))}
	var hourly [len(found.queue.Hourly)]*big.Int
	tasks := []ethrpc.Task{func(ctx context.Context) (err error) {
		if found.snapshot, err = c.takeSnapshot(ctx, direction, both); err == nil {
			found.overrun, err = found.tagOverrun(ctx)
		}
		return err
	}, func(ctx context.Context) (err error) {
		hourly, err = bridge.View(ctx, destination.RPC, destination.contract, destination.head.Hash, vault.PackHourlySpending(), vault.UnpackHourlySpending)
		return destination.named(err)
	}}
	if from != (common.Address{}) {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			found.funds, err = source.amount(ctx, source.Token, token.PackBalanceOf(from))
			return source.named(err)
		})
	}
	asked := map[common.Address]bool{{}: true}
	for i, order := range orders {
		if !asked[order.To] {
			asked[order.To] = true
			tasks = append(tasks, func(ctx context.Context) (err error) {
				found.isBlocked[i], err = destination.refuses(ctx, direction, order.To)
				return destination.named(err)
			})
		}
	}
	if err := both.together(ctx, tasks...); err != nil {
		return nil, err
	}
	found.queue = found.queueOf(hourly[:])
	return found, nil
}

// refuses reports whether a direction's destination would refuse to pay a recipient.
func (v *view) refuses(ctx context.Context, direction protocol.Direction, to common.Address) (bool, error) {
	if direction == protocol.Deposits {
		return v.flag(ctx, v.contract, minter.PackRefused(to))
	}
	return v.TokenFlag(ctx, v.head.Hash, token.PackIsBlacklisted(to))
}

func (s *snapshot) tagOverrun(ctx context.Context) (time.Duration, error) {
	if s.sourceRule.TagLag == 0 {
		return 0, nil
	}
	head := s.source.head
	tagged, err := s.source.RPC.HeaderByNumber(ctx, head.Number-s.sourceRule.TagLag)
	return transfer.TagOverrun(time.Duration(head.Time-min(tagged.Time, head.Time)) * time.Second), err
}

// queueOf gathers what transfer.Queue needs to predict a wait for the caps.
func (s *snapshot) queueOf(hourly []*big.Int) transfer.Queue {
	caps := s.inbox.Caps()
	q := transfer.Queue{DailyCap: caps.Daily, BurstCap: caps.Burst, Refill: caps.Refill, Now: time.Unix(int64(s.destination.head.Time), 0)}
	for lane := range protocol.Lanes {
		q.InFlight[lane], q.BurstRoom[lane] = s.status().InFlight(lane), protocol.Amount(s.inbox.Allowance.BurstRoom[lane])
	}
	for age, spent := range hourly {
		q.Hourly[age] = protocol.Amount(spent.Uint64())
	}
	return q
}

// refusal returns the first reason not to send the orders.
func (c *conditions) refusal() error {
	for _, order := range c.orders { // It is checked only now, because an unclean reference that has been paid stays paid.
		if err := transfer.CheckReference(order.Reference); err != nil {
			return refuse("%w", err)
		}
	}
	if err := c.checkOpen(); err != nil {
		return err
	}
	var total protocol.Amount
	for i, order := range c.orders {
		switch err := c.checkAmount(order.Amount); {
		case err != nil:
			return err
		case c.isBlocked[i] && order.Direction == protocol.Deposits:
			return refuse("%s refuses to credit %s, so the deposit would only be refunded", c.destination.name, order.To)
		case c.isBlocked[i]:
			return refuse("the dollar's issuer blocks %s, so the money would be owed to it and not paid", order.To)
		}
		total += order.Amount
	}
	if c.from != (common.Address{}) && c.funds < total {
		return refuse("%s has %s on %s, and needs %s", c.from, c.funds, c.source.name, total)
	}
	return c.checkQueue()
}

func (s *snapshot) checkOpen() error {
	switch {
	case s.outbox.Successor != common.Address{}:
		return refuse("the bridge is closed, and its successor on %s is %s; get that bridge's deployment file", s.source.name, s.outbox.Successor)
	case s.outbox.InPhase() == bridge.Waiting:
		return refuse("the bridge is not open yet on %s, because its predecessor has not handed over", s.source.name)
	case s.outbox.Paused || s.inbox.Paused:
		return refuse("the bridge is paused; try again once it has resumed")
	}
	return nil
}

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
func (c *conditions) checkQueue() error {
	if c.route.Direction != protocol.Deposits {
		return nil
	}
	cause := c.destination.name + "'s caps"
	if c.overrun > 0 {
		cause = "Late finality"
	}
	queue, limits := c.queue, c.outbox.Limits()
	for _, order := range c.orders {
		queue.InFlight[limits.LaneOf(order.Amount)] += order.Amount
	}
	for _, order := range c.orders {
		if wait := queue.Wait(limits.LaneOf(order.Amount), 0) + c.overrun; !order.IgnoreQueue && transfer.Outlasts(wait, order.Lifetime) {
			return refuse("%s would hold the deposit for about %s, so it would be refunded and not minted; "+
				"try again later, give it a longer lifetime, or ignore the queue", cause, wait.Round(time.Minute))
		}
	}
	return nil
}
