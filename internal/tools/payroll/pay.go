package payroll

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/transfer"
)

const (
	// window is how many rows are offered at once. Their gas fills two of Ethereum's blocks.
	window = 8 * client.MaxBatch
	// patience is how many rounds in a row may fail to send anything. One can lose a race with a killed run's transactions.
	patience = 3
	// leastPause is the shortest time between two rounds, and between two writes of the results.
	leastPause = time.Second
)

// Pay sends the pending rows, and returns once every row has ended. If the run HasBegun, the results file is then current, with or
// without an error. The error matches client.ErrRefused only if nothing was sent.
func (r *Run) Pay(ctx context.Context) error {
	if err := r.begin(ctx); err != nil {
		return err
	}
	r.HasBegun = true
	failure := r.settle(ctx)
	r.retract()
	if err := errors.Join(failure, r.save()); err != nil {
		return errors.New(strings.ReplaceAll(err.Error(), client.ErrRefused.Error()+": ", "")) // That was true of one batch only.
	}
	return nil
}

// settle offers what the ledger does not show and looks again, until all rows have ended. That also covers a reorg.
func (r *Run) settle(ctx context.Context) error {
	if err := r.readLots(); err != nil {
		return err
	}
	if err := r.reviewLots(ctx); err != nil {
		return err
	}
	waiting := those(r.sorted, isPending)
	active := those(r.sorted, func(row *Row) bool { return !isPending(row) && !row.hasEnded() })
	progress := reporter{Run: r}
	for failures := 0; len(active)+len(waiting) > 0; {
		more := min(len(waiting), max(0, window-len(those(active, isPending))))
		if more > 0 { // The plan may be hours old.
			r.searchOn(ctx)
		}
		if err := r.look(ctx, waiting[:more]); err != nil {
			return err
		}
		active, waiting = append(active, waiting[:more]...), waiting[more:]
		offered := r.lots.sendable(those(active, isPending))
		r.foretell(offered, waiting)
		failure := r.Channel.offer(ctx, r.Payer.Direction, offered)
		r.awaitBlock(ctx)
		if err := r.look(ctx, active); err != nil {
			return err
		}
		if err := r.reviewLots(ctx); err != nil {
			return err
		}
		if failure == nil || len(those(offered, isPending)) < len(offered) {
			failures = 0
		} else if failures++; failures == patience {
			return failure
		}
		active = slices.DeleteFunc(active, (*Row).hasEnded)
		progress.report(active)
	}
	return nil
}

// awaitBlock waits a few seconds at most for a block that the last look did not see.
func (r *Run) awaitBlock(ctx context.Context) {
	source := r.Payer.Direction.Source()
	seen := transfer.MinBlock{r.AsOf.Ashgrove, r.AsOf.Brindle}[source]
	service.Sleep(ctx, leastPause)
	_ = r.Bridge.Await(ctx, transfer.MinBlockOn(source, seen+1))
}

// reporter shows a run's progress, on the screen and in its results file.
type reporter struct {
	*Run
	said     string
	nextSave time.Time
}

func (p *reporter) report(active []*Row) {
	total, sums := Tally(p.Rows)
	var parts []string
	for _, result := range Results {
		if count := sums[result].Rows; count > 0 {
			parts = append(parts, fmt.Sprint(count, " ", result))
		}
	}
	line := fmt.Sprintf("of %d rows, %s", total.Rows, strings.Join(parts, ", "))
	if i := slices.IndexFunc(active, func(row *Row) bool { return row.Detail != "" }); i >= 0 {
		line += fmt.Sprintf(" (row %d: %s)", active[i].Number, active[i].Detail)
	}
	if line != p.said {
		p.said = line
		p.Say("%s", line)
	}
	if started := time.Now(); started.After(p.nextSave) {
		p.trySave()
		p.nextSave = started.Add(max(leastPause, 20*time.Since(started))) // A million rows take seconds to write.
	}
}
