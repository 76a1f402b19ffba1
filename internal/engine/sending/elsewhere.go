package sending

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// sharedTexts returns the claims of a payment whose texts another route may have paid.
func (c *Client) sharedTexts(p *payment) (texts []reading.Claim) {
	for _, order := range p.orders {
		if order.Reference != "" && !order.ThisRouteOnly && len(c.Network) > 1 {
			texts = append(texts, reading.ClaimOf(p.from, ReferenceOf(order)))
		}
	}
	return texts
}

// checkNotPaidElsewhere refuses a payment if another route has paid one of its texts.
func (c *Client) checkNotPaidElsewhere(ctx context.Context, source *reading.View, p *payment) error {
	texts := c.sharedTexts(p)
	err := c.AddElsewhere(ctx, source, texts)
	var rows []error
	if err == nil {
		rows, err = c.rowsPaidElsewhere(ctx, source, p.orders)
	}
	if errors.Is(err, reading.ErrOtherRoute) && source.Side == protocol.Brindle {
		return reading.Refuse("%w. If it was never sent on another route, say so with --this-route-only (ThisRouteOnly in Go)", err)
	} else if err != nil {
		return err
	}
	err = refuseOtherPayments(slices.DeleteFunc(texts, func(one reading.Claim) bool { return one.Payment == nil }), source.Behind)
	if i := slices.IndexFunc(rows, func(paid error) bool { return paid != nil }); err == nil && i >= 0 {
		return blame(p.orders, i, refuseAt(source, "%w", rows[i]))
	}
	return err
}

// rowsPaidElsewhere returns a reason for each order whose row some account has paid on another route.
func (c *Client) rowsPaidElsewhere(ctx context.Context, source *reading.View, orders []Order) ([]error, error) {
	reasons := make([]error, len(orders))
	if !slices.ContainsFunc(orders, func(o Order) bool { return o.IsRow && !o.ThisRouteOnly }) {
		return reasons, nil
	}
	found, err := reading.AskOtherRoutes(ctx, c.Reader, source, func(ctx context.Context, v *reading.View) ([]RowPayer, error) {
		return readRows(ctx, v, v.Rows, orders, func(i int) common.Hash { return orders[i].Ref() })
	})
	for route, payers := range found {
		for i, payer := range payers {
			if payer != (RowPayer{}) {
				reasons[i] = fmt.Errorf("%s has paid this row on the route %s, in block %d; if this is another payment, give it a new reference",
					payer.Account, c.OtherRoutes(source.Side)[route], payer.Block)
			}
		}
	}
	return reasons, err
}

// refusePaidElsewhere gives each of some signed orders the refusal that Submit would have for it.
func (c *Client) refusePaidElsewhere(ctx context.Context, source *reading.View, orders []*submitted) {
	orders = slices.DeleteFunc(slices.Clone(orders), func(o *submitted) bool { return len(c.sharedTexts(o.payment())) == 0 })
	_, _ = ethrpc.Each(ctx, source.RPC, len(orders), func(ctx context.Context, i int) (none struct{}, _ error) {
		orders[i].refusal = c.checkNotPaidElsewhere(ctx, source, orders[i].payment())
		return none, nil
	})
}

func (a Authorization) payment() *payment {
	return &payment{from: a.From, orders: []Order{a.Order}, isSigned: true}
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
	if at.Side != protocol.Ashgrove || p.isSigned || len(c.sharedTexts(p)) == 0 {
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
