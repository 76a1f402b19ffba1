package sending

import (
	"encoding/binary"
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

// maxSignedBurns is how many compact orders fit a transaction. A mint that is not its own token calls the token for each.
func maxSignedBurns(l *reading.Ledger) int {
	if l.Token == l.Custodian {
		return MaxBatch
	}
	return 120
}

// gasPerIssuersBurn is the most that a compact order takes where the mint is not its own token.
const gasPerIssuersBurn = 120_000

// fittingBlock returns the first of some orders, as many as fit half of a block, and at least one.
func fittingBlock(v *reading.View, orders []*submitted) []*submitted {
	gas := uint64(gasAroundSignedBurns)
	for i, o := range orders {
		switch {
		case o.compact == nil:
			gas += gasPerSponsored + gasAroundSponsored + 16*uint64(len(o.Signature)+len(o.TokenSignature))
		case v.Token == v.Custodian:
			gas += gasPerSignedBurn
		default:
			gas += gasPerIssuersBurn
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

// compactForm returns an order as burnSigned takes it, or nil unless it is a burn that a key has signed with a number of its window.
func (c *Client) compactForm(a Authorization, isProved bool) []byte {
	if !a.suitsBurnSigned() || len(a.Signature) != crypto.SignatureLength || !isProved && !a.IsSignedByKey(c.Deployment) {
		return nil
	}
	number, _ := a.windowNumber()
	signature := protocol.Signature(a.Signature)
	packed := protocol.AppendUint40(protocol.AppendPayment(nil, a.To, a.Amount), a.ValidBefore)
	packed = binary.BigEndian.AppendUint32(append(packed, a.From[:]...), uint32(number))
	signature[32] |= (signature[64] - 27) << 7 // EIP-2098 keeps v in the top bit of s.
	return append(packed, signature[:64]...)
}

// checkCompact makes the checks of burnSigned that only a trial run would make for another order.
func (a Authorization) checkCompact(at *reading.View, state reading.LedgerState, held reading.Funds) error {
	switch spender := at.Spender(state); {
	case a.Bridge != state.Contracts.Endpoint:
		return refuseAt(at, "it is signed for %s, and the Minter is %s", a.Bridge, state.Contracts.Endpoint)
	case spender != common.Address{} && held.Allowed[spender] < a.Amount:
		return refuseAt(at, "%s must first approve the mint, %s, for %s", a.From, spender, a.Amount)
	}
	return nil
}

// carrying returns the one call that submits some orders, of which all have a compact form or none has.
func (c *Client) carrying(at *reading.View, state reading.LedgerState, orders []*submitted) step {
	next := step{Call: Call{To: state.Contracts.Endpoint, Value: new(big.Int)}, isSponsored: true, isBatch: true}
	var lanes [protocol.Lanes][]byte
	var calls []bindings.ISponsorOrder
	for _, o := range orders {
		fee, lane := state.Fee(o.Amount), state.Limits().LaneOf(o.Amount)
		if next.Value.Add(next.Value, fee); o.compact != nil {
			lanes[lane] = append(lanes[lane], o.compact...)
		} else {
			calls = append(calls, bindings.ISponsorOrder{Target: next.To, Fee: fee, Gas: gasPerSponsored, Data: c.authorizedStep(o.Authorization).Data})
		}
	}
	if len(calls) == 0 {
		next.Data, next.spareGas = bridge.Minter.PackBurnSigned(lanes), gasPerRun
		return next
	}
	next.To, next.Data = at.Sponsor, bridge.Sponsor.PackSubmit(calls)
	next.runGas = 2*spareGas + uint64(len(calls)*(gasPerSponsored+gasAroundSponsored)+16*len(next.Data))
	return next
}

// failingOf returns the orders that fail or may fail, given the output of carrying's call. burnSigned only counts those
// that it carried out. So unless it is a suspect, one that fails goes along with the others, and is found once they are paid.
func failingOf(orders []*submitted, output []byte) (failing []*submitted, areCertain bool, _ error) {
	if orders[0].compact != nil {
		burned, err := bridge.Minter.UnpackBurnSigned(output)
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
