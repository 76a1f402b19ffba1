package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/protocol"
)

// faultLasts is how long a failure counts. A full disk can take a lease's small writes between the failures of larger ones.
const faultLasts = 3 * time.Second

type fault struct {
	err error
	at  time.Time
}

// noteFault returns its argument, which may be nil.
func (s *Store) noteFault(err error) error {
	if err != nil && !errors.Is(err, context.Canceled) {
		s.fault.Store(&fault{err, time.Now()})
	}
	return err
}

// Fault returns why the database has just failed to store payments or to give them back. It makes no query, so it knows of a
// failure before the caller who met that does.
func (s *Store) Fault() error {
	if last := s.fault.Load(); last != nil {
		return fmt.Errorf("the database fails: %w", last.err)
	}
	return nil
}

// Check is Fault, but first finds out whether a failure has passed. A replica calls it several times a second, which also renews its receipt.
func (s *Store) Check(ctx context.Context) error {
	if last := s.fault.Load(); last == nil && s.needsReceipt() || last != nil && time.Since(last.at) > faultLasts {
		if err := s.catchUp(ctx); err != nil {
			return fmt.Errorf("the database fails: %w", err)
		}
		s.fault.CompareAndSwap(last, nil)
	}
	return s.Fault()
}

// Inspection is what Inspect finds.
type Inspection struct {
	// IsOlder means that Open would migrate the database, after which the release that wrote it cannot use it.
	IsOlder bool
	// Stale is why it needs a recovery, or "".
	Stale string
	// Risks names each setting by which it can lose or garble an acknowledged payment.
	Risks []string
}

// Inspect says what a route would find in a database that exists. It writes nothing, so an older release can go on using the database.
func Inspect(ctx context.Context, location string, route protocol.Route, treasury common.Address) (found Inspection, err error) {
	var f *file
	var sums database.Checksums
	var isOlder bool
	if !database.IsPostgres(location) {
		if f, err = fileAt(location); err != nil {
			return found, err
		}
		defer f.close()
		// SECURITY: even a reader would apply another file's log.
		if found.Stale, _, err = f.doubt(); err != nil || found.Stale != "" {
			return found, err
		}
		if sums, isOlder, err = f.checksums(ctx); err != nil {
			return found, err
		}
	}
	db, err := connect(location, sums != database.NoChecksums && !isOlder)
	if err != nil {
		return found, err
	}
	defer db.db.Close()
	db.file = f
	err = db.base.peek(ctx, func(t *session) error { return t.inspect(db.viewOf(route, treasury), &found) })
	return found, err
}

func (t *session) inspect(route *Store, found *Inspection) (err error) {
	if t.store.db.IsPostgres {
		if err := t.checkStandby(); err != nil {
			return err
		}
		var settings durability
		if err := t.each(settings.scan, selectDurability); err != nil {
			return err
		} else if err := settings.check(false); err != nil {
			return err
		}
		found.Risks = settings.risks()
	}
	all := map[int64]listing{0: {}}
	if exists, err := t.hasTable("gateway_routes"); err != nil {
		return err
	} else if exists {
		if all, err = t.listings(); err != nil {
			return err
		}
	}
	if err := route.findIn(all); err != nil {
		return err
	}
	t = t.on(route)
	if exists, err := t.hasTable("gateway_state"); !exists {
		return err
	}
	if err := t.loadAnyState(); err != nil {
		return err
	}
	if found.IsOlder, found.Stale = t.state.Schema < schemaVersion, t.state.Stale; found.IsOlder {
		return nil
	}
	if err := loadStates(t); err != nil {
		return err
	}
	isDump, err := t.isDump()
	if isDump {
		found.Stale = cmp.Or(found.Stale, isCopy)
	}
	return cmp.Or(err, t.checkEnds())
}
