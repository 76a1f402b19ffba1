package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// scheduleEvery is the least time between two announcements of a ledger's schedule. It bounds the alerts that a stolen admin
// key can cause by scheduling and cancelling, and is far shorter than any useful timelock.
const scheduleEvery = 30 * time.Second

// scheduleAlert is one alert that lists all of a ledger's pending changes. Its ID changes whenever a change is added, so
// that a receiver who has acknowledged one change is told of the next.
type scheduleAlert struct {
	alert   *Alert // nil while nothing is scheduled
	changes []bindings.IGovernanceChange
	next    time.Time
}

func (s *scheduleAlert) update(w *watcher, now time.Time) {
	if w.roles == nil || now.Before(s.next) || slices.Equal(s.changes, w.roles.Scheduled) {
		return
	}
	previous := s.alert
	added := slices.ContainsFunc(w.roles.Scheduled, func(c bindings.IGovernanceChange) bool { return !slices.Contains(s.changes, c) })
	if s.changes, s.alert = w.roles.Scheduled, nil; len(s.changes) == 0 {
		return
	}
	var list strings.Builder
	first := s.changes[0].ReadyAt
	for _, change := range s.changes {
		first = min(first, change.ReadyAt)
		fmt.Fprintf(&list, "%s on %s, scheduled in block %d, ready at %s, id %s\n",
			functionName(change.Selector), w.contractName(change.Target), change.BlockNumber, moment(change.ReadyAt), common.Hash(change.Id))
	}
	s.alert = &Alert{
		Name: ChangeScheduled, Ledger: w.side.String(), Evidence: list.String(),
		ID: fmt.Sprintf("%s-%s-%.4x", ChangeScheduled, w.side, crypto.Keccak256([]byte(list.String()))),
		Text: fmt.Sprintf("The admin has scheduled %d privileged change(s) on %s, and the first can run at %s. The guardian should cancel any that nobody expects.",
			len(s.changes), w.side, moment(first)),
	}
	if added {
		s.next = now.Add(scheduleEvery)
	} else {
		s.alert.ID = previous.ID
	}
}

func functionName(selector [4]byte) string {
	name, _, _ := bridge.DescribeCall(selector[:]) // The status has no arguments to decode. `trestle admin status` shows them.
	return cmp.Or(name, fmt.Sprintf("the unknown function %#x", selector))
}

func (f *follower) contractName(address common.Address) string {
	contracts := f.status.Contracts
	name := map[common.Address]string{
		contracts.Endpoint: "the " + f.side.Contract(), contracts.Custodian: [...]string{"the Escrow", "the mint"}[f.side],
		contracts.Governance: "the Governance", f.Inbox: "the Inbox",
	}[address]
	return cmp.Or(name, "the unknown contract") + " " + address.Hex()
}

// accountName adds who would wield a role, since the roles are held by executors.
func (f *follower) accountName(account common.Address) string {
	switch owner, isRead := f.owners[account]; {
	case !isRead:
		return account.Hex()
	case owner == common.Address{}:
		return account.Hex() + " (which is no executor)"
	default:
		return fmt.Sprintf("%s (which names %s as its owner)", account, owner)
	}
}

// readRoles returns a task that cannot fail, because the roles must not keep a head from being checked.
func (f *follower) readRoles() ethrpc.Task {
	governance := f.status.Contracts.Governance
	return func(ctx context.Context) error {
		roles, err := f.asking(false).Roles(ctx, governance, f.head.Hash)
		if f.rolesErr = err; err == nil {
			f.roles, f.owners = &roles, f.readOwners(ctx, roles.NominatedAdmin, roles.Replacements[0].Account, roles.Replacements[1].Account)
		}
		return nil
	}
}

// readOwners asks each account for its owner once. It leaves out those for which the node has failed.
func (f *follower) readOwners(ctx context.Context, accounts ...common.Address) map[common.Address]common.Address {
	owners := map[common.Address]common.Address{}
	for _, account := range accounts {
		owner, isRead := f.owners[account]
		if !isRead && account != (common.Address{}) {
			var err error
			owner, err = bridge.View(ctx, f.once, account, f.head.Hash, bridge.Executor.PackOwner(), bridge.Executor.UnpackOwner)
			isRead = err == nil || ethrpc.IsRevert(err) || errors.Is(err, bridge.ErrOtherContract)
		}
		if isRead {
			owners[account] = owner
		}
	}
	return owners
}

func moment(timestamp uint64) string {
	return time.Unix(int64(timestamp), 0).UTC().Format(time.RFC3339)
}

// governanceAlerts reports every change of power that is under way on a ledger.
func (w *watcher) governanceAlerts() (alerts []Alert) {
	fire := func(name, subject, format string, args ...any) {
		alerts = append(alerts, Alert{Name: name, Ledger: w.side.String(), ID: name + "-" + w.side.String() + subject, Text: fmt.Sprintf(format, args...)})
	}
	if w.roles == nil {
		return alerts
	}
	if w.schedule.alert != nil {
		alerts = append(alerts, *w.schedule.alert)
	}
	if nominee := w.roles.NominatedAdmin; nominee != (common.Address{}) {
		fire(AdminNominated, "-"+nominee.Hex(), "%s has been nominated as the admin on %s, and can accept at any time.", w.accountName(nominee), w.side)
	}
	for i, role := range []string{"admin", "guardian"} {
		if proposal := w.roles.Replacements[i]; proposal.Account != (common.Address{}) {
			fire(ReplacementProposed, fmt.Sprintf("-%s-%d", role, proposal.Nonce),
				"A quorum of signers has endorsed %s to replace the %s on %s, from %s.", w.accountName(proposal.Account), role, w.side, moment(proposal.ReadyAt))
		}
	}
	if account := w.pauser.key.Address(); !slices.Contains(w.roles.Monitors, account) {
		fire(NotAuthorized, "", "The %s does not know %s as a monitor, so it cannot pause.", w.side.Contract(), account)
	}
	return alerts
}
