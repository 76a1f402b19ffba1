package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// Move takes a bridge to its successor, one end at a time: the signers endorse its Statement, and the admin runs HandOver.
//
// SECURITY: the Minter goes first, and the Vault only once that is final. The old Minter would take a burn to the new Vault's
// address, which would be lost, and no contract can see the other ledger.
type Move struct {
	From Bridge
	To   protocol.Deployment
	// ValidBefore is when the endorsements expire. Every signer must be given the same time.
	ValidBefore time.Time
}

// Statements verifies the move, and returns what a signer signs for the end that is next, if that is among the contracts.
func (m Move) Statements(ctx context.Context, contracts []*Contract) (notes []string, statements []Statement, err error) {
	ends, notes, err := m.readVerified(ctx, m.successor())
	if err != nil {
		return nil, nil, err
	}
	r, err := m.next(ends, contracts)
	if err != nil || r == nil {
		return notes, nil, err
	}
	err = r.checkValidBefore(unix(m.ValidBefore), r.head.Time+r.timelockLength())
	return notes, []Statement{m.statement(r)}, cmp.Or(r.err, err)
}

// HandOver puts the successor of the end that is next into service, if that is among the contracts.
func (m Move) HandOver(contracts []*Contract, endorsements []protocol.Signature) Task {
	successor := m.successor()
	return func(ctx context.Context) (Proposal, error) {
		ends, notes, err := m.readVerified(ctx, successor)
		if err != nil {
			return Proposal{}, err
		}
		proposal, err := m.handOver(ends, contracts, endorsements)
		proposal.Notes = append(notes, proposal.Notes...)
		return proposal, err
	}
}

func (m Move) handOver(ends [2]*viewBatch, contracts []*Contract, endorsements []protocol.Signature) (proposal Proposal, _ error) {
	r, err := m.next(ends, contracts)
	if err != nil || r == nil {
		return Proposal{premises: []premise{ends[0].premise(), ends[1].premise()}}, err
	}
	if r.contract.Side == protocol.Brindle {
		proposal.Notes = []string{"The Minter moves first. Once that is final, the signers endorse the Vault's handover."}
	}
	err = proposal.add(r, func(r *viewBatch) ([]Call, error) {
		statement, until := m.statement(r), unix(m.ValidBefore)
		quorum, err := r.quorum(statement.Digest, endorsements)
		if err != nil {
			return nil, fmt.Errorf("the next step is to %s: %w", statement.Summary, err)
		}
		call := r.timelocked(r.endpoint(), endpoint.PackHandOver(r.contract.End.Bridge, new(big.Int).SetUint64(until), quorum), "%s", statement.Summary)
		soonest := r.head.Time + call.timelock.length
		if call.timelock.pending() {
			soonest = max(r.head.Time, call.timelock.readyAt)
		}
		if until <= soonest {
			return nil, fmt.Errorf("the endorsements expire before the handover can be executed, at %s: ask for new ones", formatTime(soonest))
		}
		return []Call{call}, nil
	})
	return proposal, err
}

// IsInUse reports whether From was opened with the successor's file.
func (m Move) IsInUse() bool {
	return m.From[protocol.Ashgrove].End.Bridge == m.To.Ashgrove.Bridge && m.From[protocol.Brindle].End.Bridge == m.To.Brindle.Bridge
}

// successor returns the same ledgers by the successor's file, which works both before and after a handover.
func (m Move) successor() (next Bridge) {
	for side, old := range m.From {
		next[side] = new(*old)
		next[side].End = m.To.End(old.Side)
	}
	return next
}

func (m Move) statement(r *viewBatch) Statement {
	successor := r.contract.End.Bridge
	return Statement{
		Side: r.contract.Side, signers: r.status.Signers, AsOf: r.premise().String(),
		Digest:  r.contract.HandoverDigest(r.endpoint(), successor, unix(m.ValidBefore)),
		Summary: fmt.Sprintf("hand the %s over to %s", r.contract.Side.Contract(), successor),
	}
}

// readVerified reads both ledgers by the successor's file, and checks the successor's contracts.
//
// SECURITY: an end asks its successor only for its inbox, which any contract can answer.
func (m Move) readVerified(ctx context.Context, successor Bridge) (ends [2]*viewBatch, notes []string, err error) {
	var pair [2]deploy.Contract
	for side, old := range m.From {
		if ends[side], err = m.readSuccessor(ctx, successor[side]); err != nil {
			return ends, nil, err
		}
		pair[side] = deploy.At(old.Nodes, m.To, old.Side)
		if err := cmp.Or(pair[side].VerifyCode(ctx, ends[side].head.Hash), pair[side].VerifyCreation(ctx)); err != nil {
			return ends, nil, old.wrap(fmt.Errorf("the successor: %w", err))
		}
		notes = append(notes, fmt.Sprintf("%s: the successor %s has this build's code%s.", old, m.To.End(old.Side).Bridge, ends[side].describeNewSlot()))
		if ends[side].err != nil {
			return ends, nil, ends[side].err
		}
	}
	return ends, notes, deploy.VerifyPair(ctx, pair)
}

// describeNewSlot says how the successor differs in the one setting that it does not take over, as the end of a sentence.
func (r *viewBatch) describeNewSlot() string {
	switch slot := view(r, r.contract.End.Bridge, endpoint.PackSlot(), endpoint.UnpackSlot); slot {
	case r.status.Contracts.Slot:
		return ""
	case common.Address{}:
		return ", and unlike its predecessor it takes any number of deliveries a block"
	default:
		listed := view(r, slot, bridge.Slot.PackCoordinators(), bridge.Slot.UnpackCoordinators)
		return fmt.Sprintf(", and unlike its predecessor it takes one delivery a block, with the coordinators %v", listed)
	}
}

// next returns the ledger whose end has to hand over next, or nil if that is none of the contracts.
func (m Move) next(ends [2]*viewBatch, contracts []*Contract) (*viewBatch, error) {
	isWanted := func(r *viewBatch) bool { return !r.hasMoved() && slices.Contains(contracts, m.From[r.contract.Side]) }
	switch vault, minter := ends[protocol.Ashgrove], ends[protocol.Brindle]; {
	case isWanted(minter):
		return minter, nil
	case !isWanted(vault):
		return nil, nil
	case !minter.hasMoved():
		return nil, fmt.Errorf("the Minter must hand over before the Vault, and has not%s", asOf(minter.premise()))
	default:
		return vault, minter.checkLoggedFinal("the Minter's handover", "HandedOver", minter.contract.Predecessor())
	}
}

func (r *viewBatch) hasMoved() bool { return r.endpoint() == r.contract.End.Bridge }

// readSuccessor reads a ledger by the successor's file, which must be the present one or add one end to it.
func (m Move) readSuccessor(ctx context.Context, successor *Contract) (*viewBatch, error) {
	old, end := m.From[successor.Side], successor.End
	switch {
	case len(end.Earlier) == 0 || !slices.Equal(end.Earlier, old.Ends()) && !slices.Equal(end.Ends(), old.Ends()):
		return nil, old.wrap(fmt.Errorf("%s was not deployed as the successor of %s", end.Bridge, old.End.Bridge))
	case end.ChainID != old.ChainID || end.Token != old.Token || end.Inbox != old.Inbox || end.Custodian != old.Custodian:
		return nil, old.wrap(errors.New("the successor's file names another chain, token, inbox or custodian"))
	}
	r := successor.read(ctx)
	if r.err == nil && !r.hasMoved() && r.endpoint() != end.Predecessor() {
		return nil, old.wrap(fmt.Errorf("%s was not deployed as the successor of %s, which is in service", end.Bridge, r.endpoint()))
	}
	return r, r.err
}
