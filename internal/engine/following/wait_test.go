package following

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// dropFor tells a waiter, at one block after another, that its deposit has left the world's newest block. It returns how the
// wait ended, and what it last reported. Meanwhile does something on the new branch.
func dropFor(t *testing.T, blocks int, denial error, meanwhile func(*audittest.World, *Follower)) (last []transfer.Transfer, _ error) {
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	w.Must(w.Ashgrove.Mine(enginetest.Paying(enginetest.Creditor, protocol.Unit, "rent")))
	c := inMemory(w)
	was := must.Get(c.StatusOf(t.Context(), enginetest.FirstDeposit))
	waiting := waiter{client: c, tx: was.Source.Hash, inBlock: &was}
	w.Ashgrove.Reorg(1, false)
	meanwhile(w, c)
	for range blocks {
		if over, err := waiting.dropped(t.Context(), must.Get(c.Look(t.Context())), denial); over {
			return waiting.last, err
		}
		w.Ashgrove.Pass(1)
	}
	return waiting.last, nil
}

func TestAWaitEndsWhenAReorgLeavesItsTransactionInThePool(t *testing.T) {
	if _, err := dropFor(t, 60, nil, func(*audittest.World, *Follower) {}); !errors.Is(err, reading.ErrUnconfirmed) {
		t.Errorf("after 60 blocks: %v", err)
	}
}

func TestOnlyRecentBlocksShowThatATransactionWasDropped(t *testing.T) {
	if last, err := dropFor(t, 60, reading.ErrUnknown, func(_ *audittest.World, c *Follower) { c.Ledgers[protocol.Ashgrove].MaxHeadAge = time.Nanosecond }); err != nil || last != nil {
		t.Errorf("on the word of a node that is behind, it reports %+v: %v", last, err)
	}
	last, err := dropFor(t, 60, reading.ErrUnknown, func(*audittest.World, *Follower) {})
	if !errors.Is(err, reading.ErrReorged) || !strings.Contains(err.Error(), "as of Ashgrove block") || last[0].Stage != transfer.Reorged || last[0].AsOf.Ashgrove == 0 {
		t.Errorf("on the word of a current node, it reports %+v: %v", last, err)
	}
}

func TestAViewThatStepsBackIsNoReorg(t *testing.T) {
	if last, err := dropFor(t, 1, reading.ErrUnknown, func(w *audittest.World, _ *Follower) { w.Ashgrove.Rewind(w.Ashgrove.Tip().Number - 1) }); err != nil || last != nil {
		t.Errorf("below the transaction's block, it reports %+v: %v", last, err)
	}
}

func TestADroppedPaymentNamesTheTransactionThatPaidItsReference(t *testing.T) {
	var again common.Hash
	last, err := dropFor(t, 60, reading.ErrUnknown, func(w *audittest.World, _ *Follower) {
		w.Must(w.Ashgrove.Mine(enginetest.Paying(enginetest.Creditor, protocol.Unit, "rent")))
		again = enginetest.LastTx(w.Ashgrove)
	})
	paid := "was paid by transaction " + again.Hex()
	if !errors.Is(err, reading.ErrReorged) || !strings.Contains(err.Error(), paid) || last[0].PaidBy != again || !strings.Contains(last[0].Explain(audittest.Deployment), paid) {
		t.Errorf("it reports %+v: %v", last, err)
	}
}
