package statement

import (
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// readers is how many batches an export reads at once. It leaves most of the database's connections to other requests.
const readers = 3

// Export checks that all lines of a period are kept, and returns the function that writes them.
func (b *Books) Export(ctx context.Context, period transfer.Period, format payments.Format) (func(context.Context, io.Writer) error, error) {
	s, err := b.open(ctx, period)
	if err == nil {
		err = checkKept(period, s.kept.PaymentsFrom, "payments", "retention")
	}
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, w io.Writer) error {
		work, ctx := errgroup.WithContext(ctx)
		parts, out := make(chan []payments.Line, readers), newLineWriter(w, format)
		work.Go(func() error {
			defer close(parts)
			return b.readLines(ctx, &s, func(lines []payments.Line) error {
				select {
				case parts <- lines:
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		})
		work.Go(func() error {
			for lines := range parts {
				for i := range lines {
					if err := out.write(&lines[i]); err != nil {
						return err
					}
				}
			}
			return nil
		})
		if err := work.Wait(); err != nil {
			return err
		}
		return out.finish()
	}, nil
}

// readLines yields the payments in the order of their batches, and then each ledger's transactions.
func (b *Books) readLines(ctx context.Context, s *span, yield func([]payments.Line) error) error {
	for batches := range slices.Chunk(s.batches, readers) {
		var reading errgroup.Group
		parts := make([][]payments.Line, len(batches))
		for i, batch := range batches {
			reading.Go(func() error {
				items, err := b.Store.Items(ctx, batch, s.has)
				parts[i] = s.paymentLines(items)
				return err
			})
		}
		err := reading.Wait()
		for i := 0; i < len(parts) && err == nil; i++ {
			err = yield(parts[i])
		}
		if err != nil {
			return err
		}
	}
	for _, side := range protocol.Sides {
		if err := b.eachCost(ctx, s, side, func(costs []store.Cost) error { return yield(transactionLines(side, costs)) }); err != nil {
			return err
		}
	}
	return b.checkStillKept(ctx, s)
}

func (s *span) paymentLines(items []store.Item) []payments.Line {
	lines := make([]payments.Line, len(items))
	for i := range items {
		m, p := items[i].Movement, &items[i].Payment
		lines[i] = payments.Line{
			Kind: kindOf(m), Outcome: s.outcomeOf(m), Ledger: m.Route.Source().String(), Sender: p.Sender, Source: p.Source,
			ID: p.ID, IdempotencyKey: p.IdempotencyKey, Reference: p.Reference, LedgerReference: p.LedgerReference, Metadata: p.Metadata,
			Recipient: p.Recipient, Amount: p.Amount, SentEarlier: s.wasSentEarlier(m), Transfer: p.Transfer,
		}
		if lines[i].Outcome == payments.WasDelivered || lines[i].Outcome == payments.WasRefunded {
			lines[i].Destination = p.Destination
		}
	}
	return lines
}

func transactionLines(side protocol.Side, costs []store.Cost) []payments.Line {
	lines := make([]payments.Line, len(costs))
	for i, cost := range costs {
		lines[i] = payments.Line{
			Kind: payments.Transaction, Outcome: payments.Ran, Ledger: side.String(), Sender: cost.Account,
			Source: payments.Tx{Hash: cost.Hash, Block: cost.Block}, GasWei: cost.Gas.String(), FeesWei: cost.Value.String(),
		}
		if cost.HasReverted {
			lines[i].Outcome = payments.Reverted
		}
	}
	return lines
}
