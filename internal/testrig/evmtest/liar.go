package evmtest

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// Liar is a node that changes another's replies at random, fails, or hangs until the request is cancelled.
type Liar struct {
	ethrpc.Client
	mu     sync.Mutex
	random *rand.Rand
	honest int // how many replies in a hundred it leaves alone
}

// NewLiar returns a Liar whose habits depend on a seed.
func NewLiar(node ethrpc.Client, seed uint64) *Liar {
	random := rand.New(rand.NewPCG(seed, 0))
	return &Liar{Client: node, random: random, honest: random.IntN(95)}
}

func (l *Liar) draw(n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.random.IntN(n)
}

func lie[T any](ctx context.Context, l *Liar, alter func(T) T) func(T, error) (T, error) {
	return func(answer T, err error) (none T, _ error) {
		if l.draw(100) < l.honest {
			return answer, err
		}
		switch kind := l.draw(12); {
		case kind == 0:
			return none, errors.New("execution reverted")
		case kind == 1:
			return none, ethrpc.ErrNotFound
		case kind == 2:
			return none, errors.New("the node is down")
		case kind == 3 && ctx.Done() != nil:
			<-ctx.Done()
			return none, ctx.Err()
		case err != nil:
			return none, err
		}
		return alter(answer), nil
	}
}

func (l *Liar) header(h ethrpc.Header) ethrpc.Header {
	switch l.draw(5) {
	case 0:
		h.Number += uint64(1 + l.draw(3))
	case 1:
		h.Number = uint64(l.draw(int(h.Number) + 1))
	case 2:
		h.Time += uint64(l.draw(7200)) - 3600
	case 3:
		h.Number, h.Parent, h.Hash = h.Number+1, h.Hash, common.Hash{0xba, 0xd}
	default:
		h.Hash[0]++
	}
	return h
}

// words changes the last bytes of one word, which keeps most numbers in range.
func (l *Liar) words(data []byte) []byte {
	if data = slices.Clone(data); len(data) >= common.HashLength {
		data[(1+l.draw(len(data)/common.HashLength))*common.HashLength-1-l.draw(2)] ^= 1
	}
	return data
}

// Head implements ethrpc.Client. It does not hang, since a connection has its own limit for that.
func (l *Liar) Head(ctx context.Context) (ethrpc.Header, error) {
	return lie(context.WithoutCancel(ctx), l, l.header)(l.Client.Head(ctx))
}

// HeaderByNumber implements ethrpc.Client.
func (l *Liar) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return lie(ctx, l, l.header)(l.Client.HeaderByNumber(ctx, number))
}

// HeaderByTag implements ethrpc.Client.
func (l *Liar) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	return lie(ctx, l, l.header)(l.Client.HeaderByTag(ctx, tag))
}

// Call implements ethrpc.Client.
func (l *Liar) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return lie(ctx, l, l.words)(l.Client.Call(ctx, call, at))
}

// Balance implements ethrpc.Client.
func (l *Liar) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return lie(ctx, l, func(*big.Int) *big.Int { return big.NewInt(int64(l.draw(2))) })(l.Client.Balance(ctx, account, at))
}

// Nonce implements ethrpc.Client.
func (l *Liar) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return lie(ctx, l, func(nonce uint64) uint64 { return nonce + 1 })(l.Client.Nonce(ctx, account, at))
}

// EstimateGas implements ethrpc.Client.
func (l *Liar) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	return lie(ctx, l, func(uint64) uint64 { return uint64(l.draw(2)) << 40 })(l.Client.EstimateGas(ctx, call, at))
}

// Logs implements ethrpc.Client.
func (l *Liar) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return lie(ctx, l, func(logs []types.Log) []types.Log {
		if logs = slices.Clone(logs); len(logs) == 0 {
			return logs
		}
		switch i := l.draw(len(logs)); l.draw(4) {
		case 0:
			logs = slices.Delete(logs, i, i+1)
		case 1:
			logs[i].TxHash[0]++
		case 2:
			logs[i].BlockNumber--
		default:
			logs[i].Data = l.words(logs[i].Data)
		}
		return logs
	})(l.Client.Logs(ctx, query))
}
