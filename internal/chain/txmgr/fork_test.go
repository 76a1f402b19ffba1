package txmgr_test

import (
	"context"
	"fmt"
	"testing"
	"time"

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

// isShortOfGas tells whether no block can hold a transaction.
func (p *pool) isShortOfGas(tx *types.Transaction) bool { return tx.Gas() < p.leastGas }
