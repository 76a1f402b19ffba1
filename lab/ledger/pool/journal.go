package pool

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/rlp"
)

const journalPrefix = "trestle-pooled"

// journal is a copy of the pool in the chain's database. Writes to that survive a crash in the order that they were made,
// so the copy always matches the head that the node wakes up with.
type journal struct {
	db      ethdb.KeyValueStore
	changes map[common.Hash]*types.Transaction // not yet written; nil for one that has left. The pool's lock guards it.
	written atomic.Uint64                      // how many writes have added a transaction
	failure atomic.Pointer[error]

	syncing sync.Mutex
	synced  uint64
}

type journalled struct {
	Tx      *types.Transaction
	SinceNs uint64
}

// Resume fills an empty pool with what it held in db, and keeps it there from now on.
func (p *Pool) Resume(db ethdb.KeyValueStore) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	rows := db.NewIterator([]byte(journalPrefix), nil)
	defer rows.Release()
	for rows.Next() {
		var row journalled
		if err := rlp.DecodeBytes(rows.Value(), &row); err != nil {
			return fmt.Errorf("read the waiting transactions: %w", err)
		}
		row.Tx.SetTime(time.Unix(0, int64(row.SinceNs)))
		p.insert(p.sender(row.Tx), row.Tx)
	}
	p.journal = &journal{db: db, changes: map[common.Hash]*types.Transaction{}}
	p.journal.written.Store(1) // what a killed process wrote may not have reached the disk
	return rows.Error()
}

// Sync returns once every transaction that the pool has taken would survive a loss of power. Callers that arrive together
// share one fsync. After a failure it always fails.
func (p *Pool) Sync() error {
	j := p.journal
	if j == nil {
		return nil
	}
	wanted := j.written.Load()
	j.syncing.Lock()
	defer j.syncing.Unlock()
	if j.synced < wanted {
		j.synced = j.written.Load()
		j.check(j.db.SyncKeyValue())
	}
	if failure := j.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (j *journal) check(err error) {
	if err != nil {
		j.failure.CompareAndSwap(nil, &err)
	}
}

func (j *journal) note(hash common.Hash, tx *types.Transaction) {
	if j != nil {
		j.changes[hash] = tx
	}
}

// write saves the changes all at once, without waiting for the disk.
func (j *journal) write() {
	if j == nil || len(j.changes) == 0 {
		return
	}
	batch, added := j.db.NewBatch(), false
	defer batch.Close()
	for hash, tx := range j.changes {
		key := append([]byte(journalPrefix), hash[:]...)
		if tx == nil {
			j.check(batch.Delete(key))
			continue
		}
		row, err := rlp.EncodeToBytes(journalled{tx, uint64(tx.Time().UnixNano())})
		j.check(err)
		j.check(batch.Put(key, row))
		added = true
	}
	j.changes = map[common.Hash]*types.Transaction{}
	if j.check(batch.Write()); added {
		j.written.Add(1)
	}
}
