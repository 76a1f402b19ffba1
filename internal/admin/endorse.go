package admin

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

var (
	replacementType = crypto.Keccak256([]byte("Replacement(uint8 role,address account,uint32 nonce,uint256 validBefore)"))
	handoverType    = crypto.Keccak256([]byte("Handover(uint64 epoch,uint64 closings,address successor,bytes32[] sent,bytes32[] consumed)"))
)

// Statement is what a signer endorses for one ledger.
//
// SECURITY: its digest is computed here, and never asked of a node, which could answer with that of a forged checkpoint.
type Statement struct {
	Side    protocol.Side
	Summary string
	Digest  common.Hash
	// AsOf names the block that it was read at.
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

// Statements returns what a signer signs for each of the contracts.
func (p Replacement) Statements(ctx context.Context, contracts []*Contract) (statements []Statement, err error) {
	for _, contract := range contracts {
		r := contract.read(ctx)
		roles := r.roles()
		if r.err != nil {
			return nil, r.err
		}
		statement, err := p.statement(r, roles)
		if err != nil {
			return nil, contract.wrap(err)
		}
		statements = append(statements, statement)
	}
	return statements, nil
}

func (p Replacement) statement(r *viewBatch, roles bindings.IGovernanceStatus) (Statement, error) {
	// An endorsement that lasted for years could be kept, and used against a holder who was never at fault.
	until := uint64(max(p.ValidBefore.Unix(), 0))
	if until <= r.head.Time || until > r.head.Time+grace {
		return Statement{}, fmt.Errorf("--valid-before must be within 14 days after the ledger's time, %s", formatTime(r.head.Time))
	}
	return Statement{
		Side: r.contract.Side, signers: r.status.Signers, AsOf: r.premise().String(),
		Summary: fmt.Sprintf("make %s the %s, in place of %s", p.Account, p.Role, p.Role.holder(roles)),
		Digest:  p.digest(r, roles.Replacements[p.Role].Nonce),
	}, r.checkCandidate(p.Role, p.Account, roles)
}

func (p Replacement) digest(r *viewBatch, nonce uint32) common.Hash {
	until := uint64(max(p.ValidBefore.Unix(), 0))
	message := crypto.Keccak256Hash(replacementType, word(uint64(p.Role)), addressWord(p.Account), word(uint64(nonce)), word(until))
	return protocol.End{ChainID: r.contract.ChainID, Bridge: r.status.Governance}.TypedDigest(message)
}

func (r *viewBatch) handoverStatement() Statement {
	hashOf := func(lanes [protocol.Lanes]bindings.Tally) []byte {
		return crypto.Keccak256(lanes[0].Hash[:], lanes[1].Hash[:], lanes[2].Hash[:])
	}
	status := r.status
	message := crypto.Keccak256Hash(handoverType, word(status.Epoch), word(status.Closings), addressWord(status.Successor), hashOf(status.Outbox), hashOf(status.Cursors))
	return Statement{
		Side: r.contract.Side, signers: status.Signers, AsOf: r.premise().String(), Digest: r.contract.TypedDigest(message),
		Summary: fmt.Sprintf("hand the %s over to %s", r.contract.Side.Contract(), status.Successor),
	}
}

func word(value uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(value)).Bytes() }

func addressWord(address common.Address) []byte {
	return common.LeftPadBytes(address[:], common.HashLength)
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
