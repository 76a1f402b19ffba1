package reading

import (
	"context"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// FinalTime returns the time of the newest block that is final in every lane.
func (v *View) FinalTime(ctx context.Context) (uint64, error) {
	number, err := v.DeepestFinal(ctx)
	if err != nil {
		return 0, err
	}
	final, err := v.Header(ctx, number)
	return final.Time, err
}

// FinalAsOf names the newest block that is final in the fastest lane, and none of the other ledger.
func (v *View) FinalAsOf(ctx context.Context) (transfer.AsOf, error) {
	rule, err := v.Rule(ctx)
	if err != nil {
		return transfer.AsOf{}, err
	}
	final, err := v.Header(ctx, rule.FinalBlock(0, v.Head.Number))
	var blocks [len(protocol.Sides)]transfer.Block
	blocks[v.Side] = transfer.Block{Number: final.Number, Hash: final.Hash, Time: final.Time}
	return transfer.NewAsOf(blocks[protocol.Ashgrove], blocks[protocol.Brindle]), err
}

// FinalAsOf names a ledger's newest block that is final in the fastest lane, and none of the other ledger.
func (c *Reader) FinalAsOf(ctx context.Context, side protocol.Side) (transfer.AsOf, error) {
	at, err := c.Ledgers[side].LookCurrent(ctx)
	if err != nil {
		return transfer.AsOf{}, err
	}
	return at.FinalAsOf(ctx)
}

// DeepestFinal returns the newest block that is final in every lane.
func (v *View) DeepestFinal(ctx context.Context) (uint64, error) {
	if v.IsAlone {
		return 0, v.Behind
	}
	rule, err := v.Rule(ctx)
	if err != nil {
		return 0, err
	}
	return rule.FinalBlock(protocol.Lanes-1, v.Head.Number), nil
}
