package client

import (
	"context"
	"fmt"
	"iter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/ethrpc"
)

var batchSentTopic = references.GetABI().Events["BatchSent"].ID

// batches yields the transfers of each batch in a sender's history, newest first. It stops at the history whose hash is known.
//
// SECURITY: each batch must extend the hash before it to the hash after it, starting from the contract's own. So a node
// that lags or leaves out a log causes an error, and cannot make a paid reference look unpaid.
func (p *paymentLookup) batches(ctx context.Context, at bindings.IReferencesHistory, known common.Hash) iter.Seq2[[]payment, error] {
	return func(yield func([]payment, error) bool) {
		search := batchSearch{paymentLookup: p, reader: newRangeReader(p.source.RPC, filter(p.references, batchSentTopic, addressTopic(p.from)), true)}
		isOver := func() bool { return at.Batches == known || at.Batches == common.Hash{} }
		for !isOver() {
			group, err := search.next(ctx, at.LastBatchAt)
			if err != nil {
				yield(nil, fmt.Errorf("read the batches of %s from block %d back: %w", p.from, at.LastBatchAt, err))
				return
			}
			for _, batch := range group {
				if batch.hash() != at.Batches {
					yield(nil, fmt.Errorf("%s sent a batch in block %d: %w", p.from, at.LastBatchAt, errNoLog))
					return
				}
				if at = batch.Previous; !yield(batch.payments, nil) || isOver() {
					return
				}
			}
		}
	}
}

// sentBatch is a BatchSent event with the transfers that it announces.
type sentBatch struct {
	*bindings.ReferencesBatchSent
	payments []payment
}

// hash is the sender's running hash after the batch.
func (b sentBatch) hash() common.Hash {
	words := [][]byte{b.Previous.Batches[:]}
	for _, paid := range b.payments {
		words = append(words, paid.Ref[:])
	}
	return crypto.Keccak256Hash(words...)
}

// batchSearch finds a sender's BatchSent events. Each names the block of the one before, so idle time costs nothing.
type batchSearch struct {
	*paymentLookup
	reader *rangeReader
	found  []types.Log // newest first, and not yet returned by next
}

// next returns the newest batches that it has not returned yet, the first of which must be in the given block.
func (s *batchSearch) next(ctx context.Context, block uint64) ([]sentBatch, error) {
	if len(s.found) == 0 {
		var err error
		if s.found, _, err = s.reader.read(ctx, 0, block); err != nil {
			return nil, err
		}
		s.reader.ranges = min(s.reader.ranges, len(s.found)) // Where batches are far apart, further ranges would be empty.
	}
	if len(s.found) == 0 {
		return nil, errNoLog
	}
	group := s.found[:min(len(s.found), parallelReads)]
	s.found = s.found[len(group):]
	return ethrpc.Each(ctx, s.source.RPC, len(group), func(ctx context.Context, i int) (sentBatch, error) { return s.readBatch(ctx, group[i]) })
}

// readBatch reads a batch's transfers, which are the last that its sender queued before the BatchSent event.
func (s *batchSearch) readBatch(ctx context.Context, log types.Log) (sentBatch, error) {
	event, err := references.UnpackBatchSentEvent(&log)
	if err != nil || event.Size == nil {
		return sentBatch{}, fmt.Errorf("the node sent a BatchSent event that the contract cannot have logged in block %d", log.BlockNumber)
	}
	sent, err := s.sentIn(ctx, event.Endpoint, log.BlockNumber)
	var payments []payment
	for _, run := range sent {
		if run.index < log.Index {
			payments = append(payments, run.payments...)
		}
	}
	size := min(uint64(len(payments)), event.Size.Uint64())
	return sentBatch{event, payments[uint64(len(payments))-size:]}, err
}
