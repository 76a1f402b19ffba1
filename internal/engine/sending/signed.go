package sending

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

const (
	maxSponsored      = 30
	maxSignatureBytes = 2_000
)

// method is a function of the contracts that takes signed orders.
type method int

const (
	bySponsor method = iota
	byItself         // The Sponsor contract is not the submitter that a full burn names.
	byDepositPacked
	byBurnSigned
	byBurnPacked
)

// carrier is what the orders of one transaction share.
type carrier struct {
	method           method
	side             protocol.Side
	lastChain        uint64
	feeTo, submitter common.Address
}

func (o *submitted) carrier() carrier {
	switch side := o.Direction.Source(); {
	case o.Form == Packed:
		return carrier{byBurnPacked, side, o.LastChain, o.FeeTo, o.Submitter}
	case o.compact != nil:
		return carrier{method: byBurnSigned, side: side}
	case o.Submitter != common.Address{}:
		return carrier{method: byItself, side: side}
	case o.Form == Full && side == protocol.Ashgrove && !o.namesOldBatches() && o.ValidBefore < 1<<40:
		return carrier{method: byDepositPacked, side: side, feeTo: o.FeeTo}
	default:
		return carrier{method: bySponsor, side: side}
	}
}

// pack divides orders among transactions. Each has gas for every order to use all of its share, so that none can make the others fail.
func pack(at *reading.View, orders []*submitted) (parts [][]*submitted) {
	filling := map[carrier]int{}
	for _, o := range orders {
		by := o.carrier()
		if i, isBegun := filling[by]; !isBegun || len(parts[i]) >= o.mostInCall(at) {
			filling[by], parts = len(parts), append(parts, nil)
		}
		parts[filling[by]] = append(parts[filling[by]], o)
	}
	return parts
}

// mostInCall is how many orders with its carrier share a transaction.
func (o *submitted) mostInCall(at *reading.View) int {
	switch {
	case o.carrier().method == byItself:
		return 1
	case o.compact != nil:
		return min(MaxBatch, halfBlock(at).Count(o.compactWork(at.Token == at.Custodian), tariff.AroundBurns))
	}
	return min(maxSponsored, halfBlock(at).Count(sponsoredWork(maxSignatureBytes), tariff.Spare.Times(2)))
}

// sponsoredWork is the most that an order which is not compact takes, with so many bytes.
func sponsoredWork(bytes uint64) tariff.Work {
	return tariff.Order.Plus(tariff.AroundOrder, tariff.Byte.Times(bytes))
}

// compactWork is the same for all the orders of one call.
func (a Authorization) compactWork(isOwnToken bool) tariff.Work {
	burn, fee := tariff.IssuersBurn, tariff.IssuersBurnFee
	if isOwnToken {
		burn, fee = tariff.SignedBurn, tariff.BurnFee
	}
	if a.FeeTo == (common.Address{}) {
		return burn
	}
	return burn.Plus(fee)
}

// fittingBlock returns the first of some orders with one carrier, as many as share a transaction. They may have been packed before a fork.
func fittingBlock(at *reading.View, orders []*submitted) []*submitted {
	if len(orders) == 0 {
		return nil
	}
	return orders[:min(len(orders), orders[0].mostInCall(at))]
}

func (a Authorization) checkForBatch(at *reading.View) error {
	if a.ValidBefore <= at.Head.Time {
		return refuseAt(at, "%w", ErrTimeUp)
	}
	if !a.FitsBatch() {
		return reading.Refuse("its signatures have over %d bytes, which is too much for a batch; submit it alone", maxSignatureBytes)
	}
	return nil
}

func (a Authorization) isCompactable() bool { return a.Form != Full && a.suitsPacking() }

// newSubmitted wraps an order. isProved means that the caller has checked IsSignedByKey.
func (c *Client) newSubmitted(a Authorization, isProved bool) *submitted {
	o := &submitted{Authorization: a, found: reading.Claim{Use: reading.Use{State: reading.Unused}}}
	if a.isCompactable() && len(a.Signature) == crypto.SignatureLength && (isProved || a.IsSignedByKey(c.Deployment)) {
		o.compact = slices.Clone(a.Signature[:64])
		o.compact[32] |= (a.Signature[64] - 27) << 7 // EIP-2098 keeps v in the top bit of s.
	}
	return o
}

// checkCarrier makes the checks that no trial run of the order's transaction would, or that spare one.
func (s *submission) checkCarrier(ctx context.Context, at *reading.View, state reading.LedgerState, o *submitted, held reading.Funds) error {
	switch err, spender := cmp.Or(o.checkForm(ctx, at), o.checkSubmitter(s.payer)), o.spender(at, state); {
	case err != nil:
		return err
	case o.carrier().method == byItself:
		return s.client.checkOwnOrder(s.payer, o.Authorization, state)
	case o.compact == nil && o.Form == Packed:
		return reading.Refuse("the key of %s has not signed it, and a contract cannot sign a packed order", o.From)
	case o.compact == nil:
	case o.Bridge != state.Contracts.Endpoint:
		return refuseAt(at, "it is signed for %s, and the Minter is %s", o.Bridge, state.Contracts.Endpoint)
	case spender != common.Address{} && held.Allowed[spender] < o.taken():
		return refuseAt(at, "%s must first approve the mint, %s, for %s", o.From, spender, o.taken())
	}
	return nil
}

// carrying returns the one call that submits some orders by a method. They have one carrier.
func (c *Client) carrying(at *reading.View, state reading.LedgerState, orders []*submitted, by method) step {
	next := step{Call: Call{To: state.Contracts.Endpoint, Value: new(big.Int)}, isSponsored: true, isBatch: by != byItself}
	for _, o := range orders {
		next.Value.Add(next.Value, state.Fee(o.Amount))
	}
	prices := tariff.At(at.Head)
	switch first, gasEach := orders[0], prices.Of(tariff.Order); by {
	case byBurnSigned:
		next.Data = packBurnSigned(state.Limits(), orders)
	case byBurnPacked:
		table, packed := packBurns(orders)
		next.Data = bridge.Minter.PackBurnPacked(first.paidOn(c.Deployment), first.FeeTo, first.Submitter, table, packed, bindings.Link{})
	case byDepositPacked:
		next.Data = bridge.Endpoint.PackDepositPacked(first.FeeTo, reading.BigOf(gasEach), packDeposits(orders), bindings.Link{})
	case byItself:
		next.Data = c.authorizedStep(first.Authorization).Data
	case bySponsor:
		calls := make([]bindings.ISponsorOrder, len(orders))
		for i, o := range orders {
			calls[i] = bindings.ISponsorOrder{Target: next.To, Fee: state.Fee(o.Amount), Gas: uint32(gasEach), Data: c.authorizedStep(o.Authorization).Data}
		}
		next.To, next.Data = at.Sponsor, bridge.Sponsor.PackSubmit(calls)
	}
	if orders[0].compact != nil {
		next.spare = tariff.RunOfNumbers
	} else {
		next.runGas = prices.Of(sponsoredWork(0).Times(uint64(len(orders))).Plus(tariff.Spare.Times(2), tariff.Byte.Times(uint64(len(next.Data)))))
	}
	return next
}

// failingOf returns the orders that fail or may fail, given the output of carrying's call. A call of compact orders only counts those
// that it carried out. So unless it is a suspect, one that fails goes along with the others, and is found once they are paid.
func failingOf(orders []*submitted, output []byte) (failing []*submitted, areCertain bool, _ error) {
	if orders[0].carrier().method == byItself {
		return nil, true, nil
	} else if orders[0].compact != nil {
		burned, err := bridge.Minter.UnpackBurnSigned(output) // burnPacked answers alike.
		switch {
		case err != nil || burned.Int64() == int64(len(orders)):
			return nil, true, err
		case burned.Sign() > 0:
			return slices.DeleteFunc(slices.Clone(orders), func(o *submitted) bool { return !o.isSuspect }), false, nil
		}
		return orders, true, nil
	}
	made, err := bridge.Sponsor.UnpackSubmit(output)
	if err != nil || len(made) != len(orders) {
		return nil, true, errors.New("the Sponsor does not say which orders it made")
	}
	for i, o := range orders {
		if !made[i] {
			failing = append(failing, o)
		}
	}
	return failing, true, nil
}
