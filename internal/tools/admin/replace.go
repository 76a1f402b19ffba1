package admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

var replacementType = crypto.Keccak256([]byte("Replacement(uint8 role,address account,uint32 nonce,uint256 validBefore)"))

// Replacement gives a role to another account against the will of its holder.
type Replacement struct {
	Candidate
	// ValidBefore is when the endorsements expire. Every signer must be given the same time.
	ValidBefore time.Time
}

// Propose starts the replacement's timelock. The guardian sends it to replace the admin, and the admin to replace the
// guardian.
func (p Replacement) Propose(contracts []*Contract, endorsements []protocol.Signature) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if p.holds(r) {
			return nil, nil
		}
		proposed := r.roles().Replacements[p.Role]
		next, err := p.executor(r, proposed.Account)
		if err != nil {
			return nil, err
		}
		// SECURITY: new endorsements renew a proposal that stands. If it had to lapse first, a thief's would be accepted in between.
		if proposed.Account == next.Address && r.timelockFor(proposed).pending() {
			if _, err := r.quorum(p.digest(r, next, proposed.Nonce-1), endorsements); err == nil {
				return nil, nil
			}
		}
		statement, err := p.statement(r, next)
		if err != nil {
			return nil, err
		}
		quorum, err := r.quorum(statement.Digest, endorsements)
		data := governance.PackProposeReplacement(uint8(p.Role), next.Address, big.NewInt(p.ValidBefore.Unix()), quorum)
		return []Call{{
			Contract: r.contract, To: r.governance(), Data: data, Summary: "propose to " + statement.Summary,
			by: []roleHolder{r.holder(p.Role.other())}, byPlainAccount: true,
		}}, err
	})
}

// Statements returns what a signer signs for each of the contracts.
func (p Replacement) Statements(ctx context.Context, contracts []*Contract) (statements []Statement, err error) {
	_, err = onEach(contracts, func(r *viewBatch) ([]Call, error) {
		next, err := p.executor(r, r.roles().Replacements[p.Role].Account)
		if err != nil {
			return nil, err
		}
		statement, err := p.statement(r, next)
		statements = append(statements, statement)
		return nil, err
	})(ctx)
	return statements, err
}

func (p Replacement) statement(r *viewBatch, next roleHolder) (Statement, error) {
	if err := errors.Join(r.checkValidBefore(unix(p.ValidBefore), r.head.Time), p.check(r)); err != nil {
		return Statement{}, err
	}
	// SECURITY: the endorsement names only an address, at which a reorg could let the executor's creator put other code.
	deep, err := r.branch.RPC.HeaderByNumber(r.ctx, r.deepest())
	if err == nil {
		err = r.verifyExecutor(next.Address, p.Owner, deep)
	}
	if errors.Is(err, deploy.ErrNotOurs) {
		err = fmt.Errorf("%w: the creation of the executor %s is not final", ErrTooEarly, next.Address)
	}
	return Statement{
		Side: r.contract.Side, signers: r.status.Signers, AsOf: r.premise().String(),
		Summary: fmt.Sprintf("make %s the %s, in place of %s", next, p.Role, r.holder(p.Role)),
		Digest:  p.digest(r, next, r.roles().Replacements[p.Role].Nonce),
	}, err
}

func (p Replacement) digest(r *viewBatch, next roleHolder, nonce uint32) common.Hash {
	word := func(value uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(value)).Bytes() }
	account := common.BytesToHash(next.Address[:])
	message := crypto.Keccak256Hash(replacementType, word(uint64(p.Role)), account[:], word(uint64(nonce)), word(unix(p.ValidBefore)))
	return r.contract.TypedDigest(r.governance(), message)
}

func (r *viewBatch) timelockFor(proposed bindings.IGovernanceReplacement) timelock {
	return timelock{readyAt: proposed.ReadyAt, now: r.head.Time}
}

// Withdraw withdraws the proposed replacement for a role.
func Withdraw(contracts []*Contract, role Role) Task {
	return onEachUrgently(contracts, func(r *viewBatch) []Call {
		proposed := r.roles().Replacements[role].Account
		if proposed == (common.Address{}) {
			return nil
		}
		return []Call{urgent(Call{
			Contract: r.contract, To: r.governance(), Data: governance.PackWithdrawReplacement(uint8(role)),
			Summary: fmt.Sprintf("withdraw the proposal of %s as the %s", r.describeHolder(proposed), role), by: []roleHolder{r.holder(role.other())},
		})}
	})
}
