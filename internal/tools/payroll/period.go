package payroll

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// A file's rows date from some time. Since then, a payment that is like a row may be that row under another reference.
// Before then, a payment under a row's reference may be last month's.

const (
	// usualPeriod is how old a file is taken to be without NewSince. It is short enough for weekly wages that a holiday has moved.
	usualPeriod = 5 * 24 * time.Hour
	// blockLag is how much earlier than the sending of a transaction its block may be dated.
	blockLag = time.Minute
)

// periodStart returns the time from which the file's rows date, by a ledger's clock.
func (r *Run) periodStart(side protocol.Side) time.Time {
	now := [...]time.Time{r.AsOf.AshgroveTime, r.AsOf.BrindleTime}[side]
	return cmp.Or(r.NewSince, now.Add(-cmp.Or(r.usualPeriod, usualPeriod)))
}

// paidBeforePeriod finds the rows that count as paid only by a payment that is older than the file.
func (r *Run) paidBeforePeriod(ctx context.Context) (problems Problems, _ error) {
	lastBefore := remembered(func(side protocol.Side) (uint64, error) {
		return r.blockBefore(ctx, side, r.periodStart(side).Add(-blockLag))
	})
	for _, row := range r.Rows {
		if row.block == 0 || row.isInResults || row.Result == Conflict {
			continue
		}
		side := row.Direction.Source()
		if row.isInstant {
			side = protocol.Brindle
		}
		if last, err := lastBefore(side); err != nil {
			return nil, err
		} else if row.block <= last {
			problems = append(problems, Problem{row.Number, fmt.Sprintf("its reference was paid before %s, in transaction %s, and this file's results do not show that. "+
				"If the row is that payment, keep the results beside the file, or pass --new-since with an earlier time. "+
				"If it is a later one, such as next month's, it needs a reference of its own", r.periodStart(side).UTC().Format(time.RFC3339), row.Tx)})
		}
	}
	return problems, nil
}

// findLookalikes notes, for each unpaid row, a payment of the period by the same payer, with its recipient and amount, and a text that the file lacks.
func (r *Run) findLookalikes(ctx context.Context, unpaid []*Row) error {
	if r.NewPayments || len(unpaid) == 0 {
		return nil
	}
	side := r.Payer.Direction.Source()
	last, err := r.blockBefore(ctx, side, r.periodStart(side))
	if err != nil {
		return err
	}
	s := reading.TextSearch{Direction: r.Payer.Direction, Sender: r.Payer.Address, First: last + 1, Most: mostSearched}
	paid := map[common.Hash]reading.Payment{}
	err = persist(ctx, func() error {
		_, err := r.Bridge.SearchTexts(ctx, &s, func(used reading.OwnRef, p reading.Payment) { paid[used.Hash] = p })
		return err
	})
	if err != nil {
		return fmt.Errorf("read the payer's recent transfers: %w. Try again, or if the nodes lack those logs, pass --new-since with a later time", err)
	} else if len(paid) == 0 {
		return nil
	}
	for _, row := range r.Rows {
		for _, hash := range r.textsOf(row) {
			delete(paid, hash)
		}
	}
	lacked := make(map[payment]common.Hash, len(paid))
	for _, p := range paid {
		lacked[payment{p.To, p.Amount}] = p.Tx
	}
	for _, row := range unpaid {
		fast := row.order(protocol.Deposits)
		fast.Fast, fast.IsRow = true, true
		for _, amount := range slices.Compact([]protocol.Amount{row.Amount, fast.Debit()}) {
			row.lookalike = cmp.Or(row.lookalike, lacked[payment{row.Recipient, amount}])
		}
	}
	return nil
}
