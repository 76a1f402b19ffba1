package api

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// denialAfterOrphans has the first of three honest nodes be alone with a block that a reorg replaces, some number of times. Then
// that node is the first to have a deposit. It returns an error if the replica denies the deposit.
func denialAfterOrphans(t *testing.T, orphans int) error {
	r := startReplica(t)
	r.listThrice(protocol.Brindle)
	othersCatchUp := func() {
		r.nodes[protocol.Ashgrove].peers = nil
		r.peer()
		r.peer()
	}
	look := func() {
		r.clock.Store(int64(r.Ashgrove.Tip().Time) + 1)
		r.try()
	}
	othersCatchUp()
	r.index()
	for range orphans {
		fork := r.Ashgrove.Tip().Number
		r.Ashgrove.Pass(1)
		look()
		r.Ashgrove.Rewind(fork)
		r.Ashgrove.Pass(2)
		othersCatchUp()
		look()
	}
	r.deposit(alice, bob, 5)
	look()
	switch reply := r.request(firstDeposit[1]); reply.Code {
	case http.StatusNotFound:
		return errors.New("a deposit that a listed node has in a block is denied")
	case http.StatusServiceUnavailable:
	default:
		t.Errorf("the answer is %d %s", reply.Code, reply.Body)
	}
	return nil
}

func TestANodeIsStillWaitedForAfterAReorg(t *testing.T) {
	if err := denialAfterOrphans(t, 1); err != nil {
		t.Error(err)
	}
}

func TestANodeIsStillWaitedForAfterTwoReorgs(t *testing.T) {
	if err := denialAfterOrphans(t, 2); err != nil {
		t.Error(err)
	}
}

// A reorg to a shorter branch leaves one node with a higher head, which it gives again and again.
func TestANodeThatStaysOnALostBlockIsNotDistrusted(t *testing.T) {
	r := startReplica(t)
	r.index()
	ledger, lost := r.ledgers[protocol.Ashgrove], r.Ashgrove.Tip().Header
	lost.Number += 5
	for range 3 {
		view := ethrpc.Unchecked(r.Ashgrove, r.Ashgrove.Tip().Header)
		view.Ignored = map[int]ethrpc.Header{1: lost}
		ledger.checkClaims(view)
		r.Ashgrove.Pass(1)
		r.index()
	}
	if _, isRefuted := ledger.refuted.Load(1); isRefuted || ledger.missed[1].IsZero() {
		t.Error("its block should count as one miss")
	}
}

// leaping is a node that announces several blocks just after it is first asked.
type leaping struct {
	*node
	from  ethrpc.Header
	asked atomic.Bool
}

func (l *leaping) Head(ctx context.Context) (ethrpc.Header, error) {
	if !l.asked.Swap(true) {
		return l.from, nil
	}
	return l.node.Head(ctx)
}

func TestAReplicaFollowsALoneNodeThatLeapsAhead(t *testing.T) {
	r := startReplica(t)
	r.index()
	r.ledgers[protocol.Ashgrove].nodes = &leaping{node: r.nodes[protocol.Ashgrove], from: r.Ashgrove.Tip().Header}
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(3)
	r.index()
	fetch[OneTransfer](r, firstDeposit[1])
}
