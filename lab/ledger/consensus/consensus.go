// Package consensus has a ledger's validators agree on its entries, through hashicorp/raft.
//
// It adds two things to the library. A snapshot is only an entry's number, because the ledger keeps its
// own history and a validator can fetch it from the others; that keeps the Raft log short. And a validator
// whose disk may be empty or old is kept from going back on what it promised before (see rejoin.go).
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"trestle.example/trestle/lab/ledger/peer"
)

const (
	// A silent leader is noticed after one to three of these.
	heartbeatTimeout = 500 * time.Millisecond
	// A candidate starts again after one to two of these, or later if the disks are slow (see patience.go).
	electionTimeout = time.Second
	networkTimeout  = 3 * time.Second
)

// ErrNotLeader means that nothing was proposed.
var ErrNotLeader = raft.ErrNotLeader

// StateMachine is the state that the entries drive.
type StateMachine interface {
	// Commit applies an agreed entry. The proposer gets the error; any but a harmless one must stop the node.
	Commit(entry []byte, proposed time.Time) error
	// HoldsBack reports whether Commit has put off applying any entry.
	HoldsBack() bool
	// Applied is the number of the last entry applied.
	Applied() uint64
	// Sync makes what is applied survive a loss of power.
	Sync() error
	// Fetch gets the entries up to seq from other validators.
	Fetch(ctx context.Context, seq uint64) error
}

// Peer is another validator.
type Peer struct {
	ID       string
	Address  string
	Position func(context.Context) (peer.Position, error)
}

// Config describes one validator.
type Config struct {
	ID string
	// Ledger tells this ledger's validators from any other's: it is the hash of block 0.
	Ledger   [32]byte
	Dir      string
	Listener net.Listener
	Peers    []Peer
	// LogSize is how many entries the Raft log keeps after a snapshot. It grows to about twice that.
	LogSize uint64
	Log     *slog.Logger
}

// Validator is one member of the Raft group.
type Validator struct {
	cfg     Config
	disk    *disk
	raft    atomic.Pointer[raft.Raft] // nil until it has joined
	changed chan struct{}
	stopped chan struct{}
	// settled is the term in which this node, as leader, has applied all that earlier leaders committed.
	settled atomic.Uint64
	// handovers counts the attempts to resign, so that the other validators take turns.
	handovers atomic.Uint64
}

// Open reads the validator's Raft state. It takes no part until Run.
func Open(cfg Config) (*Validator, error) {
	d, err := openDisk(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("the Raft state in %s is unreadable (%w): move the data folder away, "+
			"and the node will catch up from the other validators", cfg.Dir, err)
	}
	return &Validator{cfg: cfg, disk: d, changed: make(chan struct{}, 1), stopped: make(chan struct{})}, nil
}

// Close releases the disk, after Run has returned.
func (v *Validator) Close() error { return v.disk.log.Close() }

// Run takes part in Raft until ctx ends.
func (v *Validator) Run(ctx context.Context, ledger StateMachine) error {
	defer close(v.stopped)
	floor, err := v.rejoin(ctx)
	if err != nil {
		return err
	}
	logger := hclog.FromStandardLogger(slog.NewLogLogger(v.cfg.Log.Handler(), slog.LevelWarn),
		&hclog.LoggerOptions{Name: "raft", Level: hclog.Warn, Exclude: newRepeatFilter()})
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	store := failStop{v.disk.log, v.disk.votes, func(err error) { stop(fmt.Errorf("write the Raft state in %s: %w", v.cfg.Dir, err)) }}
	transport := newTransport(running, v.cfg, floor, logger)
	defer transport.Close()
	r, err := raft.NewRaft(v.raftConfig(logger), &machine{running, ledger, v.disk}, store, store, v.disk.snapshots, transport)
	if err != nil {
		return fmt.Errorf("start Raft from %s: %w", v.cfg.Dir, err)
	}
	transport.raft.Store(r)
	v.raft.Store(r)
	stop(v.watch(running, r, &transport.patience))
	if ctx.Err() == nil {
		err = context.Cause(running)
	}
	return errors.Join(err, r.Shutdown().Error())
}

func (v *Validator) raftConfig(logger hclog.Logger) *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID, c.Logger = raft.ServerID(v.cfg.ID), logger
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = heartbeatTimeout, electionTimeout, heartbeatTimeout
	c.CommitTimeout = 20 * time.Millisecond // how long the other validators wait to hear of a commit
	c.MaxAppendEntries = 8                  // entries can be megabytes
	c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = time.Second, v.cfg.LogSize, v.cfg.LogSize
	return c
}

func (v *Validator) watch(ctx context.Context, r *raft.Raft, p *patience) error {
	tick := time.NewTicker(heartbeatTimeout / 10)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-tick.C:
			if err := p.adjust(r); err != nil {
				return err
			}
		case leading := <-r.LeaderCh():
			v.cfg.Log.Info("leadership changed", "leading", leading, "term", r.CurrentTerm())
			select {
			case v.changed <- struct{}{}:
			default:
			}
		}
	}
}

// Joined reports whether the others have answered, and the validator takes part in Raft.
func (v *Validator) Joined() bool { return v.raft.Load() != nil }

// Changed signals that the node may have gained or lost the lead.
func (v *Validator) Changed() <-chan struct{} { return v.changed }

// Lead reports whether the node may propose. A new leader first waits to have applied every earlier entry.
func (v *Validator) Lead() bool {
	r := v.raft.Load()
	if r == nil || r.State() != raft.Leader {
		return false
	}
	term := r.CurrentTerm()
	if v.settled.Load() != term {
		if v.await(r.Barrier(0)) != nil {
			return false
		}
		v.settled.Store(term)
	}
	return true
}

// Resign hands the lead to another validator, if this one has it and another will take it. The library would choose one
// that lacks no entry, even if it is dead.
func (v *Validator) Resign(ctx context.Context) {
	r := v.raft.Load()
	for range v.cfg.Peers {
		if r == nil || r.State() != raft.Leader {
			return
		}
		other := v.cfg.Peers[v.handovers.Add(1)%uint64(len(v.cfg.Peers))]
		asking, cancel := context.WithTimeout(ctx, electionTimeout)
		_, err := other.Position(asking)
		cancel()
		if err == nil {
			_ = v.await(r.LeadershipTransferToServer(raft.ServerID(other.ID), raft.ServerAddress(other.ID))) // the caller tries again
			return
		}
	}
}

// Confirm returns nil if a majority says that this node still leads, and it has applied every earlier entry.
func (v *Validator) Confirm() error {
	r := v.raft.Load()
	if r == nil || r.State() != raft.Leader || v.settled.Load() != r.CurrentTerm() {
		return ErrNotLeader
	}
	return v.await(r.VerifyLeader())
}

// Barrier returns once the ledger has been handed every entry that was committed before the call. It is for a leader.
func (v *Validator) Barrier() error { return v.await(v.raft.Load().Barrier(0)) }

// Propose returns once the entry is committed and applied here. After any error but ErrNotLeader, it may
// be committed yet.
func (v *Validator) Propose(entry []byte) error {
	future := v.raft.Load().Apply(entry, 0)
	if err := v.await(future); err != nil {
		return err
	}
	err, _ := future.Response().(error)
	return err
}

// await gives up once Raft has stopped, which leaves the futures that it had queued unanswered.
func (v *Validator) await(future raft.Future) error {
	answer := make(chan error, 1)
	go func() { answer <- future.Error() }()
	select {
	case err := <-answer:
		return err
	case <-v.stopped:
		return raft.ErrRaftShutdown
	}
}

// Position returns where this validator's Raft state stands on disk.
func (v *Validator) Position() (peer.Position, error) { return v.disk.position() }

// LogSize returns the number of entries in the Raft log.
func (v *Validator) LogSize() (uint64, error) { return v.disk.logSize() }

// newRepeatFilter lets each of the library's messages through once in a while: it repeats them many
// times a second for as long as a peer is away.
func newRepeatFilter() func(hclog.Level, string, ...any) bool {
	last := map[string]time.Time{} // hclog calls the filter under its lock
	return func(_ hclog.Level, message string, _ ...any) bool {
		if time.Since(last[message]) < 10*time.Second {
			return true
		}
		last[message] = time.Now()
		return false
	}
}
