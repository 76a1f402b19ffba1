package sending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// sharedTexts returns the claims of a payment whose texts another route may have paid.
func (c *Client) sharedTexts(p *payment) (texts []reading.Claim) {
	for _, order := range p.orders {
		if order.Reference != "" && !order.ThisRouteOnly && !p.isSigned && len(c.Network) > 1 {
			texts = append(texts, reading.ClaimOf(p.from, ReferenceOf(order)))
		}
	}
	return texts
}

// checkNotPaidElsewhere refuses a payment if another route has paid one of its texts.
func (c *Client) checkNotPaidElsewhere(ctx context.Context, source *reading.View, p *payment) error {
	texts := c.sharedTexts(p)
	if err := c.AddElsewhere(ctx, source, texts); errors.Is(err, reading.ErrOtherRoute) && source.Side == protocol.Brindle {
		return reading.Refuse("%w. If it was never sent on another route, say so with --this-route-only (ThisRouteOnly in Go)", err)
	} else if err != nil {
		return err
	}
	return refuseOtherPayments(slices.DeleteFunc(texts, func(one reading.Claim) bool { return one.Payment == nil }), source.Behind)
}

// refuseOtherPayments returns the error for some references that have paid otherwise than ordered, if there are any.
func refuseOtherPayments(paid []reading.Claim, doubt error) error {
	for i := range paid {
		paid[i].Conflict = true
	}
	switch cause := (&reading.UsedError{Uses: reading.UsesOf(paid)}); {
	case len(paid) == 0:
		return nil
	case !reading.AreFinal(paid):
		return fmt.Errorf("%w, %w", cause, reading.ErrNotFinal)
	default:
		return reading.Doubted(reading.Refuse("%w", cause), doubt)
	}
}

// heldText is a sender's text in one direction, on any route.
type heldText struct {
	reading.OwnRef
	direction protocol.Direction
}

// heldTexts are those that calls of one network are sending. No ledger shows them yet.
type heldTexts struct {
	mu     sync.Mutex
	routes map[heldText][]string // once for each call
}

// hold refuses a payment if a concurrent call is sending one of its texts on another route. Call release once the payment has ended.
func (c *Client) hold(p *payment) (release func(), _ error) {
	h, texts, direction := &c.shared.texts, c.sharedTexts(p), p.orders[0].Direction
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, text := range texts {
		if routes := h.routes[heldText{text.OwnRef, direction}]; len(routes) > 0 && routes[0] != c.Route.Name {
			return nil, reading.Refuse("another call is sending %s on the route %s", text.Reference, routes[0])
		}
	}
	if h.routes == nil {
		h.routes = map[heldText][]string{}
	}
	for _, text := range texts {
		key := heldText{text.OwnRef, direction}
		h.routes[key] = append(h.routes[key], c.Route.Name)
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, text := range texts {
			key := heldText{text.OwnRef, direction}
			if h.routes[key] = h.routes[key][1:]; len(h.routes[key]) == 0 {
				delete(h.routes, key)
			}
		}
	}, nil
}

// stepBehindEarlier returns an empty transaction while the key has others pending that an earlier run has left. One of those may be this
// deposit on another route. The empty one is in a block only after them, and the look at the other routes then sees what they paid.
func (c *Client) stepBehindEarlier(ctx context.Context, at *reading.View, key reading.Key, p *payment) (next step, _ error) {
	if at.Side != protocol.Ashgrove || len(c.sharedTexts(p)) == 0 {
		return next, nil
	}
	payer, leave := c.sharedPayer(at.Ledger, key)
	defer leave()
	var earlier, included uint64
	err := at.RPC.Parallel(ctx, func(ctx context.Context) (err error) {
		earlier, err = payer.firstNonce.Get(ctx, struct{}{}, func() (uint64, error) { return payer.PendingNonce(ctx, key.Address()) })
		return err
	}, func(ctx context.Context) (err error) {
		included, err = at.RPC.Nonce(ctx, key.Address(), at.Head.Hash)
		return err
	})
	// SECURITY: one is enough. A node that names a huge nonce could otherwise have the key spend all its coin on them.
	if err == nil && included < earlier && (p.afterEmpty == 0 || included < p.afterEmpty) {
		next = step{Call: Call{To: key.Address()}, isEmpty: true, signed: func(nonce uint64) { p.afterEmpty = nonce + 1 }}
	}
	return next, err
}
