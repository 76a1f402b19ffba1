package reading

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// refsPerCall keeps one LookUp under 16 million gas, also where it has to ask version 1 about each text.
const refsPerCall = 1_000

// states has the values of IReferences.State. The last is Unrecorded, which is unused unless addOldBatches finds it.
var states = [...]State{Unused, Paid, Cancelled, Expired, Unused}

// OwnRef is a reference of one account.
type OwnRef struct {
	Owner common.Address
	Hash  common.Hash
}

func (r OwnRef) IsText() bool {
	_, _, isNumbered := protocol.SplitRef(r.Hash)
	return !isNumbered
}

// Claim is a reference, and what has been found out about it.
type Claim struct {
	OwnRef
	Use
	Entry      EntryID     // of its payment, if that is a transfer of this bridge
	searchFrom uint64      // the next block in which to look for its payment
	batches    common.Hash // what a call must name to use it
}

// ClaimOf returns a claim of which nothing is known yet.
func ClaimOf(owner common.Address, reference Reference) Claim {
	return Claim{OwnRef: OwnRef{owner, reference.Ref()}, Use: Use{Reference: reference}}
}

// ClaimsOf is ClaimOf for several references.
func ClaimsOf(owner common.Address, references []Reference) []Claim {
	claims := make([]Claim, len(references))
	for i, reference := range references {
		claims[i] = ClaimOf(owner, reference)
	}
	return claims
}

func (c Claim) IsUsed() bool { return c.State != Unused }

// LookUp returns what has become of some references, with the payment of each that is paid. A text whose twin is paid
// counts as paid. It reads no logs for a reference that is not. Any other inquiries share its first request.
func (v *View) LookUp(ctx context.Context, asked []Claim, others ...Inquiry) ([]Claim, error) {
	all := slices.Clone(asked)
	var twinOf []int
	for i, one := range asked {
		if one.Text != "" {
			for _, twin := range v.twinsOf(one.Text) {
				all, twinOf = append(all, ClaimOf(one.Owner, Text(twin))), append(twinOf, i)
			}
		}
	}
	if err := v.ReadStates(ctx, v.Head.Hash, all, others...); err != nil {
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
			clean.State, clean.Payment, clean.Entry = Paid, new(*twin.Payment), twin.Entry
			clean.Payment.Spelling = twin.Text
		}
	}
	return all[:len(asked)], nil
}

// twinsOf returns the other texts under which a text's payment may have been made on the route.
func (l *Ledger) twinsOf(text string) []string {
	twins := append(transfer.ReferenceTwins(text), transfer.EmojiTwins(text)...)
	if twin := l.RouteTwin(text); twin != "" {
		return append(twins, twin)
	}
	return twins
}

// RouteTwin returns a text without the route's name before it, or with it on a further route. It is empty if there is no such other text.
// SECURITY: release 0.4.0 paid plain texts on further routes, and their senders now put the route's name before them.
func (l *Ledger) RouteTwin(text string) string {
	if plain, isTied := transfer.CutRoute(l.Route, text); isTied {
		return plain
	} else if l.IsFurther && text != "" {
		return transfer.TextOn(l.Route, text)
	}
	return ""
}

// ReadStates asks the References contract about some claims, as of a block.
func (v *View) ReadStates(ctx context.Context, at common.Hash, claims []Claim, inquiries ...Inquiry) error {
	state, err := v.State(ctx)
	if err != nil {
		return err
	}
	var groups [][]*Claim // each of one owner
	open := map[common.Address]int{}
	for i := range claims {
		if group, isOpen := open[claims[i].Owner]; !isOpen || len(groups[group]) == refsPerCall {
			open[claims[i].Owner], groups = len(groups), append(groups, nil)
		}
		group := &groups[open[claims[i].Owner]]
		*group = append(*group, &claims[i])
	}
	for _, group := range groups {
		inquiries = append(inquiries, v.aboutClaims(state.Contracts.References, group))
	}
	return v.inquire(ctx, at, inquiries...)
}

// aboutClaims asks for the states of one owner's claims, and after a takeover for the hash of its old batches.
func (v *View) aboutClaims(record common.Address, group []*Claim) Inquiry {
	refs, owner := make([][32]byte, len(group)), group[0].Owner
	for i, one := range group {
		refs[i] = one.Hash
	}
	questions := []bridge.Question{aboutRefs(record, owner, refs)}
	if v.Version1 != (common.Address{}) && slices.ContainsFunc(group, (*Claim).IsText) {
		questions = append(questions, bridge.Word(record, bridge.References.PackOldBatches(owner)))
	}
	return Inquiry{questions, func(answers [][]byte) error {
		uses, _ := bridge.References.UnpackLookUp(answers[0])
		for i, one := range group {
			if len(uses) != len(group) || int(uses[i].State) >= len(states) || answers[len(answers)-1] == nil {
				return fmt.Errorf("%s does not say which references are used; %w", record, bridge.ErrOtherContract)
			}
			if one.State, one.searchFrom = states[uses[i].State], uses[i].SearchFrom; len(answers) > 1 && one.IsText() {
				one.batches = common.Hash(answers[1])
			}
		}
		return nil
	}}
}

// MarkFinal sets Final in what LookUp returned. A cancellation has no amount, so it is held to the deepest lane.
func (v *View) MarkFinal(ctx context.Context, found []Claim) error {
	rule, err := v.Rule(ctx)
	if err != nil {
		return err
	}
	state, _ := v.State(ctx) // rule has read it.
	var ended []*Claim
	for i, one := range found {
		if one.State == Paid {
			found[i].Final = rule.FinalAt(state.Limits().LaneOf(one.Payment.Amount), one.Payment.Block) <= v.Head.Number
		} else if one.IsUsed() {
			ended = append(ended, &found[i])
		}
	}
	if final := rule.FinalBlock(protocol.Lanes-1, v.Head.Number); len(ended) > 0 && final >= v.DeployedAt {
		return v.markEndedBy(ctx, final, state.Contracts.References, ended)
	}
	return nil
}

// markEndedBy sets Final in those of one owner's claims that were already cancelled or expired at the final block. That
// block's state may be pruned. So it reads the oldest state that nodes keep, and rules out what happened between the two.
func (v *View) markEndedBy(ctx context.Context, final uint64, record common.Address, ended []*Claim) error {
	kept, err := v.RPC.HeaderByNumber(ctx, max(final, v.Head.Number-min(v.Head.Number, MaxStepBack)))
	if err != nil {
		return err
	}
	then, owner := make([]Claim, len(ended)), ended[0].Owner
	for i, one := range ended {
		then[i] = *one
	}
	if err := v.ReadStates(ctx, kept.Hash, then); err != nil {
		return err
	}
	since := v.LogsFrom(Filter([]common.Address{record}, cancelledTopic, AddressTopic(owner)), final+1)
	isFresh := map[common.Hash]bool{}
	if _, err := since.ReadUntil(ctx, func([]types.Log) bool { return false }); err != nil {
		return err
	}
	for i := range since.logs {
		event, err := bridge.References.UnpackCancelledEvent(&since.logs[i])
		if err != nil {
			return err
		}
		isFresh[event.Ref] = true
	}
	var window bindings.IMintWindow
	if slices.ContainsFunc(ended, func(one *Claim) bool { return one.State == Expired }) {
		if window, err = v.windowOf(ctx, kept.Hash, owner); err != nil {
			return err
		}
	}
	for i, one := range ended {
		one.Final = then[i].State == one.State && !isFresh[one.Hash] && (one.State != Expired || window.UsedAt.Uint64() <= final)
	}
	return nil
}

// LookUpTexts is LookUp for some claims, in the order of their keys.
func (v *View) LookUpTexts(ctx context.Context, texts map[int]Claim) (asked []Claim, _ error) {
	if len(texts) == 0 {
		return nil, nil
	}
	for _, i := range slices.Sorted(maps.Keys(texts)) {
		asked = append(asked, texts[i])
	}
	return v.LookUp(ctx, asked)
}

// Finding is a claim that has been looked up, or why it could not be.
type Finding struct {
	Claim
	Err      error
	IsForged bool // The order names the payment, which its sender did not sign for.
}

// LookUpApart is LookUpBehind in which a claim that cannot be looked up spoils no other.
func (v *View) LookUpApart(ctx context.Context, asked []Claim) []Finding {
	together, err := v.LookUpBehind(ctx, asked)
	findings := make([]Finding, len(asked))
	if err == nil {
		for i := range together {
			findings[i].Claim = together[i]
		}
		return findings
	}
	findings, _ = ethrpc.Each(ctx, v.RPC, len(asked), func(ctx context.Context, i int) (Finding, error) {
		alone, err := v.LookUpBehind(ctx, asked[i:i+1])
		if err != nil {
			alone = asked[i:]
		}
		return Finding{Claim: alone[0], Err: err}, nil
	})
	return findings
}

// LookUpFinal is LookUpApart that also sets Final.
func (v *View) LookUpFinal(ctx context.Context, asked []Claim) []Finding {
	findings := v.LookUpApart(ctx, asked)
	for i, f := range findings {
		if one := []Claim{f.Claim}; f.Err == nil && f.IsUsed() {
			err := v.MarkFinal(ctx, one)
			findings[i] = Finding{Claim: one[0], Err: err}
		}
	}
	return findings
}

// LookUpPaidFirst is LookUp in two round trips. It asks for a text's seven or more twins only if the text is not paid,
// which spares the nodes most of the work of following payments.
func (v *View) LookUpPaidFirst(ctx context.Context, asked []Claim) ([]Claim, error) {
	bare := make([]Claim, len(asked))
	for i, one := range asked {
		bare[i].OwnRef = one.OwnRef
	}
	found, err := v.LookUp(ctx, bare)
	if err != nil {
		return nil, err
	}
	unpaid := map[int]Claim{}
	for i, one := range asked {
		if found[i].Reference = one.Reference; found[i].State != Paid {
			unpaid[i] = one
		}
	}
	withTwins, err := v.LookUpTexts(ctx, unpaid)
	if err != nil {
		return nil, err
	}
	for n, i := range slices.Sorted(maps.Keys(unpaid)) {
		found[i] = withTwins[n]
	}
	return found, nil
}

// MaxStepBack is how many blocks before its newest a ledger may be read at. Most nodes keep the state of 128.
const MaxStepBack = 64

func aboutRefs(record, owner common.Address, refs [][32]byte) bridge.Question {
	return bridge.Question{To: record, Input: bridge.References.PackLookUp(owner, refs), Size: 64 + 64*len(refs)}
}
