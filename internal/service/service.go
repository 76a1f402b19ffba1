package service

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
)

const shutdownGrace = 3 * time.Second

// Service runs a program's tasks until one fails or its context ends.
type Service struct {
	Log     *slog.Logger
	Metrics *prometheus.Registry

	maxConnections int
	ops            Ops
	tasks          []func(context.Context) error
}

// New returns a service that logs JSON to standard error.
func New(name string, ops Ops) *Service {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
		Name: "trestle_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"service": name, "version": Version()},
	}).Set(1)
	logger := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: ops.LogLevel}))
	return &Service{Log: logger.With("service", name), Metrics: metrics, ops: ops, maxConnections: maxConnections}
}

// Go adds a task for Run to start. A task returns when its context ends.
func (s *Service) Go(task func(context.Context)) {
	s.tasks = append(s.tasks, func(ctx context.Context) error {
		task(ctx)
		return nil
	})
}

// Serve adds an HTTP listener for Run to start. Requests see the service stop in their contexts.
func (s *Service) Serve(address string, secure TLS, handler http.Handler) {
	s.tasks = append(s.tasks, func(ctx context.Context) error { return s.serve(ctx, address, secure, handler) })
}

// Run blocks until every task has stopped. While ready returns an error, /readyz answers 503 with its text.
func (s *Service) Run(ctx context.Context, ready func() error) error {
	s.Serve(s.ops.Listen, s.ops.TLS, s.opsHandler(ready))
	promauto.With(s.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "trestle_ready", Help: "1 while /readyz answers 200."},
		func() float64 { return Indicator(ready() == nil) })
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range s.tasks {
		group.Go(func() error { return task(ctx) })
	}
	s.Log.Info("started", "version", Version())
	defer s.Log.Info("stopped")
	return group.Wait()
}

func (s *Service) opsHandler(ready func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return mux
}

func (s *Service) serve(ctx context.Context, address string, secure TLS, handler http.Handler) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("%w; stop what uses that address, or configure another", err)
	}
	defer listener.Close()
	if secure.Enabled() {
		config, err := secure.serverConfig(s.Log)
		if err != nil {
			return err
		}
		listener = tls.NewListener(listener, config)
	}
	server := &http.Server{
		Handler:        handler,
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ConnState:      newCrowd(s.maxConnections).track,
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
	if err := server.Shutdown(grace); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

// serverLog takes an http.Server's complaints.
type serverLog struct{ *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	level := slog.LevelWarn
	if strings.Contains(string(line), "TLS handshake error") { // Anybody can cause these, as many as they like.
		level = slog.LevelDebug
	}
	l.Log(context.Background(), level, strings.TrimSpace(string(line)))
	return len(line), nil
}

// Indicator is the value of a gauge that tells whether something holds.
func Indicator(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
