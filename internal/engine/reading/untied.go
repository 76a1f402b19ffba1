package reading

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Release 0.4.0 paid any text on any route, and those stay paid. So a text that begins with no route's name is also looked for on
// the others. Deposits' references are all on the home ledger. A burn's are on another destination, on which no payment may depend.

// untiedPatience is how long another route's destination has to answer.
const untiedPatience = 2 * time.Second

// Accounts has, by the name of a route, the account from which a sender pays there.
type Accounts map[string]common.Address

// AddUntied puts, in the place of each of one sender's texts that is not paid at a view of its source, what release 0.4.0 paid under it on
// another route. What the sender's other accounts have paid there counts too.
func (c *Reader) AddUntied(ctx context.Context, source *View, claims []Claim, accounts Accounts) error {
	places := map[common.Hash][]int{}
	var texts []Claim
	for i, one := range claims {
		if one.IsText() && !transfer.IsTied(c.Network, one.Text) && one.State != Paid && one.State != "" {
			texts, places[one.Hash] = append(texts, Claim{OwnRef: one.OwnRef, Use: Use{Reference: one.Reference}}), append(places[one.Hash], i)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	found, err := AskOtherRoutes(ctx, c, source, func(ctx context.Context, v *View) ([]Claim, error) { return v.paidByAny(ctx, texts, accounts) })
	for _, route := range c.Network.Names() {
		for _, paid := range found[route] {
			for _, i := range places[paid.Hash] {
				claims[i] = paid
			}
		}
	}
	return err
}

// AskOtherRoutes returns, by name, what each other route says on its source for the direction that leaves a view's ledger.
// It passes over a destination that is unlisted or silent.
func AskOtherRoutes[T any](ctx context.Context, c *Reader, source *View, ask func(context.Context, *View) (T, error)) (map[string]T, error) {
	others := slices.DeleteFunc(c.Network.Names(), func(name string) bool { return name == c.Route.Name })
	found, err := ethrpc.Each(ctx, source.RPC, len(others), func(ctx context.Context, i int) (answer T, err error) {
		if source.Side == protocol.Ashgrove {
			if answer, err = ask(ctx, source.Of(c.Home(others[i]))); err != nil && !HasReason(err, ethrpc.Moved) {
				err = fmt.Errorf("%w whether the route %s has paid the reference: %s", ErrCannotTell, others[i], err.Error())
			}
			return answer, err
		}
		ctx, cancel := context.WithTimeout(ctx, untiedPatience)
		defer cancel()
		if other, err := c.On(others[i]); err == nil {
			if v, err := other.Ledgers[protocol.Brindle].LookCurrent(ctx); err == nil {
				answer, _ = ask(ctx, v)
			}
		}
		return answer, nil
	})
	answers := map[string]T{}
	for i, answer := range found {
		answers[others[i]] = answer
	}
	return answers, err
}

// paidByAny is paidAmong for the texts' owner, and for its account on the view's route.
func (v *View) paidByAny(ctx context.Context, texts []Claim, accounts Accounts) ([]Claim, error) {
	paid, err := v.paidAmong(ctx, texts)
	account, hasOwn := accounts[v.Route]
	if err != nil || !hasOwn {
		return paid, err
	}
	theirs := slices.Clone(texts)
	for i := range theirs {
		theirs[i].Owner = account
	}
	theirs, err = v.paidAmong(ctx, theirs)
	return append(paid, theirs...), err
}

// paidAmong returns those of one owner's texts that are paid, with their Route. Unless one is used, it asks only the route's permanent
// contract, so a route that has moved since the file was written is no obstacle.
func (v *View) paidAmong(ctx context.Context, texts []Claim) (paid []Claim, _ error) {
	record := v.References
	if record == (common.Address{}) { // The file is of release 0.2.0.
		words, err := v.Words(ctx, bridge.Word(v.Bridge.Bridge, bridge.Endpoint.PackReferences()))
		if err != nil {
			return nil, err
		}
		record = common.BytesToAddress(words[0][:])
	}
	var inquiries []Inquiry
	for group := range slices.Chunk(texts, refsPerCall) {
		question := aboutRefs(record, group[0].Owner, refsOf(group))
		inquiries = append(inquiries, Inquiry{[]bridge.Question{question}, func(answers [][]byte) error {
			uses, _ := bridge.References.UnpackLookUp(answers[0]) // There are none before the route is deployed.
			for i, use := range uses[:min(len(uses), len(group))] {
				if use.State != 0 {
					paid = append(paid, group[i])
				}
			}
			return nil
		}})
	}
	if err := v.inquire(ctx, v.Head.Hash, inquiries...); err != nil || len(paid) == 0 {
		return nil, err
	}
	paid, err := v.LookUp(ctx, paid)
	if err != nil {
		return nil, err
	}
	paid = slices.DeleteFunc(paid, func(one Claim) bool { return one.State != Paid })
	for i := range paid {
		paid[i].Payment = new(*paid[i].Payment)
		paid[i].Payment.Route = v.Route
	}
	return paid, v.MarkFinal(ctx, paid)
}

func refsOf(claims []Claim) (refs [][32]byte) {
	for _, one := range claims {
		refs = append(refs, one.Hash)
	}
	return refs
}
