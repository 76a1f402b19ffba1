package lookups

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trestle.example/trestle/internal/api"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/lab/network"
)

// The targets.
const (
	targetP99 = 50 * time.Millisecond
	targetLag = 2 * time.Second
)

const (
	// perAddress is the rate of each of the loopback addresses that the load comes from: half of a replica's limit.
	perAddress  = 100
	maxInFlight = 4096
	patience    = 10 * time.Second
)

// Options describe a load.
type Options struct {
	Plan     *network.Plan // of a network that runs on this machine; its first replica takes the load
	Seeded   uint64        // how many transfers its index was seeded with
	Rate     int           // look-ups a second
	Duration time.Duration
}

// Result is what a load found.
type Result struct {
	Lookups    int      `json:"lookups"`
	Failed     int      `json:"failed"` // not answered, or answered wrongly
	FirstError string   `json:"first_error,omitempty"`
	Latency    Spread   `json:"latency"` // from when each was due
	Lag        Spread   `json:"lag"`     // from when a validator first announced a block until the replica had indexed it
	Misses     []string `json:"misses"`
}

// Spread sums up some durations.
type Spread struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

func spreadOf(durations []time.Duration) Spread {
	if len(durations) == 0 {
		return Spread{}
	}
	slices.Sort(durations)
	at := func(percent int) float64 {
		return float64(durations[(len(durations)*percent+99)/100-1].Microseconds()) / 1000
	}
	return Spread{len(durations), at(50), at(99), at(100)}
}

// load is a run in progress.
type load struct {
	Options
	url     string
	clients []*http.Client
	// recent are transfers that the network itself has just made.
	recent atomic.Pointer[[]api.Transfer]

	mu     sync.Mutex
	result Result
	took   []time.Duration
	found  map[string]int // how often each lookup that may be absent was not
}

func newLoad(options Options) (*load, error) {
	replicas := options.Plan.WithRole(network.API)
	if len(replicas) == 0 || len(options.Plan.Hosts) > 0 || options.Rate <= 0 || options.Rate > 200*perAddress {
		return nil, fmt.Errorf("it takes a network with an API on this machine, and a rate from 1 to %d", 200*perAddress)
	}
	l := &load{Options: options, url: replicas[0].URL(), found: map[string]int{}}
	for i := range options.Rate/perAddress + 1 {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i))}}
		l.clients = append(l.clients, &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: perAddress}, Timeout: patience})
	}
	return l, nil
}

// Run asks a replica for the transfers that it was seeded with, and for the network's own.
func Run(ctx context.Context, options Options) (*Result, error) {
	l, err := newLoad(options)
	if err != nil {
		return nil, err
	}
	if err := l.check(ctx, http.DefaultClient, pastLookup(max(options.Seeded, 1)-1, 0)); err != nil || options.Seeded == 0 {
		return nil, errors.Join(errors.New("the replica lacks the last seeded transfer; was it started with that index?"), err)
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go l.watchRecent(watching)
	l.run(ctx, l.choose)
	return &l.result, ctx.Err()
}

// run offers look-ups on a fixed schedule, whether or not the earlier ones have been answered, and judges the result.
func (l *load) run(ctx context.Context, choose func(*rand.Rand) lookup) {
	watching, stop := context.WithCancel(ctx)
	lags := make(chan []time.Duration)
	go func() { lags <- l.watchLag(watching) }()
	l.offer(ctx, choose)
	stop()
	for _, client := range l.clients {
		client.CloseIdleConnections()
	}
	l.result.Latency, l.result.Lag = spreadOf(l.took), spreadOf(<-lags)
	l.result.judge()
}

func (r *Result) judge() {
	r.Misses = []string{}
	for miss, missed := range map[string]bool{
		"some look-ups failed":                                r.Failed > 0,
		"p99 is not under " + targetP99.String():              r.Latency.P99 >= float64(targetP99.Milliseconds()),
		"the index lagged by more than " + targetLag.String(): r.Lag.Max > float64(targetLag.Milliseconds()),
		"no block was seen":                                   r.Lag.Count == 0,
	} {
		if missed {
			r.Misses = append(r.Misses, miss)
		}
	}
	slices.Sort(r.Misses)
}

func (l *load) offer(ctx context.Context, choose func(*rand.Rand) lookup) {
	var asking sync.WaitGroup
	defer asking.Wait()
	slots, random, start := make(chan struct{}, maxInFlight), rand.New(rand.NewPCG(1, 1)), time.Now()
	for i := range int(l.Duration.Seconds() * float64(l.Rate)) {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(l.Rate))
		if !service.Sleep(ctx, time.Until(due)) {
			return
		}
		question := choose(random)
		slots <- struct{}{}
		asking.Go(func() {
			err := l.check(ctx, l.clients[i%len(l.clients)], question)
			took := time.Since(due)
			<-slots
			l.mu.Lock()
			defer l.mu.Unlock()
			l.took = append(l.took, took)
			if l.result.Lookups++; err != nil {
				if l.result.Failed++; l.result.FirstError == "" {
					l.result.FirstError = err.Error()
				}
			}
		})
	}
}

// lookup is a request, and what its answer must contain.
type lookup struct {
	path, want  string
	mayBeAbsent bool // A 404 that names its blocks is right too.
}

// choose asks for a transfer of the running network one time in five, and otherwise for any of the past.
func (l *load) choose(random *rand.Rand) lookup {
	if recent := l.recent.Load(); recent != nil && len(*recent) > 0 && random.IntN(5) == 0 {
		tx := (*recent)[random.IntN(len(*recent))].Source.Hash.Hex()
		return lookup{path: "/v1/transactions/" + tx, want: tx}
	}
	return pastLookup(random.Uint64N(l.Seeded), random.IntN(4))
}

func pastLookup(n uint64, way int) lookup {
	t := past(n)
	return lookup{want: t.Tx.Hex(), path: [...]string{
		"/v1/transactions/" + t.Tx.Hex(),
		fmt.Sprintf("/v1/transfers/%s/%d/%d", t.Pos.Side().Outbound(), t.Lane, t.Number),
		fmt.Sprintf("/v1/transfers?ref=%s&sender=%s", t.Ref, t.Sender),
		fmt.Sprintf("/v1/transfers?limit=100&address=%s", t.Recipient),
	}[way]}
}

func (l *load) check(ctx context.Context, client *http.Client, question lookup) error {
	body, err := l.get(ctx, client, question.path)
	var absent api.NotFound
	switch {
	case question.mayBeAbsent && json.Unmarshal(body, &absent) == nil && absent.Status == http.StatusNotFound && !absent.AsOf.Time.IsZero():
		return nil
	case err != nil:
		return err
	case !bytes.Contains(body, []byte(question.want)):
		return fmt.Errorf("%s: the answer lacks %s", question.path, question.want)
	case question.mayBeAbsent:
		l.mu.Lock()
		defer l.mu.Unlock()
		l.found[question.want]++
	}
	return nil
}

func (l *load) get(ctx context.Context, client *http.Client, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = errors.Join(err, fmt.Errorf("%s: %s", path, body))
	}
	return body, err
}

func (l *load) getJSON(ctx context.Context, path string, into any) bool {
	body, err := l.get(ctx, http.DefaultClient, path)
	return err == nil && json.Unmarshal(body, into) == nil
}

func (l *load) watchRecent(ctx context.Context) {
	for service.Sleep(ctx, time.Second) {
		var page api.TransferPage
		if l.getJSON(ctx, "/v1/transfers?limit=100", &page) {
			l.recent.Store(&page.Transfers)
		}
	}
}
