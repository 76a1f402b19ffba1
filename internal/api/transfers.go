package api

import (
	"cmp"
	"context"
	"fmt"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func (p Paging) bookmark() (after index.Bookmark, err error) {
	if err := after.UnmarshalText([]byte(p.Cursor)); err != nil {
		return after, huma.Error422UnprocessableEntity("The cursor is wrong: " + err.Error() + ".")
	}
	return after, nil
}

func (s *server) transaction(ctx context.Context, request *transactionRequest) (TransferPage, error) {
	return s.denyLate(ctx, protocol.Sides[:], func(ctx context.Context) (TransferPage, error) { return s.transactionNow(ctx, request) })
}

// transactionNow waits for no block, so its 404 must not be served.
func (s *server) transactionNow(ctx context.Context, request *transactionRequest) (TransferPage, error) {
	return pastRaces(ctx, func() (TransferPage, error) { return s.findTransaction(ctx, request) })
}

func (s *server) findTransaction(ctx context.Context, request *transactionRequest) (TransferPage, error) {
	after, err := request.bookmark()
	if err != nil {
		return TransferPage{}, err
	}
	tx := common.HexToHash(request.Hash)
	page, err := s.findPage(ctx, isQueued, func(snapshot *index.Snapshot) (index.Page, error) { return snapshot.ByTx(tx, after, request.Limit) })
	if err != nil {
		return page, err
	}
	if isFound(page) || request.Cursor != "" {
		s.receipts.Remove(tx) // One transaction is worth asking about afresh.
		err = s.markFailed(ctx, &page)
		return page, err
	}
	unqueued, err := s.askNodes(ctx, tx, page)
	if err == nil {
		page.Transfers = []Transfer{*s.render(unqueued)}
	}
	return page, err
}

func (s *server) transfer(ctx context.Context, request *transferRequest) (OneTransfer, error) {
	id := transfer.ID{Direction: request.Direction, Lane: request.Lane, Number: uint64(request.Number)}
	look := func(snapshot *index.Snapshot) (page index.Page, err error) {
		t, err := snapshot.ByID(id)
		if t != nil {
			page.Transfers = []*index.Transfer{t}
		}
		return page, err
	}
	page, err := pastRaces(ctx, func() (TransferPage, error) { return s.findOrDeny(ctx, []protocol.Side{id.Direction.Source()}, look) })
	switch {
	case err != nil:
		return OneTransfer{}, err
	case len(page.Transfers) == 0:
		return OneTransfer{}, s.notFound(page.AsOf, "transfer "+id.String())
	}
	return OneTransfer{page.Transfers[0], page.AsOf}, nil
}

func (s *server) list(ctx context.Context, request *listRequest) (TransferPage, error) {
	after, err := request.bookmark()
	if err != nil {
		return TransferPage{}, err
	}
	filter, err := request.filter()
	if err != nil {
		return TransferPage{}, err
	}
	return pastRaces(ctx, func() (TransferPage, error) {
		page, err := s.findOrDeny(ctx, protocol.Sides[:], func(snapshot *index.Snapshot) (index.Page, error) {
			return snapshot.List(filter, after, request.Limit)
		})
		if err == nil {
			err = s.markFailed(ctx, &page)
		}
		return page, err
	})
}

func (r listRequest) filter() (index.Filter, error) {
	switch r.Paging, r.Since = (Paging{}), (Since{}); r {
	case listRequest{}:
		return index.All(), nil
	case listRequest{Address: r.Address}:
		return index.Involving(common.HexToAddress(r.Address)), nil
	case listRequest{Sender: r.Sender}:
		return index.From(common.HexToAddress(r.Sender)), nil
	case listRequest{Recipient: r.Recipient}:
		return index.To(common.HexToAddress(r.Recipient)), nil
	}
	var labelled func(common.Hash) index.Filter
	switch r {
	case listRequest{Ref: r.Ref}:
		labelled = index.Labelled
	case listRequest{Ref: r.Ref, Sender: r.Sender}:
		labelled = func(ref common.Hash) index.Filter { return index.LabelledBy(ref, common.HexToAddress(r.Sender)) }
	default:
		return nil, huma.Error422UnprocessableEntity("Give one of address, sender, recipient and ref, or ref with sender.")
	}
	// The clients hash every reference, even one that looks like a hash.
	filter := labelled(crypto.Keccak256Hash([]byte(r.Ref)))
	if !common.IsHexHash(r.Ref) || r.Ref[:2] != "0x" {
		return filter, nil
	}
	if ref := common.HexToHash(r.Ref); ref != (common.Hash{}) {
		return filter.Or(labelled(ref)), nil
	}
	return nil, huma.Error422UnprocessableEntity("A ref of all zeros means none, and cannot be searched for.")
}

func (s *server) readPage(ctx context.Context, look func(*index.Snapshot) (index.Page, error)) (TransferPage, error) {
	var found index.Page
	var tips index.Tips
	err := s.read(ctx, func(snapshot *index.Snapshot) (err error) {
		tips = snapshot.Tips
		found, err = look(snapshot)
		return err
	})
	if err != nil {
		return TransferPage{}, err
	}
	next, _ := found.Next.MarshalText()
	page := TransferPage{Transfers: make([]Transfer, len(found.Transfers)), Next: string(next), AsOf: s.asOf(tips), tips: tips}
	if found.MayBeInherited {
		page.doubt = tryAgain(huma.Error503ServiceUnavailable("This replica cannot tell which payouts the transaction ended, since it paid a debt " +
			"that an earlier Vault may have parked. Ask the retired bridge's API, or ask for a payout by its ID or its burn."))
	}
	for i, t := range found.Transfers {
		page.Transfers[i] = *s.present(t, tips)
		if t.Undecided {
			page.doubt = tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf(
				"This replica cannot tell whether a repair cancelled the debt for %s, until the repair on %s is complete too. Ask again.",
				t.ID, s.contracts.Name(protocol.Brindle))))
		}
		if leg := cmp.Or(t.Back, t); leg.MayHaveMoved {
			page.doubt = tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf(
				"This replica cannot tell whether transaction %s was delivered, since %s has taken transfers that it has not seen on %s. Ask again.",
				leg.Source.Hash, s.contracts.Name(leg.Direction.Destination()), s.contracts.Name(leg.Direction.Source()))))
		}
		if cmp.Or(t.Back, t).MayBeMadeGood {
			page.doubt = tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf(
				"This replica cannot tell whether %s is owed. A repair struck a debt to its recipient, but a payout that may be forged can have made that good. See the creditor's balance.", t.ID)))
		}
		if cmp.Or(t.Back, t).MayBeSpared {
			page.doubt = tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf(
				"This replica cannot tell whether %s was paid. A repair struck a part of its recipient's debt, and other payouts may account for that. Check that account's token transfers.", t.ID)))
		}
		if leg := t.Leg(); leg.MayBeDelivered {
			page.doubt = tryAgain(huma.Error503ServiceUnavailable(fmt.Sprintf(
				"This replica cannot tell whether %s or an equal transfer was delivered, until it is confirmed on %s. Ask again.",
				leg.ID, s.contracts.Name(leg.Direction.Source()))))
		}
	}
	if err := s.checkBequests(ctx, &page, found.Transfers); err != nil {
		return TransferPage{}, err
	}
	return page, nil
}

// present renders a transfer together with its expected delivery time.
func (s *server) present(t *index.Transfer, tips index.Tips) *Transfer {
	shown, leg := s.render(t), cmp.Or(t.Back, t)
	if leg.Stage == transfer.Confirming || leg.Stage == transfer.Signing || leg.Stage == transfer.Ready {
		shown.ExpectedAt = s.forecast(leg.Direction, tips).delivery(leg)
	}
	if vault := tips[protocol.Ashgrove].State; leg.Stage == transfer.Owed && vault.InPhase() == bridge.Retired {
		if len(vault.Heirs) == 0 {
			shown.Explanation += fmt.Sprintf(" The debt will pass to the bridge's successor, %s, once all of the dollars have moved there.", vault.Successor)
		} else {
			shown.Explanation += fmt.Sprintf(" The debt has passed to the bridge's successor, %s.", vault.Heirs[0])
		}
	}
	if t.Back != nil {
		shown.Refund.ExpectedAt = shown.ExpectedAt
	}
	return shown
}

func (s *server) render(t *index.Transfer) *Transfer {
	shown := &Transfer{
		Stage: t.Stage, Reason: t.Reason, Explanation: t.Explain(s.contracts), Final: t.Final(), Direction: t.Direction,
		Kind: t.Kind, Sender: t.Sender, Recipient: t.Recipient, Amount: t.Amount, Ref: t.Ref, Deadline: t.Deadline,
		Signatures: t.Signatures, Skipped: t.Skipped, Void: t.Void, PaidBy: t.PaidBy,
		Source: Tx{t.Direction.Source().String(), t.Source.Hash, t.Source.Block, t.SentAt, t.Source.Confirmations},
	}
	if t.ID.Number != 0 {
		shown.ID = t.ID.String()
	}
	if to := t.Destination; to != nil {
		shown.Destination = &Tx{t.Direction.Destination().String(), to.Hash, to.Block, t.DeliveredAt, to.Confirmations}
	}
	if t.Back != nil {
		shown.Refund = s.render(t.Back)
	}
	return shown
}
