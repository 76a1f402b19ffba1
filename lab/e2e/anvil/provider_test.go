//go:build anvil

package anvil

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/time/rate"
)

const (
	maxLogBlocks = 5
	// Requests a second for each API key, and at once.
	requestRate, requestBurst = 25, 15
	failureShare              = 0.04
	apiKeyPrefix              = "api-key-of-"
)

func apiKey(party string) string { return apiKeyPrefix + party }

// mishap is what a provider does in place of answering.
type mishap string

const (
	rangeRefused   mishap = "a log range refused"
	limitedByHTTP  mishap = "status 429"
	limitedByRPC   mishap = "a JSON-RPC error about the rate"
	gatewayFailed  mishap = "status 502"
	internalFailed mishap = "a JSON-RPC internal error"
	replyLost      mishap = "a request carried out, and its reply lost"
)

var mishaps = []mishap{rangeRefused, limitedByHTTP, limitedByRPC, gatewayFailed, internalFailed, replyLost}

// provider is a node as it is sold: HTTP alone, with limits that it does not announce, and not always there.
// Its errors quote the caller's API key, as some do.
type provider struct {
	*httptest.Server
	upstream string

	mu       sync.Mutex
	random   *rand.Rand
	limiters map[string]*rate.Limiter
	counts   map[mishap]int
}

type request struct {
	ID     json.RawMessage
	Method string
	Params []json.RawMessage
}

func newProvider(t *testing.T, upstream string) *provider {
	p := &provider{upstream: upstream, random: rand.New(rand.NewPCG(1, 2)), limiters: map[string]*rate.Limiter{}, counts: map[mishap]int{}}
	p.Server = httptest.NewServer(p)
	t.Cleanup(func() {
		p.Close()
		t.Logf("the provider served %v", p.counts)
		for _, kind := range mishaps {
			if p.counts[kind] == 0 && !t.Failed() {
				t.Errorf("the bridge never met %s", kind)
			}
		}
	})
	return p
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var call request
	if err := json.Unmarshal(body, &call); err != nil {
		http.Error(w, "one call in each POST, and no WebSocket", http.StatusBadRequest)
		return
	}
	if r.URL.Path == "/v2/"+apiKey("nobody") {
		http.Error(w, "no such key: "+r.URL.Path, http.StatusUnauthorized)
		return
	}
	refuse := func(code int, message string) {
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":%q}}`, call.ID, code, message)
	}
	switch fate := p.decide(r.URL.Path, call); fate {
	case rangeRefused:
		refuse(-32005, fmt.Sprintf("query exceeds max block range %d", maxLogBlocks))
	case limitedByHTTP:
		http.Error(w, "slow down, "+r.URL.Path, http.StatusTooManyRequests)
	case limitedByRPC:
		refuse(-32005, "request rate exceeded for "+r.URL.Path)
	case gatewayFailed:
		http.Error(w, "<html>no upstream for "+r.URL.Path+"</html>", http.StatusBadGateway)
	case internalFailed:
		refuse(-32603, "internal error")
	default:
		reply, err := http.Post(p.upstream, "application/json", bytes.NewReader(body))
		if err == nil {
			defer reply.Body.Close()
		}
		if err != nil || fate == replyLost {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.Copy(w, reply.Body)
	}
}

func (p *provider) decide(key string, call request) (fate mishap) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.limiters[key] == nil {
		p.limiters[key] = rate.NewLimiter(requestRate, requestBurst)
	}
	var filter struct{ FromBlock, ToBlock hexutil.Uint64 }
	if call.Method == "eth_getLogs" {
		_ = json.Unmarshal(call.Params[0], &filter)
	}
	oneOf := func(kinds ...mishap) mishap { return kinds[p.random.IntN(len(kinds))] }
	switch {
	case !p.limiters[key].Allow():
		fate = oneOf(limitedByHTTP, limitedByRPC)
	case p.random.Float64() < failureShare:
		fate = oneOf(gatewayFailed, internalFailed, replyLost)
	case filter.ToBlock >= filter.FromBlock+maxLogBlocks:
		fate = rangeRefused
	}
	p.counts[cmp.Or(fate, "answered")]++
	return fate
}
