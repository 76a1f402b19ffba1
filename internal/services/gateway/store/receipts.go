package store

import (
	"fmt"
	"time"
)

// A receipt lets a process tell whether the database still has all that was confirmed to it. Each of its commits raises the version of
// its own row, and is confirmed together with every earlier commit of any process. So it need only remember the last version, and find that.
//
// That and the ledgers' links are the only signs of loss that come from outside the database. Which server answers, and on which
// timeline, says nothing: a restart can change the timeline, and a restore can keep it.

// receiptsMigration adds a row for each process that has written to the route.
var receiptsMigration = migration{
	statements:   "CREATE TABLE gateway_receipts (process BIGINT, version BIGINT, fence BIGINT NOT NULL, PRIMARY KEY (process, version))",
	postgresOnly: "ALTER TABLE gateway_receipts SET (vacuum_truncate = false)",
}

const wentBack = "it lacks commits that a running replica had made"

// receiptEvery is how long a replica goes without a write that holds the lock.
const receiptEvery = time.Second

// receipt is a process's row. Its version is 0 if there is none.
type receipt struct {
	version int64
	// fence changes when the route goes stale, and a commit that has read the old one then fails.
	fence int64
}

// receipts is the state's part.
type receipts struct {
	// Floor stands for all receipts from before the last recovery.
	Floor int64 `json:",omitzero"`
}

// hasLost reports whether the database lacks a commit that had been confirmed to this process when the transaction began.
func (t *session) hasLost() bool { return max(t.receipt.version, t.state.Receipts.Floor) < t.confirmed }

func (t *session) checkNotLost() error {
	if t.hasLost() {
		t.store.db.Reconnect() // It may be reading a primary that has been replaced.
		return fmt.Errorf("%w: %s", ErrStale, wentBack)
	}
	return nil
}

// sign comes last in a commit. The row's lock gives this process's commits their versions in the order in which the log has them.
// Only a write that holds the route's lock may make the row.
func (t *session) sign() {
	least := max(t.receipt.version, t.confirmed, t.state.Receipts.Floor)
	if t.receipt.version == 0 {
		t.receipt.version = least + 1
		t.exec("INSERT INTO gateway_receipts VALUES ($1, $2, 0)", t.store.process, t.receipt.version)
		return
	}
	t.queue(func(row scanner) error { return row.Scan(&t.receipt.version) }, `UPDATE gateway_receipts
		SET version = greatest(version, $1) + 1, fence = CASE WHEN fence = $2 THEN fence END WHERE process = $3 AND version >= $4 RETURNING version`,
		least, t.receipt.fence, t.store.process, t.receipt.version)
}

// fenceOff lets no arrival that was decided before this commit be stored after it.
//
// SECURITY: a frozen replica could otherwise store a payment, long after a recovery had found its key on a ledger.
func (t *session) fenceOff() {
	t.exec("UPDATE gateway_receipts SET fence = fence + 1")
	t.receipt.fence++
}

// needsReceipt keeps an idle replica's receipt new, so that it notices the loss of what a replica did that has died with the database.
// That write also takes the arrivals in while no replica leads.
func (s *Store) needsReceipt() bool {
	last := s.wroteAt.Load()
	return (s.db.IsPostgres || s.hasArrivals.Load()) && (last == nil || time.Since(*last) >= receiptEvery)
}
