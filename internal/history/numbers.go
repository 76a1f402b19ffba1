package history

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"sort"
)

// span is the entry numbers above after, up to and including last.
type span struct{ after, last uint64 }

// numbers is a set of entry numbers, as ascending spans with gaps between them. A billion entries that were delivered
// in order take one span, so the size of a set depends only on how irregular the lane has been.
type numbers []span

func between(after, last uint64) numbers { return join([]span{{after, last}}, 0) }

func only(number uint64) span { return span{number - 1, number} }

// join sorts the spans, and merges those that are at most gap numbers apart.
func join(spans []span, gap uint64) (set numbers) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.after, b.after) }) {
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

const wordBits = 256

// marks holds one lane's void marks as the contract stores them, in 256-bit words by index.
type marks map[uint64]*big.Int

// marksAfter returns the marks that the repairs leave. A mark survives its entry's consumption and later repairs.
func marksAfter(repairs []Repair, lane int) marks {
	words := marks{}
	for _, applied := range repairs {
		for _, word := range applied.Voids {
			if int(word.Lane) == lane && word.Index <= math.MaxUint64/wordBits {
				words[word.Index] = word.Bits
			}
		}
	}
	return words
}

func marksOf(set numbers) marks {
	words := marks{}
	for _, s := range set {
		for number := s.after + 1; number <= s.last; number++ {
			bits := words.word(number / wordBits)
			words[number/wordBits] = bits.SetBit(bits, int(number%wordBits), 1)
		}
	}
	return words
}

func (m marks) word(index uint64) *big.Int {
	if bits, found := m[index]; found {
		return bits
	}
	return new(big.Int)
}

func (m marks) numbers() numbers {
	var marked []span
	for index, bits := range m {
		for bit := range bits.BitLen() {
			if bits.Bit(bit) == 1 {
				marked = append(marked, only(index*wordBits+uint64(bit)))
			}
		}
	}
	return join(marked, 0)
}
