package coordinator

import (
	"cmp"
	"math"
	"slices"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

// These are upper bounds on the bytes and gas that a delivery needs in addition to consuming its entries.
const (
	maxAttestations  = protocol.Lanes
	envelopeBytes    = 800     // the transaction's own fields, and the ABI's offsets and padding
	attestationBytes = 320     // without its signatures
	baseGas          = 350_000 // cursors and caps
	signatureGas     = 8_000
	carriedEntryGas  = 2_500 // the calldata and the hashing of an entry that a cap keeps from being consumed
)

// limits say how many entries fit one transaction.
type limits struct {
	maxBytes                      uint64 // of the entries
	maxGas, fixedGas, gasPerEntry uint64
	// isVault decides how a checkpoint that does not fit is cut: by planner.split, or else by planner.inTurn.
	isVault bool
}

// limitsOf takes the gas that the Vault gives its token for a payout, which must still be left at the last entry.
func limitsOf(ledger LedgerConfig, threshold, payoutGas uint64) limits {
	fixedBytes := envelopeBytes + maxAttestations*(attestationBytes+threshold*uint64(len(protocol.Signature{})))
	return limits{
		maxBytes: ledger.MaxTxBytes - min(fixedBytes, ledger.MaxTxBytes),
		maxGas:   ledger.MaxTxGas, gasPerEntry: ledger.GasPerEntry, isVault: payoutGas > 0,
		fixedGas: baseGas + payoutGas*64/63 + maxAttestations*threshold*signatureGas,
	}
}

// entries returns the most entries that a transaction can consume, if all are written short.
func (l limits) entries() uint64 {
	return min(l.maxBytes/protocol.ShortEntrySize, (l.maxGas-min(l.fixedGas, l.maxGas))/l.gasPerEntry)
}

// fitsGas reports whether a transaction has the gas to carry some entries and to consume some of them.
func (l limits) fitsGas(carried, consumed uint64) bool {
	return l.fixedGas+consumed*l.gasPerEntry+(carried-consumed)*carriedEntryGas <= l.maxGas
}

// bound returns an upper bound on a batch's gas. eth_estimateGas would add a round trip to every batch, and cannot
// estimate one that depends on others still in the mempool.
func (l limits) bound(b batch) uint64 {
	gas := l.fixedGas + b.size()*l.gasPerEntry
	for lane, end := range b.ends {
		if end != nil {
			gas += (end.count(lane) - b.end(lane)) * carriedEntryGas
		}
	}
	return gas
}

// calldata encodes the call of deliver, or of the Minter's offer if there is anything to announce.
func (b batch) calldata(windows *[protocol.Lanes]window, newest ...*attestation) []byte {
	var presented []*attestation
	var runs [protocol.Lanes]bindings.IInboxRun
	for lane, end := range b.ends {
		if end == nil {
			continue
		}
		if !slices.Contains(presented, end) {
			presented = append(presented, end)
		}
		runs[lane].Attestation = uint8(slices.Index(presented, end))
		entries := windows[lane].between(b.from[lane], end.count(lane))
		for i, entry := range entries {
			if i > 0 && entry.CanBeShort(entries[i-1].Entry) {
				runs[lane].Entries = entry.AppendShort(runs[lane].Entries)
			} else {
				runs[lane].Entries = entry.Append(runs[lane].Entries)
			}
		}
	}

	switch {
	case len(newest) > 0:
		return minter.PackOffer(pack(presented), runs, uint32(cmp.Or(b.part, math.MaxUint32)), pack(newest))
	case b.part > 0:
		return bridge.Endpoint.PackDeliverPart(pack(presented), runs, uint32(b.part))
	}
	return bridge.Endpoint.PackDeliver(pack(presented), runs)
}

func pack(attestations []*attestation) []bindings.IInboxAttestation {
	packed := make([]bindings.IInboxAttestation, len(attestations))
	for i, a := range attestations {
		packed[i].Signatures = a.signatures
		for lane, position := range a.checkpoint {
			packed[i].Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		}
	}
	return packed
}
