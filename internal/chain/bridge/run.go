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

	// A delivery that needs a table has its hash until it is resolved. At the Minter, fast deposits then lack their lots.
	// At the Vault, it has releases in place of Entries and End.Hash.
	table    common.Hash
	releases []byte
}

// Note is what Queued says of an entry beyond what the lane's hash covers.
type Note struct {
	// Owner is whose money moves, or the recipient that a refund's deposit skipped. For an onward deposit it is the payer:
	// trust the entry's refund address only if that is a route's Forwarder.
	Owner common.Address
	Ref   common.Hash
	// UsedBefore is the next block to search for an earlier reference of Ref's series.
	UsedBefore uint64

	// A fast deposit has its offer, and the reference of its lot's first payment.
	Offer  protocol.Offer
	LotRef common.Hash
	// Place is an onward deposit's index in its call.
	Place uint64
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
// Fast deposits lack their lots and offers, which Decode and ParseRuns take from the Offered before it.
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
	if run.Notes, err = parseNotes(common.BytesToAddress(log.Topics[3][:]), entries, note); err != nil {
		return Run{}, err
	}
	run.setEntries(entries)
	return run, nil
}

// parseNotes decodes the four forms of a note, which IOutbox.sol describes. It gives onward entries the senders that their header lacks.
func parseNotes(sender common.Address, entries []protocol.Entry, note []byte) ([]Note, error) {
	count, kind := len(entries), entries[0].Kind
	const runSize, signedSize = wordSize + 5, common.AddressLength + 4 + 5
	notes := slices.Repeat([]Note{{Owner: sender}}, count)
	switch {
	case len(note) == 0:
	case (sender == common.Address{} || kind == protocol.OnwardDeposit) && len(note) == count*signedSize:
		for i := range notes {
			item := note[i*signedSize:]
			number := uint64(binary.BigEndian.Uint32(item[common.AddressLength:]))
			if kind.IsOnward() && entries[i].Sender == (common.Address{}) {
				entries[i].Sender = common.Address(item)
			}
			if kind == protocol.OnwardDeposit {
				notes[i].Place = number
			} else {
				notes[i] = Note{Owner: common.Address(item), Ref: protocol.Window.Ref(number), UsedBefore: protocol.Uint40(item[common.AddressLength+4:])}
			}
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

// tookPayments reports whether a delivery with that table was to the Minter. Only one with Fills takes a table.
// The entries' kinds cannot tell, since nothing checks a void entry's.
func (b Bridge) tookPayments(table common.Hash) bool {
	return table == common.Hash{} || b.Fills != common.Address{}
}

// parseDelivered decodes a Delivered event, given the results that were logged ahead of it. A run that needs a table still
// has to be resolved.
func (b Bridge) parseDelivered(log *types.Log, results map[entryID]*Result) (Run, error) {
	w := &words{data: log.Data}
	voided, uncredited, table, segments := w.word(4).Big(), w.word(5).Big(), w.word(6), w.bytes(7)
	itemSize := protocol.ReleaseSize
	if b.tookPayments(table) {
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
	run.table, run.Results = table, make([]Result, count)
	if err = run.setResults(uncredited, results); err != nil {
		return Run{}, err
	}
	for i := range voided.BitLen() {
		if voided.Bit(i) == 1 {
			run.Results[i].Outcome = protocol.Voided
		}
	}
	if !b.tookPayments(table) {
		run.releases = segments
		return run, nil
	}
	err = run.unpack(segments, nil)
	if err == nil && (table == common.Hash{} || !slices.ContainsFunc(run.Entries, func(e protocol.Entry) bool { return e.Kind == protocol.FastDeposit })) {
		err = run.resolve(nil)
	}
	return run, err
}

func (r *Run) unpack(segments, recipients []byte) error {
	entries, err := protocol.UnpackSegments(segments, recipients)
	if err != nil {
		return errImpossibleRun
	}
	for i, result := range r.Results {
		if !result.fits(r.First()+uint64(i), entries[i]) {
			return errImpossibleRun
		}
	}
	r.setEntries(entries)
	return nil
}

// resolve completes a delivery's entries from its table: of recipients at the Vault, and of lots at the Minter.
func (r *Run) resolve(table []byte) error {
	releases := r.releases
	if r.table, r.releases = (common.Hash{}), nil; releases != nil {
		return r.unpack(releases, table)
	}
	var lots protocol.Lots
	lots.AddTable(table)
	for i, result := range r.Results {
		if !lots.Attach(&r.Entries[i]) && result.Outcome != protocol.Voided {
			return errNoLot
		}
	}
	return nil
}
