package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

// drainedBridge is a bridge of version 1 in which no transfer is under way and none can start, with finality.
type drainedBridge struct {
	ends [2]oldEnd
	// changedAt has each ledger's last block that changed what the signers endorse.
	changedAt [2]uint64
	warnings  []string
}

// readDrained reads both ledgers, and fails unless the old bridge is drained.
//
// SECURITY: the two states may be of any two moments. A closed Vault's outbox never grows, and a closed Minter's grows
// only by refunds of that outbox's deposits. So once each inbox has consumed the other's whole outbox, that stays true.
// A retired end keeps the state with which it handed over, so the same test holds when one ledger has already moved.
func (t Takeover) readDrained(ctx context.Context) (drained drainedBridge, err error) {
	if drained.ends, err = t.read(ctx); err != nil {
		return drained, err
	}
	if err := cmp.Or(drained.ends[0].checkClosed(), drained.ends[1].checkClosed()); err != nil {
		return drained, err
	}
	for _, side := range protocol.Sides {
		if err := drained.checkDelivered(ctx, side); err != nil {
			return drained, err
		}
	}
	for side, end := range drained.ends {
		drained.changedAt[side], err = end.ChangedAt(ctx, end.heir.branch, end.heir.head.Number)
		if err := cmp.Or(end.heir.contract.wrap(err), end.checkFinal(ctx, "last change", drained.changedAt[side])); err != nil {
			return drained, err
		}
	}
	return drained, nil
}

func (e oldEnd) isRetired() bool { return e.InPhase() == version1.Retired }

func (e oldEnd) checkClosed() error {
	switch contract, at := e.heir.contract, asOf(e.heir.premise()); {
	case e.InPhase() < version1.Closed:
		return fmt.Errorf("the old %s is not closed%s: the admin must first execute `trestle admin takeover close`", contract.Side.Contract(), at)
	case e.Successor != contract.Custodian:
		return fmt.Errorf("the old %s names %s as its successor%s, and the file's custodian is %s", contract.Side.Contract(), e.Successor, at, contract.Custodian)
	}
	return nil
}

// checkDelivered requires that the other end has consumed exactly what the source has queued.
func (d *drainedBridge) checkDelivered(ctx context.Context, source protocol.Side) error {
	destination := d.ends[source.Other()]
	retired := slices.IndexFunc(d.ends[:], oldEnd.isRetired)
	for lane, sent := range d.ends[source].Outbox {
		switch consumed := destination.Cursors[lane]; {
		case consumed.Hash == sent.Hash && consumed.Count == sent.Count:
		case consumed.Count < sent.Count && !destination.isRetired():
			return fmt.Errorf("%w: %d entries of %s's lane %d have yet to be delivered", ErrTooEarly, sent.Count-consumed.Count, source, lane)
		case retired >= 0:
			// A thief or a too-deep reorg can change one end after the other has gone. Version 1's program can then make no repair,
			// so to wait for one would lock every dollar in for good.
			gone := d.ends[retired]
			block, err := version1.RetiredAt(ctx, gone.heir.branch, gone.heir.head.Number)
			if err := cmp.Or(gone.heir.contract.wrap(err), gone.checkFinal(ctx, "handover", block)); err != nil {
				return err
			}
			d.warnings = append(d.warnings, fmt.Sprintf("WARNING: the old %s is retired, and the %d entries that %s consumed in lane %d are not the %d that %s queued. "+
				"A true transfer that is left must be paid by hand, and what was forged is the new bridge's shortfall.",
				gone.heir.contract.Side.Contract(), consumed.Count, source.Other(), lane, sent.Count, source))
		case consumed.Count > sent.Count: // Nodes that lag show this too.
			return fmt.Errorf("%w: %s has consumed entries of lane %d that %s's nodes do not show; if that lasts, run version 1's audit",
				ErrTooEarly, source.Other(), lane, source)
		default:
			return fmt.Errorf("%s has consumed other entries of lane %d than %s queued: run version 1's audit", source.Other(), lane, source)
		}
	}
	return nil
}

// checkFinal requires that a block is final by the old end's own rule, whatever the new end's is.
func (e oldEnd) checkFinal(ctx context.Context, what string, block uint64) error {
	r := e.heir
	rule, err := r.branch.Finality(ctx, e.Status.Status, r.head.Number)
	if err == nil && rule.FinalAt(lastLane, block) > r.head.Number {
		return fmt.Errorf("%w: the old %s's %s, in block %d, is not final%s", ErrTooEarly, r.contract.Side.Contract(), what, block, asOf(r.premise()))
	}
	return r.contract.wrap(err)
}

// readAudited is readDrained, and also requires that the old bridge has nothing to repair.
//
// SECURITY: a drained bridge may have voided a true transfer or debt, or owe a forged one. The new bridge takes what it is given to be true.
func (t Takeover) readAudited(ctx context.Context) (drainedBridge, error) {
	drained, err := t.readDrained(ctx)
	switch {
	case err != nil:
		return drained, err
	case slices.ContainsFunc(drained.ends[:], oldEnd.isRetired):
		return drained, nil // The takeover must be finished, whatever an audit finds.
	case t.Audit == nil:
		return drained, errors.New("the old bridge must be audited first: save what `trestle audit --json` of version 1 prints, and name that file with --audit")
	}
	for side, end := range drained.ends {
		if err := t.Audit.Covers(ctx, end.heir.branch, protocol.Side(side), end.Status, drained.changedAt[side]); err != nil {
			return drained, end.heir.contract.wrap(err)
		}
	}
	repairable, others := t.Audit.Problems()
	if len(repairable) > 0 {
		return drained, fmt.Errorf("the old bridge needs a repair, which only version 1's program can make, and only before the handover: %s", strings.Join(repairable, "; "))
	}
	for _, problem := range others {
		drained.warnings = append(drained.warnings, "WARNING: the audit of the old bridge says that "+problem+".")
	}
	return drained, nil
}
