package reading

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// mostTextRounds bounds a TextSearch among nodes that allow only short ranges. It then covers about two million blocks.
const mostTextRounds = 64

// TextSearch finds the transfers that were sent under texts, where no contract says who has sent them.
type TextSearch struct {
	Direction protocol.Direction
	Sender    common.Address // It is zero for all senders.
	First     uint64         // the oldest block of interest
	// Most is how many transfers, with a text or without, are enough for one call.
	Most int

	read ethrpc.Header // the newest block of the last call
}

// SearchTexts visits a search's transfers, newest first, and perhaps some that a reorg has dropped. It returns the newest block that it
// has left unread, or zero if there is none. A further call reads only the blocks that are new.
func (c *Reader) SearchTexts(ctx context.Context, s *TextSearch, visit func(OwnRef, Payment)) (unread uint64, _ error) {
	return Read(ctx, c, func(both Views) (uint64, error) {
		v := both[s.Direction.Source()]
		first, err := s.firstUnread(ctx, v)
		if err != nil {
			return 0, err
		}
		unread, err := s.readBack(ctx, v, first, visit)
		if err == nil {
			s.read = v.Head
		}
		return unread, v.Named(err)
	})
}

func (s *TextSearch) firstUnread(ctx context.Context, v *View) (uint64, error) {
	first := max(s.First, v.DeployedAt, 1)
	if s.read.Number == 0 || v.Behind != nil {
		return first, v.Behind
	}
	if isAncestor, err := v.Follows(ctx, s.read); isAncestor || err != nil {
		return max(first, s.read.Number+1), err
	}
	rule, err := v.Rule(ctx)
	if err != nil {
		return 0, err
	}
	return max(first, rule.FinalBlock(protocol.Lanes-1, min(s.read.Number, v.Head.Number))+1), nil
}

func (s *TextSearch) readBack(ctx context.Context, v *View, first uint64, visit func(OwnRef, Payment)) (unread uint64, _ error) {
	state, err := v.State(ctx)
	if err != nil {
		return 0, err
	}
	// Each log names the block of its lane's last one. So a search of all senders skips idle times, and notices logs that a node has pruned.
	var due [protocol.Lanes]bridge.Tally
	for lane := range due {
		due[lane] = bridge.TallyOf(state.Outbox[lane])
	}
	newestDue := func() (block uint64) {
		for _, tally := range due {
			if tally.Count > 0 {
				block = max(block, tally.Block)
			}
		}
		return block
	}
	reader := NewRangeReader(v.RPC, Filter(v.Ends(), bridge.QueuedTopic, common.Hash{}, common.Hash{}, AddressTopic(s.Sender)))
	last, left := newestDue(), s.Most
	for round, reach := 0, uint64(4); last >= first && left > 0 && round < mostTextRounds; round++ {
		logs, blocks, err := reader.Read(ctx, last+1-min(reach, last+1-first), last)
		if err != nil {
			return 0, err
		}
		count := 0
		for i := range logs {
			run, err := v.ParseQueued(&logs[i])
			if err != nil {
				return 0, err
			}
			if count += len(run.Entries); run.End.Count == due[run.Lane].Count {
				due[run.Lane] = run.Before
			}
			for n, note := range slices.Backward(run.Notes) {
				if used := (OwnRef{note.Owner, note.Ref}); used.IsText() && run.Entries[n].Kind != protocol.Refund {
					visit(used, Payment{To: run.Entries[n].Recipient, Amount: run.Entries[n].Amount, Tx: run.Tx, Block: run.Block})
				}
			}
		}
		last, left = min(last-blocks, newestDue()), left-count
		reach = max(min(8*blocks, blocks*uint64(max(left, 0))/uint64(count+1)), 1)
	}
	if s.Sender == (common.Address{}) {
		last = newestDue()
	}
	if last < first {
		return 0, nil
	}
	return last, nil
}

// BlockBefore returns the number of a ledger's last block before a time. It is zero if that is from before the bridge.
func (c *Reader) BlockBefore(ctx context.Context, side protocol.Side, at time.Time) (uint64, error) {
	return Read(ctx, c, func(both Views) (uint64, error) {
		v, unix := both[side], uint64(max(at.Unix(), 0))
		if v.Head.Time < unix {
			return v.Head.Number, v.Behind
		}
		old := v.Head
		for back := uint64(1 << 10); old.Time >= unix; back *= 4 { // Nodes may lack the oldest blocks.
			if old.Number <= v.DeployedAt {
				return 0, nil
			}
			var err error
			if old, err = v.Header(ctx, max(v.Head.Number-min(back, v.Head.Number), v.DeployedAt)); err != nil {
				return 0, err
			}
		}
		blockOf := func(h ethrpc.Header) transfer.Block {
			return transfer.Block{Number: h.Number, Hash: h.Hash, Time: h.Time}
		}
		found, err := books.BlockBefore(ctx, v.RPC, unix, blockOf(old), blockOf(v.Head))
		return found.Number, v.Named(err)
	})
}
