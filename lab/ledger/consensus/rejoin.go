package consensus

import (
	"context"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"

	"trestle.example/trestle/lab/ledger/peer"
)

// Raft is safe only if a validator remembers its votes and the entries that it acknowledged. One that
// returns with an empty or old disk does not, and nothing on a disk can show that it is not old. So after every start
// a validator asks ALL the others before it takes part:
//
//   - Every term in which it voted or acknowledged is known to that term's candidate. So it adopts the
//     highest term, and counts its vote in that term as cast.
//   - Every entry that it acknowledged is held by the leader that sent it. So the most advanced log is a
//     floor, and it supports no candidate, itself included, whose log is below that.

// rejoin returns the floor.
func (v *Validator) rejoin(ctx context.Context) (floor peer.Position, err error) {
	var term uint64
	for _, other := range v.cfg.Peers {
		position, err := v.ask(ctx, other)
		if err != nil {
			return floor, err
		}
		term = max(term, position.Term)
		if below(floor.LastLogTerm, floor.LastLogIndex, position) {
			floor = position
		}
	}
	if err := v.bootstrap(); err != nil {
		return floor, fmt.Errorf("start a Raft log in %s: %w", v.cfg.Dir, err)
	}
	return floor, v.disk.abstainThrough(term, v.cfg.ID)
}

func (v *Validator) ask(ctx context.Context, other Peer) (peer.Position, error) {
	for attempt := 0; ; attempt++ {
		position, err := other.Position(ctx)
		if err == nil {
			return position, nil
		}
		if attempt%50 == 0 {
			v.cfg.Log.Warn("this disk may be new or restored, so the node takes no part until every other validator has answered",
				"validator", other.ID, "error", err)
		}
		if !peer.Pause(ctx) {
			return position, ctx.Err()
		}
	}
}

// bootstrap writes the same first entry on every validator. A server's address is its ID, which each
// node's transport looks up in its own config.
func (v *Validator) bootstrap() error {
	if started, err := raft.HasExistingState(v.disk.log, v.disk.log, v.disk.snapshots); started || err != nil {
		return err
	}
	ids := []string{v.cfg.ID}
	for _, other := range v.cfg.Peers {
		ids = append(ids, other.ID)
	}
	slices.Sort(ids)
	var members raft.Configuration
	for _, id := range ids {
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(id)})
	}
	_, unused := raft.NewInmemTransport("")
	return raft.BootstrapCluster(v.raftConfig(nil), v.disk.log, v.disk.log, v.disk.snapshots, unused, members)
}

// below is Raft's order on logs.
func below(term, index uint64, floor peer.Position) bool {
	return term < floor.LastLogTerm || (term == floor.LastLogTerm && index < floor.LastLogIndex)
}
