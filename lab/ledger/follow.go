package ledger

import (
	"context"
	"errors"
	"time"

	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/peer"
	"trestle.example/trestle/lab/ledger/replica"
)

// follow applies the validators' entries until ctx ends.
func (n *Node) follow(ctx context.Context) {
	next := func() uint64 { return n.replica.Applied() + 1 }
	peer.Follow(ctx, n.peers, next, func(_ *peer.Client, record entry.Record) error {
		if err := n.sitOutLag(ctx, time.Unix(0, int64(record.PublishedNs))); err != nil {
			return err
		}
		return n.replica.Accept(record)
	}, n.log)
}

// catchUp opens the RPC port once the node is level with a leader that a majority has just confirmed.
// No other validator's word will do: it may be cut off, or catching up itself.
func (n *Node) catchUp() {
	for {
		target, err := n.askLeader()
		if err != nil {
			if !peer.Pause(n.ctx) {
				return
			}
			continue
		}
		n.target.Store(target)
		nearly := target <= n.replica.Applied()+1 // otherwise the ledger moves on while the node gets there
		if n.replica.AwaitApplied(n.ctx, target) != nil {
			return
		}
		if nearly {
			n.ready.Store(true)
			n.log.Info("caught up", "head", n.replica.Head().Number)
			return
		}
	}
}

var errNoLeader = errors.New("no validator leads")

// askLeader returns the log's last entry, from the first validator that can vouch for it.
func (n *Node) askLeader() (uint64, error) {
	if n.validator != nil {
		if seq, err := n.confirmedSeq(); err == nil {
			return seq, nil
		}
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	answers := make(chan uint64, len(n.peers))
	for _, validator := range n.peers {
		go func() {
			seq, _ := validator.ConfirmedSeq(ctx) // all but the leader refuse
			answers <- seq
		}()
	}
	for range n.peers {
		if seq := <-answers; seq > 0 {
			return seq, nil
		}
	}
	return 0, errNoLeader
}

func (n *Node) confirmedSeq() (uint64, error) {
	if err := n.validator.Confirm(); err != nil {
		return 0, err
	}
	if n.lags() {
		return 0, errHeldBack
	}
	if seq := n.replica.Released(); seq > 0 {
		return seq, nil
	}
	return 0, errors.New("the ledger has no block yet")
}

// agreed is the replica as Raft drives it.
type agreed struct {
	*replica.Replica
	node *Node
}

func (a agreed) Commit(data []byte, proposed time.Time) error {
	if a.node.held.hold(heldEntry{data, proposed}, a.node.lag.Load() > 0) {
		return errHeldBack
	}
	return a.node.commit(data)
}

func (a agreed) HoldsBack() bool {
	_, held := a.node.held.first()
	return held
}

// commit stops the node if an agreed entry cannot be applied, because no later one could be either.
func (n *Node) commit(data []byte) error {
	if err := n.ctx.Err(); err != nil {
		return err
	}
	err := n.replica.Commit(data, n.clock.now())
	if err != nil && !errors.Is(err, replica.ErrSuperseded) {
		n.stop(err)
	}
	return err
}

// Fetch follows the other validators until entry seq is applied.
func (a agreed) Fetch(ctx context.Context, seq uint64) error {
	if a.Applied() >= seq {
		return nil
	}
	following, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_ = a.AwaitApplied(following, seq) // either way, following is over
		cancel()
	}()
	a.node.follow(following)
	return ctx.Err()
}
