package consensus

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"runtime/debug"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"trestle.example/trestle/lab/ledger/peer"
)

// The first three are hashicorp/raft's own keys.
var (
	keyCurrentTerm   = []byte("CurrentTerm")
	keyVoteTerm      = []byte("LastVoteTerm")
	keyVoteCandidate = []byte("LastVoteCand")
	keyVote          = []byte("Vote")
)

// disk is a validator's Raft state. Every write to it is synced.
type disk struct {
	log       *raftboltdb.BoltStore
	votes     *voteStore
	snapshots raft.SnapshotStore
}

func openDisk(dir string) (d *disk, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // bolt maps its file, which may be cut short
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	d = &disk{}
	if d.snapshots, err = raft.NewFileSnapshotStore(dir, 1, io.Discard); err != nil {
		return nil, err
	}
	if d.log, err = raftboltdb.NewBoltStore(filepath.Join(dir, "log.db")); err != nil {
		return nil, err
	}
	d.votes = &voteStore{StableStore: d.log}
	if err = d.checkLog(); err == nil {
		err = d.dropStaleLog()
	}
	if err != nil {
		return nil, errors.Join(err, d.log.Close())
	}
	return d, nil
}

// latestSnapshot has the index 0 if there is none.
func (d *disk) latestSnapshot() (raft.SnapshotMeta, error) {
	newestFirst, err := d.snapshots.List()
	if len(newestFirst) == 0 {
		return raft.SnapshotMeta{}, err
	}
	return *newestFirst[0], err
}

// checkLog reads every entry after the snapshot, because the library panics if it cannot.
func (d *disk) checkLog() error {
	snapshot, err := d.latestSnapshot()
	if err != nil {
		return err
	}
	end, err := d.position()
	if err != nil {
		return err
	}
	for index := snapshot.Index + 1; index <= end.LastLogIndex; index++ {
		if err := d.log.GetLog(index, new(raft.Log)); err != nil {
			return fmt.Errorf("entry %d is in no snapshot, and the log lacks it: %w", index, err)
		}
	}
	return nil
}

// dropStaleLog deletes a log that does not lead up to the snapshot. After installing a leader's snapshot the library
// keeps the end of the old log, which may never have been committed, and as leader would send it on as if it had.
func (d *disk) dropStaleLog() error {
	snapshot, err := d.latestSnapshot()
	if err != nil {
		return err
	}
	first, err := d.log.FirstIndex()
	if err != nil || first == 0 || first > snapshot.Index {
		return err
	}
	var covered raft.Log
	switch err := d.log.GetLog(snapshot.Index, &covered); {
	case errors.Is(err, raft.ErrLogNotFound):
		return d.log.DeleteRange(first, snapshot.Index)
	case err != nil || covered.Term == snapshot.Term:
		return err
	}
	return d.log.DeleteRange(first, math.MaxUint64)
}

func (d *disk) term() (uint64, error) {
	term, err := d.log.GetUint64(keyCurrentTerm)
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return 0, nil
	}
	return term, err
}

// abstainThrough leaves no vote to give in any term up to this one.
func (d *disk) abstainThrough(term uint64, self string) error {
	own, err := d.term()
	if err != nil {
		return err
	}
	term = max(term, own)
	return errors.Join(d.log.SetUint64(keyCurrentTerm, term), d.votes.SetUint64(keyVoteTerm, term), d.votes.Set(keyVoteCandidate, []byte(self)))
}

func (d *disk) position() (p peer.Position, err error) {
	for {
		index, err := d.log.LastIndex()
		if err != nil {
			return p, err
		}
		var last raft.Log
		if index > 0 {
			if err := d.log.GetLog(index, &last); errors.Is(err, raft.ErrLogNotFound) {
				continue // Raft cut the log between the two reads
			} else if err != nil {
				return p, err
			}
		}
		p.LastLogTerm, p.LastLogIndex = last.Term, last.Index
		break
	}
	snapshot, err := d.latestSnapshot()
	if err != nil {
		return p, err
	}
	if !below(snapshot.Term, snapshot.Index, p) {
		p.LastLogTerm, p.LastLogIndex = snapshot.Term, snapshot.Index
	}
	p.Term, err = d.term()
	return p, err
}

func (d *disk) logSize() (uint64, error) {
	first, err := d.log.FirstIndex()
	if err != nil || first == 0 {
		return 0, err
	}
	last, err := d.log.LastIndex()
	return max(last+1, first) - first, err
}
