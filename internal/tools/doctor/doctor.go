// Package doctor checks a service's configuration, key and nodes, and says how to fix each problem that it finds.
// It sends nothing that a ledger could include and publishes no signature, so it may run beside the service.
package doctor

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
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

// target is what the checks need to know of any service's configuration.
type target struct {
	deployment string
	dataDir    string       // empty if it keeps nothing
	key        *keys.Config // nil if it has none
	role       role
	ledgers    [2]ledgerSettings // indexed by protocol.Side
	public     *listener
	ops        service.Ops
	feeds      []string
	feedsCA    string
	// own, if set, makes the service's own checks, once its key and both ledgers have passed.
	own func(*Report, protocol.Deployment, common.Address, []*ledgerView)
}

// role is the permission that the contracts must have given to a service's key.
type role int

const (
	anyone role = iota
	signs
	pauses
	delivers
)

type ledgerSettings struct {
	urls       []string
	maxHeadAge time.Duration
	// skew is how far the ledger's timestamps may be ahead of this machine's clock.
	skew time.Duration
	// readsOldBlocks is set for a service that answers from what it finds by a block's number.
	readsOldBlocks bool
	// spending is nil for a service that sends nothing.
	spending *spending
}

// spending is what a service needs in order to get its transactions in.
type spending struct {
	gas uint64 // of its largest transaction; a pause's is estimated instead
	// topPrice is the highest gas price that the service should be able to offer.
	topPrice      func(baseFee *big.Int) *big.Int
	wantedBalance func(baseFee, tip *big.Int, gas uint64) *big.Int
}

type listener struct {
	address string
	tls     service.TLS
}

// check runs all the checks, except those that depend on one that failed.
func (t target) check(ctx context.Context, configErr error) (r Report) {
	if r.fault("config", configErr, "correct the file; `trestle init` writes an example of each service's") {
		return r
	}
	r.fine("config", "it is valid")
	key := r.checkKey("key", "trestle keys new", t.key)
	r.checkDataDir(t.dataDir)
	r.checkListeners(t.public, t.ops)

	route, err := configfile.LoadRoute(t.deployment, "")
	deployment := route.Deployment
	if r.fault("deployment", err, "get the file that `trestle deploy` wrote, and compare it with another operator's copy") {
		return r
	}
	var views []*ledgerView
	for _, side := range protocol.Sides {
		if e := r.checkLedger(ctx, deployment, side, t.ledgers[side]); e != nil {
			defer e.nodes.Close()
			r.checkChain(ctx, e)
			r.checkIssuer(ctx, e)
			r.checkGovernance(ctx, e)
			r.checkPhase(ctx, e)
			r.checkAccount(ctx, e, key, t.role)
			views = append(views, e)
		}
	}
	r.checkClock(views)
	if len(views) == len(protocol.Sides) {
		r.checkPair(ctx, views)
		r.checkFeeds(ctx, t.feeds, t.feedsCA, views[protocol.Brindle].status)
		if t.own != nil && key != nil {
			t.own(&r, deployment, *key, views)
		}
	}
	return r
}
