package consensus

import (
	"errors"
	"net"
	"testing"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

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
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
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
