package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/deploy"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Move takes a bridge to its successor: Close, then the signers' endorsements of Statements, then HandOver.
type Move struct {
	From Bridge
	To   protocol.Deployment
}

// Close refuses new transfers for good, and names the successor. It acts on both ledgers, because a bridge with only
// one end closed can never be drained.
func (m Move) Close() Task {
	closing := onEach(m.From[:], func(r *viewBatch) ([]Call, error) {
		successor := m.To.End(r.contract.Side).Bridge
		if r.status.Successor == successor {
			return nil, nil
		}
		return []Call{r.timelocked(r.endpoint(), endpoint.PackClose(successor), "refuse new transfers for good, and name %s as the successor", successor)}, nil
	})
	return func(ctx context.Context) (Proposal, error) {
		notes, err := m.verifySuccessor(ctx)
		if err != nil {
			return Proposal{}, err
		}
		proposal, err := closing(ctx)
		proposal.Notes = notes
		return proposal, err
	}
}

// Drained is a task with no calls, which fails until the bridge can be handed over.
func (m Move) Drained() Task {
	return func(ctx context.Context) (Proposal, error) {
		final, err := m.readDrained(ctx)
		if err != nil {
			return Proposal{}, err
		}
		premises := []premise{final[0].premise(), final[1].premise()}
		if warnings := leftBehind(final); len(warnings) > 0 {
			return Proposal{Notes: append(warnings, "Nothing more can be delivered. The signers can endorse the handover."), premises: premises}, nil
		}
		return Proposal{Notes: []string{"Both ends are closed and drained, with finality. The signers can endorse the handover."}, premises: premises}, nil
	}
}

// leftBehind warns of each lane in which a retired inbox is not at the end of its source's outbox.
func leftBehind(ends [2]*viewBatch) (warnings []string) {
	for _, side := range protocol.Sides {
		for lane, sent := range ends[side].status.Outbox {
			if consumed := ends[side.Other()].status.Cursors[lane]; consumed.Hash != sent.Hash {
				warnings = append(warnings, fmt.Sprintf("WARNING: the %s is retired, and the %d entries that it consumed in lane %d are not the %d that %s queued. "+
					"`trestle audit` says whether a true transfer is lost.", side.Other().Contract(), consumed.Count, lane, sent.Count, side))
			}
		}
	}
	return warnings
}

// Statements verifies the move, and returns what a signer signs for each of the contracts that has yet to hand over.
func (m Move) Statements(ctx context.Context, contracts []*Contract) (notes []string, statements []Statement, err error) {
	final, err := m.readDrained(ctx)
	if err != nil {
		return nil, nil, err
	}
	if notes, err = m.verifySuccessor(ctx); err != nil {
		return nil, nil, err
	}
	for _, contract := range contracts {
		if r := final[contract.Side]; r.status.InPhase() == bridge.Closed {
			statements = append(statements, r.handoverStatement())
		}
	}
	return append(notes, leftBehind(final)...), statements, nil
}

// HandOver gives the backing or the right to mint to the successor, on each of the contracts.
func (m Move) HandOver(contracts []*Contract, endorsements []protocol.Signature) Task {
	return func(ctx context.Context) (Proposal, error) {
		if _, _, err := m.Statements(ctx, nil); err != nil {
			return Proposal{}, err
		}
		return handOver(ctx, contracts, endorsements)
	}
}

func handOver(ctx context.Context, contracts []*Contract, endorsements []protocol.Signature) (Proposal, error) {
	more := endpoint.PackHandOver(nil)
	proposal, err := onEach(contracts, func(r *viewBatch) ([]Call, error) {
		if r.status.InPhase() == bridge.Retired {
			if !r.hasAssets() {
				return nil, nil
			}
			return []Call{r.immediate(r.endpoint(), more, "move more of the dollars, whose token limits a transfer, to %s. "+
				"It opens once it has them all, and any account can repeat this call", r.status.Successor)}, nil
		}
		if r.status.Paused {
			return nil, errors.New("a paused end cannot hand over: find out why it was paused, and resume it")
		}
		statement := r.handoverStatement()
		quorum, err := r.quorum(statement.Digest, endorsements)
		return []Call{r.immediate(r.endpoint(), endpoint.PackHandOver(quorum), "%s", statement.Summary)}, err
	})(ctx)
	proposal.isStep = len(proposal.Calls) == 1 && bytes.Equal(proposal.Calls[0].Data, more)
	proposal.isUnfinished = func(ctx context.Context) bool {
		return slices.ContainsFunc(proposal.Calls, func(call Call) bool {
			r := call.Contract.read(ctx)
			return r.hasAssets() || r.err != nil
		})
	}
	return proposal, err
}

// hasAssets reports whether an end has yet to finish a handover. The references are the last thing that it gives up.
func (r *viewBatch) hasAssets() bool {
	references := bindings.NewReferences()
	return view(r, r.status.References, references.PackEndpoint(), references.UnpackEndpoint) == r.endpoint()
}

// verifySuccessor checks the successor's contracts, and describes their settings, which only a person can judge.
//
// SECURITY: the old contracts ask a successor only for its predecessor and its token, which any contract can answer.
func (m Move) verifySuccessor(ctx context.Context) (notes []string, err error) {
	next := NewBridge(m.To, m.From[protocol.Ashgrove].Nodes, m.From[protocol.Brindle].Nodes)
	var pair [2]deploy.Contract
	for side, contract := range next {
		old := m.From[side]
		if contract.ChainID != old.ChainID || contract.Token != old.Token {
			return nil, old.wrap(errors.New("the successor's file names another chain or token"))
		}
		contract.Fresh = old.Fresh
		r := contract.read(ctx)
		predecessor := view(r, r.endpoint(), endpoint.PackPredecessor(), endpoint.UnpackPredecessor)
		if r.err != nil {
			return nil, r.err
		}
		if predecessor != old.End.Bridge {
			return nil, old.wrap(fmt.Errorf("%s was not deployed as the successor of %s", r.endpoint(), old.End.Bridge))
		}
		pair[side] = deploy.At(contract.Nodes, m.To, contract.Side)
		if err := cmp.Or(pair[side].VerifyCode(ctx, r.head.Hash), pair[side].VerifyCreation(ctx)); err != nil {
			return nil, old.wrap(fmt.Errorf("the successor: %w", err))
		}
		notes = append(notes, fmt.Sprintf("%s: the successor %s has this build's code, and these settings:", contract.Side, r.endpoint()))
		if notes = append(notes, r.describeSettings()...); r.err != nil {
			return nil, r.err
		}
	}
	return notes, deploy.VerifyPair(ctx, pair)
}

// readDrained returns each ledger's final state, once that shows the bridge ready to hand over. It checks the newest
// state too, which gives the truer reason for a refusal, and shows a repair or a new successor that is not yet final.
func (m Move) readDrained(ctx context.Context) (final [2]*viewBatch, err error) {
	var newest [2]*viewBatch
	for side, contract := range m.From {
		r := contract.read(ctx)
		if r.err != nil {
			return final, r.err
		}
		block, err := r.branch.RPC.HeaderByNumber(ctx, max(r.status.Depth().FinalBlock(lastLane, r.head.Number), contract.DeployedAt))
		newest[side], final[side] = r, contract.readAt(ctx, contract.Nodes, block, err)
		if final[side].err != nil {
			return final, final[side].err
		}
	}
	if err := checkDrained([2]bridge.Status{newest[0].status, newest[1].status}, m.To); err != nil {
		return final, fmt.Errorf("%w%s", err, asOf(newest[0].premise(), newest[1].premise()))
	}
	isFinal := checkDrained([2]bridge.Status{final[0].status, final[1].status}, m.To) == nil
	for side, r := range final {
		if !isFinal {
			break
		}
		isTagged, err := r.isUnchangedSinceTag()
		if err != nil {
			return final, r.contract.wrap(err)
		}
		isFinal = isTagged && r.handoverStatement().Digest == newest[side].handoverStatement().Digest
	}
	if !isFinal {
		return final, fmt.Errorf("%w: both ends are closed and drained, but not yet with finality", ErrTooEarly)
	}
	if newest[0].status.InPhase() == bridge.Retired || newest[1].status.InPhase() == bridge.Retired {
		return final, nil // The move must be finished, whatever the audit finds.
	}
	return final, m.checkInOrder(ctx)
}

// checkInOrder requires that there is nothing to repair.
//
// SECURITY: a drained bridge may have voided a true transfer or debt, or owe a forged one, and no successor can mend that.
func (m Move) checkInOrder(ctx context.Context) error {
	snapshot, err := m.From.audit(ctx)
	if err != nil {
		return fmt.Errorf("audit before the handover: %w", err)
	}
	if found := snapshot.Reconciliation; !found.InOrder() || len(found.Doubts) > 0 {
		return errors.New("the bridge needs a repair, which cannot be made after the handover: run `trestle audit`")
	}
	return nil
}

// isUnchangedSinceTag reports whether the lanes, the epoch and the choice of a successor are the same as at the finality
// tag, if there is one. The node has no state there, but each of them names the block of its last change or logs it.
func (r *viewBatch) isUnchangedSinceTag() (bool, error) {
	rule, err := r.branch.Finality(r.ctx, r.status, r.head.Number)
	if err != nil || rule.TagLag == 0 {
		return err == nil, err
	}
	tagged, changedAt := r.head.Number-rule.TagLag, r.status.RepairedAt
	for lane := range protocol.Lanes {
		changedAt = max(changedAt, r.status.Outbox[lane].BlockNumber, r.status.Cursors[lane].BlockNumber)
	}
	if changedAt > tagged {
		return false, nil
	}
	closings := ethereum.FilterQuery{Addresses: []common.Address{r.contract.End.Bridge}, Topics: [][]common.Hash{{endpoint.GetABI().Events["Closed"].ID}}}
	// SECURITY: a node can leave a log out, so it must show every closing that the state counts.
	var seen uint64
	for page, err := range ethrpc.PagesBackward(r.ctx, r.branch.RPC, closings, r.contract.DeployedAt, r.head.Number) {
		if err != nil || slices.ContainsFunc(page.Logs, func(log types.Log) bool { return log.BlockNumber > tagged }) {
			return false, err
		}
		if seen += uint64(len(page.Logs)); seen >= r.status.Closings {
			return true, nil
		}
	}
	return false, fmt.Errorf("%w: they show %d of its %d closings", bridge.ErrBadLogs, seen, r.status.Closings)
}

// checkDrained requires that no transfer is under way, and that none can start.
//
// SECURITY: the two states may be of any two moments. A closed Vault's outbox never grows, and a closed Minter's grows
// only by refunds of that outbox's deposits. So once each inbox has consumed the other's whole outbox, that stays true.
// A retired end keeps the state with which it handed over, so the same test holds when one ledger has already moved.
func checkDrained(ends [2]bridge.Status, successor protocol.Deployment) error {
	for _, side := range protocol.Sides {
		switch end := ends[side]; {
		case end.InPhase() < bridge.Closed:
			return fmt.Errorf("%s is not closed: the admin must first execute `trestle admin close`", side)
		case end.Successor != successor.End(side).Bridge:
			return fmt.Errorf("%s names %s as its successor, and the file names %s", side, end.Successor, successor.End(side).Bridge)
		}
	}
	for _, side := range protocol.Sides {
		for lane, sent := range ends[side].Outbox {
			switch consumed := ends[side.Other()].Cursors[lane]; {
			case ends[side.Other()].InPhase() == bridge.Retired:
				// A thief or a too-deep reorg can change an outbox after its inbox has gone. To wait for that inbox would lock every dollar in for good.
			case consumed.Count < sent.Count:
				return fmt.Errorf("%w: %d entries of %s's lane %d have yet to be delivered", ErrTooEarly, sent.Count-consumed.Count, side, lane)
			case consumed.Count > sent.Count: // A node that lags shows this too.
				return fmt.Errorf("%w: %s has consumed entries of lane %d that %s's node does not show; if that lasts, run `trestle audit`",
					ErrTooEarly, side.Other(), lane, side)
			case consumed.Hash != sent.Hash:
				return fmt.Errorf("%s has consumed other entries of lane %d than %s queued: run `trestle audit`", side.Other(), lane, side)
			}
		}
	}
	return nil
}
