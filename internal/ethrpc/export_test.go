package ethrpc

import (
	"crypto/tls"
	"crypto/x509"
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
