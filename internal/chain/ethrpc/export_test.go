package ethrpc

import (
	"crypto/tls"
	"crypto/x509"
)

// Trust makes a test server's certificate the only one that is accepted.
func (n *Node) Trust(certificate *x509.Certificate) {
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	n.transport.TLSClientConfig = &tls.Config{RootCAs: roots}
}

// AsIfDialled has a quorum of clients ask again and leave requests running, as one of URLs does.
func AsIfDialled(q *Quorum) *Quorum {
	q.dialled = make([]*Node, len(q.seats))
	return q
}

// ErrSilent ends the requests to a node that has stopped answering.
var ErrSilent = errSilent
