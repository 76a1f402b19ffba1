package store

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"time"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// state is the one row that every transaction reads, and every write replaces. It is stored as JSON.
type state struct {
	// Schema is the schemaVersion that wrote the database. Every later version keeps this field, and the table that holds it.
	Schema   int
	Identity string
	Stale    string `json:",omitempty"` // why the database needs a recovery

	Receipts receipts `json:",omitzero"`
	Unspared unspared `json:",omitzero"`

	Recoveries  [len(protocol.Sides)]Recovery `json:",omitzero"`
	CutBlocks   [len(protocol.Sides)]uint64   `json:",omitzero"` // those of the last recovery that ended
	FoundAt     int64                         `json:",omitzero"` // when a recovery last stored rows in gateway_found, or 0
	RecoveredAt int64                         `json:",omitzero"` // when the last recovery ended, or 0 once that is over the retention ago

	OldKeys    [len(protocol.Sides)]OldKeys `json:",omitzero"`
	HasOldKeys bool                         `json:",omitzero"` // whether gateway_old_keys has rows

	HasLostOrphans bool `json:",omitzero"` // whether gateway_lost_orphans has rows

	Compared [len(protocol.Sides)]Compared `json:",omitzero"`

	// PrunedDeadline is the latest valid_before of an order that has been pruned.
	PrunedDeadline uint64 `json:",omitzero"`

	Newest               mark
	LastBatch, LastEvent int64
	PrunedEvent          int64 `json:",omitzero"` // the last that has been deleted
	ChainEnds            [2][]byte
	Queues               [len(Queues)]tally `json:"Routes"`
	Refills              protocol.Amount    `json:",omitzero"`

	Unwitnessed unwitnessed `json:",omitzero"`
	Unnoted     unnoted     `json:",omitzero"`
	HasNotes    bool        `json:",omitzero"` // whether gateway_notes has rows

	Books Books `json:",omitzero"`

	// Latest is the highest time that a commit has seen, since redate last ended.
	Latest int64
	Eras   []era `json:",omitempty"`

	ClosedDay int64 `json:",omitzero"` // on which no daily limit has room, because a loss has made its spending unknown

	Day      int64               // since 1970, in UTC
	Spent    map[string]Spending // on that day, by the name of the API key
	Leases   map[string]lease
	Webhooks map[string]int64    // the last event that each has received
	Rounds   map[string]int      `json:",omitempty"` // how many events after that are being sent to it
	Behind   map[string]*big.Int `json:",omitempty"` // a bit for each of those, set if it waits behind a request that is aside
}

// mark names a payment in a way that tells it from one that got the same Seq after a loss of data.
type mark struct{ Seq, Created int64 }

// tally sums up one queue.
type tally struct {
	Queued, Deferred, Sending   int64           `json:",omitzero"`
	QueuedAmount, SendingAmount protocol.Amount `json:",omitzero"`
	Waiting                     payments.Reason `json:",omitzero"`
	Returned                    int64           `json:",omitzero"` // the highest Seq that has left the queue and come back
}

// loadState also reads the time, from the one clock that all replicas share.
func (t *session) loadState() error { return t.loadStateFrom(schemaVersion) }

func (t *session) loadStateFrom(oldestSchema int) error {
	clock := "0" // SQLite shares this machine's.
	if t.store.db.IsPostgres {
		clock = "CAST(extract(epoch FROM clock_timestamp()) * 1000000 AS BIGINT)"
	}
	var body []byte
	scan := func(row scanner) error { return row.Scan(&t.version, &body, &t.now) }
	if err := t.each(scan, "SELECT version, body, "+clock+" FROM gateway_state ORDER BY version DESC LIMIT 1"); err != nil {
		return err
	}
	t.now = cmp.Or(t.now, time.Now().UnixMicro())
	// Unmarshal goes on after a field of the wrong type. Every transaction checks, since another replica may migrate at any time.
	switch err := json.Unmarshal(body, &t.state); {
	case (t.state.Schema < oldestSchema || t.state.Schema > schemaVersion) && json.Valid(body):
		return fmt.Errorf("%w: it has schema %d, and this release reads schema %d", ErrForeign, t.state.Schema, schemaVersion)
	case err != nil:
		return fmt.Errorf("%w: %w", errCorrupt, err)
	case t.state.Identity != t.store.identity:
		return fmt.Errorf("%w: it is for %s, but the key and the deployment file are for %s", ErrForeign, t.state.Identity, t.store.identity)
	}
	if t.store.hasMetDamage.Load() {
		t.state.Stale = cmp.Or(t.state.Stale, isDamaged)
	}
	return nil
}

func (t *session) saveState() {
	// A new key lets readers find the row at once, even while a long backup keeps all its old versions.
	old := t.version
	t.version = max(old, t.store.version.Load(), t.state.Receipts.Floor) + 1
	t.state.Receipts.sign(t.store.name, t.version)
	t.state.Latest = max(t.state.Latest, t.now, t.store.ledgerTime.Load())
	body, _ := json.Marshal(t.state) // A state always encodes.
	t.exec("UPDATE gateway_state SET version = $1, body = $2 WHERE version = $3", t.version, body, old)
}

func (s *state) checkFresh() error {
	if s.Stale != "" {
		return fmt.Errorf("%w: %s", ErrStale, s.Stale)
	}
	return nil
}

func (s *state) chainEnd(side protocol.Side) (end reads.LinkHash) {
	copy(end[:], s.ChainEnds[side])
	return end
}

// put sets a key of a map that may be nil.
func put[V any](m *map[string]V, key string, value V) {
	if *m == nil {
		*m = map[string]V{}
	}
	(*m)[key] = value
}

// NeedsRecovery returns why the database is known to have lost data, or "". Accept, Cancel and Seal then fail with ErrStale.
func (s *Store) NeedsRecovery(ctx context.Context) (string, error) {
	return reading(ctx, s, func(t *session) (string, error) { return t.state.Stale, nil })
}

// MarkStale records that the database has lost data. Only a recovery undoes that.
func (s *Store) MarkStale(ctx context.Context, why string) error {
	return s.write(ctx, func(t *session) error {
		if t.state.Stale == "" {
			t.state.Stale = why
		}
		return nil
	})
}
