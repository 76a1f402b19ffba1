package following

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// feedTimeout limits how long the feeds can delay an answer, if they are silent or never stop paging.
	feedTimeout = time.Second
	// feedGrace is the least that the other feeds are given once most have answered, and they cannot complete a quorum.
	feedGrace = 25 * time.Millisecond
)

// signatureCount caches the number of signatures that cover a range of one lane's entries.
type signatureCount struct{ from, through, signatures uint64 }

type vote struct {
	checkpoint protocol.Checkpoint
	signer     common.Address
}

// signatures counts the current signers who agree on one checkpoint that covers a transfer. Honest signers
// sign the same checkpoints, so a dishonest minority can never make a false checkpoint reach a quorum.
func (s *Snapshot) signatures(ctx context.Context, id transfer.ID) uint64 {
	best := &s.signatureCounts[id.Lane]
	if best.from != 0 && id.Number >= best.from && (id.Number <= best.through || best.signatures == 0) {
		return best.signatures
	}
	*best = signatureCount{from: id.Number}

	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	type reply struct {
		url   string
		votes []vote
		err   error
	}
	feeds, replies, began := s.signers, make(chan reply, len(s.signers)), time.Now()
	for _, url := range feeds {
		go func() {
			votes, err := s.fetchVotes(ctx, url, id)
			replies <- reply{url, votes, err}
		}()
	}
	agreed, answered := protocol.Votes{}, 0
	hurry := sync.OnceFunc(func() { time.AfterFunc(max(feedGrace, time.Since(began)), cancel) }) // The rest get as long again.
	for awaited := len(feeds) - 1; awaited >= 0; awaited-- {
		got := <-replies
		for _, vote := range got.votes {
			if count := uint64(agreed.Add(vote.checkpoint, vote.signer)); count > best.signatures {
				best.signatures, best.through = count, vote.checkpoint[id.Lane].Count
			}
		}
		if best.signatures >= uint64(s.Inbox.Threshold) {
			break
		}
		if got.err == nil {
			answered++
		} else if errors.Is(ctx.Err(), context.DeadlineExceeded) { // It does not also delay the answer's other lanes.
			s.signers = slices.DeleteFunc(slices.Clone(s.signers), func(url string) bool { return url == got.url })
		}
		if answered > len(feeds)/2 && best.signatures+uint64(awaited) < uint64(s.Inbox.Threshold) {
			hurry()
		}
	}
	return best.signatures
}

// fetchVotes returns a feed's votes for one page of the height checkpoints that cover a transfer. Signers are seldom at
// the same height, so their newest checkpoints alone would not agree.
func (s *Snapshot) fetchVotes(ctx context.Context, url string, id transfer.ID) (votes []vote, _ error) {
	beyond := [protocol.Lanes]uint64{math.MaxInt64, math.MaxInt64, math.MaxInt64}
	beyond[id.Lane] = id.Number - 1
	for after := id.Number - 1; ; {
		page, err := s.feeds.Fetch(ctx, url, id.Direction, protocol.FeedQuery{After: after, Beyond: &beyond}, 0)
		if err != nil {
			return nil, err
		}
		for _, signed := range page.Checkpoints {
			if after = signed.Lanes.Total(); signed.Lanes[id.Lane].Count < id.Number {
				continue
			}
			signer, err := s.Route.Verify(s.Inbox.Epoch, s.Inbox.Signers, signed)
			if err != nil {
				return nil, err
			}
			votes = append(votes, vote{signed.Lanes, signer})
		}
		if len(votes) > 0 || len(page.Checkpoints) < protocol.MaxPageSize {
			return votes, nil
		}
	}
}
