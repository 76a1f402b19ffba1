package admin

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// minThreshold is the least threshold that Governance accepts.
const minThreshold = 3

// clearScheduleGas is enough to cancel a full schedule.
//
// SECURITY: a stolen admin can fill the schedule after a transaction's gas was estimated. With the estimate alone, it
// could make every cancelAll, and every acceptance of a new admin, run out of gas.
const clearScheduleGas = 3_000_000

// Role is IGovernance.Role.
type Role uint8

// The roles that a quorum of signers can have replaced.
const (
	Admin Role = iota
	Guardian
)

func (r Role) String() string { return [...]string{"admin", "guardian"}[r] }

func (r Role) holder(roles bindings.IGovernanceStatus) common.Address {
	return [...]common.Address{roles.Admin, roles.Guardian}[r]
}

// checkCandidate repeats Governance's rules, which it applies only once the timelock is over.
func (r *viewBatch) checkCandidate(role Role, account common.Address, roles bindings.IGovernanceStatus) error {
	switch {
	case account == common.Address{}:
		return fmt.Errorf("the zero address cannot be the %s", role)
	case role == Admin && account == roles.Guardian:
		return fmt.Errorf("%s is the guardian, which cannot also be the admin", account)
	case role == Guardian && (account == roles.Admin || slices.Contains(roles.Monitors, account) || slices.Contains(r.status.Signers, account)):
		return fmt.Errorf("%s is the admin, a monitor or a signer, and the guardian can be none of those", account)
	}
	return nil
}

// NominateAdmin is the first step of a change of admin. Accept is the second.
func NominateAdmin(contracts []*Contract, nominee common.Address) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		roles := r.roles()
		if err := r.checkCandidate(Admin, nominee, roles); err != nil || nominee == roles.Admin || nominee == roles.NominatedAdmin {
			return nil, err
		}
		return []Call{r.timelocked(r.status.Governance, governance.PackNominateAdmin(nominee),
			"nominate %s as the admin, in place of %s", nominee, roles.Admin)}, nil
	})
}

// SetGuardian changes the guardian, unless the present one cancels the change.
func SetGuardian(contracts []*Contract, guardian common.Address) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		roles := r.roles()
		if err := r.checkCandidate(Guardian, guardian, roles); err != nil || guardian == roles.Guardian {
			return nil, err
		}
		return []Call{r.timelocked(r.status.Governance, governance.PackSetGuardian(guardian),
			"make %s the guardian, in place of %s", guardian, roles.Guardian)}, nil
	})
}

// Replacement gives a role to another account against the will of its holder.
type Replacement struct {
	Role    Role
	Account common.Address
	// ValidBefore is when the endorsements expire. Every signer must be given the same time.
	ValidBefore time.Time
}

// Propose starts the replacement's timelock. The guardian sends it to replace the admin, and the admin to replace the
// guardian.
func (p Replacement) Propose(contracts []*Contract, endorsements []protocol.Signature) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		roles := r.roles()
		proposed := roles.Replacements[p.Role]
		if p.Role.holder(roles) == p.Account {
			return nil, nil
		}
		// SECURITY: new endorsements renew a proposal that stands. If it had to lapse first, a thief's would be accepted in between.
		if proposed.Account == p.Account && r.timelockFor(proposed).pending() {
			if _, err := r.quorum(p.digest(r, proposed.Nonce-1), endorsements); err == nil {
				return nil, nil
			}
		}
		statement, err := p.statement(r, roles)
		if err != nil {
			return nil, err
		}
		quorum, err := r.quorum(statement.Digest, endorsements)
		data := governance.PackProposeReplacement(uint8(p.Role), p.Account, big.NewInt(p.ValidBefore.Unix()), quorum)
		return []Call{r.immediate(r.status.Governance, data, "propose to %s", statement.Summary)}, err
	})
}

func (r *viewBatch) timelockFor(proposed bindings.IGovernanceReplacement) timelock {
	return timelock{readyAt: proposed.ReadyAt, now: r.head.Time}
}

// Withdraw withdraws the proposed replacement for a role.
func Withdraw(contracts []*Contract, role Role) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		proposed := r.roles().Replacements[role].Account
		if proposed == (common.Address{}) {
			return nil, nil
		}
		return []Call{r.immediate(r.status.Governance, governance.PackWithdrawReplacement(uint8(role)), "withdraw the proposal of %s as the %s", proposed, role)}, nil
	})
}

// Accept takes up a role for which the account was nominated or proposed. That account must send it.
func Accept(contracts []*Contract, role Role, account common.Address) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		roles := r.roles()
		proposed, data := roles.Replacements[role], governance.PackAcceptReplacement(uint8(role))
		switch state := r.timelockFor(proposed); {
		case role.holder(roles) == account:
			return nil, nil
		case role == Admin && roles.NominatedAdmin == account:
			data = governance.PackAcceptAdmin()
		case proposed.Account != account || state.lapsed():
			return nil, fmt.Errorf("%s is neither nominated nor proposed as the %s", account, role)
		case !state.ready():
			return nil, fmt.Errorf("%w: the replacement is ready at %s", ErrTooEarly, formatTime(state.readyAt))
		}
		call := r.immediate(r.status.Governance, data, "make %s the %s, in place of %s", account, role, role.holder(roles))
		if role == Admin {
			call.MinGas = clearScheduleGas
		}
		return []Call{call}, nil
	})
}

// SetMonitors gives accounts the right to pause, or takes it away.
func SetMonitors(contracts []*Contract, accounts []common.Address, allowed bool) Task {
	verb := map[bool]string{true: "let %s pause", false: "no longer let %s pause"}[allowed]
	return onEach(contracts, func(r *viewBatch) (calls []Call, err error) {
		monitors := r.roles().Monitors
		for _, account := range accounts {
			if slices.Contains(monitors, account) != allowed {
				calls = append(calls, r.immediate(r.status.Governance, governance.PackSetMonitor(account, allowed), verb, account))
			}
		}
		return calls, nil
	})
}

// Rotation is a change of the signer set.
type Rotation struct {
	Remove, Add []common.Address
	Threshold   uint8 // zero leaves the threshold unchanged
}

// Rotate changes the signers. It needs no pause, because the remaining signers' signatures stay valid.
func Rotate(contracts []*Contract, change Rotation) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		status := r.status
		signers, threshold, err := change.apply(status.Signers, status.Threshold)
		if err != nil || slices.Equal(signers, status.Signers) && threshold == status.Threshold {
			return nil, err
		}
		if guardian := r.roles().Guardian; slices.Contains(signers, guardian) {
			return nil, fmt.Errorf("%s is the guardian, which cannot also be a signer", guardian)
		}
		return []Call{r.timelocked(status.Governance, governance.PackSetSigners(signers, threshold),
			"remove signers %v and add %v, making %d of %d", change.Remove, change.Add, threshold, len(signers))}, nil
	})
}

func (c Rotation) apply(current []common.Address, threshold uint8) ([]common.Address, uint8, error) {
	signers := slices.DeleteFunc(slices.Clone(current), func(signer common.Address) bool { return slices.Contains(c.Remove, signer) })
	signers = append(signers, c.Add...)
	slices.SortFunc(signers, common.Address.Cmp)
	signers, threshold = slices.Compact(signers), cmp.Or(c.Threshold, threshold)

	for _, address := range c.Remove {
		if slices.Contains(c.Add, address) {
			return nil, 0, fmt.Errorf("%s is both removed and added", address)
		}
		// A mistyped address would leave a stolen key in the set. It may be absent only if the change is already made.
		if !slices.Contains(current, address) && !slices.Equal(signers, current) {
			return nil, 0, fmt.Errorf("%s is not a signer; they are %v", address, current)
		}
	}
	if slices.Contains(signers, common.Address{}) {
		return nil, 0, errors.New("the zero address cannot sign")
	}
	if size := len(signers); threshold < minThreshold || int(threshold) > size || int(threshold) <= size/2 {
		return nil, 0, fmt.Errorf("that makes %d of %d, and the threshold must be a majority of at least %d", threshold, size, minThreshold)
	}
	return signers, threshold, nil
}
