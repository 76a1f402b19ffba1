package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	// stepEvery is short because a distant relayer times its batches by the clock. A step with no news makes no request.
	stepEvery    = 100 * time.Millisecond
	balanceEvery = 10 * time.Second
	// feedWait is short because a reorg or a rotation changes what we want while a request is waiting.
	feedWait = 2 * time.Second
	// feedBackoff delays the next request to a feed that answered at once and completed no quorum, so a lying signer costs little.
	feedBackoff = 200 * time.Millisecond
)

// Run delivers both directions until ctx ends.
func Run(ctx context.Context, config Config) error {
	svc, err := service.Open("coordinator", config.Ops, config.Deployment, config.Key)
	if err != nil {
		return err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return err
	}

	ledgers := [2]LedgerConfig{config.Ashgrove, config.Brindle}
	var drivers []*Driver
	for _, direction := range protocol.Directions {
		var driver *Driver
		// Each direction has its own connections, so that a large reply for one never delays the other.
		dial := func(side protocol.Side) *ethrpc.Nodes {
			return svc.Dial(side, func() { driver.Wake() }, ledgers[side].URLs...)
		}
		source, destination := dial(direction.Source()), dial(direction.Destination())
		driver = NewDriver(feeds, config.Signers, Options{
			Route: svc.Deployment.Route(direction), Source: source, RotateSource: source.Rotate, Destination: destination,
			Key: svc.Key, Limits: ledgers[direction.Destination()],
			Standby: config.Standby, Patience: config.Patience.Duration,
			Log: svc.Log.With("direction", direction), Metrics: svc.Metrics,
		})
		drivers = append(drivers, driver)
		svc.Go(driver.Run)
	}
	svc.Log.Info("coordinating", "address", svc.Key.Address(), "standby", config.Standby)
	return svc.Run(ctx, func() error { return errors.Join(drivers[0].Err(), drivers[1].Err()) })
}

// Driver runs a Relayer in real time, following every signer's feed at once.
type Driver struct {
	feeds   feed.Reader
	signers []string
	wake    service.Wake
	lag     service.Lag
	reads   sync.WaitGroup

	mu      sync.Mutex // held while the relayer is in use
	relayer *Relayer

	errMu   sync.Mutex
	lastErr error
}

// NewDriver returns a driver for the feeds at those base URLs.
func NewDriver(feeds feed.Reader, signers []string, options Options) *Driver {
	d := &Driver{feeds: feeds, signers: signers, wake: service.NewWake(), lastErr: errors.New("starting")}
	options.Background = d.background
	d.relayer = NewRelayer(options)
	promauto.With(options.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "trestle_coordinator_lag_seconds", Help: "How long the oldest unprocessed block or signature has waited.",
		ConstLabels: prometheus.Labels{"direction": string(options.Route.Direction)},
	}, d.lag.Seconds)
	return d
}

func (d *Driver) background(read func()) {
	d.reads.Go(func() {
		read()
		d.wake.Poke()
	})
}

// Wake tells the driver that a ledger has a new head. If it is never called, the driver polls.
func (d *Driver) Wake() {
	d.lag.Notify()
	d.wake.Poke()
}

// Err returns the last step's error, joined with ErrBehind if the steps are falling behind.
func (d *Driver) Err() error {
	d.errMu.Lock()
	defer d.errMu.Unlock()
	err := errors.Join(d.lastErr, d.lag.Err())
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", d.relayer.options.Route.Direction, err)
}

// Run delivers until ctx ends.
func (d *Driver) Run(ctx context.Context) {
	log := d.relayer.options.Log
	var tasks sync.WaitGroup
	for index := range d.signers {
		tasks.Go(func() { d.follow(ctx, index) })
	}
	tasks.Go(func() { service.Loop(ctx, log, nil, balanceEvery, d.measureBalance) })
	tasks.Go(func() { d.lag.Log(ctx, log) })
	service.Loop(ctx, log, d.wake, stepEvery, d.step)
	tasks.Wait()
	d.reads.Wait()
}

func (d *Driver) step(ctx context.Context) error {
	d.mu.Lock()
	err := d.lag.Step(func() error { return d.relayer.Step(ctx, time.Now()) })
	d.mu.Unlock()

	d.errMu.Lock()
	defer d.errMu.Unlock()
	d.lastErr = err
	return err
}

// follow long-polls one signer's feed for the signatures still missing. It holds no lock while it waits.
func (d *Driver) follow(ctx context.Context, index int) {
	signer, options := d.signers[index], d.relayer.options
	again := service.NewWake()
	service.Loop(ctx, options.Log.With("signer", signer), again, feedBackoff, func(ctx context.Context) error {
		query, asked := d.query(index), time.Now()
		page, err := d.feeds.Fetch(ctx, signer, options.Route.Direction, query, feedWait)
		quorums, result := 0, "failed"
		if err == nil {
			result = "accepted"
			if quorums, err = d.addSignatures(index, page); err != nil {
				result = "rejected"
			} else if page.State != protocol.Signing {
				result = "out" // It abstains or has halted. The alerts count only accepted replies as a sign of life.
			}
		}
		d.relayer.metrics.replies.WithLabelValues(signer, result).Inc()
		if quorums > 0 {
			d.Wake()
		}
		if quorums > 0 || time.Since(asked) >= feedBackoff {
			again.Poke()
		}
		return err
	})
}

func (d *Driver) query(index int) protocol.FeedQuery {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.relayer.Query(index)
}

func (d *Driver) addSignatures(index int, page protocol.Page) (quorums int, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.relayer.AddSignatures(index, page)
}

func (d *Driver) measureBalance(ctx context.Context) error {
	options := d.relayer.options
	head, err := options.Destination.Head(ctx)
	if err != nil {
		return nil //nolint:nilerr // The steps report an unreachable ledger.
	}
	wei, err := options.Destination.Balance(ctx, options.Key.Address(), head.Hash)
	if err != nil {
		return fmt.Errorf("read the fee balance: %w", err)
	}
	coins, _ := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether)).Float64()
	d.relayer.metrics.feeBalance.Set(coins)
	return nil
}
