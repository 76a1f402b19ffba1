package signer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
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
	// Time is the timestamp of the node's head when the record was made, or 0 if that is not known.
	Time uint64 `json:"time,omitempty"`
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

// covers reports whether the record allows a checkpoint: no lane is longer, and one that is as long has the same hash.
func (r Record) covers(checkpoint protocol.Checkpoint) bool {
	return checkpoint.Within(r.Signed) && !r.clashes(checkpoint)
}

func (r Record) clashes(checkpoint protocol.Checkpoint) bool {
	for lane, signed := range r.Signed {
		if signed.Count > 0 && checkpoint[lane].Count == signed.Count && checkpoint[lane] != signed {
			return true
		}
	}
	return false
}

// isRegrowing reports whether a node below the record's height shows a shorter branch of the record's history, on which final is
// a prefix of the record. A no proves nothing, because a resyncing node also passes through orphaned branches.
func (a *Attester) isRegrowing(ctx context.Context, final protocol.Checkpoint) bool {
	record, head := a.epoch.record, a.window.chain[0]
	// SECURITY: a node that lags or resyncs shows a head from before the record's. A branch that has replaced that one soon has a newer.
	if record.Time == 0 || head.time < record.Time || !record.covers(final) {
		return false
	}
	// SECURITY: only the anchor shows that a lane which is shorter than the record's is a prefix of it.
	if a.tagged == nil {
		return a.window.view().holds(record.Anchor)
	}
	if head.number != a.tagged.confirmed {
		return false // The tag itself has gone back.
	}
	blocks := []BlockID{record.Anchor, {head.number, head.hash}}
	shown, err := ethrpc.Each(ctx, a.window.source.RPC, len(blocks), func(ctx context.Context, i int) (BlockID, error) {
		header, err := a.window.source.RPC.HeaderByNumber(ctx, blocks[i].Number)
		return BlockID{header.Number, header.Hash}, err
	})
	return err == nil && slices.Equal(shown, blocks)
}

// checkRecord reports whether what has been signed is a prefix of what is final at the window's head, which must have reached the
// record's height. An error means that this cannot be told yet.
//
// The window's states usually answer. After a gap the anchor does, with one header, however old it is and whatever
// state the node has pruned. Logs are read only if a reorg has replaced the anchor, which may have left the entries alone.
func (a *Attester) checkRecord(ctx context.Context, final protocol.Checkpoint) (agrees bool, err error) {
	record := a.epoch.record
	if !record.Signed.Within(final) || record.clashes(final) {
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
