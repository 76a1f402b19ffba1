package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/big"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
)

var adminKey = evmtest.Key("admin")

// pooled is a node with a mempool for one account, on a ledger that makes a block a second.
type pooled struct {
	*evmtest.Node
	pool     map[uint64]*types.Transaction // by nonce
	receipts map[common.Hash]ethrpc.Receipt
	last     time.Time
	onBlock  func()
	sends    int
	// dropAfterSend is the send after which a reorg drops the last block, or the last dropDepth.
	dropAfterSend, dropDepth int
}

func (p *pooled) Head(ctx context.Context) (ethrpc.Header, error) {
	for ; time.Since(p.last) >= time.Second; p.last = p.last.Add(time.Second) {
		nonce := p.Tip().State.Copy().GetNonce(adminKey.Address())
		tx := p.pool[nonce]
		delete(p.pool, nonce)
		p.Mempool = tx
		if p.Pass(1); tx != nil {
			p.receipts[tx.Hash()] = ethrpc.Receipt{Block: p.Tip().Number, BlockHash: p.Tip().Hash, Succeeded: len(p.Tip().Logs) > 0}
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

func (p *pooled) Contents(ctx context.Context, block common.Hash) (ethrpc.Contents, error) {
	header, err := p.HeaderByHash(ctx, block)
	contents := ethrpc.Contents{Parent: header.Parent}
	for tx, receipt := range p.receipts {
		if receipt.BlockHash == block {
			contents.Transactions = append(contents.Transactions, tx)
		}
	}
	return contents, err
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
		w.carryOut(theAdmin, NominateAdmin(w.ends, adminKey.Address()))
		w.carryOut(adminKey.Address(), Accept(w.ends, Admin, adminKey.Address()))
		w.Must(w.Brindle.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetBalance(adminKey.Address(), uint256.NewInt(1<<62), 0) }}))
		w.Brindle.Pass(32)
		node := &pooled{Node: w.Brindle, pool: map[uint64]*types.Transaction{}, receipts: map[common.Hash]ethrpc.Receipt{}, last: time.Now()}
		w.ends[0].RPC = node

		test(w, node, func(task Task, wait bool) string {
			t.Helper()
			patience := 20 * time.Second // of blocks, beyond finality
			if wait {
				patience += 2 * 32 * time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			var said strings.Builder
			if err := Run(ctx, task, Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000, Wait: wait, UntilFinal: wait}); err != nil {
				t.Fatalf("%v, after it said:\n%s", err, &said)
			}
			return said.String()
		})
	})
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
			task := refuse(w, remitter, relative)
			if said := run(task, false); len(w.plan(task)) > 0 || !strings.Contains(said, "is gone") {
				w.t.Errorf("it exited 0 with a call not made:\n%s", said)
			}
		},
		"the call of an earlier command, whose nonce this one follows": func(w *world, node *pooled, run func(Task, bool) string) {
			run(refuse(w, remitter), false)
			node.dropAfterSend = 2
			task := refuse(w, remitter, relative)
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
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		rotate := Rotate(w.ends, Rotation{Remove: []common.Address{evmtest.Key(0).Address()}, Add: []common.Address{newcomer}})
		run(Pause(w.ends), false)
		run(rotate, false)
		w.Brindle.Pass(2)
		run(rotate, false)
		node.dropAfterSend = node.sends + 1
		err := Run(w.t.Context(), Resume(w.bridge, w.ends, true), Options{Out: io.Discard, Key: adminKey, MaxFeeGwei: 5_000})
		if err == nil || !strings.Contains(err.Error(), "dropped an earlier transaction") || !w.Status(protocol.Brindle).Paused {
			w.t.Errorf("the old key is a signer again, and resume gave %v", err)
		}
	})
}

// dropEarlierAtNextSend has a reorg drop the last blocks just as the next transaction reaches the mempool, where it then stays.
func (p *pooled) dropEarlierAtNextSend(since uint64) {
	p.dropAfterSend, p.dropDepth = p.sends+1, int(p.Tip().Number-since)
}

func TestACallBehindDroppedTransactionsLeavesNoCopyToUndoALaterCommand(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		start := w.Brindle.Tip().Number
		run(SetRefused(w.bridge, []common.Address{remitter, newcomer}, true), false)
		node.dropEarlierAtNextSend(start)
		run(SetRefused(w.bridge, []common.Address{relative}, true), false)

		admit := SetRefused(w.bridge, []common.Address{relative}, false)
		run(admit, false)
		time.Sleep(5 * time.Second)
		if left := w.plan(admit); len(left) > 0 {
			w.t.Errorf("an old transaction has undone the call to %s", left[0].Summary)
		}
	})
}

func TestAResumeThatHasFailedDoesNotFollowTheKeysNextCall(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		run(Pause(w.ends), false)
		start := w.Brindle.Tip().Number
		run(SetRefused(w.bridge, []common.Address{remitter}, true), false)
		node.dropEarlierAtNextSend(start)
		if Run(w.t.Context(), Resume(w.bridge, w.ends, true), Options{Out: io.Discard, Key: adminKey, MaxFeeGwei: 5_000}) == nil {
			w.t.Fatal("it resumed in the place of a dropped call")
		}
		run(SetRefused(w.bridge, []common.Address{relative}, true), false)
		time.Sleep(5 * time.Second)
		if _, err := node.Head(w.t.Context()); err != nil || !w.Status(protocol.Brindle).Paused {
			w.t.Errorf("the resume that failed has been executed after all (%v)", err)
		}
	})
}

// A guardian who is alerted of a change runs the command within seconds, so a head that is merely recent proves nothing.
func TestANodeThatLagsDoesNotSayThatThereIsNothingToCancel(t *testing.T) {
	for _, lagging := range protocol.Sides {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, audittest.New(t))
			w.Ashgrove.Pass(40)
			w.Brindle.Pass(1)
			w.schedule(theAdmin, SetCheckpointSize(w.ends[lagging:lagging+1], 77))
			w.Source(lagging.Outbound()).SetLag(20 * time.Second)
			for _, contract := range w.ends {
				contract.RPC = ticking{w.Source(contract.Side.Outbound())}
			}
			var said strings.Builder
			if err := Run(t.Context(), CancelAll(w.ends), Options{Out: &said, Calldata: true}); err != nil || !strings.Contains(said.String(), "cancel all 1") {
				t.Errorf("with a lagging node of %s it gave %v, and said:\n%s", lagging, err, &said)
			}
		})
	}
}

// choosy is a node that fails to take the first transaction for one nonce.
type choosy struct {
	*pooled
	nonce  uint64
	failed bool
}

func (c *choosy) Send(ctx context.Context, tx *types.Transaction) error {
	if tx.Nonce() == c.nonce && !c.failed {
		c.failed = true
		return errors.New("try again later")
	}
	return c.pooled.Send(ctx, tx)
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
		w.ends[0].RPC = &choosy{pooled: node, nonce: resume.Nonce()}
		run(SetRefused(w.bridge, []common.Address{relative}, true), false)
		if !w.Status(protocol.Brindle).Paused {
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

func TestOneNodeOfThreeIsEnoughToActAndNotToConfirm(t *testing.T) {
	withSender(t, func(w *world, node *pooled, _ func(Task, bool) string) {
		var said strings.Builder
		options := Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000}
		for size := range uint32(2) {
			w.ends[0].RPC = node
			w.schedule(adminKey.Address(), SetCheckpointSize(w.ends, 70+size))
			w.ends[0].RPC = evmtest.Listed{Client: node, Others: []ethrpc.Client{dead{}, dead{}}}
			proposal, _ := CancelAll(w.ends)(context.Background())
			ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
			options.goesOn = size == 0 // as KeepCancelling does
			_, err := options.sendInOrder(ctx, proposal.Calls)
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
		w.ends[0].RPC = evmtest.Listed{Client: node, Others: []ethrpc.Client{forked{}}}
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
		return errors.New("tx fee exceeds the configured cap")
	}
	return c.pooled.Send(ctx, tx)
}

func TestOneNodeOfThreeCannotHideTheOthersFeeCapFromAPause(t *testing.T) {
	withSender(t, func(w *world, node *pooled, run func(Task, bool) string) {
		var mu sync.Mutex
		good := capping{node, &mu, new(big.Int).Lsh(node.Tip().BaseFee, 1)}
		w.ends[0].RPC = evmtest.Listed{Client: capping{node, &mu, nil}, Others: []ethrpc.Client{good, good}}
		run(Pause(w.ends), false)
	})
}

// Ashgrove's node stands still, with a head that a limit of an hour lets pass.
func TestNothingIsConcludedFromAnIdleLedgersOldBlockButCallsAreSent(t *testing.T) {
	withSender(t, func(w *world, _ *pooled, _ func(Task, bool) string) {
		ashgrove := w.bridge[protocol.Ashgrove]
		w.schedule(adminKey.Address(), SetCheckpointSize(w.ends, 77))
		began := time.Now()
		for _, contract := range w.bridge {
			contract.Fresh = ethrpc.Freshness{MaxAge: time.Hour, Now: func() time.Time {
				return time.Unix(int64(max(w.Ashgrove.Tip().Time+5, w.Brindle.Tip().Time)), 0).Add(time.Since(began))
			}}
		}
		var said strings.Builder
		err := Run(w.t.Context(), CancelAll(w.bridge[:]), Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000})
		if !errors.Is(err, ethrpc.ErrCannotTell) || strings.Contains(err.Error(), "brindle") || !strings.Contains(said.String(), "brindle: done") {
			t.Errorf("a cancellation gave %v, and said:\n%s", err, &said)
		}
		if err := AwaitNewBlocks(w.t.Context(), []*Contract{ashgrove})[0]; !errors.Is(err, ethrpc.ErrCannotTell) {
			t.Errorf("the wait before an audit gave %v", err)
		}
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
		w.ends[0].RPC = evmtest.Listed{Client: belated{good, new(common.Hash)}, Others: []ethrpc.Client{good, good}}
		if said := run(Pause(w.ends), false); !strings.Contains(said, "done in block") || node.sends != 1 {
			t.Errorf("after %d transactions, it said:\n%s", node.sends, said)
		}
	})
}

// The same node and clock as below, but no signer is heard, and the node shares the clock.
func TestASlowClockDoesNotHideTheLagFromTheAdminWithoutSigners(t *testing.T) {
	var found error
	withSender(t, func(w *world, _ *pooled, _ func(Task, bool) string) {
		began, stamped := time.Now(), time.Unix(int64(w.Brindle.Tip().Time), 0)
		w.ends[0].Fresh = ethrpc.Freshness{Now: func() time.Time { return stamped.Add(time.Since(began)) }}
		w.ends[0].SlowBy = func() time.Duration { return (feed.Reader{}).Lead(w.t.Context(), nil).By }
		if AwaitNewBlocks(w.t.Context(), w.ends)[0] == nil {
			found = errors.New("a block that may be from before the question passed for new")
		}
	})
	knownbug.Expect(t, "clients-24", "passed for new", found)
}

// Brindle's node keeps making blocks, which are as late as this clock. The signers' clocks are right, or absurd.
func TestASlowClockDoesNotHideTheLagFromTheAdmin(t *testing.T) {
	for _, slowBy := range []time.Duration{2 * time.Minute, math.MaxInt64} {
		withSender(t, func(w *world, _ *pooled, run func(Task, bool) string) {
			began, stamped := time.Now(), time.Unix(int64(w.Brindle.Tip().Time), 0)
			w.ends[0].Fresh = ethrpc.Freshness{Now: func() time.Time { return stamped.Add(time.Since(began)) }}
			w.ends[0].SlowBy = func() time.Duration { return slowBy }
			if err := Run(w.t.Context(), CancelAll(w.ends), Options{Out: io.Discard}); !errors.Is(err, ethrpc.ErrCannotTell) {
				t.Errorf("a cancellation gave %v", err)
			}
			if err := AwaitNewBlocks(w.t.Context(), w.ends)[0]; !errors.Is(err, ethrpc.ErrCannotTell) {
				t.Errorf("the wait before an audit gave %v", err)
			}
			run(Pause(w.ends), false)
			run(Resume(w.bridge, w.ends, true), false)
			run(SetCheckpointSize(w.ends, 77), false)
			run(CancelAll(w.ends), false)
		})
	}
}
