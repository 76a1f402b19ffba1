package sending

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// An instant payment has no text, so Ashgrove alone decides whether a deposit's text pays. But gateways up to 0.3.0 paid texts
// instantly, and those stay paid. This file finds them on Brindle.

// brindlePatience is how long deposits wait for Brindle's newest block, before those with texts are set aside.
const brindlePatience = 2 * time.Second

var errInstantText = errors.New("an instant payment cannot have a text reference, since a deposit could pay that text too; " +
	"to have the text paid once, send it at standard speed")

// usedTexts returns a verdict for each of some texts that cannot be paid, or of which the nodes cannot tell. Its Use is then not final.
func (ch *Chain) usedTexts(ctx context.Context, at *reading.View, texts map[int]reading.Claim, options CheckOptions) map[int]Verdict {
	verdicts, isInstant := verdictsOn(ctx, at, texts), options.Instant
	unpaid := maps.Clone(texts)
	maps.DeleteFunc(unpaid, func(i int, _ reading.Claim) bool { // Brindle may have paid a text that Ashgrove has cancelled.
		return verdicts[i].Err != nil && (isInstant || verdicts[i].Use.State != reading.Cancelled)
	})
	if isInstant { // SECURITY: neither ledger knows the other's texts, so no look at Ashgrove could stop a deposit in the next block.
		for i := range unpaid {
			verdicts[i] = Verdict{Obstacle: InvalidReference, Err: errInstantText}
		}
	}
	if len(unpaid) > 0 && !isInstant {
		maps.Copy(verdicts, ch.verdictsElsewhere(ctx, at, unpaid, options))
	}
	if len(unpaid) == 0 || at.Side != protocol.Ashgrove {
		return verdicts
	}
	looking, stop := context.WithTimeout(ctx, brindlePatience)
	defer stop()
	brindle, err := ch.client.Ledgers[protocol.Brindle].LookCurrent(looking)
	if err != nil {
		for i, text := range unpaid {
			verdicts[i] = doubtfulVerdict(text, err)
		}
		return verdicts
	}
	for i, verdict := range verdictsOn(ctx, brindle, unpaid) {
		if use := verdict.Use; use.State == "" || use.Payment != nil && use.Payment.Instant { // Any other is a payout's.
			verdicts[i] = verdict
		}
	}
	return verdicts
}

// verdictsElsewhere returns a verdict for each of some texts that another route has paid, or for all if the nodes cannot tell.
func (ch *Chain) verdictsElsewhere(ctx context.Context, at *reading.View, texts map[int]reading.Claim, options CheckOptions) map[int]Verdict {
	verdicts, places := map[int]Verdict{}, slices.Sorted(maps.Keys(texts))
	asked := make([]reading.Claim, len(places))
	for n, i := range places {
		asked[n] = texts[i]
	}
	var err error
	if options.IsPlan && at.Side == protocol.Brindle {
		err = ch.others.addElsewhere(ctx, ch.client, at, asked, options.Accounts)
	} else {
		err = ch.client.AddElsewhereAs(ctx, at, asked, options.Accounts)
	}
	for n, one := range asked {
		if one.Payment != nil {
			verdicts[places[n]] = usedVerdict(one.Use)
		} else if err != nil {
			verdicts[places[n]] = doubtfulVerdict(one, err)
		}
	}
	return verdicts
}

func verdictsOn(ctx context.Context, v *reading.View, texts map[int]reading.Claim) map[int]Verdict {
	verdicts, places := map[int]Verdict{}, slices.Sorted(maps.Keys(texts))
	asked := make([]reading.Claim, len(places))
	for n, i := range places {
		asked[n] = texts[i]
	}
	findings := v.LookUpFinal(ctx, asked)
	if slices.ContainsFunc(findings, func(f reading.Finding) bool { return f.Err != nil }) {
		_ = v.ReadStates(ctx, v.Head.Hash, asked) // It only chooses the reason.
	}
	for n, f := range findings {
		if f.Err != nil {
			verdicts[places[n]] = doubtfulVerdict(asked[n], f.Err)
		} else if f.IsUsed() {
			verdicts[places[n]] = usedVerdict(f.Use)
		}
	}
	return verdicts
}

func doubtfulVerdict(text reading.Claim, cause error) Verdict {
	if text.State == "" || text.State == reading.Unused {
		return Verdict{Obstacle: Unreadable, Err: fmt.Errorf("the nodes do not show whether %s is used: %w", text.Reference, cause), Use: &reading.Use{Reference: text.Reference}}
	}
	return Verdict{Obstacle: ReferenceUsed, Err: fmt.Errorf("%s is used, and the nodes do not show how: %w", text.Reference, cause), Use: &reading.Use{Reference: text.Reference}}
}

// checkNotPaidInstantly refuses deposits whose texts have made instant payments, as of a view of Brindle.
func checkNotPaidInstantly(ctx context.Context, v *reading.View, from common.Address, orders []Order) error {
	var texts []reading.Claim
	for _, order := range orders {
		if order.Direction == protocol.Deposits && order.Reference != "" {
			texts = append(texts, reading.ClaimOf(from, reading.Text(order.Reference)))
		}
	}
	if len(texts) == 0 {
		return nil
	}
	found, err := v.LookUp(ctx, texts)
	if found = slices.DeleteFunc(found, func(one reading.Claim) bool { return one.Payment == nil || !one.Payment.Instant }); len(found) == 0 {
		return cmp.Or(v.Named(err), v.Behind)
	}
	if err := v.MarkFinal(ctx, found); err != nil {
		return err
	}
	return refuseOtherPayments(found, v.Behind)
}
