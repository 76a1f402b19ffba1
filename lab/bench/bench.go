// Package bench lists the benchmarks that one machine can run, and holds their reports against the targets.
// Each is an ordinary checked run: a fast wrong answer is a failure, and a missed target is only a miss.
package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/run"
)

// Benchmark is a scenario, the network to play it on, and what to read from its report.
type Benchmark struct {
	Name     string
	Scenario string  // a file in lab/scenarios/
	Signers  int     // zero for the usual five
	Pace     float64 // if set, it replaces that of the scenario's first fault
	Overload float64 // if set, it replaces both rates of the first phase, and transfers may be late
	Probe    bool
	figures  []figure
}

// figure is one number. A target of zero means that there is none.
type figure struct {
	name, unit string
	target     float64
	read       func(report *run.Report, trafficSeconds float64) float64
}

// All is in the order in which they run.
var All = slices.Concat([]Benchmark{
	{Name: "peak", Scenario: "peak.toml", figures: []figure{
		mintP99(4), releaseP99(15),
		cores("signer", 0.1), memory("signer", 128),
		cores("coordinator", 0.25), memory("coordinator", 256),
		cores("monitor", 0.25), memory("monitor", 256),
		wastedGas,
	}},
	{Name: "failover", Scenario: "failover.toml", figures: []figure{
		{"mint p99, worst minute", "s", 10, func(r *run.Report, _ float64) float64 { return float64(r.Mint.WorstMinuteP99) }},
		{"release p99, worst minute", "s", 27, func(r *run.Report, _ float64) float64 { return float64(r.Release.WorstMinuteP99) }},
	}},
	{Name: "triple-peak", Scenario: "triple-peak.toml", figures: timely},
	{Name: "app-peak", Scenario: "app-peak.toml", figures: slices.Concat(timely, []figure{ashgroveGas(30)})},
	{Name: "real-peak", Scenario: "real-peak.toml", figures: []figure{mintP99(3), releaseP99(14), ashgroveGas(10)}},
	{Name: "five-peaks", Scenario: "five-peaks.toml", figures: []figure{
		mintP99(12), releaseP99(15), ashgroveGas(30),
		{"deposit to a block, p99", "s", 13, func(r *run.Report, _ float64) float64 { return float64(r.Deposits.InclusionP99) }},
	}},
	{Name: "five-peaks-kms", Scenario: "five-peaks-kms.toml", figures: timely},
	{Name: "gateway", Scenario: "gateway.toml", figures: slices.Concat(timely, paying)},
	{Name: "gateway-sqlite", Scenario: "gateway-sqlite.toml", figures: slices.Concat(timely, paying)},
	{Name: "gateway-failover", Scenario: "gateway-failover.toml", figures: timely},
	{Name: "instant", Scenario: "instant.toml", figures: []figure{
		{"instant payment, p99", "s", 2, func(r *run.Report, _ float64) float64 { return float64(r.Payments.InstantP99) }},
	}},
	{Name: "ten-peaks", Scenario: "ten-peaks.toml", figures: timely},
	{Name: "twenty-peaks", Scenario: "twenty-peaks.toml", figures: timely},
	{Name: "full-reorg", Scenario: "full-reorg.toml", figures: []figure{
		{"mint p99, worst minute", "s", 9, func(r *run.Report, _ float64) float64 { return float64(r.Mint.WorstMinuteP99) }},
	}},
	{Name: "far-nodes", Scenario: "far-nodes.toml", figures: timely},
	{Name: "hosted-nodes", Scenario: "hosted-nodes.toml", figures: []figure{mintP99(8), releaseP99(18)}},
	{Name: "slow-rival", Scenario: "slow-rival.toml", figures: timely},
	{Name: "slow-rival-30", Scenario: "slow-rival.toml", Pace: 0.3, figures: timely},
	{Name: "slow-rival-95", Scenario: "slow-rival.toml", Pace: 0.95, figures: timely},
	{Name: "flood", Scenario: "flood.toml", Probe: true, figures: []figure{
		releaseP99(30), memory("signer", 256), memory("coordinator", 256), memory("monitor", 256), memory("api", 256),
		{"audit", "s", 60, func(r *run.Report, _ float64) float64 { return r.AuditSeconds }},
	}},
	{Name: "backlog", Scenario: "backlog.toml", figures: slices.Concat(
		draining("mint", func(r *run.Report) *checker.Flood { return r.Ashgrove.Flood }),
		draining("release", func(r *run.Report) *checker.Flood { return r.Brindle.Flood }),
		[]figure{memory("signer", 256), memory("coordinator", 256), memory("monitor", 256)},
	)},
	{Name: "signers-5", Scenario: "signers.toml", figures: growth},
	{Name: "signers-9", Scenario: "signers.toml", Signers: 9, figures: growth},
	{Name: "signers-19", Scenario: "signers.toml", Signers: 19, figures: growth},
},
	mix("few-new", 2200), mix("quarter-new", 1550), mix("all-new", 760), mix("individuals", 450),
	mix("blocked-partner", 2200), mix("singles", 90), mix("usdc", 2200),
)

var paying = []figure{
	{"acknowledgement, p99", "ms", 100, func(r *run.Report, _ float64) float64 { return 1000 * float64(r.Payments.AcceptP99) }},
	{"acknowledgement to a block, p99", "s", 14, func(r *run.Report, _ float64) float64 { return float64(r.Payments.ToBlockP99) }},
	cores("gateway", 2), memory("gateway", 512),
}

// mix plays a file of mixes/ at its own rate, which must be on time, and at a rate that the ledgers cannot carry.
func mix(name string, overload float64) []Benchmark {
	file := "mixes/" + name + ".toml"
	return []Benchmark{
		{Name: name, Scenario: file, figures: timely},
		{Name: name + "-overload", Scenario: file, Overload: overload, figures: []figure{
			{"mints a second", "", 0, func(r *run.Report, _ float64) float64 { return r.Mint.SustainedRate }},
			{"releases a second", "", 0, func(r *run.Report, _ float64) float64 { return r.Release.SustainedRate }},
		}},
	}
}

// draining gives the drain rate as the time that a second of peak traffic takes, so that less is better, as for the rest.
func draining(what string, of func(*run.Report) *checker.Flood) []figure {
	const peak = 300
	return []figure{
		{"first " + what, "s", 60, func(r *run.Report, _ float64) float64 { return float64(of(r).FirstDeliveryAfter) }},
		{what + "s a second", "", 0, func(r *run.Report, _ float64) float64 { return of(r).DrainRate }},
		{"time for a second of peak's " + what + "s", "s", 0.25, func(r *run.Report, _ float64) float64 { return peak / of(r).DrainRate }},
	}
}

var (
	timely = []figure{mintP99(30), releaseP99(30)}
	growth = []figure{
		mintP99(0), releaseP99(0),
		{"gas a mint", "", 0, func(r *run.Report, _ float64) float64 {
			return float64(r.Brindle.Gas.Delivering) / float64(r.Brindle.Gas.Entries)
		}},
		{"gas a release", "", 0, func(r *run.Report, _ float64) float64 {
			return float64(r.Ashgrove.Gas.Delivering) / float64(r.Ashgrove.Gas.Entries)
		}},
	}
	wastedGas = figure{"gas wasted", "%", 5, func(r *run.Report, _ float64) float64 {
		a, b := r.Ashgrove.Gas, r.Brindle.Gas
		return 100 * float64(a.Wasted+b.Wasted) / float64(a.Delivering+b.Delivering)
	}}
)

func mintP99(target float64) figure {
	return figure{"mint p99", "s", target, func(r *run.Report, _ float64) float64 { return float64(r.Mint.P99) }}
}

func releaseP99(target float64) figure {
	return figure{"release p99", "s", target, func(r *run.Report, _ float64) float64 { return float64(r.Release.P99) }}
}

func ashgroveGas(target float64) figure {
	return figure{"gas an Ashgrove block", "million", target, func(r *run.Report, _ float64) float64 { return float64(r.Ashgrove.GasPerBlock.Mean) / 1e6 }}
}

// cores charges the whole run's CPU, drain included, to the time of the traffic, so it errs high.
func cores(service string, target float64) figure {
	return figure{service + " CPU", "cores", target, func(r *run.Report, trafficSeconds float64) float64 {
		return heaviest(r, service).CPUSeconds / trafficSeconds
	}}
}

func memory(service string, target float64) figure {
	return figure{service + " memory", "MB", target, func(r *run.Report, _ float64) float64 {
		return heaviest(r, service).PeakRSSMiB * (1 << 20) / 1e6
	}}
}

// heaviest is the most that any process of a service used, its nodes and its database aside.
func heaviest(r *run.Report, service string) (most run.ProcessUsage) {
	for name, used := range r.Processes {
		if strings.HasPrefix(name, service) && !strings.Contains(name, "/") && name != service+"-db" {
			most.CPUSeconds, most.PeakRSSMiB = max(most.CPUSeconds, used.CPUSeconds), max(most.PeakRSSMiB, used.PeakRSSMiB)
		}
	}
	return most
}

// Write prints a report's figures beside their targets.
func (b Benchmark) Write(w io.Writer, report *run.Report, trafficSeconds float64) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, f := range b.figures {
		value, verdict := f.read(report, trafficSeconds), ""
		if f.target > 0 {
			verdict = fmt.Sprintf("MISSED: the target is %g", f.target)
		}
		if value <= f.target {
			verdict = fmt.Sprintf("within %g", f.target)
		}
		fmt.Fprintf(table, "%s\t%s\t%.5g %s\t%s\n", b.Name, f.name, value, f.unit, verdict)
	}
	return table.Flush()
}
