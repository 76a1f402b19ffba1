package audit

import (
	"fmt"
	"math/big"
	"strings"
	"text/tabwriter"

	"trestle.example/trestle/protocol"
)

// Verdict is what an audit says of one route.
type Verdict string

// A route is Unknown if its ledgers could not be read, or its backing cannot be judged yet.
const (
	Sound   Verdict = "sound"
	Unsound Verdict = "unsound"
	Unknown Verdict = "unknown"
)

// RouteReport is the audit of one route.
type RouteReport struct {
	Route   string  `json:"route"`
	Verdict Verdict `json:"verdict"`
	// Reason says why the route is not Sound.
	Reason string `json:"reason,omitempty"`
	// Report is nil if the ledgers could not be read.
	Report *Report `json:"report,omitempty"`
}

// Conclude gives the verdict on a route, from its report or from the error that prevented one.
func Conclude(route protocol.Route, report *Report, err error) RouteReport {
	if err != nil {
		return RouteReport{route.Name, Unknown, "no verdict: " + route.Named(err.Error()), nil}
	}
	report.name(route)
	switch {
	case !report.Sound:
		return RouteReport{route.Name, Unsound, fmt.Sprintf("the bridge is unsound: %d faults", len(report.Faults)), report}
	case report.Waiting:
		return RouteReport{route.Name, Unknown, "no verdict on the backing: version 1 has yet to hand over", report}
	}
	return RouteReport{route.Name, Sound, "", report}
}

// name puts a route's own names in the report.
func (r *Report) name(route protocol.Route) {
	r.Route, r.route = route.Name, route
	for _, findings := range [][]Finding{r.Faults, r.History} {
		for i, f := range findings {
			findings[i].Ledger, findings[i].Text = route.Named(f.Ledger), route.Named(f.Text)
		}
	}
}

// NetworkReport is the audit of several routes. Each is judged at its own blocks, and none's surplus covers another's shortfall.
type NetworkReport struct {
	// Sound means that every route is.
	Sound  bool          `json:"sound"`
	Routes []RouteReport `json:"routes"`
	Total  Total         `json:"total"`
}

// Total adds up the routes that have a verdict.
type Total struct {
	Routes    int `json:"routes"`
	Supply    Sum `json:"supply"`
	InFlight  Sum `json:"in_flight"`
	Backing   Sum `json:"backing"`
	Owed      Sum `json:"owed"`
	Surplus   Sum `json:"surplus"`
	Shortfall Sum `json:"shortfall"`
}

// Sum is written as a protocol.Amount is. A few counterfeit supplies would overflow one of those.
type Sum struct{ dollars big.Rat }

func (s *Sum) add(amount protocol.Amount) {
	s.dollars.Add(&s.dollars, new(big.Rat).SetFrac(new(big.Int).SetUint64(uint64(amount)), big.NewInt(int64(protocol.Unit))))
}

func (s *Sum) String() string {
	digits, _ := s.dollars.FloatPrec()
	return s.dollars.FloatString(digits)
}

// MarshalText implements encoding.TextMarshaler.
func (s *Sum) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (t *Total) sums() []*Sum {
	return []*Sum{&t.Supply, &t.InFlight, &t.Backing, &t.Owed, &t.Surplus, &t.Shortfall}
}

func (r *Report) figures() []protocol.Amount {
	return []protocol.Amount{r.Supply, r.InFlight.total(), r.Backing, r.Owed, r.Surplus, r.Shortfall}
}

// Combine adds up the routes' audits.
func Combine(routes []RouteReport) *NetworkReport {
	n := &NetworkReport{Sound: true, Routes: routes}
	for _, route := range routes {
		if n.Sound = n.Sound && route.Verdict == Sound; route.Verdict == Unknown {
			continue
		}
		n.Total.Routes++
		for i, figure := range route.Report.figures() {
			n.Total.sums()[i].add(figure)
		}
	}
	return n
}

// Err names each route that is not sound.
func (n *NetworkReport) Err() error {
	var reasons []string
	for _, route := range n.Routes {
		if route.Verdict != Sound {
			reasons = append(reasons, fmt.Sprintf("%s is %s", route.Route, route.Verdict))
		}
	}
	if reasons == nil {
		return nil
	}
	return fmt.Errorf("not every route is sound: %s", strings.Join(reasons, ", "))
}

// String is a route's part of a network's report.
func (r RouteReport) String() string {
	if r.Report == nil {
		return fmt.Sprintf("== %s\n%s\n", r.Route, r.Reason)
	}
	return fmt.Sprintf("== %s\n%s", r.Route, r.Report)
}

// String is the table that ends a network's report.
func (n *NetworkReport) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "route\tverdict\tsupply\tin flight\tbacking\towed\tsurplus\tshortfall")
	for _, route := range n.Routes {
		if fmt.Fprintf(table, "\n%s\t%s", route.Route, route.Verdict); route.Verdict == Unknown {
			fmt.Fprint(table, strings.Repeat("\t?", len(n.Total.sums())))
			continue
		}
		for _, figure := range route.Report.figures() {
			fmt.Fprintf(table, "\t%s", figure)
		}
	}
	fmt.Fprintf(table, "\ntotal\t%d of %d routes", n.Total.Routes, len(n.Routes))
	for _, sum := range n.Total.sums() {
		fmt.Fprintf(table, "\t%s", sum)
	}
	_ = table.Flush() // It writes to memory.
	return text.String() + "\n"
}
