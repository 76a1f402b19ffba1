package protocol

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// FeedPath is where a signer publishes a direction's checkpoints, as a Page in JSON. Its parameters are:
//
//	after   only height checkpoints whose Total is greater (default 0)
//	beyond  three counts, as in "980,0,0": only height checkpoints that exceed one of those
//	lanes   three counts: only lane checkpoints beyond those (without it, no lane checkpoints)
//	wait    if there is no such checkpoint yet, wait up to this Go duration for one (default 0s)
func FeedPath(direction Direction) string { return "/v1/" + string(direction) + "/checkpoints" }

// FeedQuery has the parameters of a request to FeedPath that select checkpoints. Beyond and Lanes may be nil.
type FeedQuery struct {
	After         uint64
	Beyond, Lanes *[Lanes]uint64
}

// SelectsHeight reports whether the query asks for a height checkpoint. If so, it asks for every later one.
func (q FeedQuery) SelectsHeight(checkpoint Checkpoint) bool {
	isBeyond := q.Beyond == nil
	for lane, position := range checkpoint {
		isBeyond = isBeyond || position.Count > q.Beyond[lane]
	}
	return isBeyond && checkpoint.Total() > q.After
}

// A Page holds at most MaxPageSize height checkpoints, and MaxLanePageSize lane checkpoints of each lane.
const (
	MaxPageSize     = 256
	MaxLanePageSize = 64
)

// MaxLag is how many of a signer's height checkpoints a reader keeps while they wait for slower signers. With four blocks
// a second, that is four times the lag at which a signer abstains by default.
const MaxLag = 2_048

// SignerState says whether a signer is attesting a direction.
type SignerState string

// A signer that abstains goes on serving what it signed before. One that has halted serves nothing.
const (
	Signing    SignerState = "signing"
	Abstaining SignerState = "abstaining" // until its nodes and its disk are in order
	Halted     SignerState = "halted"     // until the next repair epoch
)

// LateAlike is the reason of a signer that abstains only in name, because its heads look old and it cannot tell why.
// A reader that has a node can tell from the page's height.
const LateAlike = "this machine's clock is fast, or else both nodes are delayed alike; it signs what is final on its node"

// Page is a signer's reply. Only its signatures can be verified, so the other fields are untrusted.
type Page struct {
	Signer common.Address `json:"signer"`
	State  SignerState    `json:"state"`
	Reason string         `json:"reason,omitempty"`
	Epoch  uint64         `json:"epoch"`
	// Height is the newest source block that the signer has processed.
	Height uint64 `json:"height"`
	// Head is the newest source block that its node has given it, however old, and whether or not it could be processed.
	Head uint64 `json:"head,omitempty"`
	// HeadHash is that block's hash.
	HeadHash common.Hash `json:"head_hash,omitzero"`
	// Checkpoints are height checkpoints, oldest first. A signer serves only recent ones, but always the newest,
	// which covers every entry that is final on its node.
	Checkpoints []SignedCheckpoint `json:"checkpoints"`
	// LaneCheckpoints are in the order of their lanes, and oldest first within each.
	LaneCheckpoints []SignedCheckpoint `json:"lane_checkpoints,omitempty"`
}

// SignedCheckpoint is a checkpoint with one signer's signature.
type SignedCheckpoint struct {
	Lanes     Checkpoint `json:"lanes"`
	Signature Signature  `json:"signature"`
}

// Verify checks a signed checkpoint as the route's destination would, given its epoch and signer set, and returns the signer.
func (r Leg) Verify(epoch uint64, signers []common.Address, signed SignedCheckpoint) (common.Address, error) {
	signer, err := signed.Signature.Recover(r.Digest(epoch, signed.Lanes))
	if err == nil && !slices.Contains(signers, signer) {
		return common.Address{}, fmt.Errorf("the signature is by %s, which is not a current signer", signer)
	}
	return signer, err
}

// Votes lists the verified signers of each checkpoint. Honest signers sign the same checkpoints, so dishonest ones
// cannot give any other checkpoint more votes than their own number.
type Votes map[Checkpoint][]common.Address

// Add records a vote and returns how many distinct signers have signed that checkpoint.
func (v Votes) Add(checkpoint Checkpoint, signer common.Address) int {
	if !slices.Contains(v[checkpoint], signer) {
		v[checkpoint] = append(v[checkpoint], signer)
	}
	return len(v[checkpoint])
}

// RecentHeights is how many heights before its head a signer signs too. Its node must keep the state of that many blocks
// more than the deepest lane's confirmations.
const RecentHeights = 32
