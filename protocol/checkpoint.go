package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

// Checkpoint is a position in every lane. Signers sign two kinds:
//
//   - A height checkpoint has each lane's final entries at one height of the source.
//   - A lane checkpoint has one lane's position at a multiple of the destination's checkpoint size, and the zero
//     Position for the other lanes. Lane checkpoints split a large block or a backlog into transactions.
type Checkpoint [Lanes]Position

// LaneCheckpoint returns the lane checkpoint at a position.
func LaneCheckpoint(lane int, position Position) (checkpoint Checkpoint) {
	checkpoint[lane] = position
	return checkpoint
}

// OnlyLane reports whether c is a lane checkpoint, and of which lane. An empty lane of a height checkpoint is not the
// zero Position, because it has a hash.
func (c Checkpoint) OnlyLane() (lane int, ok bool) {
	for lane, position := range c {
		if position.Count != 0 && c == LaneCheckpoint(lane, position) {
			return lane, true
		}
	}
	return 0, false
}

// Total counts the entries of all lanes. It increases with each height checkpoint of a source, so it also orders those.
// It does not order one against an inbox's cursors, which may be ahead in one lane and behind in another: use Within.
func (c Checkpoint) Total() (total uint64) {
	for _, position := range c {
		total += position.Count
	}
	return total
}

// Counts returns each lane's count.
func (c Checkpoint) Counts() (counts [Lanes]uint64) {
	for lane, position := range c {
		counts[lane] = position.Count
	}
	return counts
}

// Within reports whether no lane of c is longer than that of other. It does not compare hashes.
func (c Checkpoint) Within(other Checkpoint) bool {
	for lane := range c {
		if c[lane].Count > other[lane].Count {
			return false
		}
	}
	return true
}

func (c Checkpoint) String() string {
	return fmt.Sprintf("%d:%x/%d:%x/%d:%x", c[0].Count, c[0].Hash[:4], c[1].Count, c[1].Hash[:4], c[2].Count, c[2].Hash[:4])
}

var (
	domainType     = keccak("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)")
	domainName     = keccak("Trestle")
	domainVersion  = keccak("1")
	positionType   = keccak("Position(uint64 count,bytes32 hash)")
	checkpointType = keccak("Checkpoint(uint64 epoch,Position[] lanes)Position(uint64 count,bytes32 hash)")
	handoverType   = keccak("Handover(address successor,uint256 validBefore)")
	claimsType     = keccak("Claims(uint64 cures,uint256 total,uint256 carriedOut,uint256 owed)")
)

// Digest is the EIP-712 hash of a checkpoint, bound to the destination's inbox and its repair epoch.
func (r Leg) Digest(epoch uint64, checkpoint Checkpoint) common.Hash {
	lanes := make([][]byte, Lanes)
	for lane, position := range checkpoint {
		lanes[lane] = crypto.Keccak256(positionType, word(position.Count), position.Hash[:])
	}
	return r.Destination.TypedDigest(r.Destination.Inbox, crypto.Keccak256Hash(checkpointType, word(epoch), crypto.Keccak256(lanes...)))
}

// HandoverDigest is what a quorum signs to let the end in service hand over to a successor.
func (e End) HandoverDigest(inService, successor common.Address, validBefore uint64) common.Hash {
	return e.TypedDigest(inService, crypto.Keccak256Hash(handoverType, addressWord(successor), word(validBefore)))
}

// ClaimsDigest is what a quorum signs to vouch for the total of all claims in a wind-down. The other values are Ashgrove's.
func (e End) ClaimsDigest(cures uint64, total Amount, carriedOut *big.Int, owed Amount) common.Hash {
	return e.TypedDigest(e.Custodian,
		crypto.Keccak256Hash(claimsType, word(cures), word(uint64(total)), common.BigToHash(carriedOut).Bytes(), word(uint64(owed))))
}

// TypedDigest binds the hash of an EIP-712 message to one of this ledger's contracts.
func (e End) TypedDigest(contract common.Address, message common.Hash) common.Hash {
	domain := crypto.Keccak256(domainType, domainName, domainVersion, word(e.ChainID), addressWord(contract))
	return crypto.Keccak256Hash([]byte{0x19, 0x01}, domain, message[:])
}

// Signature is r, s and v as the contracts take them: s in the lower half, and v 27 or 28.
type Signature [crypto.SignatureLength]byte

const contractV = 27

// NewSignature converts from go-ethereum's form, whose v is 0 or 1.
func NewSignature(raw [crypto.SignatureLength]byte) Signature {
	raw[crypto.RecoveryIDOffset] += contractV
	return raw
}

// Recover returns the address that signed digest. It rejects every encoding that the contracts would reject, because
// otherwise one malicious signature could make a whole batch revert.
func (s Signature) Recover(digest common.Hash) (common.Address, error) {
	s[crypto.RecoveryIDOffset] -= contractV
	r, sValue := new(big.Int).SetBytes(s[:32]), new(big.Int).SetBytes(s[32:64])
	if !crypto.ValidateSignatureValues(s[crypto.RecoveryIDOffset], r, sValue, true) {
		return common.Address{}, errors.New("the signature is not in canonical form")
	}
	key, err := crypto.Ecrecover(digest[:], s[:])
	if err != nil {
		return common.Address{}, fmt.Errorf("recover the signer: %w", err)
	}
	return common.BytesToAddress(crypto.Keccak256(key[1:])), nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hexutil.Bytes(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	return hexutil.UnmarshalFixedText("signature", text, s[:])
}

func keccak(text string) []byte { return crypto.Keccak256([]byte(text)) }

func word(value uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 24, 32), value) }

func addressWord(address common.Address) []byte { return common.LeftPadBytes(address[:], 32) }
