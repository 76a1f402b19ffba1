package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
)

// minThreshold is the least threshold that Governance accepts.
const minThreshold = 3

// clearScheduleGas is enough to cancel a full schedule under any rules, since a Safe may run the call after a fork.
//
// SECURITY: a stolen admin can fill the schedule after a transaction's gas was estimated. With the estimate alone, it
// could make every cancelAll, and every acceptance of a new admin, run out of gas.
var clearScheduleGas = max(tariff.ClearSchedule.Osaka, tariff.ClearSchedule.Amsterdam)

// maxCoordinators is the most that a Slot lists.
const maxCoordinators = 8

// Give has the admin nominate a new admin, who must then Accept, or set a new guardian, unless the present one cancels that.
// It first creates the candidate's executor on each ledger that names none.
func (c Candidate) Give(contracts []*Contract) Task {
	c.isAdminsChoice = true
	give := onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if err := c.check(r); err != nil || c.holds(r) {
			return nil, err
		}
		next, err := c.executor(r, r.offeredTo(c.Role)...)
		if errors.Is(err, errNoExecutor) {
			return []Call{r.newExecutor(c.Owner, &c.Executors)}, nil
		} else if err != nil || c.Role == Admin && next.Address == r.roles().NominatedAdmin {
			return nil, err
		}
		call := r.timelocked(r.governance(), c.Role.give(next.Address),
			[...]string{"nominate %s as the admin, in place of %s", "make %s the guardian, in place of %s"}[c.Role], next, r.holder(c.Role))
		call.byPlainAccount = true
		return []Call{call}, nil
	})
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := give(ctx)
		if proposal.isStep = slices.ContainsFunc(proposal.Calls, func(call Call) bool { return call.created != nil }); proposal.isStep {
			proposal.Notes = []string{fmt.Sprintf("The new %s needs an executor before the change can be scheduled.", c.Role)}
		}
		return proposal, err
	}
}

// offeredTo lists the addresses that are nominated for a role, or that a scheduled change would give it to.
func (r *viewBatch) offeredTo(role Role) (addresses []common.Address) {
	if role == Admin {
		addresses = append(addresses, r.roles().NominatedAdmin)
	}
	sample := role.give(common.Address{})
	for _, change := range r.roles().Scheduled {
		if change.Target == r.governance() && change.Selector == [4]byte(sample) && r.err == nil {
			data, err := r.branch.ScheduledCall(r.ctx, r.governance(), change)
			addresses, r.err = append(addresses, common.BytesToAddress(data)), r.contract.wrap(err)
		}
	}
	return addresses
}

// Accept takes up a role for which the candidate was nominated or proposed. The candidate must send it.
func (c Candidate) Accept(contracts []*Contract) Task {
	return onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if err := c.check(r); err != nil || c.holds(r) {
			return nil, err
		}
		var nominee common.Address
		if c.Role == Admin {
			nominee = r.roles().NominatedAdmin
		}
		proposed, data := r.roles().Replacements[c.Role], governance.PackAcceptReplacement(uint8(c.Role))
		next, err := c.executor(r, nominee, proposed.Account)
		switch state := r.timelockFor(proposed); {
		case err != nil && !errors.Is(err, errNoExecutor):
			return nil, err
		case err == nil && next.Address == nominee:
			if r.status.InPhase() == bridge.Waiting {
				return nil, errors.New("version 1 is still in service, and its program could not resume or repair it through an executor: accept after the handover")
			}
			data = governance.PackAcceptAdmin()
		case err != nil || next.Address != proposed.Account || state.lapsed():
			return nil, fmt.Errorf("an executor of %s is neither nominated nor proposed as the %s", c.Owner, c.Role)
		case !state.ready():
			return nil, fmt.Errorf("%w: the replacement is ready at %s", ErrTooEarly, formatTime(state.readyAt))
		}
		call := r.immediate(r.governance(), data, "make %s the %s, in place of %s", next, c.Role, r.holder(c.Role))
		if call.by = []roleHolder{next}; c.Role == Admin {
			call.MinGas = clearScheduleGas
		}
		return []Call{call}, nil
	})
}

// SetCoordinators lists accounts in the Slot of each ledger that has one, or takes them off the list.
func SetCoordinators(contracts []*Contract, accounts []common.Address, listed bool) Task {
	verb := map[bool]string{true: "list the coordinator %s", false: "no longer list the coordinator %s"}[listed]
	task := func(ctx context.Context) (Proposal, error) {
		noSlot := errors.New("there is no list of coordinators, since a block may have any number of deliveries")
		proposal, err := onEach(contracts, func(r *viewBatch) (calls []Call, _ error) {
			if !r.status.HasSlot() {
				return nil, nil
			}
			noSlot = nil
			has := r.coordinators()
			for _, account := range accounts {
				if slices.Contains(has, account) != listed {
					calls = append(calls, r.immediate(r.status.Contracts.Slot, bridge.Slot.PackSetListed(account, listed), verb, account))
				}
			}
			if listed && len(has)+len(calls) > maxCoordinators {
				return nil, fmt.Errorf("at most %d coordinators can be listed, and %d are", maxCoordinators, len(has))
			}
			return calls, nil
		})(ctx)
		return proposal, cmp.Or(err, noSlot)
	}
	if listed {
		return task
	}
	return coordinatorRoster.removing(contracts, accounts, task)
}

func (r *viewBatch) coordinators() []common.Address {
	return view(r, r.status.Contracts.Slot, bridge.Slot.PackCoordinators(), bridge.Slot.UnpackCoordinators)
}

// SetMonitors gives accounts the right to pause, or takes it away.
func SetMonitors(contracts []*Contract, accounts []common.Address, allowed bool) Task {
	verb := map[bool]string{true: "let %s pause", false: "no longer let %s pause"}[allowed]
	task := onEach(contracts, func(r *viewBatch) (calls []Call, err error) {
		monitors := r.roles().Monitors
		for _, account := range accounts {
			if slices.Contains(monitors, account) != allowed {
				calls = append(calls, r.immediate(r.governance(), governance.PackSetMonitor(account, allowed), verb, account))
			}
		}
		if allowed {
			err = r.checkHoldNoRole(accounts, "monitor")
		}
		return calls, err
	})
	if allowed {
		return task
	}
	return monitorRoster.removing(contracts, accounts, task)
}

// Rotation is a change of the signer set.
type Rotation struct {
	Remove, Add []common.Address
	Threshold   uint8 // zero leaves the threshold unchanged
}

// Rotate changes the signers. It needs no pause, because the remaining signers' signatures stay valid.
// Of several routes, it leaves alone one that has none of the signers to be removed.
func Rotate(contracts []*Contract, change Rotation) Task {
	return signerRoster.removing(contracts, change.Remove, func(ctx context.Context) (Proposal, error) {
		concerned, others := change.divide(ctx, contracts)
		if len(concerned) == 0 { // The change has been made, or is a mistake, which apply finds.
			concerned, others = contracts, nil
		}
		proposal, err := onEach(concerned, change.missing)(ctx)
		for _, name := range others {
			proposal.Notes = append(proposal.Notes, fmt.Sprintf("The route %s has none of those signers, and is left as it is.", name))
		}
		return proposal, err
	})
}

// divide returns the ends of the routes that may have a signer whom the rotation names, and the names of the other routes.
func (c Rotation) divide(ctx context.Context, contracts []*Contract) (concerned []*Contract, others []string) {
	isConcerned, named := map[string]bool{}, slices.Concat(c.Remove, c.Add)
	for _, end := range contracts {
		r := end.read(ctx)
		if r.err != nil || len(c.Remove) == 0 || slices.ContainsFunc(named, func(a common.Address) bool { return slices.Contains(r.status.Signers, a) }) {
			isConcerned[end.Route.Name] = true
		}
	}
	for _, end := range contracts {
		if isConcerned[end.Route.Name] {
			concerned = append(concerned, end)
		} else if !slices.Contains(others, end.Route.Name) {
			others = append(others, end.Route.Name)
		}
	}
	return concerned, others
}

func (c Rotation) missing(r *viewBatch) ([]Call, error) {
	status := r.status
	signers, threshold, err := c.apply(status.Signers, status.Threshold)
	if err != nil || slices.Equal(signers, status.Signers) && threshold == status.Threshold {
		return nil, err
	}
	if err := r.checkHoldNoRole(c.Add, "signer"); err != nil {
		return nil, err
	}
	return []Call{r.timelocked(r.governance(), governance.PackSetSigners(signers, threshold),
		"remove signers %v and add %v, making %d of %d", c.Remove, c.Add, threshold, len(signers))}, nil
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
