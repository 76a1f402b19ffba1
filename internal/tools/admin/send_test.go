package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// pooled is a node with a mempool for one account, on a ledger that makes a block a second.
type pooled struct {
	*evmtest.Node
	pool     map[uint64]*types.Transaction // by nonce
	receipts map[common.Hash]ethrpc.Receipt
	last     time.Time
	onBlock  func()
	sends    int
	// isStuck, if set, keeps a transaction out of every block.
	isStuck func(*types.Transaction) bool
	// dropAfterSend is the send after which a reorg drops the last block, or the last dropDepth.
	dropAfterSend, dropDepth int
}

func (p *pooled) Head(ctx context.Context) (ethrpc.Header, error) {
	for ; time.Since(p.last) >= time.Second; p.last = p.last.Add(time.Second) {
		nonce := p.Tip().State.Copy().GetNonce(adminKey.Address())
		tx := p.pool[nonce]
		if tx != nil && p.isStuck != nil && p.isStuck(tx) {
			tx = nil
		} else {
			delete(p.pool, nonce)
		}
		p.Mempool = tx
		if p.Pass(1); tx != nil {
			isMade := len(p.Tip().Logs) > 0 || tx.To() == nil
			p.receipts[tx.Hash()] = ethrpc.Receipt{Block: p.Tip().Number, BlockHash: p.Tip().Hash, Succeeded: isMade}
		}
		if p.onBlock != nil {
			p.onBlock()
		}
	}
	return p.Node.Head(ctx)
}

func (p *pooled) Send(_ context.Context, tx *types.Transaction) error {
	if tx.Nonce() < p.Tip().State.Copy().GetNonce(adminKey.Address()) {
		return errors.New("nonce too low")
	}
	p.pool[tx.Nonce()] = tx
	if p.sends++; p.sends == p.dropAfterSend {
		p.Reorg(max(1, p.dropDepth), false)
	}
	return nil
}

// Receipt goes on giving the receipts of orphaned blocks, as a node that has not yet taken a reorg does.
func (p *pooled) Receipt(_ context.Context, tx common.Hash) (ethrpc.Receipt, error) {
	if receipt, found := p.receipts[tx]; found {
		return receipt, nil
	}
	return ethrpc.Receipt{}, ethrpc.ErrNotFound
}

func (p *pooled) nonce() uint64 { return p.Tip().State.Copy().GetNonce(adminKey.Address()) }

// runs counts the commands that have run.
func (p *pooled) runs() (count int) {
	for _, block := range p.Blocks {
		for _, log := range block.Logs {
			if log.Topics[0] == bridge.Executor.GetABI().Events["Ran"].ID {
				count++
			}
		}
	}
	return count
}

func (p *pooled) PendingNonce(context.Context, common.Address) (uint64, error) {
	nonce := p.nonce()
	for p.pool[nonce] != nil {
		nonce++
	}
	return nonce, nil
}

func (*pooled) SuggestTip(context.Context) (*big.Int, error) { return big.NewInt(1), nil }

// dropAt replaces Brindle's last blocks with empty ones, once it has made so many more.
func (p *pooled) dropAt(blocks uint64, depth int) {
	at := p.Tip().Number + blocks
	p.onBlock = func() {
		if p.Tip().Number == at {
			p.Reorg(depth, false)
			p.onBlock = nil
		}
	}
}

// withSender runs a test on Brindle alone, whose admin has a key. Its time passes only while everything waits.
func withSender(t *testing.T, test func(w *world, node *pooled, run func(task Task, wait bool) string)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, audittest.NewDeep(t, [3]uint32{8, 16, 32}))
		w.ends = w.ends[protocol.Brindle:]
		w.Must(w.Brindle.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetBalance(adminKey.Address(), uint256.NewInt(1<<62), 0) }}))
		w.Brindle.Pass(32)
		node := &pooled{Node: w.Brindle, pool: map[uint64]*types.Transaction{}, receipts: map[common.Hash]ethrpc.Receipt{}, last: time.Now()}
		w.ends[0].list(node)

		test(w, node, func(task Task, wait bool) string {
			t.Helper()
			patience := 20 * time.Second // of blocks, beyond finality
			if wait {
				patience += 2 * 32 * time.Second
			}
			said, err := w.try(task, Options{Wait: wait, UntilFinal: wait}, patience)
			if err != nil {
				t.Fatalf("%v, after it said:\n%s", err, said)
			}
			return said
		})
	})
}

// try runs a command with the admin's key, and interrupts it after some time. No later command knows of its blocks.
func (w *world) try(task Task, options Options, patience time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	var said strings.Builder
	options.Out, options.Key, options.MaxFeeGwei = &said, adminKey, 5_000
	err := Run(ctx, task, options)
	for _, contract := range w.bridge {
		contract.Fresh.MinBlock = 0
	}
	return said.String(), err
}

// runReplacing is a command with --replace-pending, which must succeed.
func (w *world) runReplacing(task Task, wait bool) string {
	w.t.Helper()
	said, err := w.try(task, Options{ReplacePending: true, Wait: wait, UntilFinal: wait}, 90*time.Second)
	if err != nil {
		w.t.Fatalf("%v, after it said:\n%s", err, said)
	}
	return said
}

func (w *world) refuse(recipients ...common.Address) Task {
	return SetRefused(w.bridge, recipients, true)
}

// inParts makes each of a task's calls a command of its own.
func inParts(task Task) Task {
	return func(ctx context.Context) (Proposal, error) {
		proposal, err := task(ctx)
		for i := range proposal.Calls {
			proposal.Calls[i].Data = append(proposal.Calls[i].Data, make([]byte, commandBytes)...)
		}
		return proposal, err
	}
}

// loses runs a command that must fail, because its role's history is not the one that it was planned on.
func (w *world) loses(task Task, options Options) {
	w.t.Helper()
	if said, err := w.try(task, options, time.Minute); !errors.Is(err, errHistoryMoved) || strings.Contains(said, "done in block") {
		w.t.Fatalf("it gave %v, and said:\n%s", err, said)
	}
}

func TestADroppedCallIsSentAgainAndWaitOutlastsAnyAllowedReorg(t *testing.T) {
	refuse := func(w *world, recipients ...common.Address) Task { return SetRefused(w.bridge, recipients, true) }
	wantFinal := func(w *world, task Task) {
		w.t.Helper()
		w.Brindle.Reorg(31, false)
		if left := w.plan(task); len(left) > 0 {
			w.t.Errorf("it exited 0, and after a reorg it has yet to %s", left[0].Summary)
		}
	}
	for name, test := range map[string]func(*world, *pooled, func(Task, bool) string){
		"a pause that a reorg of three blocks drops": func(w *world, node *pooled, run func(Task, bool) string) {
			node.dropAt(3, 3)
			run(Pause(w.ends), true)
			if w.Brindle.Reorg(31, false); !w.Status(protocol.Brindle).Paused {
				w.t.Error("`pause --send --wait` exited 0, and after a reorg the Minter runs")
			}
		},
		"the first of two calls, while the second is in the mempool": func(w *world, node *pooled, run func(Task, bool) string) {
			node.dropAfterSend = 2
			task := inParts(refuse(w, remitter, relative))
			if said := run(task, false); len(w.plan(task)) > 0 || !strings.Contains(said, "is gone") {
				w.t.Errorf("it exited 0 with a call not made:\n%s", said)
			}
		},
		"the first of two calls, which returns to the mempool and tips too little there": func(w *world, node *pooled, run func(Task, bool) string) {
			node.dropAfterSend = 2
			node.onBlock = func() {
				if first := node.Included[len(node.Included)-1]; node.isStuck == nil && node.sends == 1 {
					node.pool[first.Nonce()] = first
					node.isStuck = func(tx *types.Transaction) bool { return tx.Hash() == first.Hash() }
				}
			}
			task := inParts(refuse(w, remitter, relative))
			if said := w.runReplacing(task, false); len(w.plan(task)) > 0 || strings.Contains(said, "replac") {
				w.t.Errorf("it exited 0 with a call not made, or replaced one:\n%s", said)
			}
		},
		"the call of an earlier command, whose nonce this one follows": func(w *world, node *pooled, run func(Task, bool) string) {
			run(refuse(w, remitter), false)
			node.dropAfterSend = 2
			task := refuse(w, remitter, relative)
			w.loses(task, Options{Wait: true, UntilFinal: true})
			run(task, true)
			wantFinal(w, task)
		},
		"the call of a run that was killed, so that there seems to be nothing to do": func(w *world, node *pooled, run func(Task, bool) string) {
			task := refuse(w, remitter)
			run(task, false)
			node.dropAt(2, 3)
			run(task, true)
			wantFinal(w, task)
		},
		"the scheduling of a change": func(w *world, node *pooled, run func(Task, bool) string) {
			task := SetCheckpointSize(w.ends, 77)
			node.dropAt(2, 2)
			run(task, true)
			wantFinal(w, task)
		},
	} {
		t.Run(name, func(t *testing.T) { withSender(t, test) })
	}
}

func TestAResumeDoesNotTakeThePlaceOfADroppedRotation(t *testing.T) {
	for _, hasFlag := range []bool{false, true} {
		withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
			rotate := Rotate(w.ends, Rotation{Remove: []common.Address{evmtest.Key(0).Address()}, Add: []common.Address{newcomer}})
			run(Pause(w.ends), false)
			run(rotate, false)
			w.Brindle.Pass(2)
			run(rotate, false)
			node.dropAfterSend = node.sends + 1
			_, err := w.try(Resume(w.bridge, w.ends, true), Options{ReplacePending: hasFlag}, time.Minute)
			if !errors.Is(err, errHistoryMoved) || !w.Status(protocol.Brindle).Paused {
				w.t.Errorf("the old key is a signer again, and resume gave %v", err)
			}
		})
	}
}

// dropEarlierAtNextSend has a reorg drop the last blocks just as the next transaction reaches the mempool, where it then stays.
func (p *pooled) dropEarlierAtNextSend(since uint64) {
	p.dropAfterSend, p.dropDepth = p.sends+1, int(p.Tip().Number-since)
}

func TestACallBehindDroppedTransactionsLeavesNoCopyToUndoALaterCommand(t *testing.T) {
	for name, mayReplace := range map[string]bool{"with the flag": true, "without it": false} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
				start := w.Brindle.Tip().Number
				run(w.refuse(remitter, newcomer), false)
				node.dropEarlierAtNextSend(start)
				w.loses(w.refuse(relative), Options{ReplacePending: mayReplace})

				admit := SetRefused(w.bridge, []common.Address{relative}, false)
				run(admit, false)
				run(w.refuse(remitter, newcomer), false)
				time.Sleep(5 * time.Second)
				if left := w.plan(admit); len(left) > 0 {
					w.t.Errorf("an old transaction has undone the call to %s", left[0].Summary)
				}
			})
		})
	}
}

func TestACallBehindAGapTouchesNothingAndFollowsOnlyWhatItWasPlannedOn(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		start := w.Brindle.Tip().Number
		run(w.refuse(remitter), false)
		dropped := node.Included[len(node.Included)-1]
		node.dropEarlierAtNextSend(start)
		if w.loses(w.refuse(relative), Options{}); node.nonce() != dropped.Nonce() || node.pool[dropped.Nonce()] != nil {
			w.t.Error("it has taken the dropped call's nonce")
		}
		node.pool[dropped.Nonce()] = dropped
		if time.Sleep(3 * time.Second); len(w.plan(w.refuse(remitter, relative))) > 0 {
			w.t.Error("the two have not run in their order")
		}
	})
}

func TestAnUrgentCallDoesNotWaitBehindAGap(t *testing.T) {
	for name, task := range map[string]func([]*Contract) Task{"pause": Pause, "cancel-all": CancelAll} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
				start := w.Brindle.Tip().Number
				run(w.refuse(remitter), false)
				node.dropEarlierAtNextSend(start)
				run(task(w.ends), false)
				time.Sleep(5 * time.Second)
				if must.Get(node.Head(w.t.Context())); len(node.pool) > 0 || node.runs() != 1 {
					w.t.Errorf("it has run %d times, and left %d transactions in the mempool", node.runs(), len(node.pool))
				}
			})
		})
	}
}

func TestOnlyAPauseOrTheFlagReplacesAnotherProgramsTransaction(t *testing.T) {
	for name, c := range map[string]struct {
		task               func(*world) Task
		hasFlag, isAllowed bool
	}{
		"a call":                    {task: func(w *world) Task { return w.refuse(remitter, relative) }},
		"a cancellation":            {task: func(w *world) Task { return CancelAll(w.ends) }},
		"two calls with the flag":   {func(w *world) Task { return w.refuse(remitter, relative) }, true, true},
		"a cancellation with it":    {func(w *world) Task { return CancelAll(w.ends) }, true, true},
		"a pause, which needs none": {func(w *world) Task { return Pause(w.ends) }, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, node *pooled, _ func(Task, bool) string) {
				first := node.nonce()
				for _, nonce := range []uint64{first, first + 1} {
					node.pool[nonce] = types.NewTx(&types.DynamicFeeTx{Nonce: nonce})
				}
				node.isStuck = func(tx *types.Transaction) bool { return tx.Gas() == 0 }
				said, err := w.try(c.task(w), Options{ReplacePending: c.hasFlag}, time.Minute)
				if c.isAllowed && err != nil {
					w.t.Errorf("it gave %v, and said:\n%s", err, said)
				}
				if want := fmt.Sprint("nonce ", first); !c.isAllowed && (node.sends > 0 || !strings.Contains(fmt.Sprint(err), want) || !strings.Contains(fmt.Sprint(err), "--replace-pending")) {
					w.t.Errorf("after %d transactions it gave %v", node.sends, err)
				}
			})
		})
	}
}

func TestAResumeThatHasFailedDoesNotFollowTheKeysNextCall(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		run(Pause(w.ends), false)
		start := w.Brindle.Tip().Number
		run(SetRefused(w.bridge, []common.Address{remitter}, true), false)
		node.dropEarlierAtNextSend(start)
		if _, err := w.try(Resume(w.bridge, w.ends, true), Options{}, time.Minute); err == nil {
			w.t.Fatal("it resumed in the place of a dropped call")
		}
		run(SetRefused(w.bridge, []common.Address{relative}, true), false)
		time.Sleep(5 * time.Second)
		if _, err := node.Head(w.t.Context()); err != nil || !w.Status(protocol.Brindle).Paused {
			w.t.Errorf("the resume that failed has been executed after all (%v)", err)
		}
	})
}

// A guardian who is alerted of a change runs the command within seconds, through a node that has yet to see it.
func TestANodeThatLagsDoesNotSayThatThereIsNothingToCancel(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		w.schedule(adminKey.Address(), SetCheckpointSize(w.ends, 77))
		node.SetLag(5 * time.Second)
		w.ends[0].list(relaying{node})
		if len(w.plan(CancelShown(w.ends))) > 0 {
			w.t.Fatal("the node shows the change")
		}
		if printed := w.calldata(CancelAll(w.ends), Options{}); !strings.Contains(printed[0][2], hexutil.Encode(governance.PackCancelAll())[2:]) {
			w.t.Errorf("for a multisig it gave %v", printed)
		}
		if said, err := w.try(CancelAll(w.ends), Options{}, time.Minute); err != nil {
			w.t.Fatalf("%v, after it said:\n%s", err, said)
		}
		if node.SetLag(0); len(w.plan(CancelShown(w.ends))) > 0 {
			w.t.Error("the change is still scheduled")
		}
	})
}

func TestFillingAGapReleasesNoResumeThatWaitsBehindIt(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		run(Pause(w.ends), false)
		start := w.Brindle.Tip().Number
		run(SetRefused(w.bridge, []common.Address{remitter}, true), false)
		run(Resume(w.bridge, w.ends, true), false)
		resume := node.Included[len(node.Included)-1]

		// A reorg drops both calls, and only the resume returns to the mempool.
		node.dropEarlierAtNextSend(start)
		node.onBlock = func() {
			if node.sends >= node.dropAfterSend {
				node.pool[resume.Nonce()], node.onBlock = resume, nil
			}
		}
		w.loses(w.refuse(relative), Options{ReplacePending: true})
		w.runReplacing(w.refuse(relative), true)
		if !w.Status(protocol.Brindle).Paused || node.nonce() <= resume.Nonce() {
			w.t.Error("the resume has been executed without the call before it")
		}
	})
}

// dead is a node that is out of reach.
type dead struct{ ethrpc.Client }

var errDead = errors.New("connection refused")

func (dead) Head(context.Context) (ethrpc.Header, error)                        { return ethrpc.Header{}, errDead }
func (dead) SuggestTip(context.Context) (*big.Int, error)                       { return nil, errDead }
func (dead) Nonce(context.Context, common.Address, common.Hash) (uint64, error) { return 0, errDead }
func (dead) EstimateGas(context.Context, ethereum.CallMsg, common.Hash) (uint64, error) {
	return 0, errDead
}

func (dead) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return nil, errDead
}
func (dead) Call(context.Context, ethereum.CallMsg, common.Hash) ([]byte, error) { return nil, errDead }
func (dead) HeaderByNumber(context.Context, uint64) (ethrpc.Header, error) {
	return ethrpc.Header{}, errDead
}
func (dead) Receipt(context.Context, common.Hash) (ethrpc.Receipt, error) {
	return ethrpc.Receipt{}, errDead
}
func (dead) Send(context.Context, *types.Transaction) error { return errDead }

func TestOneNodeOfThreeIsEnoughToActAndNotToConfirm(t *testing.T) {
	withSender(t, func(w *world, node *pooled, _ func(Task, bool) string) {
		var said strings.Builder
		options := Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000}
		for size := range uint32(2) {
			w.ends[0].list(node)
			w.schedule(adminKey.Address(), SetCheckpointSize(w.ends, 70+size))
			w.ends[0].list(node, dead{}, dead{})
			proposal, _ := propose(context.Background(), CancelAll(w.ends))
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			options.goesOn = size == 0 // as KeepCancelling does
			err := newSender(options).send(ctx, proposal.Calls, false)
			if cancel(); options.goesOn != (err == nil) || strings.Contains(said.String(), "done in block") || node.sends != int(size)+1 {
				t.Errorf("after %d transactions it gave %v, and said:\n%s", node.sends, err, &said)
			}
		}
	})
}

// forked is a node on a branch of its own.
type forked struct{ dead }

func (forked) Head(context.Context) (ethrpc.Header, error) {
	return ethrpc.Header{Number: 1, Hash: common.Hash{1}}, nil
}

func (f forked) HeaderByNumber(ctx context.Context, _ uint64) (ethrpc.Header, error) {
	return f.Head(ctx)
}

func TestOneNodeOfTwoCannotConfirmAPauseAgainstTheOther(t *testing.T) {
	withSender(t, func(w *world, node *pooled, _ func(Task, bool) string) {
		var said strings.Builder
		w.ends[0].list(node, forked{})
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		err := Run(ctx, Pause(w.ends), Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000})
		if err == nil || strings.Contains(said.String(), "done in block") || node.sends != 1 {
			t.Errorf("after %d transactions it gave %v, and said:\n%s", node.sends, err, &said)
		}
	})
}

// capping is one of several nodes of a pooled ledger. It refuses a fee over a limit, or else takes any and passes nothing on.
type capping struct {
	*pooled
	mu    *sync.Mutex
	limit *big.Int
}

func (c capping) Head(ctx context.Context) (ethrpc.Header, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pooled.Head(ctx)
}

func (c capping) Send(ctx context.Context, tx *types.Transaction) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.limit == nil {
		return nil
	} else if tx.GasFeeCap().Cmp(c.limit) > 0 {
		return bridgetest.Refusal("tx fee exceeds the configured cap")
	}
	return c.pooled.Send(ctx, tx)
}

func TestOneNodeOfThreeCannotHideTheOthersFeeCapFromAPause(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		var mu sync.Mutex
		good := capping{node, &mu, new(big.Int).Lsh(node.Tip().BaseFee, 1)}
		w.ends[0].list(capping{node, &mu, nil}, good, good)
		run(Pause(w.ends), false)
	})
}

// belated is a node that loses the first transaction, and passes the second on.
type belated struct {
	capping
	first *common.Hash
}

func (b belated) Send(ctx context.Context, tx *types.Transaction) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if *b.first = cmp.Or(*b.first, tx.Hash()); *b.first == tx.Hash() || b.sends > 0 {
		return nil
	}
	return b.pooled.Send(ctx, tx)
}

func TestACallIsFoundThoughMostNodesRefusedTheTransactionThatMadeIt(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		good := capping{node, new(sync.Mutex), big.NewInt(1)}
		w.ends[0].list(belated{good, new(common.Hash)}, good, good)
		if said := run(Pause(w.ends), false); !strings.Contains(said, "done in block") || node.sends != 1 {
			t.Errorf("after %d transactions, it said:\n%s", node.sends, said)
		}
	})
}
