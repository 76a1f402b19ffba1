package following

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// TransfersOf describes the transfers of some claims' final payments, in any order. It reads no receipt, except in version 1.
func (c *Follower) TransfersOf(ctx context.Context, both reading.Views, direction protocol.Direction, claims []reading.Claim) ([]transfer.Transfer, error) {
	return c.describe(ctx, both, func(tr *tracer) ([]transfer.Transfer, error) { return tr.byClaims(ctx, direction, claims) })
}

func (tr *tracer) byClaims(ctx context.Context, direction protocol.Direction, claims []reading.Claim) (transfers []transfer.Transfer, _ error) {
	tracked := tracking{tracer: tr, side: direction.Source(), report: func(_ int, t transfer.Transfer) { transfers = append(transfers, t) }}
	var spots []spot
	isRead := map[common.Hash]bool{}
	for _, one := range claims {
		switch paid := one.Payment; {
		case paid == nil || !one.Final || paid.Instant || isRead[paid.Tx]:
		case paid.OtherBridge == common.Address{}:
			spots = append(spots, spot{one.Entry, paid.Block, len(spots)})
			tracked.payments = append(tracked.payments, Tracked{From: one.Owner, To: paid.To, Amount: paid.Amount, Ref: one.PaidRef(), LastChain: paid.LastChain})
		default:
			old, err := tr.byTransaction(ctx, paid.Tx)
			if isRead[paid.Tx] = true; err == nil {
				transfers = append(transfers, old...)
			} else if !errors.Is(err, reading.ErrVersion1) {
				return nil, err
			}
		}
	}
	moved, err := tracked.describe(ctx, spots)
	if err == nil && len(moved) > 0 {
		err = reading.ErrNoLog
	}
	return transfers, err
}
