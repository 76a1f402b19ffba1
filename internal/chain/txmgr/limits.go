package txmgr

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	// LoneShare divides max_fee_gwei, to give the highest tip that rests on the word of one node of several.
	LoneShare = 16
	// overbidFactor is how many times the going tip a transaction must offer, for its price not to be why it is left out.
	overbidFactor = 16
	// leastKeep is the seconds for which a transaction that is left out is first kept.
	leastKeep = 8
)

// ErrLeftOut is why a transaction waits with a fee that is not raised any more.
var ErrLeftOut = errors.New("blocks with room leave the transaction out at many times the going tip, so its fee is not raised: " +
	"the block producer may be throttling large transactions, or the nodes may suggest far less than it asks")

// mostTip returns the highest tip to offer through a ledger's nodes, as they stood at their last answers.
//
// SECURITY: a node that is alone can invent a going tip, a full block, a base fee or a refusal. Of those only the tip is paid as offered.
func mostTip(ledger ethrpc.Client, maxFee *big.Int) *big.Int {
	if nodes, isQuorum := ledger.(interface{ IsAlone() bool }); isQuorum && nodes.IsAlone() {
		return new(big.Int).Div(maxFee, big.NewInt(LoneShare))
	}
	return maxFee
}

// enoughTip is the most that it is worth to offer while blocks have room, where the nodes suggest some tip. A fee buys a place ahead of
// others, and a block with room has turned nobody away for their place. See journal/bids-in-blocks-with-room.md.
func enoughTip(suggested *big.Int, block ethrpc.Header) *big.Int {
	enough := new(big.Int).Mul(suggested, big.NewInt(overbidFactor))
	return enough.Add(enough, block.BaseFee)
}

// hasRoom reports whether a block shows that it could have taken a transaction with so much gas.
func hasRoom(block ethrpc.Header, gas uint64) bool {
	return !block.IsFull() && block.Gas+gas <= block.MaxGas
}

// isOverbid reports whether a block that left out a transaction shows that a higher tip would not help.
func isOverbid(tx *types.Transaction, suggested *big.Int, block ethrpc.Header) bool {
	return hasRoom(block, tx.Gas()) && tx.GasTipCapIntCmp(enoughTip(suggested, block)) >= 0
}

// worthMatching bounds a tip that the head's transactions have paid. In a block with room, one costly transaction can be the median.
func (s *Sender) worthMatching(paid *big.Int) *big.Int {
	if !hasRoom(s.head, params.TxGas) {
		return paid
	}
	return bigMin(paid, enoughTip(s.suggested, s.head))
}

// StopOverbidding follows a head that left out the pending transaction with that nonce. It reports whether its price was not the
// cause, and then takes later transactions back to the market rate. That one is then kept for as long again as its nonce has been left out.
func (s *Sender) StopOverbidding(nonce uint64) bool {
	is := s.offers[nonce] != nil && isOverbid(s.offers[nonce], s.suggested, s.head)
	if !is {
		return false
	}
	s.premium = par
	if old := s.leftOut; old.tx != s.offers[nonce] {
		if old.tx == nil || old.tx.Nonce() != nonce || old.since > s.head.Time {
			old.since = s.head.Time
		}
		s.leftOut = leftOut{s.offers[nonce], old.since, s.head.Time + max(leastKeep, s.head.Time-old.since)}
	}
	return true
}

// leftOut is an offer that blocks with room have left out at many times the going tip. The times are those of blocks.
type leftOut struct {
	tx               *types.Transaction
	since, keptUntil uint64
}

// keepLeftOut reports whether the transaction that StopOverbidding has found keeps its nonce, and then sends it again. Each replacement must
// offer an eighth more, so a caller that plans anew at every block would otherwise outbid itself without end. But a node that has lost
// the transaction on its way calls it known, and passes on only a replacement. So it gives way ever more rarely, or to a much smaller one.
func (s *Sender) keepLeftOut(ctx context.Context, nonce, gas uint64) bool {
	old := s.offers[nonce]
	if old == nil || old != s.leftOut.tx || s.head.Time >= s.leftOut.keptUntil || gas <= old.Gas()/4*3 || s.IsPricedOut(nonce) || !isOverbid(old, s.suggested, s.head) {
		return false
	}
	err := s.ledger.Send(ctx, old)
	return ethrpc.IsAlreadyKnown(err) || !ethrpc.IsRefusal(err)
}
