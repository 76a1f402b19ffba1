package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	pollEvery         = 200 * time.Millisecond
	headPatience      = 5 * time.Second // for a ledger's first answer, or its return
	defaultMaxFeeGwei = 500
)

var (
	vault  = bindings.NewVault()
	minter = bindings.NewMinter()
	token  = bindings.NewDollarToken() // its ERC-20 part serves for the backed token too
)

// Client is a connection to both ledgers. It keeps nothing that matters, and is safe for concurrent use.
type Client struct {
	deployment        protocol.Deployment
	signers           []string
	feeds             feed.Reader
	ashgrove, brindle *ledger

	stop     context.CancelFunc
	watchers sync.WaitGroup
}

// ledger is one end of the bridge.
type ledger struct {
	chain.Bridge
	name       string
	contract   common.Address // the Vault or the Minter
	nodes      *chain.Nodes
	maxFeeGwei uint64
	// sending is held from reading an account's next nonce until a node has the transaction.
	sending sync.Mutex
}

// Open returns a client, which follows the ledgers' heads until it is closed. It does not wait for them.
func Open(config Config) (*Client, error) {
	if err := errors.Join(config.Deployment.Validate(), config.checkURLs()); err != nil {
		return nil, err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{deployment: config.Deployment, signers: config.Signers, feeds: feeds, stop: stop}
	watch := func(name string, end protocol.End, settings Ledger) *ledger {
		nodes := chain.Dial(end.ChainID, settings.URLs...)
		c.watchers.Go(func() { nodes.Watch(ctx, func() {}) })
		return &ledger{
			Bridge: chain.Bridge{Ledger: nodes, End: end},
			name:   name, contract: end.Bridge, nodes: nodes, maxFeeGwei: cmp.Or(settings.MaxFeeGwei, defaultMaxFeeGwei),
		}
	}
	c.ashgrove = watch("Ashgrove", config.Deployment.Ashgrove, config.Ashgrove)
	c.brindle = watch("Brindle", config.Deployment.Brindle, config.Brindle)
	return c, nil
}

// Close drops the connections. Transfers go on without the client.
func (c *Client) Close() {
	c.stop()
	c.watchers.Wait()
	c.ashgrove.nodes.Close()
	c.brindle.nodes.Close()
}

func (c *Client) source(direction protocol.Direction) *ledger {
	if direction == protocol.Deposits {
		return c.ashgrove
	}
	return c.brindle
}

func (c *Client) destination(direction protocol.Direction) *ledger {
	return c.source(direction.Reverse())
}

// head returns the newest block that any node has shown.
func (l *ledger) head(ctx context.Context) (chain.Header, error) {
	for deadline := time.Now().Add(headPatience); ; {
		head, err := l.nodes.Head(ctx)
		if err == nil {
			return head, nil
		}
		if time.Now().After(deadline) || !service.Sleep(ctx, 10*time.Millisecond) {
			return head, fmt.Errorf("%s is out of reach: %w", l.name, err)
		}
	}
}

func checkDirection(direction protocol.Direction) error {
	if direction != protocol.Deposits && direction != protocol.Payouts {
		return fmt.Errorf("the direction is %q, and must be %s or %s", direction, protocol.Deposits, protocol.Payouts)
	}
	return nil
}

// sourceName is a direction's source as prose spells it.
func sourceName(direction protocol.Direction) string {
	name := direction.Source()
	return strings.ToUpper(name[:1]) + name[1:]
}
