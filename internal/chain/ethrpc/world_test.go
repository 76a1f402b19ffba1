package ethrpc_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
)

const (
	truth, lie = 1, 9
	// genesis is a thousand seconds before the clock of a synctest bubble starts.
	genesis = 946_684_800 - 1_000
	never   = 1_000 * time.Hour
)

var errDown = errors.New("connection refused")

func refuses(text string) string { return fmt.Sprintf(`{"error":{"code":-32000,"message":%q}}`, text) }

// fake is a node of a ledger that makes a block each second. The zero value is sound, and answers at once.
type fake struct {
	ethrpc.Client
	lag, delay       time.Duration
	isWatched        bool           // Head takes no time
	invents          uint64         // so many blocks beyond the newest
	branch           byte           // of the blocks after 900
	joinsAt          time.Time      // until then it is on branch 0
	mixed            *atomic.Uint32 // if set, it counts the headers, of which every second is of another branch
	tag              uint64
	says             int64 // in place of the truth
	fails            error // every request but Head
	isDown           bool
	refusal          string // of every transaction
	postdates        uint64 // its head, by so many seconds
	sent, logQueries atomic.Int32
}

func trueBlock(number uint64) ethrpc.Header { return blockOf(0, number) }

func blockOf(branch byte, number uint64) ethrpc.Header {
	hash := func(number uint64) common.Hash {
		if number <= 900 {
			return common.Hash{1, byte(number), byte(number >> 8)}
		}
		return common.Hash{1, byte(number), byte(number >> 8), branch}
	}
	return ethrpc.Header{Number: number, Hash: hash(number), Parent: hash(number - 1), Time: genesis + number}
}

func newest() uint64 { return uint64(time.Now().Unix() - genesis) }

func (f *fake) height() uint64 { return uint64(time.Now().Add(-f.lag).Unix()-genesis) + f.invents }

func (f *fake) block(number uint64) ethrpc.Header {
	if f.mixed != nil {
		return blockOf(byte(f.mixed.Add(1)%2), number)
	}
	if time.Now().Before(f.joinsAt) {
		return trueBlock(number)
	}
	if number+f.invents <= f.height() {
		return blockOf(f.branch, number)
	}
	header := blockOf(0xff, number)
	header.Parent, header.Time = f.block(number-1).Hash, genesis+newest()
	return header
}

func (f *fake) arrive(ctx context.Context) error {
	if f.isDown {
		return errDown
	}
	began := time.Now()
	select {
	case <-ctx.Done():
		if time.Since(began) < f.delay { // A reply that is due at the instant of a cancellation arrives, whichever the scheduler saw first.
			return ctx.Err()
		}
	case <-bridgetest.After(f.delay):
	}
	return f.fails
}

// number is the node's answer to any question about the state at a block.
func (f *fake) number(ctx context.Context, at common.Hash) (int64, error) {
	if err := f.arrive(ctx); err != nil {
		return 0, err
	}
	if number := uint64(at[1]) + uint64(at[2])<<8; f.invents == 0 && (number > f.height() || f.block(number).Hash != at) {
		return 0, bridgetest.Refusal("header for hash not found")
	}
	return max(f.says, truth), nil
}

func (f *fake) Head(ctx context.Context) (ethrpc.Header, error) {
	if !f.isWatched || f.isDown {
		if err := f.arrive(ctx); err != nil && !errors.Is(err, f.fails) {
			return ethrpc.Header{}, err
		}
	}
	head := f.block(f.height())
	head.Time += f.postdates
	return head, nil
}

func (f *fake) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if err := f.arrive(ctx); err != nil {
		return ethrpc.Header{}, err
	}
	if number > f.height() {
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return f.block(number), nil
}

func (f *fake) HeaderByTag(ctx context.Context, _ string) (ethrpc.Header, error) {
	return f.HeaderByNumber(ctx, f.tag)
}

func (f *fake) Call(ctx context.Context, _ ethereum.CallMsg, at common.Hash) ([]byte, error) {
	number, err := f.number(ctx, at)
	return []byte{byte(number)}, err
}

func (f *fake) Nonce(ctx context.Context, _ common.Address, at common.Hash) (uint64, error) {
	number, err := f.number(ctx, at)
	return uint64(number), err
}

func (f *fake) EstimateGas(ctx context.Context, _ ethereum.CallMsg, at common.Hash) (uint64, error) {
	return f.Nonce(ctx, common.Address{}, at)
}

func (f *fake) PendingNonce(ctx context.Context, account common.Address) (uint64, error) {
	return f.Nonce(ctx, account, trueBlock(1).Hash)
}

func (f *fake) SuggestTip(ctx context.Context) (*big.Int, error) {
	tips, err := f.Tips(ctx, 1)
	return tips.Median(), err
}

func (f *fake) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	number, err := f.number(ctx, trueBlock(block).Hash)
	return ethrpc.EvenTips(big.NewInt(number)), err
}

// Logs gives one for each block. Like some nodes, it cuts a range short without a word.
func (f *fake) Logs(ctx context.Context, query ethereum.FilterQuery) (logs []types.Log, _ error) {
	f.logQueries.Add(1)
	for number := query.FromBlock.Uint64(); number <= min(query.ToBlock.Uint64(), f.height()) && f.says == 0; number++ {
		logs = append(logs, types.Log{BlockNumber: number, BlockHash: f.block(number).Hash})
	}
	return logs, f.arrive(ctx)
}

// Receipt has the transaction whose hash is that of a block in that block. A liar denies them all.
func (f *fake) Receipt(ctx context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	number := uint64(tx[1]) + uint64(tx[2])<<8
	block, err := f.HeaderByNumber(ctx, number)
	if err == nil && (f.says != 0 || block.Hash != tx) {
		err = ethrpc.ErrNotFound
	}
	return ethrpc.Receipt{Block: number, BlockHash: block.Hash, Succeeded: true}, err
}

func (f *fake) Send(ctx context.Context, _ *types.Transaction) error {
	f.sent.Add(1)
	if err := f.arrive(ctx); err != nil || f.refusal == "" {
		return err
	}
	return bridgetest.Refusal(f.refusal)
}

func quorumOf(nodes ...*fake) *ethrpc.Quorum {
	clients := make([]ethrpc.Client, len(nodes))
	for i, node := range nodes {
		clients[i] = node
	}
	return ethrpc.NewQuorum(clients...)
}

// readAll makes one request of each kind, and returns an error unless each answer is true and the head has that height.
func readAll(ctx context.Context, q ethrpc.Nodes, height uint64) error {
	head, err := q.Head(ctx)
	if err != nil || head != trueBlock(height) {
		return errors.Join(fmt.Errorf("the head is %+v, and not block %d", head, height), err)
	}
	at, from := ethrpc.Linked(q, head), new(big.Int).SetUint64(height-2)
	output, callErr := q.Call(ctx, ethereum.CallMsg{}, head.Hash)
	gas, gasErr := q.EstimateGas(ctx, ethereum.CallMsg{}, head.Hash)
	nonce, nonceErr := q.PendingNonce(ctx, common.Address{})
	older, olderErr := at.HeaderByNumber(ctx, height-5)
	logs, logsErr := at.Logs(ctx, ethereum.FilterQuery{FromBlock: from, ToBlock: new(big.Int).SetUint64(height + 9)})
	receipt, receiptErr := at.Receipt(ctx, head.Hash)
	if _, err := q.Receipt(ctx, trueBlock(height+50).Hash); !errors.Is(err, ethrpc.ErrNotFound) {
		return errors.Join(errors.New("a receipt that no block has is not denied"), err)
	}
	if err := errors.Join(callErr, gasErr, nonceErr, olderErr, logsErr, receiptErr, q.Send(ctx, nil)); err != nil {
		return err
	}
	if output[0] != truth || gas != truth || nonce != truth || older != trueBlock(height-5) || len(logs) != 3 || receipt.Block != height {
		return fmt.Errorf("the answers are %v", []any{output, gas, nonce, older, logs, receipt})
	}
	return nil
}
