package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

// Pause stops the ends. It reads nothing first, so that one ledger out of reach cannot hold up the other.
func Pause(ends []*End) Task {
	return func(context.Context) (Proposal, error) {
		proposal := Proposal{Urgent: true}
		for _, end := range ends {
			proposal.Calls = append(proposal.Calls, Call{End: end, Summary: "pause", Data: chain.Endpoint.PackPause()})
		}
		return proposal, nil
	}
}

// Resume starts the ends again. Unless forced, the audit must find the bridge sound, and any repair must be final.
func Resume(bridge Bridge, ends []*End, force bool) Task {
	resume := onEach(ends, func(r *reading) ([]Call, error) {
		if !r.status().Paused {
			return nil, nil
		}
		return []Call{r.immediate(chain.Endpoint.PackResume(), "resume")}, nil
	})
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := resume(ctx)
		if err != nil || len(proposal.Calls) == 0 {
			return proposal, err
		}
		if force {
			proposal.Notes = []string{"Forced: the bridge has not been audited."}
			return proposal, nil
		}
		proposal.Notes = []string{"The audit finds the bridge sound."}
		return proposal, checkFitToResume(ctx, bridge)
	}
}

func checkFitToResume(ctx context.Context, bridge Bridge) error {
	snapshot, err := audit.Read(ctx, bridge.Ledgers(), audit.Heights{})
	if err != nil {
		return fmt.Errorf("audit before resuming: %w", err)
	}
	if report := audit.Judge(snapshot, 0, 0); !report.Sound {
		return fmt.Errorf("not resuming: the audit finds %d faults, such as this one. `trestle audit` lists them, and --force overrides\n  %s",
			len(report.Faults), report.Faults[0])
	}
	// SECURITY: after a reorg the repair could fail, say for want of the backing, and the resume still succeed.
	for _, direction := range protocol.Directions {
		if repairs := snapshot.Flow(direction).Repairs; len(repairs) > 0 {
			if err := checkFinal(snapshot.Destination(direction), "repair", repairs[len(repairs)-1].Block); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkFinal(end *audit.End, what string, block uint64) error {
	if final := block + end.Rules.Deepest() - 1; end.Head.Number < final {
		return fmt.Errorf("%w: the %s on %s is final at block %d, and the ledger is at %d", ErrTooEarly, what, end.Name, final, end.Head.Number)
	}
	return nil
}

// Repair puts both inboxes back on the true history, by the plan that the ledgers give.
func Repair(bridge Bridge) Task {
	return func(ctx context.Context) (Proposal, error) {
		proposal, _, err := planRepair(ctx, bridge)
		return proposal, err
	}
}

// CheckRepair is for anyone who doubts the admin. It fails unless the scheduled repairs are exactly the plan.
func CheckRepair(ctx context.Context, bridge Bridge) (matching int, err error) {
	proposal, foreign, err := planRepair(ctx, bridge)
	if err != nil {
		return 0, err
	}
	steps, err := stage(ctx, proposal)
	for _, s := range steps {
		if s.readyAt == 0 {
			foreign = append(foreign, fmt.Errorf("%s: the plan's call %s is not scheduled", s.End.Name, s.ID()))
		}
	}
	return len(steps), errors.Join(append(foreign, err)...)
}

// planRepair also returns a complaint about each scheduled repair that is not part of the plan.
func planRepair(ctx context.Context, bridge Bridge) (proposal Proposal, foreign []error, err error) {
	snapshot, err := readStill(ctx, bridge)
	if err != nil {
		return Proposal{}, nil, err
	}
	plan := repair.Reckon(&snapshot.History)

	// The Vault goes first, because only its repair can fail for want of backing.
	for i, direction := range []protocol.Direction{protocol.Payouts, protocol.Deposits} {
		end, calls := bridge.Both()[i], plan.Calls(direction)
		proposal.Notes = append(proposal.Notes, describe(end, plan.Mend(direction))...)
		for part, data := range calls {
			summary := fmt.Sprintf("repair, part %d of %d, ending epoch %d", part+1, len(calls), plan.Mend(direction).Epoch+uint64(part))
			proposal.Calls = append(proposal.Calls, Call{End: end, Summary: summary, Data: data, Timelocked: true})
		}

		notices, err := end.scheduled(ctx)
		if err != nil {
			return Proposal{}, nil, err
		}
		for _, n := range notices {
			planned := slices.ContainsFunc(proposal.Calls, func(c Call) bool { return c.End == end && c.ID() == n.ID() })
			if n.method == "repair" && !planned {
				foreign = append(foreign, fmt.Errorf("%s: the scheduled repair %s is not in the plan", end.Name, n.ID()))
				proposal.Notes = append(proposal.Notes, fmt.Sprintf("WARNING: %v. Cancel it.", foreign[len(foreign)-1]))
			}
		}
	}

	for _, debt := range plan.ForgedDebts {
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("void %s of the debt to %s", protocol.Amount(debt.Amount.Uint64()), debt.Creditor))
	}
	proposal.Notes = append(proposal.Notes, fmt.Sprintf("backing needed: %s", plan.NeededBacking))
	if plan.Shortfall > 0 {
		proposal.Obstacle = fmt.Errorf("first send %s of the token %s to the Vault, %s", plan.Shortfall, bridge.Ashgrove.Token, bridge.Ashgrove.Bridge.Bridge)
	}
	return proposal, foreign, nil
}

// readStill reads a bridge whose record can no longer change, so that everyone who plans gets the same plan.
func readStill(ctx context.Context, bridge Bridge) (*audit.Snapshot, error) {
	for _, end := range bridge.Both() {
		if r := end.read(ctx); !r.status().Paused {
			return nil, errors.Join(r.err, fmt.Errorf("%s is not known to be paused: run `trestle admin pause` first", end.Name))
		}
	}
	snapshot, err := audit.Read(ctx, bridge.Ledgers(), audit.Heights{})
	if err != nil {
		return nil, err
	}
	for _, end := range []*audit.End{&snapshot.Ashgrove, &snapshot.Brindle} {
		if !end.Status.Paused {
			return nil, fmt.Errorf("%w: the pause on %s has just been undone", ErrTooEarly, end.Name)
		}
		if err := checkFinal(end, "pause", end.PausedAt); err != nil {
			return nil, err
		}
	}
	return snapshot, nil
}

func describe(end *End, mend *repair.Mend) (lines []string) {
	for number, lane := range mend.Lanes {
		if lane.Sound() {
			lines = append(lines, fmt.Sprintf("%s lane %d: in order at entry %d, with %s due", end.Name, number, lane.Cursor.Count, lane.InFlight))
			continue
		}
		lines = append(lines, fmt.Sprintf("%s lane %d: move the cursor from entry %d to %d, mark %d later entries void, leave %s due",
			end.Name, number, lane.Found.Count, lane.Cursor.Count, lane.Voids, lane.InFlight))
	}
	return lines
}
