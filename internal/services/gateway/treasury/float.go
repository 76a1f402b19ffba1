package treasury

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	refillEvery = time.Second
	// refillsAtOnce keeps an empty float from crowding out the company's other deposits.
	refillsAtOnce = 100
	// refillsPerFloat bounds a refill's size, and so how far the float can be overfilled.
	refillsPerFloat = 20
	// refillLane is the middle one. The last waits twice as long, and the first needs 25 times as many deposits.
	refillLane = 1
)

// float keeps the treasury's backed tokens at their level. It remembers nothing: what is on its way is in the database.
type float struct {
	*Treasury
	ashgrove, brindle *sending.Chain
}

func (f float) keep(ctx context.Context) {
	repeat(ctx, f.config.Log.With("task", "refill"), refillEvery, f.refill)
}

func (f float) refill(ctx context.Context) error {
	// A refill that arrives between these two reads counts twice for a moment. In the other order it would be made twice.
	backlog, err := f.config.Store.Backlog(ctx)
	if err != nil {
		return err
	}
	unspent, err := f.brindle.Unspent(ctx)
	if err != nil || unspent+backlog.Refills >= f.config.Float {
		return err
	}
	terms, err := f.ashgrove.Check(ctx, nil, sending.CheckOptions{})
	if err != nil {
		return err
	}
	size := max(min(terms.Limits[refillLane], f.config.Float/refillsPerFloat), terms.Minimum)
	count := min((f.config.Float-unspent-backlog.Refills+size-1)/size, refillsAtOnce)

	// A refill that could only fail or wait is not made, since the next round would make another.
	orders := slices.Repeat([]client.Order{client.Deposit(f.config.Key.Address(), size, "")}, int(count))
	checked, err := f.ashgrove.Check(ctx, orders, sending.CheckOptions{})
	if err != nil {
		return err
	}
	var refills []store.Submission
	for _, verdict := range checked.Verdicts {
		if verdict.Err == nil {
			request := payments.Request{Recipient: f.config.Key.Address(), Amount: size}
			refills = append(refills, store.Submission{Payment: store.Payment{Key: "refill-" + rand.Text(), Queue: store.Deposits, Request: request, IsRefill: true}})
		}
	}
	if len(refills) == 0 {
		return fmt.Errorf("refill the float: %w", checked.Verdicts[0].Err)
	}
	if _, err = f.config.Store.Accept(ctx, refills); err == nil {
		f.metrics.refilled.Add(float64(len(refills)) * float64(size) / float64(protocol.Unit))
	}
	return err
}
