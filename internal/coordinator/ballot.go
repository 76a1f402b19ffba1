package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/protocol"
)

// errUnknownCheckpoint is what a liar causes, and also an honest signer whose node is far ahead of ours.
var errUnknownCheckpoint = errors.New("the checkpoint is not one that our nodes show")

// ballot collects signatures. Its slots come from our own mirror and never from a signer,
// so a liar can neither add to it nor make it wait.
type ballot struct {
	route protocol.Route
	slots []*slot // the source's checkpoints, oldest first

	revision  uint64
	epoch     uint64
	signers   []common.Address
	threshold int
}

// slot is one checkpoint and its signatures, at most one from each feed.
type slot struct {
	checkpoint protocol.Checkpoint
	votes      map[int]vote
	// quorum holds the signatures as the contract takes them, once there are enough.
	quorum []byte
}

type vote struct {
	signer    common.Address
	signature protocol.Signature
}

// track makes the slots those of the mirror, keeping the signatures of checkpoints that survive a reorg.
// It runs ahead of finality, so that our node being a little behind a signer's costs nothing.
func (b *ballot) track(mirror *outbox.Mirror, revision uint64) {
	known := map[protocol.Checkpoint]*slot{}
	if revision != b.revision {
		for _, slot := range b.slots {
			known[slot.checkpoint] = slot
		}
		b.slots, b.revision = nil, revision
	}

	last := mirror.At(mirror.Oldest())
	b.slots = b.slots[b.search(last.Total()+1):]
	if len(b.slots) > 0 {
		last = b.slots[len(b.slots)-1].checkpoint
	}
	for checkpoint := range mirror.Checkpoints(last, mirror.Horizon()) {
		next := known[checkpoint]
		if next == nil {
			next = &slot{checkpoint: checkpoint}
		}
		b.slots = append(b.slots, next)
	}
}

// govern adopts the destination's epoch and signer set, and discards the signatures that they make void.
func (b *ballot) govern(epoch uint64, signers []common.Address, threshold int) {
	if epoch == b.epoch && threshold == b.threshold && slices.Equal(signers, b.signers) {
		return
	}
	repaired := epoch != b.epoch
	b.epoch, b.signers, b.threshold = epoch, signers, threshold
	for _, slot := range b.slots {
		maps.DeleteFunc(slot.votes, func(_ int, v vote) bool { return repaired || !slices.Contains(signers, v.signer) })
		slot.count(threshold)
	}
}

// hear takes a feed's signatures up to the first bad one, and tells how many were of use.
// A checkpoint that is not ours costs no signature check, and does not hide those that follow it.
func (b *ballot) hear(feed int, page protocol.Page) (useful int, err error) {
	if len(page.Checkpoints) > 0 && page.Epoch != b.epoch {
		return 0, fmt.Errorf("the signer is in epoch %d, and the destination in epoch %d", page.Epoch, b.epoch)
	}
	for _, signed := range page.Checkpoints {
		index := b.search(signed.Lanes.Total())
		if index == len(b.slots) || b.slots[index].checkpoint != signed.Lanes {
			err = errUnknownCheckpoint
			continue
		}
		slot := b.slots[index]
		if !slot.wants(feed) {
			continue
		}
		signer, err := signed.Signature.Recover(b.route.Digest(b.epoch, signed.Lanes))
		if err != nil {
			return useful, err
		}
		if !slices.Contains(b.signers, signer) {
			return useful, fmt.Errorf("the signature is by %s, which is not a current signer", signer)
		}
		if slot.votes == nil {
			slot.votes = map[int]vote{}
		}
		slot.votes[feed] = vote{signer, signed.Signature}
		slot.count(b.threshold)
		useful++
	}
	return useful, err
}

// after tells what to ask a feed for: everything from the first undelivered slot that still wants it.
// It is worked out afresh each time, so a feed that has lied, or been wiped or rotated, is simply asked again.
func (b *ballot) after(feed int, consumed protocol.Checkpoint) uint64 {
	total := uint64(0)
	for _, slot := range b.slots {
		if slot.wants(feed) && !slot.checkpoint.Within(consumed) {
			return slot.checkpoint.Total() - 1
		}
		total = slot.checkpoint.Total()
	}
	if len(b.slots) == 0 {
		return consumed.Total()
	}
	return total
}

// attested returns the slots that have a quorum and are not wholly consumed, oldest first.
func (b *ballot) attested(consumed protocol.Checkpoint) (slots []*slot) {
	for _, slot := range b.slots {
		if slot.quorum != nil && !slot.checkpoint.Within(consumed) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// firstUnsigned returns the Total of the oldest final checkpoint that no quorum has reached, or 0 if there is none.
func (b *ballot) firstUnsigned(consumed, final protocol.Checkpoint) (total uint64) {
	for _, slot := range slices.Backward(b.slots[:b.search(final.Total()+1)]) {
		if slot.quorum != nil || slot.checkpoint.Within(consumed) {
			break
		}
		total = slot.checkpoint.Total()
	}
	return total
}

// search returns the index of the first slot with at least total entries.
func (b *ballot) search(total uint64) int {
	return sort.Search(len(b.slots), func(i int) bool { return b.slots[i].checkpoint.Total() >= total })
}

func (s *slot) wants(feed int) bool {
	_, heard := s.votes[feed]
	return s.quorum == nil && !heard
}

// count forms the quorum. Two feeds may serve one key's signature, and it counts once.
func (s *slot) count(threshold int) {
	votes := slices.SortedFunc(maps.Values(s.votes), func(a, b vote) int { return a.signer.Cmp(b.signer) })
	votes = slices.CompactFunc(votes, func(a, b vote) bool { return a.signer == b.signer })
	s.quorum = nil
	if len(votes) >= threshold {
		for _, vote := range votes[:threshold] {
			s.quorum = append(s.quorum, vote.signature[:]...)
		}
	}
}
