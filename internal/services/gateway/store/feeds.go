package store

import (
	"context"
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

// The webhooks' positions have tables and a lock of their own, so no payment waits for them. One commit has the writes of all
// of a replica's webhooks.

// feedsMigration gives each webhook a row that names it, and one whose version rises with each change, as the state's does.
var feedsMigration = migration{
	statements: `
CREATE TABLE gateway_webhooks (id BIGINT PRIMARY KEY, body BYTEA NOT NULL);
CREATE TABLE gateway_feeds (id BIGINT, version BIGINT, body BYTEA NOT NULL, PRIMARY KEY (id, version))`,
	postgresOnly: "ALTER TABLE gateway_feeds SET (vacuum_truncate = false)",
	fill: func(t *session) error {
		var old struct {
			Webhooks map[string]int64
			Rounds   map[string]int
			Behind   map[string]*big.Int
		}
		err := json.Unmarshal(t.stateBody, &old)
		var hooks []*hook
		for name, position := range old.Webhooks {
			hooks = append(hooks, &hook{Name: name, Position: position, Round: old.Rounds[name], Behind: old.Behind[name]})
		}
		t.saveHooks(hooks)
		for job := range t.state.Leases {
			if strings.HasPrefix(job, "webhook ") {
				delete(t.state.Leases, job)
			}
		}
		return err
	},
}

// feedsEvery spaces those commits.
const feedsEvery = 25 * time.Millisecond

// hook is a webhook's row of gateway_feeds, as JSON.
type hook struct {
	Name     string
	Version  int64    // or 0, if it has no row
	Position int64    // the last event that it has received
	Round    int      `json:",omitzero"`  // how many events after that are being sent to it
	Behind   *big.Int `json:",omitempty"` // a bit for each of those, set if it waits behind a request that is aside
	Lease    lease    `json:",omitzero"`

	isForgotten bool
}

func (h *hook) id() int64 { return shortOfText(h.Name) }

func (t *session) queueHooks(found *[]*hook, where string, args ...any) {
	t.queue(func(rows scanner) error {
		var body []byte
		one := new(hook)
		if err := rows.Scan(&body); err != nil {
			return err
		} else if json.Unmarshal(body, one) != nil {
			return errCorrupt
		}
		*found = append(*found, one)
		return nil
	}, "SELECT (SELECT body FROM gateway_feeds f WHERE f.id = w.id ORDER BY version DESC LIMIT 1) FROM gateway_webhooks w"+where, args...)
}

func (t *session) allHooks() (all []*hook, _ error) {
	t.queueHooks(&all, "")
	err := t.flush()
	return all, err
}

func (t *session) saveHooks(changed []*hook) {
	var named, rows []row
	for _, h := range changed {
		switch {
		case h.isForgotten:
			continue
		case h.Version == 0:
			named = append(named, row{[]int64{h.id()}, []byte(h.Name)})
		default:
			t.exec("DELETE FROM gateway_feeds WHERE id = $1 AND version = $2", h.id(), h.Version)
		}
		h.Version++
		body, _ := json.Marshal(h) // A hook always encodes.
		rows = append(rows, row{[]int64{h.id(), h.Version}, body})
	}
	t.insert("gateway_webhooks", named, "")
	t.insert("gateway_feeds", rows, "")
}

// feedWrite is a change of one webhook that waits for a commit.
type feedWrite struct {
	name string
	// check may refuse the change. An error of do fails the whole commit.
	check, do func(*session, *hook) error
	refusal   error
	done      chan error
}

// writeHook returns once the change is durable.
func (db *DB) writeHook(ctx context.Context, name string, check, do func(*session, *hook) error) error {
	write := &feedWrite{name: name, check: check, do: do, done: make(chan error, 1)}
	select {
	case db.feedWrites <- write:
	case <-db.background.Done():
		return errClosed
	case <-ctx.Done():
		return ctx.Err()
	}
	return <-write.done // It must not run after its caller has gone on.
}

func (db *DB) writeFeeds(ctx context.Context) {
	for {
		var writes []*feedWrite
		select {
		case first := <-db.feedWrites:
			writes = append(writes, first)
		case <-ctx.Done():
			return
		}
		for isWaiting := true; isWaiting; {
			select {
			case next := <-db.feedWrites:
				writes = append(writes, next)
			default:
				isWaiting = false
			}
		}
		next, err := time.Now().Add(feedsEvery), db.commitFeeds(ctx, writes)
		for _, write := range writes {
			if err != nil {
				write.refusal = err
			}
			write.done <- write.refusal
		}
		service.Sleep(ctx, time.Until(next))
	}
}

func (db *DB) commitFeeds(ctx context.Context, writes []*feedWrite) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	return db.base.transact(ctx, feedsLock, func(t *session) error {
		var stored, changed []*hook
		t.queueState()
		t.queueHooks(&stored, " WHERE id = ANY($1)", mapped(writes, func(w *feedWrite) int64 { return shortOfText(w.name) }))
		if err := t.parseState(schemaVersion); err != nil {
			return err
		}
		byName := map[string]*hook{}
		for _, h := range stored {
			byName[h.Name] = h
		}
		for _, w := range writes {
			if byName[w.name] == nil {
				byName[w.name] = &hook{Name: w.name}
			}
			h := byName[w.name]
			if w.refusal = w.check(t, h); w.refusal != nil {
				continue
			} else if err := w.do(t, h); err != nil {
				return err
			} else if !slices.Contains(changed, h) {
				changed = append(changed, h)
			}
		}
		if len(changed) == 0 {
			return nil
		}
		t.saveHooks(changed)
		return t.commit(nil)
	})
}
