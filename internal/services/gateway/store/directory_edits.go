package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"trestle.example/trestle/client/payments"
)

// ErrListChanged refuses to confirm a list that the owner has not seen.
var ErrListChanged = errors.New("that is not the version of the present list of accounts; read the list again")

// Edit is the owner's request to change the Directory.
type Edit struct {
	// AccountChange is its entry of the log. The store sets the Number and Created.
	payments.AccountChange
	// Request is an idempotency key, or empty. Digest tells its request from any other.
	Request, Digest string
}

// Edited is an account after an Edit, with that one's entry of the log. If the Edit is a repeat, the account is as it is now.
type Edited struct {
	Account
	Change payments.AccountChange
}

// EditAccount changes one account and logs that, in one commit. apply is given an account without a Name if none is stored.
// It completes the entry of the log. The error is ErrConflict if the Edit's idempotency key was used for another.
func (db *DB) EditAccount(ctx context.Context, edit Edit, apply func(*Account, *payments.AccountChange) error) (after Edited, _ error) {
	id := shortOfText(edit.Account)
	err := db.editDirectory(ctx, &edit, func(t *session, h *header, losses int64, isRepeat bool) error {
		changes := t.queueChanges("account = $1 ORDER BY number DESC LIMIT 1", id)
		stored, err := decodeRows[Account](t, "SELECT body FROM gateway_directory WHERE id = $1", id)
		if slices.ContainsFunc(*changes, loggedChange.isMissing) {
			return errAccountIsOld
		}
		if after.Account = append(stored, Account{})[0]; err != nil || isRepeat {
			return err
		}
		before := slices.Clone(after.Webhooks)
		if err := apply(&after.Account, &edit.AccountChange); err != nil {
			return err
		}
		after.Name = edit.Account
		err = t.matchFeeds(before, &after.Account, edit.Number, losses != h.Confirmed)
		t.saveDirectoryRow(id, edit.Number, after.Account)
		return err
	})
	after.Change = edit.AccountChange
	return after, err
}

// ConfirmDirectory ends IsUnconfirmed, if the Directory has some version.
func (db *DB) ConfirmDirectory(ctx context.Context, edit Edit, version int64) (payments.AccountChange, error) {
	err := db.editDirectory(ctx, &edit, func(_ *session, h *header, losses int64, isRepeat bool) error {
		if h.Confirmed = losses; h.Version != version && !isRepeat {
			return ErrListChanged
		}
		return nil
	})
	return edit.AccountChange, err
}

// ConfirmUnmanaged ends IsUnconfirmed if the Directory has never been changed, and reports whether that is so. It is for a
// gateway that has no owner.
func (db *DB) ConfirmUnmanaged(ctx context.Context) (isUnmanaged bool, _ error) {
	err := db.writeDirectory(ctx, func(t *session, h header, losses int64) error {
		if h.Confirmed, isUnmanaged = losses, h.Version == 0; isUnmanaged {
			t.saveDirectoryRow(0, 0, h)
		}
		return nil
	})
	return isUnmanaged, err
}

// writeDirectory writes as a route does, so this process notices if the commit is lost.
func (db *DB) writeDirectory(ctx context.Context, do func(t *session, h header, losses int64) error) error {
	first := slices.MinFunc(db.servedRoutes(), func(a, b *Store) int { return cmp.Compare(a.number, b.number) })
	return first.write(ctx, func(t *session) error {
		t.lock(feedsLock)
		routes, err := t.routes()
		if err != nil {
			return err
		}
		var h header
		losses, err := readHeader(routes, &h)
		if err != nil {
			return err
		}
		return do(t, h, losses)
	})
}

// editDirectory has a link of the Witness follow the change, which gives away a database that has lost it.
func (db *DB) editDirectory(ctx context.Context, edit *Edit, do func(t *session, h *header, losses int64, isRepeat bool) error) error {
	return db.writeDirectory(ctx, func(t *session, h header, losses int64) error {
		earlier, err := decodeRows[Edit](t, "SELECT body FROM gateway_directory_log WHERE request = $1", cmp.Or(shortOfText(edit.Request), 2)) // No hash is even.
		switch {
		case err != nil:
			return err
		case len(earlier) > 0 && earlier[0].Digest != edit.Digest:
			return ErrConflict
		case len(earlier) > 0:
			*edit = earlier[0]
			return do(t, &h, losses, true)
		}
		// Numbers keep up with the clock, so a restored database gives none a second time.
		edit.Number, edit.Created = max(h.Version+1, t.now), timeOf(t.now)
		if err := do(t, &h, losses, false); err != nil {
			return err
		}
		h.Version = edit.Number
		body, _ := json.Marshal(edit) // An Edit always encodes.
		t.insert("gateway_directory_log", []row{{[]int64{edit.Number, shortOfText(edit.Account), shortOfText(edit.Request)}, body}}, "")
		t.saveDirectoryRow(0, 0, h)
		t.noteUnwitnessed()
		return nil
	})
}

var managedFeed = regexp.MustCompile(`^[^/]+/[^/]+@\d{16,}$`)

// IsManagedFeed reports whether a name is the Feed of a Webhook. Such a position lasts as long as its Webhook.
func IsManagedFeed(name string) bool { return managedFeed.MatchString(name) }

// feedStart returns the event after which a new webhook begins. That is the newest, unless the owner has yet to confirm the Directory
// after a loss. The webhook may then be one that was lost, whose receiver awaits the ends of payments that were under way.
func (t *session) feedStart(isUnconfirmed bool) (start int64, _ error) {
	if !isUnconfirmed {
		newest, err := column[int64](t, "SELECT max("+lastEventOfRoute+") FROM gateway_routes r")
		return cmp.Or(newest...), err
	}
	routes, err := t.routes()
	if err == nil {
		err = loadStates(routes...)
	}
	for _, route := range routes {
		start = max(start, route.state.EventAtLoss, route.state.PrunedEvent)
	}
	return start, err
}

// matchFeeds starts each new webhook of an account, and forgets those that it no longer has.
func (t *session) matchFeeds(before []Webhook, after *Account, number int64, isUnconfirmed bool) error {
	start, err := t.feedStart(isUnconfirmed)
	if err != nil {
		return err
	}
	for i := range after.Webhooks {
		if w := &after.Webhooks[i]; w.Feed == "" {
			w.Feed = fmt.Sprintf("%s/%s@%016d", after.Name, w.Name, number)
			t.saveHooks([]*hook{{Name: w.Feed, Position: start}})
		}
	}
	for _, old := range before {
		if !slices.ContainsFunc(after.Webhooks, func(w Webhook) bool { return w.Feed == old.Feed }) {
			t.forgetHook(shortOfText(old.Feed))
		}
	}
	return nil
}

// DirectoryLog returns the first changes after a number, of the account with some name, or of all if that is empty.
func (db *DB) DirectoryLog(ctx context.Context, name string, after int64, limit int) ([]payments.AccountChange, error) {
	text, args := "SELECT body FROM gateway_directory_log WHERE number > $1 ORDER BY number LIMIT $2", []any{after, limit}
	if name != "" {
		text, args = "SELECT body FROM gateway_directory_log WHERE number > $1 AND account = $3 ORDER BY number LIMIT $2", append(args, shortOfText(name))
	}
	return across(ctx, db, func(routes []*session) ([]payments.AccountChange, error) {
		routes[0].needsConfirming = true
		return decodeRows[payments.AccountChange](routes[0], text, args...)
	})
}
