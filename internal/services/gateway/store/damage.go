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
