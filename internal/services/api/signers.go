package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	maxReasonRunes = 200

	unreachable = "unreachable"
	invalid     = "invalid"
)

// signatureTally counts one direction's verified signatures on height checkpoints that have not been delivered yet. It needs
// no lane checkpoints, because a signer's newest height checkpoint covers every final entry.
type signatureTally struct {
	route protocol.Leg

	mu       sync.Mutex
	quorum   string              // the epoch and the signers that the votes count for
	consumed protocol.Checkpoint // the cursors at the last request
	feeds    []feedState
	votes    protocol.Votes
	// reach[lane][n] is the highest entry number covered by a checkpoint that n+1 signers have signed.
	reach [protocol.Lanes][]uint64
}

// feedState is what one signer's feed has reported.
type feedState struct {
	SignerHealth
	address common.Address
	height  uint64
	signed  []protocol.Checkpoint // oldest first
	after   uint64                // the Total of the last checkpoint that was read
	// isPending means that the first request to it has not ended.
	isPending bool
}

func newSignatureTally(route protocol.Leg, feeds int) *signatureTally {
	t := &signatureTally{route: route, feeds: make([]feedState, feeds)}
	for i := range t.feeds {
		t.feeds[i].State, t.feeds[i].isPending = unreachable, true
	}
	return t
}

// hasWaiting reports whether a direction has undelivered entries, or the index cannot tell yet.
func (s *server) hasWaiting(direction protocol.Direction) bool {
	tips, err := s.store.Tips()
	return err != nil || tips.Status(direction).Source.Sent() != tips.Status(direction).Destination.Consumed()
}

func (s *server) pollFeed(ctx context.Context, direction protocol.Direction, i int) {
	tips, err := s.store.Tips()
	if err != nil {
		return
	}
	t, status := s.tallies[direction.Source()], tips.Status(direction)
	after, quorum := t.prepare(i, status.Destination)
	query := protocol.FeedQuery{After: after, Beyond: new(status.Destination.Consumed().Counts())}
	asked := s.now() // The reply is as old as this, however long the process is frozen before it reads it.
	page, err := s.feeds.Fetch(ctx, s.config.Signers[i], direction, query, 0)
	if t.add(i, quorum, status, page, err == nil, asked) {
		s.changed.notify()
	}
}

// prepare discards the votes that are delivered or belong to an old quorum, and returns where to resume reading feed i.
func (t *signatureTally) prepare(i int, inbox bridge.Status) (after uint64, quorum string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	consumed, feed := inbox.Consumed(), &t.feeds[i]
	if quorum = fmt.Sprint(inbox.Epoch, inbox.Signers); quorum != t.quorum {
		t.reach = [protocol.Lanes][]uint64{}
	}
	if quorum != t.quorum || !t.consumed.Within(consumed) { // A reorg can undo a delivery, whose votes were discarded.
		t.votes = protocol.Votes{}
		for i := range t.feeds {
			t.feeds[i].signed, t.feeds[i].after = nil, 0
		}
	}
	t.quorum, t.consumed = quorum, consumed
	maps.DeleteFunc(t.votes, func(c protocol.Checkpoint, _ []common.Address) bool { return c.Within(consumed) })
	feed.signed = slices.DeleteFunc(feed.signed, func(c protocol.Checkpoint) bool { return c.Within(consumed) })
	return feed.after, quorum
}

// add records a feed's reply, and reports whether it had a new signature.
func (t *signatureTally) add(i int, quorum string, status bridge.DirectionStatus, page protocol.Page, answered bool, now time.Time) bool {
	signers, valid := t.verify(page, status)
	t.mu.Lock()
	defer t.mu.Unlock()
	feed := &t.feeds[i]
	feed.isPending = false
	if feed.State, feed.Reason = unreachable, ""; !answered {
		return false
	}
	feed.address, feed.HeardAt = page.Signer, now.UTC().Truncate(time.Second)
	feed.height = page.Height
	if feed.State = invalid; valid {
		feed.State, feed.Reason = string(page.State), fmt.Sprintf("%.*s", maxReasonRunes, page.Reason)
	}
	if quorum != t.quorum {
		return false
	}
	for n, signer := range signers {
		checkpoint := page.Checkpoints[n].Lanes
		feed.after = checkpoint.Total()
		if feed.signed = append(feed.signed, checkpoint); len(feed.signed) > protocol.MaxLag { // reach remembers the older ones.
			t.forget(feed.signed[0], signer)
			feed.signed = feed.signed[1:]
		}
		t.count(checkpoint, signer)
	}
	return len(signers) > 0
}

// verify returns the signer of each checkpoint. It stops at the first invalid signature, or the first entry not yet indexed.
func (t *signatureTally) verify(page protocol.Page, status bridge.DirectionStatus) (signers []common.Address, valid bool) {
	if !slices.Contains([]protocol.SignerState{protocol.Signing, protocol.Abstaining, protocol.Halted}, page.State) {
		return nil, false
	}
	var outbox protocol.Checkpoint
	for lane := range outbox {
		outbox[lane].Count = status.Source.Outbox[lane].Count
	}
	for _, signed := range page.Checkpoints {
		if page.Epoch != status.Destination.Epoch || !signed.Lanes.Within(outbox) {
			break
		}
		signer, err := t.route.Verify(page.Epoch, status.Destination.Signers, signed)
		if err != nil {
			return signers, false
		}
		signers = append(signers, signer)
	}
	return signers, true
}

func (t *signatureTally) count(checkpoint protocol.Checkpoint, signer common.Address) {
	agreed := t.votes.Add(checkpoint, signer)
	for lane := range t.reach {
		if len(t.reach[lane]) < agreed {
			t.reach[lane] = append(t.reach[lane], 0)
		}
		t.reach[lane][agreed-1] = max(t.reach[lane][agreed-1], checkpoint[lane].Count)
	}
}

func (t *signatureTally) forget(checkpoint protocol.Checkpoint, signer common.Address) {
	if t.votes[checkpoint] = slices.DeleteFunc(t.votes[checkpoint], func(a common.Address) bool { return a == signer }); len(t.votes[checkpoint]) == 0 {
		delete(t.votes, checkpoint)
	}
}

// signatures implements index.Signatures.
func (s *server) signatures(id transfer.ID) (count uint64) {
	t := s.tallies[id.Direction.Source()]
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, reach := range t.reach[id.Lane] {
		if reach >= id.Number {
			count++
		}
	}
	return count
}

// keepingUp counts the distinct members of the signer set who say that they are signing, and are close enough to
// the source's head to help a transfer arrive on time.
func (t *signatureTally) keepingUp(members []common.Address, head uint64, blockTime time.Duration) (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, member := range members {
		if slices.ContainsFunc(t.feeds, func(v feedState) bool {
			isSigning := v.State == string(protocol.Signing) || v.Reason == protocol.LateAlike
			return v.address == member && isSigning && time.Duration(head-min(head, v.height))*blockTime <= lateAfter
		}) {
			count++
		}
	}
	return count
}

// hasPending reports whether some feed has yet to answer or fail for the first time.
func (t *signatureTally) hasPending() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.feeds, func(v feedState) bool { return v.isPending })
}

func (s *server) signers(context.Context, *Since) (Signers, error) {
	tips, err := s.tips()
	if err != nil {
		return Signers{}, err
	}
	if s.tallies[protocol.Ashgrove].hasPending() || s.tallies[protocol.Brindle].hasPending() {
		return Signers{}, behindError(errUnheard)
	}
	all := Signers{Threshold: tips[protocol.Brindle].State.Threshold, AsOf: s.asOf(tips)}
	for i := range s.config.Signers {
		signer := Signer{Name: fmt.Sprint("signer-", i+1)}
		signer.Payouts, _ = s.signerHealth(protocol.Brindle, i, tips)
		signer.Deposits, signer.Address = s.signerHealth(protocol.Ashgrove, i, tips)
		all.Signers = append(all.Signers, signer)
	}
	return all, nil
}

func (s *server) signerHealth(source protocol.Side, i int, tips index.Tips) (SignerHealth, common.Address) {
	t, history, tip := s.tallies[source], s.store.History(source), tips[source]
	t.mu.Lock()
	defer t.mu.Unlock()
	feed := t.feeds[i]
	if !feed.HeardAt.IsZero() {
		feed.LagBlocks = tip.Number - min(tip.Number, feed.height)
		feed.LagSeconds = float64(feed.LagBlocks) * history.BlockTime().Seconds()
	}
	for lane := range protocol.Lanes {
		covered := tips[source.Other()].Totals.Inbox[lane].Count
		if len(feed.signed) > 0 {
			covered = max(covered, feed.signed[len(feed.signed)-1][lane].Count)
		}
		if final := history.At(tip.State.Finality().FinalBlock(lane, tip.Number)); final != nil {
			feed.Unsigned += max(final.Totals.Outbox[lane].Count, covered) - covered
		}
	}
	return feed.SignerHealth, feed.address
}
