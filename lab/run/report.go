package run

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/fault"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/supervisor"
)

// What a run leaves in its folder, besides the network's files.
const (
	ReportFile  = "report.json"
	summaryFile = "summary.txt"
	recordName  = "sent" // each route has a CSV file
)

// Report is report.json: the checker's verdict, and what the run did to the network and took of the machine.
type Report struct {
	*checker.Report
	WallSeconds float64                 `json:"wall_s"` // traffic and drain
	Faults      []fault.Record          `json:"faults"`
	Processes   map[string]ProcessUsage `json:"processes"` // empty for a network on other machines
	// AuditSeconds is how long the audit took, in a run that was probed.
	AuditSeconds float64 `json:"audit_s,omitempty"`
	// Warnings are crashes of the processes that no transfer needs. They do not fail the run.
	Warnings []string `json:"warnings,omitempty"`
}

// MarshalJSON adds a key for each further destination, beside those of Ashgrove and Brindle.
func (r *Report) MarshalJSON() ([]byte, error) {
	type fixedKeys Report
	fixed, err := json.Marshal((*fixedKeys)(r))
	if err != nil || len(r.Destinations) == 0 {
		return fixed, err
	}
	named, err := json.Marshal(r.Destinations)
	if err != nil {
		return nil, err
	}
	return slices.Concat(fixed[:len(fixed)-1], []byte(","), named[1:]), nil
}

// ProcessUsage covers all of a process's restarts, from the start of the network.
type ProcessUsage struct {
	CPUSeconds float64 `json:"cpu_s"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`
	DiskMiB    float64 `json:"disk_mib"`
	// Series has a sample for every ten seconds of the run.
	Series []network.Sample `json:"series"`
}

func usage(processes *supervisor.Supervisor, series map[string][]network.Sample) map[string]ProcessUsage {
	all := map[string]ProcessUsage{}
	if processes == nil {
		return all
	}
	for _, p := range processes.Processes() {
		used := p.Usage()
		all[p.Name] = ProcessUsage{
			CPUSeconds: float64(used.CPU.Milliseconds()) / 1000,
			PeakRSSMiB: network.MiB(used.PeakRSSBytes),
			DiskMiB:    network.MiB(p.DiskBytes()),
			Series:     series[p.Name],
		}
	}
	return all
}

func (r *Report) addOwnViolations(crashes []supervisor.Crash, cutShort error) {
	if cutShort != nil {
		r.Fail(CutShort, "the run was cut short: "+cutShort.Error())
	}
	for _, crash := range crashes {
		r.Fail(ProcessCrashed, crash.Error())
	}
	for _, record := range r.Faults {
		if !record.TookEffect {
			r.Fail(FaultFailed, record.Error)
		}
	}
}

func (r *Report) write(dir string) error {
	var summary strings.Builder
	if err := r.Summary(&summary); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, summaryFile), []byte(summary.String()), 0o644); err != nil {
		return err
	}
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, ReportFile), append(data, '\n'), 0o644)
}

// Summary writes the report for a person. The verdict comes last.
func (r *Report) Summary(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(r.Processes) > 0 {
		fmt.Fprintln(table, "process\tcpu s\tpeak MiB\tdisk MiB")
		var total ProcessUsage
		row := func(name string, u ProcessUsage) {
			fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%.0f\n", name, u.CPUSeconds, u.PeakRSSMiB, u.DiskMiB)
		}
		for _, name := range slices.Sorted(maps.Keys(r.Processes)) {
			u := r.Processes[name]
			row(name, u)
			total = ProcessUsage{total.CPUSeconds + u.CPUSeconds, total.PeakRSSMiB + u.PeakRSSMiB, total.DiskMiB + u.DiskMiB, nil}
		}
		row("all", total)
		fmt.Fprintln(table)
	}
	for _, record := range r.Faults {
		for _, evidence := range record.Evidence {
			fmt.Fprintf(table, "%gs\t%s %s\t%s\n", record.AtSeconds, record.Do, evidence["target"], brief(evidence))
		}
	}
	if len(r.Faults) > 0 {
		fmt.Fprintln(table)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return r.Report.Summary(w)
}

// brief gives the evidence that fits on a line. Lists, such as a reorg's blocks, are left to report.json.
func brief(evidence fault.Evidence) string {
	var facts []string
	for _, key := range slices.Sorted(maps.Keys(evidence)) {
		value, _ := json.Marshal(evidence[key])
		if key != "target" && key != "began_s" && !strings.HasPrefix(string(value), "[") {
			facts = append(facts, key+"="+strings.Trim(string(value), `"`))
		}
	}
	return strings.Join(facts, " ")
}
