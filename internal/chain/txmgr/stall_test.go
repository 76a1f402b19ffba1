package txmgr_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/must"
)

// A payment's data differs each time that it is signed, as its deadline does.
func TestAJobOutbidsItsOwnBumpWhoseReplyWasLost(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.leastTip = 3 * gwei
		p.refuse = func(tx *types.Transaction, _ uint64) error {
			if len(p.offered) != 2 {
				return nil
			}
			p.pending[tx.Nonce()] = tx
			return errors.New("connection reset")
		}
		drafts := 0
		call := ensure(t, p.account(), txmgr.Job{Next: func(ctx context.Context, head ethrpc.Header) (txmgr.Call, error) {
			drafts++
			return p.job(fmt.Sprint("pay ", drafts)).Next(ctx, head)
		}})
		p.mine(15)
		must.NoError(t, call.end())
	})
}

func TestALostTransactionIsSentAgainThoughTheKeyCannotPayForABump(t *testing.T) {
	for name, limit := range map[string]func(*pool, *big.Int){
		"its balance shows that": func(p *pool, cost *big.Int) { p.balance = cost },
		"the node says so":       func(p *pool, cost *big.Int) { p.refuse = refuseOver(cost.Int64(), "insufficient funds for gas") },
	} {
		t.Run(name, func(t *testing.T) {
			onPool(t, func(t *testing.T, p *pool) {
				call := ensure(t, p.account(), p.job("pay"))
				time.Sleep(time.Second)
				p.locked(func() { limit(p, p.pending[0].Cost()); clear(p.pending) })
				p.mine(5)
				must.NoError(t, call.end())
			})
		})
	}
}

func TestAJobThatIsTakenUpAgainLeavesItsNonceToAnotherProgram(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		account, job := p.account(), txmgr.Job{Next: p.job("allow").Next}
		first := ensure(t, account, job)
		p.mine(1)
		must.NoError(t, first.end())
		p.reorg(1)
		p.plant(0, gwei, 3*gwei)
		job.Earlier = first.result.Sent
		second := ensure(t, account, job)
		p.mine(1)
		if expectMined(t, p, "foreign"); !errors.Is(second.end(), txmgr.ErrNonceTaken) {
			t.Errorf("it ends with %v", second.err)
		}
	})
}

// Another program's transaction tips too little, and the job may not replace it.
func TestATransactionThatWaitsItsTurnFollowsTheBaseFeeAndNoMore(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.plant(0, 1, 1)
		call := ensure(t, p.account(), p.job("pay"))
		if p.mine(120); len(p.signed()) != 1 {
			t.Errorf("it signed %d transactions while the fees stood still", len(p.signed()))
		}
		p.locked(func() { p.baseFee = 10 * gwei })
		p.mine(4)
		p.plant(0, gwei, 30*gwei)
		p.mine(1)
		must.NoError(t, call.end())
		if tip := highestTip(p.offers()); tip > 2*gwei {
			t.Errorf("it tips %d wei", tip)
		}
	})
}

// rejecting is a node that fails whenever it is offered a transaction.
type rejecting struct {
	*pool
	reply error
}

func (r rejecting) Send(context.Context, *types.Transaction) error { return r.reply }

func TestTwoNodesThatTakeNothingDoNotKeepAJobBehindAStuckTransaction(t *testing.T) {
	for _, reply := range []error{errors.New("connection refused"), refusal("rate limit"), refusal("method not found"), refusal("txpool is full")} {
		onPool(t, func(t *testing.T, p *pool) {
			p.plant(0, gwei/8, gwei/2)
			job, bad := p.job("pay"), rejecting{p, reply}
			job.Replace = txmgr.ReplaceStuck
			call := ensure(t, txmgr.NewAccount(ethrpc.NewQuorum(bad, bad, p).BestEffort(), 1, testKey, 500), job)
			p.mine(9)
			if err := call.end(); err != nil {
				t.Errorf("beside two nodes that say %q, it ends with %v", reply, err)
			}
		})
	}
}

// Signatures are deterministic, so the same call at the same price is the same transaction.
func TestATransactionThatTheNodeHasBannedIsSignedAnew(t *testing.T) {
	for name, isResumed := range map[string]bool{"by the job that sent it": true, "by a new job": false} {
		t.Run(name, func(t *testing.T) {
			onPool(t, func(t *testing.T, p *pool) {
				job := p.job("pause")
				if isResumed {
					job.Done = nil
				}
				first := ensure(t, p.account(), job)
				p.mine(1)
				must.NoError(t, first.end())
				dropped := p.offers()[0]
				p.locked(func() {
					p.refuse = func(tx *types.Transaction, _ uint64) error {
						if tx.Hash() == dropped.Hash() {
							return refusal("dropped by a reorg")
						}
						return nil
					}
				})
				p.reorg(1)
				if isResumed {
					job.Earlier = types.Transactions{dropped}
				}
				again := ensure(t, p.account(), job)
				p.mine(3)
				must.NoError(t, again.end())
				expectMined(t, p, "pause")
				if tip := highestTip(p.offers()); tip != gwei {
					t.Errorf("it tipped %d wei", tip)
				}
			})
		})
	}
}
