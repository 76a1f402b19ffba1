package sending

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// secondLeg is what the home ledger shows of the route by which an onward transfer would go on.
type secondLeg struct {
	state reading.LedgerState
	// refusal is why nothing can go on by that route, and doubt why that is not known.
	refusal, doubt error
	isPaused       bool // and that is the refusal
}

// readSecondLegs asks no destination, so a dead one holds up no order that goes elsewhere.
func (c *Client) readSecondLegs(ctx context.Context, home *reading.View, orders []Order) map[string]secondLeg {
	legs := map[string]secondLeg{}
	for _, order := range orders {
		if _, isRead := legs[order.Onward]; !isRead && order.Onward != "" {
			legs[order.Onward] = c.readSecondLeg(ctx, home, order.Onward)
		}
	}
	return legs
}

func (c *Client) readSecondLeg(ctx context.Context, home *reading.View, name string) (leg secondLeg) {
	last, err := c.Network.Route(name)
	if err != nil {
		return secondLeg{refusal: err}
	}
	second := home.Of(c.Home(last.Name))
	var own, next bridge.Features
	var known common.Address
	leg.doubt = home.RPC.Parallel(ctx, func(ctx context.Context) (err error) {
		if own, err = home.Features(ctx); err == nil && own.Parts.Forwarder != (common.Address{}) {
			inService := home.Bridge
			inService.Forwarder = own.Parts.Forwarder // A move may replace it.
			known, err = inService.RouteTo(ctx, home.Head.Hash, last.Brindle.ChainID)
		}
		return err
	}, func(ctx context.Context) (err error) {
		if next, err = second.Features(ctx); err == nil {
			leg.state, err = second.State(ctx)
		}
		return err
	})
	switch {
	case !own.Has(bridge.OnwardTransfers):
		leg.refusal = own.Need(bridge.OnwardTransfers)
	case !next.Has(bridge.OnwardTransfers):
		leg.refusal = fmt.Errorf("on the route %s, %w", last.Name, next.Need(bridge.OnwardTransfers))
	case known != last.Ashgrove.Inbox:
		leg.refusal = fmt.Errorf("the admin has not let transfers from %s go on to %s; burn the tokens, and deposit the dollars on that route",
			c.Network.Label(c.Route.Name), c.Network.Label(last.Name))
	case next.DepositsClosed || leg.state.WindingDown:
		leg.refusal = fmt.Errorf("the route %s takes no more deposits, so the transfer could not go on", last.Name)
	case leg.state.Paused || leg.state.InPhase() != bridge.Open:
		leg.refusal, leg.isPaused = fmt.Errorf("the route %s is paused or not open yet, so the transfer could not go on", last.Name), true
	}
	return leg
}

// checkOnward refuses an onward transfer that the home ledger shows would only come back as dollars.
func (c *conditions) checkOnward(from common.Address, order Order) (Obstacle, error) {
	leg := c.secondLegs[order.Onward]
	switch {
	case leg.doubt != nil:
		return Unreadable, reading.Refuse("%w whether the transfer could go on by the route %s: %s", reading.ErrCannotTell, order.Onward, leg.doubt.Error())
	case leg.isPaused:
		return OnwardPaused, reading.Refuse("%w", leg.refusal)
	case leg.refusal != nil:
		return CannotGoOn, reading.Refuse("%w", leg.refusal)
	case !c.features.OnwardOpen:
		return CannotGoOn, reading.Refuse("the admin has not opened onward transfers on %s", c.Source.Title)
	case order.RefundTo == common.Address{} && c.funds[from].IsContract:
		return RecipientRefused, reading.Refuse("%s is a contract, so it must name an address on %s for a refund", from, c.Destination.Title)
	}
	if err := c.checkRecipient(order.RefundTo); err != nil {
		return RecipientRefused, reading.Refuse("as the refund address, %w", reading.ReasonOf(err))
	}
	if err := checkAmount(leg.state.Status, order.Amount); err != nil {
		return AmountOutOfRange, reading.Refuse("on the route %s, %w", order.Onward, reading.ReasonOf(err))
	}
	return "", nil
}

// lastLedgerPatience is how long the last ledger has to answer.
const lastLedgerPatience = 10 * time.Second

// judgeLastLedger judges some onward transfers to one ledger as the deposits that they will be. That needs the last ledger's nodes.
func (c *Client) judgeLastLedger(ctx context.Context, home *reading.View, orders []Order) (refusal, _ error) {
	if orders[0].Onward == "" {
		return nil, nil
	}
	last, err := c.On(orders[0].Onward)
	if err != nil {
		return err, nil
	}
	deposits := make([]Order, len(orders))
	for i, order := range orders {
		deposits[i] = Order{Direction: protocol.Deposits, To: order.To, Amount: order.Amount, IgnoreQueue: order.IgnoreQueue}
	}
	asking, cancel := context.WithTimeout(ctx, lastLedgerPatience)
	defer cancel()
	found, err := last.conditionsAt(asking, home.Of(last.Ledgers[protocol.Ashgrove]), nil, nil, deposits)
	if err == nil {
		err = found.Destination.Behind
	}
	if reading.HasReason(err, ethrpc.Moved) {
		return nil, err
	} else if err != nil {
		return nil, reading.Refuse("%w whether %s would take the transfer: %s", reading.ErrCannotTell, last.Ledgers[protocol.Brindle].Title, err.Error())
	}
	verdicts, err := found.verdicts(last, docket{orders: deposits, isWhole: true})
	if err = cmp.Or(err, refusalOf(deposits, verdicts)); err != nil {
		return fmt.Errorf("it could not go on to %s: %w", last.Ledgers[protocol.Brindle].Title, reading.ReasonOf(err)), nil
	}
	return nil, nil
}
