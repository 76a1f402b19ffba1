// Package sending pays orders once, whoever else sends them and however often they are retried.
//
// A Client sends single orders, batches and other senders' signed orders. A Chain and a Sponsor do the same for a service with
// a steady stream of payments, which stores each batch before it is sent.
package sending

import (
	"sync"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// Client sends on one route, and follows what it has sent. It holds no state that has to survive a restart, and is safe for concurrent use.
type Client struct {
	*following.Follower
	allowances *[len(protocol.Sides)]perAccount[*allowance]
	shared     *sharedState
	isNamed    bool // The caller has named the route.
	skips      Skip
}

// sharedState is what the Clients of one network have in common.
type sharedState struct {
	clients sync.Map // a *Client by its route's name
	payers  sync.Map // a *perAccount[*payer] by chain ID, since a key has one line of nonces on a ledger
}

// Open returns a client of the route in use, which connects to a ledger's nodes when it first needs them.
func Open(config reading.Config) (*Client, error) { return Over(reading.Open(config)) }

// OpenThrough is Open for one route whose nodes have no URL, such as the in-memory ledgers of this module's tests.
func OpenThrough(config reading.Config, dial func(protocol.Side) *ethrpc.Quorum) (*Client, error) {
	return Over(reading.OpenWith(config, func(chainID uint64, _ ...string) *ethrpc.Quorum {
		if chainID == config.Deployment.Ashgrove.ChainID {
			return dial(protocol.Ashgrove)
		}
		return dial(protocol.Brindle)
	}))
}

// Over returns a client that uses a Reader, unless opening that has failed.
func Over(reader *reading.Reader, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	return new(sharedState).clientOf(reader, reader.Settings.NamedRoute() != ""), nil
}

// On returns the client of a route. No name means the first. The two share a key's nonces on the home ledger, and closing one closes both.
func (c *Client) On(name string) (*Client, error) {
	reader, err := c.Reader.On(name)
	if err != nil {
		return nil, err
	}
	return c.shared.clientOf(reader, name != ""), nil
}

func (s *sharedState) clientOf(reader *reading.Reader, isNamed bool) *Client {
	kept, _ := s.clients.LoadOrStore(reader.Route.Name, &Client{
		Follower: following.New(reader), allowances: new([len(protocol.Sides)]perAccount[*allowance]), shared: s,
	})
	c := *kept.(*Client)
	c.isNamed = isNamed
	return &c
}

// Skipping returns a client that leaves out some checks of the orders that it is given.
func (c *Client) Skipping(skips Skip) *Client {
	lenient := *c
	lenient.skips |= skips
	return &lenient
}
