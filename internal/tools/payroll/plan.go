package payroll

import (
	"context"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Options describe a run.
type Options struct {
	Bridge  *sending.Client
	Path    string
	Rows    []*Row // as Load returned them; the run updates their outcomes
	Payer   Payer
	Channel Channel
	// Fast offers the rows to fillers, whose fees the payer adds on top.
	Fast bool
	// NewPayments is the user's word that a row is another payment, even if the payroll has lost a row for its recipient.
	NewPayments bool
	// NewSince is the user's word that no unpaid row was sent before that time, as in client.Order. The file dates from it.
	NewSince time.Time
	// Archive is a folder with the results of this machine's runs on this bridge, as each began, and the rows that they saw leave.
	Archive string
	// Say prints a line of progress. It may be called concurrently.
	Say func(format string, args ...any)

	// These replace the constants of their names, unless they are zero.
	mostSearched int
	usualPeriod  time.Duration
}

// Run is a file that has been compared with the ledgers.
type Run struct {
	Options
	// Held is what the payer had before the run, and Cost is that of the rows that were pending then, if any were.
	Held client.Holding
	Cost *client.Estimate
	// HasBegun means that the results file is this run's, and that rows may have been sent.
	HasBegun bool
	// AsOf names the blocks of the last look-up of references.
	AsOf transfer.AsOf

	// hasRows tells, for each source, whether its contracts record rows across all payers.
	hasRows [len(protocol.Sides)]bool
	earlier []Payer
	// removed has the rows that the file no longer has, and that may still be paid.
	removed []*Row
	// departed has those that it no longer has, and that once left a payer.
	departed []*Row
	// name begins the names of the run's files in the archive, and hasNews means that they lack a departure.
	name    string
	hasNews atomic.Bool
	// sorted has the rows by reference, which is the order of paying. Rows that are looked up together are then in the same
	// few blocks, however the file is reordered.
	sorted []*Row
	lots   lotBook
	search search
}

// Lock keeps other runs off a file and its results.
func Lock(path string) (unlock func(), _ error) {
	folder, name := filepath.Split(ResultsPath(path))
	lock := flock.New(filepath.Join(folder, "."+name+".lock"))
	if isHeld, err := lock.TryLock(); err != nil {
		return nil, refuse("the results cannot be written beside the file: %w", err)
	} else if !isHeld {
		return nil, refuse("another run is paying %s", path)
	}
	return func() { _ = lock.Unlock() }, nil
}

// Plan finds out what is unpaid, and refuses a file that has a row which cannot be paid. It sends and writes nothing.
func Plan(ctx context.Context, options Options) (*Run, error) {
	r := &Run{Options: options, name: newRunName(), sorted: slices.Clone(options.Rows)}
	r.Bridge = r.Bridge.Skipping(sending.SkipRoute) // checkRoutes takes its place.
	if err := r.readFeatures(ctx); err != nil {
		return nil, err
	}
	if err := r.checkNamed(); err != nil {
		return nil, err
	}
	slices.SortFunc(r.sorted, func(a, b *Row) int { return strings.Compare(a.Reference, b.Reference) })
	for _, row := range r.Rows {
		row.run = r
	}
	for _, address := range r.Rows[0].named.earlier {
		for _, direction := range protocol.Directions {
			if payer := (Payer{address, direction, r.Payer.Route}); payer != r.Payer && !slices.Contains(r.earlier, payer) {
				r.earlier = append(r.earlier, payer)
			}
		}
	}
	past, err := r.readHistory()
	if err != nil {
		return nil, err
	}
	if err := r.checkPayers(past); err != nil {
		return nil, err
	}
	r.departed = past.departed
	if err := r.keepRemoved(ctx, past.removed); err != nil {
		return nil, err
	}
	// The balance comes first. A row that a killed run left on its way could otherwise count as both spent and unpaid.
	balance, err := r.Bridge.Balance(ctx, r.Payer.Address)
	if err != nil {
		return nil, err
	}
	r.Held = [...]client.Holding{balance.Ashgrove, balance.Brindle}[r.Payer.Direction.Source()]
	if err := r.look(ctx, r.sorted); err != nil {
		return nil, err
	}
	if err := r.beginSearch(ctx); err != nil {
		return nil, err
	}
	pending := those(r.Rows, isPending)
	if err := r.findLookalikes(ctx, pending); err != nil {
		return nil, err
	}
	for row, known := range past.of(r.Payer).rows {
		row.request, row.mayBeSent = known.request, true
	}
	problems, err := r.doubts(ctx, past, pending)
	if err != nil {
		return nil, err
	}
	old, err := r.paidBeforePeriod(ctx)
	if err != nil {
		return nil, err
	}
	problems = slices.Concat(problems, old, r.checkRoutes(past))
	for _, row := range r.Rows {
		// A stranger's payment stops only its own row.
		if row.Result == Conflict && !row.isOthers || row.Result == Failed {
			problems = append(problems, Problem{row.Number, row.Detail})
		}
	}
	if err := problems.orNil(); err != nil || len(pending) == 0 {
		return r, err
	}
	amounts := make([]protocol.Amount, len(pending))
	for i, row := range pending {
		amounts[i] = row.debit()
	}
	cost, err := r.Bridge.EstimateLike(ctx, pending[0].order(r.Payer.Direction), amounts)
	r.Cost = &cost
	return r, err
}

func (r *Run) readFeatures(ctx context.Context) error {
	for _, source := range protocol.Sides {
		err := r.patiently(ctx, func() (err error) {
			r.hasRows[source], err = r.Bridge.Has(ctx, source.Outbound(), bridge.PayrollRows)
			return err
		})
		if err != nil {
			return err
		}
	}
	if r.Fast && r.Payer.Direction != protocol.Deposits {
		return refuse("only deposits can be fast")
	}
	if r.Fast && !r.hasRows[protocol.Ashgrove] {
		return refuse("%w", bridge.MissingFeatureError{Feature: bridge.FastDeposits})
	}
	return nil
}

func isPending(row *Row) bool { return row.Result == Pending && !row.isSetAside }

// FillersFees is what the payer adds to the unpaid rows, if they are fast.
func (r *Run) FillersFees() (fees protocol.Amount) {
	for _, row := range those(r.Rows, isPending) {
		fees += row.debit() - row.Amount
	}
	return fees
}

// CheckMeans refuses a run that would stop half way, for lack of tokens or gas, or at a limit of its channel.
func (r *Run) CheckMeans(ctx context.Context) error {
	if r.Cost == nil {
		return nil
	}
	pending := those(r.Rows, isPending)
	due := debitOf(pending)
	source := r.Bridge.Config().Deployment.Name(r.Payer.Direction.Source())
	spare := r.Held.Tokens - min(r.Held.Tokens, r.Channel.reserve(r.Payer.Direction))
	if spare < due {
		return refuse("%s has %s to spend on %s, and the unpaid rows need %s", r.Payer.Address, spare, source, due)
	}
	// A node takes a transaction only if the payer has its gas limit at its fee cap. That is up to two and a half times its cost, for the rows in flight.
	needed := new(big.Int).Mul(r.Cost.GasWei, big.NewInt(int64(3*min(len(pending), window))))
	needed.Div(needed, big.NewInt(int64(2*max(len(pending), 1)))).Add(needed, r.Cost.GasWei).Add(needed, r.Cost.FeeWei)
	if r.Held.CoinWei.Cmp(needed) < 0 {
		return refuse("%s has too little coin on %s for the fees and the gas of the unpaid rows: it has %s wei, and their transactions may need %s",
			r.Payer.Address, source, r.Held.CoinWei, needed)
	}
	return r.Channel.admit(ctx, r.Payer.Direction, pending, spare)
}
