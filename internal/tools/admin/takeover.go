package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

// Takeover gives a bridge of version 1 to the one that was deployed to take it over: Close, then the signers' endorsements
// of Statements, then HandOver. The calls go to the old ends, from an admin that need not have an executor yet.
type Takeover struct {
	// Bridge is the new one, whose file names the old ends.
	Bridge Bridge
	// Audit is version 1's own, of the drained bridge. Statements and HandOver need it until an end has handed over.
	Audit *version1.Audit
}

// oldEnd is an end of version 1, read at the same block as the new contracts on its ledger.
type oldEnd struct {
	version1.Status
	heir *viewBatch
}

// Close has both old ends refuse new transfers for good. A bridge with only one end closed could never be drained.
func (t Takeover) Close() Task {
	return func(ctx context.Context) (proposal Proposal, _ error) {
		ends, err := t.read(ctx)
		if err == nil {
			proposal.Notes, err = t.verify(ctx, ends)
		}
		for i := 0; i < len(ends) && err == nil; i++ {
			err = proposal.add(ends[i].heir, ends[i].close)
		}
		return proposal, err
	}
}

func (e oldEnd) close(r *viewBatch) ([]Call, error) {
	if e.Successor == r.contract.Custodian {
		return nil, nil
	}
	call := r.timelocked(r.contract.Version1, version1.PackClose(r.contract.Custodian),
		"close the old %s for good, and name %s as its successor", r.contract.Side.Contract(), r.contract.Custodian)
	call.byPlainAccount = true
	return []Call{call}, nil
}

// Drained is a task with no calls, which fails until the old bridge has delivered everything, with finality.
func (t Takeover) Drained() Task {
	return func(ctx context.Context) (Proposal, error) {
		drained, err := t.readDrained(ctx)
		if err != nil {
			return Proposal{}, err
		}
		at := asOf(drained.ends[0].heir.premise(), drained.ends[1].heir.premise())
		return Proposal{Notes: append(drained.warnings, "The old bridge is closed and can deliver nothing more, with finality"+at+".")}, nil
	}
}

// Statements verifies the takeover, and returns what a signer signs for each of the contracts whose old end has yet to hand over.
func (t Takeover) Statements(ctx context.Context, contracts []*Contract) (notes []string, statements []Statement, err error) {
	drained, err := t.readAudited(ctx)
	if err == nil {
		notes, err = t.verify(ctx, drained.ends)
	}
	if err != nil {
		return nil, nil, err
	}
	for _, contract := range contracts {
		if end := drained.ends[contract.Side]; end.InPhase() == version1.Closed {
			statements = append(statements, end.statement())
		}
	}
	return append(notes, drained.warnings...), statements, nil
}

func (e oldEnd) statement() Statement {
	contract := e.heir.contract
	return Statement{
		Side: contract.Side, signers: e.Signers, AsOf: e.heir.premise().String(), Digest: e.HandoverDigest(contract.End),
		Summary: fmt.Sprintf("hand the old %s over to %s", contract.Side.Contract(), e.Successor),
	}
}

// HandOver gives the dollars or the right to mint to each of the contracts, which opens it.
func (t Takeover) HandOver(contracts []*Contract, endorsements []protocol.Signature) Task {
	return func(ctx context.Context) (proposal Proposal, _ error) {
		drained, err := t.readAudited(ctx)
		if err == nil {
			_, err = t.verify(ctx, drained.ends)
		}
		for i := 0; i < len(contracts) && err == nil; i++ {
			end := drained.ends[contracts[i].Side]
			err = proposal.add(end.heir, func(r *viewBatch) ([]Call, error) { return end.handOver(r, endorsements) })
		}
		proposal.Notes, proposal.isStep = drained.warnings, true // Only the next reading shows whether a call has moved every dollar.
		return proposal, err
	}
}

func (e oldEnd) handOver(r *viewBatch, endorsements []protocol.Signature) ([]Call, error) {
	switch {
	case r.status.InPhase() != bridge.Waiting:
		return nil, nil
	case e.isRetired():
		summary := "move more of the dollars, whose token limits a transfer, to " + e.Successor.Hex()
		return []Call{{Contract: r.contract, To: r.contract.Version1, Data: version1.PackHandOver(nil), Summary: summary}}, nil
	case e.Paused:
		return nil, errors.New("a paused end cannot hand over: find out why the old one was paused, and resume it with version 1's program")
	}
	statement := e.statement()
	quorum, err := r.quorum(statement.Digest, endorsements)
	call := r.immediate(r.contract.Version1, version1.PackHandOver(quorum), "%s", statement.Summary)
	call.byPlainAccount = true
	return []Call{call}, err
}

func (t Takeover) read(ctx context.Context) (ends [2]oldEnd, err error) {
	for side, contract := range t.Bridge {
		// SECURITY: by the file of a later move, verify would take the custodian's code on trust.
		if contract.Version1 == (common.Address{}) || len(contract.Earlier) > 0 {
			return ends, errors.New("the deployment file is not a takeover's: give the one that `trestle deploy` wrote for a predecessor of version 1")
		}
		end := oldEnd{heir: contract.read(ctx)}
		if end.heir.err != nil {
			return ends, end.heir.err
		}
		if end.Status, err = version1.ReadStatus(ctx, end.heir.branch, end.heir.head.Hash); err != nil {
			return ends, contract.wrap(fmt.Errorf("read the old %s: %w", contract.Side.Contract(), err))
		}
		if ends[side] = end; end.isRetired() && end.Successor != contract.Custodian {
			return ends, contract.wrap(fmt.Errorf("the old %s has handed over to %s: give the file that has that custodian", contract.Side.Contract(), end.Successor))
		}
	}
	return ends, nil
}

func (t Takeover) deployment() protocol.Deployment { return t.Bridge.ForAudit().Deployment() }

// verify checks the new contracts, and describes their settings, which only a person can judge.
//
// SECURITY: an old end asks its successor only for its predecessor and its token, which any contract can answer.
func (t Takeover) verify(ctx context.Context, ends [2]oldEnd) (notes []string, _ error) {
	var pair [2]deploy.Contract
	for side, contract := range t.Bridge {
		pair[side] = deploy.At(contract.Nodes, t.deployment(), contract.Side)
		if err := cmp.Or(pair[side].VerifyCode(ctx, ends[side].heir.head.Hash), pair[side].VerifyCreation(ctx)); err != nil {
			return nil, contract.wrap(fmt.Errorf("the new bridge: %w", err))
		}
		described, err := ends[side].compareSettings()
		if err != nil {
			return nil, err
		}
		notes = append(notes, described...)
	}
	return append(notes, "Of each cap, the lower of the old and the new will apply."), deploy.VerifyPair(ctx, pair)
}

// compareSettings lists the new end's settings, and then those of the old end that differ.
func (e oldEnd) compareSettings() ([]string, error) {
	settings := func(r *viewBatch) []string {
		return slices.DeleteFunc(r.describeSettings(), func(text string) bool { return strings.HasPrefix(text, line("room", "")) })
	}
	r, old := e.heir, *e.heir
	old.status = e.Status.Status
	news, olds := settings(r), settings(&old)
	if r.status.HasSlot() {
		news = append(news, line("coordinators", "%v", r.coordinators()))
	}
	side := r.contract.Side
	notes := slices.Insert(news, 0, fmt.Sprintf("%s: the new %s %s has this build's code, and is %s. Its settings are:", side, side.Contract(), r.endpoint(), r.describeState()))
	if olds = slices.DeleteFunc(olds, func(text string) bool { return slices.Contains(notes, text) }); len(olds) > 0 {
		notes = append(append(notes, fmt.Sprintf("%s: the old %s %s differs in these:", side, side.Contract(), old.endpoint())), olds...)
	}
	return notes, cmp.Or(r.err, old.err)
}

// pauseVersion1 pauses the old end, which is in service until it hands over.
func (r *viewBatch) pauseVersion1(ctx context.Context) Call {
	old, err := version1.ReadStatus(ctx, r.branch, r.head.Hash)
	call := r.pause(old.Status, "pause version 1, which is still in service")
	r.err = r.contract.wrap(err)
	return call
}
