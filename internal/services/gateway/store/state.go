package store

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// state is the one row of a route that every transaction reads, and every write with the lock replaces. It is stored as JSON.
type state struct {
	// Schema is the schemaVersion that wrote the database. Every later version keeps this field, and the table that holds it.
	Schema   int
	Identity string
	Stale    string `json:",omitempty"` // why the database needs a recovery

	// AwaitsProof means that it is stale on its destination's word, and that the destination has yet to show the link.
	AwaitsProof bool `json:",omitzero"`

	// Losses rises when the route goes stale, and again when it is recovered.
	Losses int64 `json:",omitzero"`
	// EventAtLoss is what LastEvent was when it last went stale.
	EventAtLoss int64 `json:",omitzero"`

	Receipts receipts `json:",omitzero"`
	Unspared unspared `json:",omitzero"`
	OlderSeq int64    `json:",omitzero"` // the last of schema 12 and before
	// Logged counts the rows that each index's log has had.
	Logged [indexCount]int64 `json:",omitzero"`

	Recoveries  [len(protocol.Sides)]Recovery `json:",omitzero"`
	CutBlocks   [len(protocol.Sides)]uint64   `json:",omitzero"` // those of the last recovery that ended
	FoundAt     int64                         `json:",omitzero"` // when a recovery last stored rows in gateway_found, or 0
	RecoveredAt int64                         `json:",omitzero"` // when the last recovery ended, or 0 once that is over the retention ago

	OldKeys    [len(protocol.Sides)]OldKeys `json:",omitzero"`
	HasOldKeys bool                         `json:",omitzero"` // whether gateway_old_keys has rows

	HasLostOrphans bool `json:",omitzero"` // whether gateway_lost_orphans has rows

	Compared [len(protocol.Sides)]Compared `json:",omitzero"`

	// AnchorsStood has when each last ledger of onward payments was last found to have their anchors, by chain ID.
	AnchorsStood map[uint64]int64 `json:",omitempty"`

	// PrunedDeadline is the latest valid_before of an order that has been pruned.
	PrunedDeadline uint64 `json:",omitzero"`

	Newest               mark
	LastBatch, LastEvent int64
	PrunedEvent          int64 `json:",omitzero"` // the last that has been deleted
	ChainEnds            [2][]byte
	LinkSecret           []byte             `json:",omitempty"`
	LinkedAt             int64              `json:",omitzero"` // the time of the newest link that was sealed, or of the last recovery
	Queues               [len(Queues)]tally `json:"Routes"`
	Refills              protocol.Amount    `json:",omitzero"`

	// AccountsAfter is the last event before the first payment of an account that has a name, or nil if there has been none.
	AccountsAfter *int64 `json:",omitempty"`
	// EventRows is the last ordinal of a row of events.
	EventRows int64 `json:",omitzero"`
	// PrunedEntry and PrunedCosts are the highest keys that have been deleted from those tables.
	PrunedEntry int64                      `json:",omitzero"`
	PrunedCosts [len(protocol.Sides)]int64 `json:",omitzero"`
	// LongLived counts the rows of entries that isLongLived selects.
	LongLived int64 `json:",omitzero"`

	Unwitnessed unwitnessed `json:",omitzero"`
	Unnoted     unnoted     `json:",omitzero"`
	HasNotes    bool        `json:",omitzero"` // whether gateway_notes has rows

	Unrecorded unrecorded `json:",omitzero"`

	Books  Books  `json:",omitzero"`
	Cursor Cursor `json:",omitzero"`

	// Latest is the highest time that a commit has seen, since redate last ended.
	Latest int64
	Eras   []era `json:",omitempty"`
	// MostLag is the longest lag that a payment has had.
	MostLag int64 `json:",omitzero"`

	ClosedDay int64 `json:",omitzero"` // on which no daily limit has room, because a loss has made its spending unknown

	Leases map[string]lease

	// wasStale is whether the stored row is.
	wasStale bool
}

// mark names a payment in a way that tells it from one that got the same Seq after a loss of data.
type mark struct {
	Seq, Created int64
	Stamp        uint64 `json:",omitzero"`
}

// tally sums up one queue.
type tally struct {
	Queued, Deferred, Sending   int64           `json:",omitzero"`
	QueuedAmount, SendingAmount protocol.Amount `json:",omitzero"`
	Waiting                     payments.Reason `json:",omitzero"`
	Returned                    int64           `json:",omitzero"` // the highest Seq that has left the queue and come back
	// FirstPage is one before which no payment is in the queue, so that readers pass no dead rows of earlier ones.
	FirstPage int64 `json:",omitzero"`
}

// clock is the SQL for the time, by the one clock that all replicas share.
func (db *DB) clock() string {
	if db.db.IsPostgres {
		return "CAST(extract(epoch FROM clock_timestamp()) * 1000000 AS BIGINT)"
	}
	return "trestle_now()"
}

// queueState comes before parseState.
func (t *session) queueState() {
	oldestRunning := "0"
	if t.store.db.IsPostgres {
		oldestRunning = "txid_snapshot_xmin(txid_current_snapshot())"
	}
	t.queue(func(row scanner) error {
		return row.Scan(&t.version, &t.stateBody, &t.now, &t.oldestRunning, &t.lastEvent, &t.receipt.version, &t.receipt.fence)
	}, "SELECT version, body, "+t.store.clock()+", "+oldestRunning+`,
		coalesce((SELECT last FROM gateway_last_events WHERE route = $1 ORDER BY last DESC LIMIT 1), 0),
		coalesce((SELECT version FROM gateway_receipts WHERE process = $2 ORDER BY version DESC LIMIT 1), 0),
		coalesce((SELECT fence FROM gateway_receipts WHERE process = $2 ORDER BY version DESC LIMIT 1), 0)
		FROM gateway_state ORDER BY version DESC LIMIT 1`, t.store.number, t.store.process)
}

// loadStates gives some routes of a snapshot their states, in one round trip. It fails if one has lost a commit of this process.
func loadStates(routes ...*session) error {
	for _, t := range routes {
		t.queueState()
	}
	for _, t := range routes {
		if err := t.parseState(schemaVersion); err != nil {
			return err
		} else if err := t.checkNotLost(); err != nil {
			return err
		}
	}
	return nil
}

// loadAnyState is for a database that may have an older schema.
func (t *session) loadAnyState() error {
	t.queue(func(row scanner) error { return row.Scan(&t.version, &t.stateBody, &t.now) },
		"SELECT version, body, "+t.store.clock()+" FROM gateway_state ORDER BY version DESC LIMIT 1")
	return t.parseState(0)
}

func (t *session) parseState(oldestSchema int) error {
	if err := t.flush(); err != nil {
		return err
	}
	// Unmarshal goes on after a field of the wrong type. Every transaction checks, since another replica may migrate at any time.
	t.state = state{}
	switch err, own := json.Unmarshal(t.stateBody, &t.state), t.store.identity; {
	case (t.state.Schema < oldestSchema || t.state.Schema > schemaVersion) && json.Valid(t.stateBody):
		return fmt.Errorf("%w: it has schema %d, and this release reads schema %d", ErrForeign, t.state.Schema, schemaVersion)
	case err != nil:
		return fmt.Errorf("%w: %w", errCorrupt, err)
	case own != "" && t.state.Identity != "" && t.state.Identity != own:
		return fmt.Errorf("%w: it is for %s, but the key and the deployment file are for %s", ErrForeign, t.state.Identity, own)
	}
	t.state.LastEvent, t.state.wasStale = max(t.state.LastEvent, t.lastEvent), t.state.Stale != ""
	_, _ = t.trueTime() // It notices when the clocks part.
	if t.store.hasMetDamage.Load() {
		t.state.Stale = cmp.Or(t.state.Stale, isDamaged)
	}
	return nil
}

func (t *session) saveState() {
	if (t.state.Stale != "") != t.state.wasStale {
		t.state.Losses++
	}
	if t.state.Stale != "" && !t.state.wasStale {
		t.state.EventAtLoss = t.state.LastEvent
		t.fenceOff()
	}
	// A new key lets readers find the row at once, even while a long backup keeps all its old versions.
	old := t.version
	t.version = max(old, t.state.Receipts.Floor) + 1
	t.state.Latest = max(t.state.Latest, t.now, t.store.ledgerTime.Load())
	body, _ := json.Marshal(t.state) // A state always encodes.
	t.exec("UPDATE gateway_state SET version = $1, body = $2, arrivals = $3 WHERE version = $4", t.version, body, t.oldestRunning, old)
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
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// NeedsRecovery returns why the database is known to have lost data, or "". Accept, Cancel and Seal then fail with ErrStale.
func (s *Store) NeedsRecovery(ctx context.Context) (string, error) {
	return reading(ctx, s, func(t *session) (string, error) { return t.state.Stale, nil })
}

// MarkStale stops one route until it is recovered. The others go on.
func (s *Store) MarkStale(ctx context.Context, why string) error {
	return s.write(ctx, func(t *session) error {
		if t.state.Stale == isDamaged { // Reinstate must not undo this too.
			t.state.Stale += "; " + why
		}
		t.state.Stale = cmp.Or(t.state.Stale, why)
		return nil
	})
}

// MarkAllStale records that every route has lost data, also those that this process does not serve.
func (db *DB) MarkAllStale(ctx context.Context, why string) error {
	routes, err := db.views(ctx)
	for i := 0; i < len(routes) && err == nil; i++ {
		err = routes[i].write(ctx, func(t *session) error {
			t.markLost(why)
			return nil
		})
	}
	return err
}
