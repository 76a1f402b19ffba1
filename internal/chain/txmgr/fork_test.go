package txmgr_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/must"
)

// A mempool keeps what it took before a fork raised the price of data, though no block can hold that any more.
func TestARowOfTransactionsThatAForkHasLeftShortOfGasIsReplacedAtOnce(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		account, gas := p.account(), uint64(100_000)
		var calls []*ensuring
		for i := range 5 {
			job := p.job(fmt.Sprint("pay ", i))
			next := job.Next
			job.Next = func(ctx context.Context, head ethrpc.Header) (txmgr.Call, error) {
				call, err := next(ctx, head)
				p.locked(func() { call.Gas = gas })
				return call, err
			}
			calls = append(calls, ensure(t, account, job))
		}
		time.Sleep(time.Second)
		p.locked(func() { gas, p.leastGas = 200_000, 150_000 })
		if p.mine(2); len(p.mined()) != len(calls) {
			t.Fatalf("two blocks after the fork, the ledger has %q", p.mined())
		}
		for _, call := range calls {
			must.NoError(t, call.end())
		}
	})
}

// runSequence sends so many calls in order, each with the gas that its head's rules ask for, until stop is called.
func runSequence(t *testing.T, p *pool, count int) (stop func()) {
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(stop)
	go txmgr.EnsureInOrder(ctx, p.account(), txmgr.Sequence{
		Progress: func(_ context.Context, head ethrpc.Header) (txmgr.Progress, error) {
			return ask(p, func() (txmgr.Progress, error) {
				progress := txmgr.Progress{Total: count}
				for _, tx := range p.blocks[head.Hash].txs {
					if string(tx.Data()) == fmt.Sprint(progress.Done) {
						progress.Done++
					}
				}
				return progress, nil
			})
		},
		Next: func(_ context.Context, head ethrpc.Header, index int) (txmgr.Call, bool, error) {
			call := txmgr.Call{To: &common.Address{1}, Data: fmt.Append(nil, index), Gas: 100_000}
			if head.IsAmsterdam {
				call.Gas = 200_000
			}
			return call, false, nil
		},
		Replace: txmgr.ReplaceStuck, Trouble: func(error) {},
	})
	time.Sleep(time.Second)
	return stop
}

func expectLastMined(t *testing.T, p *pool, count int) {
	t.Helper()
	if mined := p.mined(); len(mined) == 0 || mined[len(mined)-1] != fmt.Sprint(count-1) {
		t.Fatalf("of %d calls in order, the ledger has %q", count, mined)
	}
}

func TestCallsThatAReorgTakesAcrossAForkAreSignedAnew(t *testing.T) {
	for _, checksKnown := range []bool{false, true} {
		t.Run(fmt.Sprint("checksKnown=", checksKnown), func(t *testing.T) {
			onPool(t, func(t *testing.T, p *pool) {
				p.checksKnown = checksKnown
				runSequence(t, p, 20)
				p.mine(1)
				p.locked(func() {
					for _, orphan := range p.tip().txs {
						p.pending[orphan.Nonce()] = orphan
					}
					p.leastGas = 150_000
				})
				p.reorg(1)
				p.mine(1)
				expectLastMined(t, p, 20)
			})
		})
	}
}

func TestASuccessorClearsAWholeRowThatAForkHasLeftShortOfGas(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		runSequence(t, p, 40)()
		p.locked(func() { p.leastGas = 150_000 })
		p.mine(1)
		runSequence(t, p, 40)
		p.mine(8)
		expectLastMined(t, p, 40)
	})
}

// isShortOfGas tells whether no block can hold a transaction.
func (p *pool) isShortOfGas(tx *types.Transaction) bool {
	return len(tx.Data()) > 0 && tx.Gas() < p.leastGas
}
