package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/services/gateway/payment"
)

// Notes and the ledgers stand in for the rivals that a database has lost, until their requests are sent again.

var errLostRival = fmt.Errorf("%w: the database has lost that payment, so send it again under its own key", ErrReferenceInUse)

// checkOrder refuses an order that a lost request had under another key, and the ledger reference of an orphan.
func (all notesByID) checkOrder(c *candidate) error {
	if len(all) == 0 || c.isRecalled {
		return nil
	}
	if _, isNoted := all[short(c.textMark())]; isNoted && c.Request.LedgerReference != "" {
		return fmt.Errorf("%w: it has ended, though a reorg has since dropped it from its source", ErrReferenceInUse)
	}
	if _, isNoted := all[short(c.orderMark())]; isNoted && c.Request.Order != nil {
		return errLostRival
	}
	return nil
}

// lostTexts are found payments that have ledger references, by those.
type lostTexts map[common.Hash][]Found

// lostTexts makes no query unless a lost payment may still come back.
func (t *session) lostTexts(candidates []*candidate) (lostTexts, error) {
	var refs []int64
	for _, c := range candidates {
		if t.state.RecoveredAt != 0 && c.Request.LedgerReference != "" {
			refs = append(refs, shortOfText(string(c.claim.ref[:])))
		}
	}
	if len(refs) == 0 {
		return nil, nil
	}
	found, err := t.selectFound("gateway_found", "ref", refs)
	texts := lostTexts{}
	for _, f := range slices.Concat(slices.Collect(maps.Values(found))...) {
		texts[f.Text] = append(texts[f.Text], f)
	}
	return texts, err
}

// check refuses a ledger reference that a lost payment has used on the same ledger, or in the same direction.
func (all lostTexts) check(c *candidate) error {
	isRival := func(f Found) bool {
		return f.Queue.Source() == c.Queue.Source() || f.Queue.Direction() == c.Queue.Direction()
	}
	if !c.isRecalled && c.Request.LedgerReference != "" && slices.ContainsFunc(all[c.claim.ref], isRival) {
		return errLostRival
	}
	return nil
}

// NotedOwners reports, by Seq, which of some orders had been given the transfers of their references before the database lost that.
func (s *Store) NotedOwners(ctx context.Context, orders []Payment) (map[int64]bool, error) {
	return reading(ctx, s, func(t *session) (map[int64]bool, error) {
		notes, err := notesOf(t, orders...)
		owners := map[int64]bool{}
		for _, p := range orders {
			n, isNoted := notes.of(p)
			owners[p.Seq] = isNoted && n.isOf(p) && n.fate(p) == payment.WasFoundPaid
		}
		return owners, err
	})
}

// MaxOrderLife is how far ahead the deadline of an order may be when it is accepted.
const MaxOrderLife = 24 * time.Hour

// FirstAccepted returns a time before which none of some orders was accepted. After a recovery, that may have been in the data that was lost,
// however late the order comes back.
func (s *Store) FirstAccepted(ctx context.Context, orders []Payment) (time.Time, error) {
	return reading(ctx, s, func(t *session) (time.Time, error) {
		var times []time.Time
		for _, p := range orders {
			if times = append(times, p.Created); t.state.CutBlocks[Witness] != 0 {
				times = append(times, time.Unix(int64(p.Request.Order.ValidBefore), 0).Add(-MaxOrderLife))
			}
		}
		return slices.MinFunc(times, time.Time.Compare), nil
	})
}

// Proofs returns nil unless a lost payment may still come back for the transfer of one of some orders. It then gives, by Seq, the signed
// orders whose transfer each may take: its own, and those of its rivals that have ended without it.
func (s *Store) Proofs(ctx context.Context, orders []Payment) (map[int64][]client.Authorization, error) {
	return reading(ctx, s, func(t *session) (map[int64][]client.Authorization, error) {
		if t.state.RecoveredAt == 0 {
			return nil, nil
		}
		rivals, err := t.rivals(orders, mapped(orders, s.claimOf))
		if err != nil {
			return nil, err
		}
		proofs := map[int64][]client.Authorization{}
		for _, p := range orders {
			proofs[p.Seq] = []client.Authorization{*p.Request.Order}
			for _, rival := range rivals[p.Seq] {
				if rival.Request.Order != nil && t.slot(rival.Seq).stage.isUnpaid() {
					proofs[p.Seq] = append(proofs[p.Seq], *rival.Request.Order)
				}
			}
		}
		return proofs, nil
	})
}

// Claimants returns a sponsored payment's order, and every other that the database has with its reference.
func (s *Store) Claimants(ctx context.Context, id ID) ([]client.Authorization, error) {
	return reading(ctx, s, func(t *session) (orders []client.Authorization, _ error) {
		p, _, err := t.get(id)
		if err != nil {
			return nil, err
		}
		rivals, err := t.rivals([]Payment{p}, []claim{s.claimOf(p)})
		for _, one := range append(rivals[p.Seq], p) {
			if one.Request.Order != nil {
				orders = append(orders, *one.Request.Order)
			}
		}
		return orders, err
	})
}
