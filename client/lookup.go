package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// refsPerCall keeps one lookUp under 16 million gas, also where it has to ask version 1 about each text.
const refsPerCall = 1_000

// unrecorded is a text that is unused unless one of its owner's batches of version 1 has it.
const unrecorded State = "unrecorded"

// states has the values of IReferences.State.
var states = [...]State{Unused, Paid, Cancelled, Expired, unrecorded}

// ownRef is a reference of one account.
type ownRef struct {
	owner common.Address
	ref   common.Hash
}

// claim is a reference, and what has been found out about it.
type claim struct {
	ownRef
	Use
	searchFrom uint64      // the next block in which to look for its payment
	batches    common.Hash // what a call must name to use it
}

func claimOf(owner common.Address, reference Reference) claim {
	return claim{ownRef: ownRef{owner, reference.Ref()}, Use: Use{Reference: reference}}
}

func claimsOf(owner common.Address, references []Reference) []claim {
	claims := make([]claim, len(references))
	for i, reference := range references {
		claims[i] = claimOf(owner, reference)
	}
	return claims
}

func (c claim) isUsed() bool { return c.State != Unused }

// lookUp returns what has become of some references, with the payment of each that is paid. A text whose twin is paid
// counts as paid. It reads no logs for a reference that is not.
func (v *view) lookUp(ctx context.Context, asked []claim) ([]claim, error) {
	all := slices.Clone(asked)
	var twinOf []int
	for i, one := range asked {
		if one.Text != "" {
			for _, twin := range transfer.ReferenceTwins(one.Text) {
				all, twinOf = append(all, claimOf(one.owner, Text(twin))), append(twinOf, i)
			}
		}
	}
	err := v.readStates(ctx, v.head.Hash, all)
	if err != nil {
		return nil, err
	}
	if err = v.addOldBatches(ctx, all); err == nil {
		err = v.addPayments(ctx, all)
	}
	if err != nil {
		return nil, fmt.Errorf("look for earlier payments: %w", err)
	}
	for i, twin := range all[len(asked):] {
		if clean := &all[twinOf[i]]; twin.State == Paid && clean.State != Paid {
			clean.State, clean.Payment = Paid, new(*twin.Payment)
			clean.Payment.Spelling = twin.Text
		}
	}
	return all[:len(asked)], nil
}

// readStates asks the References contract about some claims, as of a block.
func (v *view) readStates(ctx context.Context, at common.Hash, claims []claim) error {
	state, err := v.state(ctx)
	if err != nil {
		return err
	}
	var groups [][]*claim // each of one owner
	open := map[common.Address]int{}
	for i := range claims {
		if group, isOpen := open[claims[i].owner]; !isOpen || len(groups[group]) == refsPerCall {
			open[claims[i].owner], groups = len(groups), append(groups, nil)
		}
		group := &groups[open[claims[i].owner]]
		*group = append(*group, &claims[i])
	}
	questions := make([]bridge.Question, len(groups))
	for i, group := range groups {
		refs := make([][32]byte, len(group))
		for j, one := range group {
			refs[j] = one.ref
		}
		questions[i] = bridge.Question{To: state.Contracts.References, Input: references.PackLookUp(group[0].owner, refs), Size: 64 + 64*len(refs)}
	}
	answers, err := bridge.Bundle(ctx, v.RPC, at, questions...)
	if err != nil {
		return err
	}
	for i, group := range groups {
		uses, _ := references.UnpackLookUp(answers[i])
		for j, one := range group {
			if len(uses) != len(group) || int(uses[j].State) >= len(states) {
				return fmt.Errorf("%s does not say which references are used; %w", state.Contracts.References, bridge.ErrOtherContract)
			}
			one.State, one.searchFrom = states[uses[j].State], uses[j].SearchFrom
		}
	}
	return nil
}

// markFinal sets Final in what lookUp returned. A cancellation has no amount, so it is held to the deepest lane.
func (v *view) markFinal(ctx context.Context, found []claim) error {
	state, err := v.state(ctx)
	if err != nil {
		return err
	}
	var ended []claim
	var places []int
	for i, one := range found {
		if one.State == Paid {
			found[i].Final = state.rule.FinalAt(state.Limits().LaneOf(one.Payment.Amount), one.Payment.Block) <= v.head.Number
		} else if one.isUsed() {
			ended, places = append(ended, one), append(places, i)
		}
	}
	number := state.rule.FinalBlock(protocol.Lanes-1, v.head.Number)
	if len(ended) == 0 || number < v.DeployedAt {
		return nil
	}
	final, err := v.RPC.HeaderByNumber(ctx, number)
	if err == nil {
		err = v.readStates(ctx, final.Hash, ended)
	}
	for i, then := range ended {
		found[places[i]].Final = err == nil && then.State == found[places[i]].State
	}
	return err
}
