package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"trestle.example/trestle/client/payments"
)

// Find returns a payment on any route, by its ID. It must be an account's, unless that is nil.
// It returns ErrStale while a route that has it, or may have lost it, needs a recovery.
func (db *DB) Find(ctx context.Context, account *string, id ID) (payments.Payment, error) {
	return db.locate(ctx, []ID{id}, func(t *session) (payments.Payment, error) {
		found, err := t.show(id)
		if kept, isKept := errors.AsType[forgotten](err); account != nil && (isKept && kept.account != accountMark(*account) || err == nil && found.Account != *account) {
			return payments.Payment{}, ErrNotFound
		}
		return found, err
	})
}

// FindByKey is Find for an idempotency key. It returns ErrLost for a key that a recovery has read from a ledger, until its request is repeated.
func (db *DB) FindByKey(ctx context.Context, account, key string) (payments.Payment, error) {
	p := Payment{Account: account, Key: key, ID: IDIn(account, key)}
	return db.locate(ctx, []ID{p.ID, p.respelled().ID}, func(t *session) (payments.Payment, error) { return t.showByKey(p) })
}

// locate asks the routes that the spares of some IDs name, and then route 0, whose older keys may have none.
func (db *DB) locate(ctx context.Context, ids []ID, show func(*session) (payments.Payment, error)) (payments.Payment, error) {
	return across(ctx, db, func(routes []*session) (none payments.Payment, _ error) {
		var numbers []int64
		if len(routes) > 1 {
			found := spares{}
			routes[0].queueSpares(found, mapped(ids, func(id ID) int64 { return short(id[:]) }))
			if err := routes[0].flush(); err != nil {
				return none, err
			}
			for _, own := range found {
				numbers = append(numbers, mapped(own.all, func(s spare) int64 { return s.route })...)
			}
		}
		for _, t := range slices.Backward(routes) {
			if t.store.number != 0 && !slices.Contains(numbers, t.store.number) {
				continue
			}
			if err := loadStates(t); err != nil {
				return none, err
			}
			// SECURITY: an old database would call a paid payment queued, or unknown.
			if found, err := show(t); !errors.Is(err, ErrNotFound) {
				return found, cmp.Or(t.state.checkFresh(), err)
			}
		}
		err := loadStates(routes[1:]...)
		for _, t := range routes {
			err = cmp.Or(err, t.state.checkFresh())
		}
		return none, cmp.Or(err, ErrNotFound)
	})
}
