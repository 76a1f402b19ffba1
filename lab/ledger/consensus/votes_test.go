package consensus

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/peer"
)

func TestAVoteSurvivesARestart(t *testing.T) {
	dir := t.TempDir()
	before := must.Get(openDisk(dir))
	must.Do(before.abstainThrough(7, "b"))
	must.Do(before.log.Close())
	after := must.Get(openDisk(dir))
	defer after.log.Close()
	if term, candidate := must.Get(after.votes.GetUint64(keyVoteTerm)), must.Get(after.votes.Get(keyVoteCandidate)); term != 7 || string(candidate) != "b" {
		t.Errorf("the vote is for %q in term %d", candidate, term)
	}
}

// slowStore is a disk on which a synced write takes as long as it can on a busy machine.
type slowStore struct {
	raft.StableStore
	write time.Duration
}

const slowWrite = 280 * time.Millisecond

func (s slowStore) Set(key, value []byte) error {
	time.Sleep(s.write)
	return s.StableStore.Set(key, value)
}

func (s slowStore) SetUint64(key []byte, value uint64) error {
	time.Sleep(s.write)
	return s.StableStore.SetUint64(key, value)
}

func TestValidatorsWithSlowDisksElectALeader(t *testing.T) { electOnSlowDisks(t, slowWrite) }

// Three such writes outlast the longest wait of a candidate that does not adapt.
func TestElectionsEndThoughTheirWritesOutlastTheTimeout(t *testing.T) {
	t.Parallel()
	electOnSlowDisks(t, 700*time.Millisecond)
}

func electOnSlowDisks(t *testing.T, write time.Duration) {
	t.Helper()
	var peers []Peer
	var listeners []net.Listener
	for _, id := range []string{"a", "b", "c"} {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		empty := func(context.Context) (peer.Position, error) { return peer.Position{}, nil }
		listeners, peers = append(listeners, listener), append(peers, Peer{id, listener.Addr().String(), empty})
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var validators []*Validator
	for i, self := range peers {
		v := must.Get(Open(Config{
			ID: self.ID, Dir: t.TempDir(), Listener: listeners[i], Peers: slices.Delete(slices.Clone(peers), i, i+1),
			LogSize: 64, Log: slog.New(slog.DiscardHandler),
		}))
		v.disk.votes.StableStore = slowStore{v.disk.log, write}
		validators = append(validators, v)
		running.Go(func() {
			defer v.Close()
			if err := v.Run(ctx, nil); err != nil { // nothing is proposed, so there need be no ledger
				t.Error(err)
			}
		})
	}
	for !slices.ContainsFunc(validators, (*Validator).Lead) {
		if !peer.Pause(ctx) {
			t.Fatal("no election ended within a minute")
		}
	}
}
