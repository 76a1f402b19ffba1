package bridge

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/protocol"
)

// Consumption is what a Delivered event says without any other log. Its Run has no Results and no lots, and at the Vault it lacks
// Entries and End.Hash too.
type Consumption struct {
	Run
	// Credited is the face value of the entries that were minted or paid out.
	Credited protocol.Amount
}

var blankTable = make([]byte, protocol.MaxRows*common.AddressLength)

// ParseConsumption decodes a Delivered event. It refuses any other log, and one from any other contract.
func (b Bridge) ParseConsumption(log *types.Log) (c Consumption, _ error) {
	w := &words{data: log.Data}
	voided, uncredited, table, segments := w.word(4).Big(), w.word(5).Big(), w.word(6), w.bytes(7)
	var rows []byte
	if !b.tookPayments(table) {
		rows = blankTable
	}
	entries, err := protocol.UnpackSegments(segments, rows)
	if err != nil || len(log.Topics) != 3 || log.Topics[0] != DeliveredTopic {
		return c, errImpossibleRun
	}
	if c.Run, err = b.startRun(log, w, len(entries)); err != nil {
		return c, err
	}
	if rows == nil {
		c.setEntries(entries)
	} else {
		c.table, c.releases = table, segments
	}
	for i, entry := range entries {
		if voided.Bit(i)|uncredited.Bit(i) == 0 {
			c.Credited += entry.Amount
		}
	}
	return c, nil
}

// Resolve returns the runs of some consumptions, which must be in ledger order, with their entries. It makes at most one query.
func (b Bridge) Resolve(ctx context.Context, consumed ...Consumption) ([]Run, error) {
	runs := make([]Run, len(consumed))
	var hashes []common.Hash
	for i, c := range consumed {
		if runs[i] = c.Run; c.releases != nil && !slices.Contains(hashes, c.table) {
			hashes = append(hashes, c.table)
		}
	}
	if len(hashes) == 0 {
		return runs, nil
	}
	logs, err := b.recipients(ctx, runs[0].Block, runs[len(runs)-1].Block, hashes)
	if err != nil {
		return nil, err
	}
	known := tablesIn(logs)
	for i := range runs {
		if err := known.resolve(&runs[i]); err != nil {
			return nil, err
		}
	}
	return runs, nil
}
