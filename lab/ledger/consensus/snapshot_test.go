package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"trestle.example/trestle/internal/plumbing/must"
)

// install has b send a snapshot that ends at an entry of its own term.
func (s *stage) install(term, index, seq uint64) {
	var members raft.Configuration
	for _, id := range []string{"a", "b", "c"} {
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(id)})
	}
	var reply raft.InstallSnapshotResponse
	must.NoError(s.t, s.others["b"].InstallSnapshot("a", "a", &raft.InstallSnapshotRequest{
		RPCHeader: header("b"), SnapshotVersion: raft.SnapshotVersionMax, Term: term, LastLogTerm: term, LastLogIndex: index,
		Configuration: raft.EncodeConfiguration(members), ConfigurationIndex: 1, Size: 8,
	}, &reply, bytes.NewReader(binary.BigEndian.AppendUint64(nil, seq))))
	if !reply.Success {
		s.t.Fatal("a refused the snapshot")
	}
}

// As leader, a validator sends whatever its log holds below its snapshot as committed.
func TestSnapshotLeavesNoEntryThatMayNotHaveBeenCommitted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ term, index, kept uint64 }{
		"beyond the log":          {3, 150, 0},
		"at an entry that lost":   {3, 3, 0},
		"at an entry that agrees": {2, 3, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			s.send("b", raft.AppendEntriesRequest{
				Term: 2, PrevLogEntry: 1, PrevLogTerm: 1, Entries: []*raft.Log{{Index: 2, Term: 2}, {Index: 3, Term: 2}, {Index: 4, Term: 2}},
			})
			s.install(c.term, c.index, 0)
			if kept := must.Get(s.a.LogSize()); kept != c.kept {
				t.Errorf("the log has %d entries, want %d", kept, c.kept)
			}
		})
	}
}

func TestCrashWhileInstallingASnapshotLeavesNoSuchEntryEither(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	before := must.Get(openDisk(dir))
	must.Do(before.log.StoreLogs([]*raft.Log{{Index: 1, Term: 1}, {Index: 2, Term: 2}}))
	_, unused := raft.NewInmemTransport("")
	must.Do(must.Get(before.snapshots.Create(raft.SnapshotVersionMax, 150, 3, raft.Configuration{}, 1, unused)).Close())
	must.Do(before.log.Close())
	after := must.Get(openDisk(dir))
	defer after.log.Close()
	if kept := must.Get(after.logSize()); kept != 0 {
		t.Errorf("the log has %d entries", kept)
	}
}

func TestStoppingValidatorTakesNoSnapshot(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if _, err := (&machine{ctx: ctx, ledger: &memoryLedger{}}).Snapshot(); err == nil {
		t.Error("it would cover the entries that the ledger has skipped")
	}
}

// A leader that gave up would come back with a newer snapshot, which might again take too long, and so on for ever.
func TestLeaderWaitsForASnapshotThatIsSlowToInstall(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.install(2, 150, 20)
	if applied := s.ledger.Applied(); applied != 20 {
		t.Errorf("it has %d entries of 20", applied)
	}
}

// b is sending a the log from its start, as after a wipe, but a has since been restored with an entry that lost.
func TestValidatorCommitsOnlyEntriesThatTheLeaderHasVouchedFor(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	agreed := &raft.Log{Index: 2, Term: 2, Data: []byte("agreed")}
	s.send("c", raft.AppendEntriesRequest{Term: 2, PrevLogEntry: 1, PrevLogTerm: 1, Entries: []*raft.Log{agreed, {Index: 3, Term: 2, Data: []byte("lost")}}})
	s.send("b", raft.AppendEntriesRequest{Term: 3, PrevLogEntry: 1, PrevLogTerm: 1, LeaderCommitIndex: 4, Entries: []*raft.Log{agreed}})
	s.send("b", raft.AppendEntriesRequest{
		Term: 3, PrevLogEntry: 2, PrevLogTerm: 2, LeaderCommitIndex: 4,
		Entries: []*raft.Log{{Index: 3, Term: 3, Type: raft.LogNoop}, {Index: 4, Term: 3, Data: []byte("next")}},
	})
	await(t, "the last entry", func() bool { return slices.Contains(s.ledger.all(), "next") })
	if got := s.ledger.all(); len(got) != 2 {
		t.Errorf("a committed %q", got)
	}
}
