package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// refsPerCall keeps one lookUp under 16 million gas, also where it has to ask version 1 about each text.
const refsPerCall = 1_000

// states has the values of IReferences.State. The last is Unrecorded, which is unused unless addOldBatches finds it.
var states = [...]State{Unused, Paid, Cancelled, Expired, Unused}

// ownRef is a reference of one account.
type ownRef struct {
	owner common.Address
	ref   common.Hash
}

func (r ownRef) isText() bool {
	_, _, isNumbered := protocol.SplitRef(r.ref)
	return !isNumbered
}

// claim is a reference, and what has been found out about it.
type claim struct {
	ownRef
	Use
	entry      entryID     // of its payment, if that is a transfer of this bridge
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
// counts as paid. It reads no logs for a reference that is not. Any other inquiries share its first request.
func (v *view) lookUp(ctx context.Context, asked []claim, others ...inquiry) ([]claim, error) {
	all := slices.Clone(asked)
	var twinOf []int
	for i, one := range asked {
		if one.Text != "" {
			for _, twin := range transfer.ReferenceTwins(one.Text) {
				all, twinOf = append(all, claimOf(one.owner, Text(twin))), append(twinOf, i)
			}
		}
	}
	if err := v.readStates(ctx, v.head.Hash, all, others...); err != nil {
		return nil, err
	}
	err := v.addOldBatches(ctx, all)
	if err == nil {
		err = v.addPayments(ctx, all)
	}
	if err != nil {
		return nil, fmt.Errorf("look for earlier payments: %w", err)
	}
	for i, twin := range all[len(asked):] {
		if clean := &all[twinOf[i]]; twin.State == Paid && clean.State != Paid {
			clean.State, clean.Payment, clean.entry = Paid, new(*twin.Payment), twin.entry
			clean.Payment.Spelling = twin.Text
		}
	}
	return all[:len(asked)], nil
}

// readStates asks the References contract about some claims, as of a block.
func (v *view) readStates(ctx context.Context, at common.Hash, claims []claim, inquiries ...inquiry) error {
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
	for _, group := range groups {
		inquiries = append(inquiries, v.aboutClaims(state.Contracts.References, group))
	}
	return v.inquire(ctx, at, inquiries...)
}

// aboutClaims asks for the states of one owner's claims, and after a takeover for the hash of its old batches.
func (v *view) aboutClaims(record common.Address, group []*claim) inquiry {
	refs, owner := make([][32]byte, len(group)), group[0].owner
	for i, one := range group {
		refs[i] = one.ref
	}
	questions := []bridge.Question{{To: record, Input: references.PackLookUp(owner, refs), Size: 64 + 64*len(refs)}}
	if v.Version1 != (common.Address{}) && slices.ContainsFunc(group, (*claim).isText) {
		questions = append(questions, bridge.Word(record, references.PackOldBatches(owner)))
	}
	return inquiry{questions, func(answers [][]byte) error {
		uses, _ := references.UnpackLookUp(answers[0])
		for i, one := range group {
			if len(uses) != len(group) || int(uses[i].State) >= len(states) || answers[len(answers)-1] == nil {
				return fmt.Errorf("%s does not say which references are used; %w", record, bridge.ErrOtherContract)
			}
			if one.State, one.searchFrom = states[uses[i].State], uses[i].SearchFrom; len(answers) > 1 && one.isText() {
				one.batches = common.Hash(answers[1])
			}
		}
		return nil
	}}
}

// markFinal sets Final in what lookUp returned. A cancellation has no amount, so it is held to the deepest lane.
func (v *view) markFinal(ctx context.Context, found []claim) error {
	rule, err := v.rule(ctx)
	if err != nil {
		return err
	}
	state, _ := v.state(ctx) // rule has read it.
	var ended []*claim
	for i, one := range found {
		if one.State == Paid {
			found[i].Final = rule.FinalAt(state.Limits().LaneOf(one.Payment.Amount), one.Payment.Block) <= v.head.Number
		} else if one.isUsed() {
			ended = append(ended, &found[i])
		}
	}
	if final := rule.FinalBlock(protocol.Lanes-1, v.head.Number); len(ended) > 0 && final >= v.DeployedAt {
		return v.markEndedBy(ctx, final, state.Contracts.References, ended)
	}
	return nil
}

// markEndedBy sets Final in those of one owner's claims that were already cancelled or expired at the final block. That
// block's state may be pruned. So it reads the oldest state that nodes keep, and rules out what happened between the two.
func (v *view) markEndedBy(ctx context.Context, final uint64, record common.Address, ended []*claim) error {
	kept, err := v.RPC.HeaderByNumber(ctx, max(final, v.head.Number-min(v.head.Number, maxStepBack)))
	if err != nil {
		return err
	}
	then, owner := make([]claim, len(ended)), ended[0].owner
	for i, one := range ended {
		then[i] = *one
	}
	if err := v.readStates(ctx, kept.Hash, then); err != nil {
		return err
	}
	since := v.logsFrom(filter([]common.Address{record}, cancelledTopic, addressTopic(owner)), final+1)
	isFresh := map[common.Hash]bool{}
	if _, err := since.readUntil(ctx, func([]types.Log) bool { return false }); err != nil {
		return err
	}
	for i := range since.logs {
		event, err := references.UnpackCancelledEvent(&since.logs[i])
		if err != nil {
			return err
		}
		isFresh[event.Ref] = true
	}
	var window bindings.IMintWindow
	if slices.ContainsFunc(ended, func(one *claim) bool { return one.State == Expired }) {
		if window, err = v.windowOf(ctx, kept.Hash, owner); err != nil {
			return err
		}
	}
	for i, one := range ended {
		one.Final = then[i].State == one.State && !isFresh[one.ref] && (one.State != Expired || window.UsedAt.Uint64() <= final)
	}
	return nil
}
