package sending

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

type poolRefusal string

func (r poolRefusal) Error() string { return string(r) }

func (poolRefusal) ErrorCode() int { return -32000 }

// sequencer is a miner that makes blocks only when it is told to, and never takes back a transaction that a reorg dropped.
type sequencer struct {
	*miner
	isDropped map[common.Hash]bool
}

func (s *sequencer) Head(ctx context.Context) (ethrpc.Header, error) {
	defer s.serve()()
	return s.Node.Head(ctx)
}

func (s *sequencer) Send(_ context.Context, tx *types.Transaction) error {
	defer s.serve()()
	key := poolKey{enginetest.Alice.Address(), tx.Nonce()}
	switch rival := s.pool[key]; {
	case s.isDropped[tx.Hash()]:
		return poolRefusal("dropped by a reorg")
	case tx.Nonce() < s.Tip().State.GetNonce(key.from):
		return poolRefusal("nonce too low")
	case rival != nil && rival.Hash() != tx.Hash() && tx.GasTipCapCmp(rival) <= 0:
		return poolRefusal("replacement transaction underpriced")
	}
	s.pool[key] = tx
	return nil
}

// chained is Alice's chain on one ledger.
type chained struct {
	*live
	side    protocol.Side
	node    *sequencer
	batches []LinkedBatch
	numbers uint64
	unpaid  map[int][]int // of each settled batch
}

func goChained(t *testing.T, side protocol.Side, test func(*chained)) {
	goLive(t, audittest.NewDeep(t, [3]uint32{3, 4, 5}, enginetest.Alice.Address()), func(w *live) {
		c := &chained{live: w, side: side, node: &sequencer{w.nodes[side], map[common.Hash]bool{}}, unpaid: map[int][]int{}}
		if side == protocol.Ashgrove {
			c.asAlice(w.Deployment.Ashgrove.Token, reading.Token.PackApprove(w.InService(side), math.MaxBig256))
		}
		test(c)
	})
}

func (c *chained) asAlice(to common.Address, data []byte) {
	must.NoError(c.t, c.node.Mine(evmtest.Tx{From: enginetest.Alice.Address(), To: to, Data: data}))
}

// start runs a chain in a client of its own, and gives it all the batches so far.
func (c *chained) start() (_ *Chain, stop func()) {
	nodes := [2]*ethrpc.Quorum{ethrpc.NewQuorum(c.nodes[0]), ethrpc.NewQuorum(c.nodes[1])}
	nodes[c.side] = ethrpc.NewQuorum(c.node)
	chain := clientOf(c.World, nodes[0], nodes[1]).NewChain(enginetest.Alice, c.side, reading.LinkHash{})
	for i := range c.batches {
		c.addTo(chain, i)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	go chain.Run(ctx)
	return chain, func() { cancel(); synctest.Wait() }
}

func (c *chained) addTo(chain *Chain, i int) {
	must.NoError(c.t, chain.Add(c.batches[i], func(unpaid []int) {
		c.node.mu.Lock()
		defer c.node.mu.Unlock()
		c.unpaid[i] = unpaid
	}))
}

// add adds batches of payments of a dollar.
func (c *chained) add(chain *Chain, batches int, size uint64, instant bool) {
	for range batches {
		batch := LinkedBatch{Link: reading.NewLink(chain.End()), Instant: instant}
		for i, o := range numbered(c.side.Outbound(), "chain", c.numbers, size) {
			batch.Orders = append(batch.Orders, LinkedOrder{To: o.To, Tag: reading.Tag{1, 2, byte(len(c.batches) + 1), byte(i + 1)}, Amount: o.Amount, Ref: o.Ref(), Tail: reading.Tag{byte(len(c.batches) % 2 * i)}})
		}
		c.numbers, c.batches = c.numbers+size, append(c.batches, batch)
		c.addTo(chain, len(c.batches)-1)
	}
}

// rest lets the clients do all that they would before the next block. It ends between two of their polls, so the test can
// use the world until it rests again. Taking the locks shows that order to the race detector.
func (c *chained) rest() {
	for _, node := range c.nodes {
		node.serve()()
	}
	time.Sleep(3*time.Second + time.Microsecond)
	synctest.Wait()
}

func (c *chained) blocks(count int) {
	for range count {
		c.rest()
		done := c.node.serve()
		c.node.mine()
		done()
	}
	c.rest()
}

// reorg empties the last blocks. The transactions that it does not drop go back to the mempool.
func (c *chained) reorg(depth int, drops func(*types.Transaction) bool) {
	defer c.node.serve()()
	c.node.Reorg(depth, false)
	next := c.node.Tip().State.GetNonce(enginetest.Alice.Address())
	c.node.mined = slices.DeleteFunc(c.node.mined, func(tx *types.Transaction) bool {
		if tx.Nonce() >= next && drops(tx) {
			c.node.isDropped[tx.Hash()] = true
		} else if tx.Nonce() >= next {
			c.node.pool[poolKey{enginetest.Alice.Address(), tx.Nonce()}] = tx
		}
		return tx.Nonce() >= next
	})
}

func (c *chained) expectAllRan(chain *Chain, transactions int) {
	c.t.Helper()
	if last := must.Get(chain.client.LastLink(c.ctx, c.side, enginetest.Alice.Address())); last.Hash != chain.End() || len(c.node.mined) != transactions {
		ran := 1 + slices.IndexFunc(c.batches, func(b LinkedBatch) bool { return b.Link.Hash() == last.Hash })
		c.t.Fatalf("%d of %d batches ran, in %d transactions and not %d: %v", ran, len(c.batches), len(c.node.mined), transactions, chain.Trouble())
	}
}

func (c *chained) expectSettled(unpaid map[int][]int) {
	c.t.Helper()
	c.blocks(5)
	for i := range c.batches {
		if got, isSettled := c.unpaid[i]; !isSettled || !slices.Equal(got, unpaid[i]) {
			c.t.Errorf("batch %d: settled is %t, and %v are unpaid instead of %v", i, isSettled, got, unpaid[i])
		}
	}
}

func TestAChainFillsOneBlockAndSettlesOnlyOnceFinal(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		chain, _ := c.start()
		c.add(chain, 1, 1, false) // It fills storage that was empty.
		c.blocks(1)
		c.add(chain, 6, maxLinked, false)
		c.blocks(1)
		c.expectAllRan(chain, 7)
		c.expectQueued(protocol.Deposits, 6_001*enginetest.Dollar)
		if declared := c.node.mined[6].Gas(); declared > c.node.lastGas*6/5 {
			c.t.Errorf("a batch declares %d gas and uses %d", declared, c.node.lastGas)
		}
		if c.blocks(3); len(c.unpaid) != 1 {
			c.t.Errorf("%d batches are settled, and one is final", len(c.unpaid))
		}
		c.expectSettled(nil)
	})
}

func TestAHeadCostsAChainTheSameWhateverIsInFlight(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		chain, _ := c.start()
		cost := func(batches int) int {
			c.add(chain, batches, 2, false)
			c.rest()
			before := c.node.requests
			c.expectSettled(nil)
			return c.node.requests - before
		}
		if one, many := cost(1), cost(60); many > one+one/10 {
			c.t.Errorf("seeing one batch to its end took %d requests, and 60 took %d", one, many)
		}
	})
}

func TestAChainMendsAReorgInOneBlockWithoutWaste(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		chain, _ := c.start()
		for range 2 {
			c.add(chain, 20, 3, false)
			c.blocks(1)
		}
		c.add(chain, 5, 3, false)
		c.rest()
		random := rand.New(rand.NewPCG(1, 2))
		c.reorg(2, func(*types.Transaction) bool { return random.IntN(2) == 0 })
		c.blocks(1)
		c.expectAllRan(chain, 45)
		c.expectSettled(nil)
	})
}

func TestAChainSharesItsNoncesAndFillsOneThatAnotherCallHasLeft(t *testing.T) {
	goChained(t, protocol.Brindle, func(c *chained) {
		chain, _ := c.start()
		c.add(chain, 2, 3, true)
		c.rest()
		other := make(chan Sent, 1)
		go func() {
			other <- must.Get(chain.client.Send(c.ctx, enginetest.Alice, Burn(enginetest.Sender, enginetest.Dollar, "other")))
		}()
		c.rest()
		c.add(chain, 2, 3, false)
		c.blocks(1)
		c.expectAllRan(chain, 5)

		ended := <-other
		c.reorg(1, func(tx *types.Transaction) bool { return tx.Hash() == ended.Tx })
		c.blocks(1)
		c.expectAllRan(chain, 5)
		c.expectQueued(protocol.Payouts, 6*enginetest.Dollar)
	})
}

func TestASuccessorSendsNoCopyOfWhatIsInTheMempool(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		old, kill := c.start()
		c.add(old, 10, 3, false)
		c.rest()
		kill()
		c.add(old, 2, 3, false) // stored, and never sent

		chain, _ := c.start()
		c.add(chain, 3, 3, false)
		c.blocks(2)
		c.expectAllRan(chain, 15)
		c.expectSettled(nil)
	})
}

func TestAChainThatWasOvertakenSendsNothing(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		chain, _ := c.start()
		cut := make(chan reading.ChainEnd, 1)
		go func() { cut <- must.Get(chain.client.CutChain(c.ctx, enginetest.Alice, c.side)) }()
		if c.blocks(4); len(cut) > 0 {
			c.t.Fatal("the cut is reported before it is final")
		}
		c.add(chain, 2, 3, false)
		c.blocks(1)
		_, err := chain.Check(c.ctx, nil, CheckOptions{})
		if len(cut) != 1 || len(c.node.mined) != 1 || !errors.Is(err, ErrOtherChain) || !errors.Is(chain.Trouble(), ErrOtherChain) {
			c.t.Errorf("%d cuts, %d transactions, and the errors %v and %v", len(cut), len(c.node.mined), err, chain.Trouble())
		}
	})
}

func TestABatchThatRevertsGoesAgainWithoutItsBadOrders(t *testing.T) {
	goChained(t, protocol.Brindle, func(c *chained) {
		chain, _ := c.start()
		c.add(chain, 1, 3, true)
		c.add(chain, 1, 1, true)
		c.add(chain, 1, 3, false)
		c.rest()
		refused, other := c.batches[0].Orders[0].To, c.batches[0].Orders[1].To
		c.Must(c.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
		c.blocks(2)
		c.expectAllRan(chain, 6)
		c.expectSettled(map[int][]int{0: {0}, 1: {0}})
		if got := must.Get(chain.client.Balance(c.ctx, other)).Brindle.Tokens; got != enginetest.Dollar {
			c.t.Errorf("a good recipient got %s", got)
		}

		last := must.Get(chain.client.LastLink(c.ctx, c.side, enginetest.Alice.Address()))
		readBack := func() (links []reading.LoggedLink, _ error) {
			for page, err := range chain.client.LinksBack(c.ctx, c.side, enginetest.Alice.Address(), last) {
				if links = append(links, page...); err != nil {
					return nil, err
				}
			}
			return links, nil
		}
		links := must.Get(readBack())
		slices.Reverse(links)
		for i, skipped := range []int{1, 1, 0} {
			batch := c.batches[i]
			isSame := slices.EqualFunc(links[i].Payments, batch.Orders[skipped:], func(p reading.TaggedPayment, o LinkedOrder) bool {
				return o == LinkedOrder{To: p.To, Tag: p.Tag, Amount: p.Amount, Ref: p.Ref, Tail: p.Tail} && p.Instant == batch.Instant
			})
			if !isSame || links[i].Previous.Hash != batch.Link.Previous {
				c.t.Errorf("batch %d reads back as %+v", i, links[i])
			}
		}
		c.node.Hide = func(log types.Log) bool { return log.Topics[0] == reading.PaidTopic }
		if _, err := readBack(); !errors.Is(err, reading.ErrNoLog) {
			c.t.Errorf("a node that leaves out payments gives %v", err)
		}
	})
}

func TestAChainWaitsOutAPauseAndApprovesOnce(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		c.asAlice(c.Deployment.Ashgrove.Token, reading.Token.PackApprove(c.InService(c.side), common.Big0))
		c.OnBoth(bridge.Endpoint.PackPause())
		chain, _ := c.start()
		c.add(chain, 4, 3, false)
		if c.blocks(3); chain.Trouble() == nil || len(c.node.mined) != 1 {
			c.t.Fatalf("in a pause, %d transactions ran and the trouble is %v", len(c.node.mined), chain.Trouble())
		}
		c.Resume()
		c.blocks(1)
		c.expectAllRan(chain, 5)
		c.expectSettled(nil)
	})
}

func TestAChainGoesOnAfterAMove(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		old, stop := c.start()
		c.add(old, 1, 3, false)
		c.blocks(1)
		c.add(old, 2, 3, false)
		c.rest()
		c.Move(protocol.Sides[:]...)
		if c.blocks(1); !errors.Is(old.Trouble(), reading.ErrMoved) {
			c.t.Fatalf("with the old file, the trouble is %v", old.Trouble())
		}
		stop()
		c.start()
		c.blocks(2)
		c.expectSettled(nil)
		c.expectQueued(protocol.Deposits, 9*enginetest.Dollar)
	})
}

func TestCheckJudgesEachOrderByItself(t *testing.T) {
	goChained(t, protocol.Brindle, func(c *chained) {
		refused := common.Address{0xbb}
		c.Must(c.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(refused, true)))
		must.Get(c.send(Burn(enginetest.Sender, enginetest.Dollar, "paid")))
		chain, _ := c.start()
		c.add(chain, 1, 4, true) // It stays pending, and leaves six dollars.
		orders := []Order{
			Burn(enginetest.Sender, 3*enginetest.Dollar, ""), Burn(refused, enginetest.Dollar, ""), Burn(common.Address{}, enginetest.Dollar, ""), Burn(enginetest.Sender, 300_000*enginetest.Dollar, ""),
			Burn(enginetest.Sender, enginetest.Dollar, "paid"), Burn(enginetest.Sender, enginetest.Dollar, " unclean"), Burn(enginetest.Sender, 4*enginetest.Dollar, ""), Burn(enginetest.Sender, enginetest.Dollar, ""), Burn(enginetest.Sender, enginetest.Dollar, "new"),
		}
		for instant, want := range map[bool][]Obstacle{
			false: {"", "", RecipientRefused, AmountOutOfRange, ReferenceUsed, InvalidReference, FundsShort, "", ""},
			true:  {"", RecipientRefused, RecipientRefused, AmountOutOfRange, ReferenceUsed, InvalidReference, FundsShort, FundsShort, InvalidReference},
		} {
			checked := must.Get(chain.Check(c.ctx, orders, CheckOptions{Instant: instant, Reserve: audittest.Opening - 11*enginetest.Dollar}))
			if !slices.EqualFunc(checked.Verdicts, want, func(v Verdict, o Obstacle) bool { return v.Obstacle == o }) {
				c.t.Errorf("instant is %t, and the verdicts are %v", instant, checked.Verdicts)
			}
		}
		c.rest()
		before := c.node.requests + c.nodes[protocol.Ashgrove].requests
		c.Ashgrove.Down = true
		must.Get(chain.Check(c.ctx, numbered(protocol.Payouts, "many", 0, 1_000), CheckOptions{Instant: true}))
		if requests := c.node.requests + c.nodes[protocol.Ashgrove].requests - before; requests > 11 {
			c.t.Errorf("1,000 orders took %d requests", requests)
		}
	})
}

// Each gap in the numbers starts a group, and 500 groups take more gas than a transaction may have.
func TestABatchWithManyBadOrdersStillFitsATransaction(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		batch := LinkedBatch{Link: reading.NewLink(reading.LinkHash{})}
		for i, o := range numbered(protocol.Deposits, "gaps", 0, maxLinked) {
			batch.Orders = append(batch.Orders, LinkedOrder{To: []common.Address{o.To, {}}[i%2], Amount: enginetest.Dollar, Ref: o.Ref()})
		}
		c.batches = append(c.batches, batch)
		chain, _ := c.start()
		c.add(chain, 1, 1, false)
		c.blocks(6)
		c.expectAllRan(chain, 2)
		if gas := c.node.mined[0].Gas(); gas > params.MaxTxGas-200_000 {
			c.t.Errorf("it asks for %d gas", gas)
		}
		c.expectQueued(protocol.Deposits, protocol.Amount(1+maxLinked-len(c.unpaid[0]))*enginetest.Dollar)
	})
}

func TestABatchLeavesOutOnlyItsBadOrdersHoweverMany(t *testing.T) {
	for _, side := range protocol.Sides {
		t.Run(side.String(), func(t *testing.T) {
			goChained(t, side, func(c *chained) {
				batch := LinkedBatch{Link: reading.NewLink(reading.LinkHash{})}
				for i, o := range numbered(side.Outbound(), "gaps", 0, 1_000) {
					batch.Orders = append(batch.Orders, LinkedOrder{To: []common.Address{o.To, {}}[i%2], Amount: enginetest.Dollar, Ref: o.Ref()})
				}
				batch.Orders = batch.Orders[:batch.fitWithGaps(tariff.At(ethrpc.Header{}))]
				c.batches = append(c.batches, batch)
				chain, _ := c.start()
				c.blocks(16)
				c.expectAllRan(chain, 1)
				c.t.Logf("%d orders asked for %d gas", len(batch.Orders), c.node.mined[0].Gas())
				c.expectQueued(side.Outbound(), protocol.Amount((len(batch.Orders)+1)/2)*enginetest.Dollar)
			})
		})
	}
}

func TestABatchKeepsTheOrdersThatTheNewestBlockHasFunded(t *testing.T) {
	goChained(t, protocol.Ashgrove, func(c *chained) {
		alice, keeper, token := enginetest.Alice.Address(), common.Address{0x4b}, c.Deployment.Ashgrove.Token
		chain, _ := c.start()
		c.rest()
		all := new(big.Int).SetUint64(uint64(must.Get(chain.Unspent(c.ctx))))
		c.asAlice(token, reading.Token.PackTransfer(keeper, all))
		c.rest()
		// The chain's own look at the head is from just before this block.
		must.NoError(c.t, c.node.Mine(evmtest.Tx{From: keeper, To: token, Data: reading.Token.PackTransfer(alice, all)}))
		checked := must.Get(chain.Check(c.ctx, numbered(protocol.Deposits, "chain", 0, 3), CheckOptions{}))
		if slices.ContainsFunc(checked.Verdicts, func(v Verdict) bool { return v.Err != nil }) {
			c.t.Fatalf("the verdicts are %+v", checked.Verdicts)
		}
		c.add(chain, 1, 3, false)
		c.blocks(1)
		c.expectSettled(nil)
	})
}
