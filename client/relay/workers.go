package relay

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/coordinator/onward"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var silent = slog.New(slog.DiscardHandler)

// runRelayer runs the coordinator's relayer for one direction until ctx ends. It fails at once if the payer has no gas to deliver.
// One that follows no signer delivers nothing, but still has an idle destination make blocks.
func runRelayer(ctx context.Context, c *client.Client, payer client.Key, direction protocol.Direction, signers []string, onError func(error)) error {
	feeds, err := feed.NewReader(c.Config().SignersCA)
	if err != nil {
		return err
	}
	source, _ := dial(c, direction.Source())
	defer source.Close()
	destination, limits := dial(c, direction.Destination())
	defer destination.Close()
	if signers != nil {
		if err := checkCoin(ctx, c, direction.Destination(), destination, payer); err != nil {
			return err
		}
	}
	patience := coordinator.DefaultConfig().Patience.Duration
	driver := coordinator.NewDriver(feeds, signers, coordinator.Options{
		Route: c.Route().Leg(direction), LedgerName: c.Route().Ledger, Source: source.Eager(), RotateSource: source.Rotate,
		Destination: sendingTo(c, destination, payer, signers != nil), Overtaken: destination.Overtaken,
		Misled: func() error { return errors.Join(source.Misled(), destination.Misled()) },
		Key:    payer, Limits: limits, Patience: patience, Log: silent,
	})

	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { source.Watch(ctx, driver.Wake) })
	running.Go(func() { destination.Watch(ctx, driver.Wake) })
	running.Go(func() { driver.Run(ctx) })
	for report := whenChanged(onError); service.Sleep(ctx, patience); {
		report(driver.Err())
	}
	return nil
}

// runCarrier runs the coordinator's carrier until ctx ends, for the parcels that have any of the onward burns that wanted returns.
func runCarrier(ctx context.Context, c *client.Client, payer client.Key, wanted func() []transfer.ID, onError func(error)) error {
	home, limits := dial(c, protocol.Ashgrove)
	defer home.Close()
	if err := checkCoin(ctx, c, protocol.Ashgrove, home, payer); err != nil {
		return err
	}
	end := c.Route().Ashgrove
	carrier := onward.NewCarrier(onward.Options{
		Ledger: sendingTo(c, home, payer, true), ChainID: end.ChainID, Routes: []onward.Route{{Home: end, Log: silent}},
		Key: payer, Limits: limits, Patience: coordinator.DefaultConfig().Patience.Duration,
		Wants: func(parcel protocol.Parcel) bool {
			return slices.ContainsFunc(wanted(), func(id transfer.ID) bool {
				return id.Lane == parcel.Lane && parcel.First <= id.Number && id.Number < parcel.First+uint64(len(parcel.Transfers))
			})
		},
	})

	var watching sync.WaitGroup
	defer watching.Wait()
	wake, report := service.NewWake(), whenChanged(onError)
	watching.Go(func() { home.Watch(ctx, wake.Poke) })
	carrier.Run(ctx, silent, wake, func(err error) {
		if ctx.Err() == nil {
			report(errors.Join(err, carrier.Obstacle()))
		}
	})
	return nil
}

func dial(c *client.Client, side protocol.Side) (*ethrpc.Quorum, coordinator.LedgerConfig) {
	defaults := coordinator.DefaultConfig()
	nodes, limits := c.Config().Ashgrove, defaults.Ashgrove
	if side == protocol.Brindle {
		nodes, limits = c.Config().Brindle, defaults.Brindle.LedgerConfig
	}
	limits.MaxFeeGwei = nodes.MaxFeeGwei
	return ethrpc.DialQuorum(c.Route().End(side).ChainID, nodes.URLs...), limits
}

func checkCoin(ctx context.Context, c *client.Client, side protocol.Side, nodes *ethrpc.Quorum, payer client.Key) error {
	if head, err := nodes.Head(ctx); err == nil {
		if gas, err := nodes.Balance(ctx, payer.Address(), head.Hash); err == nil && gas.Sign() == 0 {
			return fmt.Errorf("%w: %s has no coin on %s to pay for the delivery", client.ErrRefused, payer.Address(), c.Route().Ledger(side))
		}
	}
	return nil
}

// sendingTo lets a worker replace the account's other transactions only if it moves transfers, and the caller has allowed that.
func sendingTo(c *client.Client, nodes *ethrpc.Quorum, payer client.Key, movesTransfers bool) ethrpc.Client {
	if movesTransfers && !c.Config().KeepPending {
		return nodes.Eager()
	}
	return &replacingOnlyItsOwn{Guesser: nodes.Eager(), account: payer.Address(), mayBeAllowed: movesTransfers}
}

// whenChanged passes on each error that differs from the last.
func whenChanged(onError func(error)) func(error) {
	reported := ""
	return func(err error) {
		if err != nil && err.Error() != reported {
			reported = err.Error()
			onError(err)
		}
	}
}

// replacingOnlyItsOwn sends a transaction only if its nonce is free, or one that it has sent with before. A relayer outbids
// whatever holds its next nonce, and that may be one of the account's payments.
type replacingOnlyItsOwn struct {
	*ethrpc.Guesser
	account common.Address
	// mayBeAllowed means that --replace-pending would lift the limit.
	mayBeAllowed bool
	own          sync.Map
}

func (r *replacingOnlyItsOwn) Send(ctx context.Context, tx *types.Transaction) error {
	if _, isOwn := r.own.Load(tx.Nonce()); !isOwn {
		switch next, err := r.PendingNonce(ctx, r.account); {
		case err != nil:
			return err
		case next > tx.Nonce() && r.mayBeAllowed:
			return &txmgr.BlockedError{Account: r.account, Nonce: tx.Nonce()}
		case next > tx.Nonce():
			return fmt.Errorf("another transaction is waiting with nonce %d", tx.Nonce())
		}
		r.own.Store(tx.Nonce(), true)
	}
	return r.Guesser.Send(ctx, tx)
}
