package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/history"
	"trestle.example/trestle/internal/monitor"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

// Pause pauses the contracts. It reads nothing first, so that an unreachable ledger cannot delay the other.
func Pause(contracts []*Contract) Task {
	return func(context.Context) (Proposal, error) {
		proposal := Proposal{Urgent: true}
		for _, contract := range contracts {
			proposal.Calls = append(proposal.Calls, Call{
				Contract: contract, To: contract.End.Bridge, Summary: "pause", Data: endpoint.PackPause(),
				overtakes: true, isMoot: func(r *viewBatch) bool { return r.status.Paused },
			})
		}
		return proposal, nil
	}
}

// Resume resumes the contracts. Unless forced, it requires that the audit passes and that any repair and the backing are final.
//
// SECURITY: each call names the pause that was read before the first audit, so it cannot end one that began during a wait. It also
// names the other ledger's pause of that time, so that a monitor takes it for no answer to a theft that leads to a later one.
func Resume(bridge Bridge, contracts []*Contract, force bool) Task {
	pauses := map[*Contract]uint64{}
	firstNamed := map[*Contract]protocol.NamedPause{} // A reorg can put another pause under the same ID.
	resume := onEach(contracts, func(r *viewBatch) ([]Call, error) {
		pause := r.status.LastPause
		if _, seen := pauses[r.contract]; !seen {
			pauses[r.contract] = pause.Id
		}
		if !r.status.Paused {
			return nil, nil
		}
		if pause.Id > pauses[r.contract] {
			return nil, errors.New("it has been paused again since this command began: find out why, and then run this again")
		}
		other := bridge[r.contract.Side.Other()]
		named, id, err := other.namePause(r, force)
		if err != nil && !force {
			return nil, err
		}
		if first, seen := pauses[other]; err == nil && !seen {
			pauses[other] = id
		} else if err == nil && (id > first || !named.SamePause(cmp.Or(firstNamed[other], named))) {
			return nil, fmt.Errorf("%s has been paused again since this command began: find out why, and then run this again", other.Side)
		}
		if named.PausedAt() != 0 {
			firstNamed[other] = named
		}
		call := r.immediate(r.endpoint(), endpoint.PackResume(pause.Id, named), "resume from pause %d, paused since block %d", pause.Id, pause.PausedAt)
		if err != nil {
			call.Summary += fmt.Sprintf(", naming no pause of %s, so a monitor with a finding there will pause again (%v)", other.Side, err)
		} else if named.PausedAt() != 0 {
			call.Summary += fmt.Sprintf(", naming the pause of %s in block %d", other.Side, named.PausedAt())
		}
		if short := named.Shortfall(); short != nil && short.Sign() > 0 {
			call.Summary += fmt.Sprintf(", accepting a shortfall of up to %s", judge.Dollars(short))
		}
		if err == nil && !named.Audited() {
			call.Summary += fmt.Sprintf(", accepting deliveries on %s that it could not show to be true", other.Side)
		}
		call.staysBehind = true // SECURITY: the call before it may be the one that removed the stolen keys.
		return []Call{call}, nil
	})
	var backedAt ethrpc.Header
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
		return proposal, checkFitToResume(ctx, bridge, &backedAt)
	}
}

// checkCursorsWithin is the most that a forced resume waits for the logs that show the other ledger's cursors to be true.
const checkCursorsWithin = 10 * time.Second

// namePause names this ledger's last pause and the damage, for a resume of the other, and returns the pause's ID. An earlier one only
// answers less, and the admin is shown the shortfall, so an old head will do if forced.
func (c *Contract) namePause(resumed *viewBatch, force bool) (_ protocol.NamedPause, id uint64, _ error) {
	ctx, read := resumed.ctx, c.read
	if force {
		read = c.readAnyAge
	}
	r := read(ctx)
	if r.err != nil {
		return protocol.NamedPause{}, 0, r.err
	}
	named, err := r.branch.NamePause(ctx, r.status)
	if err != nil {
		return protocol.NamedPause{}, 0, c.wrap(err)
	}
	var ends [2]bridge.Bridge
	var heads [2]ethrpc.Header
	for _, each := range []*viewBatch{r, resumed} {
		ends[each.contract.Side], heads[each.contract.Side] = each.branch, each.head
	}
	damage, err := monitor.Damage(ctx, ends, heads, resumed.contract.Side)
	if err != nil {
		return protocol.NamedPause{}, 0, err
	}
	if damage.Audited = !force; force {
		soon, cancel := context.WithTimeout(ctx, checkCursorsWithin)
		defer cancel()
		damage.Audited, _ = monitor.CursorsAreTrue(soon, r.status, resumed.branch, resumed.status) // Unreadable logs must not stop it.
	}
	return named.Accepting(damage), r.status.LastPause.Id, nil
}

func checkFitToResume(ctx context.Context, bridge Bridge, backedAt *ethrpc.Header) error {
	snapshot, err := bridge.audit(ctx)
	if err != nil {
		return fmt.Errorf("audit before resuming: %w", err)
	}
	if report := audit.Judge(snapshot.WithoutDeferredRepairs(), 0, 0); !report.Sound {
		return fmt.Errorf("not resuming: the audit finds %d faults, such as this one. `trestle audit` lists them, and --force overrides\n  %s",
			len(report.Faults), report.Faults[0])
	}
	// A signer that has halted waits for its direction's new epoch, even if that inbox had nothing to mend.
	if snapshot.Reconciliation.HalfRepaired {
		return errors.New("not resuming: only one end has been repaired. Run `trestle admin repair` again to finish")
	}
	if doubts := snapshot.Reconciliation.Doubts; len(doubts) > 0 {
		return fmt.Errorf("not resuming: %s. `trestle audit` lists such transfers, and `trestle admin repair --force` decides them", doubts[0])
	}
	// SECURITY: after a reorg the repair could fail, say for want of the backing, and the resume still succeed.
	for _, side := range []protocol.Side{protocol.Brindle, protocol.Ashgrove} {
		if ledger := snapshot.Ledgers[side]; ledger.Status.RepairedAt != 0 {
			if err := checkFinal(ledger, "repair", ledger.Status.RepairedAt); err != nil {
				return err
			}
		}
	}
	return checkBackingFinal(ctx, snapshot, backedAt)
}

// checkBackingFinal requires that the Vault would still be backed without what it has been given in blocks that are not final.
// A node has no state at a distant finality tag. The only proof then is that backedAt, where an earlier audit passed, has
// become final.
//
// SECURITY: the payment is another account's, so a reorg can drop it and keep the resume.
func checkBackingFinal(ctx context.Context, snapshot *audit.Snapshot, backedAt *ethrpc.Header) error {
	ledger, vault := snapshot.Ledgers[protocol.Ashgrove], snapshot.Holder()
	final, err := vault.RPC.HeaderByNumber(ctx, max(ledger.Finality.FinalBlock(lastLane, ledger.Head.Number), vault.DeployedAt))
	if err != nil {
		return err
	}
	if isTagged := ledger.Finality.Tag != protocol.NoTag; !isTagged || ledger.Head.Number-final.Number <= mostOpenBlocks {
		surplus, err := leastSurplus(ctx, snapshot, final.Number)
		if err == nil && surplus >= 0 {
			return nil
		} else if err == nil {
			return fmt.Errorf("%w: the Vault needs %s that it was given after block %d, the last that is final", ErrTooEarly, protocol.Amount(-surplus), final.Number)
		} else if !isTagged {
			return fmt.Errorf("read the backing since block %d, the last that is final: %w", final.Number, err)
		}
	}
	if now, err := vault.RPC.HeaderByNumber(ctx, backedAt.Number); err != nil || now.Hash != backedAt.Hash {
		*backedAt = ledger.Head
	}
	if backedAt.Number > final.Number {
		return fmt.Errorf("%w: the state since the %s block cannot be read, so only --wait can see the backing of block %d become final",
			ErrTooEarly, ledger.Finality.Tag, backedAt.Number)
	}
	return nil
}

// mostOpenBlocks is the most blocks since a finality tag whose state a resume reads.
const mostOpenBlocks = 256

// leastSurplus looks at every block from the final one on, because a reorg can also keep a recent loss and drop its refill.
func leastSurplus(ctx context.Context, snapshot *audit.Snapshot, final uint64) (int64, error) {
	nodes, head := snapshot.Holder().RPC, snapshot.Ledgers[protocol.Ashgrove].Head.Number
	surpluses, err := ethrpc.Each(ctx, nodes, int(head-min(final, head)), func(ctx context.Context, i int) (int64, error) {
		block, err := nodes.HeaderByNumber(ctx, final+uint64(i))
		if err != nil {
			return 0, err
		}
		return snapshot.SurplusAsOf(ctx, block)
	})
	return slices.Min(append(surpluses, 0)), err
}

func checkFinal(ledger audit.LedgerState, what string, block uint64) error {
	if final := ledger.Finality.FinalAt(lastLane, block); ledger.Head.Number < final {
		return fmt.Errorf("%w: the %s on %s is final at block %d, and the ledger is at %d", ErrTooEarly, what, ledger.Side, final, ledger.Head.Number)
	}
	return nil
}

// Repair puts both inboxes back on the true history, with a plan computed from the ledgers alone.
// It refuses while the ledgers cannot tell whether some transfer has been carried out.
func Repair(bridge Bridge) Task { return repairTask(bridge, false) }

// ForcedRepair is Repair, for an admin who accepts what the plan assumes of those transfers.
func ForcedRepair(bridge Bridge) Task { return repairTask(bridge, true) }

func repairTask(bridge Bridge, force bool) Task {
	return func(ctx context.Context) (Proposal, error) {
		proposal, _, err := planRepair(ctx, bridge, force)
		return proposal, err
	}
}

// CheckRepair lets anyone verify the admin's repair. It fails unless the scheduled repairs are exactly the plan.
// Unless forced, it also fails where Repair would refuse. It returns a sentence that says what matches, and as of which blocks.
func CheckRepair(ctx context.Context, bridge Bridge, force bool) (string, error) {
	proposal, mismatches, err := planRepair(ctx, bridge, force)
	if err != nil {
		return "", err
	}
	for _, call := range proposal.Calls {
		if !call.timelock.pending() {
			mismatches = append(mismatches, fmt.Errorf("%s: the plan's call %s is not scheduled", call.Contract.Side, call.ID()))
		}
	}
	if len(mismatches) > 0 {
		return "", fmt.Errorf("%w%s", errors.Join(mismatches...), asOf(proposal.premises...))
	}
	return fmt.Sprintf("The scheduled repairs are exactly the %d calls that the ledgers give%s.", len(proposal.Calls), asOf(proposal.premises...)), nil
}

// planRepair proposes the repair, and returns an error for each scheduled repair that is not part of the plan.
func planRepair(ctx context.Context, bridge Bridge, force bool) (proposal Proposal, mismatches []error, err error) {
	snapshot, err := readPaused(ctx, bridge)
	if err != nil {
		return Proposal{}, nil, err
	}
	plan := repair.NewPlan(snapshot.Reconciliation)
	for _, doubt := range plan.Doubts {
		if !force {
			return Proposal{}, nil, fmt.Errorf("no plan: %s. `trestle audit` lists such transfers, and --force accepts them as they are listed", doubt)
		}
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("WARNING: %s.", doubt))
	}

	// The Vault comes first, because only its repair can fail for lack of backing.
	for _, contract := range bridge {
		r, calls := contract.read(ctx), plan.Calls(contract.Side)
		proposal.premises = append(proposal.premises, premise{contract, snapshot.Ledgers[contract.Side].Head})
		proposal.Notes = append(proposal.Notes, describe(contract, plan.Inbox(contract.Side))...)
		for part, data := range calls {
			proposal.Calls = append(proposal.Calls, r.timelocked(r.endpoint(), data,
				"repair, part %d of %d, ending epoch %d", part+1, len(calls), plan.Inbox(contract.Side).Epoch+uint64(part)))
		}

		scheduled := r.roles().Scheduled
		if r.err != nil {
			return Proposal{}, nil, r.err
		}
		for _, change := range scheduled {
			planned := slices.ContainsFunc(proposal.Calls, func(c Call) bool { return c.Contract == contract && c.ID() == change.Id })
			if functionOf(change) == "repair" && !planned {
				mismatches = append(mismatches, fmt.Errorf("%s: the scheduled repair %#x is not in the plan", contract.Side, change.Id))
				proposal.Notes = append(proposal.Notes, fmt.Sprintf("WARNING: %v. Cancel it.", mismatches[len(mismatches)-1]))
			}
		}
	}

	for _, debt := range plan.ForgedDebts {
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("void %s of the debt to %s", protocol.Amount(debt.Amount.Uint64()), debt.Creditor))
	}
	for _, debt := range plan.RestoredDebts {
		proposal.Notes = append(proposal.Notes, fmt.Sprintf("restore %s of the debt to %s", protocol.Amount(-debt.Amount.Int64()), debt.Creditor))
	}
	proposal.Notes = append(proposal.Notes, fmt.Sprintf("backing needed: %s", plan.NeededBacking))
	if plan.Shortfall > 0 {
		proposal.Obstacle = fmt.Errorf("first send %s of the token %s to the Vault, %s", plan.Shortfall, bridge[protocol.Ashgrove].Token, snapshot.Payee())
	}
	return proposal, mismatches, nil
}

// readPaused audits the bridge once both pauses are final, so that everyone computes the same plan.
func readPaused(ctx context.Context, bridge Bridge) (*audit.Snapshot, error) {
	for _, contract := range bridge {
		if r := contract.read(ctx); r.err != nil {
			return nil, r.err
		} else if !r.status.Paused {
			return nil, fmt.Errorf("%s is not paused%s: run `trestle admin pause` first", contract.Side, asOf(r.premise()))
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
			lines = append(lines, fmt.Sprintf("%s lane %d: in order at entry %d, with %s due", contract.Side, number, lane.Cursor.Count, lane.InFlight))
			continue
		}
		lines = append(lines, fmt.Sprintf("%s lane %d: move the cursor from entry %d to %d, mark %d later entries void, leave %s due",
			contract.Side, number, lane.Found.Count, lane.Cursor.Count, lane.Voids, lane.InFlight))
	}
	if !inbox.Sound() && !inbox.InService && !inbox.Retired {
		lines = append(lines, fmt.Sprintf("WARNING: the %s is waiting, and cannot be repaired yet. Leave it paused, finish the move, and run this again.", contract.Side.Contract()))
	}
	return lines
}
