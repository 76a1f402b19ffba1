package following

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// parcelFate is what has been read of one parcel. The Forwarder's state says which of its transfers still wait, and the logs
// from its delivery on say what became of the others.
type parcelFate struct {
	waiting *big.Int
	logs    *reading.LaterLogs
}

func (r *records) Passage(ctx context.Context, _ protocol.Amount, into *transfer.Onward) error {
	v, parcel := r.Destination, r.result.Parcel
	id, bit := parcel.ID(), int(r.entry.Number()-parcel.First)
	if r.parcels[id] == nil {
		waiting, err := v.Waiting(ctx, v.Head.Hash, id)
		if err != nil {
			return v.Named(err)
		}
		query := reading.Filter([]common.Address{v.Forwarder}, bridge.ForwardedTopic, id)
		query.Topics[0] = append(query.Topics[0], bridge.ReturnedTopic)
		r.parcels[id] = &parcelFate{waiting, v.LogsFrom(query, r.delivery.block)}
	}
	if r.parcels[id].waiting.Bit(bit) == 1 {
		return nil
	}
	var forwarded bridge.Forwarded
	isFound, err := r.parcels[id].logs.ReadUntil(ctx, func(logs []types.Log) bool {
		return slices.ContainsFunc(logs, func(log types.Log) bool {
			tx := r.destinationTx(log.TxHash, log.BlockNumber, r.entry.Lane)
			if event, err := bridge.ParseForwarded(&log); err == nil && event.Transfers.Bit(bit) == 1 {
				into.Forwarded, forwarded = &tx, event
			} else if event, err := bridge.ParseReturned(&log); err == nil && event.Transfers.Bit(bit) == 1 {
				into.Returned = &tx
			}
			return into.Forwarded != nil || into.Returned != nil
		})
	})
	if err == nil && !isFound {
		err = fmt.Errorf("%s has left the Forwarder, but %w", r.id(), reading.ErrNoLog)
	}
	if err == nil && into.Forwarded != nil {
		if into.Deposit = r.tracer.secondLeg(ctx, parcel.ChainID, forwarded, bit); into.Deposit != nil {
			into.Deposit.FirstLeg = r.id()
		}
	}
	return err
}

// secondLeg describes the deposit that a parcel's transfer became. It returns nil if that route cannot be read, and does not try
// it again in the same request, since one route's trouble must not fail or hold up another's answers.
func (tr *tracer) secondLeg(ctx context.Context, chainID uint64, forwarded bridge.Forwarded, bit int) *transfer.Transfer {
	other, isTried := tr.others[chainID]
	if !isTried {
		other = tr.across(ctx, chainID)
	}
	var leg *transfer.Transfer
	if other != nil {
		if leg = other.onwardDeposit(ctx, forwarded, bit); leg == nil {
			other = nil
		}
	}
	if tr.others == nil {
		tr.others = map[uint64]*tracer{}
	}
	tr.others[chainID] = other
	return leg
}

// across returns a tracer of another route that reads Ashgrove at the same block, or nil.
func (tr *tracer) across(ctx context.Context, chainID uint64) *tracer {
	client, last := cmp.Or(tr.lastLedgers, new(lastLedgers)).reach(ctx, tr.client, chainID)
	if last == nil {
		return nil
	}
	return &tracer{client: client, omitsFees: true, views: reading.Views{tr.views[protocol.Ashgrove].Of(client.Ledgers[protocol.Ashgrove]), last}}
}

func (tr *tracer) onwardDeposit(ctx context.Context, forwarded bridge.Forwarded, bit int) *transfer.Transfer {
	home := tr.views[protocol.Ashgrove]
	if tr.forwards[forwarded.Tx] == nil {
		included, err := receiptOf(ctx, home, forwarded.Tx)
		if err != nil {
			return nil
		}
		var logs []types.Log
		for i, event := range included.events {
			if queued, is := event.Value.(bridge.Queued); is && queued.Kind == protocol.OnwardDeposit && (i == 0 || included.events[i-1].Log != event.Log) {
				logs = append(logs, *event.Log)
			}
		}
		runs, _ := home.ParseRuns(logs) // They have been decoded once.
		tr.forwards = map[common.Hash][]bridge.Run{forwarded.Tx: runs}
	}
	// SECURITY: only the Vault that the Forwarder names was paid for it.
	entry, isFound := forwarded.DepositOf(bit, tr.forwards[forwarded.Tx])
	if !isFound || !slices.Contains(home.Ends(), forwarded.Vault) {
		return nil
	}
	leg, err := tr.trace(ctx, protocol.Deposits, entry)
	legs := []transfer.Transfer{leg}
	if err == nil {
		err = errors.Join(vouchFor(tr.views, legs, nil), tr.checkHolds(ctx, legs))
	}
	if leg.AsOf = tr.views.AsOf(); err != nil {
		return nil
	}
	return &leg
}

// traceParcel describes some of a parcel's transfers, which left the Forwarder in a block.
func (tr *tracer) traceParcel(ctx context.Context, id common.Hash, which *big.Int, block uint64) (transfers []transfer.Transfer, _ error) {
	var parcel protocol.Parcel
	home := tr.views[protocol.Ashgrove]
	query := reading.Filter([]common.Address{home.Forwarder}, bridge.HeldTopic, common.Hash{}, common.Hash{}, id)
	err := home.SearchBack(ctx, query, block, func(log *types.Log) (_ bool, err error) {
		parcel, err = bridge.ParseHeld(log)
		return true, err
	})
	for bit := 0; err == nil && bit < which.BitLen(); bit++ {
		if which.Bit(bit) == 0 {
			continue
		}
		t, unread := tr.byID(ctx, transfer.ID{Direction: protocol.Payouts, Lane: parcel.Lane, Number: parcel.First + uint64(bit)})
		if unread == nil && t.Onward != nil && t.Onward.ForwardBy.Unix() == int64(parcel.ForwardBy) {
			transfers = append(transfers, t)
		} else if !errors.Is(unread, reading.ErrUnknown) { // A forged burn is unknown, or has another's number.
			err = unread
		}
	}
	return transfers, err
}
