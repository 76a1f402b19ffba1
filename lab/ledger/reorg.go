package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/states"
)

// draw returns the depth of the random reorg that follows a block, or 0. It depends on the seed and the
// number alone, so a change of leader does not change it.
//
// After a reorg to a shorter branch, the most that it may replace counts from the highest block there has been.
// Otherwise the two together could undo a block that had its confirmations.
func (r *Reorgs) draw(number, highest uint64, blockTime time.Duration) int {
	random := rand.New(rand.NewPCG(r.Seed, number))
	if r.Every.Duration == 0 || random.Float64() >= float64(blockTime)/float64(r.Every.Duration) {
		return 0
	}
	shortened := int(max(highest, number) - number)
	return max(0, min(r.Depth[0]+random.IntN(r.Depth[1]-r.Depth[0]+1), r.Depth[1]-shortened, int(number)))
}

// reorg replaces the last blocks with a new branch.
func (p *producer) reorg(ctx context.Context, request control.Reorg) (evidence control.Reorged, err error) {
	if request.Depth < 1 || request.ReplaceWith < 0 || request.DropShare < 0 || request.DropShare > 1 {
		return evidence, fmt.Errorf("cannot replace %d blocks with %d and drop a share of %g: the counts are at least 1, the share from 0 to 1",
			request.Depth, request.ReplaceWith, request.DropShare)
	}
	if request.Depth > states.AlwaysKept {
		return evidence, fmt.Errorf("cannot replace %d blocks: nodes are only sure to have the states of the last %d", request.Depth, states.AlwaysKept)
	}
	earlier, err := p.replica.Reply(request.Key)
	if err != nil {
		return evidence, err
	}
	if earlier != nil {
		err = json.Unmarshal(earlier, &evidence)
		return evidence, err
	}
	cursor := p.replica.Cursor()
	parent, orphans, err := p.replica.Last(uint64(request.Depth))
	if err != nil {
		return evidence, err
	}
	e := &entry.Entry{Seq: cursor.Seq + 1, Replaced: uint64(request.Depth), Halted: cursor.Halted, CatchUp: cursor.CatchUp, Key: request.Key}
	sent, err := p.senders(orphans)
	if err != nil {
		return evidence, err
	}
	random := rand.New(rand.NewPCG(p.cfg.Reorgs.Seed, e.Seq))
	sent, e.Dropped = drop(sent, request.DropShare, p.cfg.Reorgs.Exempt, random)
	returning := reorder(sent, random)

	stamps := branchTimes(orphans, cmp.Or(request.ReplaceWith, request.Depth))
	// A longer branch is not published before its last timestamp, because no block may come from the future.
	if len(stamps) > len(orphans) && !service.Sleep(ctx, time.Unix(int64(stamps[len(stamps)-1]), 0).Sub(p.clock.now())) {
		return evidence, ctx.Err()
	}
	for _, orphan := range orphans {
		evidence.Orphaned = append(evidence.Orphaned, headOf(orphan.Header()))
	}
	for i, stamp := range stamps {
		share := returning[i*len(returning)/len(stamps) : (i+1)*len(returning)/len(stamps)]
		block, err := p.rebuild(e, parent, stamp, share)
		if err != nil {
			return evidence, err
		}
		parent = block.Header()
		evidence.Added = append(evidence.Added, headOf(parent))
		evidence.Returned += len(block.Transactions())
	}
	evidence.Dropped, evidence.Waiting = e.Dropped, len(returning)-evidence.Returned
	if e.Key != "" {
		if e.Reply, err = json.Marshal(evidence); err != nil {
			return evidence, err
		}
	}
	return evidence, p.propose(e, nil)
}

// branchTimes gives the timestamps of a new branch, which are those of the blocks that it replaces. A shorter
// branch has missed the first of their slots, and a longer one goes on with a block each second.
func branchTimes(orphans []*types.Block, length int) (stamps []uint64) {
	for _, orphan := range orphans[max(0, len(orphans)-length):] {
		stamps = append(stamps, orphan.Time())
	}
	for len(stamps) < length {
		stamps = append(stamps, stamps[len(stamps)-1]+1)
	}
	return stamps
}

// rebuild adds a block to the entry. It stores the block at once, since the next one builds on it. Nobody can ask for it yet.
func (p *producer) rebuild(e *entry.Entry, parent *types.Header, timestamp uint64, txs []*types.Transaction) (*types.Block, error) {
	draft, err := p.replica.Draft(parent, timestamp, e.Seq)
	if err != nil {
		return nil, err
	}
	draft.Fill(txs, time.Time{})
	block, err := draft.Seal()
	if err != nil {
		return nil, err
	}
	e.Blocks, e.Gas = append(e.Blocks, block), append(e.Gas, draft.Gas())
	return block, draft.Store()
}

type sentTx struct {
	*types.Transaction
	from common.Address
}

func (p *producer) senders(blocks []*types.Block) (sent []sentTx, err error) {
	p.replica.RecoverSenders(blocks)
	for _, block := range blocks {
		for _, tx := range block.Transactions() {
			from, err := types.Sender(p.replica.Signer(), tx)
			if err != nil {
				return nil, err
			}
			sent = append(sent, sentTx{tx, from})
		}
	}
	return sent, nil
}

// drop picks the given share of the users' transactions, rounded up so that a share above 0 always bites.
func drop(sent []sentTx, share float64, exempt []common.Address, random *rand.Rand) (kept []sentTx, dropped []common.Hash) {
	var users []common.Hash
	for _, tx := range sent {
		if !slices.Contains(exempt, tx.from) {
			users = append(users, tx.Hash())
		}
	}
	random.Shuffle(len(users), func(i, j int) { users[i], users[j] = users[j], users[i] })
	dropped = users[:int(math.Ceil(share*float64(len(users))))]
	gone := make(map[common.Hash]bool, len(dropped))
	for _, hash := range dropped {
		gone[hash] = true
	}
	return slices.DeleteFunc(sent, func(tx sentTx) bool { return gone[tx.Hash()] }), dropped
}

// reorder shuffles whose turn it is, and keeps each sender's transactions in order of nonce.
// Given two senders or more, the order is never the old one.
func reorder(sent []sentTx, random *rand.Rand) []*types.Transaction {
	queues := map[common.Address][]*types.Transaction{}
	old := make([]common.Address, len(sent))
	for i, tx := range sent {
		queues[tx.from], old[i] = append(queues[tx.from], tx.Transaction), tx.from
	}
	turns := slices.Clone(old)
	for len(queues) > 1 && slices.Equal(turns, old) {
		random.Shuffle(len(turns), func(i, j int) { turns[i], turns[j] = turns[j], turns[i] })
	}
	order := make([]*types.Transaction, len(turns))
	for i, sender := range turns {
		order[i], queues[sender] = queues[sender][0], queues[sender][1:]
	}
	return order
}
