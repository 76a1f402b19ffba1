package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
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

// Driver runs a Relayer in real time, following every signer's feed at once.
type Driver struct {
	options Options
	metrics *metrics
	feeds   feed.Reader
	signers []string
	health  *feedHealth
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
	d := &Driver{feeds: feeds, signers: signers, health: newFeedHealth(signers), wake: service.NewWake(), lastErr: errors.New("starting")}
	options.Background = d.background
	d.options, d.relayer = options, NewRelayer(options)
	d.metrics = d.relayer.metrics
	if options.Metrics != nil {
		options.Metrics.GaugeFunc("trestle_coordinator_lag_seconds", "How long the oldest unprocessed block or signature has waited.", d.lag.Seconds)
	}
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

// Err returns the last step's error, joined with ErrBehind if the steps are falling behind, and with the feeds' if too few work.
func (d *Driver) Err() error {
	d.errMu.Lock()
	defer d.errMu.Unlock()
	err := errors.Join(d.lastErr, d.lag.Err(), d.health.err())
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", d.options.Route.Direction, err)
}

// Run delivers until ctx ends.
func (d *Driver) Run(ctx context.Context) {
	log := d.options.Log
	var tasks sync.WaitGroup
	for index := range d.signers {
		tasks.Go(func() { d.follow(ctx, index) })
	}
	tasks.Go(func() { MeasureBalance(ctx, log, d.options.Destination, d.options.Key.Address(), d.metrics.feeBalance) })
	tasks.Go(func() { d.lag.Log(ctx, log) })
	service.Loop(ctx, log, d.wake, stepEvery, d.step)
	tasks.Wait()
	d.reads.Wait()
}

func (d *Driver) step(ctx context.Context) error {
	d.mu.Lock()
	err := d.lag.Step(func() error { return d.relayer.Step(ethrpc.WithBudget(ctx), time.Now()) })
	d.health.setThreshold(d.relayer.signatures.threshold)
	d.mu.Unlock()

	d.errMu.Lock()
	defer d.errMu.Unlock()
	d.lastErr = err
	return err
}

// follow long-polls one signer's feed for the signatures still missing. It holds no lock while it waits.
func (d *Driver) follow(ctx context.Context, index int) {
	signer, options := d.signers[index], d.options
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
		d.metrics.replies(1, signer, result)
		d.health.observe(index, page.State, err)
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

// MeasureBalance reports an account's coin from time to time, until ctx ends.
func MeasureBalance(ctx context.Context, log *slog.Logger, ledger ethrpc.Client, account common.Address, report func(coins float64)) {
	service.Loop(ctx, log, nil, balanceEvery, func(ctx context.Context) error {
		head, err := ledger.Head(ctx)
		if err != nil {
			return nil //nolint:nilerr // The steps report an unreachable ledger.
		}
		wei, err := ledger.Balance(ctx, account, head.Hash)
		if err != nil {
			return fmt.Errorf("read the fee balance: %w", err)
		}
		report(InCoins(wei))
		return nil
	})
}

// InCoins converts wei for a metric.
func InCoins(wei *big.Int) float64 {
	coins, _ := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether)).Float64()
	return coins
}
