package bridgetest

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// InTurn is Parallel for a node in memory, which must stay deterministic.
func InTurn(ctx context.Context, tasks ...ethrpc.Task) (err error) {
	for _, task := range tasks {
		err = cmp.Or(err, task(ctx))
	}
	return err
}

// Meter adds up what one service's requests cost, over all of its nodes. It is not safe for concurrent use.
type Meter struct {
	Requests     int
	LogBytes     int           // of all replies to log queries
	LargestReply int           // in bytes, including one that a limit refused
	Elapsed      time.Duration // the time that the service has waited for replies
}

// Provider puts a node in memory at a distance, behind the limits of a hosted provider. A limit of zero is no limit.
type Provider struct {
	ethrpc.Client
	*Meter
	RoundTrip time.Duration
	MaxRange  uint64 // blocks in a log query
	MaxLogs   int
	MaxReply  int // bytes
	// Watched makes Head free, as it is for a service that subscribes to new heads.
	Watched bool
}

// Hosted returns a node with a typical provider's limits: 2,000 blocks, 10,000 logs and 10 MiB.
func Hosted(node ethrpc.Client, roundTrip time.Duration, meter *Meter) *Provider {
	return &Provider{Client: node, Meter: meter, RoundTrip: roundTrip, MaxRange: 2_000, MaxLogs: 10_000, MaxReply: 10 << 20}
}

func (p *Provider) count() {
	p.Requests++
	p.Elapsed += p.RoundTrip
}

// Parallel implements ethrpc.Client. Each group of tasks that would run together costs as long as its slowest.
func (p *Provider) Parallel(ctx context.Context, tasks ...ethrpc.Task) (err error) {
	for group := range slices.Chunk(tasks, ethrpc.MaxParallel) {
		start, end := p.Elapsed, p.Elapsed
		for _, task := range group {
			p.Elapsed = start
			err = cmp.Or(err, task(ctx))
			end = max(end, p.Elapsed)
		}
		p.Elapsed = end
	}
	return err
}

// Logs implements ethrpc.Client.
func (p *Provider) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	p.count()
	if p.MaxRange != 0 && query.BlockHash == nil && query.ToBlock.Uint64()-query.FromBlock.Uint64() >= p.MaxRange {
		return nil, Refusal("the block range is too wide")
	}
	logs, err := p.Client.Logs(ctx, query)
	size := 0
	for _, log := range logs {
		size += 400 + 69*len(log.Topics) + 2*len(log.Data) // as JSON
	}
	p.LargestReply = max(p.LargestReply, size)
	if (p.MaxLogs != 0 && len(logs) > p.MaxLogs) || (p.MaxReply != 0 && size > p.MaxReply) {
		return nil, Refusal("the response is too large")
	}
	p.LogBytes += size
	return logs, err
}

// Head implements ethrpc.Client.
func (p *Provider) Head(ctx context.Context) (ethrpc.Header, error) {
	if !p.Watched {
		p.count()
	}
	return p.Client.Head(ctx)
}

// HeaderByHash implements ethrpc.Client.
func (p *Provider) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	p.count()
	return p.Client.HeaderByHash(ctx, hash)
}

// HeaderByNumber implements ethrpc.Client.
func (p *Provider) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	p.count()
	return p.Client.HeaderByNumber(ctx, number)
}

// HeaderByTag implements ethrpc.Client.
func (p *Provider) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	p.count()
	return p.Client.HeaderByTag(ctx, tag)
}

// Call implements ethrpc.Client.
func (p *Provider) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	p.count()
	return p.Client.Call(ctx, call, at)
}

// EstimateGas implements ethrpc.Client.
func (p *Provider) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	p.count()
	return p.Client.EstimateGas(ctx, call, at)
}

// Nonce implements ethrpc.Client.
func (p *Provider) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	p.count()
	return p.Client.Nonce(ctx, account, at)
}

// Balance implements ethrpc.Client.
func (p *Provider) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	p.count()
	return p.Client.Balance(ctx, account, at)
}

// SuggestTip implements ethrpc.Client.
func (p *Provider) SuggestTip(ctx context.Context) (*big.Int, error) {
	p.count()
	return p.Client.SuggestTip(ctx)
}

// Tips implements ethrpc.Client.
func (p *Provider) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	p.count()
	return p.Client.Tips(ctx, block)
}

// Send implements ethrpc.Client.
func (p *Provider) Send(ctx context.Context, tx *types.Transaction) error {
	p.count()
	return p.Client.Send(ctx, tx)
}

// Receipt implements ethrpc.Client.
func (p *Provider) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	p.count()
	return p.Client.Receipt(ctx, tx)
}
