package sending

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// askThree asks for the first transfer of a direction. The first node of Ashgrove is the world's, and the other two are honest.
func askThree(ctx context.Context, w *audittest.World, honest *evmtest.Node, direction protocol.Direction) (transfer.Transfer, error) {
	c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove, farther{honest}, farther{enginetest.CloneOf(honest)}), ethrpc.NewQuorum(w.Brindle))
	return c.StatusOf(ctx, transfer.ID{Direction: direction, Number: 1})
}

func TestOneLiarOfThreeCannotHaveTheClientCallABurnPaid(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Pass(4)
	before := enginetest.CloneOf(w.Ashgrove)
	w.Relay()
	delivered := enginetest.CloneOf(w.Ashgrove)
	w.Ashgrove.Pass(4)

	if got, err := askThree(t.Context(), w, before, protocol.Payouts); err != nil || got.Stage != transfer.Signing {
		t.Errorf("in blocks that one node has invented, it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
	if got, err := askThree(t.Context(), w, delivered, protocol.Payouts); err != nil || got.Stage != transfer.Released || got.Final() {
		t.Errorf("with confirmations that one node has invented, it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
	w.Ashgrove.Alter = func(log *types.Log) { log.TxHash = common.Hash{0xba, 0xd} }
	if got, err := askThree(t.Context(), w, enginetest.CloneOf(w.Ashgrove), protocol.Payouts); err != nil || !got.Final() || got.Destination.Hash == (common.Hash{0xba, 0xd}) {
		t.Errorf("with a log that one node has changed, it is %s by %+v: %v", got.Stage, got.Destination, err)
	}
}

func TestOneLiarOfThreeCannotHaveTheClientCallABlockFinalized(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t, enginetest.Sender)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Brindle.Finalized = w.Brindle.Tip().Number
	w.Relay()
	honest := enginetest.CloneOf(w.Ashgrove)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	for _, isFinal := range []bool{false, true} {
		if got, err := askThree(t.Context(), w, honest, protocol.Payouts); err != nil || got.Stage != transfer.Released || got.Final() != isFinal {
			t.Errorf("it is %s, and final is %t: %v", got.Stage, got.Final(), err)
		}
		honest = enginetest.CloneOf(w.Ashgrove)
	}
}

func TestOneLiarOfThreeCannotShowADepositAsOnItsWay(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	honest := enginetest.CloneOf(w.Ashgrove)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	if got, err := askThree(t.Context(), w, honest, protocol.Deposits); err == nil {
		t.Errorf("an invented deposit is %s", got.Stage)
	}
}

// Each kind of answer is compared with that of one honest node, while one node of each ledger's three misbehaves.
func TestOneBadNodeOfThreeNeitherChangesNorPreventsAnAnswer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{2, 2, 2}, enginetest.Sender)
	behind := [...]*evmtest.Node{enginetest.CloneOf(w.Ashgrove), enginetest.CloneOf(w.Brindle)}
	order := Deposit(enginetest.Creditor, protocol.Unit, "rent")
	w.Must(w.Ashgrove.Mine(enginetest.Paying(order.To, order.Amount, order.Reference)))
	w.Issue(reading.Token.PackBlacklist(enginetest.Creditor))
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Relay()
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, 2*protocol.Unit)
	honest := [...]*evmtest.Node{enginetest.CloneOf(w.Ashgrove), enginetest.CloneOf(w.Brindle)}
	now := time.Unix(int64(max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)), 0)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, 3*protocol.Unit) // From here on, the blocks are one node's invention.
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: enginetest.Sender, Amount: protocol.Unit, Detail: 1 << 40}))
	inventive := [...]*evmtest.Node{enginetest.CloneOf(w.Ashgrove), enginetest.CloneOf(w.Brindle)}

	answers := func(nodes func(protocol.Side) *ethrpc.Quorum) (all []string) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			c, ctx := clientOf(w, nodes(protocol.Ashgrove), nodes(protocol.Brindle)), t.Context()
			note := func(answer any, err error) {
				if err != nil {
					t.Errorf("answer %d: %v", len(all), err)
				}
				all = append(all, string(must.Get(json.Marshal(answer))))
			}
			note(c.StatusOf(ctx, enginetest.FirstDeposit))
			note(c.StatusOf(ctx, transfer.ID{Direction: protocol.Deposits, Number: 2}))
			note(c.StatusOf(ctx, enginetest.FirstPayout))
			note(c.Balance(ctx, enginetest.Creditor))
			note(c.QuoteOrder(ctx, enginetest.Sender, order))
			note(c.QuoteOrder(ctx, enginetest.Creditor, order))
			source := must.Get(c.Ledgers[protocol.Ashgrove].Look(ctx))
			note(c.LookUp(ctx, protocol.Deposits, enginetest.Sender, ReferenceOf(order), reading.Text("unused")))
			note(c.preflight(ctx, source, &payment{from: enginetest.Sender, orders: []Order{order}}) == nil, nil)
			note(errors.Is(c.preflight(ctx, source, &payment{from: enginetest.Creditor, orders: []Order{order}}), reading.ErrRefused), nil)
			if took := time.Since(now); took > time.Second {
				t.Errorf("the answers took %s", took)
			}
		})
		return all
	}
	want := answers(func(side protocol.Side) *ethrpc.Quorum { return ethrpc.NewQuorum(honest[side]) })
	for seed := range uint64(24) {
		got := answers(func(side protocol.Side) *ethrpc.Quorum {
			bad := []ethrpc.Client{
				behind[side], &evmtest.Node{Chain: behind[side].Chain, Down: true}, inventive[side],
				evmtest.NewLiar(inventive[side], seed), evmtest.NewLiar(enginetest.CloneOf(honest[side]), seed),
			}
			return ethrpc.NewQuorum(bad[min(seed, 3+seed%2)], farther{honest[side]}, farther{enginetest.CloneOf(honest[side])})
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
	w := audittest.New(t, enginetest.Sender)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Relay()
	down := func() *evmtest.Node { return &evmtest.Node{Chain: enginetest.CloneOf(w.Brindle).Chain, Down: true} }
	c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle, down(), down()))
	if got, err := c.StatusOf(t.Context(), enginetest.FirstDeposit); !errors.Is(err, reading.ErrCannotTell) {
		t.Errorf("it is %s, and final is %t: %v", got.Stage, got.Final(), err)
	}
}

// slow is a node that takes some time to give its head.
type slow struct {
	ethrpc.Client
	delay time.Duration
}

func (s slow) Head(ctx context.Context) (ethrpc.Header, error) {
	if !service.Sleep(ctx, s.delay) {
		return ethrpc.Header{}, ctx.Err()
	}
	return s.Client.Head(ctx)
}

// The first node has invented a mint. Of two nodes that differ, either may be the liar, however far away the other is.
func TestOneNodeOfTwoIsNotBelievedAgainstTheOther(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, enginetest.Sender)
	lagging, forked := enginetest.CloneOf(w.Brindle), enginetest.CloneOf(w.Brindle)
	forked.MinePending(forked.Tip().Time + 7)
	w.Send(protocol.Deposits, enginetest.Sender, enginetest.Creditor, protocol.Unit)
	w.Relay()
	w.Brindle.Pass(4)
	for _, honest := range []*evmtest.Node{lagging, forked} {
		for _, delay := range []time.Duration{time.Millisecond, time.Second, 2500 * time.Millisecond, 3900 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				got, err := clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle, slow{honest, delay})).StatusOf(t.Context(), enginetest.FirstDeposit)
				isAsOfShared := err == nil && honest == lagging && got.Stage == transfer.Signing && got.AsOf.BrindleHash == lagging.Tip().Hash
				if !isAsOfShared && !errors.Is(err, reading.ErrCannotTell) {
					t.Errorf("with a node that takes %s, it is %+v: %v", delay, got, err)
				}
			})
		}
	}
}

func TestOneNodeOfTwoIsBelievedOnlyAboutWhatIsFinalWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	w, _, questions := askedWorld(t)
	c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove, &evmtest.Node{Chain: enginetest.CloneOf(w.Ashgrove).Chain, Down: true}), ethrpc.NewQuorum(w.Brindle))
	for name, ask := range questions {
		if _, err := ask(t.Context(), c); name == "final" && err != nil || name != "final" && !errors.Is(err, reading.ErrCannotTell) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
