package protocol

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

// Series is a sequence of one account's numbered references. A numbered reference is a marker (8 bytes), a series and a
// number (6). Any other 32 bytes are a text's.
type Series [18]byte

// Window is the series that Brindle keeps beside an account's balance. IReferences.sol has its rules.
var Window Series

// MaxRefNumber is the last number of a series.
const MaxRefNumber = 1<<48 - 1

const refMarker = "\xffTrestle"

// Ref returns the reference with a number, which must be at most MaxRefNumber.
func (s Series) Ref(number uint64) (ref common.Hash) {
	copy(ref[copy(ref[:], refMarker):], s[:])
	return RefPlus(ref, number)
}

// RefPlus returns the reference that comes count after another in its series.
func RefPlus(ref common.Hash, count uint64) common.Hash {
	binary.BigEndian.PutUint64(ref[24:], binary.BigEndian.Uint64(ref[24:])+count)
	return ref
}

// SplitRef returns the parts of a numbered reference.
func SplitRef(ref common.Hash) (_ Series, number uint64, isNumbered bool) {
	if string(ref[:len(refMarker)]) != refMarker {
		return Series{}, 0, false
	}
	return Series(ref[len(refMarker):]), binary.BigEndian.Uint64(ref[24:]) & MaxRefNumber, true
}
