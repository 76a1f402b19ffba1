package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

const (
	pollEvery         = 200 * time.Millisecond
	headTimeout       = 5 * time.Second // how long to wait for a ledger that is out of reach
	defaultMaxFeeGwei = 500
	defaultMaxHeadAge = 40 * time.Second
)

var (
	vault      = bindings.NewVault()
	minter     = bindings.NewMinter()
	references = bridge.References
	token      = bindings.NewDollarToken() // The backed token shares its ERC-20 methods.
)

// Client is a connection to both ledgers. It holds no state that has to survive a restart, and is safe for concurrent use.
type Client struct {
	config            Config
	deployment        protocol.Deployment
	feeds             feed.Reader
	ashgrove, brindle *endpoint

	stop     context.CancelFunc
	watchers sync.WaitGroup
}

// endpoint is the Vault or the Minter, together with the nodes of its ledger.
type endpoint struct {
	bridge.Bridge
	name       string
	contract   common.Address // the Vault or the Minter
	nodes      *ethrpc.Nodes
	maxFeeGwei uint64
	maxHeadAge time.Duration
	clock      *signersClock
	// These are set only in what look returns. doubt says why the view is not known to be current.
	view  *ethrpc.View
	doubt error
	// isAlone means that the view is that of one node, because the nodes differ, or most of three or more are out of reach.
	// It is good only for sending.
	isAlone bool
	// sending is held from reading an account's next nonce until a node has the transaction.
	sending sync.Mutex
	turns   sync.Map // a semaphore for each account that has sent through this client
	nonces  sync.Map // for each of those, the nonce after the last that a node took
	pools   sync.Map // a poolWatch for each that has been held up
	// pending has the pendingHashes of each account, which are also kept in sentDir unless that is empty.
	pending sync.Map
	sentDir string
}

// Open returns a client, which follows the ledgers' heads until it is closed. Open does not wait for the nodes to answer.
func Open(config Config) (*Client, error) {
	if err := errors.Join(config.Deployment.Validate(), config.check()); err != nil {
		return nil, err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return nil, err
	}
	for _, settings := range []*NodeConfig{&config.Ashgrove, &config.Brindle} {
		settings.MaxFeeGwei = cmp.Or(settings.MaxFeeGwei, defaultMaxFeeGwei)
		settings.MaxHeadAge.Duration = cmp.Or(settings.MaxHeadAge.Duration, defaultMaxHeadAge)
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{config: config, deployment: config.Deployment, feeds: feeds, stop: stop}
	watch := func(side protocol.Side, end protocol.End, settings NodeConfig) *endpoint {
		nodes := ethrpc.Dial(end.ChainID, settings.URLs...)
		c.watchers.Go(func() { nodes.Watch(ctx, func() {}) })
		return &endpoint{
			Bridge: bridge.Bridge{RPC: nodes, End: end},
			name:   config.Deployment.Name(side), contract: end.Bridge, nodes: nodes, maxFeeGwei: settings.MaxFeeGwei,
			maxHeadAge: settings.MaxHeadAge.Duration,
			sentDir:    config.SentDir,
		}
	}
	c.ashgrove = watch(protocol.Ashgrove, config.Deployment.Ashgrove, config.Ashgrove)
	c.brindle = watch(protocol.Brindle, config.Deployment.Brindle, config.Brindle)
	clock := newSignersClock(feeds, config.Signers, c.ashgrove.nodes, c.brindle.nodes)
	c.ashgrove.clock, c.brindle.clock = clock, clock
	return c, nil
}

// Config returns the client's configuration, with the defaults filled in.
func (c *Client) Config() Config { return c.config }

// Close closes the connections. Transfers that were already sent continue without the client.
func (c *Client) Close() {
	c.stop()
	c.watchers.Wait()
	c.ashgrove.nodes.Close()
	c.brindle.nodes.Close()
}

func (c *Client) source(direction protocol.Direction) *endpoint {
	if direction == protocol.Deposits {
		return c.ashgrove
	}
	return c.brindle
}

func (c *Client) destination(direction protocol.Direction) *endpoint {
	return c.source(direction.Reverse())
}

func checkDirection(direction protocol.Direction) error {
	if direction != protocol.Deposits && direction != protocol.Payouts {
		return fmt.Errorf("the direction is %q, and must be %s or %s", direction, protocol.Deposits, protocol.Payouts)
	}
	return nil
}

// sleep waits for the duration, and reports false if ctx ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
