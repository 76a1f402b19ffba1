package onward

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
)

const (
	// maxTrials is how many parts of one planned call are simulated, beyond those that it takes to single out one parcel.
	maxTrials = 16
	// spareGas is added to an estimate, with a quarter of it, since the call may have to fill storage that the head had filled.
	spareGas = 250_000
)

// These are the faults of a call that a part of it may not have.
var (
	errTooCostly  = errors.New("its Vault asks more for a transfer than max_vault_fee_gwei allows")
	errPassedOver = errors.New("its Vault does not take a transfer that is below its minimum, or to one of the bridge's contracts")
	errNoCoin     = errors.New("the key has too little coin for the gas and the fees; send it more")
	errTooLarge   = errors.New("the call needs more gas than a transaction may have")
)

// trial is a call that has been simulated at the head.
type trial struct {
	call
	input []byte
	fee   *big.Int // the second Vault's, in the native coin
	gas   uint64
	err   error
	// isSingledOut means that the error is true of each of its parcels alone.
	isSingledOut bool
	// unpayable are the transfers that cannot be given back.
	unpayable *big.Int
}

// rehearsal finds out which parts of one planned call can be sent. It changes nothing, and may run beside others.
//
// No parcel may hold up another. So a call that fails is halved until its parts pass, or the parcels at fault stand alone.
type rehearsal struct {
	*Carrier
	coin   *big.Int // the key's
	maxGas uint64
	terms  *terms // nil until they matter
	trials int
}

func (r *rehearsal) try(ctx context.Context, planned call) []trial {
	r.trials++
	t := trial{call: planned, input: planned.data(), fee: new(big.Int)}
	r.estimate(ctx, &t)
	fee := feeAskedBy(t.err)
	if t.back == nil && (fee != nil || t.err == nil && slices.ContainsFunc(t.parcels, func(p *parcel) bool { return p.wasOffered })) {
		kept, left, err := r.screen(ctx, planned)
		switch {
		case err != nil:
			return []trial{{call: planned, err: err}}
		case len(kept.parcels) == 0:
			return left
		case len(kept.parcels) < len(planned.parcels):
			return append(left, r.try(ctx, kept)...)
		}
	}
	if fee != nil {
		// SECURITY: the second route names the fee, whatever its terms say, and could keep all that it is sent.
		if t.fee, t.err = fee, errTooCostly; r.mayPay(fee, t.size()) {
			r.estimate(ctx, &t)
		}
	}
	if t.err == nil && r.costOf(t).Cmp(r.coin) > 0 {
		t.err = errNoCoin
	}

	switch first, second, canSplit := t.halves(); {
	case t.back != nil && ethrpc.IsRevert(t.err):
		t.unpayable, t.err = r.findUnpayable(ctx, planned)
	case !mayBeOfAPart(t.err):
	case !canSplit:
		t.isSingledOut = true
	default:
		trials := r.try(ctx, first)
		if r.trials < maxTrials {
			return append(trials, r.try(ctx, second)...)
		}
		return append(trials, trial{call: second, err: t.err})
	}
	return []trial{t}
}

// estimate sets a trial's gas, or its error.
func (r *rehearsal) estimate(ctx context.Context, t *trial) {
	message := r.message(t.from, t.input, t.fee)
	gas, err := r.options.Ledger.EstimateGas(ctx, message, r.head.Hash)
	if err == nil && gas > r.maxGas { // Of two estimates the higher is taken, so one node could otherwise stop every call.
		message.Gas = r.maxGas
		if _, err = r.options.Ledger.Call(ctx, message, r.head.Hash); err != nil {
			err = cmp.Or(r.sender.OutOfCoin(), errTooLarge) // A refusal for want of coin lowers maxGas too.
		}
	}
	switch t.gas, t.err = min(min(gas, r.maxGas)/4*5+spareGas, r.maxGas), bridge.Explain(err); {
	case ethrpc.IsOutOfGas(err):
		t.err = errTooLarge
	case ethrpc.IsUnaffordable(err), errors.Is(err, txmgr.ErrTooMuchGas):
		t.err = errNoCoin
	}
}

// screen parts a call by the second Vault's terms. It keeps the parcels that are worth offering, as far as the key's coin goes.
func (r *rehearsal) screen(ctx context.Context, planned call) (kept call, left []trial, err error) {
	if r.terms == nil {
		if r.terms, err = readTerms(ctx, planned.from.Bridge, r.head.Hash, planned.chainID()); err != nil {
			return call{}, nil, err
		}
	}
	leave := func(p *parcel, cause error) {
		i := slices.IndexFunc(left, func(t trial) bool { return errors.Is(t.err, cause) })
		if i < 0 {
			i, left = len(left), append(left, trial{call: call{from: planned.from}, err: cause, isSingledOut: true})
		}
		left[i].parcels = append(left[i].parcels, p)
	}
	kept.from = planned.from
	spent := new(big.Int)
	for _, p := range planned.parcels {
		isWanted := true
		if p.wasOffered {
			if isWanted, err = r.terms.takesAny(ctx, p); err != nil {
				return call{}, nil, err
			}
		}
		switch sum, highest := r.terms.fees(p); {
		case !isWanted:
			leave(p, errPassedOver)
		case r.options.MaxVaultFee != nil && highest.Cmp(r.options.MaxVaultFee) > 0:
			leave(p, errTooCostly)
		case new(big.Int).Add(spent, sum).Cmp(r.coin) > 0:
			leave(p, errNoCoin)
		default:
			kept.parcels, spent = append(kept.parcels, p), spent.Add(spent, sum)
		}
	}
	return kept, left, nil
}

// feeAskedBy returns the fee for want of which a call has reverted, or nil.
func feeAskedBy(err error) (fee *big.Int) {
	if revert, _ := errors.AsType[bridge.Revert](err); revert.Name == "WrongFee" && len(revert.Values) == 2 {
		fee, _ = revert.Values[1].(*big.Int)
	}
	return fee
}

// mayBeOfAPart reports whether a part of a call that has failed could pass. The token's reasons to revert are unknown, so any may.
func mayBeOfAPart(err error) bool {
	if revert, _ := errors.AsType[bridge.Revert](err); ethrpc.IsRevert(err) {
		return !slices.Contains([]string{"NoRoute", "BridgePaused", "WrongPhase", "DepositsClosed", "WindingDown", "NothingWaiting"}, revert.Name)
	}
	return errors.Is(err, errTooLarge) || errors.Is(err, errNoCoin) || errors.Is(err, errTooCostly)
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

// costOf returns the coin that the key needs to send a call.
func (c *Carrier) costOf(t trial) *big.Int { return new(big.Int).Add(t.fee, c.sender.Cost(t.gas)) }

func (c *Carrier) message(s *shelf, input []byte, value *big.Int) ethereum.CallMsg {
	return ethereum.CallMsg{From: c.sender.Address(), To: &s.Forwarder, Data: input, Value: value}
}

// findUnpayable tries each transfer of a call that has reverted. If each can be paid alone, it returns all but the first.
func (r *rehearsal) findUnpayable(ctx context.Context, failed call) (*big.Int, error) {
	bits, unpayable := setBits(failed.back), new(big.Int)
	areRefused, err := ethrpc.Each(ctx, r.options.Ledger, len(bits), func(ctx context.Context, i int) (bool, error) {
		alone := call{failed.from, failed.parcels, new(big.Int).Lsh(common.Big1, uint(bits[i]))}
		_, err := r.options.Ledger.Call(ctx, r.message(failed.from, alone.data(), nil), r.head.Hash)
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
