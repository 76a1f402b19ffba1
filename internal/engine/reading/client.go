package reading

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

const PollEvery = 200 * time.Millisecond

// The defaults of a NodeConfig.
const (
	DefaultMaxFeeGwei = 500
	DefaultMaxHeadAge = 40 * time.Second
)

// Token packs the calls of the dollar. The backed token shares its ERC-20 methods.
var Token = bindings.NewDollarToken()

// Reader is a connection to both ledgers of a route. It holds no state that has to survive a restart, and is safe for concurrent use.
type Reader struct {
	Settings   Config
	Deployment protocol.Deployment
	Feeds      feed.Reader
	Ledgers    [len(protocol.Sides)]*Ledger

	seeing sync.Mutex
	seen   transfer.MinBlock // the blocks of this client's payments, and those that Await has seen

	stop     context.CancelFunc
	watchers sync.WaitGroup
}

// Ledger is one ledger's contracts and nodes.
type Ledger struct {
	bridge.Bridge
	Title string
	Side  protocol.Side
	// Nodes asks for its head each time, so an answer has whatever most nodes had when it was asked for.
	Nodes *ethrpc.Quorum
	// Watched returns the same nodes for a caller that waits for blocks. Its first call connects, and starts to follow their heads.
	Watched                    func() *ethrpc.Quorum
	MaxFeeGwei                 uint64
	MaxHeadAge                 time.Duration
	CacheDir                   string
	oldBatches, hearsayBatches Memo[common.Address, version1.Batches]
	expired                    atomic.Pointer[expiredUpTo]
	signedBurns                recentMemos[common.Hash, logged] // by block
	LastStatus                 atomic.Pointer[bridge.Status]    // only for its permanent contracts
	current                    atomic.Pointer[View]             // the last that LookCurrent returned
}

// Open returns a client, which connects to the nodes when it first needs them.
func Open(config Config) (*Reader, error) {
	if err := errors.Join(config.Deployment.Validate(), config.check()); err != nil {
		return nil, err
	}
	return OpenThrough(config, func(side protocol.Side) *ethrpc.Quorum {
		return ethrpc.DialQuorum(config.Deployment.End(side).ChainID, [...]NodeConfig{config.Ashgrove, config.Brindle}[side].URLs...)
	})
}

// OpenThrough is Open with nodes that have no URL, such as the in-memory ledgers of this module's tests.
func OpenThrough(config Config, dial func(protocol.Side) *ethrpc.Quorum) (*Reader, error) {
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return nil, err
	}
	for _, settings := range []*NodeConfig{&config.Ashgrove, &config.Brindle} {
		settings.MaxFeeGwei = cmp.Or(settings.MaxFeeGwei, DefaultMaxFeeGwei)
		settings.MaxHeadAge.Duration = cmp.Or(settings.MaxHeadAge.Duration, DefaultMaxHeadAge)
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Reader{Settings: config, Deployment: config.Deployment, Feeds: feeds, stop: stop}
	c.Ledgers[protocol.Ashgrove], c.Ledgers[protocol.Brindle] = c.connect(ctx, protocol.Ashgrove, config.Ashgrove, dial), c.connect(ctx, protocol.Brindle, config.Brindle, dial)
	return c, nil
}

// connect returns an endpoint whose connections last until ctx ends.
func (c *Reader) connect(ctx context.Context, side protocol.Side, settings NodeConfig, dial func(protocol.Side) *ethrpc.Quorum) *Ledger {
	end := c.Deployment.End(side)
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
	return &Ledger{
		Bridge: bridge.Bridge{RPC: nodes, End: end}, Title: c.Deployment.Name(side), Side: side,
		Nodes: nodes, Watched: sync.OnceValue(func() *ethrpc.Quorum { close(isNeeded); return watched }),
		MaxFeeGwei: settings.MaxFeeGwei, MaxHeadAge: settings.MaxHeadAge.Duration, CacheDir: c.Settings.CacheDir,
	}
}

// Config returns the configuration, with the defaults filled in.
func (c *Reader) Config() Config { return c.Settings }

// Close closes the connections. Transfers that were already sent continue without the client.
func (c *Reader) Close() {
	c.stop()
	c.watchers.Wait()
}

func (c *Reader) Source(direction protocol.Direction) *Ledger {
	return c.Ledgers[direction.Source()]
}

func (c *Reader) Destination(direction protocol.Direction) *Ledger {
	return c.Source(direction.Reverse())
}

func CheckDirection(direction protocol.Direction) error {
	if direction != protocol.Deposits && direction != protocol.Payouts {
		return Refuse("the direction is %q, and must be %s or %s", direction, protocol.Deposits, protocol.Payouts)
	}
	return nil
}

const (
	// RecheckEvery is how often Wait looks again when neither ledger has a new block, because signatures may have arrived.
	RecheckEvery = time.Second
)
