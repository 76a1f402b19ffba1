package reading

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// Each route's contracts keep their own references, so only a client can keep a text from paying on two routes.
// Deposits' references are all on the home ledger, and no destination is asked about them. A burn's are on its own destination.

// elsewherePatience is how long another route's destination has to show its newest block.
const elsewherePatience = 3 * time.Second

// ErrOtherRoute comes with ErrCannotTell, if the ledger of another route does not show whether it has paid a text.
var ErrOtherRoute = errors.New("whether another route has paid the reference")

// AddElsewhere puts, in the place of each of one sender's texts that is not paid at a view of its source, what it has paid on another route.
// A text that another route has only cancelled is free here, which is how a payment is moved.
func (c *Reader) AddElsewhere(ctx context.Context, source *View, claims []Claim) error {
	return c.AddElsewhereAs(ctx, source, claims, nil)
}

// Accounts has, by the name of a route, the account from which a sender pays there.
type Accounts map[string]common.Address

// AddElsewhereAs is AddElsewhere for a sender that has other accounts on other routes. What those have paid counts too.
func (c *Reader) AddElsewhereAs(ctx context.Context, source *View, claims []Claim, accounts Accounts) error {
	var texts []Claim
	var places []int
	for i, one := range claims {
		if one.IsText() && one.State != Paid {
			texts, places = append(texts, Claim{OwnRef: one.OwnRef, Use: Use{Reference: one.Reference}}), append(places, i)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	found, err := AskOtherRoutes(ctx, c, source, func(ctx context.Context, v *View) ([]Claim, error) {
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
	})
	for _, paid := range slices.Concat(found...) {
		claims[places[slices.IndexFunc(texts, func(one Claim) bool { return one.Hash == paid.Hash })]] = paid
	}
	return err
}

// AskOtherRoutes asks each other route's end, on the side of a view of the source, whether it has paid something.
func AskOtherRoutes[T any](ctx context.Context, c *Reader, source *View, ask func(context.Context, *View) (T, error)) ([]T, error) {
	others := c.OtherRoutes(source.Side)
	return ethrpc.Each(ctx, source.RPC, len(others), func(ctx context.Context, i int) (answer T, _ error) {
		v, err := c.lookAt(ctx, others[i], source)
		if err == nil {
			answer, err = ask(ctx, v)
		}
		if err != nil && !HasReason(err, ethrpc.Moved) {
			err = fmt.Errorf("%w %w, since the route %s does not show it: %s", ErrCannotTell, ErrOtherRoute, others[i], err.Error())
		}
		return answer, err
	})
}

// OtherRoutes names the other routes whose references on one side the Reader can see.
func (c *Reader) OtherRoutes(side protocol.Side) []string {
	return slices.DeleteFunc(c.Network.Names(), func(name string) bool {
		return name == c.Route.Name || side == protocol.Brindle && !c.Settings.Routes[name].IsSet()
	})
}

// lookAt returns another route's end on the side of a view.
func (c *Reader) lookAt(ctx context.Context, route string, like *View) (*View, error) {
	if like.Side == protocol.Ashgrove {
		return like.Of(c.Home(route)), nil
	}
	other, err := c.On(route)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, elsewherePatience)
	defer cancel()
	return other.Ledgers[protocol.Brindle].LookCurrent(ctx)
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
