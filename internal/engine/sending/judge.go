package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// This file has the one list of what keeps an order from being paid. Payments, signed orders, chains, reviews and quotes all go by it.

// Skip is a set of checks. A caller that leaves one out names it, with Skipping.
type Skip uint8

// The checks that can be left out.
const (
	SkipRoute      Skip = 1 << iota // The reference is the route's own.
	SkipUntied                      // Release 0.4.0 has not paid the text on another route.
	skipStop                        // The bridge is open, and the sender's tokens can move.
	skipRecipient                   // The order has a recipient.
	skipMeans                       // The sender has the funds, and the caps have room.
	skipFills                       // No filler has paid a deposit of the order that a reorg dropped.
	skipLastLedger                  // An onward transfer's last ledger would take it.
	skipLost                        // It is like no transfer that a deep reorg erased after its delivery.
)

func (s Skip) has(check Skip) bool { return s&check != 0 }

// docket is some orders of one sender and one direction, as they would be sent.
type docket struct {
	from   common.Address // It is zero if it is unknown.
	orders []Order
	// claims has what the source shows of each order's reference, and doubts why it does not show some. A zero claim is not judged.
	claims []reading.Claim
	doubts map[int]error
	// paidUntied has the refusals of the rows that another route has paid.
	paidUntied map[int]error
	// isWhole means that all of the orders are sent or none is. Otherwise each in turn takes what those before it have left.
	isWhole bool
	options CheckOptions
	seat    *seat
	ahead   []protocol.Amount // deposits that are in no block yet
}

// judge gives a verdict on each order, as of a view of its source. A nil destination means that ledger's newest block.
// An error is about all of the orders, and matches ErrRefused if the ledgers would take none.
func (c *Client) judge(ctx context.Context, source, destination *reading.View, d docket) (*conditions, []Verdict, error) {
	d.claims, d.doubts = slices.Clone(d.claims), maps.Collect(maps.All(d.doubts))
	var found *conditions
	var fills fillSearch
	var payers []RowPayer
	var paidUntied map[int]error
	anywhere := slices.Clone(d.claims)
	err := source.RPC.Parallel(ctx, func(ctx context.Context) error {
		state, err := source.State(ctx)
		if err == nil {
			fills = c.newFillSearch(state.Limits(), d)
			found, err = c.conditionsAt(ctx, source, destination, []common.Address{d.from}, d.orders, fills.questions...)
		}
		return err
	}, func(ctx context.Context) (err error) {
		payers, err = rowPayers(ctx, source, d.orders, d.claims)
		return err
	}, func(ctx context.Context) error {
		if !c.skips.has(SkipUntied) {
			doubt := source.RPC.Parallel(ctx, func(ctx context.Context) error {
				return c.AddUntied(ctx, source, anywhere, d.options.Accounts)
			}, func(ctx context.Context) (err error) {
				paidUntied, err = c.rowsPaidUntied(ctx, source, d.orders)
				return err
			})
			for i := range d.unpaidTexts() {
				d.doubts[i] = doubt
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if d.claims, d.paidUntied, found.rowPayers = anywhere, paidUntied, payers; found.isGateway {
		d.addInstant(ctx, found.Destination)
	}
	verdicts, err := found.verdicts(c, d)
	if err != nil && d.isWhole {
		return found, nil, found.dated(err)
	} else if err != nil {
		return found, nil, err
	} else if d.isWhole && refusalOf(d.orders, verdicts) != nil {
		return found, verdicts, nil
	}
	if err := fills.refusal(ctx, found, d); err != nil {
		return found, nil, err
	}
	return found, verdicts, c.lookFurther(ctx, found, d, verdicts)
}

// lookFurther makes the checks that need more than the conditions. They are of orders that are sent together.
func (c *Client) lookFurther(ctx context.Context, found *conditions, d docket, verdicts []Verdict) error {
	if !c.skips.has(skipLastLedger) {
		if refusal, err := c.judgeLastLedger(ctx, found.Destination, d.orders); err != nil {
			return err
		} else if refusal != nil {
			verdicts[0] = Verdict{Obstacle: CannotGoOn, Err: refusal}
			return nil
		}
	}
	for i := 0; i < len(d.orders) && !c.skips.has(skipLost); i++ {
		lost, err := found.LostSince(ctx, d.orders[i].NewSince)
		if err != nil {
			return err
		} else if err := lost.Check(d.from, d.orders[i].To, d.orders[i].Amount); err != nil {
			verdicts[i] = Verdict{Obstacle: MayHaveArrived, Err: err}
		}
	}
	return nil
}

// unpaidTexts returns the claims on texts that are known not to be paid, by the index of their orders.
func (d docket) unpaidTexts() map[int]reading.Claim {
	texts := map[int]reading.Claim{}
	for i, one := range d.claims {
		if one.State != "" && one.IsText() && one.State != reading.Paid && d.doubts[i] == nil {
			texts[i] = reading.Claim{OwnRef: one.OwnRef, Use: reading.Use{Reference: one.Reference}}
		}
	}
	return texts
}

// addInstant finds the deposits' texts that gateways up to 0.3.0 paid instantly, on Brindle. Any other use there is a payout's.
func (d docket) addInstant(ctx context.Context, brindle *reading.View) {
	texts, there := d.unpaidTexts(), make([]reading.Claim, len(d.claims))
	doubts := lookUpApart(ctx, brindle, texts, there)
	for i := range texts {
		if paid := there[i].Payment; paid != nil && paid.Instant && doubts[i] == nil {
			d.claims[i] = there[i]
		} else {
			d.doubts[i] = cmp.Or(doubts[i], brindle.Behind)
		}
	}
}

// lookUpApart puts what has become of some texts in their places, and returns why that is not known of others.
func lookUpApart(ctx context.Context, v *reading.View, texts map[int]reading.Claim, found []reading.Claim) map[int]error {
	doubts, places := map[int]error{}, slices.Sorted(maps.Keys(texts))
	asked := make([]reading.Claim, len(places))
	for n, i := range places {
		asked[n] = texts[i]
	}
	if len(asked) == 0 {
		return doubts
	}
	findings := v.LookUpFinal(ctx, asked)
	if slices.ContainsFunc(findings, func(f reading.Finding) bool { return f.Err != nil }) {
		_ = v.ReadStates(ctx, v.Head.Hash, asked) // It only chooses the reason.
	}
	for n, f := range findings {
		if found[places[n]] = f.Claim; f.Err != nil {
			found[places[n]], doubts[places[n]] = asked[n], f.Err
		}
	}
	return doubts
}

// verdictOn is verdicts for one order, whose reference and row are not looked up.
func (c *conditions) verdictOn(judge *Client, from common.Address, order Order) Verdict {
	alone := *c
	alone.rowPayers = nil
	verdicts, err := alone.verdicts(judge, docket{from: from, orders: []Order{order}, isWhole: true})
	if err != nil {
		return Verdict{Err: reading.ReasonOf(err)}
	}
	return verdicts[0]
}

// verdicts is the part of judge that asks no node.
func (c *conditions) verdicts(judge *Client, d docket) ([]Verdict, error) {
	h := hearing{conditions: new(*c), docket: d, judge: judge, left: c.funds[d.from].Balance}
	h.left -= min(h.left, d.options.Reserve)
	for _, amount := range d.ahead {
		h.takeRoom(amount)
	}
	if d.options.Instant && h.MintStop == bridge.NotAMinter {
		h.MintStop = "" // An instant payment neither mints nor burns.
	}
	verdicts := make([]Verdict, len(d.orders))
	for i := range d.orders {
		verdicts[i] = h.checkReference(i)
	}
	if stop := cmp.Or(checkOpen(h.Snapshot), h.checkSender(d.from)); stop != nil && !judge.skips.has(skipStop) && !h.hasEnded(d.options.Instant) {
		if !d.isWhole || refusalOf(d.orders, verdicts) == nil {
			return nil, stop
		}
	}
	for i, order := range d.orders {
		if verdicts[i].Err == nil {
			verdicts[i] = verdictOf(h.checkAlone(order))
		}
		if verdicts[i].Err == nil && !d.isWhole && !judge.skips.has(skipMeans) {
			verdicts[i] = verdictOf(h.takeMeans(order))
		}
	}
	if d.isWhole && refusalOf(d.orders, verdicts) == nil {
		verdicts[0] = verdictOf(h.checkMeans())
	}
	return verdicts, nil
}

func verdictOf(obstacle Obstacle, err error) Verdict {
	if err == nil {
		return Verdict{}
	}
	return Verdict{Obstacle: obstacle, Err: reading.ReasonOf(err)}
}

// hearing goes through a docket's orders. Each that it admits uses up funds, and room in the caps.
type hearing struct {
	*conditions
	docket
	judge *Client
	left  protocol.Amount
	short error // why an earlier instant payment lacks funds
}

var errInstantText = errors.New("an instant payment cannot have a text reference, since a deposit could pay that text too; " +
	"to have the text paid once, send it at standard speed")

// checkReference judges an order by its reference and its row.
// SECURITY: what has been paid comes first. It stays paid even if its text is unclean or another route's, or has since been cancelled here.
func (h *hearing) checkReference(i int) Verdict {
	var claim reading.Claim
	if h.claims != nil {
		claim = h.claims[i]
	}
	order := h.orders[i]
	switch {
	case h.doubts[i] != nil:
		return doubtfulVerdict(claim, h.doubts[i])
	case claim.State == reading.Paid:
		return usedVerdict(claim.Use)
	case h.rowPayers != nil && h.rowPayers[i] != RowPayer{}:
		return Verdict{Obstacle: RowPaid, Err: &RowPaidError{h.rowPayers[i]}, Payer: h.rowPayers[i]}
	case h.paidUntied[i] != nil:
		return verdictOf(OtherRoute, h.paidUntied[i])
	}
	if reference := ReferenceOf(order); reference != (reading.Reference{}) && !h.judge.skips.has(SkipRoute) {
		if err := h.judge.CheckRoute(reference); err != nil {
			return verdictOf(OtherRoute, err)
		}
	}
	switch {
	case claim.State != "" && claim.IsUsed():
		return usedVerdict(claim.Use)
	case claim.State != "" && h.options.Instant: // SECURITY: neither ledger knows the other's texts, so no look could stop a deposit in the next block.
		return verdictOf(InvalidReference, errInstantText)
	}
	return verdictOf(InvalidReference, transfer.CheckReference(order.Reference))
}

// hasEnded reports whether the route will never again take such orders.
func (c *conditions) hasEnded(areInstant bool) bool {
	return c.checkRetired() != nil || c.IsWindingDown() && (areInstant || c.Route.Direction == protocol.Deposits)
}

// checkAlone makes the checks that no other order affects. Its Obstacle counts only with an error.
func (h *hearing) checkAlone(order Order) (Obstacle, error) {
	switch isInstant := h.options.Instant; {
	case h.checkRetired() != nil:
		return Retired, h.checkRetired()
	case isInstant && order.feature() != "":
		return Unsupported, fmt.Errorf("an instant payment has no use for %s", order.feature())
	case h.hasEnded(isInstant):
		return WindingDown, errors.New("the bridge is winding down, and takes no more deposits, only burns")
	case order.To == common.Address{} && !h.judge.skips.has(skipRecipient):
		return RecipientRefused, refuseDeadEnd(order.To)
	}
	if err := order.validateTerms(); err != nil {
		return Unsupported, err
	}
	return h.checkOrder(h.from, order)
}

// checkMeans is takeMeans for all of the orders at once.
func (h *hearing) checkMeans() (Obstacle, error) {
	if held, isKnown := h.funds[h.from]; isKnown && held.Balance < totalOf(h.orders) {
		return FundsShort, fmt.Errorf("%s has %s on %s, and needs %s", h.from, held.Balance, h.Source.Title, totalOf(h.orders))
	}
	return CapsFull, h.checkQueue(h.orders)
}

func (h *hearing) takeMeans(order Order) (Obstacle, error) {
	if h.short != nil {
		return FundsShort, h.short
	}
	if order.taken() > h.left {
		err := fmt.Errorf("%s has %s to spare on %s, and needs %s", h.from, h.left, h.Source.Title, order.taken())
		if h.options.Instant {
			h.short = err
		}
		return FundsShort, err
	}
	if !h.options.Instant {
		if err := h.seat.take(h.conditions, order); err != nil {
			return CapsFull, err
		}
	}
	h.left -= order.taken()
	return "", nil
}
