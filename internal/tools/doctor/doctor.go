// Package doctor checks a service's configuration, key and nodes, and says how to fix each problem that it finds.
// It sends nothing that a ledger could include and publishes no signature, so it may run beside the service.
package doctor

import (
	"fmt"
	"io"
	"slices"

	"trestle.example/trestle/protocol"
)

// Grade is the severity of a finding.
type Grade string

// A Fault stops the service from doing its job. A Warning is a risk that does not.
const (
	Fine    Grade = "ok"
	Warning Grade = "warn"
	Fault   Grade = "FAULT"
)

// Finding is the result of one check.
type Finding struct {
	Grade   Grade
	Route   string // empty for what all routes share
	Subject string
	Text    string
	Fix     string // empty only if it is Fine
}

// Report is the findings, in the order of the checks.
type Report []Finding

// Healthy reports whether there is no Fault.
func (r Report) Healthy() bool {
	return !slices.ContainsFunc(r, func(f Finding) bool { return f.Grade == Fault })
}

// Print writes a line for each finding, and another for its fix.
func (r Report) Print(out io.Writer) {
	var routeWidth, subjectWidth int
	for _, f := range r {
		routeWidth, subjectWidth = max(routeWidth, len(f.Route)), max(subjectWidth, len(f.Subject))
	}
	line := func(f Finding) {
		fmt.Fprintf(out, "%-5s  %-*s  %-*s  %s\n", f.Grade, routeWidth, f.Route, subjectWidth, f.Subject, f.Text)
	}
	for _, f := range r {
		if line(f); f.Fix != "" {
			line(Finding{Text: "Fix: " + f.Fix})
		}
	}
}

func (r *Report) add(grade Grade, subject, fix, format string, args ...any) {
	*r = append(*r, Finding{Grade: grade, Subject: subject, Text: fmt.Sprintf(format, args...), Fix: fix})
}

// on returns the findings as a route's, with the names of its ledgers.
func (r Report) on(route protocol.Route) (named Report) {
	for _, f := range r {
		named = append(named, Finding{f.Grade, route.Name, route.Named(f.Subject), route.Named(f.Text), route.Named(f.Fix)})
	}
	return named
}

func (r *Report) fine(subject, format string, args ...any) { r.add(Fine, subject, "", format, args...) }

// fault adds err, if there is one, and reports whether there was.
func (r *Report) fault(subject string, err error, fix string) bool {
	if err != nil {
		r.add(Fault, subject, fix, "%v", err)
	}
	return err != nil
}
