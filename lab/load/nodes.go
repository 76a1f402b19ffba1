package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// hedgeAfter is how long a node has before the next is asked too. A frozen node
	// never refuses, so waiting for its error would hold back the load.
	hedgeAfter     = time.Second
	requestTimeout = 10 * time.Second
	// idleConnections keeps concurrent requests from opening a new connection each.
	idleConnections = 64
)

// nodes sends to whichever of a ledger's nodes last did well.
type nodes struct {
	clients   []*rpc.Client
	http      *http.Client
	preferred atomic.Int64
}

func dial(urls []string) (*nodes, error) {
	if len(urls) == 0 {
		return nil, errors.New("no node to send to: give at least one URL")
	}
	n := &nodes{http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: idleConnections, DisableCompression: true}}}
	for _, url := range urls {
		client, err := rpc.DialOptions(context.Background(), url, rpc.WithHTTPClient(n.http))
		if err != nil {
			return nil, fmt.Errorf("node %s: %w", url, err)
		}
		n.clients = append(n.clients, client)
	}
	return n, nil
}

func (n *nodes) close() { n.http.CloseIdleConnections() }

// send offers the transactions to one node after another until one takes them
// all. For each, it returns the best answer that any node gave.
func (n *nodes) send(ctx context.Context, txs []hexutil.Bytes) []error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type answer struct {
		node int
		errs []error
	}
	answers := make(chan answer, len(n.clients))
	first, asked := int(n.preferred.Load()), 0
	askNext := func() {
		if asked < len(n.clients) {
			node := (first + asked) % len(n.clients)
			asked++
			go func() { answers <- answer{node, sendTo(ctx, n.clients[node], txs)} }()
		}
	}

	var best []error
	askNext()
	for heard := 0; heard < len(n.clients); {
		select {
		case <-time.After(hedgeAfter):
		case a := <-answers:
			heard++
			if allTaken(a.errs) {
				n.preferred.CompareAndSwap(int64(first), int64(a.node))
				return a.errs
			}
			for i, earlier := range best {
				if taken(earlier) || unreachable(a.errs[i]) {
					a.errs[i] = earlier
				}
			}
			best = a.errs
		}
		askNext()
	}
	return best
}

func sendTo(ctx context.Context, client *rpc.Client, txs []hexutil.Bytes) []error {
	calls := make([]rpc.BatchElem, len(txs))
	for i, tx := range txs {
		calls[i] = rpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{tx}, Result: new(common.Hash)}
	}
	if err := client.BatchCallContext(ctx, calls); err != nil {
		return slices.Repeat([]error{err}, len(txs))
	}
	errs := make([]error, len(txs))
	for i, call := range calls {
		errs[i] = call.Error
	}
	return errs
}

// accepted tells whether the ledger has undertaken to include the transaction.
func accepted(err error) bool {
	return err == nil || strings.Contains(err.Error(), "already known")
}

// taken tells whether the ledger has, or once had, the transaction. Nodes say so only in words.
func taken(err error) bool {
	return accepted(err) || slices.ContainsFunc([]string{"nonce too low", "dropped by a reorg"},
		func(words string) bool { return strings.Contains(err.Error(), words) })
}

func allTaken(errs []error) bool {
	return !slices.ContainsFunc(errs, func(err error) bool { return !taken(err) })
}

// unreachable tells a failure to get an answer from a refusal.
func unreachable(err error) bool {
	_, refusal := errors.AsType[rpc.Error](err)
	return err != nil && !refusal
}
