package daemon

import (
	"net"
	"net/http"
	"testing"
)

type fakeConn struct {
	net.Conn
	peer   net.TCPAddr
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &c.peer }

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func TestAFloodOfConnectionsCutsNeitherAStreamNorANewcomer(t *testing.T) {
	honest := net.IPv4(192, 0, 2, 1)
	for name, flood := range map[string]struct {
		from  func(i int) net.IP
		state http.ConnState
	}{
		"idle, from one address":       {func(int) net.IP { return net.IPv4(10, 0, 0, 1) }, http.StateIdle},
		"idle, from many addresses":    {func(i int) net.IP { return net.IPv4(10, 0, byte(i>>8), byte(i)) }, http.StateIdle},
		"idle, through the same proxy": {func(int) net.IP { return honest }, http.StateIdle},
		"busy, from one address":       {func(int) net.IP { return net.IPv4(10, 0, 0, 1) }, http.StateActive},
		"busy, from one IPv6 network":  {func(i int) net.IP { return net.IP{0: 0x20, 14: byte(i >> 8), 15: byte(i)} }, http.StateActive},
	} {
		t.Run(name, func(t *testing.T) {
			limiter := newConnLimiter(maxConnections)
			open := func(from net.IP, state http.ConnState) *fakeConn {
				connection := &fakeConn{peer: net.TCPAddr{IP: from}}
				limiter.track(connection, http.StateNew)
				limiter.track(connection, state)
				return connection
			}
			streams := []*fakeConn{open(honest, http.StateActive), open(honest, http.StateActive)}
			for i := range 4_100 {
				open(flood.from(i), flood.state)
			}
			newcomer := open(net.IPv4(192, 0, 2, 2), http.StateIdle)
			open(flood.from(4_100), flood.state)

			if streams[0].closed || streams[1].closed || newcomer.closed || len(limiter.places) != maxConnections {
				t.Errorf("streams closed: %t and %t; newcomer closed: %t; %d connections are held",
					streams[0].closed, streams[1].closed, newcomer.closed, len(limiter.places))
			}
		})
	}
}
