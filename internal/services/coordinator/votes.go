package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// passEvery is how often a feed is read again from its start. This is how the pool recovers from anything that a feed has
// said or left out, without having to know what was wrong with it.
const passEvery = 10 * time.Second

// feedVotes are one feed's signatures that wait for a quorum. A vote never expires, because the signer that completes its
// quorum may be minutes behind, and this feed may no longer serve it by then.
type feedVotes struct {
	votes map[place]vote
	heard uint64 // counts the votes that have been taken
	fault error  // why its votes were rejected, until its next reply reports that

	// The present pass over the feed began at passBegan, when heard was passFrom, and has read the heights up to the Total after.
	passBegan       time.Time
	passFrom, after uint64
}

// place is where a checkpoint stands in a feed. An honest signer has one checkpoint for each.
type place struct {
	lane  int // everyLane for a height checkpoint
	total uint64
}

const everyLane = -1

func placeOf(checkpoint protocol.Checkpoint) place {
	if lane, isOfLane := checkpoint.OnlyLane(); isOfLane {
		return place{lane, checkpoint.Total()}
	}
	return place{everyLane, checkpoint.Total()}
}

type vote struct {
	protocol.SignedCheckpoint
	signer common.Address // zero until it has been verified
	heard  uint64
}

// beginPassIfDue is called only between two requests. The reply to a request of the last pass would otherwise take
// the new one past checkpoints that it has not read.
func (f *feedVotes) beginPassIfDue(now time.Time) {
	if f.passBegan.IsZero() || now.Sub(f.passBegan) >= passEvery {
		f.passBegan, f.passFrom, f.after = now, f.heard, 0
	}
}

func (f *feedVotes) endPass() { f.passBegan = time.Time{} }

// hasRead reports whether the present pass has found a vote for that place.
func (f *feedVotes) hasRead(at place) bool { return f.votes[at].heard > f.passFrom }

func (f *feedVotes) take(signed protocol.SignedCheckpoint) {
	at := placeOf(signed.Lanes)
	v := f.votes[at]
	if v.SignedCheckpoint != signed {
		v = vote{SignedCheckpoint: signed}
	}
	f.heard++
	v.heard = f.heard
	f.votes[at] = v
}

// reject drops every vote, because one was bad.
func (f *feedVotes) reject(reason error) {
	f.fault = reason
	clear(f.votes)
	f.endPass()
}

// trim keeps the votes for heights that were heard last. Those for lane checkpoints have only so many places.
func (f *feedVotes) trim() {
	if len(f.votes) <= protocol.MaxLag {
		return
	}
	var heard []uint64
	for at, v := range f.votes {
		if at.lane == everyLane {
			heard = append(heard, v.heard)
		}
	}
	if excess := len(heard) - protocol.MaxLag; excess > 0 {
		slices.Sort(heard)
		maps.DeleteFunc(f.votes, func(at place, v vote) bool { return at.lane == everyLane && v.heard < heard[excess] })
	}
}
