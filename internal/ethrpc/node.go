package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
)

const (
	maxReplyBytes = 64 << 20
	callTimeout   = 15 * time.Second
	// A frozen or partitioned node leaves its connection open, so only a probe can detect that it is down.
	probeEvery   = 2 * time.Second
	probeTimeout = 4 * time.Second
	pollEvery    = 500 * time.Millisecond // for HTTP nodes, which have no subscriptions
	redialAfter  = 250 * time.Millisecond
	// A probe during which this many bytes arrived was waiting behind a long reply. New heads alone are far fewer.
	busyBytes = 64 << 10
	// asideFor is how long receipts have a connection of their own, after one has broken the usual one.
	asideFor = time.Hour
)

// AnyChain tells Dial to accept a node of any chain. No valid deployment has this chain ID.
const AnyChain = 0

var (
	errSilent = errors.New("the node has stopped answering")
	errClosed = errors.New("the client was closed")
)

// node is one JSON-RPC endpoint.
type node struct {
	url     string
	name    string // the host alone, since the rest of a URL may be an API key
	chainID uint64

	transport *http.Transport
	received  *atomic.Uint64                  // bytes, on all connections
	numbers   *lru.Cache[common.Hash, uint64] // of its last heads

	mu     sync.Mutex
	client *connection
	// requests is cancelled to end those that are under way, and then replaced.
	requests context.Context
	cancel   context.CancelCauseFunc
	// aside is a second connection to the node, for receipts until asideUntil.
	aside      *node
	asideUntil time.Time

	// These are for views.
	walks      walks
	lastListed newestListed
	listing    chan struct{} // held while that is in use
}

func newNode(address string, chainID uint64) *node {
	n := &node{url: address, name: "node", chainID: chainID, received: new(atomic.Uint64), listing: make(chan struct{}, 1)}
	n.numbers = lru.NewCache[common.Hash, uint64](keptHeads)
	if parsed, err := url.Parse(address); err == nil {
		n.name += " " + parsed.Host
	}
	n.transport = &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: n.dial, ForceAttemptHTTP2: true,
		TLSHandshakeTimeout: callTimeout, IdleConnTimeout: 90 * time.Second,
		// Without pings, every request would go down an HTTP/2 connection that a NAT or a load balancer has forgotten.
		HTTP2: &http.HTTP2Config{SendPingTimeout: probeEvery, PingTimeout: probeTimeout},
	}
	n.requests, n.cancel = context.WithCancelCause(context.Background())
	return n
}

func (n *node) dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: callTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return countedConn{connection, n.received}, nil
}

type countedConn struct {
	net.Conn
	received *atomic.Uint64
}

func (c countedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.received.Add(uint64(n))
	return n, err
}

// untilAbandoned returns a context that also ends at the next call of abandon.
func (n *node) untilAbandoned(ctx context.Context) (context.Context, context.CancelFunc) {
	n.mu.Lock()
	requests := n.requests
	n.mu.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(requests, func() { cancel(context.Cause(requests)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// abandon fails the requests that are under way. Over HTTP, disconnect does not.
func (n *node) abandon(cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cancel(cause)
	n.requests, n.cancel = context.WithCancelCause(context.Background())
}

func (n *node) call(ctx context.Context, result any, method string, args ...any) error {
	ctx, release := n.untilAbandoned(ctx)
	defer release()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	link := n.linkFor(method)
	client, err := link.connect(ctx)
	if err == nil {
		err = client.CallContext(timeToWrite{ctx}, result, method, args...)
		if failure := client.verified(ctx); failure != nil {
			err = failure
		}
	}
	if err == nil {
		return nil
	}
	if method == receiptMethod && !isAnswer(err) && !errors.Is(err, context.Canceled) {
		n.afterLostReceipt(link, err)
	}
	if errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if !n.subscribes() && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)) {
		err = fmt.Errorf("%w: %w", errDropped, err)
	}
	return fmt.Errorf("%s: %s: %w", n.name, method, redact(n.url, err))
}

// timeToWrite ends with its context, but leaves a request time to be written. go-ethereum applies the deadline to the
// WebSocket, and a write that misses it breaks that for every other request, and for the subscription.
type timeToWrite struct{ context.Context }

func (c timeToWrite) Deadline() (time.Time, bool) {
	deadline, ok := c.Context.Deadline()
	if least := time.Now().Add(probeTimeout); deadline.Before(least) {
		deadline = least
	}
	return deadline, ok
}

const receiptMethod = "eth_getTransactionReceipt"

// linkFor returns the connection for a request.
//
// SECURITY: a receipt holds all of a transaction's logs, so a stranger chooses its size, and a reply that is over the limit
// breaks a WebSocket for every request on it. Receipts usually share the connection all the same, because behind a load
// balancer a second one may reach a node other than the one whose head was checked.
func (n *node) linkFor(method string) *node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if method == receiptMethod && time.Now().Before(n.asideUntil) {
		return n.aside
	}
	return n
}

func (n *node) afterLostReceipt(link *node, err error) {
	if link != n {
		link.disconnect() // No probe watches it.
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if errors.Is(err, websocket.ErrReadLimit) {
		if n.asideUntil = time.Now().Add(asideFor); n.aside == nil {
			n.aside = newNode(n.url, n.chainID)
			n.aside.received = n.received
		}
	}
}

func (n *node) subscribes() bool { return strings.HasPrefix(n.url, "ws") }

// connection is a client whose first requests go out beside the check of the node's chain ID, to save a round trip.
type connection struct {
	*rpc.Client
	checked chan struct{}
	err     error // set before checked is closed
}

// verified returns nil once the node is known to serve the right chain. No reply may be used before then.
func (c *connection) verified(ctx context.Context) error {
	select {
	case <-c.checked:
	default:
		select {
		case <-c.checked:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.err
}

// connect returns the open connection, or dials a new one.
func (n *node) connect(ctx context.Context) (*connection, error) {
	n.mu.Lock()
	existing := n.client
	n.mu.Unlock()
	if existing != nil {
		return existing, nil
	}
	client, err := n.open(ctx)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.client == nil {
		n.client = &connection{Client: client, checked: make(chan struct{})}
		go n.check(n.requests, n.client)
	} else {
		go client.Close()
	}
	return n.client, nil
}

// check asks for the chain ID, and drops the connection unless it is right.
func (n *node) check(ctx context.Context, c *connection) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var chainID hexutil.Uint64
	if c.err = c.CallContext(ctx, &chainID, "eth_chainId"); c.err == nil && n.chainID != AnyChain && uint64(chainID) != n.chainID {
		c.err = fmt.Errorf("it serves chain %d where the deployment has %d; check the URL", chainID, n.chainID)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.err != nil && n.client == c {
		n.client = nil
		go c.Close()
	}
	close(c.checked)
}

// open returns as soon as ctx ends, which the handshake of a WebSocket does not.
func (n *node) open(ctx context.Context) (*rpc.Client, error) {
	opened := make(chan reply[*rpc.Client])
	go func() {
		client, err := rpc.DialOptions(ctx, n.url,
			rpc.WithWebsocketMessageSizeLimit(maxReplyBytes),
			rpc.WithWebsocketDialer(websocket.Dialer{Proxy: http.ProxyFromEnvironment, NetDialContext: n.dial}),
			rpc.WithHTTPClient(&http.Client{Transport: limitedTransport{n.transport}}))
		select {
		case opened <- reply[*rpc.Client]{answer: client, err: err}:
		case <-ctx.Done():
			if err == nil {
				client.Close()
			}
		}
	}()
	select {
	case got := <-opened:
		return got.answer, got.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *node) disconnect() {
	n.transport.CloseIdleConnections()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.client != nil {
		go n.client.Close() // Closing waits for a peer that may be silent.
		n.client = nil
	}
	if n.aside != nil {
		n.aside.disconnect()
	}
}

// head asks for the node's newest block. One that is syncing gives an old block, which is for Behind to judge.
func (n *node) head(ctx context.Context) (Header, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var header wireHeader
	if err := n.call(ctx, &header, "eth_getBlockByNumber", "latest", false); err != nil {
		return Header{}, err
	}
	return n.decode(header)
}

// decode also remembers the block's number.
func (n *node) decode(wire wireHeader) (Header, error) {
	header, err := wire.decode()
	if err == nil {
		n.numbers.Add(header.Hash, header.Number)
	}
	return header, err
}

// callWithProbeTimeout makes a request that a healthy node answers immediately.
func (n *node) callWithProbeTimeout(ctx context.Context, result any, method string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return n.call(ctx, result, method)
}

// patiently repeats a probe that timed out while a long reply filled the link.
func (n *node) patiently(ctx context.Context, probe func() error) error {
	for {
		before := n.received.Load()
		if err := probe(); !isTimeout(err) || ctx.Err() != nil || n.received.Load()-before < busyBytes {
			return err
		}
	}
}

// follow reports each new head until the connection fails.
func (n *node) follow(ctx context.Context, report func(Header)) error {
	if n.subscribes() {
		return n.subscribe(ctx, report)
	}
	for {
		var head Header
		err := n.patiently(ctx, func() (err error) {
			head, err = retry(ctx, func() (Header, error) { return n.head(ctx) })
			return err
		})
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
			return fmt.Errorf("%s: the subscription ended: %w", n.name, redact(n.url, cmp.Or(err, errClosed)))
		case announced := <-heads:
			if head, err = n.decode(announced); err != nil {
				return err
			}
			height.Store(head.Number)
			report(head)
		}
	}
}

// probe returns when the node stops answering, or has a block that it did not announce. A rate limit
// counts as an answer, because dropping the connection would fail every request that is under way.
func (n *node) probe(ctx context.Context, announced *atomic.Uint64) error {
	for {
		var height hexutil.Uint64
		before := announced.Load()
		err := n.patiently(ctx, func() error { return n.callWithProbeTimeout(ctx, &height, "eth_blockNumber") })
		if err != nil && !isRateLimit(err) {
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
	}
}

// limitedTransport bounds the size of replies, because go-ethereum's HTTP client does not.
type limitedTransport struct{ *http.Transport }

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxReplyBytes)
	}
	return response, err
}
