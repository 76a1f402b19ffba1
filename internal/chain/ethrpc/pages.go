package ethrpc

import (
	"context"
	"fmt"
	"iter"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// A page grows while it holds fewer logs than this, and shrinks when it holds four times as many.
	sparsePage    = 1_500
	maxPageBlocks = 8_192
)

// Page is the logs of blocks From to To, inclusive, in the ledger's order.
type Page struct {
	From, To uint64
	Logs     []types.Log
}

// Pages reads the logs of a range of blocks, oldest page first. Providers have undocumented limits on ranges, so Pages
// halves a page that fails, and gives up only when a single block fails. A node can silently omit logs, so callers must
// check the result against the contract's own counts.
func Pages(ctx context.Context, ledger Client, query ethereum.FilterQuery, from, to uint64) iter.Seq2[Page, error] {
	return pages(ctx, ledger, query, from, to, false)
}

// PagesBackward is Pages with the newest page first.
func PagesBackward(
	ctx context.Context, ledger Client, query ethereum.FilterQuery, from, to uint64,
) iter.Seq2[Page, error] {
	return pages(ctx, ledger, query, from, to, true)
}

func pages(
	ctx context.Context, ledger Client, query ethereum.FilterQuery, from, to uint64, backward bool,
) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		span, ceiling := uint64(1), uint64(maxPageBlocks)
		for done := uint64(0); from <= to && done <= to-from; {
			span = 1 + min(span-1, ceiling-1, to-from-done) // The whole range may have 2^64 blocks.
			page := Page{From: from + done, To: from + done + span - 1}
			if backward {
				page = Page{From: to - done - span + 1, To: to - done}
			}
			query.FromBlock, query.ToBlock = new(big.Int).SetUint64(page.From), new(big.Int).SetUint64(page.To)

			var err error
			if page.Logs, err = ledger.Logs(ctx, query); err != nil {
				if span == 1 || ctx.Err() != nil {
					yield(page, fmt.Errorf("read the logs of block %d: %w", page.From, err))
					return
				}
				ceiling = span / 2
				continue
			}
			if !yield(page, nil) {
				return
			}

			done += span
			ceiling = min(ceiling+ceiling/8+1, maxPageBlocks) // The failure may have been transient.
			if len(page.Logs) < sparsePage {
				span *= 2
			} else if len(page.Logs) > 4*sparsePage {
				span = max(span/2, 1)
			}
		}
	}
}
