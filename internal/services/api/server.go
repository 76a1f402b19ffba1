package api

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/web"
)

// answerTimeout is the deadline of every request except a stream.
const answerTimeout = 8 * time.Second

// server is one route of a replica.
type server struct {
	routes    *routeSet
	route     protocol.Route
	feeds     feed.Reader
	config    Config // with the route's table as Brindle, and its feeds as Signers
	contracts protocol.Deployment
	store     *index.Store
	log       *slog.Logger
	now       func() time.Time
	// These are the constants of the same names, except in tests.
	blockWait, nodeWait, neighbourWait time.Duration
	// public is operations with its guard, and the web app.
	public, operations http.Handler

	ledgers     [2]*indexedLedger
	tallies     [2]*signatureTally // by source
	measured    atomic.Pointer[measurement]
	governed    [2]atomic.Pointer[governanceReading]
	changed     broadcast
	receipts    *lru.Cache[common.Hash, keptReceipt]
	ancestors   *lru.Cache[ancestor, ethrpc.Header]
	paidTexts   *lru.Cache[paidText, *InstantPayment]
	connections *lru.Cache[connection, secondLeg]
	pages       *lru.TwoQueueCache[request, *keptPage]
	limiter     *limiter
	webhooks    []*webhookSource
	fanOut      fanOut

	lookUpReads, streamReads, webhookReads, exportReads, reportReads, neighbourReads turn
}

func (rs *routeSet) newServer(config Config, route protocol.Route, store *index.Store, nodes [2]*ethrpc.Quorum, log *slog.Logger) *server {
	deployment := route.Deployment
	s := &server{
		routes: rs, route: route, config: config, contracts: deployment, store: store, log: log, now: time.Now,
		blockWait: blockWait, nodeWait: nodeWait, neighbourWait: neighbourWait, limiter: newLimiter(config.Limits),
	}
	rs.servers[route.Name] = s
	store.Join(rs.network, rs.visit)
	s.receipts, _ = lru.New[common.Hash, keptReceipt](keptReceipts) // The sizes are positive.
	s.ancestors, _ = lru.New[ancestor, ethrpc.Header](keptAncestors)
	s.paidTexts, _ = lru.New[paidText, *InstantPayment](keptReceipts)
	s.connections, _ = lru.New[connection, secondLeg](keptConnections)
	s.pages, _ = lru.New2Q[request, *keptPage](keptPages)
	s.lookUpReads, s.streamReads, s.webhookReads = make(turn, lookUpReaders), newTurn(), newTurn()
	s.exportReads, s.reportReads, s.neighbourReads = newTurn(), make(turn, reportReaders), make(turn, neighbourReaders)
	for _, side := range protocol.Sides {
		ledger := &indexedLedger{
			side: side, name: deployment.Name(side), nodes: nodes[side], store: store, indexer: index.NewIndexer(store, deployment, side, nodes[side]),
			maxHeadAge: config.ledger(side).MaxHeadAge.Duration, holdFor: min(config.ledger(side.Other()).MaxHeadAge.Duration, maxHold),
			newestEnd: deployment.End(side).Bridge, restoreVersion1: s.restoreVersion1, changed: &s.changed, now: func() time.Time { return s.now() },
		}
		ledger.indexer.HoldsBack = ledger.holdsBack
		s.ledgers[side], s.tallies[side] = ledger, newSignatureTally(deployment.Leg(side.Outbound()), len(config.Signers))
	}
	return s
}

func (s *server) restoreVersion1(ctx context.Context) error {
	if !s.store.LacksVersion1() {
		return nil
	}
	defer s.changed.notify()
	return s.store.RestoreVersion1(ctx, [2]*ethrpc.Quorum{s.ledgers[protocol.Ashgrove].nodes, s.ledgers[protocol.Brindle].nodes})
}

// mount makes the route's handlers.
func (s *server) mount(registry prometheus.Registerer) {
	operations := http.NewServeMux()
	s.register(operations)
	operations.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		writeProblem(w, huma.Error404NotFound("There is no such operation. /openapi.json lists them."))
	})
	took := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "trestle_api_request_seconds", Help: "The time to answer, or the life of a stream.",
	}, []string{"code"})
	s.operations = promhttp.InstrumentHandlerDuration(took, operations)
	guarded := promhttp.InstrumentHandlerDuration(took, s.guard(operations))

	mux := http.NewServeMux()
	web.Register(mux, s.site, s.config.GatewayURLs)
	for _, path := range []string{"/v1/", "/openapi.json"} {
		for _, method := range []string{http.MethodGet, http.MethodOptions, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			mux.Handle(method+" "+path, guarded)
		}
	}
	s.public = mux
}

// site lists every route, since the app refuses the contracts of all as recipients.
func (s *server) site() web.Site {
	site := web.Site{Route: s.webRoute(), Home: s.route.Home}
	for _, route := range s.routes.network {
		listed := web.Route{Name: route.Name, Ashgrove: web.End{End: route.Ashgrove}, Brindle: web.End{End: route.Brindle}}
		if served := s.routes.servers[route.Name]; served != nil {
			listed = served.webRoute()
		}
		site.Routes = append(site.Routes, listed)
	}
	return site
}

func (s *server) webRoute() web.Route {
	return web.Route{Name: s.route.Name, Ashgrove: s.webEnd(protocol.Ashgrove), Brindle: s.webEnd(protocol.Brindle)}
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
		header.Set("Access-Control-Expose-Headers", "Retry-After, "+bridgeHeader)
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
		case !httpapi.HasSoundQuery(r):
			writeProblem(w, huma.Error400BadRequest("The query is malformed, or has a parameter twice or without a value."))
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), quotaKey{}, quota)))
		}
	})
}

func writeProblem(w http.ResponseWriter, problem huma.StatusError) {
	if status := problem.GetStatus(); status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", problemJSON)
	w.WriteHeader(problem.GetStatus())
	_ = json.NewEncoder(w).Encode(problem) // This fails only if the client has disconnected.
}
