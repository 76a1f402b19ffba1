// Package daemon runs a long-running program: structured logs, metrics, health checks and a graceful stop.
// Importing it registers pprof and expvar on http.DefaultServeMux, so no package that other modules can import may link it.
package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

const (
	shutdownGrace = 3 * time.Second
	// stopWithin bounds the wait for a task that is in a call which cannot be cancelled, as to a key or a disk.
	stopWithin = 30 * time.Second
)

var errStuck = errors.New("a task has not stopped " + stopWithin.String() + " after it was told to; check the key and the disk")

// Service runs a program's tasks until one fails or its context ends.
type Service struct {
	Log     *slog.Logger
	Metrics *prometheus.Registry
	Tasks
	// Network and Key are set by Open.
	Network protocol.Network
	Key     keys.Key

	maxConnections int
	ops            service.Ops
	routes         []*Route
}

// New returns a service that logs JSON to standard error.
func New(name string, ops service.Ops) *Service {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
		Name: "trestle_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"service": name, "version": service.Version()},
	}).Set(1)
	promauto.With(metrics).NewCounterFunc(prometheus.CounterOpts{Name: "trestle_node_requests_total", Help: "JSON-RPC calls sent to nodes."},
		func() float64 { return float64(ethrpc.Requests()) })
	logger := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: ops.LogLevel}))
	return &Service{Log: logger.With("service", name), Metrics: metrics, ops: ops, maxConnections: maxConnections}
}

// AllowConnections lets each listener hold so many more connections than usual. Call it before Run.
func (s *Service) AllowConnections(more int) { s.maxConnections += more }

// Open is New for a service that signs. It also reads the network file and unlocks the key.
func Open(name string, ops service.Ops, networkFile string, key keys.Config) (s *Service, err error) {
	s = New(name, ops)
	if s.Network, err = configfile.LoadNetwork(networkFile); err == nil {
		s.Key, err = keys.Open(key)
	}
	return s, err
}

// Ballast is for a service that answers many requests to keep alive. It is never touched, so it takes no memory, but the collector
// counts it. A small heap then has that much room for garbage, which would otherwise take a fifth of the CPU, and a large one still only doubles.
func Ballast() []byte { return make([]byte, 128<<20) }

// Serve adds an HTTP listener for Run to start. Requests' contexts are cancelled when the service stops.
func (s *Service) Serve(address string, secure service.TLS, handler http.Handler) {
	s.Try(func(ctx context.Context) error { return s.serve(ctx, address, secure, handler) })
}

// Run blocks until every task has stopped. /readyz/NAME answers 503 with the reason while that route is not ready,
// and /readyz while none is. So do both while shared, which may be nil, reports a fault of what the routes share.
func (s *Service) Run(ctx context.Context, shared func() error) error {
	if shared == nil {
		shared = func() error { return nil }
	}
	ready := func() error { return errors.Join(shared(), s.anyReady()) }
	mux := s.opsHandler(ready)
	for _, route := range s.routes {
		mux.Handle("/readyz/"+route.Name, readiness(func() error { return errors.Join(shared(), route.fault()) }))
	}
	s.Serve(s.ops.Listen, s.ops.TLS, mux)
	promauto.With(s.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_ready", Help: "1 while /readyz answers 200."},
		func() float64 { return service.Indicator(ready() == nil) })
	return s.runTasks(ctx)
}

func (s *Service) runTasks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range s.all {
		group.Go(func() error { return task(ctx) })
	}
	s.Log.Info("started", "version", service.Version())
	defer s.Log.Info("stopped")
	stopped := make(chan error, 1)
	go func() { stopped <- group.Wait() }()
	<-ctx.Done()
	select {
	case err := <-stopped:
		return err
	case <-time.After(stopWithin):
		return fmt.Errorf("%w (%s)", errStuck, context.Cause(ctx).Error())
	}
}

func (s *Service) opsHandler(ready func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	// These take any method, since HAProxy checks with OPTIONS.
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.Handle("/readyz", readiness(ready))
	return mux
}

func readiness(ready func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	}
}

func (s *Service) serve(ctx context.Context, address string, secure service.TLS, handler http.Handler) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("%w; stop what uses that address, or configure another", err)
	}
	defer listener.Close()
	if secure.Enabled() {
		config, err := secure.ServerConfig(s.Log)
		if err != nil {
			return err
		}
		listener = tls.NewListener(listener, config)
	}
	connections := newConnLimiter(s.maxConnections)
	server := &http.Server{
		Handler:        handler,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnState:      connections.track,
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   time.Minute,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       log.New(serverLog{s.Log}, "", 0),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serve %s: %w", address, err)
	case <-ctx.Done():
	}

	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer cancel()
	context.AfterFunc(grace, connections.cutAll) // Shutdown and Close can both be stuck in closing one.
	if err := server.Shutdown(grace); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

// serverLog forwards an http.Server's error log to slog.
type serverLog struct{ *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	level := slog.LevelWarn
	if strings.Contains(string(line), "TLS handshake error") { // Anybody can cause these, as many as they like.
		level = slog.LevelDebug
	}
	l.Log(context.Background(), level, strings.TrimSpace(string(line)))
	return len(line), nil
}
