package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	maxReplyBytes = 64 << 20
	callTimeout   = 15 * time.Second
	// A frozen or partitioned node leaves its connection open, so only a probe can detect that it is down.
	probeEvery   = 2 * time.Second
	probeTimeout = 4 * time.Second
	pollEvery    = 500 * time.Millisecond // for HTTP nodes, which have no subscriptions
	redialAfter  = 250 * time.Millisecond
)

// AnyChain tells Dial to accept a node of any chain. No valid deployment has this chain ID.
const AnyChain = 0

var errSyncing = errors.New("the node is syncing")

// node is one JSON-RPC endpoint.
type node struct {
	url     string
	name    string // the host alone, since the rest of a URL may be an API key
	chainID uint64

	mu     sync.Mutex
	client *rpc.Client
}

func newNode(address string, chainID uint64) *node {
	n := &node{url: address, name: "node", chainID: chainID}
	if parsed, err := url.Parse(address); err == nil {
		n.name += " " + parsed.Host
	}
	return n
}

func (n *node) call(ctx context.Context, result any, method string, args ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client, err := n.connect(ctx)
	if err == nil {
		err = client.CallContext(ctx, result, method, args...)
	}
	if err == nil {
		return nil
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if !n.subscribes() && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)) {
		err = fmt.Errorf("%w: %w", errDropped, err)
	}
	return fmt.Errorf("%s: %s: %w", n.name, method, redact(n.url, err))
}

func (n *node) subscribes() bool { return strings.HasPrefix(n.url, "ws") }

// connect returns the open connection, or dials a new one and checks the node's chain ID.
func (n *node) connect(ctx context.Context) (*rpc.Client, error) {
	n.mu.Lock()
	client := n.client
	n.mu.Unlock()
	if client != nil {
		return client, nil
	}

	client, err := rpc.DialOptions(ctx, n.url,
		rpc.WithWebsocketMessageSizeLimit(maxReplyBytes),
		rpc.WithHTTPClient(&http.Client{Transport: limitedTransport{}}))
	if err != nil {
		return nil, err
	}
	var chainID hexutil.Uint64
	if err = client.CallContext(ctx, &chainID, "eth_chainId"); err == nil && n.chainID != AnyChain && uint64(chainID) != n.chainID {
		err = fmt.Errorf("it serves chain %d where the deployment has %d; check the URL", chainID, n.chainID)
	}
	if err != nil {
		client.Close()
		return nil, err
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.client == nil {
		n.client = client
	} else {
		go client.Close()
	}
	return n.client, nil
}

func (n *node) disconnect() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.client != nil {
		go n.client.Close() // Closing waits for a peer that may be silent.
		n.client = nil
	}
}

// head returns the node's newest block, or an error if the node is syncing.
func (n *node) head(ctx context.Context) (Header, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := n.checkSynced(ctx); err != nil {
		return Header{}, err
	}
	var header wireHeader
	if err := n.call(ctx, &header, "eth_getBlockByNumber", "latest", false); err != nil {
		return Header{}, err
	}
	return header.decode()
}

// callWithProbeTimeout makes a request that a healthy node answers immediately.
func (n *node) callWithProbeTimeout(ctx context.Context, result any, method string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return n.call(ctx, result, method)
}

func (n *node) checkSynced(ctx context.Context) error {
	var syncing any
	if err := n.callWithProbeTimeout(ctx, &syncing, "eth_syncing"); err != nil {
		return err
	}
	if syncing != false {
		return fmt.Errorf("%s: %w", n.name, errSyncing)
	}
	return nil
}

// follow reports each new head until the connection fails.
func (n *node) follow(ctx context.Context, report func(Header)) error {
	if n.subscribes() {
		return n.subscribe(ctx, report)
	}
	for {
		head, err := retry(ctx, func() (Header, error) { return n.head(ctx) })
		if err != nil {
			return err
		}
		report(head)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollEvery):
		}
	}
}

func (n *node) subscribe(ctx context.Context, report func(Header)) error {
	setup, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	client, err := n.connect(setup)
	if err != nil {
		return fmt.Errorf("%s: %w", n.name, redact(n.url, err))
	}
	heads := make(chan wireHeader, 64)
	subscription, err := client.EthSubscribe(setup, heads, "newHeads")
	if err != nil {
		return fmt.Errorf("%s: subscribe to new heads: %w", n.name, redact(n.url, err))
	}
	head, err := n.head(ctx)
	if err != nil {
		return err
	}
	report(head)
	var height atomic.Uint64
	height.Store(head.Number)

	// The probe has its own goroutine, so that a slow reply to it never delays a new head.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(n.probe(ctx, &height)) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-subscription.Err():
			return fmt.Errorf("%s: the subscription ended: %w", n.name, err)
		case announced := <-heads:
			if head, err = announced.decode(); err != nil {
				return err
			}
			height.Store(head.Number)
			report(head)
		}
	}
}

// probe returns when the node stops answering, starts syncing, or has a block that it did not announce. A rate limit
// counts as an answer, because dropping the connection would fail every request that is under way.
func (n *node) probe(ctx context.Context, announced *atomic.Uint64) error {
	for {
		var height hexutil.Uint64
		before := announced.Load()
		if err := n.callWithProbeTimeout(ctx, &height, "eth_blockNumber"); err != nil && !isRateLimit(err) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(probeEvery):
		}
		if uint64(height) > before && announced.Load() == before {
			return fmt.Errorf("%s: it has block %d, and did not announce it", n.name, height)
		}
		if err := n.checkSynced(ctx); err != nil && !isRateLimit(err) {
			return err
		}
	}
}

// limitedTransport bounds the size of replies, because go-ethereum's HTTP client does not.
type limitedTransport struct{}

func (limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.LimitReader(response.Body, maxReplyBytes), response.Body}
	}
	return response, err
}
