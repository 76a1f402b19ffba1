// Package record is the clients' side of a run: what they sent, when, and what
// came back. The load writes it and the checker reads it.
package record

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Record has one Sent for each scheduled transfer, by source ledger, in the schedule's order.
type Record struct {
	Start time.Time
	Sent  [2][]Sent
}

// Sent is what became of one scheduled transfer. Times count from the record's Start.
type Sent struct {
	scenario.Transfer
	Tx         common.Hash   // zero if it was never sent; for a batch that a reorg dropped, its replacement
	SentAt     time.Duration // the first attempt
	AcceptedAt time.Duration // when a node first took it; zero if none did
	Attempts   int
	Fillers    int    // transactions that took its nonce after a reorg dropped it
	LastError  string // the last refusal by a node, or failure to reach one
}

// Write saves the record as CSV. Times are seconds from the start, amounts base units.
func (r Record) Write(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write the clients' record: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()

	out := csv.NewWriter(file)
	// A failed write is remembered, and reported by Error below.
	_ = out.Write([]string{"ledger", "tx", "from", "to", "amount", "nonce", "due_s", "sent_s", "accepted_s", "attempts", "fillers", "last_error"})
	for chain, all := range r.Sent {
		for _, s := range all {
			_ = out.Write([]string{
				protocol.Side(chain).String(), s.Tx.Hex(), hexutil.Encode(s.From[:]), hexutil.Encode(s.To[:]),
				strconv.FormatUint(s.Amount, 10), strconv.FormatUint(s.Nonce, 10),
				seconds(s.At), seconds(s.SentAt), seconds(s.AcceptedAt),
				strconv.Itoa(s.Attempts), strconv.Itoa(s.Fillers), s.LastError,
			})
		}
	}
	out.Flush()
	return out.Error()
}

func seconds(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return strconv.FormatFloat(d.Seconds(), 'f', 3, 64)
}
