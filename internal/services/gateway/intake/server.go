package intake

import (
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// answerTimeout is under the clients' own, so that they hear why a database is slow.
const answerTimeout = 4 * time.Second

// Options is what a Server needs. All of it is required.
type Options struct {
	DB      *store.DB
	Network protocol.Network
	// Routes are those of the Network that the replica serves.
	Routes []*Route
	// APIKeys and Webhooks are those of the replica's file. The Webhooks are by account, and only shown.
	APIKeys   []APIKey
	Webhooks  map[string][]payments.Webhook
	Public    *PublicOrders // or nil
	Retention time.Duration
	// A queue is full when it takes longer than MaxQueue to send, at SendRate payments a second.
	MaxQueue time.Duration
	SendRate int

	Log      *slog.Logger
	Registry prometheus.Registerer
}

// Server answers the requests of one replica.
type Server struct {
	Options
	file           *declared
	warning        rate.Sometimes
	lists, cancels turns
	// ownTurns has the turns of each holder.
	ownTurns sync.Map
}

// New returns a server. Its caller must call each route's Refresh a few times a second.
func New(options Options) *Server {
	return &Server{
		Options: options, file: declare(options.APIKeys, options.Webhooks), warning: rate.Sometimes{Interval: 10 * time.Second},
		lists: make(turns, listsAtOnce), cancels: make(turns, cancelsAtOnce),
	}
}

// Handler serves the API.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	s.register(mux)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		refuse(payments.NotFound, "", "there is no such operation; /openapi.json lists them").write(w)
	})
	took := promauto.With(s.Registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "trestle_gateway_request_seconds", Help: "The time to answer.",
	}, []string{"code"})
	return promhttp.InstrumentHandlerDuration(took, s.guard(mux))
}

// Starting answers for a replica that has no Server yet.
func Starting(w http.ResponseWriter) {
	refuse(payments.Unavailable, "", "this replica is waiting for its database or its nodes; repeat the same request").write(w)
}

// guard authenticates a request before its body is read.
func (s *Server) guard(next http.Handler) http.Handler {
	public := s.guardPublic(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.URL.Path == "/openapi.json" {
			next.ServeHTTP(w, r)
			return
		} else if r.URL.Path == publicPath {
			public.ServeHTTP(w, r)
			return
		}
		switch caller, refused := s.identify(r.Context(), credentialsOf(r)); {
		case refused != nil:
			if refused == unauthorized {
				w.Header().Set("WWW-Authenticate", "Bearer")
			}
			refused.write(w)
		case !httpapi.HasSoundQuery(r):
			invalid("", "the query is malformed, or has a parameter twice or without a value").write(w)
		case len(r.Header.Values(keyHeader)) > 1:
			invalid("idempotency_key", "the request has more than one %s", keyHeader).write(w)
		default:
			next.ServeHTTP(w, r.WithContext(withCaller(r.Context(), caller)))
		}
	})
}
