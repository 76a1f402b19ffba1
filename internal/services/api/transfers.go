package api

import (
	"context"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/transfer"
)

// bookmark reads a request's cursor.
func (s *server) bookmark(ctx context.Context, p Paging) (after index.Bookmark, err error) {
	if err := after.UnmarshalText([]byte(p.Cursor)); err != nil {
		return after, huma.Error422UnprocessableEntity("The cursor is wrong: " + err.Error() + ".")
	}
	// It may be from a replica that is a block ahead. If its blocks do not come, the index refuses it.
	_ = s.reach(ctx, after.Blocks, s.tips)
	return after, nil
}

func (s *server) transaction(ctx context.Context, request *transactionRequest) (TransferPage, error) {
	page, _, err := s.findTransaction(ctx, request)
	return page, err
}

// findTransaction also reports whether an error is for want of the nodes' word, so that the transaction may be pending or failed.
func (s *server) findTransaction(ctx context.Context, request *transactionRequest) (page TransferPage, isUnasked bool, err error) {
	after, err := s.bookmark(ctx, request.Paging)
	if err != nil {
		return page, false, err
	}
	tx := common.HexToHash(request.Hash)
	page, err = s.readPage(ctx, *request, areFinal, func(snapshot *index.Snapshot) (index.Page, error) { return snapshot.ByTx(tx, after, request.Limit) })
	if err != nil || len(page.Transfers) > 0 || request.Cursor != "" {
		return page, false, err
	}
	unlogged, cause := s.findUnlogged(ctx, tx, page.tips)
	kept, _ := s.receipts.Peek(tx)
	switch {
	case unlogged != nil:
	case kept.Succeeded && !s.store.Horizon().Covers(kept.side, kept.Block):
		return page, false, s.beyondRetention()
	case kept.Succeeded && kept.holdsAt(page.tips[kept.side], s.store.History(kept.side)):
		return page, false, s.noTransfer(ctx, page, tx, kept.side, kept.Block)
	case cause != nil:
		doubt := "the transaction is pending or has failed"
		if !page.PrunedBefore.IsZero() {
			doubt = "it has pruned one, or " + doubt
		}
		return page, true, tryAgain(huma.Error503ServiceUnavailable("This replica has no such transfer, and cannot tell whether " + doubt +
			": " + cause.Error() + ". Ask another, or ask again."))
	default:
		return page, false, s.notFound(ctx, page, "transfer under transaction "+tx.Hex())
	}
	return TransferPage{Transfers: []Transfer{s.render(unlogged)}, AsOf: page.AsOf}, false, nil
}

func (s *server) transfer(ctx context.Context, request *transferRequest) (OneTransfer, error) {
	id := transfer.ID{Direction: request.Direction, Lane: request.Lane, Number: uint64(request.Number)}
	page, err := s.readPage(ctx, *request, areFinal, func(snapshot *index.Snapshot) (page index.Page, err error) {
		t, err := snapshot.ByID(id)
		if t != nil {
			page.Transfers = []*index.Transfer{t}
		}
		return page, err
	})
	switch {
	case err != nil:
		return OneTransfer{}, err
	case len(page.Transfers) == 0:
		return OneTransfer{}, s.notFound(ctx, page, "transfer "+id.On(s.route).String())
	}
	return OneTransfer{page.Transfers[0], page.AsOf}, nil
}

func areFinal(transfers []Transfer) bool {
	return len(transfers) > 0 && !slices.ContainsFunc(transfers, func(t Transfer) bool { return !t.Final })
}

// readPage runs a query of the index. A replica that is behind gives the result only if it lasts.
func (s *server) readPage(
	ctx context.Context, request request, lasts func([]Transfer) bool, look func(*index.Snapshot) (index.Page, error),
) (TransferPage, error) {
	least, err := request.least(s)
	if err != nil {
		return TransferPage{}, err
	}
	found, err := s.findPage(ctx, request, look)
	if err == nil {
		err = s.checkReach(found.tips, least) // A reorg may have shortened a ledger since the request's wait.
	}
	if err != nil {
		return TransferPage{}, err
	}
	page := s.show(ctx, found)
	if behind := s.behindAt(found.tips); behind != nil {
		if !lasts(page.Transfers) {
			return TransferPage{}, behindError(behind)
		}
		page.AsOf.Behind, page.encoded = true, nil
	}
	return page, nil
}
