// Package control is the client of a ledger node's control port: status, faults and the block feed.
package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/peer"
)

// ErrNotLeader means that nothing was done, because the node does not make the ledger's blocks.
var ErrNotLeader = errors.New("this node is not the ledger's leader")

// errUnconfirmed means that the node lost the lead during a command, which may take effect yet.
var errUnconfirmed = errors.New("the validators did not confirm the command")

// Head names a block.
type Head struct {
	Number uint64      `json:"number"`
	Hash   common.Hash `json:"hash"`
	Time   uint64      `json:"time"`
}

// Status is what a node says of itself.
type Status struct {
	ID        string        `json:"id"`
	Validator bool          `json:"validator"`
	Leader    bool          `json:"leader"`         // a majority has just confirmed it
	Term      uint64        `json:"term,omitempty"` // Raft's; the later term wins if two claim to lead
	Ready     bool          `json:"ready"`          // it has caught up since it started, and answers RPC
	Halted    bool          `json:"halted"`
	CatchUp   bool          `json:"catch_up"`  // it is making the blocks that a halt missed
	Produced  uint64        `json:"produced"`  // blocks so far, leaving out those that reorgs added
	CaughtUp  uint64        `json:"caught_up"` // those of them that filled a missed slot
	Head      Head          `json:"head"`
	Seq       uint64        `json:"seq"` // the last entry of the ledger's log that it has applied
	Lag       time.Duration `json:"lag_ns"`
	Pooled    int           `json:"pooled"`
	RaftLog   uint64        `json:"raft_log,omitempty"` // entries that the Raft log holds
}

// Reorg asks to swap the newest Depth blocks for ReplaceWith new ones, or for as many if that is zero.
// DropShare of the users' transactions in them never return; the rest return in another order.
type Reorg struct {
	Depth       int     `json:"depth"`
	DropShare   float64 `json:"drop_share"`
	ReplaceWith int     `json:"replace_with,omitempty"`
	// Key is an optional idempotency key. A request that repeats one changes nothing, and gets the first answer.
	Key string `json:"key,omitempty"`
}

// Reorged is the evidence of a reorg.
type Reorged struct {
	Orphaned []Head        `json:"orphaned"`
	Added    []Head        `json:"added"`
	Dropped  []common.Hash `json:"dropped"`
	Returned int           `json:"returned"` // transactions in the new blocks
	Waiting  int           `json:"waiting"`  // back in the pool, behind a dropped nonce
}

// Counterfeit asks for tokens that no transaction made.
type Counterfeit = entry.Counterfeit

// Node is one node's control port.
type Node struct {
	URL   string // http://host:port
	Token string
}

// Status asks the node how it is.
func (n Node) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, n, http.MethodGet, "/status", nil)
}

// Lag makes the node see every block that much after it was published; a validator also hands over the lead.
// Zero ends the lag, as does a restart.
func (n Node) Lag(ctx context.Context, behind time.Duration) (Status, error) {
	return call[Status](ctx, n, http.MethodPost, "/lag", behind)
}

// Ledger is the control ports of one ledger's validators.
type Ledger []Node

// Leader waits until some validator leads, and returns its index and status.
func (l Ledger) Leader(ctx context.Context) (int, Status, error) {
	for {
		if i, status, found := l.findLeader(ctx); found {
			return i, status, nil
		}
		select {
		case <-ctx.Done():
			return 0, Status{}, fmt.Errorf("no validator leads: %w", ctx.Err())
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// findLeader asks all validators at once, since a frozen one never answers.
func (l Ledger) findLeader(ctx context.Context) (index int, status Status, found bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	statuses := make([]Status, len(l))
	answered := make(chan int, len(l))
	for i, node := range l {
		go func() {
			statuses[i], _ = node.Status(ctx) // one that fails to answer does not lead
			answered <- i
		}()
	}
	for range l {
		if i := <-answered; statuses[i].Leader {
			return i, statuses[i], true
		}
	}
	return 0, Status{}, false
}

// Reorg returns once the reorg is committed.
func (l Ledger) Reorg(ctx context.Context, reorg Reorg) (Reorged, error) {
	reorg.Key = cmp.Or(reorg.Key, rand.Text())
	return command[Reorged](ctx, l, "/reorg", reorg)
}

// ScheduleFork has Amsterdam begin at a Unix time, or with the next block if that has passed. It returns the time
// that holds, which the first call sets.
func (l Ledger) ScheduleFork(ctx context.Context, timestamp uint64) (uint64, error) {
	return command[uint64](ctx, l, "/fork", timestamp)
}

// Counterfeit returns the number of the block that creates the tokens, which is the next.
func (l Ledger) Counterfeit(ctx context.Context, counterfeit Counterfeit) (uint64, error) {
	counterfeit.Key = cmp.Or(counterfeit.Key, rand.Text())
	return command[uint64](ctx, l, "/counterfeit", counterfeit)
}

// Halt stops the making of blocks, or resumes it. A halt outlasts restarts and changes of leader.
// The leader's status, with the last block before the change, is the evidence.
func (l Ledger) Halt(ctx context.Context, halted bool) (Status, error) {
	return command[Status](ctx, l, "/halt", halted)
}

// CatchUp ends a halt as a rollup's sequencer does: the ledger makes the missed blocks at once, with the
// timestamps of their slots.
func (l Ledger) CatchUp(ctx context.Context) (Status, error) {
	return command[Status](ctx, l, "/catch-up", struct{}{})
}

// AwaitCurrent waits until a node has applied all that the ledger had published when it was called. Any node may
// be behind any other, and a follower can even be ahead of the leader, which lets a block out before it stores it.
func (l Ledger) AwaitCurrent(ctx context.Context, node Node) error {
	leader, err := command[Status](ctx, l, "/barrier", struct{}{})
	if err != nil {
		return err
	}
	for {
		status, err := node.Status(ctx)
		if err != nil || status.Seq >= leader.Seq {
			return err
		}
		if !peer.Pause(ctx) {
			return fmt.Errorf("%s is at entry %d of %d: %w", status.ID, status.Seq, leader.Seq, ctx.Err())
		}
	}
}

// command tries until a leader has carried it out. Every command is safe to repeat.
func command[Reply any](ctx context.Context, l Ledger, path string, request any) (Reply, error) {
	for {
		i, _, err := l.Leader(ctx)
		if err != nil {
			return *new(Reply), err
		}
		if reply, err := call[Reply](ctx, l[i], http.MethodPost, path, request); !errors.Is(err, ErrNotLeader) && !errors.Is(err, errUnconfirmed) {
			return reply, err
		}
	}
}

func call[Reply any](ctx context.Context, n Node, method, path string, request any) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	data, err := n.fetch(ctx, method, path, body)
	if err != nil {
		return reply, err
	}
	return reply, json.Unmarshal(data, &reply)
}

func (n Node) header() http.Header { return http.Header{"Authorization": {"Bearer " + n.Token}} }

func (n Node) fetch(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = n.header()
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusMisdirectedRequest:
		return nil, ErrNotLeader
	case response.StatusCode == http.StatusBadGateway:
		return nil, errUnconfirmed
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s%s: %s: %s", n.URL, path, response.Status, strings.TrimSpace(string(data)))
	}
	return data, nil
}
