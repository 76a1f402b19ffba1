package signer

import (
	"cmp"
	"fmt"

	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

// Record is all that a signer has to remember of one direction and epoch.
// The newest checkpoint is enough, because its running hashes cover every earlier one.
type Record struct {
	// Signed is all that was final at Height. The zero Record has signed nothing.
	Height uint64              `json:"height"`
	Signed protocol.Checkpoint `json:"signed"`
	// Halt says what contradicted the record. Once set, it stays for the epoch.
	Halt string `json:"halt,omitempty"`
}

// compare orders the records of one epoch as they were made.
func (r Record) compare(other Record) int {
	return cmp.Or(cmp.Compare(r.Halt, other.Halt), cmp.Compare(r.Signed.Total(), other.Signed.Total()))
}

type verdict int

const (
	agrees verdict = iota
	// tooShort is a chain that has not reached the record. It proves nothing: a node that is replaying
	// history passes through orphaned branches too.
	tooShort
	contradicts
)

// judge compares what has been signed with the chain that a mirror shows, which has reached height.
func judge(record Record, mirror *outbox.Mirror, height uint64) (verdict, string) {
	if record.Signed.Total() == 0 {
		return agrees, ""
	}
	if height < record.Height {
		return tooShort, fmt.Sprintf("the node is at height %d, and has not reached height %d, which was signed before",
			height, record.Height)
	}

	at := max(record.Height, mirror.Oldest())
	final := mirror.At(at)
	consistent := final == record.Signed
	if at > record.Height {
		// The record is older than the mirror, which happens only once all of it has been delivered.
		// It must then be a prefix, as far as the mirror can still tell.
		_, conflict := mirror.Conflicts(record.Signed)
		consistent = record.Signed.Within(final) && !conflict
	}
	if !consistent {
		return contradicts, fmt.Sprintf("%s was signed at height %d, but the node now shows %s at height %d",
			record.Signed, record.Height, final, at)
	}
	return agrees, ""
}
