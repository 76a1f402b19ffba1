package filler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// What the filler does on a ledger is tested in lab/sim/fillersim.

func TestABookmarkCoversItsBlocksInFewBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := range 200 {
		const onward = 500_000_000
		blocks := make([]uint64, size)
		for i := range blocks {
			blocks[i] = onward - 1 - random.Uint64N(1<<random.IntN(24))
		}
		mark := newBookmark(blocks, onward)
		data := mark.appendTo([]byte("arguments"))
		if read := bookmarkIn(data); !slices.Equal(read, mark) || len(data) > 128 {
			t.Fatalf("%v takes %d bytes, and is read as %v", mark, len(data), read)
		}
		for _, block := range append(blocks, onward, math.MaxUint64) {
			if !slices.ContainsFunc(mark, func(s span) bool { return s.from <= block && block <= s.to }) {
				t.Fatalf("%v lacks block %d", mark, block)
			}
		}
	}
}

func TestAnOldLossDoesNotWidenTheBookmarkOfRecentFills(t *testing.T) {
	blocks := []uint64{7}
	for block := uint64(100_000); block < 100_100; block++ {
		blocks = append(blocks, block)
	}
	if mark := newBookmark(blocks, 100_100); mark[0] != (span{7, 7}) || mark[1].from != 100_000 {
		t.Errorf("it is %v", mark)
	}
}

// Ledgers keep bookmarks, so every later release must read these bytes.
func TestTheBytesOfABookmarkAreFixed(t *testing.T) {
	if got := bookmarkIn([]byte("\x07\x02\x80\x01\x00\x04mrk1")); !slices.Equal(got, bookmark{{7, 9}, {137, math.MaxUint64}}) {
		t.Errorf("it is read as %v", got)
	}
	for _, data := range []string{"", "mrk1", "\x00\x00mrk1", "\x07\xff\xffmrk1", "\x07\x02\x00\x02mrk1", "\x07\x00\x01"} {
		if got := bookmarkIn([]byte(data)); got != nil {
			t.Errorf("%q is read as %v", data, got)
		}
	}
}
