package api

import (
	"slices"
	"time"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

// A finality tag's moves have no timestamps, so only a replica that was looking knows when a transfer became final.

// maxLeaps is more leaps than fit in stalledAfter.
const maxLeaps = 16

// tagWatch is what a replica has seen of a finality tag.
type tagWatch struct {
	block uint64 // that the tag has reached
	leaps []tagLeap
}

// tagLeap is a move of the tag that the replica saw only after a gap, and that may have been made at any time in it.
type tagLeap struct {
	from, to      uint64
	after, seenAt time.Time
}

// watchTag adds the tip's tag to what the last sighting, which may be nil, knew of it.
func (last *sighting) watchTag(tip *index.Summary, now time.Time) tagWatch {
	if tip.State == nil || tip.State.Tag() == protocol.NoTag {
		return tagWatch{}
	}
	if last == nil {
		last = new(sighting)
	}
	next := tagWatch{tip.Number - tip.State.TagLag, last.tag.leaps}
	if next.block > last.tag.block && now.Sub(last.at) > maxMeasurementAge {
		next.leaps = append(slices.Clip(next.leaps[max(0, len(next.leaps)-maxLeaps):]), tagLeap{last.tag.block, next.block, last.at, now})
	}
	return next
}

// leapOver returns the leap in which the tag passed a block, or nil.
func (l *indexedLedger) leapOver(block uint64) *tagLeap {
	if last := l.sighting(); last != nil {
		for _, leap := range last.tag.leaps {
			if leap.from < block && block <= leap.to {
				return &leap
			}
		}
	}
	return nil
}
