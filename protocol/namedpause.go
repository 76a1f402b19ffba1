package protocol

import (
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// NamedPause is the other ledger's last pause, and the damage, as the admin saw them when it prepared a resume. The contract only stores
// it. A monitor takes the resume for no answer to what led to any later pause there, or to more damage. The zero value names none.
//
//	byte 0       1 if it names the Damage, and 3 if the cursors were also found true
//	bytes 1-2    the shortfall is byte 1 times 2 to the power of byte 2
//	bytes 3-7    PausedAt
//	bytes 8-10   the epoch
//	bytes 11-15  ResumedAt
//	bytes 16-23  the start of the hash of block PausedAt
//	bytes 24-31  the start of the hash of the cursors' hashes and of the Slack, or zero if the ledger was running
type NamedPause common.Hash

const (
	namesDamage = 1 << iota
	namesAudit
)

// Damage is what a resume accepts.
type Damage struct {
	// Shortfall is by how much the backing falls short of the supply and all that is in flight, or zero.
	Shortfall *big.Int
	// Audited means that the other ledger's cursors were found true, by the audit or by a check of them alone.
	Audited bool
	// The rest is the other ledger's state.
	Paused  bool
	Epoch   uint64
	Cursors [Lanes]Position
	// Slack is the Minter's, which no gift changes. It is nil for the Vault.
	Slack *big.Int
}

// NamePause takes the heights of a contract's lastPause, and the hash of the block in which that began, or zero if there was none.
func NamePause(pausedAt, resumedAt uint64, began common.Hash) (n NamedPause) {
	copy(n[3:8], lowBytes(pausedAt, 5))
	copy(n[11:16], lowBytes(resumedAt, 5))
	copy(n[16:24], began[:])
	return n
}

// Accepting adds the damage. It rounds the shortfall up, by less than 1%, so that a stranger's gift of dust does not change the word.
func (n NamedPause) Accepting(damage Damage) NamedPause {
	if n[0] = namesDamage; damage.Audited {
		n[0] |= namesAudit
	}
	if damage.Shortfall.Sign() > 0 {
		less := new(big.Int).Sub(damage.Shortfall, common.Big1)
		exponent := min(max(less.BitLen()-8, 0), 254)
		mantissa := less.Rsh(less, uint(exponent)).Uint64() + 1
		if mantissa > 255 {
			mantissa, exponent = 128, exponent+1
		}
		n[1], n[2] = byte(mantissa), byte(exponent)
	}
	if copy(n[8:11], lowBytes(damage.Epoch, 3)); damage.Paused {
		copy(n[24:], hashState(damage.Cursors, damage.Slack))
	}
	return n
}

func lowBytes(value uint64, count int) []byte {
	return binary.BigEndian.AppendUint64(nil, value)[8-count:]
}

func hashState(cursors [Lanes]Position, slack *big.Int) []byte {
	var hashes []byte
	for _, cursor := range cursors {
		hashes = append(hashes, cursor.Hash[:]...)
	}
	if slack != nil && slack.Sign() != 0 {
		hashes = slack.Append(hashes, 10)
	}
	return crypto.Keccak256(hashes)
}

// PausedAt is the block in which the pause began.
func (n NamedPause) PausedAt() uint64 { return binary.BigEndian.Uint64(n[:]) % (1 << 40) }

// ResumedAt is the block of that ledger's last resume, which may be before the pause or after it.
func (n NamedPause) ResumedAt() uint64 { return binary.BigEndian.Uint64(n[8:]) % (1 << 40) }

// BeganIn reports whether the pause began in the block with that hash.
func (n NamedPause) BeganIn(block common.Hash) bool { return [8]byte(n[16:]) == [8]byte(block[:]) }

// SamePause reports whether two words name the same block.
func (n NamedPause) SamePause(other NamedPause) bool { return [8]byte(n[16:]) == [8]byte(other[16:]) }

// Shortfall is the most that the admin accepts, or nil if the word does not say.
func (n NamedPause) Shortfall() *big.Int {
	if n[0]&namesDamage == 0 {
		return nil
	}
	return new(big.Int).Lsh(big.NewInt(int64(n[1])), uint(n[2]))
}

// Audited reports whether the other ledger's cursors were found true.
func (n NamedPause) Audited() bool { return n[0]&namesAudit != 0 }

// AuditedIn reports whether they were, while that ledger was in that epoch.
func (n NamedPause) AuditedIn(epoch uint64) bool { return n.Audited() && n.isIn(epoch) }

// StoppedIn reports whether the word names the state of a ledger that was paused, and in that epoch.
func (n NamedPause) StoppedIn(epoch uint64) bool {
	return n[0]&namesDamage != 0 && [8]byte(n[24:]) != [8]byte{} && n.isIn(epoch)
}

func (n NamedPause) isIn(epoch uint64) bool { return [3]byte(n[8:]) == [3]byte(lowBytes(epoch, 3)) }

// StoppedAt reports whether the other ledger was paused, and had those cursors and that Damage.Slack.
func (n NamedPause) StoppedAt(cursors [Lanes]Position, slack *big.Int) bool {
	return [8]byte(n[24:]) == [8]byte(hashState(cursors, slack))
}
