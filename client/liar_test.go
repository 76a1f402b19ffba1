package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// three lists three nodes, and reads from the first unless it is asked for all.
type three struct {
	ethrpc.Client
	others *evmtest.Node
}

func (g three) Members() []ethrpc.Client {
	return []ethrpc.Client{g.Client, farther{g.others}, farther{g.others}}
}

// farther gives its head after the first node has.
type farther struct{ ethrpc.Client }

func (f farther) Head(ctx context.Context) (ethrpc.Header, error) {
	time.Sleep(20 * time.Millisecond)
	return f.Client.Head(ctx)
}

// cloneOf returns a node that has what another has now, and nothing that comes later.
func cloneOf(node *evmtest.Node) *evmtest.Node {
	return &evmtest.Node{Chain: node.Clone(new(time.Unix(1<<40, 0)))}
}

// askThree asks for the first transfer of a direction. The first node of Ashgrove is the world's, and the other two are honest.
func askThree(ctx context.Context, w *audittest.World, honest *evmtest.Node, direction protocol.Direction) (transfer.Transfer, error) {
	liar := cloneOf(w.Ashgrove) // A request that was outvoted may still be reading it afterwards.
	liar.Alter = w.Ashgrove.Alter
	at := func(side protocol.Side, ledger ethrpc.Client) *endpoint {
		end := w.End(side).End
		return &endpoint{Bridge: bridge.Bridge{RPC: ledger, End: end}, contract: end.Bridge}
	}
	c := &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, three{liar, honest}), brindle: at(protocol.Brindle, w.Brindle)}
	both, err := c.look(ctx)
	if err != nil {
		return transfer.Transfer{}, err
	}
	return c.statusOfAt(ctx, both, transfer.ID{Direction: direction, Number: 1})
}

func TestOneLiarOfThreeCannotHaveTheClientCallABurnPaid(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(4)
	before := cloneOf(w.Ashgrove)
	w.Relay()
	delivered := cloneOf(w.Ashgrove)
	w.Ashgrove.Pass(4)

	if got, err := askThree(t.Context(), w, before, protocol.Payouts); !errors.Is(err, ErrCannotTell) {
		t.Errorf("in blocks that one node has invented, it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
	if got, err := askThree(t.Context(), w, delivered, protocol.Payouts); err != nil || got.Stage != transfer.Released || got.Final() {
		t.Errorf("with confirmations that one node has invented, it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
	w.Ashgrove.Alter = func(log *types.Log) { log.TxHash = common.Hash{0xba, 0xd} }
	if got, err := askThree(t.Context(), w, cloneOf(w.Ashgrove), protocol.Payouts); err != nil || !got.Final() || got.Destination.Hash == (common.Hash{0xba, 0xd}) {
		t.Errorf("with a log that one node has changed, it is %s by %+v: %v", got.Stage, got.Destination, err)
	}
}

func TestOneLiarOfThreeCannotHaveTheClientCallABlockFinalized(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t, sender)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Finalized = w.Brindle.Tip().Number
	w.Relay()
	honest := cloneOf(w.Ashgrove)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	for _, isFinal := range []bool{false, true} {
		if got, err := askThree(t.Context(), w, honest, protocol.Payouts); err != nil || got.Stage != transfer.Released || got.Final() != isFinal {
			t.Errorf("it is %s, and final is %t: %v", got.Stage, got.Final(), err)
		}
		honest = cloneOf(w.Ashgrove)
	}
}

func TestOneLiarOfThreeCannotShowADepositAsOnItsWay(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	honest := cloneOf(w.Ashgrove)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	var found error
	if got, err := askThree(t.Context(), w, honest, protocol.Deposits); err == nil {
		found = fmt.Errorf("an invented deposit is %s", got.Stage)
	}
	knownbug.Expect(t, "rpc-5", "an invented deposit is", found)
}
