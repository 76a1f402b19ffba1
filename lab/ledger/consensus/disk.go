package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"golang.org/x/sys/unix"

	"trestle.example/trestle/lab/ledger/peer"
)

// The first three are hashicorp/raft's own keys.
var (
	keyCurrentTerm   = []byte("CurrentTerm")
	keyVoteTerm      = []byte("LastVoteTerm")
	keyVoteCandidate = []byte("LastVoteCand")
	keyVote          = []byte("Vote")
	keySeal          = []byte("Seal")
)

// disk is a validator's Raft state. Every write to it is synced.
//
// An old copy of a folder looks just like the folder of a validator that has been down for a while. What
// tells them apart is the seal: an empty file whose inode and change time, which no copy preserves, are
// recorded in the log's database.
type disk struct {
	log       *raftboltdb.BoltStore
	votes     *voteStore
	snapshots raft.SnapshotStore
	seal      string
	trusted   bool
}

func openDisk(dir string) (d *disk, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // bolt maps its file, which may be cut short
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	d = &disk{seal: filepath.Join(dir, "seal")}
	if d.snapshots, err = raft.NewFileSnapshotStore(dir, 1, io.Discard); err != nil {
		return nil, err
	}
	if d.log, err = raftboltdb.NewBoltStore(filepath.Join(dir, "log.db")); err != nil {
		return nil, err
	}
	d.votes = &voteStore{StableStore: d.log}
	if _, err := d.position(); err != nil {
		return nil, errors.Join(err, d.log.Close())
	}
	recorded, _ := d.log.Get(keySeal) // whatever is missing leaves the disk untrusted
	actual, _ := fingerprint(d.seal)
	d.trusted = actual != nil && bytes.Equal(actual, recorded)
	return d, nil
}

func fingerprint(path string) ([]byte, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%d %d", stat.Ino, stat.Ctim.Nano()), nil
}

// trust seals the folder. If the seal is lost with the power, the validator merely asks the others again.
func (d *disk) trust() error {
	file, err := os.Create(d.seal)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	seal, err := fingerprint(d.seal)
	if err != nil {
		return err
	}
	d.trusted = true
	return d.log.Set(keySeal, seal)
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
	snapshots, err := d.snapshots.List()
	if err != nil {
		return p, err
	}
	for _, s := range snapshots {
		if !below(s.Term, s.Index, p) {
			p.LastLogTerm, p.LastLogIndex = s.Term, s.Index
		}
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
