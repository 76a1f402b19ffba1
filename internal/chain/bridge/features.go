package bridge

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// Feature is something that the ends of release 0.3.0 and before cannot do. Its text names it to a user.
type Feature string

// The features.
const (
	OrderFees       Feature = "signed orders with a fee in the token"
	FastDeposits    Feature = "fast deposits"
	PayrollRows     Feature = "payroll rows that are paid once across payers"
	OnwardTransfers Feature = "onward transfers"
	Retiring        Feature = "a switch that closes deposits"
)

// AllFeatures lists them.
var AllFeatures = []Feature{OrderFees, FastDeposits, PayrollRows, OnwardTransfers, Retiring}

// ErrMissingFeature matches every MissingFeatureError.
var ErrMissingFeature = errors.New("its admin can add that by moving it to newer contracts")

// MissingFeatureError refuses a feature that the end in service lacks.
type MissingFeatureError struct{ Feature Feature }

func (e MissingFeatureError) Error() string {
	return fmt.Sprintf("this bridge's contracts do not support %s; %v", e.Feature, ErrMissingFeature)
}

func (MissingFeatureError) Unwrap() error { return ErrMissingFeature }

// Features says what one end can do, and how its switches stand. All is zero for an end of release 0.3.0 or before.
// The Minter moves first, so a bridge has a feature once its Vault has.
type Features struct {
	Parts          bindings.Parts
	DepositsClosed bool // at the Vault
	OnwardOpen     bool // at the Minter
}

// Features reads those of the end that a status shows in service, in one round trip.
func (b Bridge) Features(ctx context.Context, status Status, at common.Hash) (f Features, _ error) {
	end := status.Contracts.Endpoint
	err := b.RPC.Parallel(ctx, func(ctx context.Context) (err error) {
		f.Parts, err = PartsOf(ctx, b.RPC, end, at)
		return err
	}, func(ctx context.Context) error {
		switches, err := View(ctx, b.RPC, end, at, Endpoint.PackSwitches(), Endpoint.UnpackSwitches)
		f.DepositsClosed, f.OnwardOpen = switches.DepositsClosed, switches.OnwardOpen
		return unlessOlder(err)
	})
	if err != nil {
		return Features{}, fmt.Errorf("read the bridge's features: %w", err)
	}
	return f, nil
}

// PartsOf reads an end's modules and records. An end of release 0.3.0 or before has none.
func PartsOf(ctx context.Context, ledger ethrpc.Client, end common.Address, at common.Hash) (bindings.Parts, error) {
	parts, err := View(ctx, ledger, end, at, Endpoint.PackParts(), Endpoint.UnpackParts)
	return parts, unlessOlder(err)
}

// unlessOlder drops the error by which an older end shows that it lacks a view.
func unlessOlder(err error) error {
	if ethrpc.IsRevert(err) {
		return nil
	}
	return err
}

// Has reports whether the end has its side of a feature, whatever the switches say.
func (f Features) Has(feature Feature) bool {
	var module common.Address
	switch feature {
	case OrderFees:
		module = f.Parts.Orders
	case FastDeposits, PayrollRows:
		module = f.Parts.Batches // No Minter is deployed with that and without Filling.
	case OnwardTransfers, Retiring:
		module = f.Parts.Onward
	}
	return module != common.Address{}
}

// Need returns a MissingFeatureError unless the end has the feature.
func (f Features) Need(feature Feature) error {
	if f.Has(feature) {
		return nil
	}
	return MissingFeatureError{feature}
}
