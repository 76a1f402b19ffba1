package filler

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// span is the blocks from one to another, inclusive.
type span struct{ from, to uint64 }

// bookmark lists the blocks in which a restarted filler finds all that it has at risk. They ascend, and the last span has no end.
// It follows the arguments of each call of fill, where the Minter ignores it.
type bookmark []span

const (
	maxSpans = 16
	// bookmarkTag ends the calldata. Before it come the numbers, each a varint of its distance from the last, and their length in two bytes.
	bookmarkTag = "mrk1"
)

// newBookmark covers some blocks, and all from a later one on. It joins the spans that are nearest until few are left.
func newBookmark(blocks []uint64, onward uint64) bookmark {
	blocks = append(slices.Compact(slices.Sorted(slices.Values(blocks))), onward)
	cuts := make([]int, len(blocks)-1) // Each comes after the block with that index.
	for i := range cuts {
		cuts[i] = i
	}
	slices.SortStableFunc(cuts, func(i, j int) int { return cmp.Compare(blocks[j+1]-blocks[j], blocks[i+1]-blocks[i]) })
	cuts = cuts[:min(len(cuts), maxSpans-1)]
	slices.Sort(cuts)

	var mark bookmark
	from := blocks[0]
	for _, i := range cuts {
		mark, from = append(mark, span{from, blocks[i]}), blocks[i+1]
	}
	return append(mark, span{from, math.MaxUint64})
}

func (m bookmark) appendTo(data []byte) []byte {
	start, last := len(data), uint64(0)
	for i, s := range m {
		if data = binary.AppendUvarint(data, s.from-last); i < len(m)-1 {
			data, last = binary.AppendUvarint(data, s.to-s.from), s.to
		}
	}
	return append(binary.BigEndian.AppendUint16(data, uint16(len(data)-start)), bookmarkTag...)
}

// bookmarkIn returns the bookmark that ends some calldata, or nil.
func bookmarkIn(data []byte) (mark bookmark) {
	data, isTagged := bytes.CutSuffix(data, []byte(bookmarkTag))
	end := len(data) - 2
	if !isTagged || end < 0 || int(binary.BigEndian.Uint16(data[end:])) > end {
		return nil
	}
	numbers := bytes.NewReader(data[end-int(binary.BigEndian.Uint16(data[end:])) : end])
	for last := uint64(0); ; last = mark[len(mark)-1].to {
		gap, err := binary.ReadUvarint(numbers)
		if err != nil {
			return nil
		}
		length, err := binary.ReadUvarint(numbers)
		if err != nil {
			return append(mark, span{last + gap, math.MaxUint64})
		}
		mark = append(mark, span{last + gap, last + gap + length})
	}
}
