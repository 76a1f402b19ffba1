package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"trestle.example/trestle/internal/plumbing/database"
)

// An alarm of damage tells the operator to restore a backup, which loses acknowledged payments. So it needs proof.
// A reader that finds rows which do not fit together only returns errCorrupt, and confirmDamage alone decides what follows.

const isDamaged = "a page or a row of it is corrupt, so restore a backup first"

var errCorrupt = fmt.Errorf("%w: %s", ErrStale, isDamaged)

// errUnsteady is for a fault that a second transaction has not seen. Nothing has been stored, and the call can be repeated.
var errUnsteady = errors.New("two reads of the database have disagreed")

func isDamage(err error) bool { return errors.Is(err, errCorrupt) || database.IsCorrupt(err) }

// confirmDamage repeats a transaction that has met damage, and commits nothing of it. If that meets damage too, every route stops.
func (s *Store) confirmDamage(ctx context.Context, how access, do func(*session) error, first error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), transactionTimeout)
	defer cancel()
	err := s.transactOnce(ctx, how, func(t *session) error {
		t.transaction = rehearsal{t.transaction}
		return do(t)
	})
	if !isDamage(err) {
		return fmt.Errorf("%w: the first found that %s", errUnsteady, signOf(first))
	} else if !errors.Is(err, errCorrupt) {
		err = fmt.Errorf("%w: %w", errCorrupt, err)
	}
	for _, route := range s.servedRoutes() { // A restore takes all routes back.
		route.hasMetDamage.Store(true)
		_ = route.noteFault(err)
	}
	return err
}

// signOf says what was found, without the advice to restore a backup.
func signOf(damage error) string {
	if damage.Error() == errCorrupt.Error() {
		return "a row cannot be read"
	}
	return strings.Replace(damage.Error(), errCorrupt.Error()+": ", "", 1)
}

// rehearsal is a transaction that is rolled back in place of its commit.
type rehearsal struct{ transaction }

func (r rehearsal) commit(func()) error { return r.flush() }

// Reinstate puts the routes back into service that have been stopped for damage and for nothing else, if CheckWhole finds none.
// It reports whether there were any. An earlier release may have erred, or a sound standby may have been promoted since.
func (db *DB) Reinstate(ctx context.Context) (bool, error) {
	routes, err := db.views(ctx)
	var stopped []*Store
	for i := 0; i < len(routes) && err == nil; i++ {
		var isStopped bool
		if isStopped, err = reading(ctx, routes[i], (*session).isStoppedForDamage); isStopped {
			stopped = append(stopped, routes[i])
		}
	}
	if err == nil && len(stopped) > 0 {
		err = db.CheckWhole(ctx)
	}
	for i := 0; i < len(stopped) && err == nil; i++ {
		err = stopped[i].write(ctx, func(t *session) error {
			isStopped, err := t.isStoppedForDamage()
			if isStopped && !t.store.hasMetDamage.Load() { // Nothing was lost, so the owner has no accounts to confirm.
				t.state.Stale, t.state.wasStale, t.state.Losses = "", false, t.state.Losses-1
			}
			return err
		})
	}
	return len(stopped) > 0, err
}

func (t *session) isStoppedForDamage() (bool, error) {
	if t.state.Stale != isDamaged || t.state.Recoveries != [len(t.state.Recoveries)]Recovery{} {
		return false, nil
	}
	isLost := map[int64]bool{}
	t.queueLosses(isLost)
	err := t.flush()
	return err == nil && !isLost[t.store.number], err
}
