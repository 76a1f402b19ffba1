package txmgr

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
)

// limitSecs is how long a limit is remembered. A node's operator may raise it, or another node may take over.
const limitSecs = 60

// ErrTooMuchGas marks a refusal that a transaction with less gas might not get.
var ErrTooMuchGas = errors.New("the transaction is too large")

// Submitter signs transactions and submits them within the node's fee cap. By default geth rejects any transaction
// whose gas times its max fee per gas is over 1 ETH (--rpc.txfeecap), whatever it would really pay. No request reveals
// that limit, so the Submitter learns it from a rejection. It is not safe for concurrent use.
type Submitter struct {
	ledger  ethrpc.Client
	key     keys.Key
	chainID *big.Int

	costLimit *big.Int // in wei; nil while no limit is known
	learnedAt uint64   // a block's timestamp
}

// NewSubmitter returns a Submitter that knows of no limit yet.
func NewSubmitter(ledger ethrpc.Client, chainID uint64, key keys.Key) *Submitter {
	return &Submitter{ledger: ledger, key: key, chainID: new(big.Int).SetUint64(chainID)}
}

// Submit sends tx, with its fees lowered if the node's fee cap requires that. It returns the last version that it
// offered, even with an error, or nil if it offered none. A transaction that the node already has counts as accepted.
func (s *Submitter) Submit(ctx context.Context, head ethrpc.Header, tx types.DynamicFeeTx) (offered *types.Transaction, err error) {
	return s.submit(ctx, head, tx, func() (*big.Int, *big.Int) { return tx.GasTipCap, tx.GasFeeCap })
}

// submit asks for the fees before each attempt, so that they can allow for a limit that it has just learned.
func (s *Submitter) submit(
	ctx context.Context, head ethrpc.Header, tx types.DynamicFeeTx, fees func() (tip, feeCap *big.Int),
) (offered *types.Transaction, err error) {
	if head.Time >= s.learnedAt+limitSecs {
		s.costLimit = nil
	}
	tx.ChainID = s.chainID
	for range maxAttempts {
		tx.GasTipCap, tx.GasFeeCap = fees()
		if limit := s.priceLimit(tx.Gas); limit != nil && limit.Cmp(tx.GasFeeCap) <= 0 {
			if limit.Cmp(head.BaseFee) <= 0 {
				return offered, fmt.Errorf("%w: the node's fee cap of %s wei does not cover %d gas at the base fee of %s wei; raise its --rpc.txfeecap",
					ErrTooMuchGas, s.costLimit, tx.Gas, head.BaseFee)
			}
			tx.GasFeeCap = limit
		}
		tx.GasTipCap = bigMin(tx.GasTipCap, tx.GasFeeCap)
		if offered, err = keys.SignTx(s.key, &tx); err != nil {
			return nil, err
		}
		if err = s.ledger.Send(ctx, offered); ethrpc.IsAlreadyKnown(err) {
			return offered, nil
		}
		if !ethrpc.IsOverFeeCap(err) {
			return offered, err
		}
		// Some nodes do not state their limit, and geth rounds it, so a figure is believed only if it explains the refusal.
		s.costLimit, s.learnedAt = ethrpc.StatedFeeCap(err), head.Time
		if cost := new(big.Int).Sub(offered.Cost(), offered.Value()); s.costLimit == nil || s.costLimit.Cmp(cost) >= 0 {
			s.costLimit = new(big.Int).Rsh(cost, 1)
			// Halving must not skip the lowest price that is sure to do for the next block.
			least := new(big.Int).Add(outbid(head.BaseFee), common.Big1)
			if least.Mul(least, new(big.Int).SetUint64(tx.Gas)).Cmp(cost) < 0 {
				s.costLimit = bigMax(s.costLimit, least)
			}
		}
	}
	return offered, err
}

// priceLimit is the highest max fee per gas that the node takes with that much gas, or nil if no limit is known.
func (s *Submitter) priceLimit(gas uint64) *big.Int {
	if s.costLimit == nil || gas == 0 {
		return nil
	}
	return new(big.Int).Div(s.costLimit, new(big.Int).SetUint64(gas))
}
