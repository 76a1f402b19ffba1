package monitor

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

// maxGap is the most blocks that are read between two heads. A longer gap is treated like a reorg.
const maxGap = ethrpc.MaxParallel

// Bookmark is what the monitor knows of one ledger's past. All of it can be read from the ledger again.
type Bookmark struct {
	// Seen is the newest block that was final at the last head.
	Seen   uint64      `json:"seen"`
	Resume judge.Block `json:"resume"`
	// Named is the other ledger's pause that Resume names, as a protocol.NamedPause.
	Named common.Hash `json:"named,omitzero"`
	// Answered is the ID of the pause that Resume ended, or zero. It identifies the resume when a reorg moves it.
	Answered uint64 `json:"answered"`
	// Orphaned is the highest Answered of a resume that a reorg has removed along with its pause. Both can be included again.
	Orphaned uint64 `json:"orphaned,omitempty"`
	// Opening is the state that the admin accepted with Resume, or that at deployment. It is nil if it is not known.
	Opening *judge.State `json:"opening"`
	// Accepted are the cursors that the admin accepted with Resume, where it was first seen. It is nil if they are not known.
	Accepted *[protocol.Lanes]protocol.Position `json:"accepted,omitempty"`
	// Baseline is nil until the end's opening is final, if the end is a successor.
	Baseline *judge.Baseline `json:"books"`
	// Unreplayed are final blocks of Ashgrove whose backing has not been compared with their parent's.
	Unreplayed BlockRanges `json:"unreplayed,omitempty"`
	// Untraced are final blocks of Ashgrove in which the token's transfers from the vault have not been checked.
	Untraced BlockRanges `json:"untraced,omitempty"`
	// Nudged is one more than the nonce of the last transaction that asked the ledger for a block, or zero.
	Nudged uint64 `json:"nudged,omitempty"`
	// Reviewed is the block up to which all deliveries have been reviewed, and Review is the progress beyond it.
	Reviewed uint64     `json:"reviewed"`
	Review   ReviewPass `json:"review,omitzero"`
}

// follower tracks one ledger's head. Everything that it reads there is state, so no log can hold it up.
type follower struct {
	reader
	bookmark Bookmark

	head     ethrpc.Header
	status   bridge.Status
	state    judge.State
	outbox   *judge.Source // nil until a head has been read
	final    sample        // the newest block that is final for every lane
	pausedAt judge.Block   // the first block of the present pause, or zero
	cache    tallyCache
	replay   replayState
	// shortestGap is the lowest average time between blocks that has been seen, or nil before there are two blocks.
	shortestGap *time.Duration

	// On a ledger that is final by a tag, final goes by the confirmations alone, and only outbox.Final by the tag.
	tagged  *bridge.TaggedOutbox
	donated *judge.State

	roles    *bindings.IGovernanceStatus // nil until they have been read
	rolesErr error
}

// headUpdate is what changed with a new head.
type headUpdate struct {
	before  judge.State // at the last head
	blocks  []sample    // the head, and the blocks between it and the last one
	extends bool        // the last head is known to be an ancestor of this one
	resumed bool        // there is a resume that had not been seen before
	moved   bool        // that resume is the last one again, which a reorg has put into another block
	first   bool        // this is the first head read, so its contents may be old
	skipped bool        // there are blocks between the last head and this one
	// lostBeforePause means that the slack has changed in those blocks, but not since the pause began.
	lostBeforePause bool
}

// advance moves the follower to a new head. It changes nothing if it fails. The usual cost is one round trip, or two if
// heads were skipped. A start or a reorg adds two, and so does a change of the baseline.
func (f *follower) advance(ctx context.Context, head ethrpc.Header) (headUpdate, error) {
	next := *f
	next.head = head
	got, err := next.readHead(ctx, f.head)
	if err != nil {
		return headUpdate{}, err
	}
	finals, err := next.readFinal(ctx, &got)
	if err != nil {
		return headUpdate{}, err
	}
	if err := next.updateBaseline(ctx, &got); err != nil {
		return headUpdate{}, err
	}
	got.lostBeforePause = got.skipped && next.lostBeforePause(ctx, got.before)
	next.noteMissed()
	next.noteBlockTime(slices.Concat(finals, got.blocks))
	next.cache.add(slices.Concat(finals, got.blocks)...) // This comes last, because next shares the cache's memory with f.
	*f = next
	f.recordHead()
	return got, nil
}

// lostBeforePause reports whether the head shows a loss since an earlier state, all of which the block of its pause had shown.
// That block's state may be pruned, and the loss is then taken for a new one.
func (f *follower) lostBeforePause(ctx context.Context, earlier judge.State) bool {
	lostSince := func(state judge.State) bool {
		_, found := new(judge.NewBaseline(f.side, state)).Check(f.side, f.state)
		return found
	}
	if f.pausedAt.Number <= earlier.Block.Number || !lostSince(earlier) {
		return false
	}
	paused, _, err := f.reader.state(ctx, f.pausedAt)
	return err == nil && paused.Epoch == f.state.Epoch && !lostSince(paused)
}

// noteBlockTime compares the head's timestamp with those of its ancestors.
func (f *follower) noteBlockTime(ancestors []sample) {
	for _, a := range ancestors {
		if a.Number >= f.head.Number || a.Time > f.head.Time {
			continue
		}
		gap := time.Duration(f.head.Time-a.Time) * time.Second / time.Duration(f.head.Number-a.Number)
		if f.shortestGap == nil || gap < *f.shortestGap {
			f.shortestGap = &gap
		}
	}
}

// minBlockTime returns the configured value until the ledger disproves it, then the second that go-ethereum guarantees, and
// then zero. A value that is too high would make an honest delivery look premature after a reorg.
func (f *follower) minBlockTime(settings LedgerConfig) time.Duration {
	for _, least := range []time.Duration{settings.MinBlockTime.Duration, min(settings.MinBlockTime.Duration, time.Second)} {
		if f.shortestGap == nil || *f.shortestGap >= least {
			return least
		}
	}
	return 0
}

// readHead reads the state at the head, and the blocks since the last one.
func (f *follower) readHead(ctx context.Context, last ethrpc.Header) (got headUpdate, err error) {
	got.first, got.before = f.outbox == nil, f.state
	var gap []sample
	tasks := []ethrpc.Task{func(ctx context.Context) (err error) {
		f.state, f.status, err = f.reader.state(ctx, blockOf(f.head))
		return err
	}, func(ctx context.Context) error { return confirmHead(ctx, f.RPC, f.head) }}
	if !got.first {
		tasks = append(tasks, f.readRoles())
	}
	if !got.first && f.head.Number > last.Number+1 && f.head.Number-last.Number-1 <= maxGap {
		tasks = append(tasks, func(ctx context.Context) error {
			gap, _ = f.ancestors(ctx, f.head, f.head.Number-last.Number-1) // Without them, the head counts as a reorg.
			return nil
		})
	}
	if err := f.RPC.Parallel(ctx, tasks...); err != nil {
		return got, err
	}
	got.blocks = append([]sample{sampleOf(f.head, f.status)}, gap...)
	got.skipped = !got.first && f.head.Number > last.Number+1
	got.extends = !got.first && got.blocks[len(gap)].Parent == last.Hash
	return got, nil
}

// readRoles returns a task that cannot fail, because the roles must not keep a head from being checked.
func (f *follower) readRoles() ethrpc.Task {
	governance := f.status.Governance
	return func(ctx context.Context) error {
		roles, err := f.asking(false).Roles(ctx, governance, f.head.Hash)
		if f.rolesErr = err; err == nil {
			f.roles = &roles
		}
		return nil
	}
}

// readFinal reads the blocks that the head's state points to, unless they are known: each lane's newest final block, the
// last pause and the last resume.
func (f *follower) readFinal(ctx context.Context, got *headUpdate) ([]sample, error) {
	var tasks []ethrpc.Task
	if got.first {
		tasks = append(tasks, f.readRoles())
	}
	keepsCache := true
	if !got.extends {
		// The cache holds one branch, so all of it is still valid if its newest block is.
		if f.cache = f.cache[:f.cache.from(f.finalHeight())]; len(f.cache) > 0 {
			newest := f.cache[len(f.cache)-1]
			tasks = append(tasks, func(ctx context.Context) (err error) {
				keepsCache, err = f.isCanonical(ctx, newest.Number, newest.Hash)
				return err
			})
		}
	}
	finals := make([]sample, protocol.Lanes)
	for lane := range finals {
		height, cached := f.finalBlock(lane), false
		if back := f.head.Number - height; back < uint64(len(got.blocks)) {
			finals[lane] = got.blocks[back]
		} else if finals[lane], cached = f.cache.at(height); !cached {
			tasks = append(tasks, func(ctx context.Context) (err error) { finals[lane], err = f.sampleAt(ctx, height); return err })
		}
	}
	date := func(block *judge.Block, height uint64) {
		tasks = append(tasks, func(ctx context.Context) (err error) { *block, err = f.block(ctx, height); return err })
	}
	if pausedAt := f.status.LastPause.PausedAt; !f.state.Paused {
		f.pausedAt = judge.Block{}
	} else if pausedAt != f.pausedAt.Number || !got.extends {
		date(&f.pausedAt, pausedAt)
	}
	resume := f.bookmark.Resume
	if other := f.hasOtherResume(got.extends); other && f.state.ResumedAt == 0 {
		resume, f.bookmark.Named = judge.Block{}, common.Hash{}
	} else if other {
		date(&resume, f.state.ResumedAt)
		tasks = append(tasks, func(ctx context.Context) (err error) {
			f.bookmark.Named, err = bridge.View(ctx, f.RPC, f.End.Bridge, f.head.Hash, bridge.Endpoint.PackResumedWith(), bridge.Endpoint.UnpackResumedWith)
			return err
		})
	}
	if err := f.RPC.Parallel(ctx, tasks...); err != nil {
		return nil, err
	}
	// SECURITY: a resume that seemed to lie in the future would be taken for the answer to every later incident.
	if resume.Hash != f.bookmark.Resume.Hash && resume.Time.After(f.state.Block.Time) {
		return nil, fmt.Errorf("the %s node dates the resume in block %d after its head", f.side, resume.Number)
	}

	if !keepsCache {
		f.cache = nil
	}
	got.resumed, f.bookmark.Resume = resume.Hash != f.bookmark.Resume.Hash, resume
	f.outbox, f.final = &judge.Source{Head: f.state.Block, Tip: f.state.Outbox}, finals[protocol.Lanes-1]
	for lane, final := range finals {
		f.outbox.Final[lane] = final.outbox[lane]
	}
	return finals, nil
}

// hasOtherResume reports whether the head's last resume may be a newer one than the bookmark's, or the same one in another
// block. The admin's answer still stands if the node has gone back to before it, or if a reorg has removed it and left
// the pause.
func (f *follower) hasOtherResume(extends bool) bool {
	known, shown := f.bookmark.Resume.Number, f.state.ResumedAt
	if shown == known {
		return shown != 0 && !extends
	}
	return shown > known || (!f.state.Paused && (f.head.Number >= known || f.state.Block.Time.After(f.bookmark.Resume.Time)))
}

// finalBlock returns the newest block whose entries in a lane are final, by the confirmations that the head shows.
func (f *follower) finalBlock(lane int) uint64 {
	return max(f.status.Depth().FinalBlock(lane, f.head.Number), f.DeployedAt)
}

// finalHeight returns the newest block that is final for every lane.
func (f *follower) finalHeight() uint64 { return f.finalBlock(protocol.Lanes - 1) }

// noteMissed records the blocks of Ashgrove that have become final, and those of them that may not have been checked as heads.
func (f *follower) noteMissed() {
	b, final := &f.bookmark, f.finalHeight()
	b.Unreplayed, b.Untraced = b.Unreplayed.below(final+1), b.Untraced.below(final+1) // The node's head may have moved back.
	if seen := max(b.Seen, f.DeployedAt); f.side == protocol.Ashgrove && final > seen {
		if b.Untraced = b.Untraced.with(seen+1, final); final > seen+1 && !f.final.waiting {
			b.Unreplayed = b.Unreplayed.with(seen+1, final)
		}
	}
	b.Seen = final
}

// openBaseline sets the baseline by the state before the last resume, or at deployment, if the node still has that, and
// otherwise by the state at the newest final block.
func (f *follower) openBaseline(ctx context.Context, got *headUpdate) error {
	b := &f.bookmark
	earlier := *b
	if earlier.Answered > f.status.LastPause.Id {
		b.Orphaned = max(b.Orphaned, earlier.Answered)
	}
	if b.Opening, b.Accepted, b.Baseline, b.Answered = nil, nil, nil, 0; f.final.waiting {
		return nil
	}
	since, count := f.DeployedAt, 1
	if b.Resume.Number > since {
		since, count = b.Resume.Number, 2
	}
	var around []judge.State
	var final judge.State
	var err, finalErr error
	_ = f.RPC.Parallel(ctx, // Each task keeps its own error.
		func(ctx context.Context) error { around, err = f.statesUpTo(ctx, since, count); return nil },
		func(ctx context.Context) error {
			final, _, finalErr = f.reader.state(ctx, blockOf(f.final.Header))
			return nil
		})
	switch known := err == nil && around[0].HasSlack(); {
	case !known && since+1-uint64(count) >= f.final.Number: // Only an archive node keeps older state, but any node has this one.
		return err
	case finalErr != nil:
		return finalErr
	case !known && final.HasSlack():
		b.Baseline = new(judge.NewBaseline(f.side, final))
		return nil
	case !known:
		return nil
	}
	baseline, accepted := judge.Open(f.side, around[count-1], around[0], final)
	// SECURITY: a resume can be signed long before it is included, so it accepts a loss from the time of the pause only if
	// that was final. A loss from before the pause is what the resume answers.
	before := around[count-1]
	settled := max(before.PausedAt, before.RepairedAt, f.status.Depth().FinalBlock(protocol.Lanes-1, since))
	if accepted != nil && before.Paused && settled < before.Block.Number {
		states, err := f.statesUpTo(ctx, settled, 1)
		if err != nil && settled >= f.final.Number {
			return err
		} else if err == nil && states[0].HasSlack() && states[0].Slack(f.side).Cmp(accepted.Slack(f.side)) > 0 {
			baseline.Slack, accepted = states[0].Slack(f.side), &states[0]
		} else if err == nil && states[0].HasSlack() && f.isDust(states[0], *accepted) {
			baseline.Slack, accepted = slices.MinFunc([]*big.Int{baseline.Slack, states[0].Slack(f.side)}, (*big.Int).Cmp), &states[0]
		}
	}
	b.Baseline, b.Opening, b.Answered = &baseline, accepted, around[0].Answered
	b.Accepted = new([protocol.Lanes]protocol.Position)
	for lane, cursor := range around[0].Cursors {
		if cursor.Block < since {
			b.Accepted[lane] = cursor.Position
		}
	}
	if got.moved = got.resumed && b.Answered != 0 && (b.Answered == earlier.Answered || b.Answered <= earlier.Orphaned); got.moved {
		b.acceptNoMoreThan(earlier, f.side, final)
	}
	return nil
}

// isDust reports whether the Vault was given something between two states, but under 1% of the shortfall that its resume names. A reorg
// that drops so little must not undo the resume.
func (f *follower) isDust(before, after judge.State) bool {
	gift, named := new(big.Int).Sub(after.Slack(f.side), before.Slack(f.side)), protocol.NamedPause(f.bookmark.Named).Shortfall()
	return f.side == protocol.Ashgrove && named != nil && gift.Sign() > 0 && gift.Cmp(named.Rsh(named, 7)) <= 0
}

// acceptNoMoreThan holds a resume that a reorg has moved to what it accepted at first, or, if it was gone for a while, to
// what the resume before it did.
// SECURITY: the payment that had restored the backing may be gone, and the reorg may have put a theft ahead of the resume.
func (b *Bookmark) acceptNoMoreThan(earlier Bookmark, side protocol.Side, final judge.State) {
	b.Accepted = cmp.Or(earlier.Accepted, new([protocol.Lanes]protocol.Position))
	if b.Opening != nil && (earlier.Opening == nil || earlier.Opening.Slack(side).Cmp(b.Opening.Slack(side)) > 0) {
		b.Opening = earlier.Opening
	}
	if old := earlier.Baseline; old != nil && old.Epoch == b.Baseline.Epoch && final.Epoch == old.Epoch && final.HasSlack() {
		// The old baseline can include a donation that is not final, and the final state can predate a loss that was accepted.
		floor := slices.MinFunc([]*big.Int{old.Slack, final.Slack(side)}, (*big.Int).Cmp)
		if floor.Cmp(b.Baseline.Slack) > 0 {
			b.Baseline.Slack = floor
		}
	}
}

// updateBaseline sets the baseline, and adds donations to it as they become final.
func (f *follower) updateBaseline(ctx context.Context, got *headUpdate) error {
	b := &f.bookmark
	if got.resumed || b.Baseline == nil || b.Baseline.Block < b.Resume.Number {
		if err := f.openBaseline(ctx, got); err != nil || b.Baseline == nil {
			return err
		}
	}
	if baseline := *b.Baseline; baseline.HasDonation(f.side, f.state) && f.status.Tag() != protocol.NoTag {
		b.Baseline = &baseline
		return f.addTaggedDonation(ctx, &baseline)
	} else if baseline.HasDonation(f.side, f.state) {
		final, _, err := f.reader.state(ctx, blockOf(f.final.Header))
		if err != nil {
			return err
		}
		baseline.AddDonation(f.side, final)
		b.Baseline = &baseline
	}
	return nil
}
