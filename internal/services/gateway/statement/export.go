package statement

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// workers has a place for each part of an export that is being read or encoded. All exports share it, so they leave half of the
// cores, and some of the database's connections, to payments.
var workers = make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/2, 1), 6))

// Lines are those of a statement, which have yet to be read.
type Lines struct {
	// Missing is the statement's, and also says if that is not final.
	Missing []string
	Write   func(context.Context, io.Writer) error
}

// NotFinal says what the lines lack of a period that is booked only up to some time.
func NotFinal(through time.Time) string {
	return fmt.Sprintf("The period is not final. The lines reach only to %s.", through.Format(time.RFC3339))
}

// Export checks that all lines of a period are kept.
func (b *Books) Export(ctx context.Context, period transfer.Period, format payments.Format) (lines Lines, _ error) {
	s, err := b.open(ctx, period)
	if err == nil {
		err = checkKept(period, s.kept.PaymentsFrom, "payments", "retention")
	}
	if err == nil {
		lines.Missing, err = b.missing(ctx, &s)
	}
	if err != nil {
		return lines, err
	} else if s.To.Before(period.To) {
		lines.Missing = append(lines.Missing, NotFinal(s.To))
	}
	lines.Write = func(ctx context.Context, w io.Writer) error {
		out := newLineWriter(w, format)
		if err := b.divideRides(ctx, &s); err != nil {
			return err
		}
		if err := b.writePayments(ctx, &s, out); err != nil {
			return err
		}
		for i := 0; i < len(protocol.Sides) && b.showsTreasury(); i++ {
			side := protocol.Sides[i]
			if err := b.eachCost(ctx, &s, side, func(costs []store.Cost) error { return out.write(out.encode(transactionLines(s.ledger(side), costs))) }); err != nil {
				return err
			}
		}
		if err := b.checkStillKept(ctx, &s); err != nil {
			return err
		}
		return out.finish()
	}
	return lines, nil
}

func (b *Books) divideRides(ctx context.Context, s *span) error {
	err := b.eachEntry(ctx, s, func(store.Entry) {})
	for i := 0; i < len(protocol.Sides) && err == nil; i++ {
		err = b.eachCost(ctx, s, protocol.Sides[i], func(costs []store.Cost) error {
			for _, cost := range costs {
				s.rides.divide(cost)
			}
			return nil
		})
	}
	return err
}

// writePayments reads and encodes several batches at once, and writes them in order.
func (b *Books) writePayments(ctx context.Context, s *span, out *lineWriter) error {
	type part struct {
		text []byte
		err  error
	}
	var ahead []chan part
	for unread := s.batches; len(unread)+len(ahead) > 0; ahead = ahead[1:] {
		for ; len(unread) > 0 && len(ahead) < 4*cap(workers); unread = unread[1:] {
			batch, done := unread[0], make(chan part, 1)
			ahead = append(ahead, done)
			go func() {
				workers <- struct{}{}
				defer func() { <-workers }()
				items, err := b.Store.Items(ctx, batch, func(m store.Movement) bool { return b.shows(m.Account) && s.has(m) })
				done <- part{out.encode(s.paymentLines(items)), err}
			}()
		}
		if next := <-ahead[0]; next.err != nil {
			return next.err
		} else if err := out.write(next.text); err != nil {
			return err
		}
	}
	return nil
}

func (s *span) paymentLines(items []store.Item) []payments.Line {
	lines := make([]payments.Line, len(items))
	for i := range items {
		m, p := items[i].Movement, &items[i].Payment
		lines[i] = payments.Line{
			Kind: kindOf(m), Outcome: s.outcomeOf(m), Ledger: s.ledger(m.Queue.Source()), Sender: p.Sender, Source: p.Source,
			Account: p.Account, ID: p.ID, IdempotencyKey: p.IdempotencyKey, Reference: p.Reference, LedgerReference: p.LedgerReference, Metadata: p.Metadata,
			Recipient: p.Recipient, Amount: p.Amount, SentEarlier: s.wasSentEarlier(m), Transfer: p.Transfer, Onward: p.Onward,
		}
		if !lines[i].SentEarlier {
			lines[i].Revenue = p.FeePaid
			lines[i].GasShareWei, lines[i].FeesShareWei = s.rides.sharesOf(p.Source.Hash)
		}
		if lines[i].Outcome == payments.WasDelivered || lines[i].Outcome == payments.WasRefunded {
			lines[i].Destination, lines[i].PaidOut = p.Destination, p.PaidOut
		}
		if lines[i].Outcome != payments.InFlight { // Otherwise it may be from after the period.
			lines[i].Fill = p.Fill
		}
	}
	return lines
}

func transactionLines(ledger string, costs []store.Cost) []payments.Line {
	lines := make([]payments.Line, len(costs))
	for i, cost := range costs {
		lines[i] = payments.Line{
			Kind: payments.Transaction, Outcome: payments.Ran, Ledger: ledger, Sender: cost.Account,
			Source: payments.Tx{Hash: cost.Hash, Block: cost.Block}, GasWei: cost.Gas.String(), FeesWei: cost.Value.String(),
		}
		if cost.HasReverted {
			lines[i].Outcome = payments.Reverted
		}
	}
	return lines
}
