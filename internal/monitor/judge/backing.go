package judge

import (
	"fmt"
	"math/big"
	"time"

	"trestle.example/trestle/protocol"
)

// Slack is the surplus that one side has after its own transfers are accounted for:
//
//	Ashgrove   backing - deposits queued + payouts consumed
//	Brindle    deposits consumed - burns and refunds queued - supply
//
// No transfer changes either value, and their sum is backing - supply - in flight. So the backing can be checked at any pair
// of heights, however far one node lags behind the other.
func (s State) Slack(side protocol.Side) *big.Int {
	slack := new(big.Int).Set(s.Reserve)
	if side == protocol.Brindle {
		slack.Neg(slack)
	}
	for lane := range s.Outbox {
		slack.Add(slack, s.Cursors[lane].Value).Sub(slack, s.Outbox[lane].Value)
	}
	return slack
}

// HasSlack is false while the Reserve follows the transfers of another deployment, whose own monitor checks it.
func (s State) HasSlack() bool { return !s.Waiting && !s.Superseded }

// NamedSlack is the slack that a resume of the other side names, or nil. Anybody can change the Vault's with a gift.
func (s State) NamedSlack(side protocol.Side) *big.Int {
	if side == protocol.Ashgrove || s.Waiting || s.Retired {
		return nil
	}
	return s.Slack(side)
}

// Baseline is one side's expected slack. Only a donation, which is a direct transfer to the vault, may change it.
type Baseline struct {
	Block uint64   `json:"block"`
	Epoch uint64   `json:"epoch"`
	Slack *big.Int `json:"slack"`
}

// NewBaseline returns a baseline that assumes the given state is correct.
func NewBaseline(side protocol.Side, state State) Baseline {
	return Baseline{state.Block.Number, state.Epoch, state.Slack(side)}
}

// Open returns the baseline that holds from a resume on, and the state whose slack the admin accepted with it, if that can be
// told. It takes the states before and after the resume's block, and the newest final state.
func Open(side protocol.Side, before, after, final State) (baseline Baseline, accepted *State) {
	if before.Epoch != after.Epoch || !before.HasSlack() {
		return NewBaseline(side, after), nil
	}
	// SECURITY: the admin did not accept a loss in the resume's own block, which it cannot have seen.
	baseline, accepted = NewBaseline(side, before), &before
	baseline.Block = after.Block.Number
	if after.Slack(side).Cmp(baseline.Slack) > 0 {
		accepted = &after
	}
	// A donation counts only once it is final, because a reorg that removed it would look like a loss.
	if side == protocol.Ashgrove && final.Block.Number < before.Block.Number && final.Epoch == before.Epoch && final.HasSlack() {
		if slack := final.Slack(side); slack.Cmp(baseline.Slack) < 0 {
			baseline.Slack = slack
		}
	}
	return baseline, accepted
}

// covers is false for a state that is older than the baseline, and between a repair and its resume.
func (b *Baseline) covers(state State) bool {
	return state.Block.Number >= b.Block && state.Epoch == b.Epoch && state.HasSlack()
}

// HasDonation reports whether the vault holds more than the baseline expects.
func (b *Baseline) HasDonation(side protocol.Side, state State) bool {
	return side == protocol.Ashgrove && b.covers(state) && state.Slack(side).Cmp(b.Slack) > 0
}

// AddDonation raises the baseline by a donation, so that the donation cannot hide a later loss. The state must be final,
// because a reorg that removed the donation would look like a loss.
func (b *Baseline) AddDonation(side protocol.Side, final State) {
	if b.HasDonation(side, final) {
		*b = NewBaseline(side, final)
	}
}

// Check reports a change of slack that no transfer explains. It reports each change once.
func (b *Baseline) Check(side protocol.Side, state State) (finding Finding, found bool) {
	change := new(big.Int).Sub(state.Slack(side), b.Slack)
	if !b.covers(state) || change.Sign() == 0 || b.HasDonation(side, state) {
		return Finding{}, false
	}
	what := "The vault's backing fell"
	if side == protocol.Brindle {
		what = map[int]string{-1: "The backed supply rose", 1: "The backed supply fell"}[change.Sign()]
	}
	finding = Finding{Kind: Unexplained, Side: side, Block: state.Block, Summary: fmt.Sprintf(
		"%s by %s between block %d and %s, and no transfer accounts for it.", what, Dollars(change.Abs(change)), b.Block, state.Block)}
	*b = NewBaseline(side, state)
	return finding, true
}

// Solvency checks both sides together. It needs no history, so it works even if a baseline was taken after a loss.
type Solvency struct {
	// Short is by how much the backing fell short at the last check, whether or not the admin had accepted that, or nil.
	Short    *big.Int
	ShortAt  time.Time // the timestamp of Ashgrove's state in Short
	reported *big.Int
	epochs   [2]uint64
	seenAt   [2]time.Time // the first block in which each epoch was seen
}

// Check reports a shortfall when it appears or grows. resumedBy is the time of each side's last resume, and
// accepted is the total slack with which the admin resumed.
func (s *Solvency) Check(states [2]State, resumedBy [2]time.Time, accepted *big.Int) (finding Finding, found bool) {
	if s.Short = nil; !s.comparable(states, resumedBy) || states[protocol.Ashgrove].Superseded || states[protocol.Brindle].Superseded {
		return Finding{}, false
	}
	total := TotalSlack(states)
	if total.Sign() < 0 {
		s.Short, s.ShortAt = new(big.Int).Neg(total), states[protocol.Ashgrove].Block.Time
	}
	if total.Sign() >= 0 || (accepted != nil && total.Cmp(accepted) >= 0) {
		s.reported = nil
		return Finding{}, false
	}
	if s.reported != nil && total.Cmp(s.reported) >= 0 {
		return Finding{}, false
	}
	s.reported = total
	return Finding{Kind: Shortfall, Side: protocol.Ashgrove, Block: states[protocol.Ashgrove].Block, Summary: fmt.Sprintf(
		"The backing of %s at ashgrove %s is %s short of the supply of %s at brindle %s and what is in flight.",
		Dollars(states[protocol.Ashgrove].Reserve), states[protocol.Ashgrove].Block, Dollars(new(big.Int).Neg(total)),
		Dollars(states[protocol.Brindle].Reserve), states[protocol.Brindle].Block)}, true
}

// Resume takes the shortfall that a resume of the Vault names, or nil. A greater one is reported again, since the admin has not seen it.
func (s *Solvency) Resume(named *big.Int) {
	if named != nil && s.reported != nil && s.reported.CmpAbs(named) > 0 {
		s.reported = nil
	}
}

// comparable reports whether the two slacks may be added. A repair moves slack from one side to the other, so a node
// that lags behind the other ledger's last repair shows a shortfall that is not there. Timestamps decide that. The
// epochs cannot, because each counts the calls of repair on its own side, and the two counts may differ for good.
func (s *Solvency) comparable(states [2]State, resumedBy [2]time.Time) bool {
	lagging := false
	for _, side := range protocol.Sides {
		state := states[side]
		if state.Epoch != s.epochs[side] {
			s.epochs[side], s.seenAt[side] = state.Epoch, state.Block.Time
		}
		repairedBy := resumedBy[side] // Only a paused ledger can be repaired.
		if state.Paused {
			repairedBy = s.seenAt[side]
		}
		lagging = lagging || (state.Epoch > 0 && states[side.Other()].Block.Time.Before(repairedBy))
	}
	// While both are paused after a repair, the admin may be between its calls, and there is nothing left to pause.
	midRepair := states[protocol.Ashgrove].Paused && states[protocol.Brindle].Paused && states[protocol.Ashgrove].Epoch != states[protocol.Brindle].Epoch
	return !lagging && !midRepair
}

// TotalSlack returns the backing minus the supply and everything in flight. What lies ahead of a retired vault is not in flight,
// because that will never pay it, and no repair can void it. Handover reports it.
func TotalSlack(states [2]State) *big.Int {
	vault, minter := states[protocol.Ashgrove], states[protocol.Brindle]
	total := new(big.Int).Add(vault.Slack(protocol.Ashgrove), minter.Slack(protocol.Brindle))
	for lane, sent := range minter.Outbox {
		if consumed := vault.Cursors[lane]; vault.Retired && sent.Value.Cmp(consumed.Value) > 0 {
			total.Add(total, sent.Value).Sub(total, consumed.Value)
		}
	}
	return total
}
