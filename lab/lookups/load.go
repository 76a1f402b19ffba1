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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/lab/network"
)

// The targets.
const (
	targetP99 = 50 * time.Millisecond
	targetLag = 2 * time.Second
	// targetStreamLag is half of what a stream may lose before a replica ends it.
	targetStreamLag = 5 * time.Second
)

const (
	// perAddress is the rate of each of the loopback addresses that the load comes from: half of a replica's limit.
	perAddress  = 100
	maxInFlight = 4096
	patience    = 10 * time.Second
)

// Options describe a load.
type Options struct {
	Plan     *network.Plan // of a network that runs on this machine
	Replica  Replica
	Past     Past // what its index was seeded with
	Streams  Streams
	Kinds    []string // of look-ups, which are asked equally often
	Rate     int      // look-ups a second
	Duration time.Duration
}

// Result is what a load found.
type Result struct {
	Lookups    int    `json:"lookups"`
	Failed     int    `json:"failed"` // not answered, or answered wrongly
	FirstError string `json:"first_error,omitempty"`
	Latency    Spread `json:"latency"` // from when each was due
	Lag        Spread `json:"lag"`     // from when a validator first announced a block until the replica had indexed it

	ByKind        map[string]Spread `json:"by_kind,omitempty"`
	StreamLag     Spread            `json:"stream_lag,omitzero"`  // from the same moment until a stream had sent the block's events
	Events        int64             `json:"events,omitempty"`     // that the streams got
	OldEvents     int64             `json:"old_events,omitempty"` // that those got which were catching up
	WebhookEvents int64             `json:"webhook_events,omitempty"`
	CPU           float64           `json:"cpu_ms,omitempty"` // all that the replica used, divided by the look-ups
	Cores         float64           `json:"cores,omitempty"`  // that the replica used
	MiB           float64           `json:"mib,omitempty"`    // its resident memory at the end
	Misses        []string          `json:"misses"`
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
	url, opsURL                      string
	events, oldEvents, webhookEvents atomic.Int64
	clients                          []*http.Client
	// recent are transfers that the network itself has just made.
	recent atomic.Pointer[[]api.Transfer]

	mu               sync.Mutex
	result           Result
	took, streamLags []time.Duration
	byKind           map[string][]time.Duration
	announced        [2]map[uint64]time.Time // each block, by a validator
	found            map[string]int          // how often each lookup that may be absent was not
}

func newLoad(options Options) (*load, error) {
	if len(options.Plan.Hosts) > 0 || options.Rate <= 0 || options.Rate > 200*perAddress {
		return nil, fmt.Errorf("it takes a network on this machine, and a rate from 1 to %d", 200*perAddress)
	}
	l := &load{Options: options, found: map[string]int{}, byKind: map[string][]time.Duration{}}
	l.announced = [2]map[uint64]time.Time{{}, {}}
	for i := range min(max(options.Rate, options.Streams.OfUsers)/perAddress, 200) + 1 {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+i))}}
		l.clients = append(l.clients, &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: perAddress}, Timeout: patience})
	}
	return l, nil
}

// Run starts a replica on a seeded index, and asks it for those transfers and for the network's own.
func Run(ctx context.Context, options Options) (*Result, error) {
	l, err := newLoad(options)
	if err != nil {
		return nil, err
	}
	if min(l.Past.Transfers/2, l.Past.Batch, uint64(len(l.Kinds))) == 0 || slices.ContainsFunc(l.Kinds, func(kind string) bool { return !slices.Contains(Kinds, kind) }) {
		return nil, fmt.Errorf("it takes some past transfers, and kinds of look-ups among %v", Kinds)
	}
	stopReplica, err := l.startReplica(ctx)
	if err != nil {
		return nil, err
	}
	defer stopReplica()
	if err := l.check(ctx, http.DefaultClient, l.lookupOf("id", l.Past.Transfers-1)); err != nil {
		return nil, fmt.Errorf("the replica lacks the last past transfer; was its index seeded with the same flags? %w", err)
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	l.readRecent(ctx)
	go func() {
		for service.Sleep(watching, time.Second) {
			l.readRecent(watching)
		}
	}()
	awaitStreams, err := l.openStreams(watching)
	if err != nil {
		return nil, err
	}
	began, used := time.Now(), l.metric(ctx, "process_cpu_seconds_total")
	l.run(ctx, func(random *rand.Rand) lookup {
		return l.lookupOf(l.Kinds[random.IntN(len(l.Kinds))], random.Uint64N(l.Past.Transfers))
	})
	used = l.metric(ctx, "process_cpu_seconds_total") - used
	l.result.Cores, l.result.CPU = used/time.Since(began).Seconds(), 1000*used/float64(max(l.result.Lookups, 1))
	l.result.MiB = l.metric(ctx, "process_resident_memory_bytes") / (1 << 20)
	stop()
	awaitStreams()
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
	l.result.Lag = spreadOf(<-lags)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.result.Latency, l.result.StreamLag, l.result.ByKind = spreadOf(l.took), spreadOf(l.streamLags), map[string]Spread{}
	l.result.Events, l.result.OldEvents, l.result.WebhookEvents = l.events.Load(), l.oldEvents.Load(), l.webhookEvents.Load()
	for _, kind := range l.Kinds {
		l.result.ByKind[kind] = spreadOf(l.byKind[kind])
	}
	l.result.judge()
}

func (r *Result) judge() {
	r.Misses = []string{}
	for miss, missed := range map[string]bool{
		"some look-ups or streams failed":                          r.Failed > 0,
		"p99 is not under " + targetP99.String():                   r.Latency.P99 >= float64(targetP99.Milliseconds()),
		"the index lagged by more than " + targetLag.String():      r.Lag.Max > float64(targetLag.Milliseconds()),
		"a stream lagged by more than " + targetStreamLag.String(): r.StreamLag.Max > float64(targetStreamLag.Milliseconds()),
		"no block was seen":                                        r.Lag.Count == 0,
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
			if <-slots; err != nil {
				l.fail(err)
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			l.took, l.byKind[question.kind] = append(l.took, took), append(l.byKind[question.kind], took)
			l.result.Lookups++
		})
	}
}

func (l *load) fail(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.result.Failed++; l.result.FirstError == "" {
		l.result.FirstError = err.Error()
	}
}

// lookup is a request, and what its answer must contain.
type lookup struct {
	path, want  string
	mayBeAbsent bool // A 404 that names its blocks is right too.
	kind        string
}

// Kinds are the kinds of look-ups. All but the last two are of any past transfer.
var Kinds = []string{"transaction", "id", "ref", "ref-and-sender", "address", "sender", "recipient", "newest", "recent-transaction"}

// lookupOf returns a look-up that has to do with the nth past transfer.
func (l *load) lookupOf(kind string, n uint64) lookup {
	t, deposit := l.Past.transfer(n), l.Past.transfer(n&^1)
	byTx := func(tx common.Hash) lookup {
		return lookup{kind: kind, path: "/v1/transactions/" + tx.Hex(), want: tx.Hex()}
	}
	list := func(want any, format string, args ...any) lookup {
		return lookup{kind: kind, path: "/v1/transfers" + fmt.Sprintf(format, args...), want: fmt.Sprintf("%x", want)}
	}
	switch recent := l.recent.Load(); {
	case kind == "id":
		return list(t.Tx, "/%s/%d/%d", t.Pos.Side().Outbound(), t.Lane, t.Number)
	case kind == "ref":
		return list(deposit.Tx, "?ref=%s", deposit.Ref)
	case kind == "ref-and-sender":
		return list(t.Tx, "?ref=%s&sender=%#x", t.Ref, t.Owner)
	case kind == "address": // a user's
		return list(deposit.Recipient, "?address=%#x", deposit.Recipient)
	case kind == "sender":
		return list(t.Owner, "?sender=%#x", t.Owner)
	case kind == "recipient":
		return list(t.Recipient, "?recipient=%#x", t.Recipient)
	case kind == "newest":
		return lookup{kind: kind, path: "/v1/transfers", want: `"next":`}
	case kind == "recent-transaction" && recent != nil:
		return byTx((*recent)[n%uint64(len(*recent))].Source.Hash)
	}
	return byTx(t.Tx)
}

func (l *load) check(ctx context.Context, client *http.Client, question lookup) error {
	body, err := l.get(ctx, client, l.url+question.path)
	var absent api.NotFound
	switch {
	case question.mayBeAbsent && json.Unmarshal(body, &absent) == nil && absent.Status == http.StatusNotFound && !absent.AsOf.Time.IsZero():
		return nil
	case question.mayBeAbsent && absent.Status == http.StatusServiceUnavailable && strings.Contains(absent.Detail, "node_rate is spent"):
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

func (l *load) get(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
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
		err = errors.Join(err, fmt.Errorf("%s: %s", url, body))
	}
	return body, err
}

func (l *load) getJSON(ctx context.Context, path string, into any) bool {
	body, err := l.get(ctx, http.DefaultClient, l.url+path)
	return err == nil && json.Unmarshal(body, into) == nil
}

func (l *load) readRecent(ctx context.Context) {
	var page api.TransferPage
	if l.getJSON(ctx, "/v1/transfers?limit=100", &page) && len(page.Transfers) > 0 {
		l.recent.Store(&page.Transfers)
	}
}
