package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ErrNotFinal means that the claims rest on a block that is not final yet, so that waiting will help.
var ErrNotFinal = errors.New("the claims are not final yet")

// Claims is all that has a claim on the Escrow in a wind-down, at face value.
type Claims struct {
	// Total is the sum of Supply, InFlight and Owed.
	Total    protocol.Amount
	Supply   protocol.Amount
	InFlight InFlight
	Owed     protocol.Amount
	// Balance is what the Escrow has to share among them.
	Balance protocol.Amount
	// Digest is what signers sign to vouch for Total.
	Digest common.Hash
	AsOf   transfer.AsOf
}

// ReadClaims totals the claims for the Escrow's shareLoss. Both ends must be paused and winding down, with nothing to repair, and
// all of that must be final.
func ReadClaims(ctx context.Context, contracts Contracts, fresh Freshness) (Claims, error) {
	s, err := ReadNewest(ctx, contracts, fresh)
	if err == nil {
		err = s.checkClaimsKnown()
	}
	for _, side := range protocol.Sides {
		if err == nil {
			err = s.checkClaimsFinal(ctx, side)
		}
	}
	if err != nil {
		return Claims{}, err
	}
	r, vault, ledger := Judge(s, 0, 0), s.contracts[protocol.Ashgrove], s.Ledgers[protocol.Ashgrove]
	carriedOut, err := bridge.View(ctx, vault.RPC, vault.Inbox, ledger.Head.Hash, bridge.Inbox.PackCarriedOut(), bridge.Inbox.UnpackCarriedOut)
	if err != nil {
		return Claims{}, fmt.Errorf("%s: %w", protocol.Ashgrove, err)
	}
	total := s.Reconciliation.Claims
	return Claims{total, r.Supply, r.InFlight, r.Owed, s.Balance, vault.ClaimsDigest(ledger.Status.Cures, total, carriedOut, r.Owed), r.AsOf}, nil
}

// checkClaimsKnown fails unless the ledgers' present sums are the true claims.
//
// SECURITY: before a repair they count forged debts and refunds, and miss the true transfers whose places a thief took.
func (s *Snapshot) checkClaimsKnown() error {
	for _, ledger := range s.Ledgers {
		if !ledger.Status.WindingDown || ledger.isWaiting() {
			return fmt.Errorf("the %s has not begun to wind down by block %d", ledger.Side.Contract(), ledger.Head.Number)
		}
		if !ledger.Status.Paused {
			return fmt.Errorf("the %s is not paused at block %d: run `trestle admin pause` first", ledger.Side.Contract(), ledger.Head.Number)
		}
	}
	switch r := s.Reconciliation; {
	case !r.InOrder() || r.SupplyIsUnbooked:
		return errors.New("the bridge needs a repair first: `trestle audit` lists the faults")
	case r.HalfRepaired:
		return errors.New("only one end has been repaired: run `trestle admin repair` again to finish")
	case len(r.Doubts) > 0:
		return fmt.Errorf("%s. `trestle admin repair --force` decides such transfers", r.Doubts[0])
	}
	return nil
}

// checkClaimsFinal fails unless a ledger's last final block has the same state as its newest.
//
// SECURITY: the digest covers nothing of Brindle, so a reorg there could change the claims and leave the signatures valid.
func (s *Snapshot) checkClaimsFinal(ctx context.Context, side protocol.Side) error {
	end, now := s.contracts[side], s.Ledgers[side]
	number := max(now.Finality.FinalBlock(protocol.Lanes-1, now.Head.Number), end.DeployedAt)
	final, err := end.RPC.HeaderByNumber(ctx, number)
	if err != nil {
		return fmt.Errorf("%s: %w", side, err)
	}
	status, books, err := end.StatusAndBooks(ctx, final.Hash)
	if err != nil {
		return fmt.Errorf("%s: the nodes must have the state of block %d, the last that is final: %w", side, number, err)
	}
	var open string
	switch {
	case !status.WindingDown:
		open = "the wind-down"
	case status.Cures != now.Status.Cures:
		open = "a repair"
	case !status.Paused || status.Totals(books) != now.Status.Totals(now.Books):
		open = "the pause"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s on %s came after block %d, the last that is final", ErrNotFinal, open, side, number)
}
