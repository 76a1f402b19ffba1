package signer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const retryEvery = 500 * time.Millisecond

// Run signs until ctx ends.
func Run(ctx context.Context, config Config) error {
	deployment, err := service.LoadDeployment(config.Deployment)
	if err != nil {
		return err
	}
	key, err := keys.Open(config.Key)
	if err != nil {
		return err
	}
	lock, err := lockDataDir(config.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()

	// Both maps are keyed by the direction that the ledger is the source of.
	settings := map[protocol.Direction]Node{protocol.Deposits: config.Ashgrove, protocol.Payouts: config.Brindle}
	nodes := map[protocol.Direction]*chain.Nodes{}
	for direction, node := range settings {
		nodes[direction] = chain.Dial(deployment.Route(direction).Source.ChainID, node.URL)
	}

	svc := service.New("signer", config.Ops)
	boards := map[protocol.Direction]*Board{}
	for _, direction := range protocol.Directions {
		route, source := deployment.Route(direction), nodes[direction]
		attester := NewAttester(route, source, nodes[direction.Reverse()], key,
			FileStore{config.DataDir, route}, settings[direction].MaxHeadAge.Duration)
		boards[direction] = attester.Board()
		drive(svc, attester, source)
	}
	svc.Serve(config.Listen, config.TLS, Handler(boards))
	svc.Log.Info("attesting", "address", key.Address())
	return svc.Run(ctx, func() error { return readiness(boards) })
}

// drive gives an attester its goroutines and its clock.
func drive(svc *service.Service, attester *Attester, source *chain.Nodes) {
	log := svc.Log.With("direction", attester.route.Direction)
	report := newReporter(svc.Metrics, log, attester.route.Direction)
	newHead := service.NewWake()

	svc.Go(func(ctx context.Context) { source.Watch(ctx, newHead.Poke) })
	svc.Go(func(ctx context.Context) { service.Loop(ctx, log, nil, retryEvery, attester.Settle) })
	svc.Go(func(ctx context.Context) {
		service.Loop(ctx, log, newHead, retryEvery, func(ctx context.Context) error {
			err := attester.Step(ctx, time.Now())
			report(attester)
			return err
		})
	})
}

// newReporter returns what updates the metrics after each step, and raises the alarm on a halt.
func newReporter(registry prometheus.Registerer, log *slog.Logger, direction protocol.Direction) func(*Attester) {
	metrics := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"direction": string(direction)}, registry))
	gauge := func(name, help string) prometheus.Gauge {
		return metrics.NewGauge(prometheus.GaugeOpts{Name: "trestle_signer_" + name, Help: help})
	}
	var (
		signing = gauge("signing", "1 while the signer is caught up and attesting.")
		halted  = gauge("halted", "1 once its node has contradicted what it signed, until the next epoch.")
		height  = gauge("height", "The newest source block judged.")
		epoch   = gauge("epoch", "The repair epoch being signed for.")
		entries = gauge("entries_signed", "Entries under the newest signed checkpoint.")
		served  = gauge("checkpoints_served", "Checkpoints signed and not yet settled at the destination.")
		was     protocol.SignerState
	)
	return func(a *Attester) {
		page := a.board.status()
		if page.State == protocol.Halted && was != protocol.Halted {
			log.Error("ALARM: the node contradicts what was signed; see docs/signer.md", "reason", page.Reason)
		}
		was = page.State
		signing.Set(service.Indicator(page.State == protocol.Signing))
		halted.Set(service.Indicator(page.State == protocol.Halted))
		height.Set(float64(page.Height))
		epoch.Set(float64(page.Epoch))
		if a.epoch != nil {
			entries.Set(float64(a.epoch.record.Signed.Total()))
			served.Set(float64(len(a.epoch.signed)))
		}
	}
}

func readiness(boards map[protocol.Direction]*Board) error {
	var reasons []error
	for _, direction := range protocol.Directions {
		if err := boards[direction].Trouble(); err != nil {
			reasons = append(reasons, fmt.Errorf("%s: %w", direction, err))
		}
	}
	return errors.Join(reasons...)
}

// lockDataDir keeps two processes from overwriting each other's records.
func lockDataDir(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	if err := service.SyncDir(filepath.Dir(filepath.Clean(dir))); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	held, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data_dir: %w", err)
	}
	if !held {
		return nil, fmt.Errorf("another signer is using %s; stop it first", dir)
	}
	return lock, nil
}
