package ethrpc

import (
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
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/plumbing/outbound"
)

const (
	callTimeout = 15 * time.Second
	// asideFor is how long receipts have a connection of their own, after one has broken the usual one.
	asideFor = time.Hour
)

// AnyChain tells Dial to accept a node of any chain. No valid deployment has this chain ID.
const AnyChain = 0

var (
	errSilent = errors.New("the node has stopped answering")
	errClosed = errors.New("the client was closed")
)

var requestsMade atomic.Uint64

// Requests counts the JSON-RPC calls that this process has sent to any node.
func Requests() uint64 { return requestsMade.Load() }

// Node is the Client of one JSON-RPC endpoint. A service that must trust only its operator's node is given one of these.
type Node struct {
	url     string
	name    string // the host alone, since the rest of a URL may be an API key
	chainID uint64

	poster    poster
	transport *http.Transport                 // the poster's
	received  *atomic.Uint64                  // bytes, on all connections
	numbers   *lru.Cache[common.Hash, uint64] // of its last heads

	mu     sync.Mutex
	client *connection
	// requests is cancelled to end those that are under way, and then replaced.
	requests context.Context
	cancel   context.CancelCauseFunc
	// aside is a second connection to the node, for receipts until asideUntil.
	aside      *Node
	asideUntil time.Time

	// watched is the last head or failure that Watch has seen, or nil.
	watched atomic.Pointer[reply[Header]]
	// unconfirmed is the rate limit that has kept the node from confirming that head, or nil.
	unconfirmed atomic.Pointer[error]
	// answered counts the requests that have succeeded.
	answered atomic.Uint64
	isClosed atomic.Bool
	// busyWording is how the node last refused a trivial request, or nil.
	busyWording atomic.Pointer[string]
	busySince   atomic.Pointer[time.Time]
}

// Dial returns the client of one node. It connects on first use, and reconnects after any failure.
func Dial(chainID uint64, address string) *Node {
	n := &Node{
		url: address, name: "node", chainID: chainID, received: new(atomic.Uint64), numbers: lru.NewCache[common.Hash, uint64](keptHeads),
	}
	if parsed, err := url.Parse(address); err == nil {
		n.name += " " + parsed.Host
	}
	n.poster = newPoster(address, outbound.NewClient(outbound.PingOften, func(t *http.Transport) { t.DialContext, n.transport = n.dial, t }))
	n.requests, n.cancel = context.WithCancelCause(context.Background())
	return n
}

// Close drops the connections, and fails all later requests.
func (n *Node) Close() {
	n.isClosed.Store(true)
	n.abandon(errClosed)
	n.disconnect()
}

func (n *Node) dial(ctx context.Context, network, address string) (net.Conn, error) {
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
func (n *Node) untilAbandoned(ctx context.Context) (context.Context, context.CancelFunc) {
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
func (n *Node) abandon(cause error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cancel(cause)
	n.requests, n.cancel = context.WithCancelCause(context.Background())
}

func (n *Node) call(ctx context.Context, result any, method string, args ...any) error {
	ctx, release := n.untilAbandoned(ctx)
	defer release()
	if n.isClosed.Load() {
		return errClosed
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	via := n.linkFor(method)
	client, err := via.connect(ctx)
	if err == nil {
		requestsMade.Add(1)
		err = n.markBusy(client.call(ctx, result, method, args...), method, args...)
		if failure := client.verified(ctx); failure != nil {
			err = failure
		}
	}
	if err == nil {
		return nil
	}
	if method == receiptMethod && !isAnswer(err) && !errors.Is(err, context.Canceled) {
		n.afterLostReceipt(via, err)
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
	return fmt.Errorf("%s: %s: %w", n.name, method, redact(n.url, inStandardForm(err)))
}

const receiptMethod = "eth_getTransactionReceipt"

// linkFor returns the connection for a request.
//
// SECURITY: a receipt holds all of a transaction's logs, so a stranger chooses its size, and a reply that is over the limit
// breaks a WebSocket for every request on it. Until that happens receipts share the connection, because behind a load
// balancer a second one may reach another node.
func (n *Node) linkFor(method string) *Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if method == receiptMethod && time.Now().Before(n.asideUntil) {
		return n.aside
	}
	return n
}

func (n *Node) afterLostReceipt(via *Node, err error) {
	if via != n {
		via.disconnect() // No probe watches it.
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if errors.Is(err, websocket.ErrReadLimit) {
		if n.asideUntil = time.Now().Add(asideFor); n.aside == nil {
			n.aside = Dial(n.chainID, n.url)
			n.aside.received = n.received
		}
	}
}

func (n *Node) subscribes() bool { return strings.HasPrefix(n.url, "ws") }

// connection is a client whose first requests go out beside the check of the node's chain ID, to save a round trip.
type connection struct {
	link
	lastID  atomic.Uint64
	checked chan struct{}
	err     error // set before checked is closed
}

func (c *connection) call(ctx context.Context, result any, method string, args ...any) error {
	return callOver(ctx, c.link, c.lastID.Add(1), result, method, args...)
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
func (n *Node) connect(ctx context.Context) (*connection, error) {
	n.mu.Lock()
	existing := n.client
	n.mu.Unlock()
	if existing != nil && !existing.isBroken() {
		return existing, nil
	}
	client, err := n.open(ctx)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.client == nil || n.client.isBroken() {
		n.client = &connection{link: client, checked: make(chan struct{})}
		go n.check(n.requests, n.client)
	} else {
		client.Close()
	}
	return n.client, nil
}

// check asks for the chain ID, and drops the connection unless it is right.
func (n *Node) check(ctx context.Context, c *connection) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var chainID hexutil.Uint64
	if c.err = n.markBusy(c.call(ctx, &chainID, "eth_chainId"), "eth_chainId"); c.err == nil && n.chainID != AnyChain && uint64(chainID) != n.chainID {
		c.err = fmt.Errorf("it serves chain %d where the deployment has %d; check the URL", chainID, n.chainID)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.err != nil && n.client == c {
		n.client = nil
		c.Close()
	}
	close(c.checked)
}

func (n *Node) open(ctx context.Context) (link, error) {
	if n.subscribes() {
		return n.openSocket(ctx)
	}
	return n.poster, nil
}

func (n *Node) disconnect() {
	n.transport.CloseIdleConnections()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.client != nil {
		n.client.Close()
		n.client = nil
	}
	if n.aside != nil {
		n.aside.disconnect()
	}
}
