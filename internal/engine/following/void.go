package following

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// repair is a Repaired event.
type repair struct {
	bridge.Repair
	place
}

// repairOf returns the repair that ended an epoch. Each names the block of the one before, so it costs a request for
// each repair since.
func (s *Snapshot) repairOf(ctx context.Context, epoch uint64) (repair, error) {
	for uint64(len(s.repairs)) < s.Inbox.Epoch-epoch {
		block, known := s.Inbox.RepairedAt, len(s.repairs)
		if known > 0 {
			block = s.repairs[known-1].PreviousRepairAt
		}
		logs, err := s.Destination.RPC.Logs(ctx, reading.Between(reading.Filter([]common.Address{s.Destination.Inbox}, bridge.RepairedTopic), block, block))
		if err != nil {
			return repair{}, err
		}
		for _, log := range slices.Backward(logs) {
			if found, err := bridge.ParseRepair(&log); err == nil && found.Epoch+uint64(len(s.repairs))+1 == s.Inbox.Epoch {
				s.repairs = append(s.repairs, repair{found, placeOf(&log)})
			}
		}
		if len(s.repairs) == known {
			return repair{}, fmt.Errorf("block %d has a repair: %w", block, reading.ErrNoLog)
		}
	}
	return s.repairs[s.Inbox.Epoch-epoch-1], nil
}

// voidWords returns the void marks of some chunks of a lane, from one on.
func (s *Snapshot) voidWords(ctx context.Context, lane int, chunk, count uint64) ([]common.Hash, error) {
	questions := make([]bridge.Question, count)
	for i := range count {
		questions[i] = bridge.Word(s.Destination.Inbox, bridge.Inbox.PackVoids(uint8(lane), chunk+i))
	}
	return s.Destination.Words(ctx, questions...)
}

func (s *Snapshot) isVoid(ctx context.Context, id transfer.ID) (bool, error) {
	if s.Inbox.Epoch == 0 {
		return false, nil
	}
	word := voidWord{lane: id.Lane, chunk: protocol.ChunkOf(id.Number)}
	if s.marks[word] == nil {
		words, err := s.voidWords(ctx, id.Lane, word.chunk, 1)
		if err != nil {
			return false, err
		}
		s.marks[word] = words[0].Big()
	}
	return protocol.IsMarked(s.marks[word], id.Number), nil
}

// voidValueAfter adds up the void entries that wait behind an entry in its lane.
func (s *Snapshot) voidValueAfter(ctx context.Context, lane int, entry uint64) (value protocol.Amount, err error) {
	if s.Inbox.Epoch > 0 && s.voids[lane] == nil {
		s.voids[lane], err = s.waitingVoids(ctx, lane)
	}
	for number, amount := range s.voids[lane] {
		if number > entry {
			value += amount
		}
	}
	return value, err
}

// waitingVoids returns the amount of each void entry between a lane's cursor and its end, by number.
func (s *Snapshot) waitingVoids(ctx context.Context, lane int) (map[uint64]protocol.Amount, error) {
	cursor, end := s.Inbox.Cursors[lane].Count, s.Outbox.Outbox[lane].Count
	first := protocol.ChunkOf(cursor + 1)
	words, err := s.voidWords(ctx, lane, first, protocol.ChunkOf(end)-first+1)
	if err != nil {
		return nil, err
	}
	amounts := map[uint64]protocol.Amount{}
	for i := range words {
		word, start := words[i].Big(), (first+uint64(i))*protocol.ChunkSize+1
		for bit := range word.BitLen() {
			if number := start + uint64(bit); word.Bit(bit) == 1 && cursor < number && number <= end {
				run, err := s.outboxLogs[lane].Find(ctx, number, start+protocol.ChunkSize-1)
				if err != nil {
					return nil, err
				}
				amounts[number] = run.Entry(number).Amount
			}
		}
	}
	return amounts, nil
}

// voidWord identifies one word of an inbox's void marks, as of a block if one is given.
type voidWord struct {
	lane         int
	chunk, block uint64
}

// rewound is an entry that the inbox had consumed beyond the cursor that a repair gave it.
type rewound struct {
	protocol.Entry
	transfer.Copy
	filler common.Address
	// These are the entry's number, and the block that delivered it.
	number, block uint64
	kept          uint64 // the cursor that the repair gave its lane
}

// voidedBy returns the repair since which an entry has been void, as of a block. A later one may have marked it again.
func (s *Snapshot) voidedBy(ctx context.Context, id transfer.ID, block uint64) (first transfer.Tx, _ error) {
	isWord := func(w bindings.IInboxVoidWord) bool {
		return int(w.Lane) == id.Lane && w.Chunk == protocol.ChunkOf(id.Number)
	}
	for next := s.Inbox.Epoch; next > 0; next-- {
		r, err := s.repairOf(ctx, next-1)
		if err != nil {
			return transfer.Tx{}, err
		}
		for _, word := range slices.Backward(r.Voids) {
			if r.block > block || !isWord(word) {
				continue
			}
			if !protocol.IsMarked(word.Bits, id.Number) {
				return first, nil
			}
			first = s.destinationTx(r.tx, r.block, protocol.Lanes-1)
			break
		}
	}
	return first, nil
}

// copiesOf finds the repair that voided an entry, and the deliveries that carried the entry out before that. The entry
// was void at the given block of the destination.
func (s *Snapshot) copiesOf(ctx context.Context, id transfer.ID, entry protocol.Entry, block uint64) (repair transfer.Tx, copies []rewound, err error) {
	if repair, err = s.voidedBy(ctx, id, block); err != nil {
		return repair, nil, fmt.Errorf("%s is void, but the repair was not found: %w", id, err)
	}
	word := voidWord{id.Lane, protocol.ChunkOf(id.Number), repair.Block}
	candidates, known := s.rewinds[word]
	if !known {
		if candidates, err = s.rewoundBy(ctx, word); err != nil {
			return repair, nil, fmt.Errorf("%s is void, but the deliveries before the repair were not found: %w", id, err)
		}
		s.rewinds[word] = candidates
	}
	for _, c := range candidates {
		if likeness(c.Entry) == likeness(entry) {
			copies = append(copies, c)
		}
	}
	return repair, copies, nil
}

// likeness is what an entry shares with its copies, which may have other deadlines and lots.
func likeness(e protocol.Entry) protocol.Entry {
	return protocol.Entry{Kind: e.Kind, Sender: e.RefundTo(), Recipient: e.Recipient, Amount: e.Amount}
}

// rewoundBy returns what was rewound by the repair that last wrote a word, or by that repair's earlier parts.
// Its cost grows with the incident, and not with the bridge's age.
func (s *Snapshot) rewoundBy(ctx context.Context, word voidWord) ([]rewound, error) {
	isWord := func(w bindings.IInboxVoidWord) bool { return int(w.Lane) == word.lane && w.Chunk == word.chunk }
	written := false
	for next := s.Inbox.Epoch; next > 0; next-- {
		r, err := s.repairOf(ctx, next-1)
		if err != nil {
			return nil, err
		}
		written = written || r.block <= word.block && slices.ContainsFunc(r.Voids, isWord)
		switch {
		case !written:
		case r.Found[word.lane] != r.Cursors[word.lane].Hash:
			return s.rewoundIn(ctx, r, word.lane)
		case slices.ContainsFunc(r.Previous[:], func(t bindings.Tally) bool { return t.BlockNumber != r.PreviousRepairAt }):
			return nil, nil // Something was delivered just before this part, so it is the repair's first.
		}
	}
	return nil, nil
}

func (s *Snapshot) rewoundIn(ctx context.Context, r repair, lane int) (entries []rewound, _ error) {
	for number, end := r.Cursors[lane].Count+1, r.Previous[lane].Count; number <= end; {
		run, last, err := s.findDelivery(ctx, lane, number, end, r.Epoch)
		if err != nil {
			return nil, err
		}
		for ; number <= last; number++ {
			result := run.Results[number-run.First()]
			entries = append(entries, rewound{run.Entry(number), transfer.Copy{Tx: run.Tx, Outcome: result.Outcome}, result.Filler, number, run.Block, r.Cursors[lane].Count})
		}
	}
	return entries, nil
}
