package client

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// feedPatience is the most that a silent or endless feed can delay an answer.
const feedPatience = 2 * time.Second

// tally is the count of signatures over a range of one lane's numbers.
type tally struct{ from, through, signatures uint64 }

type vote struct {
	checkpoint protocol.Checkpoint
	signer     common.Address
}

// signatures counts the current signers who agree on one checkpoint that covers a transfer. Honest signers
// sign the same checkpoints, so liars can show at most their own number, and never a quorum.
func (v *view) signatures(ctx context.Context, id ID) uint64 {
	best := &v.tallies[id.Lane]
	if best.from != 0 && id.Number >= best.from && (id.Number <= best.through || best.signatures == 0) {
		return best.signatures
	}
	*best = tally{from: id.Number}

	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	votes := make(chan *vote, len(v.signers))
	for _, url := range v.signers {
		go func() { votes <- v.ask(ctx, url, id) }()
	}
	agreed := map[protocol.Checkpoint][]common.Address{}
	for range v.signers {
		vote := <-votes
		if vote == nil || slices.Contains(agreed[vote.checkpoint], vote.signer) {
			continue
		}
		agreed[vote.checkpoint] = append(agreed[vote.checkpoint], vote.signer)
		if count := uint64(len(agreed[vote.checkpoint])); count > best.signatures {
			best.signatures, best.through = count, vote.checkpoint[id.Lane].Count
		}
		if best.signatures >= uint64(v.inbox.Threshold) {
			break
		}
	}
	return best.signatures
}

// ask returns a feed's vote for the first checkpoint that covers both the transfer and all that has been
// consumed, or nil if it has no good one.
func (v *view) ask(ctx context.Context, url string, id ID) *vote {
	least := v.inbox.Consumed()
	least[id.Lane].Count = id.Number
	for after := least.Total() - 1; ; {
		page, err := v.feeds.Fetch(ctx, url, id.Direction, after, 0)
		if err != nil {
			return nil
		}
		for _, signed := range page.Checkpoints {
			if after = signed.Lanes.Total(); !least.Within(signed.Lanes) {
				continue
			}
			signer, err := signed.Signature.Recover(v.route.Digest(v.inbox.Epoch, signed.Lanes))
			if err != nil || !slices.Contains(v.inbox.Signers, signer) {
				return nil
			}
			return &vote{signed.Lanes, signer}
		}
		if len(page.Checkpoints) < protocol.MaxPageSize {
			return nil
		}
	}
}
