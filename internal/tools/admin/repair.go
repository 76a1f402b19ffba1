package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/internal/tools/history"
	"trestle.example/trestle/internal/tools/repair"
	"trestle.example/trestle/protocol"
)

// Repair puts both inboxes back on the true history, with a plan computed from the ledgers alone.
type Repair struct {
	Bridge Bridge
	// Force accepts what the plan assumes of a transfer, where the ledgers cannot tell whether it has been carried out.
	Force bool
	// NoRefill lets the plan run while the Escrow is short, for a loss that a wind-down will share.
	NoRefill bool
	// KeepFees is the admin's word that no reorg has dropped a delivered transfer, which the ledgers cannot tell from a theft.
	KeepFees bool
}

// Task proposes the plan, as one command for each ledger unless it is very large.
func (p Repair) Task() Task {
	return func(ctx context.Context) (Proposal, error) {
		proposal, _, err := p.plan(ctx)
		return proposal, err
	}
}

// Check lets anyone verify the admin's repair. It fails unless the scheduled repairs are exactly the plan.
// Unless forced, it also fails where Task would refuse. It returns a sentence that says what matches, and as of which blocks.
func (p Repair) Check(ctx context.Context) (string, error) {
	proposal, mismatches, err := p.plan(ctx)
	if err != nil {
		return "", err
	}
	timelocked := slices.DeleteFunc(proposal.Calls, func(call Call) bool { return call.timelock == nil })
	for _, call := range timelocked {
		if !call.timelock.pending() {
			mismatches = append(mismatches, fmt.Errorf("%s: the plan's call %s is not scheduled", call.Contract, call.ID()))
		}
	}
	if len(mismatches) > 0 {
		return "", fmt.Errorf("%w%s", errors.Join(mismatches...), asOf(proposal.premises...))
	}
	return fmt.Sprintf("The scheduled repairs are exactly the %d calls that the ledgers give%s.", len(timelocked), asOf(proposal.premises...)), nil
}

// plan proposes the repair, and returns an error for each scheduled part of a repair that is not in the plan.
func (p Repair) plan(ctx context.Context) (proposal Proposal, mismatches []error, err error) {
	snapshot, err := readPaused(ctx, p.Bridge)
	if err != nil {
		return Proposal{}, nil, err
	}
	plan := repair.NewPlan(snapshot.Reconciliation, p.Bridge.ForAudit().Deployment())
	plan.LeaveShort = p.NoRefill
	for _, doubt := range plan.Doubts {
		if !p.Force {
			return Proposal{}, nil, fmt.Errorf("no plan: %s. `trestle audit` lists such transfers, and --force accepts them as they are listed", doubt)
		}
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("WARNING: %s.", doubt))
	}

	// The Vault comes first, because only its repair can fail for lack of backing.
	for _, side := range protocol.Sides {
		r := p.Bridge.readAudited(ctx, snapshot, side)
		commands := plan.Commands(side)
		if !p.KeepFees && r.err == nil && mayHaveDropped(plan, side) && repairs(commands, r.contract) {
			commands[len(commands)-1] = append(commands[len(commands)-1], r.feeRise())
		}
		calls, scheduled := r.callsOf(commands), r.roles().Scheduled
		if r.err != nil {
			return Proposal{}, nil, r.err
		}
		proposal.Calls, proposal.premises = append(proposal.Calls, calls...), append(proposal.premises, r.premise())
		proposal.Notes = append(proposal.Notes, describe(r.contract, plan.Inbox(side))...)
		for _, change := range scheduled {
			isPlanned := slices.ContainsFunc(calls, func(c Call) bool { return c.ID() == change.Id })
			if function := functionOf(change); (function == "repair" || function == "correctDebts") && !isPlanned {
				mismatches = append(mismatches, fmt.Errorf("%s: the scheduled %s %#x is not in the plan", r.contract, function, change.Id))
				proposal.Notes = append(proposal.Notes, fmt.Sprintf("WARNING: %v. Cancel it.", mismatches[len(mismatches)-1]))
			}
		}
	}

	for _, debt := range plan.Restore {
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("restore %s of the debt to %s", debt.Amount, debt.Creditor))
	}
	for _, debt := range plan.Strike {
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("strike %s of the debt to %s", debt.Amount, debt.Creditor))
	}
	proposal.Notes = append(proposal.Notes, fmt.Sprintf("backing needed: %s, of which the Escrow lacks %s", plan.ToBook, plan.Shortfall))
	if plan.Shortfall > 0 && !p.NoRefill && len(proposal.Calls) > 0 {
		proposal.Obstacle = p.Bridge[protocol.Ashgrove].shortBy(plan.Shortfall)
	}
	return proposal, mismatches, nil
}

// mayHaveDropped reports whether this incident has delivered a transfer that a ledger does not show.
func mayHaveDropped(plan *repair.Plan, source protocol.Side) bool {
	return slices.ContainsFunc(plan.Inbox(source.Other()).Lanes[:], func(lane history.LaneResult) bool {
		return slices.ContainsFunc(lane.Unbacked, func(delivery history.Unbacked) bool { return !delivery.IncidentIsOver })
	})
}

// repairs reports whether a ledger's inbox has yet to be repaired by some commands.
func repairs(commands []repair.Command, contract *Contract) bool {
	return slices.ContainsFunc(slices.Concat(commands...), func(call repair.Call) bool { return call.To == contract.Inbox })
}

// feeRise returns the call that gives each lane a fee which no earlier transaction has paid.
//
// SECURITY: a node may have kept a dropped transaction whose transfer was delivered, and nothing else in it says when it was made. It
// must pay exactly the fee. The rise is a part of the ledger's last command, so a resume, which requires the repair, never comes before it.
func (r *viewBatch) feeRise() repair.Call {
	const purpose = "so that no transaction which a reorg dropped can pay again"
	if r.marksFees() {
		return repair.Call{To: r.endpoint(), Data: endpoint.PackMarkFees(), Timelocked: true, Summary: "add some wei to every fee for good, " + purpose}
	}
	terms := r.status.Terms
	for lane := range terms.FeesGwei {
		terms.FeesGwei[lane]++
	}
	return repair.Call{
		To: r.endpoint(), Data: endpoint.PackSetTerms(terms), Timelocked: true,
		Summary: fmt.Sprintf("raise the fees to %v gwei, %s", terms.FeesGwei, purpose),
	}
}

// marksFees reports whether the end is newer than those of release 0.3.0, which have only their terms.
func (r *viewBatch) marksFees() bool { return r.features().Parts != bindings.Parts{} }

func (r *viewBatch) callsOf(commands []repair.Command) (calls []Call) {
	for part, command := range commands {
		for _, planned := range command {
			call := r.immediate(planned.To, planned.Data, "%s", planned.Summary)
			if planned.Timelocked {
				call = r.timelocked(planned.To, planned.Data, "%s", planned.Summary)
			}
			call.part = part + 1
			calls = append(calls, call)
		}
	}
	return calls
}

// checkRepaired requires that nothing is left to repair, and that every cure is final.
func checkRepaired(snapshot *audit.Snapshot) error {
	switch found := snapshot.Reconciliation; {
	case !found.InOrder() || found.SupplyIsUnbooked:
		return errors.New("the bridge needs a repair first")
	case found.HalfRepaired: // A signer that has halted waits for its direction's new epoch, even if that inbox had nothing to mend.
		return errors.New("only one end has been repaired. Run `trestle admin repair` again to finish")
	case len(found.Doubts) > 0:
		return fmt.Errorf("%s. `trestle audit` lists such transfers, and `trestle admin repair --force` decides them", found.Doubts[0])
	}
	// SECURITY: an executor orders only its own ledger's commands, so a reorg could drop a cure and keep what follows on the other.
	for _, ledger := range snapshot.Ledgers {
		if curedAt := max(ledger.Status.RepairedAt, ledger.Status.CorrectedAt); curedAt != 0 {
			if err := checkFinal(ledger, "last repair or correction", curedAt); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkFinal(ledger audit.LedgerState, what string, block uint64) error {
	if final := ledger.Finality.FinalAt(lastLane, block); ledger.Head.Number < final {
		return fmt.Errorf("%w: the %s on %s is final at block %d, and the ledger is at %d", ErrTooEarly, what, ledger.Side, final, ledger.Head.Number)
	}
	return nil
}

// readPaused audits the bridge once both pauses are final, so that everyone computes the same plan.
func readPaused(ctx context.Context, bridge Bridge) (*audit.Snapshot, error) {
	for _, contract := range bridge {
		if r := contract.read(ctx); r.err != nil {
			return nil, r.err
		} else if !r.status.Paused {
			return nil, fmt.Errorf("%s is not paused%s: run `trestle admin pause` first", contract, asOf(r.premise()))
		}
	}
	snapshot, err := bridge.audit(ctx)
	if err != nil {
		return nil, err
	}
	for _, contract := range snapshot.Ledgers {
		if !contract.Status.Paused {
			return nil, fmt.Errorf("%w: the pause on %s has just been undone", ErrTooEarly, contract.Side)
		}
		if err := checkFinal(contract, "pause", contract.Status.LastPause.PausedAt); err != nil {
			return nil, err
		}
	}
	return snapshot, nil
}

func describe(contract *Contract, inbox *history.InboxResult) (lines []string) {
	for number, lane := range inbox.Lanes {
		if lane.Sound() {
			lines = append(lines, fmt.Sprintf("%s lane %d: in order at entry %d, with %s due", contract, number, lane.Cursor.Count, lane.InFlight))
			continue
		}
		lines = append(lines, fmt.Sprintf("%s lane %d: move the cursor from entry %d to %d, mark %d later entries void, leave %s due",
			contract.Side, number, lane.Found.Count, lane.Cursor.Count, lane.Voids, lane.InFlight))
	}
	return lines
}
