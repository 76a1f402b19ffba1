package statement

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"io"
	"strconv"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/sheet"
)

type lineWriter interface {
	write(*payments.Line) error
	finish() error
}

// newLineWriter writes the beginning to a buffer, so it cannot fail.
func newLineWriter(w io.Writer, format payments.Format) lineWriter {
	if format == payments.CSV {
		out := &csvLines{Writer: sheet.NewWriter(w)}
		_ = out.Write(columns[:])
		return out
	}
	out := &jsonLines{Writer: bufio.NewWriterSize(w, 64<<10)}
	_ = out.WriteByte('[')
	return out
}

var columns = [...]string{
	"kind", "outcome", "ledger", "sender", "source_tx", "source_block", "gas_wei", "fees_wei",
	"id", "idempotency_key", "reference", "ledger_reference", "recipient", "amount", "sent_earlier", "transfer", "destination_tx", "destination_block", "metadata",
}

type csvLines struct {
	*csv.Writer
	row [len(columns)]string
}

func (c *csvLines) write(l *payments.Line) error {
	var recipient, amount, sentEarlier, transfer, destinationTx, destinationBlock, metadata string
	if l.Kind != payments.Transaction {
		recipient, amount, sentEarlier = hexutil.Encode(l.Recipient[:]), l.Amount.String(), strconv.FormatBool(l.SentEarlier)
	}
	if l.Transfer.Valid() {
		transfer = l.Transfer.String()
	}
	if l.Destination != (payments.Tx{}) {
		destinationTx, destinationBlock = l.Destination.Hash.Hex(), strconv.FormatUint(l.Destination.Block, 10)
	}
	if len(l.Metadata) > 0 {
		text, _ := json.Marshal(l.Metadata) // Texts always encode. It begins with a brace, so no spreadsheet takes it for anything but text.
		metadata = string(text)
	}
	c.row = [...]string{
		string(l.Kind), string(l.Outcome), l.Ledger, hexutil.Encode(l.Sender[:]), l.Source.Hash.Hex(), strconv.FormatUint(l.Source.Block, 10), l.GasWei, l.FeesWei,
		l.ID, sheet.Text(l.IdempotencyKey), sheet.Text(l.Reference), sheet.Text(l.LedgerReference), recipient, amount, sentEarlier, transfer,
		destinationTx, destinationBlock, metadata,
	}
	return c.Write(c.row[:])
}

func (c *csvLines) finish() error {
	c.Flush()
	return c.Error()
}

// jsonLines writes a list. Its buffer keeps the first error, and every later write returns that.
type jsonLines struct {
	*bufio.Writer
	separator string
}

func (j *jsonLines) write(l *payments.Line) error {
	_, _ = j.WriteString(j.separator)
	j.separator = ","
	return json.NewEncoder(j).Encode(l)
}

func (j *jsonLines) finish() error {
	_, _ = j.WriteString("]\n")
	return j.Flush()
}
