package consensus

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/peer"
)

// stage is one real validator, "a". The test plays the other two, "b" and "c", over real connections.
type stage struct {
	t      *testing.T
	a      *Validator
	ledger *memoryLedger
	others map[string]*transport
	// obliging makes b and c grant every vote and take every entry. Otherwise they refuse to answer.
	obliging atomic.Bool
	stop     context.CancelFunc
	stopped  chan struct{}
	failure  error // of Run, once it has stopped
}

type memoryLedger struct {
	mu      sync.Mutex
	entries []string
}

func (l *memoryLedger) Commit(entry []byte, _ time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, string(entry))
	return nil
}

func (l *memoryLedger) all() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

func (l *memoryLedger) Applied() uint64 { return uint64(len(l.all())) }
func (l *memoryLedger) HoldsBack() bool { return false }
func (l *memoryLedger) Sync() error     { return nil }

func (l *memoryLedger) Fetch(ctx context.Context, seq uint64) error {
	for l.Applied() < seq && ctx.Err() == nil {
		time.Sleep(350 * time.Millisecond) // about what a block of Brindle takes at peak
		must.Do(l.Commit([]byte("fetched"), time.Time{}))
	}
	return ctx.Err()
}

// listen returns three validators that say that their disks are empty.
func listen() (peers []Peer, listeners []net.Listener) {
	for _, id := range []string{"a", "b", "c"} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		empty := func(context.Context) (peer.Position, error) { return peer.Position{}, nil }
		listeners, peers = append(listeners, listener), append(peers, Peer{id, listener.Addr().String(), empty})
	}
	return peers, listeners
}

// newStage lets the test change a before it runs.
func newStage(t *testing.T, changes ...func(*Validator)) *stage {
	s := &stage{t: t, ledger: &memoryLedger{}, others: map[string]*transport{}, stopped: make(chan struct{})}
	peers, listeners := listen()
	playing, finish := context.WithCancel(context.WithoutCancel(t.Context()))
	for i, self := range peers[1:] {
		other := newTransport(playing, Config{ID: self.ID, Listener: listeners[i+1], Peers: peers}, peer.Position{}, hclog.NewNullLogger())
		s.others[self.ID] = other
		go s.play(playing, other)
	}
	s.a = must.Get(Open(Config{ID: "a", Dir: t.TempDir(), Listener: listeners[0], Peers: peers[1:], LogSize: 64, Log: slog.New(slog.DiscardHandler)}))
	for _, change := range changes {
		change(s.a)
	}
	ctx, stop := context.WithCancel(t.Context())
	s.stop = stop
	go func() { s.failure = s.a.Run(ctx, s.ledger); close(s.stopped) }()
	t.Cleanup(func() {
		<-s.stopped
		finish()
		for _, other := range s.others {
			other.CloseStreams()
			must.Do(other.Close())
		}
		must.Do(s.a.Close())
	})
	await(t, "Raft to start", func() bool { return s.a.raft.Load() != nil })
	return s
}

func (s *stage) play(ctx context.Context, other *transport) {
	for {
		var rpc raft.RPC
		select {
		case <-ctx.Done():
			return
		case rpc = <-other.Consumer():
		}
		if !s.obliging.Load() {
			rpc.Respond(nil, net.ErrClosed)
			continue
		}
		switch request := rpc.Command.(type) {
		case *raft.RequestPreVoteRequest:
			rpc.Respond(&raft.RequestPreVoteResponse{Term: request.Term, Granted: true}, nil)
		case *raft.RequestVoteRequest:
			rpc.Respond(&raft.RequestVoteResponse{Term: request.Term, Granted: true}, nil)
		case *raft.AppendEntriesRequest:
			rpc.Respond(&raft.AppendEntriesResponse{Term: request.Term, Success: true}, nil)
		}
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func header(from string) raft.RPCHeader {
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(from), Addr: []byte(from)}
}

// send delivers entries to a. With nothing but a term, the request is a heartbeat.
func (s *stage) send(from string, request raft.AppendEntriesRequest) (reply raft.AppendEntriesResponse) {
	request.RPCHeader = header(from)
	_ = s.others[from].AppendEntries("a", "a", &request, &reply) // no reply reads as a refusal
	return reply
}
