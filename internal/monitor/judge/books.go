package judge

import (
	"fmt"
	"math/big"
)

// Slack is what one side has to spare once its own transfers are accounted for:
//
//	Ashgrove   backing - deposits queued + payouts consumed
//	Brindle    deposits consumed - burns and refunds queued - supply
//
// No transfer changes either, and together they are backing - supply - in flight. So the backing can be checked
// at any pair of heights, however far one node lags behind the other.
func (s State) Slack(side Side) *big.Int {
	slack := new(big.Int).Set(s.Reserve)
	if side == Brindle {
		slack.Neg(slack)
	}
	for lane := range s.Outbox {
		slack.Add(slack, s.Cursors[lane].Value).Sub(slack, s.Outbox[lane].Value)
	}
	return slack
}

// Books hold one side's slack to its last known value. Only a gift to the vault may change it.
type Books struct {
	Block uint64   `json:"block"`
	Epoch uint64   `json:"epoch"`
	Slack *big.Int `json:"slack"`
}

// OpenBooks takes a state as right.
func OpenBooks(side Side, state State) Books {
	return Books{state.Block.Number, state.Epoch, state.Slack(side)}
}

// covers is false for a state from before the books were opened, and between a repair and its resume.
func (b *Books) covers(state State) bool {
	return state.Block.Number >= b.Block && state.Epoch == b.Epoch
}

// HasGift reports that the vault holds more than the books say.
func (b *Books) HasGift(side Side, state State) bool {
	return side == Ashgrove && b.covers(state) && state.Slack(side).Cmp(b.Slack) > 0
}

// EnterGift counts a gift in, so that it cannot cover a later loss. The state must be final, or the gift's
// being reorged away would look like one.
func (b *Books) EnterGift(side Side, final State) {
	if b.HasGift(side, final) {
		*b = OpenBooks(side, final)
	}
}

// Check reports each unexplained change once.
func (b *Books) Check(side Side, state State) (finding Finding, found bool) {
	change := new(big.Int).Sub(state.Slack(side), b.Slack)
	if !b.covers(state) || change.Sign() == 0 || b.HasGift(side, state) {
		return Finding{}, false
	}
	what := "The vault's backing fell"
	if side == Brindle {
		what = map[int]string{-1: "The backed supply rose", 1: "The backed supply fell"}[change.Sign()]
	}
	finding = Finding{Kind: Unexplained, Side: side, Block: state.Block, Summary: fmt.Sprintf(
		"%s by %s between block %d and %s, and no transfer accounts for it.", what, Dollars(change.Abs(change)), b.Block, state.Block)}
	*b = OpenBooks(side, state)
	return finding, true
}

// Solvency checks both sides together. It needs no history, so it holds when the books had to be opened late.
type Solvency struct{ reported *big.Int }

// Check reports a shortfall when it appears or deepens. accepted is the total slack at which the admin resumed.
func (s *Solvency) Check(states [2]State, accepted *big.Int) (finding Finding, found bool) {
	if states[Ashgrove].Epoch != states[Brindle].Epoch {
		return Finding{}, false // One node has seen a repair, and the other has not yet.
	}
	total := TotalSlack(states)
	if total.Sign() >= 0 || (accepted != nil && total.Cmp(accepted) >= 0) {
		s.reported = nil
		return Finding{}, false
	}
	if s.reported != nil && total.Cmp(s.reported) >= 0 {
		return Finding{}, false
	}
	s.reported = total
	return Finding{Kind: Shortfall, Side: Ashgrove, Block: states[Ashgrove].Block, Summary: fmt.Sprintf(
		"The backing of %s at ashgrove %s is %s short of the supply of %s at brindle %s and what is in flight.",
		Dollars(states[Ashgrove].Reserve), states[Ashgrove].Block, Dollars(new(big.Int).Neg(total)),
		Dollars(states[Brindle].Reserve), states[Brindle].Block)}, true
}

// TotalSlack is the backing, less the supply and all that is in flight.
func TotalSlack(states [2]State) *big.Int {
	return new(big.Int).Add(states[Ashgrove].Slack(Ashgrove), states[Brindle].Slack(Brindle))
}
