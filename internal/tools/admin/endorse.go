package admin

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Statement is what a signer endorses for one ledger.
//
// SECURITY: its digest is computed here, and never asked of a node, which could answer with that of a forged checkpoint.
type Statement struct {
	Side    protocol.Side
	Summary string
	Digest  common.Hash
	// AsOf names the blocks that it was read at.
	AsOf    string
	signers []common.Address
}

// Sign returns one signer's endorsement.
func (s Statement) Sign(key keys.Key) (protocol.Signature, error) {
	if !slices.Contains(s.signers, key.Address()) {
		return protocol.Signature{}, fmt.Errorf("%s is not among the signers of %s", key.Address(), s.Side)
	}
	raw, err := key.Sign(s.Digest)
	return protocol.NewSignature(raw), err
}

// checkValidBefore bounds the life of an endorsement. One that lasted for years could be kept, and used when nobody meant it any more.
func (r *viewBatch) checkValidBefore(validBefore, from uint64) error {
	if validBefore <= from || validBefore > from+grace {
		return fmt.Errorf("--valid-before must be within 14 days after %s", formatTime(from))
	}
	return nil
}

var signaturePattern = regexp.MustCompile(`\b0x[0-9a-fA-F]{130}\b`)

// FindEndorsements picks the signatures out of what signers sent, so that their output can be pasted as it is.
func FindEndorsements(text []byte) (found []protocol.Signature) {
	for _, match := range signaturePattern.FindAll(text, -1) {
		found = append(found, protocol.Signature(common.FromHex(string(match))))
	}
	return found
}

// quorum packs the current signers' signatures of digest in the order that Governance requires. It leaves out all
// others, because one bad signature would make the whole call revert.
func (r *viewBatch) quorum(digest common.Hash, endorsements []protocol.Signature) (packed []byte, err error) {
	bySigner := map[common.Address]protocol.Signature{}
	for _, signature := range endorsements {
		if signer, err := signature.Recover(digest); err == nil && slices.Contains(r.status.Signers, signer) {
			bySigner[signer] = signature
		}
	}
	signers := slices.SortedFunc(maps.Keys(bySigner), common.Address.Cmp)
	if len(signers) < int(r.status.Threshold) {
		return nil, fmt.Errorf("%d signers must endorse exactly this, and the files have the endorsements of %d: %v", r.status.Threshold, len(signers), signers)
	}
	for _, signer := range signers {
		signature := bySigner[signer]
		packed = append(packed, signature[:]...)
	}
	return packed, nil
}
