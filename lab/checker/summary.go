package checker

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// shownTransactions is how many of a violation's transactions the summary prints.
const shownTransactions = 5

// Summary writes the report for a person.
func (r *Report) Summary(w io.Writer) error {
	var out strings.Builder
	for i, name := range r.names {
		if len(r.names) > 1 {
			fmt.Fprintf(&out, "\n== the route to %s ==\n", name)
		}
		r.Routes[name].write(&out)
		if i == 0 {
			r.Brindle.write(&out, name)
		} else {
			r.Destinations[name].write(&out, name)
		}
	}
	if o := r.Onward; o.Count > 0 {
		fmt.Fprintf(&out, "\nonward transfers: %d of %d ended; from submit, a p50 of %s and a p99 of %s\n", o.Ended, o.Count, o.FromSubmitP50, o.FromSubmitP99)
	}
	where := func(v *Violation) string {
		if len(r.names) == 1 || v.Route == "" {
			return ""
		}
		return " on the route to " + v.Route
	}
	for _, v := range r.Tolerated {
		fmt.Fprintf(&out, "\ntolerated, with three keys stolen or a broken ledger: %s (%d)%s\n  %s\n", v.Kind, v.Count, where(v), v.Message)
	}
	for _, v := range r.Violations {
		fmt.Fprintf(&out, "\nVIOLATION %s (%d)%s\n  %s\n", v.Kind, v.Count, where(v), v.Message)
		for _, tx := range v.Transactions[:min(len(v.Transactions), shownTransactions)] {
			fmt.Fprintf(&out, "    %s\n", tx)
		}
		if more := len(v.Transactions) - shownTransactions; more > 0 {
			fmt.Fprintf(&out, "    and %d more in report.json\n", more)
		}
	}
	verdict := "FAILED"
	if r.OK {
		verdict = "ok"
	}
	_, err := fmt.Fprintf(w, "%s\n%s: %s\n", out.String(), r.Name, verdict)
	return err
}

func (r *RouteReport) write(out *strings.Builder) {
	r.writeTables(out)
	fmt.Fprintf(out, "\nsupply %.0f + in flight %.0f, backing %.0f, owed %.0f\n", r.Reserve.Supply, r.Reserve.InFlight, r.Reserve.Backing, r.Reserve.Owed)
	fmt.Fprintf(out, "caps spent: mint %.0f, payout %.0f\n", r.CapSpent.Mint, r.CapSpent.Payout)
	if r.Stolen.Minted+r.Stolen.PaidOut > 0 {
		fmt.Fprintf(out, "stolen: %.0f minted (%.0f of it as expired deposits), %.0f paid out\n", r.Stolen.Minted, r.Stolen.Expired, r.Stolen.PaidOut)
	}
	if f := r.Fast; f.Count > 0 {
		fmt.Fprintf(out, "fast deposits: %d of %d filled; from when they were due, a p50 of %s and a p99 of %s\n", f.Filled, f.Count, f.P50, f.P99)
	}
	r.Ashgrove.write(out, "ashgrove")
}

func (r *RouteReport) writeTables(out *strings.Builder) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(cells ...any) {
		for _, cell := range cells {
			fmt.Fprintf(table, "%v\t", cell)
		}
		fmt.Fprintln(table)
	}
	counts := func(name string, c Counts) {
		row(name, c.Scheduled, c.Included, c.Finalized, c.Ended, c.Owed, c.Dropped, c.Refused, c.InclusionP99)
	}
	latency := func(name string, l Latency) {
		row(name, l.Count, l.P50, l.P99, l.Max, l.WorstMinuteP99, l.SurvivingP99, l.Redelivery.P99, l.FromSubmitP99, l.SustainedRate)
	}
	row("", "scheduled", "included", "finalized", "ended", "owed", "dropped", "refused", "to a block p99")
	counts("deposits", r.Deposits)
	counts("burns", r.Burns)
	row()
	row("from finality", "count", "p50", "p99", "max", "worst minute p99", "surviving p99", "from a reorg p99", "from submit p99", "delivered a second")
	latency("mint", r.Mint)
	latency("release", r.Release)
	latency("refund", r.Refund)
	if p := r.Payments; p.Scheduled > 0 {
		row()
		row("", "scheduled", "acknowledged", "ended", "retried", "accept p99", "accept max", "to a block p99", "instant", "instant p99", "webhook p99")
		row("payments", p.Scheduled, p.Acknowledged, p.Ended, p.Retried, p.AcceptP99, p.AcceptMax, p.ToBlockP99, p.InstantCount, p.InstantP99, p.WebhookP99)
	}
	_ = table.Flush() // a strings.Builder cannot fail
}

func (l LedgerReport) write(out *strings.Builder, name string) {
	fmt.Fprintf(out, "%s: height %d, %d reorgs, %d orphaned blocks", name, l.Height, l.Reorgs, l.Orphans)
	if l.PausedAt != never {
		fmt.Fprintf(out, ", paused at %s", l.PausedAt)
	}
	if l.PauseAfter != never {
		fmt.Fprintf(out, ", %s after the first forgery", l.PauseAfter)
	}
	if gas := l.Gas; gas.Delivering > 0 {
		fmt.Fprintf(out, "; %d batches at %d gas an entry, and %.1f%% more wasted",
			gas.Batches, gas.Delivering/gas.Entries, 100*float64(gas.Wasted)/float64(gas.Delivering))
	}
	out.WriteString("\n")
	if gas := l.GasPerBlock; gas.Max > 0 {
		fmt.Fprintf(out, "%s's blocks under traffic: a mean of %d gas, and at most %d; the base fee reached %d wei\n", name, gas.Mean, gas.Max, l.BaseFeeWei.Max)
	}
	if gas := l.StateGasPerBlock; gas.Max > 0 {
		fmt.Fprintf(out, "%s's state gas: a mean of %d, and at most %d\n", name, gas.Mean, gas.Max)
	}
	if flood := l.Flood; flood != nil {
		fmt.Fprintf(out, "%s's floods: %d of %d ended; the first delivery came after %s, and then %.0f a second\n",
			name, flood.Ended, flood.Scheduled, flood.FirstDeliveryAfter, flood.DrainRate)
	}
}
