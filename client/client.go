package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const pollEvery = 200 * time.Millisecond

// The defaults of a NodeConfig.
const (
	DefaultMaxFeeGwei = 500
	DefaultMaxHeadAge = 40 * time.Second
)

var (
	vault      = bridge.Endpoint
	minter     = bridge.Minter
	references = bridge.References
	token      = bindings.NewDollarToken() // The backed token shares its ERC-20 methods.
)

// Client is a connection to both ledgers. It holds no state that has to survive a restart, and is safe for concurrent use.
type Client struct {
	config            Config
	deployment        protocol.Deployment
	feeds             feed.Reader
	ashgrove, brindle *endpoint

	seeing sync.Mutex
	seen   transfer.MinBlock // the blocks of this client's payments, and those that Await has seen

	stop     context.CancelFunc
	watchers sync.WaitGroup
}

// endpoint is one ledger's contracts and nodes.
type endpoint struct {
	bridge.Bridge
	name string
	side protocol.Side
	// nodes asks for its head each time, so an answer has whatever most nodes had when it was asked for.
	nodes *ethrpc.Quorum
	// watched returns the same nodes for a caller that waits for blocks. Its first call connects, and starts to follow their heads.
	watched                    func() *ethrpc.Quorum
	maxFeeGwei                 uint64
	maxHeadAge                 time.Duration
	cacheDir                   string
	oldBatches, hearsayBatches memo[common.Address, version1.Batches]
	expired                    atomic.Pointer[expiredUpTo]
	lost                       memo[lostKey, Lost]
	signedBurns                recentMemos[common.Hash, logged] // by block
	lastStatus                 atomic.Pointer[bridge.Status]    // only for its permanent contracts
	sendState
}

// Open returns a client, which connects to the nodes when it first needs them.
func Open(config Config) (*Client, error) {
	if err := errors.Join(config.Deployment.Validate(), config.check()); err != nil {
		return nil, err
	}
	return OpenThrough(config, func(side protocol.Side) *ethrpc.Quorum {
		return ethrpc.DialQuorum(config.Deployment.End(side).ChainID, [...]NodeConfig{config.Ashgrove, config.Brindle}[side].URLs...)
	})
}

// OpenThrough is Open with nodes that have no URL, such as the in-memory ledgers of this module's tests.
func OpenThrough(config Config, dial func(protocol.Side) *ethrpc.Quorum) (*Client, error) {
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return nil, err
	}
	for _, settings := range []*NodeConfig{&config.Ashgrove, &config.Brindle} {
		settings.MaxFeeGwei = cmp.Or(settings.MaxFeeGwei, DefaultMaxFeeGwei)
		settings.MaxHeadAge.Duration = cmp.Or(settings.MaxHeadAge.Duration, DefaultMaxHeadAge)
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{config: config, deployment: config.Deployment, feeds: feeds, stop: stop}
	c.ashgrove, c.brindle = c.connect(ctx, protocol.Ashgrove, config.Ashgrove, dial), c.connect(ctx, protocol.Brindle, config.Brindle, dial)
	return c, nil
}

// connect returns an endpoint whose connections last until ctx ends.
func (c *Client) connect(ctx context.Context, side protocol.Side, settings NodeConfig, dial func(protocol.Side) *ethrpc.Quorum) *endpoint {
	end := c.deployment.End(side)
	nodes, watched := dial(side), dial(side)
	isNeeded := make(chan struct{})
	c.watchers.Go(func() {
		defer nodes.Close()
		defer watched.Close()
		select {
		case <-isNeeded:
			watched.Watch(ctx, func() {})
		case <-ctx.Done():
		}
	})
	return &endpoint{
		Bridge: bridge.Bridge{RPC: nodes, End: end}, name: c.deployment.Name(side), side: side,
		nodes: nodes, watched: sync.OnceValue(func() *ethrpc.Quorum { close(isNeeded); return watched }),
		maxFeeGwei: settings.MaxFeeGwei, maxHeadAge: settings.MaxHeadAge.Duration, cacheDir: c.config.CacheDir,
	}
}

// Config returns the client's configuration, with the defaults filled in.
func (c *Client) Config() Config { return c.config }

// Close closes the connections. Transfers that were already sent continue without the client.
func (c *Client) Close() {
	c.stop()
	c.watchers.Wait()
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
		return refuse("the direction is %q, and must be %s or %s", direction, protocol.Deposits, protocol.Payouts)
	}
	return nil
}
