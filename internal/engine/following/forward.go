package following

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

const (
	// mostBlocksBehind is how far back a Forward reads. Beyond that, it is quicker to ask for the blocks that the open payments name.
	mostBlocksBehind = 4_096
	// mostFailures is how often it tries a block, which may be too large or too old for the nodes. Track reads one in parts, if it needs it.
	mostFailures = 3
)

// Forward is a Tracker that reads the logs of each block once, in order, and describes payments from those. A block then costs
// the same requests however many payments it has. What happened in blocks that it has not read, it asks the nodes for as any Tracker does.
//
// It moves on only in Read, and to blocks that another Tracker has seen. So that one never waits for logs.
type Forward struct {
	*Tracker
	ahead   *Tracker
	readers [len(protocol.Sides)]logReader
}

// logReader fills one ledger's window.
type logReader struct {
	window
	forks    int    // how many reorgs it has taken in
	checked  uint64 // the last block whose state it has added up to
	failures int    // of the attempts since one added a block
}

// Forward returns one that goes on after a block of each ledger. Zero stands for the newest.
func (t *Tracker) Forward(cursor [len(protocol.Sides)]uint64) *Forward {
	f := &Forward{Tracker: &Tracker{client: t.client, last: t.last}, ahead: t}
	for side, l := range t.ledgers() {
		f.readers[side] = logReader{window: windowAfter(cursor[side]), forks: len(l.forks), checked: cursor[side]}
	}
	return f
}

// Read moves on to the newest block that the other Tracker has, even if it fails to read some logs. The next call goes on with those.
// Call it from one goroutine for each ledger.
func (f *Forward) Read(ctx context.Context, side protocol.Side) error {
	l, r := f.ahead.ledgers()[side], &f.readers[side]
	if l.view == nil || r.isCurrent && l.view == f.ledgers()[side].view {
		return nil
	}
	err := r.readUpTo(ctx, &l)
	l.logs = r.window
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sides[side] = l
	return l.view.Named(err)
}

func (r *logReader) readUpTo(ctx context.Context, l *trackedLedger) error {
	head := l.view.Head.Number
	for ; r.forks < len(l.forks); r.forks++ {
		r.cutAfter(max(l.forks[r.forks], 1) - 1)
	}
	r.cutAfter(head)
	switch {
	case r.last == 0 || r.last+mostBlocksBehind < head:
		r.window = windowAfter(head)
	case r.first <= l.state.RepairedAt: // It lets an inbox take a number again.
		r.window = windowAfter(l.state.RepairedAt)
	}
	r.checked = max(min(r.checked, r.last), r.first-1)
	before := r.last
	err := r.read(ctx, l.view)
	if err == nil {
		err = r.check(&l.state)
	}
	if errors.Is(err, bridge.ErrBadLogs) {
		r.cutAfter(r.checked)
	}
	switch r.isCurrent = err == nil; {
	case err == nil:
		r.checked, r.failures = head, 0
	case r.last > before:
		r.failures = 0
	case !reading.HasReason(err, ethrpc.Moved):
		r.failures++
	}
	if r.failures == mostFailures {
		r.window, r.failures = windowAfter(head), 0
		r.isCurrent = true
	}
	return err
}

// read adds the blocks up to a view's.
func (r *logReader) read(ctx context.Context, v *reading.View) error {
	query := ethereum.FilterQuery{Addresses: v.Sources(), Topics: [][]common.Hash{windowTopics}}
	if r.last+1 == v.Head.Number { // A query by hash needs no second request to show which branch it is of.
		query.BlockHash = &v.Head.Hash
		logs, err := v.RPC.Logs(ctx, query)
		if err != nil {
			return err
		}
		return r.add(v.Bridge, logs, v.Head.Number, time.Now())
	}
	for page, err := range ethrpc.Pages(ctx, v.RPC, query, r.last+1, v.Head.Number) {
		if err == nil {
			err = r.add(v.Bridge, page.Logs, page.To, time.Now())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
