package client

import (
	"trestle.example/trestle/internal/engine/sending"
)

// Client is a connection to the bridge. It holds no state that has to survive a restart, and is safe for concurrent use.
type Client struct{ engine *sending.Client }

// Open returns a client, which connects to the nodes when it first needs them.
func Open(config Config) (*Client, error) {
	engine, err := sending.Open(config)
	if err != nil {
		return nil, err
	}
	return &Client{engine}, nil
}

// Config returns the client's configuration, with the defaults filled in.
func (c *Client) Config() Config { return c.engine.Config() }

// Close closes the connections. Transfers that were already sent continue without the client.
func (c *Client) Close() { c.engine.Close() }
