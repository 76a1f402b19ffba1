package monitor

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
)

const (
	// Once more than half of the nodes have replied, and differ, the rest have so long. Otherwise one that hangs would hold up a step.
	stragglerWait, stragglerLogsWait = time.Second, 4 * time.Second
	// laggardSeconds is how much older than the majority's head a block may be, to be taken as the head for a slower node's sake.
	laggardSeconds = 3
)

var errNoMajority = errors.New("no more than half of the nodes gave the same answer")

// Panel returns a client of several nodes of one ledger, whose every answer is that of more than half of them. So an honest node
// has given it, and a minority can neither cause a pause nor prevent one, whether it lies, refuses or hangs.
func Panel(nodes ...ethrpc.Client) ethrpc.Client {
	if len(nodes) == 1 {
		return nodes[0]
	}
	p := make(panel, len(nodes))
	for i, node := range nodes {
		p[i].Client = node
	}
	return p
}

type panel []member

type member struct {
	ethrpc.Client
	silent atomic.Bool // it was waited for in vain, and has not been heard since
}

type reply[T any] struct {
	answer T
	err    error
}

// poll asks every node, until more than half have given replies with the same key. It returns one of those, or nil, and each
// node's reply. An empty key is no vote. It does not wait for silent nodes once more than half have given replies that will do.
func poll[T any](
	ctx context.Context, p panel, wait time.Duration, key func(T, error) string, willDo func(error) bool,
	ask func(ctx context.Context, node int) (T, error),
) (agreed *reply[T], all []reply[T]) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mu sync.Mutex
	var timer *time.Timer
	votes, replied, usable, awaited := map[string]int{}, 0, 0, make([]bool, len(p))
	for node := range p {
		awaited[node] = !p[node].silent.Load()
	}
	all, _ = ethrpc.Each(ctx, p, len(p), func(ctx context.Context, node int) (got reply[T], _ error) {
		got.answer, got.err = ask(ctx, node)
		vote := key(got.answer, got.err)
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() == nil || errors.Is(context.Cause(ctx), errNoMajority) {
			p[node].silent.Store(ctx.Err() != nil)
		}
		if replied, awaited[node] = replied+1, false; willDo != nil && willDo(got.err) {
			usable++
		}
		if votes[vote]++; agreed == nil && vote != "" && 2*votes[vote] > len(p) {
			agreed = &got
			cancel(nil)
		} else if 2*usable > len(p) && !slices.Contains(awaited, true) {
			cancel(nil)
		} else if timer == nil && 2*replied > len(p) {
			timer = time.AfterFunc(wait, func() { cancel(errNoMajority) })
		}
		return got, nil
	})
	if timer != nil {
		timer.Stop()
	}
	return agreed, all
}

// ballot is the key of a reply. Of the errors, only those that a monitor acts on are votes.
func ballot[T any](answer T, err error) string {
	switch {
	case errors.Is(err, ethrpc.ErrNotFound):
		return "not found"
	case ethrpc.IsRevert(err):
		return "reverted"
	case err != nil:
		return ""
	}
	text, err := json.Marshal(answer)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// outvoted returns the error for replies without a majority. It never passes for a revert or a missing block.
func outvoted[T any](all []reply[T]) error {
	errs := []error{errNoMajority}
	for _, got := range all {
		if got.err != nil && ballot(got.answer, got.err) == "" && !errors.Is(got.err, context.Canceled) {
			errs = append(errs, got.err)
		}
	}
	return errors.Join(errs...)
}

func vote[T any](ctx context.Context, p panel, wait time.Duration, ask func(context.Context, ethrpc.Client) (T, error)) (none T, _ error) {
	agreed, all := poll(ctx, p, wait, ballot, nil, func(ctx context.Context, node int) (T, error) { return ask(ctx, p[node].Client) })
	if agreed == nil {
		return none, outvoted(all)
	}
	return agreed.answer, agreed.err
}

// shared returns the block of that number, if more than half of the nodes have it at or below the block that they named.
func (p panel) shared(ctx context.Context, named []reply[ethrpc.Header], number uint64) (_ ethrpc.Header, found bool) {
	agreed, _ := poll(ctx, p, stragglerWait, ballot, nil, func(ctx context.Context, node int) (ethrpc.Header, error) {
		switch got := named[node]; {
		case got.err != nil || got.answer.Number < number:
			return ethrpc.Header{}, ethrpc.ErrNotFound
		case got.answer.Number == number:
			return got.answer, nil
		}
		return p[node].HeaderByNumber(ctx, number)
	})
	if agreed == nil || agreed.err != nil {
		return ethrpc.Header{}, false
	}
	return agreed.answer, true
}

// newestShared returns the newest of the named blocks that is shared, and the lower ones that were named, lowest first.
func (p panel) newestShared(ctx context.Context, named []reply[ethrpc.Header]) (_ ethrpc.Header, lower []ethrpc.Header, _ error) {
	for _, got := range named {
		if got.err == nil {
			lower = append(lower, got.answer)
		}
	}
	slices.SortFunc(lower, func(a, b ethrpc.Header) int { return cmp.Compare(a.Number, b.Number) })
	lower = slices.CompactFunc(lower[:max(len(lower)-len(p)/2, 0)], func(a, b ethrpc.Header) bool { return a.Number == b.Number })
	for i, candidate := range slices.Backward(lower) {
		if header, found := p.shared(ctx, named, candidate.Number); found {
			return header, lower[:i], nil
		}
	}
	return ethrpc.Header{}, nil, outvoted(named)
}

// Head implements ethrpc.Client.
// SECURITY: a liar could vouch for each new head that only one honest node has yet, and then refuse to be read there. So the head is
// that of the slowest node, unless that node is well behind.
func (p panel) Head(ctx context.Context) (ethrpc.Header, error) {
	noVote := func(ethrpc.Header, error) string { return "" }
	_, named := poll(ctx, p, stragglerWait, noVote, nil, func(ctx context.Context, node int) (ethrpc.Header, error) { return p[node].Head(ctx) })
	head, lower, err := p.newestShared(ctx, named)
	for _, slower := range lower {
		if slower.Time+laggardSeconds < head.Time {
			continue
		}
		if header, found := p.shared(ctx, named, slower.Number); found && header.Time+laggardSeconds >= head.Time {
			return header, nil
		}
	}
	return head, err
}

// HeaderByTag implements ethrpc.Client.
func (p panel) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	agreed, named := poll(ctx, p, stragglerWait, ballot, nil, func(ctx context.Context, node int) (ethrpc.Header, error) {
		return p[node].HeaderByTag(ctx, tag)
	})
	if agreed != nil {
		return agreed.answer, agreed.err
	}
	header, _, err := p.newestShared(ctx, named)
	return header, err
}

// HeaderByHash implements ethrpc.Client.
func (p panel) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return vote(ctx, p, stragglerWait, func(ctx context.Context, n ethrpc.Client) (ethrpc.Header, error) { return n.HeaderByHash(ctx, hash) })
}

// HeaderByNumber implements ethrpc.Client.
func (p panel) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return vote(ctx, p, stragglerWait, func(ctx context.Context, n ethrpc.Client) (ethrpc.Header, error) {
		return n.HeaderByNumber(ctx, number)
	})
}

// Logs implements ethrpc.Client.
func (p panel) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return vote(ctx, p, stragglerLogsWait, func(ctx context.Context, n ethrpc.Client) ([]types.Log, error) {
		logs, err := n.Logs(ctx, query)
		logs = append([]types.Log{}, logs...)
		for i := range logs {
			logs[i].BlockTimestamp = 0 // Only some kinds of node give it.
		}
		return logs, err
	})
}

// Call implements ethrpc.Client.
func (p panel) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	return vote(ctx, p, stragglerWait, func(ctx context.Context, n ethrpc.Client) ([]byte, error) { return n.Call(ctx, call, at) })
}

// EstimateGas implements ethrpc.Client. Nodes of different kinds may never agree, and the pause then has FallbackPauseGas.
func (p panel) EstimateGas(ctx context.Context, call ethereum.CallMsg, at common.Hash) (uint64, error) {
	succeeded := func(err error) bool { return err == nil }
	agreed, all := poll(ctx, p, stragglerWait, ballot, succeeded, func(ctx context.Context, node int) (uint64, error) {
		return p[node].EstimateGas(ctx, call, at)
	})
	if agreed == nil {
		return 0, outvoted(all)
	}
	return agreed.answer, agreed.err
}

// Nonce implements ethrpc.Client.
func (p panel) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	return vote(ctx, p, stragglerWait, func(ctx context.Context, n ethrpc.Client) (uint64, error) { return n.Nonce(ctx, account, at) })
}

// Balance implements ethrpc.Client.
func (p panel) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return vote(ctx, p, stragglerWait, func(ctx context.Context, n ethrpc.Client) (*big.Int, error) { return n.Balance(ctx, account, at) })
}

// SuggestTip implements ethrpc.Client. A monitor ignores the market.
func (panel) SuggestTip(context.Context) (*big.Int, error) { return nil, errors.ErrUnsupported }

// MedianTip implements ethrpc.Client.
func (panel) MedianTip(context.Context, uint64) (*big.Int, error) { return nil, errors.ErrUnsupported }

// Receipt implements ethrpc.Client. A monitor goes by the state.
func (panel) Receipt(context.Context, common.Hash) (ethrpc.Receipt, error) {
	return ethrpc.Receipt{}, errors.ErrUnsupported
}

// refusedBySome is a refusal in none of the nodes' words, which the pauser answers with a lower bid.
type refusedBySome struct{}

func (refusedBySome) Error() string  { return "no more than half of the nodes took the transaction" }
func (refusedBySome) ErrorCode() int { return -32000 }

// Send implements ethrpc.Client.
// SECURITY: a liar can claim to have taken a bid that the others refuse, or state a fee cap that would make every bid worthless.
func (p panel) Send(ctx context.Context, tx *types.Transaction) error {
	const taken = "taken"
	key := func(_ struct{}, err error) string {
		switch {
		case err == nil || ethrpc.IsAlreadyKnown(err) || ethrpc.IsUnderpriced(err):
			return taken
		case ethrpc.IsRefusal(err):
			return "refused: " + err.Error()
		}
		return ""
	}
	refused := func(err error) bool { return key(struct{}{}, err) != taken && ethrpc.IsRefusal(err) }
	agreed, all := poll(ctx, p, stragglerWait, key, refused, func(ctx context.Context, node int) (struct{}, error) {
		return struct{}{}, p[node].Send(ctx, tx)
	})
	switch {
	case agreed != nil && key(agreed.answer, agreed.err) == taken:
		return nil // The words may be the liar's.
	case agreed != nil:
		return agreed.err
	case slices.ContainsFunc(all, func(got reply[struct{}]) bool { return refused(got.err) }):
		return refusedBySome{}
	}
	return errNoMajority
}

// Parallel implements ethrpc.Client.
func (p panel) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return p[0].Parallel(ctx, tasks...)
}
