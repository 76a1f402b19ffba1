package reading

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

const (
	// keptSignedBlocks is how many blocks' signed burns stay in memory, for all the batches that are looked for in them.
	keptSignedBlocks = 24
	// AwaitedBlocks is how long a batch is taken to be on its way.
	AwaitedBlocks = 6
	// maxSignedBlocks is how many blocks after its sending a batch is looked for. They all stay in memory, so a search that is
	// interrupted keeps its progress. A later payment is found from its window's last use.
	maxSignedBlocks = 16
)

// LookUpSince is LookUpBehind for references that were sent together after some block.
//
// A look-up goes back from a window's last use, so for a busy sender it reads every block since the payment, and the later it
// is asked the more it costs. This goes forward from the sending instead, and reads a block once for all its callers.
func (v *View) LookUpSince(ctx context.Context, asked []Claim, since uint64) ([]Claim, error) {
	found := slices.Clone(asked)
	var sought []*Claim
	for i := range found {
		if series, _, isNumbered := protocol.SplitRef(found[i].Hash); isNumbered && series == protocol.Window && v.Side == protocol.Brindle && since > 0 {
			sought = append(sought, &found[i])
		}
	}
	if len(sought) > 0 && since+keptSignedBlocks < v.Head.Number { // Old blocks are not read for what is unpaid.
		if err := v.ReadStates(ctx, v.Head.Hash, found); err != nil {
			return nil, err
		}
		sought = slices.DeleteFunc(sought, func(one *Claim) bool { return one.State != Paid && one.State != Expired })
	}
	for number := since + 1; len(sought) > 0 && number <= min(v.Head.Number, since+maxSignedBlocks); number++ {
		block, err := v.signedBurnsIn(ctx, number)
		if err != nil {
			return nil, err
		}
		sought = slices.DeleteFunc(sought, block.pays)
	}
	left := slices.DeleteFunc(slices.Clone(found), func(one Claim) bool { return one.Payment != nil })
	left, err := v.LookUpBehind(ctx, left)
	for i := 0; err == nil && i < len(found); i++ {
		if found[i].Payment == nil {
			found[i], left = left[0], left[1:]
		}
	}
	return found, err
}

// pays marks a claim as paid, and returns true, if the page has its payment.
func (l logged) pays(one *Claim) bool {
	paid := l.payments[one.OwnRef]
	if paid.payment != nil {
		one.State, one.Payment, one.Entry = Paid, paid.payment, paid.entry
	}
	return paid.payment != nil
}

func (v *View) signedBurnsIn(ctx context.Context, number uint64) (logged, error) {
	hash := v.Head.Parent
	if number+1 != v.Head.Number {
		header, err := v.Header(ctx, number)
		if err != nil {
			return logged{}, err
		}
		hash = header.Hash
	}
	return v.signedBurns.of(hash, keptSignedBlocks).Get(ctx, struct{}{}, func() (logged, error) {
		return v.readPage(ctx, page{fromSignedBurns, common.Address{}, number, number})
	})
}
