package service

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// maxConnections is for each listener, and leaves the process files for its disk and its nodes.
const maxConnections = 4_096

// crowd bounds a server's connections by closing the one that has been quiet the longest. Refusing newcomers
// instead would let anybody keep a coordinator out, just by holding connections open.
type crowd struct {
	limit int

	mu     sync.Mutex
	queue  list.List // of net.Conn, the quietest first
	places map[net.Conn]*list.Element
}

func newCrowd(limit int) *crowd { return &crowd{limit: limit, places: map[net.Conn]*list.Element{}} }

// track is an http.Server's ConnState.
func (c *crowd) track(connection net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch place, known := c.places[connection]; {
	case state == http.StateNew:
		c.places[connection] = c.queue.PushBack(connection)
	case known && (state == http.StateClosed || state == http.StateHijacked):
		c.remove(place)
	case known:
		c.queue.MoveToBack(place)
	}
	if c.queue.Len() > c.limit {
		_ = c.remove(c.queue.Front()).Close()
	}
}

func (c *crowd) remove(place *list.Element) net.Conn {
	connection := c.queue.Remove(place).(net.Conn)
	delete(c.places, connection)
	return connection
}
