package bridge

import (
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// Attestation is a checkpoint with a quorum's signatures, in ascending order of the signers' addresses.
type Attestation struct {
	Checkpoint protocol.Checkpoint
	Signatures []byte
}

// LaneDelivery is one lane's part of a delivery. IDelivery.sol calls it a Run.
type LaneDelivery struct {
	Attestation uint8            // the index of the one whose checkpoint Entries reach
	Start       uint64           // the lane's count before Entries
	Limit       uint32           // the most entries to consume
	Entries     []protocol.Entry // none leaves the lane out
}

// PackDeliver returns the calldata of a delivery to one side. At the Vault, the entries may have at most
// protocol.MaxRows recipients. At the Minter, fast deposits must have their lots.
func PackDeliver(to protocol.Side, attestations []Attestation, lanes [protocol.Lanes]LaneDelivery) []byte {
	packed := make([]bindings.IDeliveryAttestation, len(attestations))
	for i, attestation := range attestations {
		packed[i] = attestation.packed()
	}
	var table *protocol.Table
	if to == protocol.Ashgrove {
		table = new(protocol.Table)
	}
	var lots []byte
	var runs [protocol.Lanes]bindings.IDeliveryRun
	for i, lane := range lanes {
		runs[i] = bindings.IDeliveryRun{
			Attestation: lane.Attestation, Start: lane.Start, Limit: lane.Limit, Segments: protocol.AppendSegments(nil, lane.Entries, table),
		}
		lots = protocol.AppendLots(lots, lane.Entries)
	}
	switch {
	case table != nil:
		return Endpoint.PackDeliver(packed, runs, table.Bytes())
	case lots != nil:
		return Minter.PackDeliverLots(packed, runs, lots)
	}
	return Minter.PackDeliver(packed, runs)
}

// PackClaimRoom encodes the call by which the Vault keeps room for a lane's entries up to a checkpoint.
func PackClaimRoom(lane int, attestation Attestation) []byte {
	return Endpoint.PackClaimRoom(uint8(lane), attestation.packed())
}

// PackNoteBacklog returns the call that shows the Minter how many deposits of a lane have been sent.
func PackNoteBacklog(lane int, attestation Attestation) []byte {
	return Minter.PackNoteBacklog(uint8(lane), attestation.packed())
}

func (a Attestation) packed() bindings.IDeliveryAttestation {
	packed := bindings.IDeliveryAttestation{Signatures: a.Signatures}
	for lane, position := range a.Checkpoint {
		packed.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
	}
	return packed
}
