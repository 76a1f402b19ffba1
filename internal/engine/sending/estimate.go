package sending

import (
	"cmp"
	"context"
	"math"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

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
	return c.EstimateLike(ctx, Order{Direction: direction}, amounts)
}

// BatchSize returns how many orders with text references, and the terms of another, should share a batch at the source's newest block.
func (c *Client) BatchSize(ctx context.Context, like Order) (int, error) {
	at, err := c.Source(like.Direction).LookAnyway(ctx)
	if err != nil {
		return 0, err
	}
	return batchSize(at, like), nil
}

func batchSize(at *reading.View, like Order) int {
	most := MaxBatch
	if like.IsRow {
		most = MaxRows
	}
	return min(most, halfBlock(at).Count(paymentWork(true, like.IsRow), tariff.Batch))
}

// halfBlock is the tariff for a transaction whose size is ours to choose. A larger one would have to wait for a block that is nearly empty.
func halfBlock(at *reading.View) tariff.Tariff {
	return tariff.At(at.Head).Share(15, 16).Within(cmp.Or(at.Head.MaxGas/2, math.MaxUint64))
}

// EstimateLike is Estimate for orders with the direction of another, which are a payroll's rows if that is one.
func (c *Client) EstimateLike(ctx context.Context, like Order, amounts []protocol.Amount) (Estimate, error) {
	direction := like.Direction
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
		count, size := uint64(len(amounts)), uint64(batchSize(found.Source, like))
		work := paymentWork(true, like.IsRow).Times(count).Plus(tariff.UsualBatch.Times((count + size - 1) / size))
		return found.estimate(amounts, tariff.At(found.Source.Head).Of(work), new(big.Int).Add(tip, found.Source.Head.BaseFee)), nil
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
