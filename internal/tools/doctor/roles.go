package doctor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/deploy"
)

// checkGovernance shows an operator whom they are trusting.
func (r *Report) checkGovernance(ctx context.Context, e *ledgerView) {
	subject, at := e.side.String()+" admin", e.head.Hash
	roles, adminErr := e.Roles(ctx, e.status.Contracts.Governance, at)
	seconds, timelockErr := bridge.View(ctx, e.nodes, e.status.Contracts.Governance, at, bridge.Governance.PackTimelock(), bridge.Governance.UnpackTimelock)
	if r.fault(subject, cmp.Or(adminErr, timelockErr), "run this again") {
		return
	}
	admin, adminErr := r.ownerOf(ctx, e, subject, roles.Admin)
	guardian, guardianErr := r.ownerOf(ctx, e, subject, roles.Guardian)
	code, codeErr := e.nodes.Code(ctx, admin, at)
	if r.fault(subject, cmp.Or(adminErr, guardianErr, codeErr), "run this again") {
		return
	}
	// SECURITY: Governance keeps the roles apart, but it sees only the executors.
	if others := slices.Concat(e.status.Signers, roles.Monitors); admin == guardian || slices.Contains(others, admin) || slices.Contains(others, guardian) {
		r.add(Fault, subject, "have the admin give each role to a key of its own, as docs/runbooks/roles.md describes",
			"the admin %s or the guardian %s holds a second role", admin, guardian)
	}
	if timelock := time.Duration(seconds) * time.Second; timelock < deploy.MinTimelock || !deploy.IsContract(code) {
		r.add(Warning, subject, fmt.Sprintf("put no real money in it, unless its admin is a multisig behind at least %s", deploy.MinTimelock),
			"this looks like a rehearsal: %s can do anything after %s", admin, timelock)
	} else {
		r.fine(subject, "the contract %s, behind a timelock of %s, with the guardian %s", admin, timelock, guardian)
	}
	pending := len(roles.Scheduled)
	for _, account := range []common.Address{roles.NominatedAdmin, roles.Replacements[0].Account, roles.Replacements[1].Account} {
		if account != (common.Address{}) {
			pending++
		}
	}
	if pending > 0 {
		r.add(Warning, subject, "read them with `trestle admin status`, and tell the guardian of any that was not announced", "%d changes are pending", pending)
	}
	if e.status.Paused {
		r.add(Warning, subject, "see docs/runbooks/alerts.md#bridgepaused", "the bridge is paused")
	}
}

// ownerOf returns who acts through a role's Executor, or the holder itself if it is none.
func (r *Report) ownerOf(ctx context.Context, e *ledgerView, subject string, holder common.Address) (common.Address, error) {
	owner, err := e.contract.VerifyExecutor(ctx, e.head.Hash, holder)
	if !errors.Is(err, deploy.ErrNotOurs) {
		return owner, err
	}
	r.add(Warning, subject, "have the role given to an executor, as docs/runbooks/roles.md describes",
		"%s holds a role and is not this build's Executor, so its calls may be able to run twice or out of order", holder)
	return holder, nil
}

func (r *Report) checkAccount(ctx context.Context, e *ledgerView, account *common.Address, wanted role) {
	if account == nil {
		return
	}
	subject := e.side.String() + " role"
	isSigner := slices.Contains(e.status.Signers, *account)
	isMonitor, err := bridge.View(ctx, e.nodes, e.status.Contracts.Governance, e.head.Hash, bridge.Governance.PackIsMonitor(*account), bridge.Governance.UnpackIsMonitor)
	switch {
	case r.fault(subject, err, "run this again"):
	case wanted == signs && !isSigner:
		r.add(Fault, subject, "use the key whose address you gave, or have the admin run `trestle admin rotate --add "+account.Hex()+" --route "+e.route.Name+"`",
			"%s is not among the signers %v", account, e.status.Signers)
	case wanted == pauses && !isMonitor:
		r.add(Fault, subject, "have the admin run `"+e.route.Command("admin add-monitor "+account.Hex())+"`", "%s may not pause", account)
	case isSigner && wanted != signs || isMonitor && wanted != pauses:
		r.add(Fault, subject, "make this service a key of its own, with `trestle keys new`", "%s is another service's key", account)
	case wanted == signs:
		r.fine(subject, "it is one of %d signers, of whom %d must agree", len(e.status.Signers), e.status.Threshold)
	case wanted == pauses:
		r.fine(subject, "it may pause")
	}
	if wanted == delivers && e.status.HasSlot() {
		r.checkListed(ctx, e, *account)
	}
	if e.spending == nil {
		return
	}
	gas := e.spending.gas
	if wanted == pauses && isMonitor {
		gas = cmp.Or(r.checkPause(ctx, e, *account), gas)
	}
	r.checkBalance(ctx, e, e.side.String()+" fees", *account, gas)
	r.checkSending(ctx, e, gas)
}

func (r *Report) checkListed(ctx context.Context, e *ledgerView, coordinator common.Address) {
	subject := e.side.String() + " slot"
	listed, err := bridge.View(ctx, e.nodes, e.status.Contracts.Slot, e.head.Hash, bridge.Slot.PackCoordinators(), bridge.Slot.UnpackCoordinators)
	switch {
	case r.fault(subject, err, "run this again"):
	case slices.Contains(listed, coordinator):
		r.fine(subject, "it is one of %d listed coordinators", len(listed))
	default:
		r.add(Warning, subject, "have the admin run `"+e.route.Command("admin list-coordinator "+coordinator.Hex())+"`",
			"%s is not listed, so it shares one short delivery in 12 blocks with every stranger", coordinator)
	}
}
