package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
)

// forcedAuditWithin is the most that a forced resume waits for the audit.
const forcedAuditWithin = 30 * time.Second

// mostOpenBlocks is the most blocks since a finality tag whose state a resume reads.
const mostOpenBlocks = 256

// Resume resumes the contracts, unless the audit finds a fault. Unless forced, it also requires that the audit can be made,
// that it has no doubt, and that whatever made the state good is final.
func Resume(bridge Bridge, contracts []*Contract, force bool) Task {
	r := &resumption{bridge: bridge, contracts: contracts, force: force, pauses: map[*Contract]pause{}, histories: map[*Contract]common.Hash{}}
	return r.propose
}

// resumption is one run of Resume.
//
// SECURITY: it remembers what it read before its first audit, so that after a wait it neither ends a later pause nor goes on
// without an earlier command. The audit shows neither stolen keys nor whether they have been replaced.
type resumption struct {
	bridge    Bridge
	contracts []*Contract
	force     bool

	pauses    map[*Contract]pause
	histories map[*Contract]common.Hash
	// backedAt is Ashgrove's block in the first audit that found the bridge sound.
	backedAt ethrpc.Header
}

// pause names its block, because a reorg can put another pause under the same ID.
type pause struct {
	id    uint64
	block common.Hash
}

func (s *resumption) propose(ctx context.Context) (Proposal, error) {
	proposal, err := onEach(s.contracts, s.call)(ctx)
	if err != nil || len(proposal.Calls) == 0 {
		return proposal, err
	}
	if s.force {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, forcedAuditWithin)
		defer cancel()
	}
	snapshot, err := s.bridge.audit(ctx)
	if err != nil && s.force && !errors.Is(err, audit.ErrUnsettled) {
		proposal.Notes = []string{fmt.Sprintf("Forced: the bridge could not be audited, and a monitor will pause it again if its state is bad (%v).", err)}
		return proposal, nil
	} else if err != nil {
		return Proposal{}, fmt.Errorf("audit before resuming: %w", err)
	}
	if err = checkGood(snapshot); err == nil && !s.force {
		err = s.checkSettled(ctx, snapshot)
	}
	proposal.Notes = []string{"The audit finds the bridge sound."}
	return proposal, err
}

func (s *resumption) call(r *viewBatch) ([]Call, error) {
	if err := s.checkSamePause(r); err != nil || !r.status.Paused {
		return nil, err
	}
	if !isAsAtFirst(s.histories, r.contract, r.holder(Admin).History) {
		return nil, fmt.Errorf("%w: see `trestle admin status`, and then run this again", errHistoryMoved)
	}
	last, other := r.status.LastPause, s.bridge[r.contract.Side.Other()]
	read, remark := other.read, ""
	if s.force {
		read = other.readAnyAge
	}
	remote := read(r.ctx)
	cures := remote.status.Cures
	if remote.err != nil && s.force { // Too few cures only make a monitor readier to pause.
		cures, remark = last.OtherCures, fmt.Sprintf(", as the last resume did (%v)", remote.err)
	} else if err := s.checkSamePause(remote); err != nil {
		return nil, err
	}
	return []Call{r.immediate(r.endpoint(), endpoint.PackResume(last.Id, cures),
		"resume from pause %d, paused since block %d, naming %d cures of %s%s", last.Id, last.PausedAt, cures, other.ledgerName(), remark)}, nil
}

func (s *resumption) checkSamePause(r *viewBatch) error {
	if r.err != nil {
		return r.err
	}
	began, err := r.branch.RPC.HeaderByNumber(r.ctx, max(r.status.LastPause.PausedAt, r.contract.DeployedAt))
	if err == nil && !isAsAtFirst(s.pauses, r.contract, pause{r.status.LastPause.Id, began.Hash}) {
		err = fmt.Errorf("%s has been paused again since this command began: find out why, and then run this again", r.contract)
	}
	return err
}

func isAsAtFirst[T comparable](firsts map[*Contract]T, contract *Contract, now T) bool {
	if _, isSeen := firsts[contract]; !isSeen {
		firsts[contract] = now
	}
	return firsts[contract] == now
}

// checkGood requires a state that a monitor would leave running.
func checkGood(snapshot *audit.Snapshot) error {
	if (snapshot.Ledgers[0].Status.WindingDown || snapshot.Ledgers[1].Status.WindingDown) && snapshot.Ratio.SharedAt == 0 {
		return errors.New("not resuming: a wind-down has begun, and `trestle admin share-loss` has not been executed")
	}
	if report := audit.Judge(snapshot, 0, 0); !report.Sound {
		return fmt.Errorf("not resuming: the audit finds %d faults, such as this one. `trestle audit` lists them, and `repair`, `refill` or `rebook` cures them\n  %s",
			len(report.Faults), report.Faults[0])
	}
	return nil
}

func (s *resumption) checkSettled(ctx context.Context, snapshot *audit.Snapshot) error {
	if err := checkRepaired(snapshot); err != nil {
		return fmt.Errorf("not resuming: %w", err)
	}
	return s.checkBalanceFinal(s.bridge.readAudited(ctx, snapshot, protocol.Ashgrove), snapshot.Ledgers[protocol.Ashgrove].Finality)
}

// checkBalanceFinal requires that the Escrow has held what is booked in every block that is not final.
//
// SECURITY: a loss may have been paid back without a refill. That payment is another account's, so a reorg can drop it and keep the resume.
func (s *resumption) checkBalanceFinal(r *viewBatch, rule protocol.Confirmations) error {
	if r.err != nil {
		return r.err
	}
	final := min(max(rule.FinalBlock(lastLane, r.head.Number), r.contract.DeployedAt), r.head.Number)
	if isTagged := rule.Tag != protocol.NoTag; !isTagged || r.head.Number-final <= mostOpenBlocks {
		if err := r.checkSoundSince(final); !isTagged || err == nil || errors.Is(err, ErrTooEarly) {
			return err
		}
	}
	// A node has no state at a distant tag. The proof is then a refill or a good audit, once its block is final.
	if r.isCorrectedInThisPause() {
		return r.checkSoundSince(min(r.deepest(), r.head.Number))
	}
	if block, err := r.nodes.HeaderByNumber(r.ctx, s.backedAt.Number); err != nil || block.Hash != s.backedAt.Hash {
		s.backedAt = r.head
	}
	if s.backedAt.Number > final {
		return fmt.Errorf("%w: the state since the %s block cannot be read, so only --wait can see the backing of block %d become final", ErrTooEarly, rule.Tag, s.backedAt.Number)
	}
	return nil
}

func (r *viewBatch) checkSoundSince(from uint64) error {
	nodes := r.nodes
	sound, err := ethrpc.Each(r.ctx, nodes, int(r.head.Number-from), func(ctx context.Context, i int) (bool, error) {
		block, err := nodes.HeaderByNumber(ctx, from+uint64(i))
		if err != nil {
			return false, err
		}
		return bridge.View(ctx, nodes, r.contract.Custodian, block.Hash, escrow.PackIsSound(), escrow.UnpackIsSound)
	})
	if i := slices.Index(sound, false); err == nil && i >= 0 {
		err = fmt.Errorf("%w: the Escrow was short in block %d, and what it has been given since is not final", ErrTooEarly, from+uint64(i))
	}
	return r.contract.wrap(err)
}
