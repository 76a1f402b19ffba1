package ledger_test

import (
	"context"
	"errors"
	"math/big"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

// slotGas is the state gas of a new storage slot under Amsterdam.
const slotGas = params.StorageCreationSize * params.CostPerStateByte

func startWith(t *testing.T, fork chain.Fork) *ledgertest.Cluster {
	return ledgertest.Start(t, ledgertest.Options{Followers: 1, Alloc: funded(), Adjust: func(c *ledger.Config) {
		c.Chain.Fork, c.Chain.MaxTxGas = fork, params.MaxTxGas
	}})
}

// published returns the block that the feed has for a receipt.
func published(t *testing.T, l *ledgertest.Cluster, receipt *types.Receipt) (block control.Block) {
	ctx, cancel := context.WithTimeout(t.Context(), ledgertest.Patience)
	defer cancel()
	found := errors.New("found")
	err := l.Control.Follow(ctx, func(p control.Publication) error {
		for _, block = range p.Blocks {
			if block.Hash() == receipt.BlockHash {
				return found
			}
		}
		return nil
	})
	if !errors.Is(err, found) {
		t.Fatal(err)
	}
	return block
}

// comeBack restarts a node on its disk, and then on an empty one. Each time it must execute a new block.
func comeBack(t *testing.T, l *ledgertest.Cluster, node *ledgertest.Node) {
	for _, isWiped := range []bool{false, true} {
		node.Stop()
		if isWiped {
			must.NoError(t, os.RemoveAll(node.Config.DataDir))
		}
		node.Start()
		head := node.AwaitReady().Head
		node.Await("to go on", func(s control.Status) bool { return s.Head.Number > head.Number })
		must.NoError(t, l.Control.AwaitCurrent(t.Context(), node.Control))
	}
}

func TestAmsterdamMetersStateGasApart(t *testing.T) {
	t.Parallel()
	l := startWith(t, chain.Amsterdam)
	client, user := dial(t, l.Nodes[1].HTTP), newWallet(0)
	if estimate := must.Get(client.EstimateGas(t.Context(), ethereum.CallMsg{From: user.address, To: &counter, Data: []byte{1}})); estimate < slotGas {
		t.Errorf("a new slot is estimated at %d gas", estimate)
	}
	receipt := awaitReceipt(t, client, send(t, client, user.next(func(tx *types.DynamicFeeTx) { tx.Gas = 2 * params.MaxTxGas })))
	block := published(t, l, receipt)
	if gas := block.Gas; gas.State != slotGas || gas.Execution != receipt.GasUsed-slotGas || block.GasUsed() != slotGas {
		t.Errorf("a transaction of %d gas makes a block of %d, with %+v", receipt.GasUsed, block.GasUsed(), gas)
	}
	if header := must.Get(client.HeaderByHash(t.Context(), receipt.BlockHash)); header.Hash() != receipt.BlockHash || header.SlotNumber == nil {
		t.Errorf("the header is %+v", header)
	}
}

func TestAForkBeginsWhenItIsToldAndOutlastsReorgsAndRestarts(t *testing.T) {
	t.Parallel()
	l := startWith(t, chain.AmsterdamLater)
	follower := l.Nodes[1]
	client := dial(t, follower.HTTP)
	large := newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.Gas = params.MaxTxGas + 1 })
	expectError(t, client.SendTransaction(t.Context(), large), "gas limit too high")
	before := follower.Await("to have a block", func(s control.Status) bool { return s.Head.Number > 0 }).Head

	at := must.Get(l.Control.ScheduleFork(t.Context(), 1))
	if again := must.Get(l.Control.ScheduleFork(t.Context(), at+100)); at <= before.Time || again != at {
		t.Fatalf("after a block at %d, the fork is at %d and then at %d", before.Time, at, again)
	}
	for _, node := range l.Nodes {
		node.Await("to fork", func(s control.Status) bool { return s.Head.Time >= at })
	}
	if receipt := awaitReceipt(t, client, send(t, client, large)); receipt.GasUsed < slotGas {
		t.Errorf("a new slot took %d gas", receipt.GasUsed)
	}
	head := must.Get(l.Control.Halt(t.Context(), true)).Head
	must.Get(l.Control.Reorg(t.Context(), control.Reorg{Depth: int(head.Number)}))
	must.Get(l.Control.Halt(t.Context(), false))
	comeBack(t, l, follower)
	for number := range head.Number + 1 {
		header := must.Get(dial(t, follower.HTTP).HeaderByNumber(t.Context(), new(big.Int).SetUint64(number)))
		if (header.BlockAccessListHash != nil) != (header.Time >= at) {
			t.Errorf("with the fork at %d, block %d is %+v", at, number, header)
		}
	}
}

func TestEveryNodeAgreesOnACounterfeitAndNoReorgUndoesIt(t *testing.T) {
	t.Parallel()
	for _, fork := range []chain.Fork{chain.Osaka, chain.Amsterdam} {
		l := startWith(t, fork)
		follower := l.Nodes[1]
		order := control.Counterfeit{Token: counter, Slots: [2]common.Hash{{}, {1}}, Amount: 500, Key: "once"}
		number := must.Get(l.Control.Counterfeit(t.Context(), order))
		follower.Await("to have the block", func(s control.Status) bool { return s.Head.Number >= number })
		if again := must.Get(l.Control.Counterfeit(t.Context(), order)); again != number {
			t.Errorf("one key counterfeited in blocks %d and %d", number, again)
		}
		head := must.Get(l.Control.Halt(t.Context(), true)).Head
		must.Get(l.Control.Reorg(t.Context(), control.Reorg{Depth: int(head.Number)}))
		must.Get(l.Control.Halt(t.Context(), false))
		comeBack(t, l, follower)
		if word := must.Get(dial(t, follower.HTTP).StorageAt(t.Context(), counter, common.Hash{}, nil)); new(big.Int).SetBytes(word).Uint64() != 500 {
			t.Errorf("under %s the slot holds %x", fork, word)
		}
	}
}
