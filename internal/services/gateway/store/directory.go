package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
)

// directoryMigration adds what the owner manages. Each account is one row, whose version is the number of its last change.
// Row 0 is the header.
var directoryMigration = migration{
	statements: `
CREATE TABLE gateway_directory (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_directory_by_version ON gateway_directory (version);
CREATE TABLE gateway_directory_log (number BIGINT PRIMARY KEY, account BIGINT NOT NULL, request BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE INDEX gateway_directory_log_by_account ON gateway_directory_log (account, number);
CREATE INDEX gateway_directory_log_by_request ON gateway_directory_log (request)`,
	fill: func(t *session) error {
		if t.store.number == 0 {
			t.saveDirectoryRow(0, 0, header{Secret: rand.Text()})
		}
		return nil
	},
}

// header is what the directory has besides its accounts.
type header struct {
	// Version is the number of the last change, or 0.
	Version int64
	// Secret is the same on all replicas, and no caller knows it.
	Secret string
	// Confirmed is what the routes' Losses added up to when the owner last confirmed the list.
	Confirmed int64
}

// Account is what the owner has set for one account. Its Name is payments.MainAccount for the one whose payments have none.
type Account struct {
	Name        string
	Created     time.Time
	IsSuspended bool
	Limits      payments.Limits
	Keys        []Key
	Webhooks    []Webhook
}

// Key is an API key without its secret. One that a file declares is stored only once it is revoked.
type Key struct {
	payments.Key
	Account string
	SHA256  string
	// Salt gives the secret again, together with that of the owner's key which issued it.
	Salt string
}

// Webhook is a payments.Webhook with its Secret.
type Webhook struct {
	payments.Webhook
	// Feed is the name of its position.
	Feed string
	// OldSecret signs too, until OldUntil.
	OldSecret string
	OldUntil  time.Time
}

// NameOf returns what the owner calls the account of some payments.
func NameOf(account string) string { return cmp.Or(account, payments.MainAccount) }

// AccountNamed undoes NameOf.
func AccountNamed(name string) string {
	if name == payments.MainAccount {
		return ""
	}
	return name
}

// Directory is all accounts at one moment. Nobody changes it.
type Directory struct {
	header
	Accounts map[string]*Account
	Keys     map[string]*Key // by SHA256
	// IsUnconfirmed means that the database has lost data since the owner last confirmed the list, so a change may be missing.
	IsUnconfirmed bool
}

// directoryRead is the outcome of reading the Directory.
type directoryRead struct {
	began time.Time
	// Directory is the last that was read without an error.
	*Directory
	err error
}

// directoryEvery spaces a process's reads of the Directory, however many callers want a new one.
const directoryEvery = 50 * time.Millisecond

// Directory returns one that has every change which was acknowledged longer ago than some age. Callers share their reads.
//
// SECURITY: if it cannot read the database, it fails. An older answer could have a key that is revoked.
func (db *DB) Directory(ctx context.Context, age time.Duration) (*Directory, error) {
	now := time.Now()
	if last := db.directory.Load(); last != nil && last.err == nil && last.began.After(now.Add(-age)) {
		return last.Directory, nil
	}
	select {
	case db.readingDirectory <- struct{}{}:
		defer func() { <-db.readingDirectory }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	last := cmp.Or(db.directory.Load(), &directoryRead{Directory: new(Directory)})
	if last.began.After(now) || last.err == nil && last.began.After(now.Add(-age)) {
		return last.Directory, last.err
	}
	service.Sleep(ctx, directoryEvery-time.Since(last.began))
	next := &directoryRead{began: time.Now()}
	if next.Directory, next.err = db.readDirectory(ctx, last.Directory); next.err != nil {
		next.Directory = last.Directory
	}
	if next.err == nil || ctx.Err() == nil {
		db.directory.Store(next)
	}
	return next.Directory, next.err
}

func (db *DB) readDirectory(ctx context.Context, known *Directory) (*Directory, error) {
	next, err := across(ctx, db, func(routes []*session) (*Directory, error) { return directoryAfter(routes, known) })
	if err == nil && next.Version < known.Version && !next.IsUnconfirmed {
		return nil, db.confirmLostChange(ctx, known.Version)
	}
	return next, err
}

// confirmLostChange asks the server that takes writes, since a reader may have reached a primary that has been replaced.
//
// SECURITY: the change that is gone may have revoked a key.
func (db *DB) confirmLostChange(ctx context.Context, version int64) error {
	var isLost bool
	if err := db.writeDirectory(ctx, func(_ *session, h header, _ int64) error { isLost = h.Version < version; return nil }); err != nil {
		return err
	} else if !isLost {
		db.db.Reconnect()
		return errUnsteady
	}
	return cmp.Or(db.MarkAllStale(ctx, wentBack), fmt.Errorf("%w: %s", ErrStale, wentBack))
}

// directoryAfter reads only the accounts that have changed since a known Directory, unless the database has lost that one.
func directoryAfter(routes []*session, known *Directory) (*Directory, error) {
	t, next, isLogged := routes[0], *known, map[int64]bool{}
	t.queueSet(isLogged, "SELECT number FROM gateway_directory_log WHERE number = $1", known.Version)
	changes := t.queueChanges("number > $1 ORDER BY number", known.Version)
	losses, err := readHeader(routes, &next.header)
	if err == nil && slices.ContainsFunc(*changes, func(c loggedChange) bool { return c.isMissing() || c.logged > next.Version }) {
		return nil, errAccountIsOld
	}
	if next.IsUnconfirmed = losses != next.Confirmed; err != nil || next.Version == known.Version {
		return &next, err
	}
	t.needsConfirming = true
	after := int64(0)
	if next.Accounts, next.Keys = map[string]*Account{}, map[string]*Key{}; isLogged[known.Version] {
		after, next.Accounts, next.Keys = known.Version, maps.Clone(known.Accounts), maps.Clone(known.Keys)
	}
	changed, err := decodeRows[Account](t, "SELECT body FROM gateway_directory WHERE version > $1 AND id <> 0", after)
	for i := range changed {
		account := &changed[i]
		for _, key := range cmp.Or(next.Accounts[account.Name], new(Account)).Keys {
			delete(next.Keys, key.SHA256)
		}
		for at := range account.Keys {
			next.Keys[account.Keys[at].SHA256] = &account.Keys[at]
		}
		next.Accounts[account.Name] = account
	}
	return &next, err
}

// loggedChange has the number of an entry of the log, and the version of its account's row, which the same commit raised.
type loggedChange struct{ account, logged, stored int64 }

// SECURITY: a disk that drops a write returns the row's older version, in which a revoked key works.
func (c loggedChange) isMissing() bool { return c.account != 0 && c.stored < c.logged }

var errAccountIsOld = fmt.Errorf("%w: an account lacks a change that its log has", errCorrupt)

func (t *session) queueChanges(where string, args ...any) *[]loggedChange {
	found := new([]loggedChange)
	t.queue(func(rows scanner) error {
		var c loggedChange
		err := rows.Scan(&c.account, &c.logged, &c.stored)
		*found = append(*found, c)
		return err
	}, "SELECT account, number, coalesce((SELECT version FROM gateway_directory WHERE id = account), 0) FROM gateway_directory_log WHERE "+where, args...)
	return found
}

// readHeader also loads some routes' states, and returns the sum of their Losses.
func readHeader(routes []*session, into *header) (losses int64, _ error) {
	var body []byte
	routes[0].queue(func(row scanner) error { return row.Scan(&body) }, "SELECT body FROM gateway_directory WHERE id = 0")
	for _, t := range routes {
		t.queueState()
	}
	for _, t := range routes {
		if err := t.parseState(schemaVersion); err != nil {
			return 0, err
		}
		// A loss that has been noticed counts at once, though the route's next write has yet to record it.
		if losses += t.state.Losses; !t.state.wasStale && t.hasLost() {
			losses++
		}
	}
	if json.Unmarshal(body, into) != nil {
		return 0, errCorrupt
	}
	return losses, nil
}

// decodeRows returns the rows of a query that selects JSON.
func decodeRows[T any](t *session, text string, args ...any) ([]T, error) {
	bodies, err := column[[]byte](t, text, args...)
	all := make([]T, len(bodies))
	for i, body := range bodies {
		if json.Unmarshal(body, &all[i]) != nil {
			return nil, errCorrupt
		}
	}
	return all, err
}

func (t *session) saveDirectoryRow(id, version int64, value any) {
	body, _ := json.Marshal(value) // These always encode.
	t.insert("gateway_directory", []row{{[]int64{id, version}, body}}, "ON CONFLICT (id) DO UPDATE SET version = excluded.version, body = excluded.body")
}
