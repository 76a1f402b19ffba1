package ethrpc

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// dateTimeout is how long the nodes have to give the time.
const dateTimeout = 2 * time.Second

// Lead returns how far the clocks of most of some ledger's nodes are ahead of this one, by the dates of their HTTP replies.
// A node that lags still knows the time, unless it runs on this machine.
//
// SECURITY: a minority cannot raise it, and it can only make its caller wait for a later block.
func Lead(ctx context.Context, ledgers ...*Nodes) (lead time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, dateTimeout)
	defer cancel()
	leads := make(chan time.Duration, len(ledgers))
	for _, ledger := range ledgers {
		go func() { leads <- ledger.lead(ctx) }()
	}
	for range ledgers {
		lead = max(lead, <-leads)
	}
	return lead
}

func (n *Nodes) lead(ctx context.Context) time.Duration {
	replies := make(chan time.Duration, len(n.nodes))
	for _, node := range n.nodes {
		go func() { replies <- node.lead(ctx) }()
	}
	var leads []time.Duration
	middle := (len(n.nodes) - 1) / 2
	for range n.nodes {
		leads = append(leads, <-replies)
		if slices.Sort(leads); len(leads) > middle && (leads[middle] == 0 || len(leads) == len(n.nodes)) {
			return leads[middle]
		}
	}
	return 0
}

// dateClient keeps no connection, and follows no redirect, since a node's URL may hold a secret.
var dateClient = &http.Client{
	Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// lead is zero for a node that gives no date. A port that serves only WebSockets dates its refusal.
func (n *node) lead(ctx context.Context) time.Duration {
	address, err := url.Parse(n.url)
	if err != nil {
		return 0
	}
	address.Scheme = strings.Replace(address.Scheme, "ws", "http", 1)
	body := strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]}`)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.String(), body)
	if err != nil {
		return 0
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := dateClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	date, _ := http.ParseTime(response.Header.Get("Date"))
	return max(time.Until(date), 0)
}
