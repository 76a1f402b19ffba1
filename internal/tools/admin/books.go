package admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"trestle.example/trestle/protocol"
)

var errNotPaused = errors.New("it is not paused: run `trestle admin pause` first")

// Refill books the dollars that the Escrow needs, once it holds them. It does that once in each pause even if the books are right,
// because only a cure tells a monitor that a past incident has been dealt with.
//
// SECURITY: after a refill, no repair sets a repeated payout off against its recipient's debts. So unless forced, it waits until the debts are right.
func Refill(bridge Bridge, force bool) Task {
	return func(ctx context.Context) (proposal Proposal, _ error) {
		snapshot, err := bridge.audit(ctx)
		if err != nil {
			return Proposal{}, err
		}
		found := snapshot.Reconciliation
		err = proposal.add(bridge.readAudited(ctx, snapshot, protocol.Ashgrove), func(r *viewBatch) ([]Call, error) {
			switch {
			case !r.status.Paused:
				return nil, errNotPaused
			case found.Waiting:
				return nil, errors.New("the books mean nothing until version 1 has handed over on both ledgers")
			case len(found.WrongDebts) > 0 && !force:
				return nil, fmt.Errorf("the debt to %s is wrong: run `trestle admin repair`, which corrects it and refills", found.WrongDebts[0].Creditor)
			case found.Shortfall > 0:
				return nil, r.contract.shortBy(found.Shortfall)
			case found.Unbooked == 0 && r.isCorrectedInThisPause():
				return nil, nil
			}
			return []Call{r.immediate(r.contract.Custodian, escrow.PackRefill(units(found.ToBook)), "book a balance of %s, in place of %s", found.ToBook, snapshot.Booked)}, nil
		})
		return proposal, err
	}
}

// Rebook books the backed token's present supply. Like Refill, it does that once in each pause even if the books are right.
func Rebook(bridge Bridge) Task {
	return onEach(bridge[protocol.Brindle:], func(r *viewBatch) ([]Call, error) {
		if !r.status.Paused {
			return nil, errNotPaused
		}
		_, books, err := r.branch.StatusAndBooks(r.ctx, r.head.Hash)
		if err != nil || books.Held.Cmp(books.Booked) == 0 && r.isCorrectedInThisPause() {
			return nil, err
		}
		return []Call{r.timelocked(r.contract.Custodian, mint.PackRebook(books.Held), "book a supply of %s, in place of %s", dollars(books.Held), dollars(books.Booked))}, nil
	})
}

func (r *viewBatch) isCorrectedInThisPause() bool {
	return r.status.CorrectedAt >= r.status.LastPause.PausedAt
}

func (c *Contract) shortBy(shortfall protocol.Amount) error {
	return fmt.Errorf("first send %s of the token %s to the Escrow, %s", shortfall, c.Token, c.Custodian)
}

func units(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }

// dollars is for showing a sum that a token reports, which may be of any size.
func dollars(sum *big.Int) string {
	if !sum.IsUint64() {
		return sum.String() + " millionths"
	}
	return protocol.Amount(sum.Uint64()).String()
}
