package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Record is all that a signer has to remember of one direction and epoch. The newest height checkpoint is enough,
// because its running hashes cover every earlier one and every lane checkpoint.
type Record struct {
	// Signed covers every entry that was final at Height. The zero Record has signed nothing.
	Height uint64              `json:"height"`
	Signed protocol.Checkpoint `json:"signed"`
	// Anchor is the newest block that was final at Height. Any chain that has it has all of Signed.
	Anchor BlockID `json:"anchor"`
	// Halt says what contradicted the record. Once it is set, the signer stays halted for the rest of the epoch.
	Halt string `json:"halt,omitempty"`
}

// BlockID names a block.
type BlockID struct {
	Number uint64      `json:"number"`
	Hash   common.Hash `json:"hash"`
}

// compare orders the records of one epoch by when they were made.
func (r Record) compare(other Record) int {
	return cmp.Or(cmp.Compare(r.Halt, other.Halt), cmp.Compare(r.Signed.Total(), other.Signed.Total()))
}

// checkRecord reports whether what has been signed is a prefix of what is final at the window's head. An error means
// that this cannot be told yet.
//
// The window's states usually answer. After a gap the anchor does, with one header, however old it is and whatever
// state the node has pruned. Logs are read only if a reorg has replaced the anchor, which may have left the entries alone.
func (a *Attester) checkRecord(ctx context.Context, final protocol.Checkpoint) (agrees bool, err error) {
	record := a.epoch.record
	if height := a.window.height(); height < record.Height {
		// This proves nothing, because a resyncing node also passes through orphaned branches.
		return false, fmt.Errorf("the node is at height %d, and has not reached height %d, which was signed before",
			height, record.Height)
	}
	if !record.Signed.Within(final) {
		return false, nil
	}

	var unknown []int
	for lane, signed := range record.Signed {
		position, known := a.window.position(lane, signed.Count)
		switch {
		case signed.Count == 0:
		case !known:
			unknown = append(unknown, lane)
		case position != signed:
			return false, nil
		}
	}
	if len(unknown) == 0 {
		return true, nil
	}
	if agrees, err = a.checkHistory(ctx, record, unknown); err != nil {
		return false, redactedError{a.sourceName() + " has not yet shown whether it has what was signed before", err}
	}
	return agrees, nil
}

// checkHistory is checkRecord for lanes whose signed position is older than the window's states.
func (a *Attester) checkHistory(ctx context.Context, record Record, lanes []int) (agrees bool, err error) {
	v, node := a.window.view(), a.window.source.RPC
	if v.holds(record.Anchor) {
		return true, nil
	}
	if v.startsAfter(record.Anchor) {
		header, err := node.HeaderByNumber(ctx, record.Anchor.Number)
		if err != nil && !errors.Is(err, ethrpc.ErrNotFound) {
			return false, err
		}
		if err == nil && header.Hash == record.Anchor.Hash {
			return true, nil
		}
	}

	found, err := ethrpc.Each(ctx, node, len(lanes), func(ctx context.Context, i int) ([]located, error) {
		return locate(ctx, node, a.epoch.recordReaders[lanes[i]], v, lanes[i], record.Signed[lanes[i]].Count)
	})
	for i, positions := range found {
		if len(positions) > 0 && positions[0].Position != record.Signed[lanes[i]] {
			return false, nil
		}
	}
	return err == nil, err
}
