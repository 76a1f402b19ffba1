// Package index keeps a searchable copy of what the bridge's two contracts have logged, in SQLite or PostgreSQL.
//
// It stores facts, each under the block that logged it, and never a transfer's stage. A Follower adds each ledger's
// blocks once their logs add up to the contract's own counts. A reorg deletes the facts past the fork. A Snapshot joins
// the two ledgers' facts into transfers when asked, and reads them in order as a stream of changes.
//
// So the ledgers can be followed apart, in any order, and the whole index can be thrown away and rebuilt.
package index
