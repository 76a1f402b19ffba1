package statement

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/sheet"
)

// lineWriter joins the parts of an export. Its buffer keeps the first error, and every later write returns that.
type lineWriter struct {
	// encode makes a part. It is safe for concurrent use.
	encode func([]payments.Line) []byte

	buffer         *bufio.Writer
	separator, end string
	hasLines       bool
}

func newLineWriter(w io.Writer, format payments.Format) *lineWriter {
	buffer := bufio.NewWriterSize(w, 64<<10)
	if format == payments.CSV {
		_ = sheet.NewWriter(buffer).WriteAll([][]string{columns[:]})
		return &lineWriter{encode: encodeCSV, buffer: buffer}
	}
	_ = buffer.WriteByte('[')
	return &lineWriter{encode: encodeJSON, buffer: buffer, separator: ",", end: "]\n"}
}

func (w *lineWriter) write(part []byte) error {
	if w.hasLines && len(part) > 0 {
		_, _ = w.buffer.WriteString(w.separator)
	}
	w.hasLines = w.hasLines || len(part) > 0
	_, err := w.buffer.Write(part)
	return err
}

func (w *lineWriter) finish() error {
	_, _ = w.buffer.WriteString(w.end)
	return w.buffer.Flush()
}

const usualLineBytes = 600

func encodeJSON(lines []payments.Line) []byte {
	part := bytes.NewBuffer(make([]byte, 0, len(lines)*usualLineBytes))
	encoder := json.NewEncoder(part)
	for i := range lines {
		if i > 0 {
			part.WriteByte(',')
		}
		_ = encoder.Encode(&lines[i]) // A line always encodes, and a buffer takes all.
	}
	return part.Bytes()
}

func encodeCSV(lines []payments.Line) []byte {
	part := bytes.NewBuffer(make([]byte, 0, len(lines)*usualLineBytes))
	encoder := csv.NewWriter(part)
	for i := range lines {
		row := rowOf(&lines[i])
		_ = encoder.Write(row[:]) // A buffer takes all.
	}
	encoder.Flush()
	return part.Bytes()
}

var columns = [...]string{
	"kind", "outcome", "ledger", "sender", "source_tx", "source_block", "gas_wei", "fees_wei",
	"id", "idempotency_key", "reference", "ledger_reference", "recipient", "amount", "sent_earlier", "transfer", "destination_tx", "destination_block", "metadata",
	"paid_out", "account", "revenue", "gas_share_wei", "fees_share_wei", "onward", "filler", "fill_fee", "fill_received", "fill_tx",
}

func rowOf(l *payments.Line) [len(columns)]string {
	var recipient, amount, sentEarlier, transfer, destinationTx, destinationBlock, metadata, paidOut, revenue, filler, fillFee, fillReceived, fillTx string
	if l.Kind != payments.Transaction {
		recipient, amount, sentEarlier = hexutil.Encode(l.Recipient[:]), l.Amount.String(), strconv.FormatBool(l.SentEarlier)
	}
	if l.Transfer.Valid() {
		transfer = l.Transfer.String()
	}
	if l.Destination != (payments.Tx{}) {
		destinationTx, destinationBlock = l.Destination.Hash.Hex(), strconv.FormatUint(l.Destination.Block, 10)
	}
	if l.Revenue != 0 {
		revenue = l.Revenue.String()
	}
	if l.PaidOut != nil {
		paidOut = l.PaidOut.String()
	}
	if fill := &l.Fill; fill.Tx != (payments.Tx{}) {
		filler, fillFee, fillReceived, fillTx = hexutil.Encode(fill.Filler[:]), fill.Fee.String(), fill.Received.String(), fill.Tx.Hash.Hex()
	}
	if len(l.Metadata) > 0 {
		text, _ := json.Marshal(l.Metadata) // Texts always encode. It begins with a brace, so no spreadsheet takes it for anything but text.
		metadata = string(text)
	}
	return [...]string{
		string(l.Kind), string(l.Outcome), l.Ledger, hexutil.Encode(l.Sender[:]), l.Source.Hash.Hex(), strconv.FormatUint(l.Source.Block, 10), l.GasWei, l.FeesWei,
		l.ID, sheet.Text(l.IdempotencyKey), sheet.Text(l.Reference), sheet.Text(l.LedgerReference), recipient, amount, sentEarlier, transfer,
		destinationTx, destinationBlock, metadata, paidOut, sheet.Text(l.Account), revenue, l.GasShareWei, l.FeesShareWei, l.Onward,
		filler, fillFee, fillReceived, fillTx,
	}
}
