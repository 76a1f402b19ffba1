package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A copy of the file may have been run on another machine, from another account. These are the ways to find that out.

// Index lists every transfer that has a reference, whoever sent it. It returns an error unless it knows the list to be whole.
type Index func(ctx context.Context, ref common.Hash, visit func(from Payer, to common.Address, amount protocol.Amount)) error

// requestsAtOnce bounds what is asked of a gateway or an index row by row.
const requestsAtOnce = 4

// rewatchedBlocks is how far a look for other payers goes back before the last, in case a reorg has replaced those blocks.
const rewatchedBlocks = 2

func forEach(ctx context.Context, rows []*Row, atOnce int, ask func(context.Context, *Row) error) error {
	requests, asking := errgroup.WithContext(ctx)
	requests.SetLimit(atOnce)
	for i := 0; i < len(rows) && asking.Err() == nil; i++ {
		requests.Go(func() error { return ask(asking, rows[i]) })
	}
	return cmp.Or(requests.Wait(), ctx.Err())
}

type search func(context.Context, protocol.Direction, func(common.Hash, client.Payment) bool) (map[common.Address]bool, error)

// senders searches the ledgers' logs. With an error, it returns those that it has found.
func (r *Run) senders(ctx context.Context, find search) (map[Payer]string, error) {
	payers := map[Payer]string{}
	var failure error
	for _, direction := range protocol.Directions {
		// Anyone can use any reference, so a stranger counts only by making a row's very payment.
		senders, err := find(ctx, direction, func(ref common.Hash, paid client.Payment) bool { return r.byRef[ref].pays(paid.To, paid.Amount) })
		failure = cmp.Or(failure, err)
		for sender := range senders {
			payers[Payer{sender, direction}] = "the ledger"
		}
	}
	return payers, failure
}

func (r *Run) recentPayers(ctx context.Context) (map[Payer]string, error) {
	payers, err := r.senders(ctx, r.Bridge.RecentSenders)
	if err != nil {
		return nil, fmt.Errorf("look for other payers of the file: %w", err)
	}
	if named := r.Rows[0].named; named != nil {
		payers[Payer{cmp.Or(named.Address, r.Payer.Address), cmp.Or(named.Direction, r.Payer.Direction)}] = "the column payer or direction (rename it if it means something else)"
	}
	return payers, nil
}

// watchPayers stops a run once the ledgers show that another account is paying its rows. Neither could see the other while their rows waited.
func (r *Run) watchPayers(ctx context.Context, unpaid []*Row) error {
	if len(unpaid) == 0 {
		return nil
	}
	since := func(ctx context.Context, direction protocol.Direction, matches func(common.Hash, client.Payment) bool) (map[common.Address]bool, error) {
		block := transfer.MinBlock{r.watched.Ashgrove, r.watched.Brindle}[direction.Source()]
		return r.Bridge.SendersSince(ctx, direction, block-min(block, rewatchedBlocks), matches)
	}
	seen := &history{payers: map[Payer]*record{}}
	if err := r.patiently(ctx, func() error {
		found, err := r.senders(ctx, since)
		seen.addSenders(found)
		return err
	}); err != nil {
		return err
	}
	r.watched = r.AsOf
	refusal := r.checkPayers(seen)
	if refusal == nil {
		return nil
	}
	r.others = slices.DeleteFunc(slices.Collect(maps.Keys(seen.payers)), func(p Payer) bool { return p == r.Payer || slices.Contains(r.earlier, p) })
	r.trySave()
	return errors.Join(refusal, r.Route.withdraw(ctx, unpaid))
}

// checkOlderPayers looks beyond the recent transfers.
// SECURITY: a search that was not whole shows nothing. A row that this payer has never had is then refused, and not taken for new.
func (r *Run) checkOlderPayers(ctx context.Context, h *history, unpaid []*Row) error {
	if slices.ContainsFunc(unpaid, func(row *Row) bool { return row.isPaidOpposite }) {
		h.addSenders(map[Payer]string{r.Payer.opposite(): "the ledger"})
	}
	if len(unpaid) == 0 {
		return r.checkPayers(h)
	}
	found, doubt := r.senders(ctx, r.Bridge.AllSenders)
	if doubt != nil && r.Index != nil {
		r.Say("asking the API whether another account has paid any of %d rows", len(unpaid))
		doubt = r.askIndex(ctx, unpaid, found)
	}
	h.addSenders(found)
	if err := cmp.Or(ctx.Err(), r.checkPayers(h)); err != nil {
		return err
	}
	own := h.of(r.Payer)
	isNew := func(row *Row) bool {
		return !own.rows[row].isSame && (row.named == nil || row.named.Address != r.Payer.Address)
	}
	if doubt != nil && !r.NoOtherPayer && slices.ContainsFunc(unpaid, isNew) {
		return refuse("it is not known whether another account has paid this file (%s).\nName the bridge's API with --api, give the file a column "+
			"payer with the one account that pays it, or add --no-other-payer if no other account has run it", doubt.Error())
	}
	return nil
}

func (r *Run) askIndex(ctx context.Context, rows []*Row, found map[Payer]string) error {
	var mu sync.Mutex
	return forEach(ctx, rows, requestsAtOnce, func(ctx context.Context, row *Row) error {
		return r.Index(ctx, client.Text(row.Reference).Ref(), func(from Payer, to common.Address, amount protocol.Amount) {
			mu.Lock()
			defer mu.Unlock()
			if row.pays(to, amount) {
				found[from] = "the API"
			}
		})
	})
}
