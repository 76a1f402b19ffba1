package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Status prints each ledger's settings, roles and scheduled changes. A ledger that cannot be read does not hide the other.
func Status(ctx context.Context, contracts []*Contract, out io.Writer) error {
	texts, failures := make([]string, len(contracts)), make([]error, len(contracts))
	tasks := make([]ethrpc.Task, len(contracts))
	for i, contract := range contracts {
		tasks[i] = func(ctx context.Context) error {
			texts[i], failures[i] = contract.read(ctx).describe()
			return nil
		}
	}
	err := contracts[0].Nodes.Parallel(ctx, tasks...)
	fmt.Fprint(out, strings.Join(texts, ""))
	return errors.Join(append(failures, err)...)
}

func (r *viewBatch) describe() (string, error) {
	if r.err != nil {
		return "", r.err
	}
	lines := append(r.describeSettings(), r.describeRoles()...)
	if r.err != nil {
		return "", r.err
	}
	return fmt.Sprintf("%s: %s, epoch %d, at block %d of %s\n%s\n",
		r.contract.Side, r.describeState(), r.status.Epoch, r.head.Number, formatTime(r.head.Time), strings.Join(lines, "\n")), nil
}

func line(label, format string, args ...any) string {
	return fmt.Sprintf("  %-13s %s", label, fmt.Sprintf(format, args...))
}

func (r *viewBatch) describeState() string {
	state := map[bridge.Phase]string{
		bridge.Waiting: "waiting for its predecessor to hand over",
		bridge.Open:    "running",
		bridge.Closed:  fmt.Sprintf("closed for a move to %s", r.status.Successor),
		bridge.Retired: fmt.Sprintf("retired, and succeeded by %s", r.status.Successor),
	}[r.status.InPhase()]
	switch pause := fmt.Sprintf("paused (pause %d)", r.status.LastPause.Id); {
	case !r.status.Paused:
		return state
	case r.status.InPhase() == bridge.Open:
		return pause
	default:
		return pause + ", and " + state
	}
}

func (r *viewBatch) describeSettings() []string {
	status := r.status
	caps, deliveries := status.Allowance, map[bool]string{true: "one delivery", false: "any number of deliveries"}[status.OneDeliveryPerBlock]
	lines := []string{
		line("lanes", "up to %v, after %v confirmations", status.Limits(), status.Confirmations.Current),
		line("terms", "%s", describeTerms(status.Terms)),
		line("caps", "%s", describeCaps(caps.Limits)),
		line("room", "%s of the daily cap and %s of the burst", protocol.Amount(caps.DailyRoom[0]), protocol.Amount(caps.BurstRoom[0])),
		line("deliveries", "checkpoints of %d entries, and %s a block", status.CheckpointSize, deliveries),
	}
	if status.Tag() != protocol.NoTag {
		lines = append(lines, line("finality", "every lane waits for the %s block, and for the last lane's confirmations", status.Tag()))
	}
	if r.contract.Side == protocol.Ashgrove {
		lines = append(lines, line("payouts", "%s", describePayoutRules(r.payoutRules())))
	}
	return lines
}

func (r *viewBatch) describeRoles() []string {
	roles := r.roles()
	seconds := view(r, r.status.Governance, governance.PackTimelock(), governance.UnpackTimelock)
	lines := []string{
		line("admin", "%s, with a timelock of %s", roles.Admin, time.Duration(seconds)*time.Second),
		line("guardian", "%s", roles.Guardian),
		line("signers", "%d of %v", r.status.Threshold, r.status.Signers),
		line("monitors", "%v", roles.Monitors),
	}
	if roles.NominatedAdmin != (common.Address{}) {
		lines = append(lines, line("nominee", "%s can become the admin at any time", roles.NominatedAdmin))
	}
	for role, proposed := range roles.Replacements {
		if proposed.Account != (common.Address{}) {
			lines = append(lines, line("replacement", "%s as the %s, %s", proposed.Account, Role(role), r.timelockFor(proposed)))
		}
	}

	changes, _ := ethrpc.Each(r.ctx, r.contract.Nodes, len(roles.Scheduled), func(ctx context.Context, i int) (string, error) {
		change := roles.Scheduled[i]
		return line("change", "%#x, %s: %s", change.Id, timelock{readyAt: change.ReadyAt, now: r.head.Time}, r.describeChange(ctx, change)), nil
	})
	return append(lines, changes...)
}

// describeChange decodes a scheduled change from the one log that has its arguments. A stolen admin could make that
// log unreadable, so the change is still listed by its function, which the state has.
func (r *viewBatch) describeChange(ctx context.Context, change bindings.IGovernanceChange) string {
	function, target := functionOf(change), ""
	if change.Target != r.endpoint() && change.Target != r.status.Governance {
		target = fmt.Sprintf(", on another contract, %s", change.Target)
	}
	switch function {
	case "":
		return fmt.Sprintf("the unknown function %#x%s", change.Selector, target)
	case "repair": // Its arguments are too long to read.
		return "repair (`trestle admin repair --check` compares it with the ledgers)" + target
	}
	var arguments []string
	data, err := r.branch.ScheduledCall(ctx, r.status.Governance, change)
	if err == nil {
		_, arguments, err = bridge.DescribeCall(data)
	}
	if err != nil {
		return fmt.Sprintf("%s%s, whose arguments cannot be read: %v", function, target, err)
	}
	// The limit leaves room for a hundred signers, and keeps a flood of long calls from burying the rest.
	const longest = 4_500
	text := strings.Join(arguments, " ")
	if len(text) > longest {
		text = fmt.Sprintf("%s, and %d more characters", text[:longest], len(text)-longest)
	}
	return function + " " + text + target
}

// functionOf returns the name of the function that a change calls, or "" if none of the bridge's contracts has it.
func functionOf(change bindings.IGovernanceChange) string {
	function, _, _ := bridge.DescribeCall(change.Selector[:]) // The error is for the missing arguments.
	return function
}

func describeCaps(caps bindings.CapLimits) string {
	return fmt.Sprintf("%s a day, and bursts of %s that refill in %d s", protocol.Amount(caps.Daily), protocol.Amount(caps.Burst), caps.RefillSeconds)
}

func describeTerms(terms bindings.Terms) string {
	return fmt.Sprintf("at least %s a transfer, and fees of %v gwei by lane for %s", protocol.Amount(terms.Minimum.Uint64()), terms.FeesGwei, terms.FeeRecipient)
}

func describePayoutRules(rules bindings.IVaultPayoutRules) string {
	return fmt.Sprintf("%d gas for the token, and the probe %s", rules.Gas, map[bool]string{true: "on", false: "off"}[rules.Probe])
}
