package sending

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// gasPerBatch is about what a batch of texts takes besides its payments.
const gasPerBatch = 150_000

// Estimate is what many payments would cost and wait for.
type Estimate struct {
	FeeWei *big.Int `json:"fee_wei"` // the bridge's fees
	GasWei *big.Int `json:"gas_wei"` // at the present price of gas
	// CapWaitSeconds is how long the destination's caps would hold back the last of them.
	CapWaitSeconds uint64 `json:"cap_wait_s"`
	// PaidOut is what burns would really pay in all, once a loss has been shared.
	PaidOut *protocol.Amount `json:"paid_out,omitempty"`
}

// Estimate prices any number of payments with text references, sent in full batches. The error is ErrRefused if the bridge
// takes no payments in that direction now.
func (c *Client) Estimate(ctx context.Context, direction protocol.Direction, amounts []protocol.Amount) (Estimate, error) {
	return c.estimate(ctx, direction, amounts, uint64(len(amounts)*(gasPerPayment+gasPerText)+(len(amounts)+MaxBatch-1)/MaxBatch*gasPerBatch))
}

// EstimateRows is Estimate for the rows of a payroll.
func (c *Client) EstimateRows(ctx context.Context, direction protocol.Direction, amounts []protocol.Amount) (Estimate, error) {
	return c.estimate(ctx, direction, amounts, uint64(len(amounts)*(gasPerPayment+gasPerText+gasPerRow)+(len(amounts)+MaxRows-1)/MaxRows*gasPerBatch))
}

func (c *Client) estimate(ctx context.Context, direction protocol.Direction, amounts []protocol.Amount, gas uint64) (Estimate, error) {
	if err := reading.CheckDirection(direction); err != nil {
		return Estimate{}, err
	}
	return reading.Read(ctx, c.Reader, func(both reading.Views) (Estimate, error) {
		if err := both.Behind(); err != nil {
			return Estimate{}, err
		}
		found, err := c.readConditions(ctx, both, nil, []Order{{Direction: direction}})
		if err != nil {
			return Estimate{}, err
		}
		if err := cmp.Or(found.checkRetired(), checkOpen(found.Snapshot)); err != nil {
			return Estimate{}, reading.Refuse("%w (as of %s)", reading.ReasonOf(err), both.AsOf().Blocks(c.Deployment))
		}
		tip, err := found.Source.RPC.SuggestTip(ctx)
		if err != nil {
			return Estimate{}, found.Source.Named(err)
		}
		return found.estimate(amounts, gas, new(big.Int).Add(tip, found.Source.Head.BaseFee)), nil
	})
}

func (c *conditions) estimate(amounts []protocol.Amount, gas uint64, gasPrice *big.Int) Estimate {
	estimate := Estimate{FeeWei: new(big.Int), GasWei: new(big.Int).Mul(gasPrice, reading.BigOf(gas))}
	var total protocol.Amount
	queue, limits := c.queue, c.Outbox.Limits()
	for _, amount := range amounts {
		total += amount
		queue.InFlight[limits.LaneOf(min(amount, limits.Max()))] += amount
		estimate.FeeWei.Add(estimate.FeeWei, c.Outbox.Fee(min(amount, limits.Max())))
	}
	for lane := range protocol.Lanes {
		if queue.InFlight[lane] > c.queue.InFlight[lane] {
			estimate.CapWaitSeconds = max(estimate.CapWaitSeconds, uint64((queue.Wait(lane, 0)+time.Second-1)/time.Second))
		}
	}
	estimate.PaidOut = reading.SharedOf(bridge.Ratio(c.Books.Ratio), total)
	return estimate
}

// CheckQueue refuses deposits that, sent together, would wait for the caps until some of them could only be refunded.
// SendBatch judges only its own orders, so call this before sending several batches at once.
func (c *Client) CheckQueue(ctx context.Context, orders []Order) error {
	deposits := slices.DeleteFunc(allAsSent(orders), func(o Order) bool { return o.Direction != protocol.Deposits })
	if len(deposits) == 0 {
		return nil
	}
	source, err := c.Ledgers[protocol.Ashgrove].LookAnyway(ctx)
	if err != nil {
		return err
	}
	found, err := c.conditionsAt(ctx, source, nil, nil, []Order{{Direction: protocol.Deposits}})
	if err != nil {
		return err
	}
	return found.dated(found.checkQueue(deposits))
}
