// Package record is the clients' side of a run: what they sent, when, and what
// came back. The load writes it and the checker reads it.
package record

import (
	"encoding/csv"
	"errors"
	"fmt"
	"iter"
	"os"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// Record has one Sent for each scheduled transfer of one route, by source ledger, in the schedule's order.
type Record struct {
	Start time.Time
	Sent  [2][]Sent
}

// Sent is what became of one scheduled transfer. Times count from the record's Start.
type Sent struct {
	scenario.Transfer
	Tx         common.Hash   // zero if it was never sent; for a batch that a reorg dropped, its replacement
	SentAt     time.Duration // the first attempt
	AcceptedAt time.Duration // when a node or the gateway first took it; zero if none did
	Attempts   int
	Fillers    int       // transactions that took its nonce after a reorg dropped it
	LastError  string    // the last refusal by a node, or failure to reach one
	Exchange   *Exchange // nil unless it was sent to the gateway
}

// Requests yields what was sent to the gateway, with the ledger whose schedule has it.
func (r Record) Requests() iter.Seq2[protocol.Side, *Sent] {
	return func(yield func(protocol.Side, *Sent) bool) {
		for chain, all := range r.Sent {
			for i := range all {
				if all[i].Exchange != nil && !yield(protocol.Side(chain), &all[i]) {
					return
				}
			}
		}
	}
}

// Write saves the record as CSV. Times are seconds from the start, amounts base units.
func (r Record) Write(path string, route *scenario.Scenario) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write the clients' record: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()

	out := csv.NewWriter(file)
	// A failed write is remembered, and reported by Error below.
	_ = out.Write(append([]string{"ledger", "tx", "from", "to", "amount", "nonce", "due_s", "sent_s", "accepted_s", "attempts", "fillers", "last_error"}, requestHeadings...))
	for chain, all := range r.Sent {
		for i, s := range all {
			_ = out.Write(append([]string{
				route.LedgerName(protocol.Side(chain)), s.tx().Hex(), hexutil.Encode(s.From[:]), hexutil.Encode(s.To[:]),
				strconv.FormatUint(s.Amount, 10), strconv.FormatUint(s.Nonce, 10),
				seconds(s.At), seconds(s.SentAt), seconds(s.AcceptedAt),
				strconv.Itoa(s.Attempts), strconv.Itoa(s.Fillers), s.LastError,
			}, s.requestColumns(Key(route, protocol.Side(chain), i))...))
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
