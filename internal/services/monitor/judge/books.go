package judge

import (
	"fmt"
	"math/big"

	"trestle.example/trestle/protocol"
)

// HasBooks is false if the books could not be read, and until version 1 has handed over.
func (s State) HasBooks() bool { return s.Books != nil && !s.Waiting }

// Surplus is what the token reports beyond what is booked. No transfer changes it, and only a gift to the Escrow may.
func (s State) Surplus() *big.Int { return new(big.Int).Sub(s.Books.Held, s.Books.Booked) }

// Pending is one ledger's part of what is in flight or owed: what it has queued and not consumed, and its debts. It can be negative.
func (s State) Pending() *big.Int {
	pending := new(big.Int).Set(s.Books.Owed)
	for lane := range s.Outbox {
		pending.Add(pending, s.Outbox[lane].Value).Sub(pending, s.Cursors[lane].Value)
	}
	return pending
}

// Baseline is a surplus that a ledger has had. Later states must keep it until the next cure. The zero Baseline has none.
type Baseline struct {
	Block   uint64   `json:"block"`
	Cures   uint64   `json:"cures"`
	Surplus *big.Int `json:"surplus"`
}

// BaselineAt returns the baseline that a state sets.
func BaselineAt(state State) Baseline {
	if !state.HasBooks() || state.Surplus().Sign() <= 0 {
		return Baseline{}
	}
	return Baseline{state.Block.Number, state.Cures, state.Surplus()}
}

// change returns by how much a state's surplus exceeds the expected one, or zero if that is not known.
func (b Baseline) change(state State) *big.Int {
	if !state.HasBooks() {
		return new(big.Int)
	}
	change := state.Surplus()
	if b.Surplus != nil && state.Cures == b.Cures && state.Block.Number >= b.Block {
		change.Sub(change, b.Surplus)
	}
	return change
}

// HasGift reports whether the Escrow holds more than the baseline expects.
func (b Baseline) HasGift(state State) bool {
	return state.Block.Number >= b.Block && b.change(state).Sign() > 0
}

// AddGift raises the baseline by a gift, so that the gift cannot hide a later loss. The state must be final, because a
// reorg that removed the gift would look like a loss.
func (b *Baseline) AddGift(final State) {
	if b.HasGift(final) {
		*b = BaselineAt(final)
	}
}

// Check reports dollars that have left the Escrow, or a supply that has changed, without a transfer.
func (b Baseline) Check(side protocol.Side, state State) (finding Finding, found bool) {
	change := b.change(state)
	if change.Sign() == 0 || (side == protocol.Ashgrove && change.Sign() > 0) {
		return Finding{}, false
	}
	format := [...]string{"At %s the Escrow holds %s, and %s is booked. It has lost %s that no transfer accounts for.",
		"At %s the backed supply is %s, and %s is booked. No transfer accounts for the difference of %s."}[side]
	return state.Finding(side, Unexplained, fmt.Sprintf(format, state.Block, Dollars(state.Books.Held), Dollars(state.Books.Booked), Dollars(change.Abs(change)))), true
}

// Insolvency reports that what the Escrow has booked does not cover its share of the claims: the supply, the entries in
// flight and the debts. Both states must have Books.
//
// The states need no common height. No transfer changes Brindle's part of the claims, and one on Ashgrove changes the
// booked dollars by its share of the claim, rounded in the Escrow's favour. So only a cure can make the answer worse.
func Insolvency(states [2]State) (finding Finding, found bool) {
	vault, minter := states[protocol.Ashgrove], states[protocol.Brindle]
	claims := vault.Pending()
	claims.Add(claims, minter.Pending()).Add(claims, minter.Books.Booked)
	short := new(big.Int).Sub(vault.Books.ShareOf(claims), vault.Books.Booked)
	if short.Sign() <= 0 {
		return Finding{}, false
	}
	finding = vault.Finding(protocol.Ashgrove, Shortfall, fmt.Sprintf(
		"The %s that is booked at ashgrove %s is %s short of what is due for the supply of %s at brindle %s, the entries in flight and the debts.",
		Dollars(vault.Books.Booked), vault.Block, Dollars(short), Dollars(minter.Books.Booked), minter.Block))
	finding.OtherCures = minter.Cures
	return finding, true
}
