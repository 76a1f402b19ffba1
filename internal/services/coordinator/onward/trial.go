package onward

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// A second route that has refused a call is tried again after closedFor, and one that is unknown or too costly after unknownFor.
	closedFor, unknownFor = 5 * time.Second, time.Minute
	// A refund address that the token has refused is tried again after leastRefusedFor, and then ever less often.
	leastRefusedFor, mostRefusedFor = 15 * time.Second, 30 * time.Minute
	// maxShrink halves the largest call down to one parcel, or one transfer.
	maxShrink = 10
	// spareGas is added to an estimate, with a quarter of it, since the call may have to fill storage that the head had filled.
	spareGas = 250_000
)

// trial is a call that has been simulated at the head.
type trial struct {
	call
	input []byte
	fee   *big.Int // the second Vault's, in the native coin
	gas   uint64
	err   error
	// unpayable are the transfers that cannot be given back.
	unpayable *big.Int
}

// simulate may run beside others.
func (c *Carrier) simulate(ctx context.Context, planned call) trial {
	t := trial{call: planned, input: planned.data(), fee: new(big.Int)}
	estimate := func() {
		t.gas, t.err = c.options.Ledger.EstimateGas(ctx, c.message(planned.from, t.input, t.fee), c.head.Hash)
		t.err = bridge.Explain(t.err)
	}
	estimate()
	if revert, _ := errors.AsType[bridge.Revert](t.err); revert.Name == "WrongFee" && len(revert.Values) == 2 {
		t.fee, _ = revert.Values[1].(*big.Int)
		// SECURITY: the second route names the fee, and could keep all that it is sent.
		if !c.mayPay(t.fee, t.size()) {
			t.err = feeError{t.fee, t.size()}
			return t
		}
		estimate()
	}
	if planned.back != nil && ethrpc.IsRevert(t.err) {
		t.unpayable, t.err = c.findUnpayable(ctx, planned)
	}
	return t
}

// mayPay reports whether a Vault's fee for some transfers is within the limit, which leaves out the wei that repairs have added.
func (c *Carrier) mayPay(fee *big.Int, transfers int) bool {
	const largestMark = 1<<24 - 1
	if c.options.MaxVaultFee == nil {
		return true
	}
	each := new(big.Int).Add(c.options.MaxVaultFee, big.NewInt(largestMark))
	return fee.Cmp(each.Mul(each, big.NewInt(int64(transfers)))) <= 0
}

type feeError struct {
	fee       *big.Int
	transfers int
}

func (e feeError) Error() string {
	return fmt.Sprintf("its Vault asks %s wei for %d transfers, which is more than max_vault_fee_gwei allows", e.fee, e.transfers)
}

func (c *Carrier) message(s *shelf, input []byte, value *big.Int) ethereum.CallMsg {
	return ethereum.CallMsg{From: c.sender.Address(), To: &s.Address, Data: input, Value: value}
}

// findUnpayable tries each transfer of a call that has reverted. If each can be paid alone, it returns all but the first.
func (c *Carrier) findUnpayable(ctx context.Context, failed call) (*big.Int, error) {
	bits, unpayable := setBits(failed.back), new(big.Int)
	areRefused, err := ethrpc.Each(ctx, c.options.Ledger, len(bits), func(ctx context.Context, i int) (bool, error) {
		alone := call{failed.from, failed.parcels, new(big.Int).Lsh(common.Big1, uint(bits[i]))}
		_, err := c.options.Ledger.Call(ctx, c.message(failed.from, alone.data(), nil), c.head.Hash)
		if ethrpc.IsRevert(err) {
			return true, nil
		}
		return false, err
	})
	if err != nil {
		return nil, err
	}
	for i, bit := range bits {
		if areRefused[i] {
			unpayable.SetBit(unpayable, bit, 1)
		}
	}
	if unpayable.Sign() == 0 {
		unpayable.SetBit(failed.back, bits[0], 0)
	}
	return unpayable, nil
}

// judge learns from a trial, and reports whether its call can be sent. An error says nothing about the call.
func (c *Carrier) judge(t *trial, maxGas uint64, now time.Time) (passed bool, _ error) {
	s, first := t.from, t.parcels[0]
	_, isCostly := errors.AsType[feeError](t.err)
	switch {
	case t.unpayable != nil:
		first.isStale, s.isLevel = true, false // A rival may have given them back.
		if first.refuse(t.unpayable, now) {
			s.Log.Warn("the token will not pay some refund addresses; they stay owed", "parcel", first.id, "transfers", len(setBits(t.unpayable)))
		}
	case ethrpc.IsOutOfGas(t.err) || (t.err == nil && t.gas > maxGas):
		if s.shrink < maxShrink {
			s.shrink, c.hasMore = s.shrink+1, true
		} else if t.back != nil {
			first.refuse(t.back, now)
		} else {
			s.close(t.chainID(), fmt.Errorf("one parcel needs over %d gas", maxGas), now, unknownFor)
		}
	case isCostly:
		// Each lane has its own fee, so the parcels of the lower lanes may still go.
		top := slices.MaxFunc(t.parcels, func(a, b *parcel) int { return a.Lane - b.Lane })
		for _, p := range t.parcels {
			if p.Lane == top.Lane {
				p.passedOver = setback{transfers: p.waiting, until: now.Add(unknownFor)}
			}
		}
		s.close(t.chainID(), t.err, now, 0)
		c.hasMore = true
	case ethrpc.IsRevert(t.err):
		pause := closedFor
		switch revert, _ := errors.AsType[bridge.Revert](t.err); revert.Name {
		case "NoRoute":
			pause = unknownFor
		case "NothingWaiting":
			s.doubt()
			s.isLevel = false
		}
		s.close(t.chainID(), t.err, now, pause)
	case t.err != nil:
		return false, fmt.Errorf("simulate a call of the Forwarder %s: %w", s.Address, t.err)
	default:
		t.gas = min(t.gas+t.gas/4+spareGas, maxGas)
		return true, nil
	}
	return false, nil
}

// refuse sets some transfers back, and reports whether they are the parcel's first.
func (p *parcel) refuse(transfers *big.Int, now time.Time) (isFirst bool) {
	r := &p.refused
	if now.Before(r.until) {
		r.transfers = new(big.Int).Or(r.transfers, transfers)
		return false
	}
	isFirst, r.pause = r.pause == 0, min(max(2*r.pause, leastRefusedFor), mostRefusedFor)
	r.transfers, r.until = transfers, now.Add(r.pause)
	return isFirst
}

// close leaves a ledger's parcels to wait, until its route takes them or their hour is over.
func (s *shelf) close(chainID uint64, cause error, now time.Time, pause time.Duration) {
	maps.DeleteFunc(s.closed, func(_ uint64, o obstacle) bool { return o.isOver(now) })
	if _, isKnown := s.closed[chainID]; !isKnown {
		s.Log.Warn("onward transfers wait for their second route, and go back if that takes an hour", "chain_id", chainID, "reason", cause)
	}
	s.closed[chainID] = obstacle{cause.Error(), now.Add(pause)}
}

// isOver reports that the route has had time to refuse again, and has not.
func (o obstacle) isOver(now time.Time) bool { return now.Sub(o.until) > 2*unknownFor }
