// Package outbound makes the HTTP clients of all outgoing calls. They give up on a connection that has fallen silent, as one does
// when a NAT or a load balancer has forgotten it.
package outbound

import (
	"net"
	"net/http"
	"time"
)

// An HTTP/2 connection is pinged after pingAfter without a frame, and closed after pingTimeout more. Some servers hang up on
// a client that pings several times during one request.
const (
	pingAfter   = 10 * time.Second
	pingTimeout = 4 * time.Second
)

const dialTimeout = 30 * time.Second

// Ping makes a transport drop a silent HTTP/2 connection. A request that times out ends only its stream, so every retry would
// use the same one. Call it only for a library that insists on making its own transport.
func Ping(t *http.Transport) {
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout}
}

// PingOften is for the nodes and the feeds, where every second of silence delays transfers.
func PingOften(t *http.Transport) { t.HTTP2.SendPingTimeout = 2 * time.Second }

// NewClient returns a client with connections of its own. Give each of its requests a deadline.
//
// SECURITY: it follows no redirect. One could pass a signed request on, reach a private address, or turn a POST into a GET.
func NewClient(changes ...func(*http.Transport)) *http.Client {
	t := &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, ForceAttemptHTTP2: true,
		TLSHandshakeTimeout: 15 * time.Second, IdleConnTimeout: time.Minute,
	}
	Ping(t)
	for _, change := range changes {
		change(t)
	}
	return &http.Client{Transport: pool{t}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// pool drops its idle connections when a request times out. HTTP/1 has no ping, and each silent connection would cost another timeout.
type pool struct{ *http.Transport }

func (p pool) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := p.Transport.RoundTrip(request)
	if deadline, has := request.Context().Deadline(); err != nil && has && !time.Now().Before(deadline) {
		p.CloseIdleConnections()
	}
	return response, err
}
