package consensus

import (
	"runtime"

	"github.com/hashicorp/raft"
)

// failStop is the disk as the library sees it: a write that fails stops the validator, with the reason. Left to itself
// the library panics if it cannot save a term, and stays up on an old head if it cannot save an entry.
type failStop struct {
	raft.LogStore
	raft.StableStore
	stop func(error)
}

func (s failStop) check(err error) error {
	if err != nil {
		s.stop(err)
	}
	return err
}

func (s failStop) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s failStop) StoreLogs(entries []*raft.Log) error { return s.check(s.LogStore.StoreLogs(entries)) }

func (s failStop) Set(key, value []byte) error { return s.check(s.StableStore.Set(key, value)) }

// SetUint64 ends the calling goroutine if it fails, since Raft's main loop may neither be told so nor go on. The request
// that it was handling is refused. NewRaft, the only other caller, saves the term that it has just read.
func (s failStop) SetUint64(key []byte, value uint64) error {
	if string(key) == string(keyCurrentTerm) {
		if saved, err := s.GetUint64(key); err == nil && saved == value {
			return nil
		}
	}
	if s.check(s.StableStore.SetUint64(key, value)) != nil {
		runtime.Goexit()
	}
	return nil
}
