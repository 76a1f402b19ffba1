package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	lru "github.com/hashicorp/golang-lru/v2"

	"trestle.example/trestle/internal/chain/books"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Statement is an account's period.
type Statement struct {
	transfer.Statement
	AsOf AsOf `json:"as_of"`
}

func (s *server) statement(ctx context.Context, request *statementRequest) (Statement, error) {
	period, err := parsePeriod(request.From, request.To)
	if err != nil {
		return Statement{}, err
	}
	statement, edges, err := s.sumUp(ctx, common.HexToAddress(request.Address), period)
	if err != nil {
		return Statement{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*s.nodeWait)
	defer cancel()
	var balances [2][2]transfer.Balance
	var requests sync.WaitGroup
	for _, side := range protocol.Sides {
		for i, at := range edges[side] {
			requests.Go(func() { balances[side][i] = s.balance(ctx, side, statement, at) })
		}
	}
	requests.Wait()
	for _, side := range protocol.Sides {
		statement.Book(side).SetBalances(balances[side][0], balances[side][1])
	}
	return Statement{*statement, AsOf{AsOf: statement.AsOf}}, nil
}

// edge is an end of a period, with the nearest blocks on each side of it that the index knows.
type edge struct {
	time      uint64
	low, high transfer.Block
}

// sumUp returns all of a statement that the index has, and each ledger's two edges.
func (s *server) sumUp(ctx context.Context, account common.Address, period transfer.Period) (statement *transfer.Statement, edges [2][2]edge, _ error) {
	release, err := s.admitReport(ctx)
	if err != nil {
		return nil, edges, err
	}
	defer release()
	if s.lookUpReads.take(ctx) != nil {
		return nil, edges, behindError(errBusy)
	}
	defer func() { <-s.lookUpReads }()
	var tips index.Tips
	err = s.read(ctx, func(snapshot *index.Snapshot) (err error) {
		for _, side := range protocol.Sides {
			for i, at := range []time.Time{period.From, period.To} {
				e := &edges[side][i]
				e.time = uint64(at.Unix())
				if e.low, e.high, err = snapshot.Around(side, e.time); err != nil {
					return err
				}
			}
		}
		tips = snapshot.Tips
		statement, err = snapshot.Statement(account, period)
		return err
	})
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = tryAgain(huma.Error503ServiceUnavailable("This replica could not make the statement in time. Ask again, or for a shorter period."))
	}
	if err != nil {
		return nil, edges, err
	}
	if behind := s.behindAt(tips); behind != nil {
		return nil, edges, behindError(behind)
	}
	statement.AsOf = tips.AsOf()
	return statement, edges, nil
}

var errNodeRate = errors.New(transfer.NodeRateSpent)

const keptAncestors = 1 << 10

// ancestor names a block below an indexed one, so no reorg changes which block it is.
type ancestor struct {
	of     common.Hash
	number uint64
}

// meteredHeaders reads the blocks below an indexed one, and counts each request toward node_rate. It keeps what it has read,
// so that a search which needs more than one burst goes on when the statement is asked for again.
type meteredHeaders struct {
	books.Headers
	below    common.Hash
	kept     *lru.Cache[ancestor, ethrpc.Header]
	limiter  *limiter
	linkCost int
}

func (m meteredHeaders) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if header, isKept := m.kept.Get(ancestor{m.below, number}); isKept {
		return header, nil
	}
	if !m.limiter.admitToNodes(ctx, 2+m.linkCost, 0) { // The second request ties it to the indexed block.
		return ethrpc.Header{}, errNodeRate
	}
	header, err := m.Headers.HeaderByNumber(ctx, number)
	if err == nil && header.Number == number {
		m.kept.Add(ancestor{m.below, number}, header)
	}
	return header, err
}

// balance asks the nodes, because tokens also move outside the bridge. Without their word a statement says less, and is still true.
func (s *server) balance(ctx context.Context, side protocol.Side, statement *transfer.Statement, at edge) transfer.Balance {
	nodes, tip := s.ledgers[side].nodes, statement.AsOf.Block(side)
	headers := meteredHeaders{nodes.Linked(ethrpc.Header{Number: tip.Number, Hash: tip.Hash}), at.high.Hash, s.ancestors, s.limiter, s.linkCost(side)}
	block, err := books.BlockBefore(ctx, headers, at.time, at.low, at.high)
	switch {
	case errors.Is(err, errNodeRate) || (err == nil && !s.limiter.admitToNodes(ctx, 1, 0)):
		return transfer.Balance{Missing: errNodeRate.Error()}
	case err != nil:
		return transfer.Balance{Missing: "This replica's nodes of " + s.contracts.Name(side) + " did not say which block that is."}
	}
	return books.BalanceAt(ctx, nodes, s.contracts.End(side).Token, statement.Account, block)
}

// tally uses at most half a core, however much is left to do.
func (s *server) tally(ctx context.Context) {
	for {
		began := time.Now()
		more, err := s.store.Tally(ctx)
		if err != nil && ctx.Err() == nil {
			s.log.Warn("cannot tally the transfers that have ended; will retry", "error", err)
		}
		if !more || !service.Sleep(ctx, time.Since(began)) {
			return
		}
	}
}
