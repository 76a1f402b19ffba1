// Package doctor finds what would keep a service from doing its job, and says how to put each fault right.
// It sends no transaction and publishes no signature, so it may run beside the service.
package doctor

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"slices"
	"time"

	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

// Grade is how bad a finding is.
type Grade string

// A service with a Fault does not do its job. With a Warning it does, at a risk.
const (
	Fine    Grade = "ok"
	Warning Grade = "warn"
	Fault   Grade = "FAULT"
)

// Finding is the result of one check.
type Finding struct {
	Grade   Grade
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
	const line = "%-5s  %-17s  %s\n"
	for _, f := range r {
		fmt.Fprintf(out, line, f.Grade, f.Subject, f.Text)
		if f.Fix != "" {
			fmt.Fprintf(out, line, "", "", "Fix: "+f.Fix)
		}
	}
}

func (r *Report) add(grade Grade, subject, fix, format string, args ...any) {
	*r = append(*r, Finding{grade, subject, fmt.Sprintf(format, args...), fix})
}

func (r *Report) fine(subject, format string, args ...any) { r.add(Fine, subject, "", format, args...) }

// fault adds err, if there is one, and reports whether there was.
func (r *Report) fault(subject string, err error, fix string) bool {
	if err != nil {
		r.add(Fault, subject, fix, "%v", err)
	}
	return err != nil
}

// patient is what the checks need to know of any service's configuration.
type patient struct {
	deployment string
	dataDir    string       // empty if it keeps nothing
	key        *keys.Config // nil if it has none
	role       role
	ledgers    map[protocol.Direction]ledger // by the direction that each is the source of
	public     *listener
	ops        service.Ops
	feeds      []string
	feedsCA    string
}

// role is what the contracts must know a key as.
type role int

const (
	anyone role = iota
	signs
	pauses
)

type ledger struct {
	urls       []string
	maxHeadAge time.Duration
	// skew is how far the ledger's timestamps may be ahead of this machine's clock.
	skew time.Duration
	// wantedBalance is nil for a service that sends nothing.
	wantedBalance func(baseFee, tip *big.Int) *big.Int
}

type listener struct {
	address string
	tls     service.TLS
}

// examine runs every check that the earlier ones leave possible.
func (p patient) examine(ctx context.Context, configErr error) (r Report) {
	if r.fault("config", configErr, "correct the file; docs/operating.md has an example of each service's") {
		return r
	}
	r.fine("config", "it is valid")
	key := r.checkKey(p.key)
	r.checkDataDir(p.dataDir)
	r.checkListeners(p.public, p.ops)

	deployment, err := service.LoadDeployment(p.deployment)
	if r.fault("deployment", err, "get the file that `trestle deploy` wrote, and compare it with another operator's copy") {
		return r
	}
	var ends []*end
	for _, outbound := range protocol.Directions {
		if e := r.checkLedger(ctx, deployment.Route(outbound), p.ledgers[outbound]); e != nil {
			defer e.nodes.Close()
			r.checkGovernance(ctx, e)
			r.checkAccount(ctx, e, key, p.role)
			ends = append(ends, e)
		}
	}
	r.checkClock(ends)
	if len(ends) == len(protocol.Directions) {
		r.checkFeeds(ctx, p.feeds, p.feedsCA, ends[1].status)
	}
	return r
}
