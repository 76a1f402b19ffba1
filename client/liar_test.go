package client

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/must"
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

	if got, err := askThree(t.Context(), w, before, protocol.Payouts); err != nil || got.Stage != transfer.Signing {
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
	if got, err := askThree(t.Context(), w, honest, protocol.Deposits); err == nil {
		t.Errorf("an invented deposit is %s", got.Stage)
	}
}

// Each kind of answer is compared with that of one honest node, while one node of each ledger's three misbehaves.
func TestOneBadNodeOfThreeNeitherChangesNorPreventsAnAnswer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{2, 2, 2}, sender)
	behind := [...]*evmtest.Node{cloneOf(w.Ashgrove), cloneOf(w.Brindle)}
	order := Deposit(creditor, protocol.Unit, "rent")
	nothingSent := new(paymentLookup).sequence()
	w.Must(w.Ashgrove.Mine(evmtest.Tx{
		From: sender, To: audittest.Deployment.Ashgrove.Bridge, Data: vault.PackDepositMany([]bindings.IVaultDeposit{order.asDeposit()}, nothingSent),
	}))
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Relay()
	w.Send(protocol.Deposits, sender, creditor, 2*protocol.Unit)
	honest := [...]*evmtest.Node{cloneOf(w.Ashgrove), cloneOf(w.Brindle)}
	now := time.Unix(int64(max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)), 0)
	w.Send(protocol.Deposits, sender, creditor, 3*protocol.Unit) // From here on, the blocks are one node's invention.
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: sender, Amount: protocol.Unit, Detail: 1 << 40}))
	inventive := [...]*evmtest.Node{cloneOf(w.Ashgrove), cloneOf(w.Brindle)}

	answers := func(ledger func(protocol.Side) ethrpc.Client) (all []string) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			var contracts audit.Contracts
			at := func(side protocol.Side) *endpoint {
				contracts[side] = bridge.Bridge{RPC: ledger(side), End: w.End(side).End}
				return &endpoint{Bridge: contracts[side], contract: contracts[side].Bridge, nodes: ethrpc.Dial(1, "unused:"), maxHeadAge: time.Hour}
			}
			c, ctx := &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove), brindle: at(protocol.Brindle)}, ethrpc.Asking(t.Context())
			ethrpc.QuestionOf(ctx).Paid = [2]uint64{1, 1} // The ledgers stand still, so their blocks are given as new.
			note := func(answer any, err error) {
				if err != nil {
					t.Errorf("answer %d: %v", len(all), err)
				}
				all = append(all, string(must.Get(json.Marshal(answer))))
			}
			note(c.StatusOf(ctx, transfer.ID{Direction: protocol.Deposits, Number: 1}))
			note(c.StatusOf(ctx, transfer.ID{Direction: protocol.Deposits, Number: 2}))
			note(c.StatusOf(ctx, transfer.ID{Direction: protocol.Payouts, Number: 1}))
			note(c.Balance(ctx, creditor))
			note(c.Quote(ctx, protocol.Deposits, protocol.Unit))
			source := must.Get(c.ashgrove.look(ctx))
			for _, reference := range []string{"rent", "new"} {
				lookup := c.lookUp(sender, Deposit(creditor, protocol.Unit, reference))
				note(lookup.paidAt(ctx, source))
				note(lookup.whole, nil)
			}
			note(c.preflight(ctx, source, sender, order) == nil, nil)
			note(errors.Is(c.preflight(ctx, source, creditor, order), ErrRefused), nil)
			note(ethrpc.Median(contracts[0].RPC).Nonce(ctx, sender, source.view.Block.Hash))
			note(ethrpc.Median(contracts[0].RPC).EstimateGas(ctx, ethereum.CallMsg{From: sender, To: &creditor}, source.view.Block.Hash))
			judge := func(s *audit.Snapshot, err error) (*audit.Report, error) {
				if err != nil {
					return nil, err
				}
				return audit.Judge(s, 0, 0), nil
			}
			note(judge(audit.ReadNewest(ctx, contracts, audit.Freshness{{MaxAge: time.Hour}, {MaxAge: time.Hour}})))
			note(judge(new(audit.Replay).Read(ctx, contracts, audit.Heights{&honest[0].Tip().Number, &honest[1].Tip().Number})))
		})
		return all
	}
	want := answers(func(side protocol.Side) ethrpc.Client { return honest[side] })
	for seed := range uint64(24) {
		got := answers(func(side protocol.Side) ethrpc.Client {
			bad := []ethrpc.Client{behind[side], &evmtest.Node{Chain: behind[side].Chain, Down: true}, inventive[side], evmtest.NewLiar(inventive[side], seed), evmtest.NewLiar(honest[side], seed)}
			return evmtest.Listed{Client: bad[min(seed, 3+seed%2)], Others: []ethrpc.Client{farther{honest[side]}, farther{honest[side]}}}
		})
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("seed %d, answer %d:\n got %s\nwant %s", seed, i, got[i], want[i])
			}
		}
	}
}

// The liar is the only node that can be reached.
func TestOneNodeOfThreeIsNotBelievedWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Relay()
	down := &evmtest.Node{Down: true}
	at := func(side protocol.Side, ledger ethrpc.Client) *endpoint {
		return &endpoint{Bridge: bridge.Bridge{RPC: ledger, End: w.End(side).End}, contract: w.End(side).Bridge, nodes: ethrpc.Dial(1, "unused:")}
	}
	c := &Client{
		deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, w.Ashgrove),
		brindle: at(protocol.Brindle, evmtest.Listed{Client: w.Brindle, Others: []ethrpc.Client{down, down}}),
	}
	if got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); !errors.Is(err, ErrCannotTell) {
		t.Errorf("it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
}

// Of two nodes that differ, either may be the liar.
func TestOneNodeOfTwoIsNotBelievedAgainstTheOther(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	honest := cloneOf(w.Brindle)
	honest.MinePending(honest.Tip().Time + 7)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Relay()
	w.Brindle.Pass(4)
	synctest.Test(t, func(t *testing.T) {
		at := func(side protocol.Side, ledger ethrpc.Client) *endpoint {
			return &endpoint{Bridge: bridge.Bridge{RPC: ledger, End: w.End(side).End}, contract: w.End(side).Bridge, nodes: ethrpc.Dial(1, "unused:")}
		}
		c := &Client{
			deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, w.Ashgrove),
			brindle: at(protocol.Brindle, evmtest.Listed{Client: w.Brindle, Others: []ethrpc.Client{honest}}),
		}
		if got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); !errors.Is(err, ErrCannotTell) {
			t.Errorf("it is %s, and final is %t: %v", got.Stage, got.Final(), err)
		}
	})
}
