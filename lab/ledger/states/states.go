// Package states keeps the states of a chain's recent blocks, orphans included.
//
// go-ethereum's path database holds one state on disk, and the newest few in memory. Each block's changes are saved
// beside it, with the values before and after. Any recent state is then the newest one, with some blocks undone and some
// done again. That serves calls at an old block, a deep reorg, and a start after a crash, none of which executes a block.
// journal/ledger-states.md says why go-ethereum's own history of states is not used.
package states

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"
)

const (
	// AlwaysKept is how many blocks below the head have their state, however large they are. A stock node keeps as many.
	AlwaysKept = 128
	// Older states are kept while all the changes together are within both of these.
	mostKept  = 8192
	mostBytes = 64 << 20

	changePrefix = "trestle-change"
)

// Store is safe for concurrent reading. One goroutine at a time may restore, build, commit or prune.
type Store struct {
	tries *triedb.Database
	code  *state.CodeDB
	db    state.Database

	writing sync.RWMutex // held while the path database changes, which can take a state from under its readers
	mu      sync.RWMutex
	newest  common.Hash // a state that the path database has
	byRoot  map[common.Hash]*change
	byAge   []*change
	bytes   int
	room    int // for bytes
}

// Open loads the saved changes. The path database must be newly opened.
func Open(tries *triedb.Database, code *state.CodeDB) (*Store, error) {
	s := &Store{
		tries: tries, code: code, db: state.NewMPTDatabase(tries, code),
		newest: rawdb.ReadSnapshotRoot(tries.Disk()), byRoot: map[common.Hash]*change{}, room: mostBytes,
	}
	rows := tries.Disk().NewIterator([]byte(changePrefix), nil)
	defer rows.Release()
	for rows.Next() {
		c := &change{size: len(rows.Value())}
		if err := rlp.DecodeBytes(rows.Value(), c); err != nil {
			return nil, fmt.Errorf("read a block's changes: %w", err)
		}
		s.add(c)
	}
	return s, rows.Error()
}

func (c *change) key() []byte {
	return append(binary.BigEndian.AppendUint64([]byte(changePrefix), c.Number), c.Roots[after][:]...)
}

func (s *Store) add(c *change) {
	i, _ := slices.BinarySearchFunc(s.byAge, c, (*change).compare)
	s.byRoot[c.Roots[after]], s.byAge, s.bytes = c, slices.Insert(s.byAge, i, c), s.bytes+c.size
}

// route undoes blocks as far as the two states' common ancestor, and goes forward from there.
func (s *Store) route(from, to common.Hash) (route, error) {
	var forward, back route
	for target := to; from != to; {
		undone, redone := s.byRoot[from], s.byRoot[to]
		switch {
		case undone != nil && (redone == nil || undone.Number > redone.Number):
			back, from = append(back, step{undone, before}), undone.Roots[before]
		case redone != nil:
			forward, to = append(forward, step{redone, after}), redone.Roots[before]
		default:
			return nil, fmt.Errorf("historical state %x is not available", target) // in go-ethereum's words
		}
	}
	slices.Reverse(back)
	return append(forward, back...), nil
}

// Restore makes sure that the path database has a state. It may lose it at the next change.
func (s *Store) Restore(root common.Hash) error {
	way, err := s.route(s.newest, root)
	if err != nil || len(way) == 0 {
		return err
	}
	if isAncestor := way[0].side == before; !isAncestor {
		// go-ethereum can list another branch's state after losing the layers under it. A flush drops such states.
		if err := s.flush(); err != nil {
			return err
		}
	}
	if _, err := s.tries.NodeReader(root); err == nil {
		return nil
	}
	world, err := state.New(s.newest, s.db)
	if err != nil {
		return err
	}
	world.StartPrefetcher("restore", nil)
	defer world.StopPrefetcher()
	if err := way.apply(world); err != nil {
		return err
	}
	var rules params.Rules // The oldest rules delete no empty account, and let an account with storage be deleted.
	if got := world.IntermediateRoot(rules); got != root {
		return fmt.Errorf("the saved changes lead to state %s, and not to %s", got, root)
	}
	return s.advance(root, func() error {
		_, err := world.Commit(rules, way[0].Number)
		return err
	})
}

// advance lets write add a state to the path database.
func (s *Store) advance(root common.Hash, write func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := write(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest = root
	return nil
}

// Build returns a state to execute a block on. Committing it saves the block's changes.
func (s *Store) Build(root common.Hash) (*state.StateDB, error) {
	if err := s.Restore(root); err != nil {
		return nil, err
	}
	return state.New(root, recorder{s.db, s})
}

type recorder struct {
	state.Database
	store *Store
}

// Commit writes the changes before the state, so that whichever state a crash leaves on disk has a route to the head.
// New code comes before both, since the changes have only its hash.
func (r recorder) Commit(update *state.StateUpdate) error {
	s := r.store
	if s.byRoot[update.Root] != nil { // Rival blocks can have the same effect.
		return s.Restore(update.Root)
	}
	c := changeOf(update)
	data, err := rlp.EncodeToBytes(c)
	if err != nil {
		return err
	}
	for _, code := range update.Codes {
		rawdb.WriteCode(s.tries.Disk(), code.Hash, code.Blob)
	}
	if err := s.tries.Disk().Put(c.key(), data); err != nil {
		return err
	}
	c.size = len(data)
	s.mu.Lock()
	s.add(c)
	s.mu.Unlock()
	return s.advance(update.Root, func() error { return r.Database.Commit(update) })
}

// Prune forgets the states that are too far below the head.
func (s *Store) Prune(head uint64) error {
	for (len(s.byAge) > mostKept || s.bytes > s.room) && s.byAge[0].Number+AlwaysKept <= head {
		oldest := s.byAge[0]
		unwritten, err := s.route(rawdb.ReadSnapshotRoot(s.tries.Disk()), s.newest)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(unwritten, func(needed step) bool { return needed.Number <= oldest.Number }) {
			// So little has changed that go-ethereum has written nothing for that long. A start would need these changes.
			return s.flush()
		}
		if err := s.tries.Disk().Delete(oldest.key()); err != nil {
			return err
		}
		s.mu.Lock()
		delete(s.byRoot, oldest.Roots[after])
		s.byAge, s.bytes = slices.Delete(s.byAge, 0, 1), s.bytes-oldest.size
		s.mu.Unlock()
	}
	return nil
}

// flush starts writing the newest state to disk.
func (s *Store) flush() error {
	if unwritten, _, _ := s.tries.Size(); unwritten == 0 {
		return nil
	}
	return s.advance(s.newest, func() error { return s.tries.Commit(s.newest, false) })
}

// Recover brings the state on disk to root. It is for a database that go-ethereum has not opened yet.
func Recover(db ethdb.KeyValueStore, root common.Hash) error {
	if rawdb.ReadSnapshotRoot(db) == root {
		return nil
	}
	tries := Tries(db)
	s, err := Open(tries, state.NewCodeDB(db))
	if err == nil {
		err = s.Restore(root)
	}
	if err == nil {
		err = s.flush()
	}
	return errors.Join(err, tries.Close())
}

// Tries opens a path database by itself, outside a node. Closing it waits for what it is writing.
func Tries(db ethdb.KeyValueStore) *triedb.Database {
	return triedb.NewDatabase(rawdb.NewDatabase(db), &triedb.Config{PathDB: pathdb.Defaults})
}
