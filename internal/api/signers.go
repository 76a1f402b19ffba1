package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

const (
	// maxVotes bounds what one feed can make a replica remember. It is over an hour of checkpoints that nobody delivers.
	maxVotes       = 8192
	maxReasonRunes = 200

	unreachable = "unreachable"
	invalid     = "invalid"
)

// ballot tallies one direction's verified signatures, on checkpoints that are not yet delivered.
type ballot struct {
	route protocol.Route

	mu     sync.Mutex
	quorum string // the epoch and the signers that the votes count for
	feeds  []voter
	votes  map[protocol.Checkpoint][]common.Address
	// reach has, for each lane, the last number that one signer covers, then two on one checkpoint, and so on.
	// Honest signers sign the same checkpoints, so liars can show at most their own number.
	reach [protocol.Lanes][]uint64
}

// voter is what one feed has said.
type voter struct {
	SignerHealth
	address common.Address
	height  uint64
	signed  []protocol.Checkpoint // oldest first
}

func newBallot(route protocol.Route, feeds int) *ballot {
	b := &ballot{route: route, feeds: make([]voter, feeds)}
	for i := range b.feeds {
		b.feeds[i].State = unreachable
	}
	return b
}

func (s *server) pollFeed(ctx context.Context, direction protocol.Direction, i int) {
	tips, err := s.store.Tips()
	if err != nil {
		return
	}
	b, flow := s.ballots[index.SourceOf(direction)], tips.Flow(direction)
	after, quorum := b.prepare(i, flow.Destination)
	page, err := s.feeds.Fetch(ctx, s.config.Signers[i], direction, after, 0)
	if b.hear(i, quorum, flow, page, err == nil, s.now()) {
		s.changed.ring()
	}
}

// prepare forgets what no longer matters, and returns from where to read a feed.
func (b *ballot) prepare(i int, inbox chain.Status) (after uint64, quorum string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if quorum = fmt.Sprint(inbox.Epoch, inbox.Signers); quorum != b.quorum {
		b.quorum, b.votes, b.reach = quorum, map[protocol.Checkpoint][]common.Address{}, [protocol.Lanes][]uint64{}
		for i := range b.feeds {
			b.feeds[i].signed = nil
		}
	}
	consumed, voter := inbox.Consumed(), &b.feeds[i]
	maps.DeleteFunc(b.votes, func(c protocol.Checkpoint, _ []common.Address) bool { return c.Within(consumed) })
	voter.signed = slices.DeleteFunc(voter.signed, func(c protocol.Checkpoint) bool { return c.Within(consumed) })
	if len(voter.signed) > 0 {
		return voter.signed[len(voter.signed)-1].Total(), quorum
	}
	return consumed.Total(), quorum
}

// hear takes a feed's reply, and tells whether it had a new signature.
func (b *ballot) hear(i int, quorum string, flow chain.Flow, page protocol.Page, answered bool, now time.Time) bool {
	signers, valid := b.verify(page, flow)
	b.mu.Lock()
	defer b.mu.Unlock()
	voter := &b.feeds[i]
	if voter.State, voter.Reason = unreachable, ""; !answered {
		return false
	}
	voter.address, voter.height, voter.HeardAt = page.Signer, page.Height, now.UTC().Truncate(time.Second)
	if voter.State = invalid; valid {
		voter.State, voter.Reason = string(page.State), fmt.Sprintf("%.*s", maxReasonRunes, page.Reason)
	}
	if quorum != b.quorum {
		return false
	}
	for n, signer := range signers {
		checkpoint := page.Checkpoints[n].Lanes
		if voter.signed = append(voter.signed, checkpoint); len(voter.signed) > maxVotes {
			b.forget(voter.signed[0], signer)
			voter.signed = voter.signed[1:]
		}
		b.count(checkpoint, signer)
	}
	return len(signers) > 0
}

// verify returns who signed the page's checkpoints, as far as they are good and the index has their entries.
func (b *ballot) verify(page protocol.Page, flow chain.Flow) (signers []common.Address, valid bool) {
	if !slices.Contains([]protocol.SignerState{protocol.Signing, protocol.Abstaining, protocol.Halted}, page.State) {
		return nil, false
	}
	var outbox protocol.Checkpoint
	for lane := range outbox {
		outbox[lane].Count = flow.Source.Outbox[lane].Count
	}
	for _, signed := range page.Checkpoints {
		if page.Epoch != flow.Destination.Epoch || !signed.Lanes.Within(outbox) {
			break
		}
		signer, err := signed.Signature.Recover(b.route.Digest(page.Epoch, signed.Lanes))
		if err != nil || !slices.Contains(flow.Destination.Signers, signer) {
			return signers, false
		}
		signers = append(signers, signer)
	}
	return signers, true
}

func (b *ballot) count(checkpoint protocol.Checkpoint, signer common.Address) {
	if slices.Contains(b.votes[checkpoint], signer) {
		return
	}
	b.votes[checkpoint] = append(b.votes[checkpoint], signer)
	agreed := len(b.votes[checkpoint])
	for lane := range b.reach {
		if len(b.reach[lane]) < agreed {
			b.reach[lane] = append(b.reach[lane], 0)
		}
		b.reach[lane][agreed-1] = max(b.reach[lane][agreed-1], checkpoint[lane].Count)
	}
}

func (b *ballot) forget(checkpoint protocol.Checkpoint, signer common.Address) {
	if b.votes[checkpoint] = slices.DeleteFunc(b.votes[checkpoint], func(a common.Address) bool { return a == signer }); len(b.votes[checkpoint]) == 0 {
		delete(b.votes, checkpoint)
	}
}

// signatures implements index.Signatures.
func (s *server) signatures(id client.ID) (count uint64) {
	b := s.ballots[index.SourceOf(id.Direction)]
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, reach := range b.reach[id.Lane] {
		if reach >= id.Number {
			count++
		}
	}
	return count
}

// signing counts the feeds that say they are.
func (b *ballot) signing() (count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, voter := range b.feeds {
		if voter.State == string(protocol.Signing) {
			count++
		}
	}
	return count
}

func (s *server) signers(context.Context, *struct{}) (Signers, error) {
	tips, err := s.tips()
	if err != nil {
		return Signers{}, err
	}
	all := Signers{Threshold: tips[index.Brindle].State.Threshold, AsOf: s.asOf(tips)}
	for i := range s.config.Signers {
		signer := Signer{Name: fmt.Sprint("signer-", i+1)}
		signer.Payouts, _ = s.health(index.Brindle, i, tips)
		signer.Deposits, signer.Address = s.health(index.Ashgrove, i, tips)
		all.Signers = append(all.Signers, signer)
	}
	return all, nil
}

func (s *server) health(source index.Side, i int, tips index.Tips) (SignerHealth, common.Address) {
	b, trail, tip := s.ballots[source], s.store.Trail(source), tips[source]
	b.mu.Lock()
	defer b.mu.Unlock()
	voter := b.feeds[i]
	if !voter.HeardAt.IsZero() {
		voter.LagBlocks = tip.Number - min(tip.Number, voter.height)
		voter.LagSeconds = float64(voter.LagBlocks) * trail.BlockTime().Seconds()
	}
	for lane, depth := range tip.State.Depths {
		covered := tips[source.Other()].Books.Inbox[lane].Count
		if len(voter.signed) > 0 {
			covered = max(covered, voter.signed[len(voter.signed)-1][lane].Count)
		}
		if final := trail.At(tip.Number + 1 - depth); final != nil {
			voter.Unsigned += max(final.Books.Outbox[lane].Count, covered) - covered
		}
	}
	return voter.SignerHealth, voter.address
}
