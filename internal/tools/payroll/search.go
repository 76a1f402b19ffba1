package payroll

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// A row is its reference. The contracts know that only for one payer, and across payers only with the very amount, if it was sent
// as a row. So a run searches the ledgers for the accounts that have used its references, and then asks the contracts about those.
// Where the search cannot reach, the file must name its payer.

// mostSearched is how many of each ledger's newest transfers a run reads. It is about 12 MB of logs.
const mostSearched = 100_000

// search is a run's search of both ledgers for the file's references.
type search struct {
	ledgers [len(protocol.Directions)]reading.TextSearch
	rows    map[common.Hash]*Row // by each text under which they may have been paid
	// gap says what the search has left unread since NewSince, if anything.
	gap error
}

// needsSearch reports whether anything that the payer has done leaves a row to be paid.
func needsSearch(row *Row) bool { return row.Tx == common.Hash{} || row.Result == Refunded }

// textsOf returns the hashes of the texts under which a row may be on the ledger.
func (r *Run) textsOf(row *Row) (hashes []common.Hash) {
	for _, text := range append(row.otherSpellings(), row.Reference, r.Bridge.Ledgers[protocol.Ashgrove].RouteTwin(row.Reference)) {
		if text != "" {
			hashes = append(hashes, client.Text(text).Ref())
		}
	}
	return hashes
}

// beginSearch follows the first look at the rows, and looks again at those that other accounts have paid.
func (r *Run) beginSearch(ctx context.Context) error {
	sought := those(r.sorted, needsSearch)
	if len(sought) == 0 {
		return nil
	}
	r.search.rows = make(map[common.Hash]*Row, len(sought))
	for _, row := range sought {
		for _, hash := range r.textsOf(row) {
			r.search.rows[hash] = row
		}
	}
	for i, direction := range protocol.Directions {
		r.search.ledgers[i] = reading.TextSearch{Direction: direction, Most: cmp.Or(r.mostSearched, mostSearched)}
	}
	r.searchOn(ctx)
	found := those(sought, func(row *Row) bool { return len(row.others) > 0 })
	for _, row := range found {
		row.Outcome = Outcome{}
	}
	return r.look(ctx, found)
}

// searchOn reads the blocks that the search has not had.
func (r *Run) searchOn(ctx context.Context) {
	var gap error
	for i := 0; i < len(r.search.ledgers) && r.search.rows != nil; i++ {
		s := &r.search.ledgers[i]
		var unread, old uint64
		err := persist(ctx, func() (err error) {
			unread, err = r.Bridge.SearchTexts(ctx, s, func(used reading.OwnRef, paid reading.Payment) { r.sight(s.Direction, used, paid) })
			return err
		})
		if err == nil && unread > 0 && !r.NewSince.IsZero() {
			old, err = r.blockBefore(ctx, s.Direction.Source(), r.NewSince)
		}
		if name := r.Bridge.Config().Deployment.Name(s.Direction.Source()); err != nil {
			gap = fmt.Errorf("the transfers of %s cannot be searched for the file's references (%w)", name, err)
		} else if unread > old {
			gap = fmt.Errorf("%s has more transfers than a run can search for the file's references, and those up to block %d are unread", name, unread)
		}
	}
	if gap != nil && r.search.gap == nil && ctx.Err() == nil {
		r.search.gap = gap
		r.Say("another account's payment of a row may be missed: %v", gap)
	}
}

// persist repeats a read a few times. Nodes that have dropped old logs would fail it for ever.
func persist(ctx context.Context, read func() error) (err error) {
	for tries := 1; ; tries++ {
		if err = read(); err == nil || tries == patience || !service.Sleep(ctx, leastPause) {
			return err
		}
	}
}

// sight notes a transfer that has a row's reference, unless the run looks its sender up anyway.
func (r *Run) sight(direction protocol.Direction, used reading.OwnRef, paid reading.Payment) {
	row, sender := r.search.rows[used.Hash], Payer{used.Owner, direction, r.Payer.Route}
	switch {
	case row == nil || used.Owner == r.Payer.Address || slices.Contains(r.earlier, sender):
	case paid.To != row.Recipient:
		row.namesake = &sighting{sender, paid}
	case !slices.Contains(row.others, sender):
		row.others = append(row.others, sender)
	}
}

// sighting is a payment that a search has found.
type sighting struct {
	by   Payer
	paid reading.Payment
}

// checkSearch refuses a file whose new rows another account may have paid, where only its author can say that none has.
func (r *Run) checkSearch(h *history, unpaid []*Row) (problems Problems, _ error) {
	own := h.of(r.Payer)
	fresh := those(unpaid, func(row *Row) bool { return !own.rows[row].isResumed }) // The last run was allowed to pay the others.
	isNamed := r.Rows[0].named.Address != common.Address{}
	switch gap := r.search.gap; {
	case len(fresh) == 0:
	case gap != nil && !isNamed:
		return nil, fmt.Errorf("%w\nIt must, because %w", errNoPayer(r.Path), gap)
	case gap != nil && !r.hasRows[r.Payer.Direction.Source()] && r.NewSince.IsZero() && !own.isActive && !slices.ContainsFunc(r.Rows, hasLeft):
		return nil, refuse("nothing shows whether another account has run this file, because these contracts record no rows, and %w.\n"+
			"If one has, put it in a column earlier_payer. If the file has never been run, pass --new-since with the time when it was written", gap)
	case !isNamed:
		for _, row := range fresh {
			if other := row.namesake; other != nil {
				problems = append(problems, Problem{row.Number, fmt.Sprintf("%s has paid its reference to another recipient, %s, in transaction %s. "+
					"If that was this row, restore or delete it. If that account's references are unrelated, name your own in a column payer", other.by, other.paid.To, other.paid.Tx)})
			}
		}
	}
	return problems, nil
}

func (r *Run) blockBefore(ctx context.Context, side protocol.Side, at time.Time) (block uint64, _ error) {
	err := r.patiently(ctx, func() (err error) { block, err = r.Bridge.BlockBefore(ctx, side, at); return err })
	return block, err
}
