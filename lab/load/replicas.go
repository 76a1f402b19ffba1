package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/record"
)

const (
	// replicaConnections bounds the requests in flight to one replica. A request that waits for one is late by that much.
	replicaConnections = 512
	firstBackoff       = 100 * time.Millisecond
	longestBackoff     = 3 * time.Second
)

// replicas is a plain HTTP client of the gateway. The product's own would hide the attempts that the record is for.
type replicas struct {
	all      []replica     // the same one twice, if there is no other
	inFlight chan struct{} // to all of them together
	apiKeys  []string      // by account
	http     *http.Transport
}

type replica struct {
	url      string
	inFlight chan struct{}
}

func newReplicas(urls []string, apiKeys []string) *replicas {
	r := &replicas{apiKeys: apiKeys, http: &http.Transport{MaxIdleConnsPerHost: 2 * replicaConnections, DisableCompression: true}}
	for i := range max(len(urls), 2) {
		r.all = append(r.all, replica{urls[i%len(urls)], make(chan struct{}, replicaConnections)})
	}
	r.inFlight = make(chan struct{}, len(r.all)*replicaConnections)
	return r
}

// call is one request, however often it is sent.
type call struct {
	method, path, key string
	account           int
	body              []byte
	patience          time.Duration // with each attempt
	replica           int           // to try first; taken modulo their number
	givesUp           bool          // a 429 to the first attempt is its answer
	failed            func(error)   // is told why an attempt must be repeated
}

// answer is a success or a refusal.
type answer struct {
	replica, status int
	body            []byte
}

func (a answer) String() string { return fmt.Sprintf("%d %s", a.status, bytes.TrimSpace(a.body)) }

// insist repeats a call that gets no answer, a 429 or a 5xx: at once at the next replica, and then ever more slowly.
// It returns false if ctx ends first.
func (r *replicas) insist(ctx context.Context, c call) (answer, bool) {
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, firstBackoff), longestBackoff) {
		at, ok := r.acquire(ctx, c.replica)
		if !ok {
			return answer{}, false
		}
		got, err := r.attempt(ctx, r.all[at].url, c)
		<-r.all[at].inFlight
		<-r.inFlight
		if c.givesUp = c.givesUp && got.status == http.StatusTooManyRequests; c.givesUp {
			err = nil
		}
		if err == nil || ctx.Err() != nil {
			got.replica = at
			return got, err == nil
		}
		if c.replica = at + 1; c.failed != nil {
			c.failed(err)
		}
		if backoff > 0 && !service.Sleep(ctx, backoff/2+rand.N(backoff)) {
			return answer{}, false
		}
	}
}

// acquire takes a connection to the preferred replica, or else whichever is free first.
func (r *replicas) acquire(ctx context.Context, preferred int) (int, bool) {
	select {
	case r.inFlight <- struct{}{}:
	case <-ctx.Done():
		return 0, false
	}
	for at := preferred; ; at++ { // Some replica has a connection to spare.
		select {
		case r.all[at%len(r.all)].inFlight <- struct{}{}:
			return at % len(r.all), true
		default:
		}
	}
}

func (r *replicas) attempt(ctx context.Context, url string, c call) (got answer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, c.method, url+c.path, bytes.NewReader(c.body))
	if err != nil {
		return got, err
	}
	request.Header.Set("Authorization", "Bearer "+r.apiKeys[c.account])
	if c.key != "" {
		request.Header.Set("Idempotency-Key", c.key)
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := r.http.RoundTrip(request)
	if err != nil {
		return got, err
	}
	defer response.Body.Close()
	got.status = response.StatusCode
	if got.body, err = io.ReadAll(response.Body); err == nil && got.status >= http.StatusMultipleChoices && !record.IsRefusal(got.status) {
		err = fmt.Errorf("%s", got)
	}
	return got, err
}
