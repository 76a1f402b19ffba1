package admin

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

func (p *pooled) nonce() uint64 { return p.Tip().State.Copy().GetNonce(adminKey.Address()) }

func rivalOf(tx *types.Transaction) *types.Transaction {
	return must.Get(keys.SignTx(adminKey, &types.DynamicFeeTx{
		ChainID: tx.ChainId(), Nonce: tx.Nonce(), To: new(adminKey.Address()), Gas: tx.Gas(), GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(),
	}))
}

func TestAnUrgentCallIsMadeOnceThoughItsReceiptIsLate(t *testing.T) {
	for name, task := range map[string]func(*world, common.Hash) Task{
		"pause":      func(w *world, _ common.Hash) Task { return Pause(w.ends) },
		"cancel":     func(w *world, id common.Hash) Task { return Cancel(w.ends, id) },
		"cancel-all": func(w *world, _ common.Hash) Task { return CancelAll(w.ends) },
	} {
		for how, before := range map[string]func(*types.Transaction) *types.Transaction{
			"accepted": nil, "refused": func(tx *types.Transaction) *types.Transaction { return tx },
		} {
			t.Run(name+", "+how, func(t *testing.T) {
				withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
					change := SetCheckpointSize(w.ends, 77)
					run(change, false)
					task, first := task(w, w.plan(change)[0].ID()), pool.nonce()
					w.ends[0].RPC = unindexed{&shared{pool, before}, 10}
					if said := run(task, false); !strings.Contains(said, "done in block") || pool.nonce() != first+1 {
						w.t.Errorf("it was made %d times, and said:\n%s", pool.nonce()-first, said)
					}
				})
			})
		}
	}
}

// unlisting is a node that hangs when it is asked for a block's transactions.
type unlisting struct{ ethrpc.Client }

func (unlisting) Contents(ctx context.Context, _ common.Hash) (ethrpc.Contents, error) {
	select {
	case <-ctx.Done():
	case <-time.After(5 * time.Second):
	}
	return ethrpc.Contents{}, errDead
}

func TestWithoutReceiptsOrBlocksOnlyAnUrgentCallIsSentAgain(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		w.ends[0].RPC = unlisting{unindexed{&shared{pooled: pool}, 1000}}
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		var said strings.Builder
		err := Run(ctx, SetRefused(w.bridge, []common.Address{remitter}, true), Options{Out: &said, Key: adminKey, MaxFeeGwei: 5_000})
		if err == nil || pool.sends != 1 || !strings.Contains(said.String(), "cannot tell whether") {
			w.t.Errorf("after %d transactions it gave %v, and said:\n%s", pool.sends, err, &said)
		}

		node := &contested{pooled: pool, isRefused: []bool{true}}
		w.ends[0].RPC = unlisting{node}
		if run(Pause(w.ends), false); node.waited > pollEvery+searchWithin {
			w.t.Errorf("a pause was sent again after %s", node.waited)
		}
	})
}

// listing is one of several nodes of a pooled ledger. It may leave a block's transactions out.
type listing struct {
	unindexed
	mu     *sync.Mutex
	isLiar bool
}

func (l listing) Head(ctx context.Context) (ethrpc.Header, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unindexed.Head(ctx)
}

func (l listing) Contents(ctx context.Context, block common.Hash) (ethrpc.Contents, error) {
	contents, err := l.unindexed.Contents(ctx, block)
	if l.isLiar {
		contents.Transactions = nil
	} else {
		time.Sleep(time.Millisecond)
	}
	return contents, err
}

func TestOneNodeOfThreeCannotHaveACallMadeAgain(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		honest := listing{unindexed: unindexed{&shared{pooled: pool}, 10}, mu: new(sync.Mutex)}
		liar := honest
		liar.isLiar = true
		w.ends[0].RPC = evmtest.Listed{Client: liar, Others: []ethrpc.Client{honest, honest}}
		sends := pool.sends
		if run(SetRefused(w.bridge, []common.Address{remitter}, true), false); pool.sends != sends+1 {
			w.t.Errorf("it was sent %d times", pool.sends-sends)
		}
	})
}

// A reorg puts the call into a block that is no later than the head at which it was signed.
func TestACallIsFoundBelowTheHeadThatItWasSentAt(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		first, at := pool.nonce(), pool.Tip().Number
		w.ends[0].RPC = unindexed{&shared{pool, func(tx *types.Transaction) *types.Transaction {
			pool.Rewind(at - 3)
			return tx
		}}, 12}
		if run(SetRefused(w.bridge, []common.Address{remitter}, true), false); pool.nonce() != first+1 {
			w.t.Errorf("the call was made %d times", pool.nonce()-first)
		}
	})
}

// Bug clients-87. Another command takes the nonce. As the call is sent with the next, a reorg gives the first to the call after all.
func TestACallIsMadeOnceThoughAReorgGivesItsNonceBack(t *testing.T) {
	var found error
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		var lost *types.Transaction
		at := pool.Tip().Number
		w.ends[0].RPC = &shared{pool, func(tx *types.Transaction) *types.Transaction {
			lost = tx
			return rivalOf(tx)
		}}
		pool.onBlock = func() {
			if lost != nil && pool.receipts[lost.Hash()].Block == 0 && pool.nonce() == lost.Nonce()+2 {
				pool.Reorg(int(pool.Tip().Number-at), false)
				again := pool.Included[len(pool.Included)-1]
				pool.pool[lost.Nonce()], pool.pool[again.Nonce()] = lost, again
			}
		}
		run(SetRefused(w.bridge, []common.Address{remitter}, true), false)
		time.Sleep(3 * time.Second)
		must.Get(pool.Head(w.t.Context()))
		if pool.receipts[lost.Hash()].Succeeded && pool.nonce() == lost.Nonce()+2 {
			found = errors.New("the call was made again")
		}
	})
	knownbug.Expect(t, "clients-87", "made again", found)
}

// Bug clients-88. The only node gives the call's receipt late, and hangs when it is asked for the block's transactions.
func TestAnUrgentCallIsFoundByItsEvent(t *testing.T) {
	for name, task := range map[string]func(*world, common.Hash) Task{
		"pause":      func(w *world, _ common.Hash) Task { return Pause(w.ends) },
		"cancel":     func(w *world, id common.Hash) Task { return Cancel(w.ends, id) },
		"cancel-all": func(w *world, _ common.Hash) Task { return CancelAll(w.ends) },
	} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				change := SetCheckpointSize(w.ends, 77)
				run(change, false)
				task, first := task(w, w.plan(change)[0].ID()), pool.nonce()
				node := &firstSent{Client: unindexed{&shared{pooled: pool}, 10}}
				w.ends[0].RPC = unlisting{logging{node, func(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
					logs, err := pool.Logs(ctx, query)
					for i, log := range logs { // The ledger makes its own hashes up.
						if log.BlockHash == pool.receipts[node.hash].BlockHash {
							logs[i].TxHash = node.hash
						}
					}
					return logs, err
				}}}
				if said := run(task, false); !strings.Contains(said, "done in block") || pool.nonce() != first+1 {
					w.t.Errorf("it was made %d times, and said:\n%s", pool.nonce()-first, said)
				}
			})
		})
	}
}

// logging is a node with a reply of its own to a request for logs.
type logging struct {
	ethrpc.Client
	logs func(context.Context, ethereum.FilterQuery) ([]types.Log, error)
}

func (l logging) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return l.logs(ctx, query)
}

// firstSent is a node that remembers the first transaction.
type firstSent struct {
	ethrpc.Client
	hash common.Hash
}

func (f *firstSent) Send(ctx context.Context, tx *types.Transaction) error {
	f.hash = cmp.Or(f.hash, tx.Hash())
	return f.Client.Send(ctx, tx)
}

// Another transaction has taken the pause's nonce, and no block is listed.
func TestTheSearchForItsEventHoldsUpNoPause(t *testing.T) {
	for _, name := range []string{"the logs hang", "it is in a replaced block", "another pause has one"} {
		t.Run(name, func(t *testing.T) {
			withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
				node := &contested{pooled: pool, isRefused: []bool{true}}
				first := &firstSent{Client: node}
				w.ends[0].RPC = unlisting{logging{first, func(ctx context.Context, _ ethereum.FilterQuery) ([]types.Log, error) {
					switch tip := pool.Tip(); name {
					case "it is in a replaced block":
						return []types.Log{{BlockNumber: tip.Number, BlockHash: common.Hash{1}, TxHash: first.hash}}, nil
					case "another pause has one":
						return []types.Log{{BlockNumber: tip.Number, BlockHash: tip.Hash, TxHash: common.Hash{1}}}, nil
					}
					<-ctx.Done()
					return nil, errDead
				}}}
				if run(Pause(w.ends), false); node.waited > pollEvery+searchWithin {
					w.t.Errorf("it was sent again after %s", node.waited)
				}
			})
		})
	}
}

// gossiped is one of several nodes that share a mempool, which takes each transaction once.
type gossiped struct {
	ethrpc.Client
	known *sync.Map
}

func (g gossiped) Send(ctx context.Context, tx *types.Transaction) error {
	if _, isKnown := g.known.LoadOrStore(tx.Hash(), true); isKnown {
		return nil
	}
	return g.Client.Send(ctx, tx)
}

func TestOneNodeOfThreeCannotHoldUpAPauseWithAnEvent(t *testing.T) {
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		honest := listing{unindexed: unindexed{&shared{pool, rivalOf}, 0}, mu: new(sync.Mutex)}
		first := &firstSent{Client: honest}
		node := gossiped{first, new(sync.Map)}
		liar := unlisting{logging{node, func(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
			block, err := honest.HeaderByNumber(ctx, query.ToBlock.Uint64())
			return []types.Log{{BlockNumber: block.Number, BlockHash: block.Hash, TxHash: first.hash}}, err
		}}}
		w.ends[0].RPC = evmtest.Listed{Client: liar, Others: []ethrpc.Client{unlisting{node}, unlisting{node}}}
		if run(Pause(w.ends), false); !w.Status(protocol.Brindle).Paused {
			w.t.Error("the Minter runs")
		}
	})
}

// Bug clients-88. The node leaves the pause's event out too.
func TestAPauseIsMadeOnceThoughNeitherItsReceiptNorItsBlockIsShown(t *testing.T) {
	var found error
	withSender(t, func(w *world, pool *pooled, run func(Task, bool) string) {
		first := pool.nonce()
		pool.Hide = func(types.Log) bool { return true }
		w.ends[0].RPC = unlisting{unindexed{&shared{pooled: pool}, 10}}
		if run(Pause(w.ends), false); pool.nonce() > first+1 {
			found = errors.New("the pause was made again")
		}
	})
	knownbug.Expect(t, "clients-88", "made again", found)
}
