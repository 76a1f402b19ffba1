package txmgr_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/must"
)

// onPool runs a test in simulated time.
func onPool(t *testing.T, test func(t *testing.T, p *pool)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, newPool()) })
}

func expectMined(t *testing.T, p *pool, want ...string) {
	t.Helper()
	if got := p.mined(); !slices.Equal(got, want) {
		t.Fatalf("the blocks have %q, and not %q", got, want)
	}
}

func ensureMany(t *testing.T, p *pool, count int) (calls []*ensuring) {
	account := p.account()
	for i := range count {
		calls = append(calls, ensure(t, account, p.job(fmt.Sprint(i))))
	}
	return calls
}

func TestThousandsOfCallsQueueAndEachIsSentOnce(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		calls := ensureMany(t, p, 3_000)
		p.mine(4)
		for _, call := range calls {
			must.NoError(t, call.end())
		}
		if offers := p.offers(); len(offers) != len(calls) || len(p.mined()) != len(calls) || p.requests > 8*len(calls) {
			t.Errorf("%d offers and %d requests got %d transactions into blocks", len(offers), p.requests, len(p.mined()))
		}
	})
}

func TestALimitOnPendingTransactionsRaisesNoFee(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.refuse = func(tx *types.Transaction, included uint64) error {
			if tx.Nonce() > included {
				return refusal("in-flight transaction limit reached for delegated accounts")
			}
			return nil
		}
		calls := ensureMany(t, p, 100)
		p.mine(len(calls))
		for _, call := range calls {
			must.NoError(t, call.end())
		}
		if offers := p.offers(); highestTip(offers) != gwei || len(offers) > 3*len(calls) {
			t.Errorf("%d offers, with tips of up to %d wei", len(offers), highestTip(offers))
		}
	})
}

func TestOnlyUnderpricedRaisesAFee(t *testing.T) {
	for reply, raises := range map[error]bool{
		refusal("transaction underpriced"): true, refusal("transaction gas price below minimum: gas tip cap 1, minimum needed 2"): true,
		refusal("Gas price below configured minimum gas price"): true, refusal("FeeTooLowToCompete"): true,
		refusal("txpool is full"): false, refusal("in-flight transaction limit reached for delegated accounts"): false,
		refusal("insufficient funds for gas * price + value"): false, refusal("rate limit"): false, errors.New("connection reset"): false,
	} {
		refuse := func(tx *types.Transaction, _ uint64) error {
			if tx.GasTipCap().Int64() < 2*gwei {
				return reply
			}
			return nil
		}
		onPool(t, func(t *testing.T, p *pool) {
			p.refuse = refuse
			call := ensure(t, p.account(), p.job("pay"))
			p.mine(20)
			if err, tip := call.end(), highestTip(p.offers()); raises && (err != nil || tip > 3*gwei) || !raises && (!errors.Is(err, reply) || tip != gwei) {
				t.Errorf("after %q, Ensure tips %d wei: %v", reply, tip, err)
			}
		})
		onPool(t, func(t *testing.T, p *pool) {
			p.refuse = refuse
			sender := txmgr.New(p, 1, testKey, 500)
			for range 20 {
				must.Get(sender.Observe(t.Context(), p.tip().Header))
				if _, err := sender.Send(t.Context(), testKey.Address(), nil, 21_000); err == nil {
					break
				}
				p.mine(1)
			}
			if tip := highestTip(p.offers()); raises != (tip > gwei) {
				t.Errorf("after %q, a Sender tips %d wei", reply, tip)
			}
		})
	}
}

func TestOnlyTheTransactionThatBlocksPassOverIsRaised(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.leastTip = 1_000 * gwei
		ensureMany(t, p, 5)
		p.mine(7)
		for _, tx := range p.offers() {
			if tx.Nonce() > 0 && tx.GasTipCap().Int64() != gwei {
				t.Errorf("nonce %d only waits its turn, and tips %s", tx.Nonce(), tx.GasTipCap())
			}
		}
		if tip := highestTip(p.offers()); tip < 2*gwei || tip > 3*gwei {
			t.Errorf("after two rounds, the first tips %d", tip)
		}
		if p.mine(100); highestTip(p.offers()) != 500*gwei {
			t.Errorf("in the end it tips %d, and not the most that it may", highestTip(p.offers()))
		}
	})
}

func TestAnIdleLedgerIsOfferedWhatItHasLostAtTheSameFee(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		call := ensure(t, p.account(), p.job("pay"))
		time.Sleep(time.Second)
		p.locked(func() { clear(p.pending) })
		time.Sleep(10 * time.Minute)
		p.mine(1)
		if must.NoError(t, call.end()); len(call.result.Sent) != 1 {
			t.Errorf("it signed %v", call.result.Sent)
		}
	})
}

func TestFeesFollowTheBaseFeeWithinTheNodesCap(t *testing.T) {
	for _, words := range []string{"tx fee (0.02 ether) exceeds the configured cap (0.01 ether)", "fee cap exceeded"} {
		onPool(t, func(t *testing.T, p *pool) {
			p.refuse = refuseOver(1e16, words) // That is 111 gwei.
			p.baseFee = 90 * gwei
			calls := ensureMany(t, p, 3)
			p.mine(8)
			for _, call := range calls {
				must.NoError(t, call.end())
			}
		})
	}
}

// The node's cap lets the call offer 111 gwei.
func TestANodesCapThatIsUnderTheBaseFeeRaisesNoTip(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.refuse, p.baseFee = refuseOver(1e16, "tx fee (0.03 ether) exceeds the configured cap (0.01 ether)"), 200*gwei
		p.mine(1)
		call := ensure(t, p.account(), p.job("pay"))
		p.mine(10)
		p.locked(func() { p.baseFee = 50 * gwei })
		p.mine(2)
		if must.NoError(t, call.end()); p.tip().txs[0].GasTipCap().Int64() != gwei {
			t.Errorf("it tips %s wei", p.tip().txs[0].GasTipCap())
		}
	})
}

func TestWhatCannotBeSentEndsTheJobBeforeAnythingIsSigned(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		dear := p.job("pay")
		dear.Next = func(context.Context, ethrpc.Header) (txmgr.Call, error) { return txmgr.Call{Gas: 1 << 40}, nil }
		for want, job := range map[string]txmgr.Job{"reverted": p.job("bad"), "may need": dear} {
			if result, err := txmgr.Ensure(t.Context(), p.account(), job); !txmgr.IsStop(err) || !strings.Contains(err.Error(), want) || len(result.Sent) > 0 {
				t.Errorf("it sent %v: %v", result.Sent, err)
			}
		}
	})
}

func TestAnotherProgramsTransactionIsReplacedOnlyIfItIsStuckAndThatIsAllowed(t *testing.T) {
	for name, c := range map[string]struct {
		once    bool
		policy  txmgr.Policy
		feeCap  int64
		blocks  int
		want    []string
		blocked bool
	}{
		"sound":             {false, txmgr.ReplaceStuck, gwei, 1, []string{"foreign", "foreign", "pay"}, false},
		"sound, once":       {true, txmgr.ReplaceStuck, gwei, 2, []string{"foreign", "foreign", "pay"}, false},
		"stuck":             {false, txmgr.ReplaceStuck, gwei / 2, 8, []string{"", "", "pay"}, false},
		"stuck, once":       {true, txmgr.ReplaceStuck, gwei / 2, 7, []string{"pay"}, false},
		"not allowed":       {false, txmgr.ReplaceNever, gwei / 2, 50, nil, true},
		"not allowed, once": {true, txmgr.ReplaceNever, gwei / 2, 50, nil, true},
		"a pause":           {true, txmgr.ReplaceAtOnce, 20 * gwei, 1, []string{"pay", "foreign"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			onPool(t, func(t *testing.T, p *pool) {
				p.plant(0, c.feeCap/4, c.feeCap)
				p.plant(1, c.feeCap/4, c.feeCap)
				job := p.job("pay")
				job.Once, job.Replace = c.once, c.policy
				call := ensure(t, p.account(), job)
				p.mine(c.blocks)
				expectMined(t, p, c.want...)
				blocked, isBlocked := errors.AsType[*txmgr.BlockedError](call.end())
				if isBlocked != c.blocked || isBlocked && blocked.Nonce != 0 || !isBlocked && call.err != nil {
					t.Errorf("it ends with %v", call.err)
				}
				if c.once && c.blocked && len(p.offers()) > 0 {
					t.Error("a call that may run only once was left in the mempool")
				}
			})
		})
	}
}

func TestANonceThatAnotherProgramWasQuickerToTakeIsLeftToIt(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.hidesPending = true
		p.plant(0, gwei, 3*gwei)
		call := ensure(t, p.account(), p.job("pay"))
		p.mine(1)
		must.NoError(t, call.end())
		if expectMined(t, p, "foreign", "pay"); highestTip(p.offers()) != gwei {
			t.Errorf("it tips %d", highestTip(p.offers()))
		}
	})
}

func TestWhatAnEndedJobLeftIsSpedUpForTheNext(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		account := p.account()
		p.baseFee = 50 * gwei
		first := ensure(t, account, p.job("first"))
		p.mine(1)
		_ = first.end()
		second := ensure(t, account, p.job("second"))
		p.mine(4)
		must.NoError(t, second.end())
		expectMined(t, p, "first", "second")
	})
}

func TestAJobIsSentAgainAfterAReorgUntilItIsFinal(t *testing.T) {
	for _, byReceipt := range []bool{false, true} {
		onPool(t, func(t *testing.T, p *pool) {
			job := p.job("pay")
			if byReceipt {
				job.Done = nil
			}
			job.Final = func(_ context.Context, head ethrpc.Header, block uint64) (bool, error) {
				return head.Number >= block+5, nil
			}
			call := ensure(t, p.account(), job)
			p.mine(3)
			p.reorg(3)
			p.mine(12)
			must.NoError(t, call.end())
			if expectMined(t, p, "pay"); call.result.Block <= 3 || call.result.Head.Number != call.result.Block+5 {
				t.Errorf("it ended at block %d, for an effect in %d", call.result.Head.Number, call.result.Block)
			}
		})
	}
}

func TestAGapIsFilledUnlessItHoldsBackACallThatRunsOnce(t *testing.T) {
	for _, once := range []bool{false, true} {
		onPool(t, func(t *testing.T, p *pool) {
			p.plant(0, gwei, gwei)
			p.mine(1)
			job := p.job("pay")
			job.Once = once
			account := p.account()
			call := ensure(t, account, job)
			time.Sleep(time.Second)
			p.reorg(1)
			p.mine(5)
			if !once {
				must.NoError(t, call.end())
				expectMined(t, p, "pay", "pay") // A contract refuses the second.
				return
			}
			if gap, is := errors.AsType[*txmgr.GapError](call.end()); !is || *gap != (txmgr.GapError{Free: 0, Nonce: 1}) {
				t.Fatalf("it ends with %v", call.err)
			}
			must.NoError(t, account.Put(t.Context(), 1, txmgr.Call{}))
			p.plant(0, gwei, gwei)
			p.mine(1)
			expectMined(t, p, "foreign", "")
		})
	}
}

func TestAJobWhoseNonceIsTakenGetsAnotherUnlessItRunsOnce(t *testing.T) {
	for _, once := range []bool{false, true} {
		onPool(t, func(t *testing.T, p *pool) {
			job := p.job("pay")
			job.Once = once
			call := ensure(t, p.account(), job)
			time.Sleep(time.Second)
			p.plant(0, 9*gwei, 9*gwei)
			p.mine(10)
			want := map[bool]string{false: "[0 1]", true: "[0]"}[once]
			if err := call.end(); once != errors.Is(err, txmgr.ErrNonceTaken) || !once && err != nil || noncesOf(p.offers()) != want {
				t.Errorf("it used the nonces %s: %v", noncesOf(p.offers()), err)
			}
		})
	}
}

func TestANodeThatDeniesACallCannotMakeItRunTwice(t *testing.T) {
	for _, reply := range []error{refusal("nonce too low"), refusal("replacement transaction underpriced"), refusal("no"), errors.New("timeout")} {
		onPool(t, func(t *testing.T, p *pool) {
			p.hidesReceipts = true
			p.refuse = func(tx *types.Transaction, _ uint64) error { p.pending[tx.Nonce()] = tx; return reply }
			call := ensure(t, p.account(), txmgr.Job{Next: p.job("resume").Next})
			p.mine(20)
			if expectMined(t, p, "resume"); !errors.Is(call.end(), txmgr.ErrNonceTaken) {
				t.Errorf("after %q it ends with %v", reply, call.err)
			}
		})
	}
}

func TestAOnceJobCanBeTakenUpAgainWithItsNonce(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		account, job := p.account(), txmgr.Job{Next: p.job("resume").Next}
		first := ensure(t, account, job)
		p.mine(1)
		must.NoError(t, first.end())
		job.Earlier = first.result.Sent
		if again := must.Get(txmgr.Ensure(t.Context(), account, job)); again.Tx != first.result.Tx || len(p.offers()) != 1 {
			t.Errorf("it found %s, after %d offers", again.Tx, len(p.offers()))
		}
		p.reorg(1)
		second := ensure(t, account, job)
		failing := ensure(t, p.account(), txmgr.Job{Next: p.job("fails").Next, Nonce: new(uint64(1))})
		p.mine(1)
		must.NoError(t, second.end())
		if expectMined(t, p, "resume", "fails"); !errors.Is(failing.end(), txmgr.ErrReverted) {
			t.Errorf("a call that reverts ends with %v", failing.err)
		}
	})
}

// A wallet has replaced the payment of an earlier run, and both offer too little.
func TestARunNeverSendsTheCallOfAnEarlierRun(t *testing.T) {
	for _, policy := range []txmgr.Policy{txmgr.ReplaceNever, txmgr.ReplaceStuck} {
		onPool(t, func(t *testing.T, p *pool) {
			earlier := ensure(t, p.account(), p.job("cancelled"))
			time.Sleep(time.Second)
			_ = earlier.end()
			p.plant(0, 2*gwei, 4*gwei)
			p.locked(func() { p.baseFee, p.offered = 50*gwei, nil })
			job := p.job("pay")
			job.Replace = policy
			ensure(t, p.account(), job)
			p.mine(30)
			if slices.ContainsFunc(p.offers(), func(tx *types.Transaction) bool { return string(tx.Data()) == "cancelled" }) {
				t.Error("it offered the cancelled payment")
			}
			expectMined(t, p, map[txmgr.Policy][]string{txmgr.ReplaceStuck: {"", "pay"}}[policy]...)
		})
	}
}

// swallowing says that it takes every transaction, and keeps it to itself.
type swallowing struct{ *pool }

func (swallowing) Send(context.Context, *types.Transaction) error { return nil }

func TestOneNodeOfThreeCannotHideTheOthersFeeCap(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		p.baseFee = 60 * gwei
		p.mine(1)
		p.refuse = refuseOver(1e16, "tx fee (0.02 ether) exceeds the configured cap (0.01 ether)")
		nodes := ethrpc.NewQuorum(swallowing{p}, p, p).BestEffort()
		call := ensure(t, txmgr.NewAccount(nodes, 1, testKey, 500), p.job("pay"))
		p.mine(1)
		must.NoError(t, call.end())
	})
}

func TestProgramsThatShareAKeyDoNotBidEachOtherUpWhileTheLedgerHalts(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		var calls []*ensuring
		for _, data := range []string{"a", "b", "c"} {
			job := p.job(data)
			job.Replace = txmgr.ReplaceStuck
			calls = append(calls, ensure(t, p.account(), job))
			time.Sleep(time.Second)
		}
		time.Sleep(10 * time.Minute)
		p.mine(2)
		for _, call := range calls {
			must.NoError(t, call.end())
		}
		if tip := highestTip(p.offers()); tip > 3*gwei {
			t.Errorf("they tip up to %d wei", tip)
		}
	})
}

func TestCallsThatWaitToBeFinalHoldUpNoOthers(t *testing.T) {
	onPool(t, func(t *testing.T, p *pool) {
		const count = 1_100
		account := p.account()
		for i := range count {
			job := p.job(fmt.Sprint(i))
			job.Final = func(context.Context, ethrpc.Header, uint64) (bool, error) { return false, nil }
			ensure(t, account, job)
		}
		if p.mine(3); len(p.mined()) != count {
			t.Errorf("%d of %d calls are in blocks", len(p.mined()), count)
		}
	})
}
