package sending

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// The checks in this file need no node, so a service can make them before it takes an order from a stranger.

// gasPerSignedBurn is a little over what a burn takes in a batch of burnSigned.
const gasPerSignedBurn = 20_000

// CheckRecipient refuses the zero address and the contracts that the deployment file names. Sending refuses the bridge's others.
func CheckRecipient(d protocol.Deployment, to common.Address) error {
	if bridge.IsDeadEnd(d, to) {
		return reading.ReasonOf(refuseDeadEnd(to))
	}
	return nil
}

// CheckOrder refuses an order that is invalid regardless of the ledgers' state.
func CheckOrder(d protocol.Deployment, order Order) error { return reading.ReasonOf(order.validate(d)) }

// IsSignedByKey reports whether the key of From made the Signature. That is never so if From is a contract.
func (a Authorization) IsSignedByKey(d protocol.Deployment) bool {
	if len(a.Signature) != crypto.SignatureLength {
		return false
	}
	signer, err := protocol.Signature(a.Signature).Recover(a.Digest(d))
	return err == nil && signer == a.From
}

// FitsBatch reports whether the signatures are short enough for SubmitBatch.
func (a Authorization) FitsBatch() bool {
	return len(a.Signature)+len(a.TokenSignature) <= maxSignatureBytes
}

// SponsoredGas is the gas to budget for an order in a batch.
func (a Authorization) SponsoredGas(isSignedByKey bool) uint64 {
	if isSignedByKey && a.suitsBurnSigned() {
		return gasPerSignedBurn
	}
	return gasPerSponsored + gasAroundSponsored
}

// suitsBurnSigned reports whether the order is a burn with a number of its window, whose values fit the compact form.
func (a Authorization) suitsBurnSigned() bool {
	number, isInWindow := a.windowNumber()
	return isInWindow && number <= math.MaxUint32 && a.ValidBefore < 1<<40 && !a.namesOldBatches()
}
