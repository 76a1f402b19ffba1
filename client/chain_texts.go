package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// An instant payment has no text, so Ashgrove alone decides whether a deposit's text pays. But gateways up to 47ddc915 paid texts
// instantly, and those stay paid. This file finds them on Brindle.

// brindlePatience is how long deposits wait for Brindle's newest block, before those with texts are set aside.
const brindlePatience = 2 * time.Second

var errInstantText = errors.New("an instant payment cannot have a text reference, since a deposit could pay that text too; " +
	"to have the text paid once, send it at standard speed")

// usedTexts returns a verdict for each of some texts that cannot be paid, or of which the nodes cannot tell. Its Use is then not final.
func (ch *Chain) usedTexts(ctx context.Context, at *view, texts map[int]claim, isInstant bool) map[int]Verdict {
	verdicts := at.verdictsOn(ctx, texts)
	unpaid := maps.Clone(texts)
	maps.DeleteFunc(unpaid, func(i int, _ claim) bool { // Brindle may have paid a text that Ashgrove has cancelled.
		return verdicts[i].Err != nil && (isInstant || verdicts[i].Use.State != Cancelled)
	})
	if isInstant { // SECURITY: neither ledger knows the other's texts, so no look at Ashgrove could stop a deposit in the next block.
		for i := range unpaid {
			verdicts[i] = Verdict{Obstacle: InvalidReference, Err: errInstantText}
		}
	}
	if len(unpaid) == 0 || at.side != protocol.Ashgrove {
		return verdicts
	}
	looking, stop := context.WithTimeout(ctx, brindlePatience)
	defer stop()
	brindle, err := ch.client.brindle.lookCurrent(looking)
	if err != nil {
		for i, text := range unpaid {
			verdicts[i] = doubtfulVerdict(text, err)
		}
		return verdicts
	}
	for i, verdict := range brindle.verdictsOn(ctx, unpaid) {
		if use := verdict.Use; use.State == "" || use.Payment != nil && use.Payment.Instant { // Any other is a payout's.
			verdicts[i] = verdict
		}
	}
	return verdicts
}

func (v *view) verdictsOn(ctx context.Context, texts map[int]claim) map[int]Verdict {
	verdicts, places := map[int]Verdict{}, slices.Sorted(maps.Keys(texts))
	asked := make([]claim, len(places))
	for n, i := range places {
		asked[n] = texts[i]
	}
	findings := v.lookUpFinal(ctx, asked)
	if slices.ContainsFunc(findings, func(f finding) bool { return f.err != nil }) {
		_ = v.readStates(ctx, v.head.Hash, asked) // It only chooses the reason.
	}
	for n, f := range findings {
		if f.err != nil {
			verdicts[places[n]] = doubtfulVerdict(asked[n], f.err)
		} else if f.isUsed() {
			verdicts[places[n]] = usedVerdict(f.Use)
		}
	}
	return verdicts
}

func doubtfulVerdict(text claim, cause error) Verdict {
	if text.State == "" || text.State == Unused {
		return Verdict{Obstacle: Unreadable, Err: fmt.Errorf("the nodes do not show whether %s is used: %w", text.Reference, cause), Use: &Use{Reference: text.Reference}}
	}
	return Verdict{Obstacle: ReferenceUsed, Err: fmt.Errorf("%s is used, and the nodes do not show how: %w", text.Reference, cause), Use: &Use{Reference: text.Reference}}
}

// checkNotPaidInstantly refuses deposits whose texts have made instant payments, as of a view of Brindle.
func (v *view) checkNotPaidInstantly(ctx context.Context, from common.Address, orders []Order) error {
	var texts []claim
	for _, order := range orders {
		if order.Direction == protocol.Deposits && order.Reference != "" {
			texts = append(texts, claimOf(from, Text(order.Reference)))
		}
	}
	if len(texts) == 0 {
		return nil
	}
	found, err := v.lookUp(ctx, texts)
	if found = slices.DeleteFunc(found, func(one claim) bool { return one.Payment == nil || !one.Payment.Instant }); len(found) == 0 {
		return cmp.Or(v.named(err), v.behind)
	}
	for i := range found {
		found[i].Conflict = true
	}
	if err := v.markFinal(ctx, found); err != nil || !areFinal(found) {
		return cmp.Or(err, fmt.Errorf("%w, %w", &UsedError{usesOf(found)}, errNotFinal))
	}
	return doubted(refuse("%w", &UsedError{usesOf(found)}), v.behind)
}

// addInstant puts, in the place of each unpaid text of one sender's deposits, the instant payment that stands for it on Brindle, if any.
func (v *view) addInstant(ctx context.Context, deposits []claim) error {
	var texts []claim
	var places []int
	for i, one := range deposits {
		if one.Text != "" && one.State != Paid {
			texts, places = append(texts, claimOf(one.owner, one.Reference)), append(places, i)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	if last, err := v.lastLink(ctx, texts[0].owner); err != nil || last.Block == 0 { // A gateway links its batches.
		return err
	}
	found, err := v.lookUp(ctx, texts)
	if err == nil {
		err = v.markFinal(ctx, found)
	}
	for i, one := range found {
		if one.Payment != nil && one.Payment.Instant {
			deposits[places[i]] = one
		}
	}
	return cmp.Or(v.named(err), v.behind)
}

// settle is markFinal for a caller that will say how some references have ended. A deposit's text that Ashgrove has cancelled
// may turn out to have been paid instantly.
func (c *Client) settle(ctx context.Context, at *view, found []claim) error {
	if err := at.markFinal(ctx, found); err != nil || at.side != protocol.Ashgrove || !slices.ContainsFunc(found, claim.isCancelledText) {
		return err
	}
	settled, err := read(ctx, c, func(both views) ([]claim, error) { return both[protocol.Brindle].withOwnEnds(ctx, found) })
	if err == nil {
		copy(found, settled)
	}
	return err
}

// withOwnEnds returns one sender's claims of Ashgrove, with Brindle's word on each cancelled text.
func (v *view) withOwnEnds(ctx context.Context, deposits []claim) ([]claim, error) {
	texts := slices.DeleteFunc(slices.Clone(deposits), func(one claim) bool { return !one.isCancelledText() })
	if err := v.addInstant(ctx, texts); err != nil {
		return nil, err
	}
	settled := slices.Clone(deposits)
	for i, one := range deposits {
		if one.isCancelledText() {
			settled[i], texts = texts[0], texts[1:]
		}
	}
	return settled, nil
}

func (c claim) isCancelledText() bool { return c.Text != "" && c.State == Cancelled }
