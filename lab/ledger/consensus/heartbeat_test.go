package consensus

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"trestle.example/trestle/internal/plumbing/must"
)

// holdHeartbeat sends a heartbeat of a newer term, and stops the goroutine that handles it just before it saves that
// term, as the scheduler or the wait for Bolt's one writer may. Raft calls an observer's filter in place.
func (s *stage) holdHeartbeat(from string, term uint64) (release func()) {
	var first atomic.Bool
	held, released, answered := make(chan struct{}), make(chan struct{}), make(chan struct{})
	s.send(from, raft.AppendEntriesRequest{Term: term - 1})
	r := s.a.raft.Load()
	r.RegisterObserver(raft.NewObserver(nil, false, func(o *raft.Observation) bool {
		if leader, ok := o.Data.(raft.LeaderObservation); ok && leader.LeaderID == "" && first.CompareAndSwap(false, true) {
			close(held)
			<-released
		}
		return false
	}))
	go func() { s.send(from, raft.AppendEntriesRequest{Term: term}); close(answered) }()
	select {
	case <-held:
	case <-answered: // the machine is so busy that a had given up on its leader already
	}
	return func() { close(released); <-answered }
}

// a leads, and is making a block, when b is elected. b's heartbeat arrives before its first entry does.
func TestDeposedLeaderCommitsNothingThatTheOthersDidNot(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.obliging.Store(true)
	await(t, "a to lead", s.a.Lead) // the producer's last check before it builds
	r := s.a.raft.Load()
	s.obliging.Store(false)
	end := must.Get(s.a.Position())
	term, last := r.CurrentTerm()+1, end.LastLogIndex

	s.send("b", raft.AppendEntriesRequest{Term: term})
	_ = s.a.Propose([]byte("a's block")) // it fails, rightly
	s.send("b", raft.AppendEntriesRequest{
		Term: term, PrevLogEntry: last, PrevLogTerm: end.LastLogTerm, LeaderCommitIndex: last + 2,
		Entries: []*raft.Log{{Index: last + 1, Term: term, Type: raft.LogNoop}, {Index: last + 2, Term: term, Data: []byte("b's block")}},
	})
	await(t, "b's block", func() bool { return slices.Contains(s.ledger.all(), "b's block") })
	if got := s.ledger.all(); len(got) != 1 {
		t.Errorf(`b and c committed ["b's block"], but a committed %q`, got)
	}
}

// b leads term 3. c, who lacks nothing yet, wins term 4 with a's vote. After that a must refuse b.
func TestHeartbeatDoesNotTakeTheTermBackAfterAVote(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	release := s.holdHeartbeat("b", 3)
	var vote raft.RequestVoteResponse
	voted := make(chan struct{})
	go func() {
		defer close(voted)
		_ = s.others["c"].RequestVote("a", "a", &raft.RequestVoteRequest{RPCHeader: header("c"), Term: 4, LastLogIndex: 1, LastLogTerm: 1}, &vote)
	}()
	select {
	case <-voted:
	case <-time.After(time.Second): // the vote waits for the heartbeat, as it should
	}
	release()
	if <-voted; !vote.Granted {
		return // a has just heard from its leader
	}
	if term := must.Get(s.a.Position()).Term; term < 4 {
		t.Errorf("a voted in term 4, and its disk now says term %d", term)
	}
	if s.send("b", raft.AppendEntriesRequest{
		Term: 3, PrevLogEntry: 1, PrevLogTerm: 1, Entries: []*raft.Log{{Index: 2, Term: 3, Data: []byte("b's block")}},
	}).Success {
		t.Error("a elected c, and then acknowledged an entry of b's: b publishes a block that c will overwrite")
	}
}

// A heartbeat that outlived Run would write to a disk that Close has closed.
func TestHeartbeatDoesNotOutliveRun(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	release := s.holdHeartbeat("b", 3)
	handling := must.Get(s.a.Position()).Term < 3
	defer release()
	s.stop()
	select {
	case <-s.stopped:
		if handling {
			t.Error("Run returned while a heartbeat was about to save its term")
		}
	case <-time.After(time.Second): // Run waits for the heartbeat, as it should
	}
}

// Shutdown sets a state that is "not Follower", so even an ordinary heartbeat of the current term goes on to save it.
func TestValidatorClosesCleanlyAmongHeartbeats(t *testing.T) {
	t.Parallel()
	for range 25 {
		t.Run("", func(t *testing.T) {
			s := newStage(t)
			s.send("b", raft.AppendEntriesRequest{Term: 2})
			var beating sync.WaitGroup
			for range 3 {
				beating.Go(func() {
					for s.send("b", raft.AppendEntriesRequest{Term: 2}).Success {
					}
				})
			}
			time.Sleep(3 * time.Millisecond)
			s.stop()
			<-s.stopped
			must.NoError(t, errors.Join(s.failure, s.a.Close()))
			beating.Wait()
		})
	}
}

// fullStore takes no writes once it is full.
type fullStore struct {
	raft.StableStore
	full atomic.Bool
}

func (s *fullStore) SetUint64(key []byte, value uint64) error {
	if s.full.Load() {
		return syscall.ENOSPC
	}
	return s.StableStore.SetUint64(key, value)
}

func TestNewTermOnAFullDiskStopsTheValidatorWithTheReason(t *testing.T) {
	t.Parallel()
	store := &fullStore{}
	s := newStage(t, func(a *Validator) { store.StableStore, a.disk.votes.StableStore = a.disk.log, store })
	s.send("b", raft.AppendEntriesRequest{Term: 2})
	store.full.Store(true)
	if s.send("c", raft.AppendEntriesRequest{Term: 3}).Success {
		t.Error("a term that could not be saved was acknowledged")
	}
	if <-s.stopped; !errors.Is(s.failure, syscall.ENOSPC) || !strings.Contains(s.failure.Error(), s.a.cfg.Dir) {
		t.Errorf("Run returned %v", s.failure)
	}
}

// stalledStore holds up the saving of a vote, and with it Raft's main loop.
type stalledStore struct {
	raft.StableStore
	stalled, released chan struct{}
	armed             atomic.Bool
}

func (s *stalledStore) Set(key, value []byte) error {
	if s.armed.CompareAndSwap(true, false) {
		close(s.stalled)
		<-s.released
	}
	return s.StableStore.Set(key, value)
}

// A leader steps down if nobody answers its heartbeats for half a second, which a busy disk can take over one write.
func TestValidatorThatWaitsForItsDiskAnswersOnlyItsOwnTermsHeartbeats(t *testing.T) {
	t.Parallel()
	store := &stalledStore{stalled: make(chan struct{}), released: make(chan struct{})}
	s := newStage(t, func(a *Validator) { store.StableStore, a.disk.votes.StableStore = a.disk.log, store })
	defer close(store.released)
	store.armed.Store(true)
	go func() {
		request := &raft.RequestVoteRequest{RPCHeader: header("c"), Term: 4, LastLogIndex: 1, LastLogTerm: 1}
		_ = s.others["c"].RequestVote("a", "a", request, &raft.RequestVoteResponse{})
	}()
	<-store.stalled
	await(t, "an answer to the new leader", func() bool { return s.send("c", raft.AppendEntriesRequest{Term: 4}).Success })
	if s.send("b", raft.AppendEntriesRequest{Term: 3}).Success {
		t.Error("it confirmed a leader of an earlier term")
	}
}
