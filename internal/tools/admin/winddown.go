package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
)

// WindDown stops deposits and minting for good. It can be scheduled beside a repair, and is executed only once that is final.
func WindDown(bridge Bridge) Task {
	begin := onEach(bridge[:], func(r *viewBatch) ([]Call, error) {
		if r.status.WindingDown {
			return nil, nil
		} else if !r.status.Paused {
			return nil, errNotPaused
		}
		effect := [...]string{protocol.Ashgrove: "refuse", protocol.Brindle: "refund"}[r.contract.Side]
		return []Call{r.timelocked(r.endpoint(), endpoint.PackWindDown(), "wind down, and %s every deposit FOR GOOD", effect)}, nil
	})
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := begin(ctx)
		if err != nil || len(proposal.Calls) == 0 {
			return proposal, err
		}
		snapshot, err := bridge.audit(ctx)
		if err != nil {
			return Proposal{}, err
		}
		proposal.Notes = []string{fmt.Sprintf("The Escrow holds %s, and the true claims on it are %s.", snapshot.Balance, snapshot.Reconciliation.Claims)}
		proposal.Obstacle = checkRepaired(snapshot)
		return proposal, nil
	}
}

// Claims is the total of all claims in a wind-down, with the statement by which a signer vouches for it.
type Claims struct {
	audit.Claims
	statement Statement
	escrow    *viewBatch
}

// ReadClaims works out the total. Its error matches ErrTooEarly while the wind-down, a pause or a repair is not final.
func ReadClaims(ctx context.Context, bridge Bridge) (Claims, error) {
	claims, err := audit.ReadClaims(ctx, bridge.ForAudit(), bridge.Freshness())
	if errors.Is(err, audit.ErrNotFinal) || errors.Is(err, audit.ErrUnsettled) {
		err = fmt.Errorf("%w: %w", ErrTooEarly, err)
	}
	if err != nil {
		return Claims{}, err
	}
	read := claims.AsOf
	blocks := []premise{
		{bridge[protocol.Ashgrove], ethrpc.Header{Number: read.Ashgrove, Hash: read.AshgroveHash, Time: unix(read.AshgroveTime)}},
		{bridge[protocol.Brindle], ethrpc.Header{Number: read.Brindle, Hash: read.BrindleHash, Time: unix(read.BrindleTime)}},
	}
	at := blocks[protocol.Ashgrove]
	r := at.contract.readAt(ctx, at.contract.Nodes, at.block, nil)
	return Claims{claims, Statement{
		Side: protocol.Ashgrove, signers: r.status.Signers, AsOf: nameBlocks(blocks...), Digest: claims.Digest,
		Summary: describeShare(units(min(claims.Balance, claims.Total)), units(claims.Total)),
	}, r}, r.err
}

func (c Claims) String() string {
	return fmt.Sprintf("The claims total %s: a supply of %s, %s of deposits and %s of payouts under way, and debts of %s.",
		c.Total, c.Supply, c.InFlight.Deposits, c.InFlight.Payouts, c.Owed)
}

// Outcome says what sharing the loss would do.
func (c Claims) Outcome() string {
	return fmt.Sprintf("Sharing the loss would %s, as of %s.", c.statement.Summary, c.statement.AsOf)
}

// Statement returns what a signer signs, if the total that it was asked to endorse is the one that it has worked out.
//
// SECURITY: the Escrow cannot see Brindle. With too low a total, those who leave first would be paid what belongs to the others.
func (c Claims) Statement(total protocol.Amount) (Statement, error) {
	if total != c.Total {
		return Statement{}, fmt.Errorf("the claims total %s, and not %s, as of %s", c.Total, total, c.statement.AsOf)
	}
	return c.statement, nil
}

// ShareLoss has the Escrow pay every claim the same share from now on. After a further loss, it sets a new share.
func ShareLoss(bridge Bridge, total protocol.Amount, endorsements []protocol.Signature) Task {
	return func(ctx context.Context) (proposal Proposal, _ error) {
		snapshot, err := bridge.audit(ctx)
		if err != nil {
			return Proposal{}, err
		}
		if found := snapshot.Reconciliation; snapshot.Ratio.SharedAt != 0 && snapshot.Ratio.Claims.Cmp(units(total)) == 0 && found.Shortfall+found.Unbooked == 0 {
			return Proposal{premises: []premise{{bridge[protocol.Ashgrove], snapshot.Ledgers[protocol.Ashgrove].Head}}}, nil
		}
		claims, err := ReadClaims(ctx, bridge)
		if err != nil {
			return Proposal{}, err
		}
		statement, err := claims.Statement(total)
		if err != nil {
			return Proposal{}, err
		}
		proposal.Notes = []string{claims.String()}
		err = proposal.add(claims.escrow, func(r *viewBatch) ([]Call, error) {
			quorum, err := r.quorum(statement.Digest, endorsements)
			return []Call{r.timelocked(r.contract.Custodian, escrow.PackShareLoss(units(total), quorum), "%s", statement.Summary)}, err
		})
		return proposal, err
	}
}

func describeShare(assets, claims *big.Int) string {
	percent := new(big.Rat).SetFrac(new(big.Int).Mul(assets, big.NewInt(100)), units(protocol.Amount(cmp.Or(claims.Uint64(), 1))))
	return fmt.Sprintf("pay every claim %s%% of its amount, sharing %s among claims of %s", percent.FloatString(4), dollars(assets), dollars(claims))
}
