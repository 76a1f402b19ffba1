package index

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

const (
	// maxChunks keeps a reply under 4,096 logs and 5 MB, even if every entry has its own event and an outcome.
	maxChunks, minChunks = 8, 1
	// queriesPerPage is one query for each lane of the outbox and of the inbox.
	queriesPerPage = 2 * protocol.Lanes
	// replayLogs is how many staged logs are decoded at a time. Each can hold a chunk.
	replayLogs = 32
)

// unchunkedTopics are the events about transfers that belong to no lane and chunk.
var unchunkedTopics = []common.Hash{
	bridge.RepairedTopic, bridge.DebtPaidTopic, bridge.DebtStruckTopic, bridge.DebtRestoredTopic, bridge.CorrectedTopic, bridge.LossSharedTopic,
	termsSetTopic, feesMarkedTopic, handedOverTopic, bridge.FilledTopic, bridge.FeesPaidTopic, bridge.ForwardedTopic, bridge.ReturnedTopic,
}

// feed is the logs of one lane of the outbox or the inbox, from a chunk on.
type feed struct {
	Inbox bool
	Lane  int
	Chunk uint64
	// Block, if it is set, makes it that block's events without a chunk instead. Chunk then counts transactions.
	Block uint64 `json:",omitempty"`
	since uint64 // the first block that may have such logs
}

func feedsAfter(totals bridge.Totals) (feeds []feed) {
	for lane := range protocol.Lanes {
		feeds = append(feeds,
			feed{Lane: lane, Chunk: protocol.ChunkOf(totals.Outbox[lane].Count + 1)},
			feed{Inbox: true, Lane: lane, Chunk: protocol.ChunkOf(totals.Inbox[lane].Count + 1)})
	}
	return feeds
}

// page is the result of one round trip, and of a second for the recipients of any payouts: logs in the ledger's order, and the feeds that may have more.
type page struct {
	logs   []types.Log
	unread []feed
}

// blocks returns a query that selects the span's blocks.
func (s *span) blocks() (query ethereum.FilterQuery) {
	if header, known := s.Headers[s.To]; known && s.From == s.To {
		query.BlockHash = &header.Hash
	} else {
		query.FromBlock, query.ToBlock = new(big.Int).SetUint64(s.From), new(big.Int).SetUint64(s.To)
	}
	return query
}

// readPage asks for the next chunks of each feed. A lane's entries are consecutive, so a feed can have more only if the last
// of its chunks had a log. That rule needs no state, so it also works on blocks that a node has pruned. A span's first page
// includes the events that have no chunk.
func (ix *Indexer) readPage(ctx context.Context, blocks ethereum.FilterQuery, from uint64, head ethrpc.Header, feeds []feed, first bool) (p page, err error) {
	if len(feeds) > queriesPerPage {
		feeds, p.unread = feeds[:queriesPerPage], slices.Clone(feeds[queriesPerPage:])
	}
	var queries []ethereum.FilterQuery
	share := queriesPerPage / len(feeds)
	for _, f := range feeds {
		events := bridge.QueueTopics
		if f.Inbox {
			events = bridge.DeliveryTopics
		}
		for chunk := f.Chunk; chunk < f.Chunk+uint64(share)*ix.chunks; chunk += ix.chunks {
			chunks := make([]uint64, ix.chunks)
			for i := range chunks {
				chunks[i] = chunk + uint64(i)
			}
			queries = append(queries, ix.bridge.ChunkFilter(events, f.Lane, chunks...))
		}
	}
	if first {
		queries = append(queries, ethereum.FilterQuery{Addresses: ix.bridge.Sources(), Topics: [][]common.Hash{unchunkedTopics}})
		if ix.isTakeover() {
			queries = append(queries, ethereum.FilterQuery{Addresses: []common.Address{ix.bridge.Version1}, Topics: [][]common.Hash{{version1.HandedOverTopic}}})
		}
	}
	parts, nodes := ix.split(blocks), ix.nodes
	if nodes.IsOneURL() && from+2*leastUnsettled < head.Number { // A span nearer to the head has every header, which shows a log's branch.
		nodes = nodes.Linked(head)
	}
	flooded := make([]feed, len(parts))
	answers, err := ethrpc.Each(ctx, ix.bridge.RPC, len(queries)*len(parts), func(ctx context.Context, i int) ([]types.Log, error) {
		query := parts[i%len(parts)]
		query.Addresses, query.Topics = queries[i/len(parts)].Addresses, queries[i/len(parts)].Topics
		logs, err := nodes.Logs(ctx, query)
		if err == nil || !slices.Equal(query.Topics[0], unchunkedTopics) || query.BlockHash == nil && query.FromBlock.Cmp(query.ToBlock) != 0 {
			return logs, err
		}
		block := from
		if query.BlockHash == nil {
			block = query.FromBlock.Uint64()
		}
		if ix.side == protocol.Ashgrove {
			logs, err = ix.readAmidDebts(ctx, query, block, head)
		}
		if err != nil && ix.chunks == minChunks { // It has failed several times in a row.
			flooded[i%len(parts)], logs, err = feed{Block: block, since: block}, nil, nil
		}
		return logs, err
	})
	var tables []types.Log
	if err == nil {
		tables, err = ix.readTables(ctx, answers)
	}
	if err != nil {
		ix.shrink(blocks, err)
		return page{}, err
	}
	var replies [][]types.Log
	for ofOneQuery := range slices.Chunk(answers, len(parts)) {
		replies = append(replies, slices.Concat(ofOneQuery...))
	}

	for i, f := range feeds {
		f.Chunk += uint64(share) * ix.chunks
		reply, last := replies[(i+1)*share-1], queries[(i+1)*share-1].Topics[2][ix.chunks-1]
		if at := slices.IndexFunc(reply, func(log types.Log) bool { return len(log.Topics) > 2 && log.Topics[2] == last }); at >= 0 {
			f.since = reply[at].BlockNumber
			p.unread = append(p.unread, f)
		}
	}
	p.unread = append(p.unread, slices.DeleteFunc(flooded, func(f feed) bool { return f.Block == 0 })...)
	ix.grow()
	p.logs = slices.Concat(append(replies, tables)...)
	slices.SortStableFunc(p.logs, func(a, b types.Log) int {
		return cmp.Or(cmp.Compare(a.BlockNumber, b.BlockNumber), cmp.Compare(a.Index, b.Index))
	})
	return p, p.followRepairs()
}

// readTables reads the tables of recipients that some replies' deliveries name. A table may come more than once.
func (ix *Indexer) readTables(ctx context.Context, replies [][]types.Log) ([]types.Log, error) {
	tables, err := ethrpc.Each(ctx, ix.bridge.RPC, len(replies), func(ctx context.Context, i int) ([]types.Log, error) {
		return ix.bridge.Recipients(ctx, replies[i])
	})
	return slices.Concat(tables...), err
}

// readAmidDebts reads the events without a chunk of one block, in which more debts may have been paid than a reply holds.
func (ix *Indexer) readAmidDebts(ctx context.Context, query ethereum.FilterQuery, block uint64, head ethrpc.Header) (logs []types.Log, err error) {
	query.Topics = [][]common.Hash{slices.DeleteFunc(slices.Clone(query.Topics[0]), func(topic common.Hash) bool { return topic == bridge.DebtPaidTopic })}
	if logs, err = ix.bridge.RPC.Logs(ctx, query); err != nil {
		return nil, err
	}
	payments, err := ix.bridge.PaymentsIn(ctx, head.Hash, block)
	return append(logs, payments...), err
}

// split cuts a short range into queries of at most ix.width blocks. A longer range is left whole, because it can still shrink.
func (ix *Indexer) split(blocks ethereum.FilterQuery) (parts []ethereum.FilterQuery) {
	if blocks.BlockHash != nil || blocks.ToBlock.Uint64()-blocks.FromBlock.Uint64() >= minBlocks {
		return []ethereum.FilterQuery{blocks}
	}
	for from, to := blocks.FromBlock.Uint64(), blocks.ToBlock.Uint64(); from <= to; from += ix.width {
		parts = append(parts, ethereum.FilterQuery{FromBlock: new(big.Int).SetUint64(from), ToBlock: new(big.Int).SetUint64(min(from+ix.width-1, to))})
	}
	return parts
}

func (ix *Indexer) grow() {
	if ix.chunks = min(2*ix.chunks, maxChunks); ix.calm > 0 {
		ix.calm--
	} else if ix.width < minBlocks { // A span over minBlocks is asked for whole, which that provider would refuse.
		ix.width++
	} else {
		ix.blocks = min(ix.blocks+ix.blocks/8, maxBlocks)
	}
}

func (ix *Indexer) shrink(failed ethereum.FilterQuery, cause error) {
	// A passing failure says little of a provider's limits, and narrow queries are more of them to fail.
	if ix.calm = calmPages; ethrpc.IsTransient(cause) {
		ix.calm = 0
	}
	if failed.BlockHash == nil {
		blocks := failed.ToBlock.Uint64() - failed.FromBlock.Uint64() + 1
		if blocks > minBlocks {
			ix.blocks = max(blocks/2, minBlocks)
			return
		}
		ix.width = max(min(ix.width, blocks)/2, 1)
	}
	ix.chunks = max(ix.chunks/2, minChunks)
}

// followRepairs adds a feed for each cursor that a repair has moved, since later deliveries continue from there.
func (p *page) followRepairs() error {
	for i, log := range p.logs {
		if !hasTopic(log, bridge.RepairedTopic) {
			continue
		}
		plan, err := bridge.ParseRepair(&p.logs[i])
		if err != nil {
			return fmt.Errorf("%w: %w", ErrBadLogs, err)
		}
		for lane, cursor := range plan.Cursors {
			p.unread = append(p.unread, feed{Inbox: true, Lane: lane, Chunk: protocol.ChunkOf(cursor.Count + 1), since: log.BlockNumber})
		}
	}
	return nil
}

// stagedLog is a log in the table staged.
type stagedLog struct {
	Log           *types.Log // RLP keeps only its address, topics and data.
	Block, Time   uint64
	BlockHash, Tx common.Hash
}

var (
	// The feeds before and after a repair may return the same log.
	insertStaged  = prepareInsertion("@staged", "pos, body", "ON CONFLICT (pos) DO NOTHING")
	selectStaged  = prepare("SELECT pos, body FROM @staged WHERE pos >= $1 AND pos < $2 ORDER BY pos LIMIT $3")
	deleteStaged  = prepare("DELETE FROM @staged WHERE pos >= $1 AND pos < $2")
	deleteSetting = prepare("DELETE FROM @settings WHERE name = $1")
)

// staging is the saved progress. One in any other form has logs under other keys, so it has no Span and is read again.
type staging struct{ Span *span }

func stagedSetting(side protocol.Side) string { return "staged " + side.String() }

func (s *Store) stagedSpan(ctx context.Context, side protocol.Side) (*span, error) {
	text, err := s.Setting(ctx, stagedSetting(side))
	var progress staging
	if text != "" {
		err = json.Unmarshal([]byte(text), &progress)
	}
	return progress.Span, err
}

// stage saves a page of a span together with the span's progress. The first page replaces any span that was abandoned.
func (t *session) stage(side protocol.Side, s *span, logs []types.Log, first bool) error {
	if first {
		if err := t.clearStaged(side); err != nil {
			return err
		}
	}
	progress, err := json.Marshal(staging{s})
	if err != nil {
		return err
	}
	return errors.Join(t.exec(upsertSetting, stagedSetting(side), string(progress)), insertAll(t, insertStaged, logs, func(log *types.Log) []any {
		body, _ := rlp.EncodeToBytes(stagedLog{log, log.BlockNumber, log.BlockTimestamp, log.BlockHash, log.TxHash}) // These types always encode.
		return []any{int64(PosOf(side, 0)) + int64(log.BlockNumber-s.From)<<ethrpc.IndexBits + int64(log.Index), body}
	}))
}

func (t *session) clearStaged(side protocol.Side) error {
	return errors.Join(t.exec(deleteStaged, PosOf(side, 0), endOf(side)), t.exec(deleteSetting, stagedSetting(side)))
}

// replayStaged passes the staged logs to add in the ledger's order, a few whole transactions at a time.
func (t *session) replayStaged(side protocol.Side, add func([]types.Log) error) error {
	var held []types.Log
	for next := PosOf(side, 0); ; next++ {
		logs, err := selectAll(t, selectStaged, func(rows *sql.Rows) (types.Log, error) {
			var body []byte
			row := stagedLog{Log: new(types.Log)}
			err := rows.Scan(&next, &body)
			if err == nil {
				err = rlp.DecodeBytes(body, &row)
			}
			row.Log.BlockNumber, row.Log.BlockTimestamp, row.Log.BlockHash, row.Log.TxHash = row.Block, row.Time, row.BlockHash, row.Tx
			return *row.Log, err
		}, next, endOf(side), replayLogs)
		if err != nil {
			return err
		}
		if held = append(held, logs...); len(logs) < replayLogs {
			return add(held)
		}
		if last := held[len(held)-1].TxHash; held[0].TxHash != last {
			whole := slices.IndexFunc(held, func(log types.Log) bool { return log.TxHash == last })
			if err := add(held[:whole]); err != nil {
				return err
			}
			held = slices.Clone(held[whole:])
		}
	}
}
