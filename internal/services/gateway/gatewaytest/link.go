package gatewaytest

import (
	"context"
	"errors"
	"math/big"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/sending"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// Link is one machine's way to both ledgers.
type Link struct {
	ledgers              *Ledgers
	cutUntil, stallUntil atomic.Int64 // Unix nanoseconds
	roundTrip            atomic.Int64
	slowBlock            atomic.Uint64
	onLogs               atomic.Pointer[func(context.Context, ethereum.FilterQuery) error]
	swallows             atomic.Bool
	refuses              atomic.Bool
	silent, lagging      atomic.Pointer[ledger]
	keptFrom             map[*ledger]uint64 // under the lock of the ledgers
}

// Connect returns a new client, which the caller must close, and its link.
func (l *Ledgers) Connect() (*sending.Client, *Link) {
	link, config := &Link{ledgers: l}, client.Config{Deployment: l.Deployment}
	config.Brindle.MaxHeadAge.Duration = l.MaxHeadAge
	return must.Get(sending.OpenThrough(config, func(side protocol.Side) *ethrpc.Quorum {
		return ethrpc.NewQuorum(link.node(side))
	})), link
}

func (k *Link) node(side protocol.Side) node {
	return node{k.ledgers.ledgers[side].Node, k, &k.ledgers.ledgers[side]}
}

// Cut makes every request fail for a while.
func (k *Link) Cut(duration time.Duration) { k.cutUntil.Store(time.Now().Add(duration).UnixNano()) }

// Stall holds up every request for a while. A transaction arrives afterwards even if its sender has given up, as a frozen process's does.
func (k *Link) Stall(duration time.Duration) { k.stallUntil.Store(time.Now().Add(duration).UnixNano()) }

// HangOnLogs leaves every request for the logs of one of Brindle's blocks unanswered. Zero ends that for new requests.
func (k *Link) HangOnLogs(block uint64) { k.slowBlock.Store(block) }

// OnLogs has a function see each request for logs first, and delay or refuse it.
func (k *Link) OnLogs(see func(context.Context, ethereum.FilterQuery) error) { k.onLogs.Store(&see) }

// PruneLogs has the nodes refuse every request for the logs of a block that exists now.
func (k *Link) PruneLogs() {
	k.ledgers.mu.Lock()
	defer k.ledgers.mu.Unlock()
	k.keptFrom = map[*ledger]uint64{}
	for side := range k.ledgers.ledgers {
		l := &k.ledgers.ledgers[side]
		k.keptFrom[l] = l.Tip().Number + 1
	}
}

// RefuseTransactions has the nodes answer all other requests.
func (k *Link) RefuseTransactions(refuses bool) { k.refuses.Store(refuses) }

// SwallowTransactions has the nodes take transactions, and lose them.
func (k *Link) SwallowTransactions(swallows bool) { k.swallows.Store(swallows) }

// Silence makes every request to one ledger time out.
func (k *Link) Silence(side protocol.Side) { k.silent.Store(&k.ledgers.ledgers[side]) }

// Delay makes every request take a round trip.
func (k *Link) Delay(roundTrip time.Duration) { k.roundTrip.Store(int64(roundTrip)) }

// Lag has the nodes of one ledger give the head of 30 s ago, and know of no transaction in a later block.
func (k *Link) Lag(side protocol.Side) { k.lagging.Store(&k.ledgers.ledgers[side]) }

func (n node) newest() *evmtest.Block {
	block := n.ledger.Tip()
	for n.link.lagging.Load() == n.ledger && int64(block.Time) > time.Now().Unix()-30 {
		block = n.ledger.At(block.Number - 1)
	}
	return block
}

func (k *Link) stall() time.Duration { return time.Until(time.Unix(0, k.stallUntil.Load())) }

type node struct {
	ethrpc.Client
	link   *Link
	ledger *ledger
}

func serve[T any](ctx context.Context, n node, answer func() (T, error)) (none T, _ error) {
	if n.link.silent.Load() == n.ledger {
		service.Sleep(ctx, 8*time.Second)
		return none, context.DeadlineExceeded
	}
	if wait := max(n.link.stall(), time.Duration(n.link.roundTrip.Load())); wait > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	if ctx.Err() != nil {
		return none, ctx.Err()
	} else if time.Now().UnixNano() < n.link.cutUntil.Load() {
		return none, errors.New("connection refused")
	}
	n.link.ledgers.mu.Lock()
	defer n.link.ledgers.mu.Unlock()
	n.ledger.requests++
	return answer()
}

func (n node) Send(ctx context.Context, tx *types.Transaction) error {
	if n.link.refuses.Load() {
		return refusal("transactions are not allowed")
	} else if n.link.swallows.Load() {
		return nil
	}
	arrive := func(ctx context.Context) error {
		_, err := serve(ctx, n, func() (bool, error) { return true, n.ledger.admit(tx) })
		return err
	}
	if wait := n.link.stall(); wait > 0 {
		time.AfterFunc(wait, func() { _ = arrive(context.WithoutCancel(ctx)) })
	}
	return arrive(ctx)
}

func (l *ledger) admit(tx *types.Transaction) error {
	from := must.Get(types.Sender(types.LatestSigner(l.Rules), tx))
	switch rival := l.pool[from][tx.Nonce()]; {
	case l.maxGas != 0 && tx.Gas() > l.maxGas:
		return refusal("exceeds block gas limit")
	case tx.Nonce() < l.Tip().State.GetNonce(from):
		return refusal("nonce too low")
	case rival != nil && rival.Hash() != tx.Hash() && (tx.GasTipCapCmp(rival) <= 0 || tx.GasFeeCapCmp(rival) <= 0):
		return refusal("replacement transaction underpriced")
	case l.pool[from] == nil:
		l.pool[from] = map[uint64]*types.Transaction{}
	}
	l.pool[from][tx.Nonce()] = tx
	return nil
}

// refusal is a JSON-RPC error.
type refusal string

func (r refusal) Error() string { return string(r) }
func (refusal) ErrorCode() int  { return -32000 }

func (n node) PendingNonce(ctx context.Context, account common.Address) (uint64, error) {
	return serve(ctx, n, func() (uint64, error) {
		nonce := n.newest().State.GetNonce(account)
		for n.ledger.pool[account][nonce] != nil {
			nonce++
		}
		return nonce, nil
	})
}

func (n node) Transaction(ctx context.Context, hash common.Hash) (*types.Transaction, error) {
	return serve(ctx, n, func() (*types.Transaction, error) {
		if tx := n.ledger.mined[hash]; tx != nil {
			return tx, nil
		}
		return nil, ethrpc.ErrNotFound
	})
}

func (n node) SuggestTip(ctx context.Context) (*big.Int, error) {
	return serve(ctx, n, func() (*big.Int, error) { return big.NewInt(1), nil })
}

func (l *ledger) limited(header ethrpc.Header, err error) (ethrpc.Header, error) {
	if l.maxGas != 0 {
		header.MaxGas = l.maxGas
	}
	return header, err
}

func (n node) Head(ctx context.Context) (ethrpc.Header, error) {
	return serve(ctx, n, func() (ethrpc.Header, error) {
		if n.ledger.requests--; n.link.lagging.Load() == n.ledger {
			return n.ledger.limited(n.newest().Header, nil)
		}
		return n.ledger.limited(n.ledger.Head(ctx))
	})
}

func (n node) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return serve(ctx, n, func() (ethrpc.Header, error) { return n.ledger.limited(n.ledger.HeaderByHash(ctx, hash)) })
}

func (n node) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return serve(ctx, n, func() (ethrpc.Header, error) { return n.ledger.limited(n.ledger.HeaderByNumber(ctx, number)) })
}

func (n node) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return serve(ctx, n, func() ([]byte, error) { return n.ledger.Call(ctx, call, at) })
}

func (n node) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return serve(ctx, n, func() (uint64, error) { return n.ledger.EstimateGas(ctx, call, at) })
}

func (n node) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return serve(ctx, n, func() (uint64, error) { return n.ledger.Nonce(ctx, account, at) })
}

func (n node) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return serve(ctx, n, func() (*big.Int, error) { return n.ledger.Balance(ctx, account, at) })
}

func (n node) Code(ctx context.Context, account common.Address, at common.Hash) ([]byte, error) {
	return serve(ctx, n, func() ([]byte, error) { return n.ledger.Code(ctx, account, at) })
}

func (n node) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if see := n.link.onLogs.Load(); see != nil {
		if err := (*see)(ctx, query); err != nil {
			return nil, err
		}
	}
	if slow := n.link.slowBlock.Load(); slow != 0 && n.ledger == &n.link.ledgers.ledgers[protocol.Brindle] &&
		query.BlockHash == nil && query.FromBlock.Uint64() == slow && query.ToBlock.Uint64() == slow {
		<-ctx.Done()
	}
	return serve(ctx, n, func() ([]types.Log, error) {
		if query.FromBlock != nil && query.FromBlock.Uint64() < n.link.keptFrom[n.ledger] {
			return nil, refusal("pruned history unavailable")
		}
		return n.ledger.Logs(ctx, query)
	})
}

func (n node) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	return serve(ctx, n, func() (ethrpc.Receipt, error) { return n.ledger.Receipt(ctx, tx) })
}
