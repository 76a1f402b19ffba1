package ethrpc

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// Trust makes a test server's certificate the only one that is accepted.
func (n *Nodes) Trust(certificate *x509.Certificate) {
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	for _, node := range n.nodes {
		node.transport.TLSClientConfig = &tls.Config{RootCAs: roots}
	}
}

// IsWatched reports whether every node has given Watch a head or an error.
func (n *Nodes) IsWatched() bool {
	for _, node := range n.nodes {
		if latest, _ := n.standing(node); !latest.isDown() && latest.head.Number == 0 {
			return false
		}
	}
	return true
}

// Announce stands in for Watch, which has just heard of a head from the node at that index.
func (n *Nodes) Announce(index int, head Header) {
	n.mu.Lock()
	if n.views == nil {
		n.views = map[*node]view{}
	}
	n.mu.Unlock()
	n.record(n.nodes[index], view{head: head, since: time.Now()})
}

// Bench does to the node at that index what a refused transaction does.
func (n *Nodes) Bench(index int) { n.bench(n.nodes[index]) }
