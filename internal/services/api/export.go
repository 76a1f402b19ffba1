package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/transfer"
)

const (
	csvType = "text/csv"
	// rowsPerRead bounds an export's memory, and how long it holds a connection to the index.
	rowsPerRead = 1_000
)

func exportOperation(api huma.API, id, path, summary string, failures ...int) huma.Operation {
	op := operation(api, id, path, summary, append(failures, http.StatusGone)...)
	op.Responses["200"] = &huma.Response{
		Description: "A row for each transfer. If the export cannot be finished, the connection is broken off.",
		Content:     map[string]*huma.MediaType{csvType: {Schema: &huma.Schema{Type: huma.TypeString}}},
	}
	return op
}

func (s *server) exportList(ctx context.Context, request *exportRequest) (*huma.StreamResponse, error) {
	query, err := request.query()
	if err != nil {
		return nil, err
	}
	return s.export(ctx, request, "", func(snapshot *index.Snapshot, after index.Bookmark) (index.Page, error) {
		if snapshot.Horizon.MayHide(query) { // A file has no place for pruned_before.
			return index.Page{}, index.ErrPruned
		}
		return snapshot.List(query, after, rowsPerRead)
	})
}

func (s *server) exportTransaction(ctx context.Context, request *transactionExportRequest) (*huma.StreamResponse, error) {
	return s.export(ctx, request, "transfer under transaction "+request.Hash, func(snapshot *index.Snapshot, after index.Bookmark) (index.Page, error) {
		page, err := snapshot.ByTx(common.HexToHash(request.Hash), after, rowsPerRead)
		if page.MayLack {
			return index.Page{}, index.ErrPruned
		}
		return page, err
	})
}

// export reads each page from a snapshot of its own, and holds none while the client reads. It reads the first before it answers.
// If something is sought, finding nothing is a 404.
func (s *server) export(
	ctx context.Context, request request, sought string, look func(*index.Snapshot, index.Bookmark) (index.Page, error),
) (*huma.StreamResponse, error) {
	least, err := request.least(s)
	if err := cmp.Or(err, s.limiter.admitExport(ctx)); err != nil {
		return nil, err
	}
	if err := s.catchUpTo(ctx, request); err != nil {
		return nil, err
	}
	var page index.Page
	var tips index.Tips
	var pending bytes.Buffer
	rows := sheet.NewWriter(&pending)
	_ = rows.Write(exportColumns) // A buffer takes all that it is given.
	readPage := func() error {
		err := s.read(ctx, func(snapshot *index.Snapshot) (err error) {
			tips = snapshot.Tips
			page, err = look(snapshot, page.Next)
			return err
		})
		if err != nil {
			return err
		}
		if behind := s.behindAt(tips); behind != nil {
			return behindError(behind)
		}
		for _, t := range page.Transfers {
			_ = rows.Write(exportRow(t, tips))
		}
		rows.Flush()
		return s.checkReach(tips, least)
	}
	if err := s.inTurn(ctx, s.exportReads, readPage); err != nil {
		return nil, err
	}
	if sought != "" && len(page.Transfers) == 0 {
		return nil, s.notFound(ctx, TransferPage{AsOf: AsOf{AsOf: tips.AsOf()}, lacksVersion1: page.LacksVersion1}, sought)
	}
	return &huma.StreamResponse{Body: httpapi.Download("transfers.csv", csvType, s.log, func(ctx context.Context, file io.Writer) error {
		for {
			if _, err := pending.WriteTo(file); err != nil || page.Next == (index.Bookmark{}) {
				return err
			}
			if err := s.inTurn(ctx, s.exportReads, readPage); err != nil {
				return err
			}
		}
	})}, nil
}

var exportColumns = []string{
	"sent_at", "direction", "id", "sender", "recipient", "amount", "fee_wei", "stage", "reason", "final", "late", "ref", "series", "number",
	"source_tx", "delivered_at", "destination_tx", "refunded_at", "refund_tx", "owed", "struck", "paid_out", "version1", "as_of_ashgrove", "as_of_brindle",
	"route", "order_fee", "received", "received_at", "received_tx", "filler", "fill_fee", "to", "refund_to", "other_leg",
}

func exportRow(t *index.Transfer, tips index.Tips) []string {
	var ref, number, paidOut, orderFee, received, filler, fillFee, refundTo string
	otherLeg := t.FirstLeg
	if t.OrderFee != nil {
		orderFee = t.OrderFee.Amount.String()
	}
	amount, credit := t.Credit()
	if credit != nil {
		received = amount.String()
	}
	if t.Fill != nil {
		filler, fillFee = hexutil.Encode(t.Fill.Filler[:]), t.Fill.Fee.String()
	}
	if t.RefundTo != (common.Address{}) {
		refundTo = hexutil.Encode(t.RefundTo[:])
	}
	if t.Onward != nil && t.Onward.Deposit != nil {
		otherLeg = t.Onward.Deposit.ID
	}
	if t.Ref != (common.Hash{}) {
		ref = t.Ref.Hex()
	}
	if t.Numbered != (transfer.Numbered{}) {
		number = strconv.FormatUint(t.Numbered.Number, 10)
	}
	if t.PaidOut != nil {
		paidOut = t.PaidOut.String()
	}
	deliveredAt, destinationTx := txCells(t.Destination)
	receivedAt, receivedTx := txCells(credit)
	refundedAt, refundTx := txCells(t.RefundTx())
	return []string{
		timeCell(t.Source.Time), string(t.Direction), textOf(t.ID), hexutil.Encode(t.Sender[:]), hexutil.Encode(t.Recipient[:]), t.Amount.String(), weiOf(t.FeeWei),
		string(t.Stage), string(t.Reason), strconv.FormatBool(t.Final()), strconv.FormatBool(t.IsLate), ref, sheet.Text(t.Numbered.Series), number,
		t.Source.Hash.Hex(), deliveredAt, destinationTx, refundedAt, refundTx, t.Debt.Owed.String(), t.Debt.Struck.String(), paidOut,
		strconv.FormatBool(t.Version1), strconv.FormatUint(tips[0].Number, 10), strconv.FormatUint(tips[1].Number, 10),
		t.Route, orderFee, received, receivedAt, receivedTx, filler, fillFee, t.To, refundTo, textOf(otherLeg),
	}
}

func txCells(tx *transfer.Tx) (at, hash string) {
	if tx == nil {
		return "", ""
	}
	return timeCell(tx.Time), tx.Hash.Hex()
}

func timeCell(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.Format(time.RFC3339)
}
