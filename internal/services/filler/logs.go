package filler

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// readFills takes the payments from the calldata, since Filled has neither their amounts nor their sender.
func (b *book) readFills(ctx context.Context, ledger *ethrpc.Quorum, logs []types.Log) (map[common.Hash]*filled, error) {
	var hashes []common.Hash
	for _, log := range logs {
		hashes = append(hashes, log.TxHash)
	}
	hashes = slices.Compact(hashes)
	calls, err := ethrpc.Each(ctx, ledger, len(hashes), func(ctx context.Context, i int) (map[common.Hash]*filled, error) {
		tx, err := ledger.Transaction(ctx, hashes[i])
		if err != nil {
			return nil, err
		}
		return lotsIn(tx.Data())
	})
	if err != nil {
		return nil, fmt.Errorf("read its own fills: %w", err)
	}
	added := map[common.Hash]*filled{}
	for _, log := range logs {
		event, err := bridge.Minter.UnpackFilledEvent(&log)
		if err != nil {
			return nil, err
		}
		f := calls[slices.Index(hashes, log.TxHash)][event.Lot]
		if f == nil {
			return nil, fmt.Errorf("transaction %s does not have the lot that it filled", log.TxHash)
		}
		f.block, f.awaited = log.BlockNumber, new(big.Int).Set(event.Paid)
		f.owed, f.fee = priceOf(f.payments, f.offer, event.Paid)
		added[event.Lot] = f
	}
	return added, nil
}

// lotsIn decodes a call of fill.
func lotsIn(data []byte) (map[common.Hash]*filled, error) {
	lots := map[common.Hash]*filled{}
	for _, l := range bridge.UnpackFill(data) {
		lots[l.ID()] = &filled{sender: l.Sender, offer: l.Offer, payments: l.Payments}
	}
	if len(lots) == 0 {
		return nil, errors.New("this key has filled a lot by some other call than fill; give the filler a key of its own")
	}
	return lots, nil
}

// taken is what one Repaid or NotRepaid log did with one payment that the filler had made.
type taken struct {
	loss
	lot      common.Hash
	place    uint64
	amount   protocol.Amount // of the entry, which three stolen keys can forge
	isRepaid bool
}

// readTaken returns the filler's payments that a page's deliveries took.
func (b *book) readTaken(ctx context.Context, ledger *ethrpc.Quorum, page ethrpc.Page) ([]taken, error) {
	var blocks [][]types.Log
	for own, err := range ethrpc.Pages(ctx, ledger, b.query([]common.Hash{bridge.RepaidTopic, bridge.NotRepaidTopic}, nil, nil, b.topic()), page.From, page.To) {
		if err != nil {
			return nil, err
		}
		for _, log := range own.Logs {
			if len(blocks) == 0 || blocks[len(blocks)-1][0].BlockHash != log.BlockHash {
				blocks = append(blocks, nil)
			}
			blocks[len(blocks)-1] = append(blocks[len(blocks)-1], log)
		}
	}
	all, err := ethrpc.Each(ctx, ledger, len(blocks), func(ctx context.Context, i int) ([]taken, error) {
		query := b.query([]common.Hash{bridge.LotsGivenTopic, bridge.DeliveredTopic})
		query.BlockHash = &blocks[i][0].BlockHash
		deliveries, err := ledger.Logs(ctx, query)
		if err != nil {
			return nil, err
		}
		return b.takenIn(blocks[i], deliveries)
	})
	return slices.Concat(all...), err
}

// takenIn finds the entries that one block's Repaid and NotRepaid logs name. Each is of the next Delivered log.
func (b *book) takenIn(own, deliveries []types.Log) (all []taken, _ error) {
	var lots protocol.Lots
	for _, log := range deliveries {
		if given, err := bridge.Minter.UnpackLotsGivenEvent(&log); err == nil {
			lots.AddTable(given.Table)
			continue
		}
		for ; len(own) > 0 && own[0].Index < log.Index; own = own[1:] {
			consumed, err := bridge.Bridge{End: b.end}.ParseConsumption(&log)
			if err != nil {
				return nil, err
			}
			first, named, err := entriesOf(&own[0])
			if err != nil || first != consumed.First() || own[0].TxHash != log.TxHash {
				return nil, fmt.Errorf("%w: transaction %s lacks its delivery", bridge.ErrBadLogs, own[0].TxHash)
			}
			for i, entry := range consumed.Entries {
				if named.Bit(i) == 0 {
					continue
				}
				lots.Attach(&entry)
				lot, isKnown := entry.Lot()
				if !isKnown {
					return nil, fmt.Errorf("%w: transaction %s lacks its lots", bridge.ErrBadLogs, log.TxHash)
				}
				all = append(all, taken{loss{log.BlockNumber, lot.Sender}, lot.ID, first + uint64(i) - lot.First, entry.Amount, own[0].Topics[0] == bridge.RepaidTopic})
			}
		}
	}
	if len(own) > 0 {
		return nil, fmt.Errorf("%w: transaction %s lacks its delivery", bridge.ErrBadLogs, own[0].TxHash)
	}
	return all, nil
}

// entriesOf decodes a Repaid or a NotRepaid log.
func entriesOf(log *types.Log) (first uint64, entries *big.Int, _ error) {
	if event, err := bridge.Minter.UnpackRepaidEvent(log); err == nil {
		return event.First, event.Entries, nil
	}
	event, err := bridge.Minter.UnpackNotRepaidEvent(log)
	if err != nil {
		return 0, nil, err
	}
	return event.First, event.Entries, nil
}

// readRecords returns who has filled each of some lots, and which of its payments are not repaid.
func readRecords(ctx context.Context, ledger ethrpc.Client, end protocol.End, at common.Hash, lots []common.Hash) ([]bindings.FillOfOutput, error) {
	questions := make([]bridge.Question, len(lots))
	for i, id := range lots {
		questions[i] = bridge.Question{To: end.Fills, Input: bridge.Fills.PackFillOf(id), Size: 2 * common.HashLength}
	}
	answers, err := bridge.Bundle(ctx, ledger, at, questions...)
	records := make([]bindings.FillOfOutput, len(lots))
	for i := 0; i < len(lots) && err == nil; i++ {
		records[i], err = bridge.Fills.UnpackFillOf(answers[i])
	}
	if err != nil {
		return nil, fmt.Errorf("read the record of fills: %w", err)
	}
	return records, nil
}
