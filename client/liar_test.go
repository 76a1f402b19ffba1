package client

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
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// askThree asks for the first transfer of a direction. The first node of Ashgrove is the world's, and the other two are honest.
func askThree(ctx context.Context, w *audittest.World, honest *evmtest.Node, direction protocol.Direction) (transfer.Transfer, error) {
	c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove, farther{honest}, farther{cloneOf(honest)}), ethrpc.NewQuorum(w.Brindle))
	return c.StatusOf(ctx, transfer.ID{Direction: direction, Number: 1})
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
	w.Must(w.Ashgrove.Mine(paying(order)))
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Relay()
	w.Send(protocol.Deposits, sender, creditor, 2*protocol.Unit)
	honest := [...]*evmtest.Node{cloneOf(w.Ashgrove), cloneOf(w.Brindle)}
	now := time.Unix(int64(max(w.Ashgrove.Tip().Time, w.Brindle.Tip().Time)), 0)
	w.Send(protocol.Deposits, sender, creditor, 3*protocol.Unit) // From here on, the blocks are one node's invention.
	w.Must(w.Deliver(protocol.Deposits, protocol.Entry{Kind: protocol.Deposit, Recipient: sender, Amount: protocol.Unit, Detail: 1 << 40}))
	inventive := [...]*evmtest.Node{cloneOf(w.Ashgrove), cloneOf(w.Brindle)}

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
			note(c.StatusOf(ctx, firstDeposit))
			note(c.StatusOf(ctx, transfer.ID{Direction: protocol.Deposits, Number: 2}))
			note(c.StatusOf(ctx, firstPayout))
			note(c.Balance(ctx, creditor))
			note(c.QuoteOrder(ctx, sender, order))
			note(c.QuoteOrder(ctx, creditor, order))
			source := must.Get(c.ashgrove.look(ctx))
			note(c.LookUp(ctx, protocol.Deposits, sender, ReferenceOf(order), Text("unused")))
			note(c.preflight(ctx, source, &payment{from: sender, orders: []Order{order}}) == nil, nil)
			note(errors.Is(c.preflight(ctx, source, &payment{from: creditor, orders: []Order{order}}), ErrRefused), nil)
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
				evmtest.NewLiar(inventive[side], seed), evmtest.NewLiar(cloneOf(honest[side]), seed),
			}
			return ethrpc.NewQuorum(bad[min(seed, 3+seed%2)], farther{honest[side]}, farther{cloneOf(honest[side])})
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
	down := func() *evmtest.Node { return &evmtest.Node{Chain: cloneOf(w.Brindle).Chain, Down: true} }
	c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle, down(), down()))
	if got, err := c.StatusOf(t.Context(), firstDeposit); !errors.Is(err, ErrCannotTell) {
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
	w := audittest.New(t, sender)
	lagging, forked := cloneOf(w.Brindle), cloneOf(w.Brindle)
	forked.MinePending(forked.Tip().Time + 7)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Relay()
	w.Brindle.Pass(4)
	for _, honest := range []*evmtest.Node{lagging, forked} {
		for _, delay := range []time.Duration{time.Millisecond, time.Second, 2500 * time.Millisecond, 3900 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				got, err := clientOf(w, ethrpc.NewQuorum(w.Ashgrove), ethrpc.NewQuorum(w.Brindle, slow{honest, delay})).StatusOf(t.Context(), firstDeposit)
				isAsOfShared := err == nil && honest == lagging && got.Stage == transfer.Signing && got.AsOf.BrindleHash == lagging.Tip().Hash
				if !isAsOfShared && !errors.Is(err, ErrCannotTell) {
					t.Errorf("with a node that takes %s, it is %+v: %v", delay, got, err)
				}
			})
		}
	}
}

func TestOneNodeOfTwoIsBelievedOnlyAboutWhatIsFinalWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	w, _, questions := askedWorld(t)
	c := clientOf(w, ethrpc.NewQuorum(w.Ashgrove, &evmtest.Node{Chain: cloneOf(w.Ashgrove).Chain, Down: true}), ethrpc.NewQuorum(w.Brindle))
	for name, ask := range questions {
		if _, err := ask(t.Context(), c); name == "final" && err != nil || name != "final" && !errors.Is(err, ErrCannotTell) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
