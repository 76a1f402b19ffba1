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
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// A transaction of the Sponsor has gas for every order to use all of its share, so that none can make the others fail.
const (
	maxSponsored       = 30
	gasPerSponsored    = 400_000
	gasAroundSponsored = 70_000
	maxSignatureBytes  = 2_000
)

// gasAroundSignedBurns is the most that burnSigned takes apart from its orders, with three lanes that have never been used.
const gasAroundSignedBurns = 500_000

// These are a little over what a compact order takes, and its fee besides. A mint that is not its own token calls the token for each.
const (
	gasPerSignedBurn, gasPerFee         = 20_000, 20_000
	gasPerIssuersBurn, gasPerIssuersFee = 120_000, 60_000
	maxCompactGas                       = 14_400_000 // for all the orders of a call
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

// pack divides orders among transactions.
func (c *Client) pack(orders []*submitted) (parts [][]*submitted) {
	isOwnToken, filling := c.Deployment.Brindle.Token == c.Deployment.Brindle.Custodian, map[carrier]int{}
	for _, o := range orders {
		by, most := o.carrier(), maxSponsored
		if by.method == byItself {
			most = 1
		} else if o.compact != nil {
			most = min(MaxBatch, int(maxCompactGas/o.compactGas(isOwnToken)))
		}
		if i, isBegun := filling[by]; !isBegun || len(parts[i]) >= most {
			filling[by], parts = len(parts), append(parts, nil)
		}
		parts[filling[by]] = append(parts[filling[by]], o)
	}
	return parts
}

// compactGas is the same for all the orders of one call.
func (a Authorization) compactGas(isOwnToken bool) uint64 {
	burn, fee := uint64(gasPerIssuersBurn), uint64(gasPerIssuersFee)
	if isOwnToken {
		burn, fee = gasPerSignedBurn, gasPerFee
	}
	if a.FeeTo == (common.Address{}) {
		return burn
	}
	return burn + fee
}

// fittingBlock returns the first of some orders, as many as fit half of a block, and at least one.
func fittingBlock(v *reading.View, orders []*submitted) []*submitted {
	gas := uint64(gasAroundSignedBurns)
	for i, o := range orders {
		if o.compact == nil {
			gas += gasPerSponsored + gasAroundSponsored + 16*uint64(len(o.Signature)+len(o.TokenSignature))
		} else {
			gas += o.compactGas(v.Token == v.Custodian)
		}
		if i > 0 && v.Head.MaxGas != 0 && gas > v.Head.MaxGas/2 {
			return orders[:i]
		}
	}
	return orders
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
	switch first := orders[0]; by {
	case byBurnSigned:
		next.Data = packBurnSigned(state.Limits(), orders)
	case byBurnPacked:
		table, packed := packBurns(orders)
		next.Data = bridge.Minter.PackBurnPacked(first.paidOn(c.Deployment), first.FeeTo, first.Submitter, table, packed, bindings.Link{})
	case byDepositPacked:
		next.Data = bridge.Endpoint.PackDepositPacked(first.FeeTo, big.NewInt(gasPerSponsored), packDeposits(orders), bindings.Link{})
	case byItself:
		next.Data = c.authorizedStep(first.Authorization).Data
	case bySponsor:
		calls := make([]bindings.ISponsorOrder, len(orders))
		for i, o := range orders {
			calls[i] = bindings.ISponsorOrder{Target: next.To, Fee: state.Fee(o.Amount), Gas: gasPerSponsored, Data: c.authorizedStep(o.Authorization).Data}
		}
		next.To, next.Data = at.Sponsor, bridge.Sponsor.PackSubmit(calls)
	}
	if orders[0].compact != nil {
		next.spareGas = gasPerRun
	} else {
		next.runGas = 2*spareGas + uint64(len(orders)*(gasPerSponsored+gasAroundSponsored)+16*len(next.Data))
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
