// Package index is the API's indexer. It keeps a searchable copy of the contracts' events in SQLite or PostgreSQL.
//
// The index stores decoded events ("facts") under the block that logged them, and never stores a transfer's stage. An Indexer
// adds a ledger's blocks once their logs add up to the contract's own totals, and after a reorg it deletes the facts past the
// fork. A Snapshot joins the two ledgers' facts into transfers on request, or reads them in order as a stream of changes.
//
// Entries are stored in runs (runs.go), and found through postings (search.go) that lie in sorted segments (merge.go).
//
// The ledgers can therefore be indexed independently, and the whole index can be deleted and rebuilt. After a takeover, it
// also reads the tables that version 1 left in the database, or restores them from the old bridge's logs.
package index
