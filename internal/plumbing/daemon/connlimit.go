package daemon

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// maxConnections applies to each listener. It leaves enough file descriptors for the disk and the nodes.
const maxConnections = 4_096

// ClientNetwork returns the network that counts as one client for limits: an IPv4 address, or an IPv6 /64.
func ClientNetwork(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network
}

// connLimiter bounds a server's connections by closing one whenever there are too many. Refusing newcomers
// instead would let anybody keep a coordinator out, just by holding connections open.
//
// The cost falls on whoever causes the flood. The limiter takes the larger of two classes, the idle connections
// or those with a request under way, and closes the oldest of the client that has the most in that class. So
// idle connections cannot cut a stream, even when they come from many addresses or through the same proxy.
type connLimiter struct {
	limit int

	mu         sync.Mutex
	idle, busy connClass
	places     map[net.Conn]connPlace
	changes    uint64 // orders the places by age
}

// connClass holds each client's connections, the oldest first.
type connClass struct {
	size    int
	clients map[netip.Prefix]*list.List // of net.Conn
}

type connPlace struct {
	class   *connClass
	client  netip.Prefix
	element *list.Element
	since   uint64
}

func newConnLimiter(limit int) *connLimiter {
	l := &connLimiter{limit: limit, places: map[net.Conn]connPlace{}}
	l.idle.clients, l.busy.clients = map[netip.Prefix]*list.List{}, map[netip.Prefix]*list.List{}
	return l
}

// track is an http.Server's ConnState.
func (l *connLimiter) track(connection net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	client, known := l.remove(connection)
	switch {
	case state == http.StateNew:
		peer, _ := netip.ParseAddrPort(connection.RemoteAddr().String()) // Those without an address count as one client.
		l.add(connection, ClientNetwork(peer.Addr()), &l.idle)
	case known && state == http.StateIdle:
		l.add(connection, client, &l.idle)
	case known && state == http.StateActive:
		l.add(connection, client, &l.busy)
	}
	if len(l.places) <= l.limit {
		return
	}
	victim := l.victim()
	l.remove(victim)
	cut(victim)
}

// cutAll closes every connection.
func (l *connLimiter) cutAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for connection := range l.places {
		cut(connection)
	}
}

// cut closes a connection without waiting.
// SECURITY: closing TLS writes to the peer, and waits for ever for another write that the peer does not read.
func cut(connection net.Conn) {
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	_ = connection.Close()
}

func (l *connLimiter) victim() net.Conn {
	class := &l.idle
	if l.busy.size > l.idle.size {
		class = &l.busy
	}
	var victim net.Conn
	most := 0
	for _, connections := range class.clients {
		oldest := connections.Front().Value.(net.Conn)
		if count := connections.Len(); count > most || count == most && l.places[oldest].since < l.places[victim].since {
			victim, most = oldest, count
		}
	}
	return victim
}

func (l *connLimiter) add(connection net.Conn, client netip.Prefix, class *connClass) {
	if class.clients[client] == nil {
		class.clients[client] = list.New()
	}
	class.size++
	l.changes++
	l.places[connection] = connPlace{class, client, class.clients[client].PushBack(connection), l.changes}
}

func (l *connLimiter) remove(connection net.Conn) (client netip.Prefix, known bool) {
	place, known := l.places[connection]
	if !known {
		return client, false
	}
	delete(l.places, connection)
	place.class.size--
	connections := place.class.clients[place.client]
	connections.Remove(place.element)
	if connections.Len() == 0 {
		delete(place.class.clients, place.client)
	}
	return place.client, true
}
