package protocol

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// A delivery lists its entries in segments. Each is a header, a count, and that many items: payments for the Minter,
// and for the Vault releases, or onward transfers if the header is an onward burn's.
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

// Bytes returns the table as the Vault takes and logs it. That takes no empty one, so onward burns alone get a blank row.
func (t *Table) Bytes() []byte {
	if len(t.packed) == 0 {
		return make([]byte, common.AddressLength)
	}
	return t.packed
}

// AppendSegments appends entries as releases, whose recipients it adds to the table, or as payments if that is nil.
func AppendSegments(to []byte, entries []Entry, table *Table) []byte {
	for len(entries) > 0 {
		count, shares := 1, Entry.SharesSegment
		if table == nil {
			shares = Entry.SameHeader
		}
		for count < min(len(entries), math.MaxUint16) && shares(entries[count], entries[0]) {
			count++
		}
		to = binary.BigEndian.AppendUint16(entries[0].AppendHeader(to), uint16(count))
		for _, entry := range entries[:count] {
			switch {
			case table == nil:
				to = AppendPayment(to, entry.Recipient, entry.Amount)
			case entry.Kind == OnwardBurn:
				to = AppendPayment(append(to, entry.Sender[:]...), entry.Recipient, entry.Amount)
			default:
				to = AppendUint40(binary.BigEndian.AppendUint16(to, table.Row(entry.Recipient)), uint64(entry.Amount))
			}
		}
		entries = entries[count:]
	}
	return to
}

var errSegments = errors.New("the segments are malformed")

// sizeIn returns the size of a segment's items, where most have the usual one.
func sizeIn(segment []byte, usual int) int {
	if usual == ReleaseSize && Kind(segment[0]) == OnwardBurn {
		return OnwardSize
	}
	return usual
}

// CountItems returns how many items the segments hold. usualSize is ReleaseSize at the Vault, and PaymentSize at the Minter.
func CountItems(segments []byte, usualSize int) (total int, _ error) {
	for len(segments) > 0 {
		if len(segments) < SegmentHeadSize {
			return 0, errSegments
		}
		count, itemSize := int(binary.BigEndian.Uint16(segments[HeaderSize:])), sizeIn(segments, usualSize)
		if count == 0 || len(segments) < SegmentHeadSize+count*itemSize {
			return 0, errSegments
		}
		total, segments = total+count, segments[SegmentHeadSize+count*itemSize:]
	}
	return total, nil
}

// UnpackSegments decodes segments of releases, given their table's bytes, or of payments if that is nil.
func UnpackSegments(segments, table []byte) ([]Entry, error) {
	usualSize := ReleaseSize
	if table == nil {
		usualSize = PaymentSize
	}
	total, err := CountItems(segments, usualSize)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, total)
	for len(segments) > 0 {
		entry := Entry{Kind: Kind(segments[0]), Sender: common.Address(segments[1:]), Detail: Uint40(segments[1+common.AddressLength:])}
		itemSize := sizeIn(segments, usualSize)
		end := SegmentHeadSize + int(binary.BigEndian.Uint16(segments[HeaderSize:]))*itemSize
		for item := range slices.Chunk(segments[SegmentHeadSize:end], itemSize) {
			recipient := item
			switch itemSize {
			case OnwardSize:
				entry.Sender, recipient = common.Address(item), item[common.AddressLength:]
			case ReleaseSize:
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
