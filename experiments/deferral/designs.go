package main

import (
	"slices"
	"sort"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

const (
	checkpointSize = protocol.DefaultDepositCheckpointSize
	maxEntries     = 5 * checkpointSize // in 128 KB
)

var depths = [protocol.Lanes]uint64{8, 16, 32}

type deposit struct {
	protocol.Entry
	block uint64
}

func (d deposit) tier() int       { return protocol.LaneOf(d.Amount) }
func (d deposit) finalAt() uint64 { return d.block + depths[d.tier()] - 1 }

// source is one branch of Ashgrove: its deposits in order, and again by tier.
type source struct {
	all   []deposit
	tiers [protocol.Lanes][]deposit
}

func newSource(all []deposit) source {
	s := source{all: all}
	for _, d := range all {
		s.tiers[d.tier()] = append(s.tiers[d.tier()], d)
	}
	return s
}

func (s source) lastHeight() uint64 { return s.all[len(s.all)-1].block + depths[protocol.Lanes-1] }

func countThrough(deposits []deposit, block, depth uint64) uint64 {
	return uint64(sort.Search(len(deposits), func(i int) bool { return deposits[i].block+depth-1 > block }))
}

// signed is a checkpoint, and the height from which signers serve it.
type signed struct {
	protocol.Checkpoint
	height uint64
}

type batch struct {
	checkpoints []protocol.Checkpoint
	runs        [protocol.Lanes][]deposit
	ends        [protocol.Lanes]uint8
}

func (b batch) size() int { return len(b.runs[0]) + len(b.runs[1]) + len(b.runs[2]) }

// design is what signers and coordinators do.
type design interface {
	cut(s source, origin protocol.Checkpoint) []signed
	// carry is the delivery that ends at the last of checkpoints. It is empty if there is nothing to gain.
	carry(s source, checkpoints []signed, status chain.Status) batch
	// settled counts each tier's deposits that have been minted or skipped, and all that wait in storage.
	settled(status chain.Status) (counts [protocol.Lanes]uint64, stored uint64)
}

type lanes struct{}

// cut is the signers' own code.
func (lanes) cut(s source, origin protocol.Checkpoint) (checkpoints []signed) {
	mirror := outbox.NewMirror(chain.Rules{Depths: depths, CheckpointSize: checkpointSize}, 0, origin)
	rest, tip, last := s.all, origin, origin
	for height := uint64(1); height <= s.lastHeight(); height++ {
		var logs []chain.Queued
		for ; len(rest) > 0 && rest[0].block == height; rest = rest[1:] {
			lane := rest[0].tier()
			logs = append(logs, chain.Queued{Entry: rest[0].Entry, Lane: lane, Before: tip[lane], Block: height})
			tip[lane] = tip[lane].Extend(rest[0].Entry)
		}
		must(0, mirror.Append(logs, tip))
		for checkpoint := range mirror.Checkpoints(last, height) {
			checkpoints, last = append(checkpoints, signed{checkpoint, height}), checkpoint
		}
	}
	return checkpoints
}

func (lanes) carry(s source, checkpoints []signed, status chain.Status) batch {
	goal := checkpoints[len(checkpoints)-1]
	b, useful := batch{checkpoints: []protocol.Checkpoint{goal.Checkpoint}}, false
	for lane, cursor := range status.Cursors {
		end := goal
		if end.Checkpoint[lane].Count <= cursor.Count {
			continue
		}
		fits := uint64(s.tiers[lane][cursor.Count].Amount) <= status.Allowance.Room[lane]
		if !fits && cursor.Count < cursor.Due {
			continue
		}
		if !fits || cursor.Count < cursor.Due {
			end = checkpoints[slices.IndexFunc(checkpoints, func(c signed) bool { return c.Checkpoint[lane].Count > cursor.Count })]
			b.ends[lane], b.checkpoints = uint8(len(b.checkpoints)), append(b.checkpoints, end.Checkpoint)
		}
		b.runs[lane], useful = s.tiers[lane][cursor.Count:end.Checkpoint[lane].Count], useful || fits
	}
	if !useful {
		return batch{}
	}
	return b
}

func (lanes) settled(status chain.Status) (counts [protocol.Lanes]uint64, stored uint64) {
	for lane, cursor := range status.Cursors {
		counts[lane] = cursor.Count
	}
	return counts, 0
}

// sequence is one run of numbers for all deposits. If strict, signers stop at the first that is not final.
type sequence struct{ strict bool }

// cut takes, at each height, the block that has reached the least depth, and then each tier's deferred deposits that
// have become final. A checkpoint follows every checkpointSize of those, and their end.
func (q sequence) cut(s source, origin protocol.Checkpoint) (checkpoints []signed) {
	next := protocol.Checkpoint{origin[0]}
	for height := uint64(1); height <= s.lastHeight(); height++ {
		work := 0
		did := func() {
			if work++; work%checkpointSize == 0 {
				checkpoints = append(checkpoints, signed{next, height})
			}
		}
		for _, d := range s.all[next[0].Count:countThrough(s.all, height, depths[0])] {
			if q.strict && d.finalAt() > height {
				break
			}
			if next[0] = next[0].Extend(d.Entry); q.strict && d.tier() > 0 {
				next[d.tier()].Count++
			}
			did()
		}
		for tier := 1; tier < protocol.Lanes && !q.strict; tier++ {
			for next[tier].Count < countThrough(s.tiers[tier], height, depths[tier]) {
				next[tier].Count++
				did()
			}
		}
		if work%checkpointSize != 0 {
			checkpoints = append(checkpoints, signed{next, height})
		}
	}
	return checkpoints
}

func (sequence) carry(s source, checkpoints []signed, status chain.Status) batch {
	goal, cursor := checkpoints[len(checkpoints)-1].Checkpoint, status.Cursors[0]
	if goal[0].Count < cursor.Count {
		return batch{}
	}
	b := batch{checkpoints: []protocol.Checkpoint{goal}}
	b.runs[0] = s.all[cursor.Count:goal[0].Count]
	useful := len(b.runs[0]) > 0 && (b.runs[0][0].tier() > 0 || uint64(b.runs[0][0].Amount) <= status.Allowance.Room[0])
	for tier := 1; tier < protocol.Lanes; tier++ {
		queue := status.Cursors[tier]
		if goal[tier].Count <= queue.Count {
			continue
		}
		b.runs[tier] = s.tiers[tier][queue.Count:min(goal[tier].Count, queue.Due)]
		if len(b.runs[tier]) > 0 && uint64(b.runs[tier][0].Amount) > status.Allowance.Room[tier] {
			b.runs[tier] = b.runs[tier][:1] // Enough to show that the cap stops it.
		} else if queue.Due > queue.Count {
			useful = true
		}
	}
	if !useful {
		return batch{}
	}
	return b
}

func (sequence) settled(status chain.Status) (counts [protocol.Lanes]uint64, stored uint64) {
	counts[0] = status.Cursors[0].Count
	for tier := 1; tier < protocol.Lanes; tier++ {
		queue := status.Cursors[tier]
		counts[0], counts[tier], stored = counts[0]-queue.Due, queue.Count, stored+queue.Due-queue.Count
	}
	return counts, stored
}
