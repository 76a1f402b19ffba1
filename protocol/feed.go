package protocol

import "github.com/ethereum/go-ethereum/common"

// FeedPath is where a signer publishes a direction's checkpoints, as a Page in JSON. Its parameters are:
//
//	after  only checkpoints whose Total is greater (default 0)
//	wait   if there is none yet, wait up to this Go duration for one (default 0s)
func FeedPath(direction Direction) string { return "/v1/" + string(direction) + "/checkpoints" }

// MaxPageSize is the most checkpoints that one Page holds.
const MaxPageSize = 256

// SignerState says whether a signer is attesting a direction.
type SignerState string

// A signer that abstains goes on serving what it signed before. One that has halted serves nothing.
const (
	Signing    SignerState = "signing"
	Abstaining SignerState = "abstaining" // until its nodes and its disk are in order
	Halted     SignerState = "halted"     // until the next repair epoch
)

// Page is a signer's reply. Only its signatures can be verified; the rest is the signer's own word.
type Page struct {
	Signer common.Address `json:"signer"`
	State  SignerState    `json:"state"`
	Reason string         `json:"reason,omitempty"`
	Epoch  uint64         `json:"epoch"`
	// Height is the newest source block that the signer has judged.
	Height uint64 `json:"height"`
	// Checkpoints are consecutive, oldest first.
	Checkpoints []SignedCheckpoint `json:"checkpoints"`
}

// SignedCheckpoint is one signer's statement.
type SignedCheckpoint struct {
	Lanes     Checkpoint `json:"lanes"`
	Signature Signature  `json:"signature"`
}
