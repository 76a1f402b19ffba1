// Package following tells where transfers are, from the ledgers and the signers' feeds alone. It sends nothing.
package following

import (
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// Follower follows the transfers of one route. It is safe for concurrent use.
type Follower struct {
	*reading.Reader
	lost [len(protocol.Sides)]reading.Memo[lostKey, Lost] // by destination
}

// New returns a Follower that uses a Reader's connections.
func New(reader *reading.Reader) *Follower { return &Follower{Reader: reader} }

func (c *Follower) on(route protocol.Route) (*Follower, error) {
	reader, err := c.On(route.Name)
	return New(reader), err
}
