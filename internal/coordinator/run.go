package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery   = 500 * time.Millisecond
	balanceEvery = 10 * time.Second
	// feedWait is short because a reorg or a rotation changes what we want while a request is waiting.
	feedWait = 2 * time.Second
	// feedBackoff spaces out requests to a feed that gave nothing of use, so a liar costs little.
	feedBackoff = 200 * time.Millisecond
)

// Run delivers both directions until ctx ends.
func Run(ctx context.Context, config Config) error {
	deployment, err := service.LoadDeployment(config.Deployment)
	if err != nil {
		return err
	}
	key, err := keys.Open(config.Key)
	if err != nil {
		return err
	}
	feeds, err := feed.NewReader(config.SignersCA)
	if err != nil {
		return err
	}

	svc := service.New("coordinator", config.Ops)
	// Keyed by the direction that the ledger is the source of.
	ledgers := map[protocol.Direction]Ledger{protocol.Deposits: config.Ashgrove, protocol.Payouts: config.Brindle}
	var drivers []*Driver
	for _, direction := range protocol.Directions {
		route := deployment.Route(direction)
		// Each direction has connections of its own, so that one's long replies never hold up the other's.
		source := chain.Dial(route.Source.ChainID, ledgers[direction].URLs...)
		destination := chain.Dial(route.Destination.ChainID, ledgers[direction.Reverse()].URLs...)
		driver := NewDriver(feeds, config.Signers, Options{
			Route: route, Source: source, SwitchSource: source.Rotate, Destination: destination, Key: key,
			Limits:  ledgers[direction.Reverse()],
			Standby: config.Standby, Patience: config.Patience.Duration,
			Log: svc.Log.With("direction", direction), Metrics: svc.Metrics,
		})
		drivers = append(drivers, driver)
		svc.Go(func(ctx context.Context) { source.Watch(ctx, driver.Wake) })
		svc.Go(func(ctx context.Context) { destination.Watch(ctx, driver.Wake) })
		svc.Go(driver.Run)
	}
	svc.Log.Info("coordinating", "address", key.Address(), "standby", config.Standby)
	return svc.Run(ctx, func() error { return errors.Join(drivers[0].Trouble(), drivers[1].Trouble()) })
}

// Driver runs a Courier in real time, following every signer's feed at once.
type Driver struct {
	feeds   feed.Reader
	signers []string
	wake    service.Wake

	mu      sync.Mutex // held while the courier is in use
	courier *Courier

	troubleMu sync.Mutex
	trouble   error
}

// NewDriver returns a driver for the feeds at those base URLs.
func NewDriver(feeds feed.Reader, signers []string, options Options) *Driver {
	wake := service.NewWake()
	if options.Route.Direction == protocol.Deposits { // The Vault has no slot to miss.
		options.LogsArrived = wake.Poke
	}
	return &Driver{feeds: feeds, signers: signers, wake: wake, courier: NewCourier(options), trouble: errors.New("starting")}
}

// Wake says that a ledger has a new head. Without it, the driver polls.
func (d *Driver) Wake() { d.wake.Poke() }

// Trouble is why the last step failed, or nil.
func (d *Driver) Trouble() error {
	d.troubleMu.Lock()
	defer d.troubleMu.Unlock()
	if d.trouble == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", d.courier.options.Route.Direction, d.trouble)
}

// Run delivers until ctx ends.
func (d *Driver) Run(ctx context.Context) {
	log := d.courier.options.Log
	var tasks sync.WaitGroup
	for index := range d.signers {
		tasks.Go(func() { d.follow(ctx, index) })
	}
	tasks.Go(func() { service.Loop(ctx, log, nil, balanceEvery, d.measureBalance) })
	service.Loop(ctx, log, d.wake, retryEvery, d.step)
	tasks.Wait()
}

func (d *Driver) step(ctx context.Context) error {
	d.mu.Lock()
	err := d.courier.Step(ctx, time.Now())
	d.mu.Unlock()

	d.troubleMu.Lock()
	defer d.troubleMu.Unlock()
	d.trouble = err
	return err
}

// follow asks one feed for what we still want from it, over and over. The courier is free while it waits.
func (d *Driver) follow(ctx context.Context, index int) {
	signer, options := d.signers[index], d.courier.options
	again := service.NewWake()
	service.Loop(ctx, options.Log.With("signer", signer), again, feedBackoff, func(ctx context.Context) error {
		after, asked := d.after(index), time.Now()
		page, err := d.feeds.Fetch(ctx, signer, options.Route.Direction, after, feedWait)
		result := "failed"
		if err == nil {
			result, err = d.hear(index, page)
		}
		d.courier.metrics.replies.WithLabelValues(signer, result).Inc()
		if d.after(index) > after || time.Since(asked) >= feedBackoff {
			again.Poke()
		}
		return err
	})
}

func (d *Driver) after(index int) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.courier.After(index)
}

func (d *Driver) hear(index int, page protocol.Page) (result string, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	useful, err := d.courier.Hear(index, page)
	if useful > 0 {
		d.Wake()
	}
	if err != nil {
		return "rejected", err
	}
	return "accepted", nil
}

func (d *Driver) measureBalance(ctx context.Context) error {
	options := d.courier.options
	head, err := options.Destination.Head(ctx)
	if err != nil {
		return nil //nolint:nilerr // The steps report an unreachable ledger.
	}
	wei, err := options.Destination.Balance(ctx, options.Key.Address(), head.Hash)
	if err != nil {
		return fmt.Errorf("read the fee balance: %w", err)
	}
	coins, _ := new(big.Rat).SetFrac(wei, big.NewInt(params.Ether)).Float64()
	d.courier.metrics.feeBalance.Set(coins)
	return nil
}
