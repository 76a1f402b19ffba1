package signer

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"trestle.example/trestle/protocol"
)

const (
	// maxDelivered bounds the height checkpoints that are served while their delivery is not yet final. Ashgrove's deepest lane
	// takes 384 of Brindle's blocks, or 1,536 of a chain that makes four a second.
	maxDelivered = 2_048
	// consecutiveHeights is how many of the newest height checkpoints are always served.
	consecutiveHeights = protocol.MaxPageSize / 2
)

// dropHeights stops serving the height checkpoints that the destination has settled. It keeps one page of those that are
// undelivered, so that a reader who asks from the destination's cursors gets the newest at once.
func (a *Attester) dropHeights(newest protocol.Checkpoint) {
	heights := slices.DeleteFunc(a.epoch.heights, func(s protocol.SignedCheckpoint) bool { return a.isNeedless(s.Lanes, newest) })
	delivered := 0
	for delivered < len(heights) && heights[delivered].Lanes.Within(a.settlement.cursors) {
		delivered++
	}
	if excess := len(heights) - delivered - protocol.MaxPageSize; excess > 0 {
		// The shared blocks stay, because they are what a signer whose tag is far behind has in common with this one.
		shared := slices.Collect(maps.Values(a.epoch.sharedBlocks))
		older := slices.DeleteFunc(slices.Clone(heights[delivered:len(heights)-consecutiveHeights]), func(s protocol.SignedCheckpoint) bool {
			return slices.Contains(shared, s.Lanes)
		})
		last := heights[len(heights)-1].Lanes.Total()
		slices.SortFunc(older, func(x, y protocol.SignedCheckpoint) int {
			return cmp.Compare(worth(x.Lanes, last), worth(y.Lanes, last))
		})
		heights = slices.DeleteFunc(heights, func(s protocol.SignedCheckpoint) bool { return slices.Contains(older[:excess], s) })
	}
	a.epoch.heights = slices.Delete(heights, 0, max(0, delivered-maxDelivered))
}

// worth says which of the older heights are kept for a signer that is far behind: a sample that thins out with age. The lot is
// drawn from the checkpoint's own hashes, so all signers keep the same ones.
func worth(checkpoint protocol.Checkpoint, newestTotal uint64) float64 {
	var lot uint32
	for _, position := range checkpoint {
		lot ^= binary.BigEndian.Uint32(position.Hash[:])
	}
	return 1 / ((float64(lot) + 1) * float64(newestTotal-checkpoint.Total()))
}
