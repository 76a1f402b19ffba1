package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"trestle.example/trestle/internal/must"
)

// install has b send a snapshot that ends at an entry of its own term.
func (s *stage) install(term, index uint64) {
	var members raft.Configuration
	for _, id := range []string{"a", "b", "c"} {
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(id)})
	}
	var reply raft.InstallSnapshotResponse
	must.NoError(s.t, s.others["b"].InstallSnapshot("a", "a", &raft.InstallSnapshotRequest{
		RPCHeader: header("b"), SnapshotVersion: raft.SnapshotVersionMax, Term: term, LastLogTerm: term, LastLogIndex: index,
		Configuration: raft.EncodeConfiguration(members), ConfigurationIndex: 1, Size: 8,
	}, &reply, bytes.NewReader(binary.BigEndian.AppendUint64(nil, 0))))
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
			s.install(c.term, c.index)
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

// Fetching the entries of any snapshot takes longer than a request may, and the leader has always made a newer one by then.
func TestValidatorCatchesUpThroughASnapshotThatIsSlowToInstall(t *testing.T) {
	t.Parallel()
	const logSize = 4
	var (
		validators [3]*Validator
		ledgers    [3]memoryLedger
		running    sync.WaitGroup
	)
	peers, listeners := listen()
	start := func(i int) {
		v := must.Get(Open(Config{
			ID: peers[i].ID, Dir: t.TempDir(), Listener: listeners[i], LogSize: logSize,
			Peers: slices.Delete(slices.Clone(peers), i, i+1), Log: slog.New(slog.DiscardHandler),
		}))
		validators[i] = v
		running.Go(func() { _ = v.Run(t.Context(), &ledgers[i]); must.Do(v.Close()) })
		t.Cleanup(running.Wait)
	}
	propose := func() {
		for _, v := range validators {
			if v != nil && v.Lead() {
				_ = v.Propose([]byte("block"))
			}
		}
	}
	// While it is away, it keeps its port and hangs up on everybody.
	var away sync.WaitGroup
	away.Go(func() {
		for conn, err := listeners[2].Accept(); err == nil; conn, err = listeners[2].Accept() {
			_ = conn.Close()
		}
	})
	start(0)
	start(1)
	await(t, "the logs to be cut", func() bool {
		if ledgers[0].Applied() < 4*logSize {
			propose()
			return false
		}
		return must.Get(validators[0].disk.log.FirstIndex()) > 2 && must.Get(validators[1].disk.log.FirstIndex()) > 2
	})
	ledgers[2].fetch = func() { time.Sleep(350 * time.Millisecond) } // about what a block of Brindle takes at peak
	port := listeners[2].(*net.TCPListener)
	must.Do(port.SetDeadline(time.Now()))
	away.Wait()
	must.Do(port.SetDeadline(time.Time{}))
	start(2)
	for deadline := time.Now().Add(3 * time.Minute); must.Get(validators[2].disk.log.LastIndex()) < 3*logSize; {
		if time.Now().After(deadline) {
			t.Fatalf("it has fetched %d of %d entries, and has none in its Raft log", ledgers[2].Applied(), ledgers[0].Applied())
		}
		propose()
		time.Sleep(time.Second)
	}
}
