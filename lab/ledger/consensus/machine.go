package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/hashicorp/raft"
)

// machine presents a Ledger as Raft's state machine.
type machine struct {
	ctx    context.Context
	ledger StateMachine
	disk   *disk
}

func (m *machine) Apply(log *raft.Log) any { return m.ledger.Commit(log.Data, log.AppendedAt) }

// Snapshot fails if the ledger has not applied every entry that Raft has handed it, since Raft would forget those.
func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	if err := m.ctx.Err(); err != nil { // a node that is stopping skips entries
		return nil, err
	}
	if m.ledger.HoldsBack() {
		return nil, errors.New("the ledger is holding entries back")
	}
	return snapshot{m.ledger, m.ledger.Applied()}, nil
}

// Restore blocks until the entries are here, so the validator acknowledges nothing that follows a gap.
func (m *machine) Restore(from io.ReadCloser) error {
	var seq uint64
	if err := binary.Read(from, binary.BigEndian, &seq); err != nil {
		return err
	}
	if err := m.ledger.Fetch(m.ctx, seq); err != nil {
		return err
	}
	if err := m.ledger.Sync(); err != nil {
		return err
	}
	return m.disk.dropStaleLog()
}

type snapshot struct {
	ledger StateMachine
	seq    uint64
}

// Persist syncs the ledger first: Raft forgets the entries once a snapshot covers them.
func (s snapshot) Persist(sink raft.SnapshotSink) error {
	err := s.ledger.Sync()
	if err == nil {
		err = binary.Write(sink, binary.BigEndian, s.seq)
	}
	if err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
