// Package replica is one node's copy of a ledger: it applies the log's entries to the chain and the pool,
// and remembers how far it has come.
package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/pool"
)

// The log shares the chain's database, so that after a crash it is never ahead of the chain.
var cursorKey = []byte("trestle-cursor")

const droppedPrefix = "trestle-dropped"

func recordKey(seq uint64) []byte      { return binary.BigEndian.AppendUint64([]byte("trestle-entry"), seq) }
func droppedKey(tx common.Hash) []byte { return append([]byte(droppedPrefix), tx[:]...) }
func replyKey(key string) []byte       { return []byte("trestle-reply" + key) }

// ErrSuperseded means that another entry took a proposal's place in the log.
var ErrSuperseded = errors.New("another leader's entry came first")

// Cursor is how far a replica has come.
type Cursor struct {
	Seq     uint64
	Head    common.Hash
	Halted  bool
	CatchUp bool `rlp:"optional"`
	// Highest is the greatest block number so far. It is above the head's after a reorg to a shorter branch.
	Highest uint64 `rlp:"optional"`
	// Produced counts the blocks that no reorg made, and CaughtUp those of them that filled a missed slot.
	Produced, CaughtUp uint64 `rlp:"optional"`
}

func (c Cursor) after(e *entry.Entry, head *types.Header) Cursor {
	if e.Replaced == 0 && len(e.Blocks) > 0 {
		c.Produced++
		if c.CatchUp {
			c.CaughtUp++
		}
	}
	c.Seq, c.Head, c.Halted, c.CatchUp = e.Seq, head.Hash(), e.Halted, e.CatchUp
	c.Highest = max(c.Highest, head.Number.Uint64())
	return c
}

// Replica is safe for concurrent use.
type Replica struct {
	*chain.Chain
	Pool *pool.Pool

	log      *slog.Logger
	archive  bool // whether it keeps the entries, to stream them
	applying sync.Mutex
	cursor   atomic.Pointer[Cursor]
	own      atomic.Pointer[proposal]
	applied  mark
	released mark // entries up to here may be streamed
	// dropped mirrors the keys under droppedPrefix. Every new transaction is looked up in it, and on disk
	// each miss would decompress the next key's value, which is an entry of megabytes.
	dropped sync.Map
}

// proposal spares the leader from decoding and executing an entry that it made itself.
type proposal struct {
	data  []byte
	entry *entry.Entry
	last  *chain.Draft
}

// Open resumes from what the chain's database holds. Validators archive the entries, and keep their pool there too.
func Open(c *chain.Chain, poolSize int, archive bool, log *slog.Logger) (*Replica, error) {
	r := &Replica{Chain: c, log: log, archive: archive}
	r.Pool = pool.New(r, c.Signer(), poolSize)
	cursor := Cursor{Head: c.Genesis()}
	if found, err := c.DB().Has(cursorKey); err != nil {
		return nil, err
	} else if found {
		if err := r.read(cursorKey, &cursor); err != nil {
			return nil, fmt.Errorf("read the log's cursor: %w", err)
		}
	}
	// A crash can fall between moving the head and moving the cursor. Step back, and the entry applies anew.
	if err := c.Rewind(cursor.Head); err != nil {
		return nil, err
	}
	r.cursor.Store(&cursor)
	r.applied.raise(cursor.Seq)
	r.released.raise(cursor.Seq)
	if archive {
		if err := r.Pool.Resume(c.DB()); err != nil {
			return nil, err
		}
	}
	return r, r.loadDropped()
}

func (r *Replica) loadDropped() error {
	keys := r.DB().NewIterator([]byte(droppedPrefix), nil)
	defer keys.Release()
	for keys.Next() {
		r.dropped.Store(common.BytesToHash(keys.Key()[len(droppedPrefix):]), nil)
	}
	return keys.Error()
}

// Cursor returns the position after the last entry applied.
func (r *Replica) Cursor() Cursor { return *r.cursor.Load() }

// Applied returns the number of the last entry applied.
func (r *Replica) Applied() uint64 { return r.Cursor().Seq }

// Released returns the number of the last entry that this node has let out.
func (r *Replica) Released() uint64 { return r.released.get() }

// AwaitApplied waits until entry seq is applied.
func (r *Replica) AwaitApplied(ctx context.Context, seq uint64) error {
	return r.applied.await(ctx, seq)
}

// Record waits until entry seq is released, and returns it.
func (r *Replica) Record(ctx context.Context, seq uint64) (record entry.Record, err error) {
	if err := r.released.await(ctx, seq); err != nil {
		return record, err
	}
	return record, r.read(recordKey(seq), &record)
}

// HeadAfter returns the head that an entry left. It is for validators, and for entries that they have released.
func (r *Replica) HeadAfter(seq uint64) (common.Hash, error) {
	for cursor := r.Cursor(); seq > 0; seq-- {
		if seq == cursor.Seq {
			return cursor.Head, nil
		}
		var record entry.Record
		if err := r.read(recordKey(seq), &record); err != nil {
			return common.Hash{}, err
		}
		e, err := record.Decode()
		if err != nil {
			return common.Hash{}, err
		}
		if len(e.Blocks) > 0 {
			return e.Blocks[len(e.Blocks)-1].Hash(), nil
		}
	}
	return r.Genesis(), nil
}

// Dropped reports whether a reorg dropped the transaction for good.
func (r *Replica) Dropped(tx common.Hash) bool {
	_, found := r.dropped.Load(tx)
	return found
}

// Reply returns the answer to the command that had this idempotency key, or nil if no entry has carried it.
func (r *Replica) Reply(key string) ([]byte, error) {
	if found, err := r.DB().Has(replyKey(key)); !found {
		return nil, err
	}
	return r.DB().Get(replyKey(key))
}

// Sync makes everything applied so far survive a loss of power.
func (r *Replica) Sync() error { return r.DB().SyncKeyValue() }

// Prepare encodes the leader's next entry. All its blocks are stored already, but for last, if given.
func (r *Replica) Prepare(e *entry.Entry, last *chain.Draft) ([]byte, error) {
	data, err := e.Encode()
	r.own.Store(&proposal{data, e, last})
	return data, err
}

// Commit applies an entry that the validators have agreed on. It lets the entry out first, so that the
// followers execute it while this node does.
func (r *Replica) Commit(data []byte, now time.Time) error {
	r.applying.Lock()
	defer r.applying.Unlock()
	seq, err := entry.SeqOf(data)
	if err != nil {
		return fmt.Errorf("a committed entry is malformed: %w", err)
	}
	if seq <= r.Applied() {
		return ErrSuperseded
	}
	record := entry.Record{Seq: seq, PublishedNs: uint64(now.UnixNano()), Data: data}
	if err := r.checkNext(record); err != nil {
		return err
	}
	if err := r.keep(record); err != nil {
		return err
	}
	r.released.raise(seq)
	e, err := r.decode(record)
	if err != nil {
		return err
	}
	return r.apply(e, record.PublishedNs)
}

// Accept applies an entry from a peer, unless it is applied already. An invalid one changes nothing.
func (r *Replica) Accept(record entry.Record) error {
	r.applying.Lock()
	defer r.applying.Unlock()
	if record.Seq <= r.Applied() {
		return nil
	}
	if err := r.checkNext(record); err != nil {
		return err
	}
	e, err := record.Decode()
	if err != nil {
		return err
	}
	if err := r.keep(record); err != nil { // not released until it proves valid
		return err
	}
	if err := r.apply(e, record.PublishedNs); err != nil {
		return err
	}
	r.released.raise(record.Seq)
	return nil
}

func (r *Replica) checkNext(record entry.Record) error {
	if next := r.Applied() + 1; record.Seq != next {
		return fmt.Errorf("got entry %d, but this node's next is %d", record.Seq, next)
	}
	return nil
}

func (r *Replica) decode(record entry.Record) (*entry.Entry, error) {
	own := r.own.Swap(nil)
	if own == nil || !bytes.Equal(own.data, record.Data) {
		return record.Decode()
	}
	if own.last == nil {
		return own.entry, nil
	}
	return own.entry, own.last.Store()
}

func (r *Replica) apply(e *entry.Entry, publishedNs uint64) error {
	if len(e.Blocks) == 0 && e.Replaced > 0 {
		return fmt.Errorf("entry %d replaces %d blocks with none", e.Seq, e.Replaced)
	}
	if len(e.Blocks) > 0 {
		if err := r.moveHead(e); err != nil {
			return fmt.Errorf("entry %d: %w", e.Seq, err)
		}
	}
	if e.ForkTime != 0 {
		if err := r.ScheduleFork(e.ForkTime); err != nil {
			return err
		}
	}
	if e.Counterfeit != nil {
		if err := r.AddCounterfeit(*e.Counterfeit); err != nil {
			return err
		}
	}
	if e.Key != "" {
		if err := r.DB().Put(replyKey(e.Key), e.Reply); err != nil {
			return err
		}
	}
	head := r.Head()
	cursor := r.Cursor().after(e, head)
	if err := r.write(cursorKey, cursor); err != nil {
		return err
	}
	r.cursor.Store(&cursor)
	r.applied.raise(e.Seq)
	r.log.Info("applied", "entry", e.Seq, "head", head.Number, "txs", len(transactions(e.Blocks)), "gas", head.GasUsed,
		"replaced", e.Replaced, "halted", e.Halted, "after", time.Since(time.Unix(0, int64(publishedNs))).Round(time.Millisecond))
	return nil
}

func (r *Replica) moveHead(e *entry.Entry) error {
	parent, orphans, err := r.Last(e.Replaced)
	if err != nil {
		return err
	}
	if err := r.Import(parent, e.Blocks); err != nil {
		return err
	}
	if err := r.KeepOrphans(orphans); err != nil {
		return err
	}
	for _, tx := range e.Dropped { // before the head moves, or the pool could take one back meanwhile
		if err := r.DB().Put(droppedKey(tx), nil); err != nil {
			return err
		}
		r.dropped.Store(tx, nil)
	}
	if err := r.SetHead(e.Blocks[len(e.Blocks)-1]); err != nil {
		return err
	}
	r.Pool.Advance(transactions(e.Blocks), transactions(orphans), e.Dropped)
	return nil
}

func transactions(blocks []*types.Block) (txs []*types.Transaction) {
	for _, block := range blocks {
		txs = append(txs, block.Transactions()...)
	}
	return txs
}

func (r *Replica) keep(record entry.Record) error {
	if !r.archive {
		return nil
	}
	return r.write(recordKey(record.Seq), record)
}

func (r *Replica) write(key []byte, value any) error {
	data, err := rlp.EncodeToBytes(value)
	if err != nil {
		return err
	}
	return r.DB().Put(key, data)
}

func (r *Replica) read(key []byte, value any) error {
	data, err := r.DB().Get(key)
	if err != nil {
		return err
	}
	return rlp.DecodeBytes(data, value)
}
