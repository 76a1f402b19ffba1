package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// maxGap is the most blocks that are read between two heads. A longer gap is treated like a reorg.
const maxGap = ethrpc.MaxParallel

// Bookmark is what the monitor knows of one ledger's past.
type Bookmark struct {
	// Began is when the monitor first read this ledger's past. The lookback counts from then, so that no absence is cut short.
	// It stays zero in a bookmark that was saved without it, and then nothing is too old.
	Began time.Time `json:"began,omitzero"`
	// Seen is the newest block that was final at the last head.
	Seen uint64 `json:"seen"`
	// Baseline has the final gifts to the Escrow.
	Baseline judge.Baseline `json:"gifts,omitzero"`
	// Unreplayed are final blocks of Ashgrove whose backing has not been compared with their parent's.
	Unreplayed BlockRanges `json:"unreplayed,omitempty"`
	// Untraced are final blocks that have not had their tokenCheck. Brindle needs one only with an issuer's token.
	Untraced BlockRanges `json:"untraced,omitempty"`
	// Unmatched are blocks of Brindle whose repayments of fillers have not been matched with fills. Listed is the last that was added.
	Unmatched BlockRanges `json:"unmatched,omitempty"`
	Listed    uint64      `json:"listed,omitempty"`
	// Tagged is the newest block that was seen to be final by a tag. A reorg can replace any later one, even after its tokenCheck.
	Tagged uint64 `json:"tagged,omitempty"`
	// Nudged is one more than the nonce of the last transaction that asked the ledger for a block, or zero.
	Nudged uint64 `json:"nudged,omitempty"`
	// Reviewed is the block up to which all deliveries have been reviewed, and Review is the progress beyond it.
	Reviewed uint64     `json:"reviewed"`
	Review   ReviewPass `json:"review,omitzero"`
	// ShortestGap is the lowest average time between blocks that has been seen on any branch, or nil before there are two blocks.
	ShortestGap *time.Duration `json:"shortest_gap,omitempty"`

	Standstill Standstill `json:"standstill,omitzero"`
	Resume     Resume     `json:"last_resume,omitzero"`
	Vouched    Vouched    `json:"vouched,omitzero"`
}

// follower tracks one ledger's head. Everything that it reads there is state, so no log can hold it up.
type follower struct {
	reader
	bookmark Bookmark

	head   ethrpc.Header
	status bridge.Status
	state  judge.State
	outbox *judge.Source // nil until a head has been read
	final  sample        // the newest block that is final for every lane
	cache  tallyCache
	// branch changes whenever a head is not known to extend the last.
	branch uint64

	replayFailures int // attempts in a row that could not read an old state
	trace          traceState
	match          matchState
	// skippedTo is the newest head whose parent was not checked as a head.
	skippedTo uint64

	// On a ledger that is final by a tag, final goes by the confirmations alone, and only outbox.Final by the tag.
	tagged     *bridge.TaggedOutbox // Only its errand uses it.
	unrecorded []headStatus         // the heads that tagged has yet to be given
	atTag      bridge.OutboxAt      // what tagged last found, or zero
	gifted     *judge.State

	// recent is the surplus at the newest ancestor of the head whose books were read. It includes the gifts that are not final.
	recent judge.Baseline
	// bookReads has the error if the head's books could not be read.
	bookReads backoff

	roles    *bindings.IGovernanceStatus // nil until they have been read
	rolesErr error
	owners   map[common.Address]common.Address // of the accounts that are about to get a role. It is zero for one that names none.
}

// headUpdate is what changed with a new head.
type headUpdate struct {
	blocks   []sample // the head, and the blocks between it and the last one
	finals   []sample // each lane's newest final block
	extends  bool     // the last head is known to be an ancestor of this one
	first    bool     // this is the first head read, so its contents may be old
	watching bool     // the last step read the head too, and not long ago
}

// advance reads a new head into a copy of the follower, which is of no use if it fails. The usual cost is one round trip, or two if
// heads were skipped. A start or a reorg adds two, or four soon after a cure, and a gift that is not final adds one.
func (f *follower) advance(ctx context.Context, head ethrpc.Header, now time.Time) (headUpdate, error) {
	last, before := f.head, f.state
	f.head, f.bookReads = head, backoff{}
	got, err := f.readHead(ctx, last, now)
	if err != nil {
		return got, err
	}
	if got.finals, err = f.readFinal(ctx, got); err != nil {
		return got, err
	}
	if !got.extends || f.state.Cures != before.Cures {
		f.recent = f.lostSinceCure(ctx)
	} else if before.HasBooks() && f.side == protocol.Ashgrove {
		f.recent = judge.BaselineAt(before)
	}
	f.addFinalGifts(ctx)
	return got, nil
}

// adopt takes what a copy of the follower has read, and keeps what errands have found since the copy was made.
func (f *follower) adopt(next *follower, got headUpdate, now time.Time) {
	lackedBooks := f.state.Books == nil
	f.state, f.bookReads, f.roles, f.rolesErr, f.owners = next.state, next.bookReads, next.roles, next.rolesErr, next.owners
	if len(got.blocks) == 0 {
		return
	}
	f.head, f.status, f.outbox, f.final, f.recent, f.gifted = next.head, next.status, next.outbox, next.final, next.recent, next.gifted
	b := &f.bookmark
	b.Baseline, b.Resume = next.bookmark.Baseline, next.bookmark.Resume
	if (b.Seen == 0 && b.Began.IsZero()) || now.Before(b.Began) {
		b.Began = now.UTC()
	}
	if !got.extends {
		f.branch, f.cache = f.branch+1, next.cache
	}
	if !got.extends || len(got.blocks) > 1 || lackedBooks {
		f.skippedTo = f.head.Number
	}
	f.noteUntraced(got.extends)
	f.noteUnmatched(got.extends)
	f.noteMissed()
	f.noteBlockTime(slices.Concat(got.finals, got.blocks))
	f.cache.add(slices.Concat(got.finals, got.blocks)...)
	f.recordHead()
}

// noteBlockTime compares the head's timestamp with those of its ancestors.
func (f *follower) noteBlockTime(ancestors []sample) {
	for _, a := range ancestors {
		if a.Number >= f.head.Number || a.Time > f.head.Time {
			continue
		}
		gap := time.Duration(f.head.Time-a.Time) * time.Second / time.Duration(f.head.Number-a.Number)
		if f.bookmark.ShortestGap == nil || gap < *f.bookmark.ShortestGap {
			f.bookmark.ShortestGap = &gap
		}
	}
}

// minBlockTime returns the configured value until the ledger disproves it, then the second that go-ethereum guarantees, and
// then zero. A value that is too high would make an honest delivery look premature after a reorg.
func (f *follower) minBlockTime(settings LedgerConfig) time.Duration {
	for _, least := range []time.Duration{settings.MinBlockTime.Duration, min(settings.MinBlockTime.Duration, time.Second)} {
		if f.bookmark.ShortestGap == nil || *f.bookmark.ShortestGap >= least {
			return least
		}
	}
	return 0
}

// readHead reads the state at the head, and the blocks since the last one.
func (f *follower) readHead(ctx context.Context, last ethrpc.Header, now time.Time) (got headUpdate, err error) {
	got.first = f.outbox == nil
	var gap []sample
	tasks := []ethrpc.Task{
		func(ctx context.Context) (err error) { f.status, err = f.Status(ctx, f.head.Hash); return err },
		func(ctx context.Context) error { f.readBooks(ctx, now); return nil },
		func(ctx context.Context) error { return confirmHead(ctx, f.RPC, f.head) },
	}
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
	books := f.state.Books
	f.state = stateOf(f.head, f.status)
	f.state.Books = books
	got.blocks = append([]sample{sampleOf(f.head, f.status)}, gap...)
	got.extends = !got.first && got.blocks[len(gap)].Parent == last.Hash
	return got, nil
}

// readBooks reads the books at the head.
// SECURITY: that calls the token, so it is a request of its own. A broken token must not keep the lanes from being checked.
func (f *follower) readBooks(ctx context.Context, now time.Time) {
	_ = f.bookReads.try(now, func() (err error) { // The backoff keeps the error.
		if f.state.Books, err = f.books(ctx, f.head); err != nil {
			return fmt.Errorf("read the books, for which the token must answer: %w", err)
		}
		return nil
	})
}

// readFinal reads each lane's newest final block, unless it is known.
func (f *follower) readFinal(ctx context.Context, got headUpdate) ([]sample, error) {
	var tasks []ethrpc.Task
	if got.first {
		tasks = append(tasks, f.readRoles())
	}
	if f.state.ResumedAt != f.bookmark.Resume.Block {
		tasks = append(tasks, func(ctx context.Context) error { f.readResume(ctx); return nil })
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
	if err := f.RPC.Parallel(ctx, tasks...); err != nil {
		return nil, err
	}
	if !keepsCache {
		f.cache = nil
	}
	f.outbox, f.final = &judge.Source{Head: f.state.Block, Tip: f.state.Outbox}, finals[protocol.Lanes-1]
	for lane, final := range finals {
		f.outbox.Final[lane] = final.outbox[lane]
	}
	return finals, nil
}

// finalBlock returns the newest block whose entries in a lane are final, by the confirmations that the head shows.
func (f *follower) finalBlock(lane int) uint64 {
	return max(f.status.Depth().FinalBlock(lane, f.head.Number), f.DeployedAt)
}

// finalHeight returns the newest block that is final for every lane.
func (f *follower) finalHeight() uint64 { return f.finalBlock(protocol.Lanes - 1) }

// noteUntraced records the blocks that have gained their confirmations, and under a tag those that a reorg may have replaced.
func (f *follower) noteUntraced(extends bool) {
	if f.side == protocol.Brindle && !f.MintsIssuersToken(f.side) {
		return
	}
	b, final := &f.bookmark, f.finalHeight()
	kept := b.Seen
	if f.status.Tag() != protocol.NoTag {
		if b.Tagged = max(b.Tagged, f.settledHeight()); !extends {
			kept = min(kept, b.Tagged)
		}
	}
	b.Untraced = b.Untraced.below(final + 1) // The node's head may have moved back.
	if kept = max(kept, f.DeployedAt); final > kept {
		b.Untraced = b.Untraced.with(kept+1, final)
	}
}

// noteMissed records the blocks of Ashgrove that have become final, and may not have been checked as heads.
func (f *follower) noteMissed() {
	b, final := &f.bookmark, f.finalHeight()
	b.Unreplayed = b.Unreplayed.below(final + 1)
	if seen := max(b.Seen, f.DeployedAt); f.side == protocol.Ashgrove && final > seen && (final > seen+1 || seen < f.skippedTo) && !f.final.waiting {
		b.Unreplayed = b.Unreplayed.with(seen+1, final)
	}
	b.Seen = final
}

// lostSinceCure returns a surplus that the Escrow has had since a cure that is not final, if the head has only part of it.
// A cure can book gifts, so the bookmark has no baseline until it is final. If a read fails, that baseline shows the loss later.
func (f *follower) lostSinceCure(ctx context.Context) judge.Baseline {
	from := max(f.state.CuredAt, f.finalHeight())
	isCovered := f.side == protocol.Ashgrove && f.state.HasBooks() && f.state.Surplus().Sign() >= 0
	if !isCovered || f.state.CuredAt <= f.settledHeight() || from >= f.head.Number {
		return judge.Baseline{}
	}
	states, err := f.statesUpTo(ctx, from, 1)
	if err != nil || states[0].Surplus().Cmp(f.state.Surplus()) <= 0 {
		return judge.Baseline{}
	}
	// SECURITY: a gift on another branch would look like a loss.
	between, err := f.ancestors(ctx, f.head, f.head.Number-from)
	if err != nil || between[len(between)-1].Hash != states[0].Block.Hash {
		return judge.Baseline{}
	}
	return judge.BaselineAt(states[0])
}

// addFinalGifts raises the baseline as gifts become final. If it cannot read the final state, it tries again at the next head.
func (f *follower) addFinalGifts(ctx context.Context) {
	if f.side != protocol.Ashgrove || !f.bookmark.Baseline.HasGift(f.state) {
		return
	}
	if f.status.Tag() != protocol.NoTag {
		f.addTaggedGift(ctx)
	} else if final, err := f.reader.state(ctx, f.final.Header); err == nil {
		f.bookmark.Baseline.AddGift(final)
	}
}
