package version1

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// A Queued log has six words, and then records: an entry and its reference.
	recordsOffset, recordLength = 6 * common.HashLength, 84
	// batchesPerQuery keeps a reply under 3 MB, unless one block has more of them.
	batchesPerQuery = 32
	queriesAtOnce   = 8
	batchSpan       = 2_000 // blocks in one query, which most providers allow
)

// Payment is a deposit or a burn that version 1 queued.
type Payment struct {
	Ref    common.Hash
	To     common.Address
	Amount protocol.Amount
}

// Sent is some payments of one transaction.
type Sent struct {
	Tx       common.Hash
	Block    uint64
	End      common.Address
	Payments []Payment

	index uint // of its log
}

// RecordsOf splits the data of a Queued log. Each record is a packed entry and its reference.
func RecordsOf(data []byte) [][]byte {
	records := data[min(recordsOffset, len(data)):]
	return slices.Collect(slices.Chunk(records[:len(records)-len(records)%recordLength], recordLength))
}

// SentIn returns what a sender queued in a block, through the end that a bridge took over or through one before that.
func SentIn(ctx context.Context, heir bridge.Bridge, at common.Hash, sender common.Address, block uint64) ([]Sent, error) {
	ends, err := Ends(ctx, heir, at)
	if err != nil {
		return nil, err
	}
	return sentBetween(ctx, heir.RPC, ends, sender, block, block)
}

func sentBetween(ctx context.Context, node ethrpc.Client, ends []common.Address, sender common.Address, from, to uint64) (sent []Sent, _ error) {
	logs, err := node.Logs(ctx, ethereum.FilterQuery{
		FromBlock: new(big.Int).SetUint64(from), ToBlock: new(big.Int).SetUint64(to),
		Addresses: ends, Topics: [][]common.Hash{{QueuedTopic}, nil, nil, {common.BytesToHash(sender[:])}},
	})
	for _, log := range logs {
		one := Sent{Tx: log.TxHash, Block: log.BlockNumber, End: log.Address, index: log.Index}
		for _, record := range RecordsOf(log.Data) {
			if entry := entryOf(record); entry.Kind != protocol.Refund { // A refund names the deposit's recipient as its sender.
				one.Payments = append(one.Payments, Payment{common.Hash(record[entryLength:]), entry.Recipient, entry.Amount})
			}
		}
		sent = append(sent, one)
	}
	return sent, err
}

// Batches are the batches that one sender sent through version 1, which recorded their references only in a running hash.
// The zero value has read none. It is not safe for concurrent use.
type Batches struct {
	hash    common.Hash // of them all
	batches []oldBatch  // newest first, as far as they have been read
	places  map[common.Hash][2]uint32
}

type oldBatch struct {
	Sent
	// Before is the sender's running hash before the batch, and BeforeAt is the block of its previous batch.
	Before   common.Hash
	BeforeAt uint64
}

// unread returns the running hash of the batches that have not been read.
func (b *Batches) unread() common.Hash {
	if len(b.batches) == 0 {
		return b.hash
	}
	return b.batches[len(b.batches)-1].Before
}

// add takes the newest of the unread batches, and no other.
//
// SECURITY: each batch must extend the hash before it to the hash after it, starting from the contract's own. So a node
// that leaves out a log, or a damaged file, cannot make a paid reference look unpaid.
func (b *Batches) add(batch oldBatch) bool {
	text := append(make([]byte, 0, (1+len(batch.Payments))*common.HashLength), batch.Before[:]...)
	for _, payment := range batch.Payments {
		text = append(text, payment.Ref[:]...)
	}
	if crypto.Keccak256Hash(text) != b.unread() {
		return false
	}
	b.batches = append(b.batches, batch)
	return true
}

// Find returns the first batch that paid a reference, with only that payment. Read must have succeeded.
func (b *Batches) Find(ref common.Hash) (_ Sent, found bool) {
	if b.places == nil {
		count := 0
		for _, batch := range b.batches {
			count += len(batch.Payments)
		}
		b.places = make(map[common.Hash][2]uint32, count)
		for i, batch := range b.batches {
			for j, payment := range slices.Backward(batch.Payments) {
				b.places[payment.Ref] = [2]uint32{uint32(i), uint32(j)}
			}
		}
	}
	place, found := b.places[ref]
	if !found {
		return Sent{}, false
	}
	sent := b.batches[place[0]].Sent
	sent.Payments = sent.Payments[place[1]:][:1]
	return sent, true
}

// Read reads what is still missing of the batches whose running hash is given. After an error it keeps what it has read.
func (b *Batches) Read(ctx context.Context, heir bridge.Bridge, at common.Hash, sender common.Address, hash common.Hash) (hasGrown bool, _ error) {
	if b.hash != hash {
		*b = Batches{hash: hash}
	}
	if b.unread() == (common.Hash{}) {
		return false, nil
	}
	record, err := bridge.View(ctx, heir.RPC, heir.Version1, at, bridge.Endpoint.PackReferences(), bridge.Endpoint.UnpackReferences)
	if err != nil {
		return false, err
	}
	topic := common.BytesToHash(sender[:])
	block, err := bridge.View(ctx, heir.RPC, record, at, slices.Concat(crypto.Keccak256([]byte("historyOf(address)"))[:4], topic[:]),
		func(history []byte) (uint64, error) { return wordAt(history, 1).Big().Uint64(), nil })
	known := len(b.batches)
	for span := uint64(batchSpan); err == nil && b.unread() != (common.Hash{}); {
		if len(b.batches) > 0 {
			block = b.batches[len(b.batches)-1].BeforeAt
		}
		var logs []types.Log
		logs, err = heir.RPC.Logs(ctx, ethereum.FilterQuery{
			FromBlock: new(big.Int).SetUint64(block - min(block, span-1)), ToBlock: new(big.Int).SetUint64(block),
			Addresses: []common.Address{record}, Topics: [][]common.Hash{{batchSentTopic}, {topic}},
		})
		if err == nil {
			err = b.readAnnounced(ctx, heir.RPC, sender, logs)
		}
		// Providers word their limits in too many ways to tell them from other errors.
		if err != nil && !errors.Is(err, ethrpc.ErrNoLog) && span > 1 && ctx.Err() == nil {
			span, err = max(span/4, 1), nil
		}
	}
	if err != nil {
		err = fmt.Errorf("read the batches that %s sent through version 1, from block %d back: %w", sender, block, err)
	}
	return len(b.batches) > known, err
}

// readAnnounced reads the batches of some BatchSent logs, from the last back.
func (b *Batches) readAnnounced(ctx context.Context, node ethrpc.Client, sender common.Address, logs []types.Log) error {
	if len(logs) == 0 {
		return ethrpc.ErrNoLog
	}
	var groups [][]types.Log // of whole blocks, so that none is read twice
	for end, i := len(logs), len(logs)-1; i >= 0; i-- {
		if i == 0 || end-i >= batchesPerQuery && logs[i-1].BlockNumber != logs[i].BlockNumber {
			groups, end = append(groups, logs[i:end]), i
		}
	}
	for round := range slices.Chunk(groups, queriesAtOnce) {
		found, err := ethrpc.Each(ctx, node, len(round), func(ctx context.Context, i int) ([]oldBatch, error) {
			return readBatches(ctx, node, sender, round[i])
		})
		if err != nil {
			return err
		}
		for _, batch := range slices.Concat(found...) {
			if !b.add(batch) {
				return ethrpc.ErrNoLog
			}
		}
	}
	return nil
}

// readBatches returns the batches of some BatchSent logs, newest first. Such a log has the end, the batch's size, and the
// hash and block before. The batch's payments are the last that its sender queued before it.
func readBatches(ctx context.Context, node ethrpc.Client, sender common.Address, logs []types.Log) (batches []oldBatch, _ error) {
	var ends []common.Address
	for _, log := range logs {
		ends = append(ends, common.BytesToAddress(wordAt(log.Data, 0).Bytes()))
	}
	sent, err := sentBetween(ctx, node, slices.Compact(slices.Clone(ends)), sender, logs[0].BlockNumber, logs[len(logs)-1].BlockNumber)
	for i, log := range slices.Backward(logs) {
		batch := oldBatch{Sent{Tx: log.TxHash, Block: log.BlockNumber, End: ends[i]}, wordAt(log.Data, 2), wordAt(log.Data, 3).Big().Uint64()}
		for size := wordAt(log.Data, 1).Big().Uint64(); len(sent) > 0 && uint64(len(batch.Payments)) < size; sent = sent[:len(sent)-1] {
			if last := sent[len(sent)-1]; last.Block == log.BlockNumber && last.index < log.Index {
				batch.Payments = append(last.Payments, batch.Payments...)
			}
		}
		batches = append(batches, batch)
	}
	return batches, err
}

// wordAt returns a word of ABI-encoded data, or zero if that is too short.
func wordAt(data []byte, index int) (word common.Hash) {
	copy(word[:], data[min(index*common.HashLength, len(data)):])
	return word
}
