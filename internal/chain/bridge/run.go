package bridge

import (
	"encoding/binary"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/protocol"
)

// Run is a Queued or a Delivered event: between 1 and 256 consecutive entries of one chunk of a lane.
type Run struct {
	Lane    int
	Before  Tally             // the lane before the first entry
	End     protocol.Position // the lane after the last entry
	Entries []protocol.Entry
	Notes   []Note   // for each entry, if they were queued
	Results []Result // for each entry, if they were delivered

	Block     uint64
	BlockHash common.Hash
	Tx        common.Hash
	Index     uint // of the log in its block

	// Checked is set by a LaneReader if the contract's tip, or the next log in the reply, confirms the entries.
	Checked bool

	// A delivery to the Vault has these in place of Entries and End.Hash, until it is resolved.
	table    common.Hash
	releases []byte
}

// Note is what Queued says of an entry beyond what the lane's hash covers.
type Note struct {
	// Owner is whose money moves, or the recipient that a refund's deposit skipped.
	Owner common.Address
	Ref   common.Hash
	// UsedBefore is the next block to search for an earlier reference of Ref's series.
	UsedBefore uint64
}

// First is the number of the first entry.
func (r Run) First() uint64 { return r.Before.Count + 1 }

// Has reports whether the entry with that number is in the run.
func (r Run) Has(number uint64) bool { return r.Before.Count < number && number <= r.End.Count }

// Entry returns the entry with that number, which must be in the run.
func (r Run) Entry(number uint64) protocol.Entry { return r.Entries[number-r.First()] }

// At returns the lane as it was with count entries, which must be between Before.Count and End.Count. The value
// counts every entry, as an outbox does. An inbox leaves out those that it voids.
func (r Run) At(count uint64) Tally {
	if count == r.Before.Count {
		return r.Before
	}
	position, value := r.Before.Position, uint64(0)
	for _, entry := range r.Entries[:count-r.Before.Count] {
		position, value = position.Extend(entry), value+uint64(entry.Amount)
	}
	return Tally{position, new(big.Int).Add(r.Before.Value, new(big.Int).SetUint64(value)), r.Block}
}

// Queued lists the entries of a Queued event one by one.
func (r Run) Queued() []Queued {
	entries, position := make([]Queued, len(r.Notes)), r.Before.Position
	for i, note := range r.Notes {
		entries[i] = Queued{r.Entries[i], note, r.Lane, position, r.Block, r.BlockHash, r.Tx}
		position = position.Extend(r.Entries[i])
	}
	return entries
}

// Queued is one entry of an outbox.
type Queued struct {
	protocol.Entry
	Note
	Lane int
	// Before is the end of the lane before this entry was appended.
	Before    protocol.Position
	Block     uint64
	BlockHash common.Hash
	Tx        common.Hash
}

// Number is the entry's number in its lane, counting from 1.
func (q Queued) Number() uint64 { return q.Before.Count + 1 }

const wordSize = common.HashLength

var errImpossibleRun = errors.New("the node sent a log of entries that the bridge cannot have made")

// words reads a log's data. Unlike the generated bindings, it checks every word's range, and copies nothing.
type words struct {
	data  []byte
	isBad bool
}

func (w *words) slice(offset, length uint64) []byte {
	if w.isBad = w.isBad || offset+length > uint64(len(w.data)); w.isBad {
		return nil
	}
	return w.data[offset : offset+length]
}

func (w *words) word(index uint64) common.Hash {
	return common.BytesToHash(w.slice(index*wordSize, wordSize))
}

func (w *words) number(word common.Hash) uint64 {
	value := binary.BigEndian.Uint64(word[wordSize-8:])
	w.isBad = w.isBad || word != topicOf(value) || value >= 1<<62
	return value
}

// bytes returns the byte string whose offset is the word at an index.
func (w *words) bytes(index uint64) []byte {
	offset := w.number(w.word(index))
	return w.slice(offset+wordSize, w.number(common.BytesToHash(w.slice(offset, wordSize))))
}

// startRun decodes what Queued and Delivered share: their topics, and the Tally in their first four words.
func (b Bridge) startRun(log *types.Log, w *words, count int) (Run, error) {
	lane, chunk := w.number(log.Topics[1]), w.number(log.Topics[2])
	before := Tally{protocol.Position{Count: w.number(w.word(0)), Hash: w.word(3)}, w.word(1).Big(), w.number(w.word(2))}
	end := protocol.Position{Count: before.Count + uint64(count)}
	if w.isBad || !slices.Contains(b.Ends(), log.Address) || lane >= protocol.Lanes || count == 0 || before.Block > log.BlockNumber ||
		protocol.ChunkOf(before.Count+1) != chunk || protocol.ChunkOf(end.Count) != chunk {
		return Run{}, errImpossibleRun
	}
	return Run{Lane: int(lane), Before: before, End: end, Block: log.BlockNumber, BlockHash: log.BlockHash, Tx: log.TxHash, Index: log.Index}, nil
}

func (r *Run) setEntries(entries []protocol.Entry) {
	r.Entries, r.End = entries, r.Before.Position
	for _, entry := range entries {
		r.End = r.End.Extend(entry)
	}
}

// ParseQueued decodes a Queued event. It refuses any other log, and one from any other contract.
func (b Bridge) ParseQueued(log *types.Log) (Run, error) {
	if len(log.Topics) != 4 || log.Topics[0] != QueuedTopic {
		return Run{}, errImpossibleRun
	}
	w := &words{data: log.Data}
	head, items := w.word(4), w.bytes(5)
	count := int(binary.BigEndian.Uint16(head[protocol.HeaderSize:]))
	run, err := b.startRun(log, w, count)
	if err != nil || len(items) < count*protocol.PaymentSize {
		return Run{}, errImpossibleRun
	}
	payments, note := items[:count*protocol.PaymentSize], items[count*protocol.PaymentSize:]
	entries, _ := protocol.UnpackSegments(slices.Concat(head[:protocol.SegmentHeadSize], payments), nil) // It is one whole segment.
	run.setEntries(entries)
	run.Notes, err = parseNotes(common.BytesToAddress(log.Topics[3][:]), count, note)
	return run, err
}

// parseNotes decodes the four forms of a note, which IOutbox.sol describes.
func parseNotes(sender common.Address, count int, note []byte) ([]Note, error) {
	const runSize, signedSize = wordSize + 5, common.AddressLength + 4 + 5
	notes := slices.Repeat([]Note{{Owner: sender}}, count)
	switch {
	case len(note) == 0:
	case sender == common.Address{} && len(note) == count*signedSize:
		for i := range notes {
			item := note[i*signedSize:]
			number := uint64(binary.BigEndian.Uint32(item[common.AddressLength:]))
			notes[i] = Note{common.Address(item), protocol.Window.Ref(number), protocol.Uint40(item[common.AddressLength+4:])}
		}
	case len(note) == runSize:
		for i := range notes {
			notes[i].Ref, notes[i].UsedBefore = protocol.RefPlus(common.Hash(note), uint64(i)), protocol.Uint40(note[wordSize:])
		}
	case len(note) == count*wordSize:
		for i := range notes {
			notes[i].Ref = common.Hash(note[i*wordSize:])
		}
	default:
		return nil, errImpossibleRun
	}
	return notes, nil
}

// parseDelivered decodes a Delivered event, given the results that were logged ahead of it. A run of the Vault still
// has to be resolved.
func (b Bridge) parseDelivered(log *types.Log, results map[entryID]Result) (Run, error) {
	w := &words{data: log.Data}
	voided, uncredited, table, segments := w.word(4).Big(), w.word(5).Big(), w.word(6), w.bytes(7)
	itemSize := protocol.ReleaseSize
	if table == (common.Hash{}) {
		itemSize = protocol.PaymentSize
	}
	count, err := protocol.CountItems(segments, itemSize)
	if err != nil || len(log.Topics) != 3 || voided.BitLen() > count || new(big.Int).And(voided, uncredited).Sign() != 0 {
		return Run{}, errImpossibleRun
	}
	run, err := b.startRun(log, w, count)
	if err != nil {
		return Run{}, err
	}
	run.table, run.releases, run.Results = table, segments, make([]Result, count)
	for i := range voided.BitLen() {
		if voided.Bit(i) == 1 {
			run.Results[i].Outcome = protocol.Voided
		}
	}
	if err = run.setUncredited(uncredited, results); err == nil && table == (common.Hash{}) {
		err = run.resolve(nil)
	}
	return run, err
}

// resolve fills in a delivery's entries from its table of recipients, which is nil at the Minter.
func (r *Run) resolve(table []byte) error {
	entries, err := protocol.UnpackSegments(r.releases, table)
	if err != nil {
		return errImpossibleRun
	}
	// SECURITY: the lane's hash covers an entry's kind but not its outcome, and readers rely on the two fitting together.
	for i, result := range r.Results {
		if isDeposit := entries[i].Kind == protocol.Deposit; (isDeposit && result.Outcome == protocol.Parked) || (!isDeposit && result.Outcome.Skipped()) {
			return errImpossibleRun
		}
	}
	r.table, r.releases = common.Hash{}, nil
	r.setEntries(entries)
	return nil
}
