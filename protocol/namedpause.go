package protocol

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

// NamedPause is the other ledger's last pause, as the admin saw it when it prepared a resume. The contract only stores it. A monitor
// takes the resume for no answer to what led to any later pause there. The zero value names none.
//
//	bytes 0-7    PausedAt
//	bytes 8-15   ResumedAt
//	bytes 16-31  the first half of the hash of block PausedAt
type NamedPause common.Hash

// NamePause takes the heights of a contract's lastPause, and the hash of the block in which that began, or zero if there was none.
func NamePause(pausedAt, resumedAt uint64, began common.Hash) (n NamedPause) {
	binary.BigEndian.PutUint64(n[:], pausedAt)
	binary.BigEndian.PutUint64(n[8:], resumedAt)
	copy(n[16:], began[:])
	return n
}

// PausedAt is the block in which the pause began.
func (n NamedPause) PausedAt() uint64 { return binary.BigEndian.Uint64(n[:]) }

// ResumedAt is the block of that ledger's last resume, which may be before the pause or after it.
func (n NamedPause) ResumedAt() uint64 { return binary.BigEndian.Uint64(n[8:]) }

// BeganIn reports whether the pause began in the block with that hash.
func (n NamedPause) BeganIn(block common.Hash) bool { return [16]byte(n[16:]) == [16]byte(block[:]) }
