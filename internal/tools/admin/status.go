package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// Status prints each ledger's settings, roles and scheduled changes. A ledger that cannot be read does not hide the others.
func Status(ctx context.Context, contracts []*Contract, out io.Writer) error {
	texts, failures := make([]string, len(contracts)), make([]error, len(contracts))
	read := make([]*bridge.Status, len(contracts))
	tasks := make([]ethrpc.Task, len(contracts))
	for i, contract := range contracts {
		tasks[i] = func(ctx context.Context) error {
			r := contract.read(ctx)
			if texts[i], failures[i] = r.describe(); failures[i] == nil {
				read[i] = &r.status
			}
			return nil
		}
	}
	err := contracts[0].Nodes.Parallel(ctx, tasks...)
	for i, contract := range contracts {
		fmt.Fprint(out, texts[i])
		if i > 0 && contract.Side == protocol.Brindle && contracts[i-1].Side == protocol.Ashgrove && read[i-1] != nil && read[i] != nil {
			fmt.Fprintln(out, protocol.DescribeExposure(read[i-1].Caps(), read[i].Caps()))
		}
	}
	return errors.Join(append(failures, err)...)
}

func (r *viewBatch) describe() (string, error) {
	if r.err != nil {
		return "", r.err
	}
	lines := slices.Concat(r.describeContracts(), r.describeSettings(), r.describeFeatures(), r.describeRoles())
	if r.err != nil {
		return "", r.err
	}
	return fmt.Sprintf("%s: %s, epoch %d, at block %d of %s\n%s\n",
		r.contract, r.describeState(), r.status.Epoch, r.head.Number, formatTime(r.head.Time), strings.Join(lines, "\n")), nil
}

func line(label, format string, args ...any) string {
	return fmt.Sprintf("  %-13s %s", label, fmt.Sprintf(format, args...))
}

func (r *viewBatch) describeState() string {
	var states []string
	if r.status.Paused {
		states = append(states, fmt.Sprintf("paused (pause %d)", r.status.LastPause.Id))
	}
	if r.status.InPhase() == bridge.Waiting {
		states = append(states, "waiting for its predecessor to hand over")
	} else if !r.status.Paused {
		states = append(states, "running")
	}
	if r.features().DepositsClosed {
		states = append(states, "closed to deposits")
	}
	if r.status.WindingDown {
		states = append(states, "winding down")
	}
	return strings.Join(states, ", and ")
}

func (r *viewBatch) describeContracts() []string {
	lines := []string{line(strings.ToLower(r.contract.Side.Contract()), "%s", r.endpoint())}
	if successor := r.contract.End.Bridge; successor != r.endpoint() {
		lines = append(lines, line("successor", "%s, which waits for its handover", successor))
	}
	// A token that fails must not hide the rest.
	switch _, books, err := r.branch.StatusAndBooks(r.ctx, r.head.Hash); {
	case err != nil:
		lines = append(lines, line("books", "cannot be read: %v", err))
	case r.status.InPhase() == bridge.Waiting:
	case r.contract.Side == protocol.Brindle:
		lines = append(lines, line("books", "the supply is %s, and %s is booked", dollars(books.Held), dollars(books.Booked)))
	default:
		lines = append(lines, line("books", "the Escrow %s holds %s and owes %s, and %s is booked",
			r.contract.Custodian, dollars(books.Held), dollars(books.Owed), dollars(books.Booked)))
		if books.Ratio.SharedAt != 0 {
			lines = append(lines, line("loss", "%s", describeShare(books.Ratio.Assets, books.Ratio.Claims)))
		}
	}
	return lines
}

// describeHolder cannot fail, because a stolen admin chooses what it nominates, and must not be able to hide the schedule.
func (r *viewBatch) describeHolder(address common.Address) string {
	holder, err := r.readHolder(address)
	if err == nil && holder.IsExecutor {
		err = r.verifyExecutor(address, holder.Owner, r.head)
	}
	if errors.Is(err, deploy.ErrNotOurs) {
		return fmt.Sprintf("%s (which names %s as its owner, but lacks this build's code)", address, holder.Owner)
	} else if err != nil {
		return fmt.Sprintf("%s (which cannot be read: %v)", address, err)
	}
	return holder.String()
}

func (r *viewBatch) describeSettings() []string {
	status := r.status
	caps, deliveries := status.Allowance, map[bool]string{true: "one delivery", false: "any number of deliveries"}[status.HasSlot()]
	lines := []string{
		line("lanes", "up to %v, after %v confirmations", status.Limits(), status.Confirmations.Current),
		line("terms", "%s", describeTerms(status.Terms)),
		line("caps", "%s", describeCaps(caps.Limits)),
		line("room", "%s of the daily cap and %s of the burst", protocol.Amount(caps.DailyRoom[0]), protocol.Amount(caps.BurstRoom[0])),
		line("deliveries", "checkpoints of %d entries, and %s a block", status.CheckpointSize, deliveries),
	}
	if err := r.branch.ReadFeeMark(r.ctx, &status, r.head.Hash); err != nil {
		lines = append(lines, line("fee mark", "cannot be read: %v", err))
	} else if status.FeeMark != 0 {
		lines = append(lines, line("fee mark", "%d wei on top of every fee, since a repair", status.FeeMark))
	}
	if status.Tag() != protocol.NoTag {
		lines = append(lines, line("finality", "every lane waits for the %s block, and for the last lane's confirmations", status.Tag()))
	}
	if r.contract.Side == protocol.Ashgrove {
		lines = append(lines, line("payouts", "%s", describePayoutRules(r.payoutRules())))
	}
	return lines
}

func (r *viewBatch) describeFeatures() []string {
	features := r.features()
	var lacking []string
	for _, feature := range bridge.AllFeatures {
		if !features.Has(feature) {
			lacking = append(lacking, string(feature))
		}
	}
	switch {
	case lacking != nil:
		return []string{line("lacks", "%s, until it moves", strings.Join(lacking, "; "))}
	case r.contract.Side == protocol.Brindle:
		return []string{line("onward burns", "%s", map[bool]string{true: "open", false: "closed, until `" + r.contract.Route.Command("admin open-onward") + "`"}[features.OnwardOpen])}
	}
	lines := []string{line("forwarder", "%s", features.Parts.Forwarder)}
	for _, to := range r.contract.Network {
		if to.Name != r.contract.Route.Name {
			inbox := r.inboxTo(to)
			known := map[common.Address]string{to.Ashgrove.Inbox: "connected", {}: "not connected, until `trestle admin connect`"}
			lines = append(lines, line("onward", "to %s: %s", to.Name, cmp.Or(known[inbox], fmt.Sprintf("WARNING: through %s, which is not that route's Inbox", inbox))))
		}
	}
	return lines
}

func (r *viewBatch) describeRoles() []string {
	roles := r.roles()
	lines := []string{
		line("admin", "%s, with a timelock of %s", r.describeHolder(roles.Admin), time.Duration(r.timelockLength())*time.Second),
		line("guardian", "%s", r.describeHolder(roles.Guardian)),
		line("signers", "%d of %v", r.status.Threshold, r.status.Signers),
		line("monitors", "%v", roles.Monitors),
	}
	if r.status.HasSlot() {
		lines = append(lines, line("coordinators", "%v", r.coordinators()))
	}
	if roles.NominatedAdmin != (common.Address{}) {
		lines = append(lines, line("nominee", "%s can become the admin at any time", r.describeHolder(roles.NominatedAdmin)))
	}
	for role, proposed := range roles.Replacements {
		if proposed.Account != (common.Address{}) {
			lines = append(lines, line("replacement", "%s as the %s, %s", r.describeHolder(proposed.Account), Role(role), r.timelockFor(proposed)))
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
	own := []common.Address{r.endpoint(), r.governance(), r.contract.Inbox, r.contract.Custodian, r.contract.Forwarder}
	if !slices.Contains(own, change.Target) {
		target = fmt.Sprintf(", on another contract, %s", change.Target)
	}
	switch function {
	case "":
		return fmt.Sprintf("the unknown function %#x%s", change.Selector, target)
	case "repair": // Its arguments are too long to read.
		return "repair (`trestle admin repair --check` compares it with the ledgers)" + target
	}
	var arguments []string
	data, err := r.branch.ScheduledCall(ctx, r.governance(), change)
	if err == nil {
		_, arguments, err = bridge.DescribeCall(data)
	}
	if err != nil {
		return fmt.Sprintf("%s%s, whose arguments cannot be read: %v", function, target, err)
	}
	if function == "nominateAdmin" || function == "setGuardian" {
		return function + " " + r.describeHolder(common.BytesToAddress(data[4:4+common.HashLength])) + target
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

func describePayoutRules(rules bindings.IEscrowPayoutRules) string {
	return fmt.Sprintf("%d gas for the token, and the probe %s", rules.Gas, map[bool]string{true: "on", false: "off"}[rules.Probe])
}
