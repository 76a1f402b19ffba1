package consensus

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger/peer"
)

func TestNoRequestForVotesBelowTheFloorPassesEitherWay(t *testing.T) {
	floors := map[string]peer.Position{"restored": {LastLogTerm: 3, LastLogIndex: 10}, "intact": {}}
	var (
		peers      []Peer
		listeners  = map[string]net.Listener{}
		transports = map[string]*transport{}
	)
	for id := range floors {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		listeners[id], peers = listener, append(peers, Peer{ID: id, Address: listener.Addr().String()})
	}
	for id, floor := range floors {
		voter := newTransport(t.Context(), Config{ID: id, Listener: listeners[id], Peers: peers}, floor, hclog.NewNullLogger())
		defer voter.Close()
		transports[id] = voter
		go func() {
			for {
				select {
				case rpc := <-voter.Consumer():
					rpc.Respond(&raft.RequestPreVoteResponse{Granted: true}, nil)
				case <-t.Context().Done():
					return
				}
			}
		}()
	}

	for _, log := range []struct {
		term, index uint64
		passes      bool
	}{{3, 9, false}, {2, 99, false}, {3, 10, true}, {4, 1, true}} {
		for from, to := range map[string]raft.ServerAddress{"restored": "intact", "intact": "restored"} {
			vote := transports[from].RequestVote("", to, &raft.RequestVoteRequest{LastLogTerm: log.term, LastLogIndex: log.index}, &raft.RequestVoteResponse{})
			poll := transports[from].RequestPreVote("", to, &raft.RequestPreVoteRequest{LastLogTerm: log.term, LastLogIndex: log.index}, &raft.RequestPreVoteResponse{})
			if (vote == nil) != log.passes || (poll == nil) != log.passes {
				t.Errorf("%+v from %s: %v", log, from, errors.Join(vote, poll))
			}
		}
	}
}

func TestARequestForVotesReachesAValidatorThatHasRestarted(t *testing.T) {
	listen := func(address string) net.Listener { return must.Get(net.Listen("tcp", address)) }
	listener := listen("127.0.0.1:0")
	peers := []Peer{{ID: "voter", Address: listener.Addr().String()}}
	candidate := newTransport(t.Context(), Config{ID: "candidate", Listener: listen("127.0.0.1:0"), Peers: peers}, peer.Position{}, hclog.NewNullLogger())
	defer candidate.Close()
	for run := range 2 { // the first leaves a dead connection in the candidate's pool
		if run > 0 {
			listener = listen(peers[0].Address)
		}
		voter := newTransport(t.Context(), Config{ID: "voter", Listener: listener}, peer.Position{}, hclog.NewNullLogger())
		go func() {
			rpc := <-voter.Consumer()
			rpc.Respond(&raft.RequestPreVoteResponse{}, nil)
		}()
		if err := candidate.RequestPreVote("", "voter", &raft.RequestPreVoteRequest{}, &raft.RequestPreVoteResponse{}); err != nil {
			t.Errorf("run %d of the voter: %v", run+1, err)
		}
		voter.CloseStreams()
		must.Do(voter.Close())
	}
}

func TestRequestReachesOnlyTheValidatorThatItIsFor(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]Config{"of another ledger": {ID: "b", Ledger: [32]byte{1}}, "of this ledger": {ID: "c"}} {
		peers, listeners := listen()
		victim.Listener = listeners[1]
		reached := newTransport(t.Context(), victim, peer.Position{}, hclog.NewNullLogger())
		defer reached.Close()
		mistaken := newTransport(t.Context(), Config{ID: "a", Listener: listeners[0], Peers: peers[1:]}, peer.Position{}, hclog.NewNullLogger())
		defer mistaken.Close()
		err := mistaken.AppendEntries("b", "b", &raft.AppendEntriesRequest{Term: 9}, &raft.AppendEntriesResponse{})
		if err == nil || !strings.Contains(err.Error(), "is not the Raft port") {
			t.Errorf("sending to another validator %s: %v", name, err)
		}
	}
}
