package reading

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// PollEvery is the pause between two looks for a new block.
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
	Route      protocol.Route
	Network    protocol.Network
	Settings   Config
	Deployment protocol.Deployment
	Feeds      feed.Reader
	Ledgers    [len(protocol.Sides)]*Ledger

	seeing sync.Mutex
	seen   transfer.MinBlock // the blocks of this client's payments, and those that Await has seen

	given  givenNumbers
	shared *connections
	homes  sync.Map // a *Ledger by the name of each other route
}

// Ledger is one ledger's contracts and nodes.
type Ledger struct {
	bridge.Bridge
	Route string
	Title string
	Side  protocol.Side
	// Nodes asks for its head each time, so an answer has whatever most nodes had when it was asked for.
	Nodes *ethrpc.Quorum
	// Watched returns the same nodes for a caller that waits for blocks. Its first call connects, and starts to follow their heads.
	Watched                    func() *ethrpc.Quorum
	MaxFeeGwei                 uint64
	MaxHeadAge                 time.Duration
	CacheDir                   string
	IsFurther                  bool // Its route is not the first.
	oldBatches, hearsayBatches batchesByOwner
	expired                    atomic.Pointer[expiredUpTo]
	signedBurns                recentMemos[common.Hash, logged] // by block
	LastStatus                 atomic.Pointer[bridge.Status]    // only for its permanent contracts
	current                    atomic.Pointer[View]             // the last that LookCurrent returned
}

// Open returns a Reader of the route in use, which connects to a ledger's nodes when it first needs them.
func Open(config Config) (*Reader, error) {
	if err := errors.Join(config.Deployment.Validate(), config.check()); err != nil {
		return nil, err
	}
	return OpenWith(config, ethrpc.DialQuorum)
}

// OpenWith is Open with nodes that need have no URL, such as the in-memory ledgers of this module's tests.
func OpenWith(config Config, dial Dial) (*Reader, error) {
	config, err := config.On(config.NamedRoute())
	if err != nil {
		return nil, err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return nil, err
	}
	config.Ashgrove = config.Ashgrove.withDefaults()
	shared := &connections{dial: dial, readers: map[string]*Reader{}}
	shared.closed, shared.stop = context.WithCancel(context.Background())
	shared.home = shared.connect(config.Deployment.Ashgrove.ChainID, config.Ashgrove)
	return shared.readerFor(config, feeds), nil
}

// Config returns the configuration, with the defaults filled in.
func (c *Reader) Config() Config { return c.Settings }

// Close closes the connections. Transfers that were already sent continue without the client.
func (c *Reader) Close() {
	c.shared.stop()
	c.shared.watchers.Wait()
}

// Source returns the ledger whose outbox a direction reads.
func (c *Reader) Source(direction protocol.Direction) *Ledger {
	return c.Ledgers[direction.Source()]
}

// Destination returns the ledger whose inbox a direction feeds.
func (c *Reader) Destination(direction protocol.Direction) *Ledger {
	return c.Source(direction.Reverse())
}

// CheckDirection refuses a direction that is neither of the two.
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
