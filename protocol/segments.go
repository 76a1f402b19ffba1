package protocol

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// A delivery lists its entries in segments. Each is a header, a count, and that many items: payments for the Minter,
// and releases for the Vault.
const (
	SegmentHeadSize = HeaderSize + 2
	ReleaseSize     = 7 // row in the table of recipients (2), amount (5)
	// MaxRows is the most recipients in one delivery to the Vault.
	MaxRows = 4096
)

// Table lists the recipients of one delivery to the Vault. The zero Table is empty.
type Table struct {
	rows   map[common.Address]uint16
	packed []byte
}

// Row returns a recipient's row, which it adds if there is none.
func (t *Table) Row(recipient common.Address) uint16 {
	row, found := t.rows[recipient]
	if !found {
		if t.rows == nil {
			t.rows = map[common.Address]uint16{}
		}
		row = uint16(len(t.rows))
		t.rows[recipient], t.packed = row, append(t.packed, recipient[:]...)
	}
	return row
}

// Bytes returns the table as the Vault takes and logs it.
func (t *Table) Bytes() []byte { return t.packed }

// AppendSegments appends entries as releases, whose recipients it adds to the table, or as payments if that is nil.
func AppendSegments(to []byte, entries []Entry, table *Table) []byte {
	for len(entries) > 0 {
		count := 1
		for count < min(len(entries), math.MaxUint16) && entries[count].SameHeader(entries[0]) {
			count++
		}
		to = binary.BigEndian.AppendUint16(entries[0].AppendHeader(to), uint16(count))
		for _, entry := range entries[:count] {
			if table == nil {
				to = AppendPayment(to, entry.Recipient, entry.Amount)
			} else {
				to = AppendUint40(binary.BigEndian.AppendUint16(to, table.Row(entry.Recipient)), uint64(entry.Amount))
			}
		}
		entries = entries[count:]
	}
	return to
}

var errSegments = errors.New("the segments are malformed")

// CountItems returns how many items of a size the segments hold.
func CountItems(segments []byte, itemSize int) (total int, _ error) {
	for len(segments) > 0 {
		if len(segments) < SegmentHeadSize {
			return 0, errSegments
		}
		count := int(binary.BigEndian.Uint16(segments[HeaderSize:]))
		if count == 0 || len(segments) < SegmentHeadSize+count*itemSize {
			return 0, errSegments
		}
		total, segments = total+count, segments[SegmentHeadSize+count*itemSize:]
	}
	return total, nil
}

// UnpackSegments decodes segments of releases, given their table's bytes, or of payments if that is nil.
func UnpackSegments(segments, table []byte) ([]Entry, error) {
	itemSize := ReleaseSize
	if table == nil {
		itemSize = PaymentSize
	}
	total, err := CountItems(segments, itemSize)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, total)
	for len(segments) > 0 {
		entry := Entry{Kind: Kind(segments[0]), Sender: common.Address(segments[1:]), Detail: Uint40(segments[1+common.AddressLength:])}
		end := SegmentHeadSize + int(binary.BigEndian.Uint16(segments[HeaderSize:]))*itemSize
		for item := range slices.Chunk(segments[SegmentHeadSize:end], itemSize) {
			recipient := item
			if table != nil {
				recipient = table[min(int(binary.BigEndian.Uint16(item))*common.AddressLength, len(table)):]
			}
			if len(recipient) < common.AddressLength {
				return nil, errSegments
			}
			entry.Recipient, entry.Amount = common.Address(recipient), Amount(Uint40(item[itemSize-5:]))
			entries = append(entries, entry)
		}
		segments = segments[end:]
	}
	return entries, nil
}
