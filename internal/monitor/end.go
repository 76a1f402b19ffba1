package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/monitor/judge"
)

// maxLiveBlocks bounds the deliveries read on the way to a new head. The cursors vouch for any that are passed over.
const maxLiveBlocks = 4

// Bookmark is what the monitor knows of one ledger's past. All of it can be read from the ledger again.
type Bookmark struct {
	// Scanned is a final block up to which pauses and resumes have been read.
	Scanned  uint64      `json:"scanned"`
	Resume   judge.Block `json:"resume"`
	ResumeTx common.Hash `json:"resume_tx"`
	// PausedAt is the first pause since Resume.
	PausedAt *judge.Block `json:"paused_at"`
	// Opening is the state at Resume, or at deployment. It is nil if the node no longer had it.
	Opening *judge.State `json:"opening"`
	Books   *judge.Books `json:"books"`
	// Reviewed is the block from which the review goes on.
	Reviewed uint64 `json:"reviewed"`
}

// accepted is the state with which the admin last chose to carry on.
func (b *Bookmark) accepted() *judge.State {
	if b.ResumeTx == (common.Hash{}) {
		return nil
	}
	return b.Opening
}

// end follows one ledger.
type end struct {
	reader
	rules    chain.Rules
	bookmark Bookmark

	head      chain.Header
	state     judge.State
	allowance bindings.IInboxAllowance
	outbox    *judge.Source // nil until a head has been read
	reorgs    int
}

// news is what a new head brought.
type news struct {
	deliveries []*judge.Claim
	resumed    bool // by a transaction not seen before
	first      bool // nothing in it is known to be recent
}

// advance moves to a new head. After an error nothing has changed.
func (e *end) advance(ctx context.Context, head chain.Header) (news, error) {
	next := *e
	got, err := next.read(ctx, head)
	if err != nil {
		return news{}, err
	}
	// SECURITY: logs are asked for by number. Another branch's could hide a resume that this head's state includes.
	if canonical, err := e.isCanonical(ctx, head.Number, head.Hash); err != nil || !canonical {
		return news{}, errors.Join(err, fmt.Errorf("block %d was not the node's by the time it had been read", head.Number))
	}
	*e = next
	return got, nil
}

func (e *end) read(ctx context.Context, head chain.Header) (got news, err error) {
	if got.first = e.outbox == nil; got.first {
		if e.rules, err = e.Rules(ctx, head.Hash); err != nil {
			return got, err
		}
	}
	extends := !got.first && head.Parent == e.head.Hash
	if !got.first && !extends && head.Number > e.head.Number {
		if extends, err = e.isCanonical(ctx, e.head.Number, e.head.Hash); err != nil {
			return got, err
		}
	}
	unscanned, undelivered := max(e.bookmark.Scanned, e.DeployedAt), head.Number
	if extends {
		unscanned = e.head.Number + 1
		undelivered = head.Number + 1 - min(head.Number-e.head.Number, maxLiveBlocks)
	} else {
		e.reorgs++
	}

	e.head = head
	if e.state, e.allowance, err = e.reader.state(ctx, blockOf(head)); err != nil {
		return got, err
	}
	final, err := e.finalTallies(ctx, head, e.rules)
	if err != nil {
		return got, err
	}
	e.outbox = &judge.Source{Head: e.state.Block, Tip: e.state.Outbox, Final: final}

	before := e.bookmark.ResumeTx
	if err := e.scanControl(ctx, unscanned); err != nil {
		return got, err
	}
	got.resumed = e.bookmark.ResumeTx != before
	if err := e.keepBooks(ctx); err != nil {
		return got, err
	}
	// SECURITY: the cursors are enough to convict, so a thief gains nothing by logs that are too large to fetch.
	// The review, which reads the same logs, raises the alarm.
	got.deliveries, _ = e.deliveries(ctx, undelivered, head.Number)
	if (got.first || got.resumed) && e.bookmark.accepted() != nil && e.bookmark.Resume.Number < undelivered {
		got.deliveries = append(e.deliveredWithResume(ctx), got.deliveries...)
	}
	return got, nil
}

// deliveredWithResume returns the deliveries in the last resume's own block, where a cursor still stands on them.
// SECURITY: the state that counts as accepted is that block's last, but these came after the admin's word.
func (e *end) deliveredWithResume(ctx context.Context) []*judge.Claim {
	claims, _ := e.deliveries(ctx, e.bookmark.Resume.Number, e.bookmark.Resume.Number)
	return slices.DeleteFunc(claims, func(c *judge.Claim) bool { return c.End != e.state.Cursors[c.Lane].Position })
}

// finalHeight is the newest block that every lane takes for final.
func (e *end) finalHeight() uint64 {
	return max(e.head.Number+1-min(e.rules.Deepest(), e.head.Number+1), e.DeployedAt)
}

// scanControl reads pauses and resumes backward from the head, as far as the last resume.
func (e *end) scanControl(ctx context.Context, from uint64) error {
	var firstPause uint64
scan:
	for page, err := range chain.PagesBackward(ctx, e.Ledger, e.filter(pausedTopic, resumedTopic), from, e.head.Number) {
		if err != nil {
			return err
		}
		for _, log := range slices.Backward(page.Logs) {
			if slices.Contains(log.Topics, pausedTopic) {
				firstPause = log.BlockNumber
				continue
			}
			if log.BlockHash != e.bookmark.Resume.Hash {
				if e.bookmark.Resume, err = e.block(ctx, log.BlockNumber); err != nil {
					return err
				}
				e.bookmark.ResumeTx, e.bookmark.PausedAt, e.bookmark.Books = log.TxHash, nil, nil
			}
			break scan
		}
	}
	if !e.state.Paused {
		e.bookmark.PausedAt = nil
	} else if e.bookmark.PausedAt == nil && firstPause != 0 {
		block, err := e.block(ctx, firstPause)
		if err != nil {
			return err
		}
		e.bookmark.PausedAt = &block
	}
	e.bookmark.Scanned = e.finalHeight()
	return nil
}

// keepBooks opens the books at the last resume or at deployment, and enters gifts as they become final.
func (e *end) keepBooks(ctx context.Context) error {
	if e.bookmark.Books == nil {
		since := max(e.bookmark.Resume.Number, e.DeployedAt)
		opening, err := e.stateAt(ctx, since)
		e.bookmark.Opening = new(opening)
		if err != nil && since < e.finalHeight() { // Only an archive node keeps old state.
			e.bookmark.Opening = nil
			opening, err = e.stateAt(ctx, e.finalHeight())
		}
		if err != nil {
			return err
		}
		e.bookmark.Books = new(judge.OpenBooks(e.side, opening))
	}
	if books := *e.bookmark.Books; books.HasGift(e.side, e.state) {
		final, err := e.stateAt(ctx, e.finalHeight())
		if err != nil {
			return err
		}
		books.EnterGift(e.side, final)
		e.bookmark.Books = &books
	}
	return nil
}

func (e *end) deliveries(ctx context.Context, from, to uint64) (claims []*judge.Claim, err error) {
	for page, err := range chain.Pages(ctx, e.Ledger, e.filter(deliveredTopic), max(from, e.bookmark.Resume.Number), to) {
		if err != nil {
			return nil, err
		}
		decoded, err := claimsOf(page.Logs)
		if err != nil {
			return nil, err
		}
		claims = append(claims, decoded...)
	}
	for _, claim := range claims {
		claim.Block.Time = e.state.Block.Time // at most maxLiveBlocks late
	}
	return claims, nil
}
