package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
	"trestle.example/trestle/web"
)

const (
	// answerTimeout is the deadline of every request except a stream, and a lookup that waits for a block.
	answerTimeout = 8 * time.Second
	// maxSkew is how many seconds the two ledgers' clocks may differ by. It is more than the default limits on a head's age allow.
	maxSkew = 90
)

// server is one replica.
type server struct {
	feeds     feed.Reader
	config    Config
	contracts protocol.Deployment
	store     *index.Store
	log       *slog.Logger
	now       func() time.Time
	blockWait time.Duration

	ledgers     [2]*indexedLedger
	tallies     [2]*signatureTally // by source
	measured    atomic.Pointer[measurement]
	governed    [2]atomic.Pointer[governanceReading]
	timed       atomic.Pointer[timeReading]
	retimed     broadcast // wakes the denials that wait for that
	changed     broadcast
	viewQueries viewQueries
	receipts    *lru.Cache[common.Hash, orphanReceipt]
	limiter     *limiter
	webhooks    []*webhookSender
	streamReads chan struct{}
}

func newServer(config Config, deployment protocol.Deployment, store *index.Store, ledgers [2]nodeClient, log *slog.Logger) *server {
	s := &server{config: config, contracts: deployment, store: store, log: log, now: time.Now, blockWait: blockWait, limiter: newLimiter(config.Limits)}
	s.receipts, _ = lru.New[common.Hash, orphanReceipt](keptReceipts) // The size is positive.
	s.streamReads = make(chan struct{}, streamReaders)
	for _, side := range protocol.Sides {
		s.ledgers[side] = &indexedLedger{
			side: side, name: s.contracts.Name(side), nodes: ledgers[side], agreed: ethrpc.Majority(ledgers[side]), store: store,
			claims: map[int][]ethrpc.Header{}, missed: map[int]time.Time{},
			maxHeadAge: config.ledger(side).MaxHeadAge.Duration, changed: &s.changed, now: func() time.Time { return s.now() },
			slowBy: func() time.Duration { return s.lead().AtLeast },
		}
		s.ledgers[side].indexer = index.NewIndexer(store, deployment, side, s.ledgers[side].agreed)
		s.tallies[side] = newSignatureTally(deployment.Route(side.Outbound()), len(config.Signers))
		s.ledgers[side].signers = s.tallies[side]
	}
	return s
}

// handler serves the public port.
func (s *server) handler(registry prometheus.Registerer) http.Handler {
	operations := http.NewServeMux()
	s.register(operations)
	operations.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		writeProblem(w, huma.Error404NotFound("There is no such operation. /openapi.json lists them."))
	})
	took := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "trestle_api_request_seconds", Help: "The time to answer, or the life of a stream.",
	}, []string{"code"})
	guarded := promhttp.InstrumentHandlerDuration(took, s.guard(operations))

	mux := http.NewServeMux()
	web.Register(mux, s.webEnd(protocol.Ashgrove), s.webEnd(protocol.Brindle))
	for _, path := range []string{"/v1/", "/openapi.json"} {
		for _, method := range []string{http.MethodGet, http.MethodOptions, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			mux.Handle(method+" "+path, guarded)
		}
	}
	return mux
}

func (s *server) webEnd(side protocol.Side) web.End {
	end := s.contracts.End(side)
	end.Name = s.contracts.Name(side)
	return web.End{End: end, RPC: s.config.ledger(side).PublicURLs}
}

// guard rejects writes, malformed queries and requests over the rate limit. All data is public, so CORS allows any origin.
func (s *server) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Retry-After")
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		quota := s.limiter.quota(r)
		switch {
		case !quota.requests.Allow():
			writeProblem(w, huma.Error429TooManyRequests("Your address has sent too many requests. Try again in a second."))
		case r.Method == http.MethodOptions:
			header.Set("Access-Control-Allow-Headers", "*")
			w.WriteHeader(http.StatusNoContent)
		case r.Method != http.MethodGet && r.Method != http.MethodHead:
			header.Set("Allow", "GET, HEAD, OPTIONS")
			writeProblem(w, huma.Error405MethodNotAllowed("This API only reads. Transfers are sent to the ledgers."))
		case strings.Count(r.URL.RawQuery, "=") != countValues(r):
			writeProblem(w, huma.Error400BadRequest("The query is malformed, or has a parameter twice or without a value."))
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), quotaKey{}, quota)))
		}
	})
}

// countValues counts the query parameters that will be used. A parameter that was silently dropped would widen a search.
func countValues(r *http.Request) (count int) {
	for _, values := range r.URL.Query() {
		if values[0] == "" {
			return -1
		}
		count++
	}
	return count
}

func writeProblem(w http.ResponseWriter, problem huma.StatusError) {
	if problem.GetStatus() == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", problemJSON)
	w.WriteHeader(problem.GetStatus())
	_ = json.NewEncoder(w).Encode(problem) // This fails only if the client has disconnected.
}

func tryAgain(problem error) error {
	return huma.ErrorWithHeaders(problem, http.Header{"Retry-After": {"1"}})
}

func behindError(why error) error {
	return tryAgain(huma.Error503ServiceUnavailable("This replica is behind, and cannot tell: " +
		strings.ReplaceAll(why.Error(), "\n", "; ") + ". Ask another, or ask again."))
}

// errNoNode stands in for an RPC error, whose text could reveal a node's URL.
func errNoNode(name string) error { return fmt.Errorf("no node of %s answers", name) }

func (s *server) behind() error {
	return errors.Join(s.ledgers[protocol.Ashgrove].behind(), s.ledgers[protocol.Brindle].behind())
}

func (s *server) asOf(tips index.Tips) AsOf {
	block := func(tip *index.Summary) transfer.Block {
		return transfer.Block{Number: tip.Number, Hash: tip.Hash, Time: tip.Time}
	}
	return AsOf{transfer.NewAsOf(block(tips[protocol.Ashgrove]), block(tips[protocol.Brindle])), s.behind() != nil}
}

// notFound is the answer that there is no such transfer up to some blocks.
func (s *server) notFound(asOf AsOf, what string) error {
	detail := fmt.Sprintf("There is no %s up to %s.", what, asOf.Blocks(s.contracts))
	return &NotFound{huma.ErrorModel{Title: http.StatusText(http.StatusNotFound), Status: http.StatusNotFound, Detail: detail}, asOf}
}

// reach waits briefly for the index to have the blocks that a request asks for. Its error is an HTTP response.
func (s *server) reach(ctx context.Context, since Since) error {
	least, err := transfer.ParseMinBlock(since.MinBlock)
	if err != nil {
		return huma.Error422UnprocessableEntity(err.Error() + ".")
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for changed := s.changed.next(); least != (transfer.MinBlock{}); changed = s.changed.next() {
		if tips, err := s.tips(); err == nil && s.asOf(tips).Reaches(least) {
			break
		}
		if !await(ctx, changed) {
			return behindError(fmt.Errorf("it has not reached %s", least))
		}
	}
	return nil
}

// read calls look with a snapshot of the index. Its error is an HTTP response.
func (s *server) read(ctx context.Context, look func(*index.Snapshot) error) error {
	losses := s.store.Losses()
	if _, err := s.tips(); err != nil {
		return err
	}
	var behind [2]bool
	for side, ledger := range s.ledgers {
		behind[side] = ledger.behind() != nil
	}
	err := s.store.Read(ctx, s.signatures, func(snapshot *index.Snapshot) error {
		if s.store.Losses() != losses {
			return index.ErrUnchecked
		}
		snapshot.Behind, snapshot.Skew = behind, maxSkew
		for side, tally := range s.tallies {
			snapshot.Witnesses[side] = tally.testimonies()
		}
		return look(snapshot)
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, index.ErrUnchecked):
		return behindError(index.ErrUnchecked)
	case errors.Is(err, index.ErrPagesMoved):
		return huma.Error410Gone("A reorg has moved these transfers since the last page. Start again from the first.")
	case ctx.Err() == nil:
		s.log.Error("cannot read the index", "error", err)
	}
	return behindError(errors.New("its index cannot be read"))
}

// tips returns the newest indexed blocks. Its error is an HTTP response.
func (s *server) tips() (index.Tips, error) {
	tips, err := s.store.Tips()
	if err != nil {
		return tips, behindError(err)
	}
	// After a restart the database may be arbitrarily old.
	if s.ledgers[protocol.Ashgrove].currentAt() == nil || s.ledgers[protocol.Brindle].currentAt() == nil {
		return tips, behindError(errors.New("it has not caught up since it started or its database went back"))
	}
	return tips, nil
}
