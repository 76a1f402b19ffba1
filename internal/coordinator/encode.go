package coordinator

import (
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

// What a delivery needs beside its entries, at most.
const (
	maxAttestations  = 1 + protocol.Lanes
	envelopeBytes    = 800     // the transaction's own fields, and the ABI's offsets and padding
	attestationBytes = 320     // without its signatures
	baseGas          = 550_000 // cursors, caps, and the gas that the Vault sets aside for a payout
	signatureGas     = 8_000
)

// limits are the most entries that one transaction can carry, and can carry out.
type limits struct {
	bySize, byGas uint64
}

func limitsOf(ledger Ledger, threshold uint64) limits {
	fixedBytes := envelopeBytes + maxAttestations*(attestationBytes+threshold*uint64(len(protocol.Signature{})))
	return limits{
		bySize: (ledger.MaxTxBytes - min(fixedBytes, ledger.MaxTxBytes)) / protocol.EntrySize,
		byGas:  (ledger.MaxTxGas - min(fixedGas(threshold), ledger.MaxTxGas)) / ledger.GasPerEntry,
	}
}

func fixedGas(threshold uint64) uint64 { return baseGas + maxAttestations*threshold*signatureGas }

// gasFor bounds a batch's gas. Asking a node to estimate it would mean running the batch many times over,
// and cannot be done for one that follows others still in the pool.
func gasFor(ledger Ledger, threshold uint64, b batch) uint64 {
	return min(fixedGas(threshold)+b.size()*ledger.GasPerEntry, ledger.MaxTxGas)
}

// calldata encodes the call of deliver.
func (b batch) calldata(mirror *outbox.Mirror) []byte {
	slots := []*slot{b.goal}
	var runs [protocol.Lanes]bindings.IInboxRun
	for lane, end := range b.ends {
		if end == nil {
			continue
		}
		if !slices.Contains(slots, end) {
			slots = append(slots, end)
		}
		runs[lane].Attestation = uint8(slices.Index(slots, end))
		for entry := range mirror.Entries(lane, b.from[lane], end.checkpoint[lane].Count) {
			runs[lane].Entries = entry.Append(runs[lane].Entries)
		}
	}

	attestations := make([]bindings.IInboxAttestation, len(slots))
	for i, slot := range slots {
		attestations[i].Signatures = slot.quorum
		for lane, position := range slot.checkpoint {
			attestations[i].Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		}
	}
	return chain.Endpoint.PackDeliver(attestations, runs)
}
