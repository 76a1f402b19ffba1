package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Review is what the ledgers show about some orders of one sender.
type Review struct {
	// Verdicts has one for each order. None is FundsShort or CapsFull, which depend on what else is sent.
	Verdicts []Verdict
	// Transfers has, for each order, the transfer that its reference has sent in a final block. It is nil if there is none, and
	// for one of version 1 that cannot be followed.
	Transfers []*transfer.Transfer
	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf
}

// Review judges each of one or more orders by itself, and sends nothing. They must have one direction. It takes about 20 requests
// for 1,000 orders, all at one block, so pass a long list in parts of that size.
func (c *Client) Review(ctx context.Context, from common.Address, orders []Order) (Review, error) {
	if len(orders) == 0 || slices.ContainsFunc(orders, func(o Order) bool { return o.Direction != orders[0].Direction }) {
		return Review{}, refuse("a review takes one or more orders of one direction")
	}
	asked := make([]Reference, len(orders))
	for i, order := range orders {
		asked[i] = ReferenceOf(order)
	}
	if err := validateReferences(orders[0].Direction, asked); err != nil {
		return Review{}, err
	}
	return read(ctx, c, func(both views) (Review, error) {
		if err := both.behind(); err != nil {
			return Review{}, err
		}
		found, err := c.readConditions(ctx, both, nil, orders)
		if err != nil {
			return Review{}, err
		}
		source := both[orders[0].Direction.Source()]
		uses, err := source.lookUpPaidFirst(ctx, claimsOf(from, asked))
		if err == nil {
			err = source.markFinal(ctx, uses)
		}
		if err == nil && source.side == protocol.Ashgrove {
			uses, err = both[protocol.Brindle].withOwnEnds(ctx, uses)
		}
		if err != nil {
			return Review{}, err
		}
		j, verdicts := judgement{conditions: found}, make([]Verdict, len(orders))
		for i, order := range orders {
			if uses[i].isUsed() {
				verdicts[i] = usedVerdict(uses[i].Use)
			} else if obstacle, err := j.checkAlone(order); err != nil {
				verdicts[i] = Verdict{Obstacle: obstacle, Err: reasonOf(err)}
			}
		}
		review := Review{verdicts, make([]*transfer.Transfer, len(orders)), both.asOf()}
		transfers, err := c.describe(ctx, both, func(tr *tracer) ([]transfer.Transfer, error) { return tr.byClaims(ctx, orders[0].Direction, uses) })
		type origin struct {
			ownRef
			tx common.Hash // Version 1 could pay a reference in more than one.
		}
		byOrigin := map[origin]*transfer.Transfer{}
		for i, t := range transfers {
			byOrigin[origin{ownRef{t.Sender, t.Ref}, t.Source.Hash}] = &transfers[i]
		}
		for i, one := range uses {
			if one.Payment != nil {
				review.Transfers[i] = byOrigin[origin{ownRef{from, one.paidRef()}, one.Payment.Tx}]
			}
		}
		return review, err
	})
}

// TextsPaidIn returns the transfers that a sender made under texts in one block of a direction's source, by the texts' hashes.
func (c *Client) TextsPaidIn(ctx context.Context, direction protocol.Direction, from common.Address, block uint64) (map[common.Hash]Payment, error) {
	return read(ctx, c, func(both views) (map[common.Hash]Payment, error) {
		source, p := both[direction.Source()], page{fromOwnQueued, from, block, block}
		found, err := source.pages.get(ctx, p, func() (logged, error) { return source.readPage(ctx, p) })
		paid := map[common.Hash]Payment{}
		for used, one := range found.payments {
			if _, _, isNumbered := protocol.SplitRef(used.ref); !isNumbered && used.owner == from {
				paid[used.ref] = *one.payment
			}
		}
		return paid, err
	})
}

// lookUpPaidFirst is lookUp in two round trips. It asks for a text's seven or more twins only if the text is not paid,
// which spares the nodes most of the work of following payments.
func (v *view) lookUpPaidFirst(ctx context.Context, asked []claim) ([]claim, error) {
	bare := make([]claim, len(asked))
	for i, one := range asked {
		bare[i].ownRef = one.ownRef
	}
	found, err := v.lookUp(ctx, bare)
	if err != nil {
		return nil, err
	}
	unpaid := map[int]claim{}
	for i, one := range asked {
		if found[i].Reference = one.Reference; found[i].State != Paid {
			unpaid[i] = one
		}
	}
	withTwins, err := v.lookUpTexts(ctx, unpaid)
	if err != nil {
		return nil, err
	}
	for n, i := range slices.Sorted(maps.Keys(unpaid)) {
		found[i] = withTwins[n]
	}
	return found, nil
}

func usedVerdict(use Use) Verdict { return Verdict{ReferenceUsed, &UsedError{[]Use{use}}, &use} }

// byClaims describes the transfers of some claims' final payments, in any order. It reads no receipt, except in version 1.
func (tr *tracer) byClaims(ctx context.Context, direction protocol.Direction, claims []claim) (transfers []transfer.Transfer, _ error) {
	following := tracking{tracer: tr, side: direction.Source(), report: func(_ int, t transfer.Transfer) { transfers = append(transfers, t) }}
	var spots []spot
	isRead := map[common.Hash]bool{}
	for _, one := range claims {
		switch paid := one.Payment; {
		case paid == nil || !one.Final || paid.Instant || isRead[paid.Tx]:
		case paid.OtherBridge == common.Address{}:
			spots = append(spots, spot{one.entry, paid.Block, len(spots)})
			following.payments = append(following.payments, Tracked{From: one.owner, To: paid.To, Amount: paid.Amount, Ref: one.paidRef()})
		default:
			old, err := tr.byTransaction(ctx, paid.Tx)
			if isRead[paid.Tx] = true; err == nil {
				transfers = append(transfers, old...)
			} else if !errors.Is(err, ErrVersion1) {
				return nil, err
			}
		}
	}
	moved, err := following.describe(ctx, spots)
	if err == nil && len(moved) > 0 {
		err = errNoLog
	}
	return transfers, err
}

// paidRef is the reference under which a paid claim is on the ledger, which may be a twin's.
func (c claim) paidRef() common.Hash {
	return Reference{cmp.Or(c.Payment.Spelling, c.Text), c.Numbered}.Ref()
}
