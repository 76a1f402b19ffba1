package intake

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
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
	Routes    []*Route
	APIKeys   []APIKey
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
	keys    map[string]*APIKey // by SHA256
	warning rate.Sometimes
	lists   turns
	// cancels has the turns of each API key, by its name.
	cancels map[string]turns
}

// New returns a server. Its caller must call each route's Refresh a few times a second.
func New(options Options) *Server {
	s := &Server{Options: options, keys: map[string]*APIKey{}, warning: rate.Sometimes{Interval: 10 * time.Second}, lists: make(turns, listsAtOnce)}
	s.cancels = map[string]turns{}
	for _, key := range options.APIKeys {
		s.cancels[key.Name] = make(turns, cancelsAtOnce)
		s.keys[strings.ToLower(key.SHA256)] = &key
	}
	return s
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
		switch caller := s.authenticate(r.Header.Get("Authorization")); {
		case r.URL.Path == "/openapi.json":
			next.ServeHTTP(w, r)
		case r.URL.Path == publicPath:
			public.ServeHTTP(w, r)
		case caller == nil:
			w.Header().Set("WWW-Authenticate", "Bearer")
			refuse(payments.Unauthorized, "", "send a valid API key, in the header Authorization: Bearer KEY").write(w)
		case !httpapi.HasSoundQuery(r):
			invalid("", "the query is malformed, or has a parameter twice or without a value").write(w)
		case len(r.Header.Values(keyHeader)) > 1:
			invalid("idempotency_key", "the request has more than one %s", keyHeader).write(w)
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, &Caller{*caller})))
		}
	})
}

// authenticate looks up a hash, so its timing says nothing about a secret.
func (s *Server) authenticate(header string) *APIKey {
	scheme, secret, _ := strings.Cut(header, " ")
	if secret = strings.TrimSpace(secret); secret == "" || !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return s.keys[HashSecret(secret)]
}
