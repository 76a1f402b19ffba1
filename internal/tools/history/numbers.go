package history

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"

	"trestle.example/trestle/protocol"
)

// span is the entry numbers above after, up to and including last.
type span struct{ after, last uint64 }

func (s span) compare(other span) int { return cmp.Compare(s.after, other.after) }

// numbers is a set of entry numbers, as ascending spans with gaps between them. A billion entries that were delivered
// in order take one span, so the size of a set depends only on how irregular the lane has been.
type numbers []span

func between(after, last uint64) numbers { return join([]span{{after, last}}, 0) }

func only(number uint64) span { return span{number - 1, number} }

// join sorts the spans, and merges those that are at most gap numbers apart.
func join(spans []span, gap uint64) (set numbers) {
	for _, s := range slices.SortedFunc(slices.Values(spans), span.compare) {
		switch end := len(set) - 1; {
		case s.last <= s.after:
		case end >= 0 && s.after-min(s.after, gap) <= set[end].last:
			set[end].last = max(set[end].last, s.last)
		default:
			set = append(set, s)
		}
	}
	return set
}

func (n numbers) plus(other numbers) numbers { return join(slices.Concat(n, other), 0) }

func (n numbers) minus(other numbers) numbers { return n.inverse().plus(other).inverse() }

func (n numbers) within(other numbers) numbers { return n.minus(other.inverse()) }

func (n numbers) inverse() numbers {
	var gaps []span
	var after uint64
	for _, s := range n {
		gaps, after = append(gaps, span{after, s.after}), s.last
	}
	return join(append(gaps, span{after, math.MaxUint64}), 0)
}

func (n numbers) has(number uint64) bool {
	i := sort.Search(len(n), func(i int) bool { return n[i].last >= number })
	return i < len(n) && n[i].after < number
}

// highest returns zero for the empty set.
func (n numbers) highest() uint64 {
	if len(n) == 0 {
		return 0
	}
	return n[len(n)-1].last
}

func (n numbers) size() (size uint64) {
	for _, s := range n {
		size += s.last - s.after
	}
	return size
}

// first returns the lowest count numbers of the set.
func (n numbers) first(count uint64) (set numbers) {
	for _, s := range n {
		if size := min(count, s.last-s.after); size > 0 {
			set, count = append(set, span{s.after, s.after + size}), count-size
		}
	}
	return set
}

// moved returns the part of the set that lies in a span, as it would lie if that span began just above another number.
func (n numbers) moved(from span, to uint64) (set numbers) {
	for i := sort.Search(len(n), func(i int) bool { return n[i].last > from.after }); i < len(n) && n[i].after < from.last; i++ {
		set = append(set, span{max(n[i].after, from.after) - from.after + to, min(n[i].last, from.last) - from.after + to})
	}
	return set
}

// marks holds one lane's void marks as the contract stores them, in one word for each chunk.
type marks map[uint64]*big.Int

// marksAfter returns the marks that the repairs leave. A mark survives its entry's consumption and later repairs.
func marksAfter(repairs []Repair, lane int) marks {
	words := marks{}
	for _, applied := range repairs {
		for _, word := range applied.Voids {
			if int(word.Lane) == lane && word.Chunk < math.MaxUint64/protocol.ChunkSize {
				words[word.Chunk] = word.Bits
			}
		}
	}
	return words
}

func marksOf(set numbers) marks {
	words := marks{}
	for _, s := range set {
		for number := s.after + 1; number <= s.last; number++ {
			bits := words.word(protocol.ChunkOf(number))
			words[protocol.ChunkOf(number)] = bits.SetBit(bits, int((number-1)%protocol.ChunkSize), 1)
		}
	}
	return words
}

func (m marks) word(chunk uint64) *big.Int {
	if bits, found := m[chunk]; found {
		return bits
	}
	return new(big.Int)
}

func (m marks) numbers() numbers {
	var marked []span
	for chunk, bits := range m {
		for bit := range bits.BitLen() {
			if bits.Bit(bit) == 1 {
				marked = append(marked, only(chunk*protocol.ChunkSize+uint64(bit)+1))
			}
		}
	}
	return join(marked, 0)
}
