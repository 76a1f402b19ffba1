package sending

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
)

// The checks in this file need no node, so a service can make them before it takes an order from a stranger.

// CheckRecipient refuses the zero address and the contracts that the deployment file names. Sending refuses the bridge's others.
func CheckRecipient(d protocol.Deployment, to common.Address) error {
	if bridge.IsDeadEnd(d, to) {
		return reading.ReasonOf(refuseDeadEnd(to))
	}
	return nil
}

// CheckOrder refuses an order that is invalid regardless of the ledgers' state.
func CheckOrder(d protocol.Deployment, order Order) error { return reading.ReasonOf(order.validate(d)) }

// CheckSigned is CheckOrder for a signed order on one route of a network. It also refuses fields that the order's Form does not sign.
func CheckSigned(network protocol.Network, route protocol.Route, a Authorization) error {
	return reading.ReasonOf(a.validateIn(network, route))
}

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

// SponsoredWork is the most that an order takes in a batch.
func SponsoredWork(d protocol.Deployment, a Authorization, isSignedByKey bool) tariff.Work {
	if isSignedByKey && a.isCompactable() {
		return a.compactWork(d.Brindle.Token == d.Brindle.Custodian)
	}
	return sponsoredWork(0)
}
