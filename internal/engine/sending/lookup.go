package sending

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// LookUp says which of a sender's references are used in a direction. It refuses one that is another route's and is not paid, and a text
// that is neither clean nor used, because either may have been paid. A text is also Paid if an earlier release paid it instantly or on another route.
func (c *Client) LookUp(ctx context.Context, direction protocol.Direction, from common.Address, references ...reading.Reference) (reading.Uses, error) {
	found, err := c.lookUp(ctx, direction, from, references, false)
	if err == nil && direction == protocol.Deposits {
		c.addStrayFills(ctx, from, found.Uses, 1)
	}
	return found, err
}

// LookUpOrder is LookUp for an order's reference, with all that Payment.Pays needs to know. It asks no other route, and takes any route's reference.
func (c *Client) LookUpOrder(ctx context.Context, from common.Address, order Order) (reading.Use, error) {
	found, err := c.Skipping(SkipRoute|SkipUntied).lookUp(ctx, order.Direction, from, []reading.Reference{ReferenceOf(order)}, order.IsRow)
	if err != nil {
		return reading.Use{}, err
	}
	return found.Uses[0], nil
}

func (c *Client) lookUp(ctx context.Context, direction protocol.Direction, from common.Address, references []reading.Reference, areRows bool) (reading.Uses, error) {
	if err := reading.ValidateReferences(direction, references); err != nil {
		return reading.Uses{}, err
	}
	return reading.Read(ctx, c.Reader, func(both reading.Views) (reading.Uses, error) {
		source := both[direction.Source()]
		found, err := source.LookUp(ctx, reading.ClaimsOf(from, references))
		if err == nil {
			err = errors.Join(reading.CheckClean(found), source.MarkFinal(ctx, found))
		}
		if err == nil && areRows {
			err = source.AddFillFees(ctx, found)
		}
		if err == nil && direction == protocol.Deposits {
			err = both[protocol.Brindle].AddInstant(ctx, found)
		}
		if err == nil && !c.skips.has(SkipUntied) {
			err = c.AddUntied(ctx, source, found, nil)
		}
		if err == nil && !reading.AreFinal(found) {
			err = source.Behind
		}
		if misplaced := c.checkUnpaidAreOwn(found); err == nil && misplaced != nil {
			return reading.Uses{}, reading.Refuse("%w", misplaced)
		}
		return reading.Uses{Uses: reading.UsesOf(found), AsOf: both.AsOf()}, err
	})
}

// CheckRoute refuses a reference that may not pay on the client's route.
func (c *Client) CheckRoute(reference reading.Reference) error {
	route := c.Route.Name
	if c.Route.IsFirst && !c.isNamed {
		route = ""
	}
	return transfer.CheckRoute(c.Network, route, reference.Text, reference.Numbered)
}

// checkUnpaidAreOwn keeps another route's reference from passing for one that has not been paid.
func (c *Client) checkUnpaidAreOwn(found []reading.Claim) error {
	for _, one := range found {
		if err := c.CheckRoute(one.Reference); err != nil && one.State != reading.Paid && !c.skips.has(SkipRoute) {
			return fmt.Errorf("%w. On the route %s it is %s", err, c.Route.Name, one.State)
		}
	}
	return nil
}
