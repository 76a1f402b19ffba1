package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// maxGap is the most blocks that are caught up on one by one. Each needs its state, and a node that
// prunes keeps 128 blocks' worth. After a longer gap the mirror is built again.
const maxGap = 96

// maxIdlePages bounds the search for an idle lane's last entry: about 160,000 blocks, if pages are not limited.
const maxIdlePages = 32

var errUnrelated = errors.New("the head does not descend from a block that the mirror holds")

// Follower keeps a Mirror on the chain that a ledger shows, through reorgs and gaps.
// Every block is read by its hash and checked against the contract's state at that same block.
type Follower struct {
	bridge chain.Bridge
	mirror *Mirror
	// hashes are those of the newest blocks in the mirror, oldest first.
	hashes   []common.Hash
	revision uint64
	// synced is whether the last Sync succeeded. baseInDoubt is whether only logs say where the mirror starts.
	synced, baseInDoubt bool
}

// NewFollower returns a follower that has read nothing yet.
func NewFollower(bridge chain.Bridge) *Follower { return &Follower{bridge: bridge} }

// Mirror is nil until a Sync succeeds, and may be another after each Sync.
func (f *Follower) Mirror() *Mirror { return f.mirror }

// Revision changes whenever the mirror did more than grow at its tip and get pruned.
func (f *Follower) Revision() uint64 { return f.revision }

// Foresees reports that the mirror, as it is, holds all that is final at head. That is so when head is the
// very next block after a Sync that succeeded, and no lane's depth reaches that block itself.
func (f *Follower) Foresees(head chain.Header) bool {
	return f.synced && head.Number == f.mirror.tipBlock+1 && head.Parent == f.hashes[len(f.hashes)-1] &&
		f.mirror.Oldest() <= head.Number && head.Number <= f.mirror.Horizon()
}

// Sync makes the mirror end at head, and reach back to the oldest checkpoint that is not within settled.
// After an error the mirror's entries are still true, but it may cover less and is not fit to sign from.
// The next call carries on from there.
func (f *Follower) Sync(ctx context.Context, head chain.Header, settled protocol.Checkpoint) error {
	f.synced = false
	if err := f.catchUp(ctx, head); err != nil {
		return err
	}
	if f.mirror.Covers(settled) {
		f.mirror.Prune(settled)
	} else if err := f.reachBack(ctx, settled); err != nil {
		return err
	}
	if err := f.confirmBase(ctx); err != nil {
		return err
	}
	f.synced = true
	return nil
}

// catchUp goes on from the mirror's tip if it can, and otherwise starts again.
func (f *Follower) catchUp(ctx context.Context, head chain.Header) error {
	if f.mirror != nil {
		err := f.follow(ctx, head)
		// A node need not keep the state of more blocks than the deepest lane has.
		mayBePruned := f.mirror != nil && head.Number > f.mirror.tipBlock+f.mirror.rules.Deepest()
		if !mayBePruned && !errors.Is(err, errUnrelated) {
			return err
		}
	}
	if err := f.restart(ctx, head); err != nil {
		return err
	}
	return f.follow(ctx, head)
}

// restart begins again at the newest block that is final in every lane.
func (f *Follower) restart(ctx context.Context, head chain.Header) error {
	rules, err := f.bridge.Rules(ctx, head.Hash)
	if err != nil {
		return err
	}
	anchor, err := f.bridge.Final(ctx, head, rules.Deepest())
	if err != nil {
		return err
	}
	base, err := f.bridge.Outbox(ctx, anchor.Hash)
	if err != nil {
		return err
	}
	f.mirror, f.hashes = NewMirror(rules, anchor.Number, base), []common.Hash{anchor.Hash}
	f.baseInDoubt = false
	f.revision++
	return nil
}

func (f *Follower) follow(ctx context.Context, head chain.Header) error {
	fork, branch, err := f.findFork(ctx, head)
	if err != nil {
		return err
	}
	if replaced := f.mirror.tipBlock - fork; replaced > 0 {
		f.mirror.Rewind(fork)
		f.hashes = f.hashes[:uint64(len(f.hashes))-replaced]
		f.revision++
	}
	for _, hash := range slices.Backward(branch) {
		if err := f.appendBlock(ctx, hash); err != nil {
			return fmt.Errorf("read block %s: %w", hash, err)
		}
	}
	return nil
}

// findFork walks back from head to a block of the mirror. It returns the hashes on the way, newest first.
func (f *Follower) findFork(ctx context.Context, head chain.Header) (fork uint64, branch []common.Hash, err error) {
	if head.Number > f.mirror.tipBlock+max(maxGap, f.mirror.rules.Deepest()) {
		return 0, nil, errUnrelated
	}
	oldest := max(f.mirror.baseBlock, f.mirror.tipBlock+1-uint64(len(f.hashes)))
	for header := head; !f.holds(header.Number, header.Hash, oldest); {
		if header.Number <= oldest {
			return 0, nil, errUnrelated
		}
		branch = append(branch, header.Hash)
		if f.holds(header.Number-1, header.Parent, oldest) {
			break
		}
		parent, err := f.bridge.Ledger.HeaderByHash(ctx, header.Parent)
		if err != nil {
			return 0, nil, err
		}
		if parent.Hash != header.Parent || parent.Number != header.Number-1 {
			return 0, nil, fmt.Errorf("the node sent another block than the parent of block %d", header.Number)
		}
		header = parent
	}
	return head.Number - uint64(len(branch)), branch, nil
}

func (f *Follower) holds(number uint64, hash common.Hash, oldest uint64) bool {
	tip := f.mirror.tipBlock
	return number >= oldest && number <= tip && f.hashes[uint64(len(f.hashes))-1-(tip-number)] == hash
}

func (f *Follower) appendBlock(ctx context.Context, hash common.Hash) error {
	reported, err := f.bridge.Outbox(ctx, hash)
	if err != nil {
		return err
	}
	var logs []types.Log
	if reported != f.mirror.Tip() {
		query := f.bridge.QueuedFilter()
		query.BlockHash = &hash
		if logs, err = f.bridge.Ledger.Logs(ctx, query); err != nil {
			return err
		}
	}
	entries, err := f.parse(logs)
	if err != nil {
		return err
	}
	if err := f.mirror.Append(entries, reported); err != nil {
		// The mirror may be what is wrong, if the node lied earlier. So the next Sync starts afresh.
		f.mirror = nil
		return err
	}
	f.hashes = append(f.hashes, hash)
	f.hashes = f.hashes[max(0, len(f.hashes)-int(f.mirror.rules.Deepest())-1):]
	return nil
}

// reachBack reads older logs until the mirror covers settled. Those blocks are final, so they can be
// read by range, and their fold must arrive at a state that the contract has confirmed.
func (f *Follower) reachBack(ctx context.Context, settled protocol.Checkpoint) error {
	f.revision++
	f.baseInDoubt = true
	first := max(f.bridge.DeployedAt, 1)
	for page, err := range chain.PagesBackward(ctx, f.bridge.Ledger, f.bridge.QueuedFilter(), first, f.mirror.baseBlock) {
		if err != nil {
			return err
		}
		entries, err := f.parse(page.Logs)
		if err != nil {
			return err
		}
		if err := f.mirror.Prepend(page.From, entries); err != nil {
			f.mirror = nil // An earlier page may have been the incomplete one.
			return err
		}
		if f.mirror.Covers(settled) {
			return nil
		}
	}
	f.mirror = nil
	return errors.New("the node lacks the logs of transfers that are still under way; use one that keeps them")
}

// confirmBase looks before the mirror for each lane's last entry, which must be where the lane starts.
//
// SECURITY: a fold does not miss logs that are left out at its very start. Those entries would count as final
// at earlier heights than they were, and the checkpoints of those heights would be nobody else's.
func (f *Follower) confirmBase(ctx context.Context) error {
	if !f.baseInDoubt {
		return nil
	}
	for lane, base := range f.mirror.base() {
		if base.Count == 0 {
			continue
		}
		last, known, err := f.lastBefore(ctx, lane)
		if err != nil {
			return err
		}
		if known && last != base {
			f.mirror = nil
			return fmt.Errorf("the node left out the log of lane %d, entry %d", lane, base.Count)
		}
	}
	f.baseInDoubt = false
	return nil
}

// lastBefore is where the node's logs leave a lane before the mirror. That is not known if the lane was idle for
// longer than is searched. It is the zero Position if there are no logs at all.
func (f *Follower) lastBefore(ctx context.Context, lane int) (last protocol.Position, known bool, err error) {
	pages, first := 0, max(f.bridge.DeployedAt, 1)
	for page, err := range chain.PagesBackward(ctx, f.bridge.Ledger, f.bridge.LaneFilter(lane), first, f.mirror.baseBlock) {
		if err != nil {
			return last, false, err
		}
		if len(page.Logs) > 0 {
			entry, err := f.bridge.ParseQueued(&page.Logs[len(page.Logs)-1])
			return entry.Before.Extend(entry.Entry), true, err
		}
		if pages++; pages == maxIdlePages {
			return last, false, nil
		}
	}
	return last, true, nil
}

func (f *Follower) parse(logs []types.Log) (entries []chain.Queued, err error) {
	entries = make([]chain.Queued, len(logs))
	for i := range logs {
		if entries[i], err = f.bridge.ParseQueued(&logs[i]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
