// Package sending pays orders once, whoever else sends them and however often they are retried.
//
// A Client sends single orders, batches and other senders' signed orders. A Chain and a Sponsor do the same for a service with
// a steady stream of payments, which stores each batch before it is sent.
package sending

import (
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// Client sends on one route, and follows what it has sent. It holds no state that has to survive a restart, and is safe for concurrent use.
type Client struct {
	*following.Follower
	senders [len(protocol.Sides)]sendState
}

// Open returns a client, which connects to the nodes when it first needs them.
func Open(config reading.Config) (*Client, error) { return over(reading.Open(config)) }

// OpenThrough is Open with nodes that have no URL, such as the in-memory ledgers of this module's tests.
func OpenThrough(config reading.Config, dial func(protocol.Side) *ethrpc.Quorum) (*Client, error) {
	return over(reading.OpenThrough(config, dial))
}

func over(reader *reading.Reader, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	return &Client{Follower: following.New(reader)}, nil
}
