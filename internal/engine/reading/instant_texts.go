package reading

import (
	"cmp"
	"context"
	"slices"

	"trestle.example/trestle/protocol"
)

// AddInstant puts, in the place of each unpaid text of one sender's deposits, the instant payment that stands for it on Brindle, if any.
func (v *View) AddInstant(ctx context.Context, deposits []Claim) error {
	var texts []Claim
	var places []int
	for i, one := range deposits {
		if one.Text != "" && one.State != Paid {
			texts, places = append(texts, ClaimOf(one.Owner, one.Reference)), append(places, i)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	if last, err := v.LastLink(ctx, texts[0].Owner); err != nil || last.Block == 0 { // A gateway links its batches.
		return err
	}
	found, err := v.LookUp(ctx, texts)
	if err == nil {
		err = v.MarkFinal(ctx, found)
	}
	for i, one := range found {
		if one.Payment != nil && one.Payment.Instant {
			deposits[places[i]] = one
		}
	}
	return cmp.Or(v.Named(err), v.Behind)
}

// Settle is MarkFinal for a caller that will say how some references have ended. A deposit's text that Ashgrove has cancelled
// may turn out to have been paid instantly.
func (c *Reader) Settle(ctx context.Context, at *View, found []Claim) error {
	if err := at.MarkFinal(ctx, found); err != nil || at.Side != protocol.Ashgrove || !slices.ContainsFunc(found, Claim.IsCancelledText) {
		return err
	}
	settled, err := Read(ctx, c, func(both Views) ([]Claim, error) { return both[protocol.Brindle].WithOwnEnds(ctx, found) })
	if err == nil {
		copy(found, settled)
	}
	return err
}

// WithOwnEnds returns one sender's claims of Ashgrove, with Brindle's word on each cancelled text.
func (v *View) WithOwnEnds(ctx context.Context, deposits []Claim) ([]Claim, error) {
	texts := slices.DeleteFunc(slices.Clone(deposits), func(one Claim) bool { return !one.IsCancelledText() })
	if err := v.AddInstant(ctx, texts); err != nil {
		return nil, err
	}
	settled := slices.Clone(deposits)
	for i, one := range deposits {
		if one.IsCancelledText() {
			settled[i], texts = texts[0], texts[1:]
		}
	}
	return settled, nil
}

func (c Claim) IsCancelledText() bool { return c.Text != "" && c.State == Cancelled }
