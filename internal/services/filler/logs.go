package filler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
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
		f.block = log.BlockNumber
		f.owed, f.fee = priceOf(f.payments, f.offer, event.Paid)
		added[event.Lot] = f
	}
	return added, nil
}

// lotsIn decodes a call of fill.
func lotsIn(data []byte) (map[common.Hash]*filled, error) {
	method := bridge.Minter.GetABI().Methods["fill"]
	arguments, isFill := bytes.CutPrefix(data, method.ID)
	values, err := method.Inputs.Unpack(arguments)
	if !isFill || err != nil {
		return nil, errors.New("this key has filled a lot by some other call than fill; give the filler a key of its own")
	}
	lots := map[common.Hash]*filled{}
	for _, l := range *abi.ConvertType(values[1], new([]bindings.IFillingLot)).(*[]bindings.IFillingLot) {
		f := &filled{sender: l.Sender, offer: protocol.Offer{FeeBps: l.Offer.FeeBps, FillBy: l.Offer.FillBy.Uint64()}}
		for packed := range slices.Chunk(l.Payments, protocol.PaymentSize) {
			f.payments = append(f.payments, protocol.Payment{Amount: protocol.Amount(protocol.Uint40(packed[common.AddressLength:]))})
		}
		lots[protocol.LotID(l.Sender, l.Ref, f.offer, l.Payments)] = f
	}
	return lots, nil
}

// readDeliveries returns the book's lots that a page's deliveries name, and by block what they refunded in place of repaying it.
func (b *book) readDeliveries(ctx context.Context, ledger *ethrpc.Quorum, page ethrpc.Page) (named []common.Hash, refunded map[uint64]protocol.Amount, _ error) {
	refunded = map[uint64]protocol.Amount{}
	var blocks []common.Hash
	for own, err := range ethrpc.Pages(ctx, ledger, b.query([]common.Hash{bridge.RepaidTopic, bridge.NotRepaidTopic}, nil, nil, b.topic()), page.From, page.To) {
		if err != nil {
			return nil, nil, err
		}
		for _, log := range own.Logs {
			blocks = append(blocks, log.BlockHash)
			if log.Topics[0] == bridge.NotRepaidTopic {
				amount, err := b.readRefund(ctx, ledger, log)
				if err != nil {
					return nil, nil, err
				}
				refunded[log.BlockNumber] += amount
			}
		}
	}
	blocks = slices.Compact(blocks)
	tables, err := ethrpc.Each(ctx, ledger, len(blocks), func(ctx context.Context, i int) ([]types.Log, error) {
		query := b.query([]common.Hash{bridge.LotsGivenTopic})
		query.BlockHash = &blocks[i]
		return ledger.Logs(ctx, query)
	})
	if err != nil {
		return nil, nil, err
	}
	for _, log := range slices.Concat(tables...) {
		given, err := bridge.Minter.UnpackLotsGivenEvent(&log)
		if err != nil {
			return nil, nil, err
		}
		for row := range slices.Chunk(given.Table, protocol.LotRowSize) {
			if id := common.BytesToHash(row); b.fills[id] != nil {
				named = append(named, id)
			}
		}
	}
	return named, refunded, nil
}

// readRefund returns the sum of the deposits that a NotRepaid log names.
func (b *book) readRefund(ctx context.Context, ledger *ethrpc.Quorum, log types.Log) (sum protocol.Amount, _ error) {
	event, err := bridge.Minter.UnpackNotRepaidEvent(&log)
	if err != nil {
		return 0, err
	}
	query := b.query([]common.Hash{bridge.DeliveredTopic}, log.Topics[1:2], log.Topics[2:3])
	query.BlockHash = &log.BlockHash
	deliveries, err := ledger.Logs(ctx, query)
	if err != nil {
		return 0, err
	}
	for _, delivered := range deliveries {
		consumed, err := bridge.Bridge{End: b.end}.ParseConsumption(&delivered)
		if err != nil {
			return 0, err
		}
		if consumed.Tx == log.TxHash && consumed.First() == event.First {
			for i, entry := range consumed.Entries {
				sum += entry.Amount * protocol.Amount(event.Entries.Bit(i))
			}
			return sum, nil
		}
	}
	return 0, fmt.Errorf("%w: transaction %s lacks its delivery", bridge.ErrBadLogs, log.TxHash)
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
