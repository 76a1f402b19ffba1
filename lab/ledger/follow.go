package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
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
func (n *Node) catchUp() (ready bool) {
	for {
		target, err := n.askLeader()
		if err != nil || (n.validator != nil && !n.validator.Joined()) { // until then it neither votes nor hears of blocks
			if !peer.Pause(n.ctx) {
				return false
			}
			continue
		}
		n.target.Store(target)
		nearly := target <= n.replica.Applied()+1 // otherwise the ledger moves on while the node gets there
		if n.replica.AwaitApplied(n.ctx, target) != nil {
			return false
		}
		if nearly {
			n.ready.Store(true)
			n.log.Info("caught up", "head", n.replica.Head().Number)
			return true
		}
	}
}

// stallInterval is how long a node goes without an entry before it asks whether it is still on the ledger's branch.
const stallInterval = 2 * time.Second

// watchBranch runs until the node stops. A node whose branch is lost sees nothing but entries that do not come.
func (n *Node) watchBranch() {
	for last := n.replica.Applied(); service.Sleep(n.ctx, stallInterval); last = n.replica.Applied() {
		if n.replica.Applied() == last {
			_, _ = n.askLeader() // which stops the node if it must
		}
	}
}

var errNoLeader = errors.New("no validator leads")

// askLeader returns the log's last entry, from the first validator that can vouch for it. It stops the node if that
// validator's log has never been where this node is.
func (n *Node) askLeader() (uint64, error) {
	cursor := n.replica.Cursor()
	place := peer.Place{Seq: cursor.Seq, Head: cursor.Head}
	if n.validator != nil {
		if own, err := n.confirm(place); err == nil {
			return own.Seq, nil
		}
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	answers := make(chan peer.Confirmation, len(n.peers))
	for _, validator := range n.peers {
		go func() {
			answer, _ := validator.Confirm(ctx, place) // all but the leader refuse
			answers <- answer
		}()
	}
	for range n.peers {
		if answer := <-answers; answer.Astray {
			err := fmt.Errorf("this node is on a branch that the validators have lost: their log has no entry %d that ends at block %s. "+
				"%s may be its only copy; move the folder away, and the node will catch up", place.Seq, place.Head, n.cfg.DataDir)
			n.stop(err)
			return 0, err
		} else if answer.Seq > 0 {
			return answer.Seq, nil
		}
	}
	return 0, errNoLeader
}

func (n *Node) confirm(place peer.Place) (answer peer.Confirmation, err error) {
	if err := n.validator.Confirm(); err != nil {
		return answer, err
	}
	if place.Seq > n.replica.Released() { // another validator may have let the entry out first
		if err := n.validator.Barrier(); err != nil {
			return answer, err
		}
	}
	if n.lags() || n.ctx.Err() != nil { // either way, it has been handed entries that it has not applied
		return answer, errHeldBack
	}
	if answer.Seq = n.replica.Released(); answer.Seq == 0 {
		return answer, errors.New("the ledger has no block yet")
	}
	if answer.Astray = place.Seq > answer.Seq; answer.Astray {
		return answer, nil
	}
	head, err := n.replica.HeadAfter(place.Seq)
	answer.Astray = head != place.Head
	return answer, err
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
