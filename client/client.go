package client

import (
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/protocol"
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

// On returns a client of another route of the network, which shares this one's connections. No name means the first route.
// The error lists the known names, or says which table the client's file lacks.
func (c *Client) On(route string) (*Client, error) {
	engine, err := c.engine.On(route)
	if err != nil {
		return nil, err
	}
	return &Client{engine}, nil
}

// Route returns the route on which the client sends.
func (c *Client) Route() protocol.Route { return c.engine.Route }

// Config returns the client's configuration, with the defaults filled in.
func (c *Client) Config() Config { return c.engine.Config() }

// Close closes the connections of all routes. Transfers that were already sent continue without the client.
func (c *Client) Close() { c.engine.Close() }
