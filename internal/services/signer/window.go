package signer

import (
	"context"
	"fmt"
	"maps"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// recentHeights is how many heights before the head are signed too. A quorum needs signatures of the same height,
	// and signers do not all see every head.
	recentHeights = protocol.RecentHeights
	// maxHeaders and maxStates bound the requests of one round. Most reorgs are shallow, so a new branch is read one header
	// at a time as far as shallowReorg, and then forkHeaders at a time. Those rounds, one for a gap and one for the states must
	// fit in maxRounds.
	maxHeaders, maxStates, forkHeaders, shallowReorg = 64, 64, 16, 3
	// maxTries bounds the unanswered requests for a state that only earlier heights need.
	maxTries = 3
)

// window holds the source's newest blocks with the outbox's state at each: those that are not final in every lane, and
// recentHeights more. Blocks are kept by their hash, so what was read stays useful after a gap, a reorg or an error.
type window struct {
	source bridge.Bridge
	origin protocol.Checkpoint

	blocks map[common.Hash]*block
	// chain is the head and its ancestors, newest first, as far as parent hashes have linked them.
	chain []*block
	rule  protocol.Confirmations // the last that was seen. It only sets how far back the window reaches.
}

type block struct {
	number, time uint64
	hash, parent common.Hash
	hasHeader    bool // Otherwise only its child has named it, and parent and time are unknown.
	state        *outboxState
	tries        int // of reading the state since the head has stopped needing it
}

type outboxState struct {
	lanes [protocol.Lanes]bridge.Tally
	rule  protocol.Confirmations
}

func newWindow(source bridge.Bridge, origin protocol.Checkpoint) *window {
	return &window{source: source, origin: origin, blocks: map[common.Hash]*block{}}
}

// moveTo makes head the newest block, from memory alone.
func (w *window) moveTo(head ethrpc.Header) {
	w.chain = append(w.chain[:0], w.add(head))
	w.link()
}

// pin makes a block that is final in every lane the window's only one, with the timestamp by which it was final.
func (w *window) pin(final bridge.OutboxAt, finalBy uint64) {
	w.clear()
	b := w.add(final.Header)
	b.time = finalBy
	b.state = &outboxState{final.Lanes, protocol.FixedConfirmations([protocol.Lanes]uint64{1, 1, 1})}
	w.chain = append(w.chain, b)
}

func (w *window) clear() {
	clear(w.blocks)
	w.chain, w.rule = nil, protocol.Confirmations{}
}

func (w *window) add(header ethrpc.Header) *block {
	b := w.named(header.Number, header.Hash)
	b.parent, b.time, b.hasHeader = header.Parent, header.Time, true
	return b
}

func (w *window) named(number uint64, hash common.Hash) *block {
	if b := w.blocks[hash]; b == nil || b.number != number {
		w.blocks[hash] = &block{number: number, hash: hash}
	}
	return w.blocks[hash]
}

// link extends the chain by parent hashes, and forgets the blocks that can no longer join it.
func (w *window) link() {
	if state := w.stateUpTo(w.height()); state != nil {
		w.rule = state.rule
	}
	floor := w.floor()
	for b := w.oldest(); b.hasHeader && b.number > floor; b = w.oldest() {
		w.chain = append(w.chain, w.named(b.number-1, b.parent))
	}
	maps.DeleteFunc(w.blocks, func(_ common.Hash, b *block) bool {
		if linked := w.at(b.number); linked != nil {
			// A replaced block stays until its rival's header is read, since that is how missingHeaders knows of a fork.
			return linked != b && (linked.hasHeader || w.height()-b.number < shallowReorg)
		}
		return b.number < floor || b.number > w.height()+recentHeights
	})
}

func (w *window) height() uint64 { return w.chain[0].number }

func (w *window) oldest() *block { return w.chain[len(w.chain)-1] }

func (w *window) firstRecent() uint64 { return w.height() - min(w.height(), recentHeights) }

// floor is the oldest block that a recent height's checkpoint needs.
func (w *window) floor() uint64 {
	return max(w.rule.FinalBlock(protocol.Lanes-1, w.firstRecent()), w.source.DeployedAt)
}

// at returns the chain's block of that number, or nil.
func (w *window) at(number uint64) *block {
	if number > w.height() || number < w.oldest().number {
		return nil
	}
	return w.chain[w.height()-number]
}

// stateUpTo returns the newest state that is known of the chain up to a height, or nil.
func (w *window) stateUpTo(height uint64) *outboxState {
	for _, b := range w.chain {
		if b.number <= height && b.state != nil {
			return b.state
		}
	}
	return nil
}

// final returns the height checkpoint of a height, and the newest block in it. ok is false if a state is missing.
//
// The height's own state is not needed, so a new head is signed without a request. A change of the confirmations in a
// block that has not been read cannot matter: it applies only to later blocks, and every block used here has been read.
func (w *window) final(height uint64) (checkpoint protocol.Checkpoint, newest BlockID, ok bool) {
	latest := w.stateUpTo(height)
	// SECURITY: under a tag, confirmations alone make nothing final.
	if latest == nil || latest.rule.Tag != protocol.NoTag {
		return checkpoint, newest, false
	}
	checkpoint = w.origin
	for lane := range checkpoint {
		number := latest.rule.FinalBlock(lane, height)
		if number < w.source.DeployedAt && w.at(w.source.DeployedAt) != nil {
			continue
		}
		b := w.at(number)
		if b == nil || b.state == nil {
			return checkpoint, newest, false
		}
		checkpoint[lane] = b.state.lanes[lane].Position
		if number >= newest.Number {
			newest = BlockID{number, b.hash}
		}
	}
	return checkpoint, newest, true
}

// hasRecent reports whether the checkpoint of every recent height is known.
func (w *window) hasRecent() bool {
	for height := max(w.firstRecent(), w.source.DeployedAt); height <= w.height(); height++ {
		if _, _, ok := w.final(height); !ok {
			return false
		}
	}
	return true
}

// position returns a lane's position at a count, if a block of the chain ends there.
func (w *window) position(lane int, count uint64) (protocol.Position, bool) {
	for _, b := range w.chain {
		if b.state != nil && b.state.lanes[lane].Count == count {
			return b.state.lanes[lane].Position, true
		}
	}
	return protocol.Position{}, false
}

// fetch makes one round of parallel requests for what the window lacks, and reports whether it learned anything.
// A new head takes one round. A gap takes two: one for its headers, and one for the states at their hashes.
func (w *window) fetch(ctx context.Context) (learned bool, err error) {
	numbers, unread := w.missingHeaders(), w.missingStates()
	headers, oldest := make([]ethrpc.Header, len(numbers)), *w.oldest()
	var tasks []ethrpc.Task
	for _, b := range unread {
		tasks = append(tasks, func(ctx context.Context) error { return w.readState(ctx, b) })
	}
	for i, number := range numbers {
		tasks = append(tasks, func(ctx context.Context) (err error) {
			// Behind a load balancer, a header that is read by number can be of another branch. It then links to nothing.
			if number == oldest.number {
				headers[i], err = w.source.RPC.HeaderByHash(ctx, oldest.hash)
			} else {
				headers[i], err = w.source.RPC.HeaderByNumber(ctx, number)
			}
			if err != nil {
				headers[i] = ethrpc.Header{}
			}
			return err
		})
	}
	if len(tasks) == 0 {
		return false, nil
	}
	err = w.source.RPC.Parallel(ctx, tasks...)

	for _, b := range unread {
		if w.chain[0].state != nil && !w.headNeeds(b) { // A node that gives no state at all has not lost this one.
			b.tries++
		}
	}
	for i, header := range headers {
		if header.Number == numbers[i] && w.blocks[header.Hash] != w.chain[0] {
			w.add(header)
		}
	}
	w.link()
	for _, b := range unread {
		learned = learned || b.state != nil
	}
	return learned || w.oldest().number < oldest.number, err
}

// missingHeaders lists the next headers to read, newest first: those of a gap, or of a branch that replaces another.
func (w *window) missingHeaders() (numbers []uint64) {
	oldest, floor, held := w.oldest(), w.floor(), map[uint64]bool{}
	for _, b := range w.blocks {
		held[b.number] = held[b.number] || b.hasHeader
	}
	forked := held[oldest.number]
	for number := oldest.number; number > floor && len(numbers) < maxHeaders; number-- {
		if (forked && len(numbers) == forkHeaders) || (!forked && held[number]) {
			break
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// missingStates lists the next blocks whose state to read, newest first. A state that only earlier heights need is
// given up once the node has refused it, because it may have been pruned.
func (w *window) missingStates() (unread []*block) {
	for _, b := range w.chain {
		if b.state == nil && (b.tries < maxTries || w.headNeeds(b)) && len(unread) < maxStates {
			unread = append(unread, b)
		}
	}
	return unread
}

func (w *window) headNeeds(b *block) bool {
	return b.number >= min(w.rule.FinalBlock(protocol.Lanes-1, w.height()), w.height())
}

func (w *window) readState(ctx context.Context, b *block) error {
	status, err := w.source.Status(ctx, b.hash)
	if !w.headNeeds(b) && (err == nil || ethrpc.IsRefusal(err)) {
		b.tries = maxTries
	}
	if err != nil {
		return fmt.Errorf("block %d: %w", b.number, err)
	}
	state := &outboxState{rule: status.Depth()}
	for lane, tally := range status.Outbox {
		// SECURITY: a proxy that ignores the block in a call answers with the newest state, which is not final.
		if tally.BlockNumber > b.number {
			return fmt.Errorf("asked for the state at block %d, the node sent entries of block %d", b.number, tally.BlockNumber)
		}
		// SECURITY: the record is compared by the sum of the counts, so a sum that overflowed would be signed unrecorded.
		if tally.Count > math.MaxInt64/protocol.Lanes {
			return fmt.Errorf("the node reports %d entries in lane %d at block %d, which no outbox can have", tally.Count, lane, b.number)
		}
		state.lanes[lane] = bridge.TallyOf(tally)
	}
	b.state = state
	return nil
}

// view copies what a reader of logs needs. The window must have a state.
func (w *window) view() view {
	v := view{height: w.height(), tips: w.stateUpTo(w.height()).lanes, hashes: make([]common.Hash, len(w.chain))}
	for i, b := range w.chain {
		v.hashes[i] = b.hash
	}
	return v
}
