package client

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// feedTimeout limits how long a silent feed, or one that never stops paging, can delay an answer.
const feedTimeout = 2 * time.Second

// signatureCount caches the number of signatures that cover a range of one lane's entries.
type signatureCount struct{ from, through, signatures uint64 }

type vote struct {
	checkpoint protocol.Checkpoint
	signer     common.Address
}

// signatures counts the current signers who agree on one checkpoint that covers a transfer. Honest signers
// sign the same checkpoints, so a dishonest minority can never make a false checkpoint reach a quorum.
func (s *snapshot) signatures(ctx context.Context, id transfer.ID) uint64 {
	best := &s.signatureCounts[id.Lane]
	if best.from != 0 && id.Number >= best.from && (id.Number <= best.through || best.signatures == 0) {
		return best.signatures
	}
	*best = signatureCount{from: id.Number}

	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	votes := make(chan []vote, len(s.signers))
	for _, url := range s.signers {
		go func() { votes <- s.fetchVotes(ctx, url, id) }()
	}
	agreed := protocol.Votes{}
	for range s.signers {
		for _, vote := range <-votes {
			if count := uint64(agreed.Add(vote.checkpoint, vote.signer)); count > best.signatures {
				best.signatures, best.through = count, vote.checkpoint[id.Lane].Count
			}
		}
		if best.signatures >= uint64(s.inbox.Threshold) {
			break
		}
	}
	return best.signatures
}

// fetchVotes returns a feed's votes for one page of the height checkpoints that cover a transfer. Signers are seldom at
// the same height, so their newest checkpoints alone would not agree.
func (s *snapshot) fetchVotes(ctx context.Context, url string, id transfer.ID) (votes []vote) {
	// A feed also keeps the checkpoints that were delivered lately, and those can fill many pages.
	for after := max(id.Number-1, s.inbox.Consumed().Total()); ; {
		page, err := s.feeds.Fetch(ctx, url, id.Direction, protocol.FeedQuery{After: after}, 0)
		if err != nil {
			return nil
		}
		for _, signed := range page.Checkpoints {
			if after = signed.Lanes.Total(); signed.Lanes[id.Lane].Count < id.Number {
				continue
			}
			signer, err := s.route.Verify(s.inbox.Epoch, s.inbox.Signers, signed)
			if err != nil {
				return nil
			}
			votes = append(votes, vote{signed.Lanes, signer})
		}
		if len(votes) > 0 || len(page.Checkpoints) < protocol.MaxPageSize {
			return votes
		}
	}
}
