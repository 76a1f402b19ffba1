package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func TestEachReferenceIsPaidOnce(t *testing.T) {
	w := start(t, network.Options{})
	to := w.alice.Address()

	// Three racing copies of each of three payments, all from one account.
	var racing errgroup.Group
	sent := make([]client.Sent, 9)
	for i := range sent {
		racing.Go(func() (err error) {
			sent[i], err = w.Send(w.ctx, w.alice, client.Deposit(to, 10*dollar, fmt.Sprint("invoice ", i%3)))
			return err
		})
	}
	w.must(racing.Wait())
	for i := range sent {
		if sent[i].Tx != sent[i%3].Tx {
			t.Fatalf("one reference has two transactions: %v", sent)
		}
		w.reaches(sent[i].Tx, client.Minted, "")
	}
	w.holds(w.alice, opening-30*dollar, 30*dollar)

	// This one empties the account, so a retry would fail the checks that a new payment has to pass.
	burn := client.Burn(w.bob.Address(), 30*dollar, "all of it")
	first := w.pay(w.alice, burn, client.Released)
	if again, err := w.Send(w.ctx, w.alice, burn); err != nil || again != (client.Sent{Tx: first.Source.Hash, Repeat: true}) {
		t.Fatalf("the retry gave %+v, %v", again, err)
	}
	w.refuses(w.alice, client.Burn(to, 30*dollar, "all of it"), "already paid 30 to "+w.bob.Address().String())
	w.refuses(w.alice, client.Deposit(to, 11*dollar, "invoice 0"), "already paid 10")
	w.refuses(w.alice, client.Deposit(w.bob.Address(), 10*dollar, "invoice 0"), "already paid 10 to "+to.String())
	w.holds(w.alice, opening-30*dollar, 0)
	w.holds(w.bob, opening+30*dollar, 0)
}

func TestBadOrdersAreRefusedUnsent(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	to := w.bob.Address()
	before, err := w.Balance(w.ctx, w.alice.Address())
	w.must(err)
	w.adminCalls(scenario.Brindle, minter.PackSetRefused(w.carol.Address(), true))
	w.issuerCalls(token.PackBlacklist(w.carol.Address()))

	for why, order := range map[string]client.Order{
		"no reference":        client.Deposit(to, dollar, ""),
		"zero address":        client.Deposit(common.Address{}, dollar, "r"),
		"nobody could spend":  client.Burn(deployed.Brindle.Token, dollar, "r"),
		"smallest transfer":   client.Deposit(to, dollar-1, "r"),
		"largest transfer":    client.Deposit(to, protocol.MaxAmount+1, "r"),
		"has 0 on Brindle":    client.Burn(to, dollar, "r"),
		"only be refunded":    client.Deposit(w.carol.Address(), dollar, "r"),
		"issuer blocks":       client.Burn(w.carol.Address(), dollar, "r"),
		"the least is 15m":    {Direction: protocol.Deposits, To: to, Amount: dollar, Reference: "r", Lifetime: time.Minute},
		"never expires":       {Direction: protocol.Payouts, To: to, Amount: dollar, Reference: "r", Lifetime: time.Hour},
		"the direction is \"": {To: to, Amount: dollar, Reference: "r"},
	} {
		w.refuses(w.alice, order, why)
	}
	w.refuses(w.carol, client.Deposit(to, dollar, "r"), "AccountBlacklisted")
	w.adminCalls(scenario.Brindle, minter.PackPause())
	w.refuses(w.alice, client.Deposit(to, dollar, "r"), "paused")

	after, err := w.Balance(w.ctx, w.alice.Address())
	if err != nil || after.Ashgrove.CoinWei.Cmp(before.Ashgrove.CoinWei) != 0 || after.Brindle.CoinWei.Cmp(before.Brindle.CoinWei) != 0 {
		t.Fatalf("refusals cost gas: from %+v to %+v, %v", before, after, err)
	}
}

func TestASenderNeedsNoCoin(t *testing.T) {
	w := start(t, network.Options{})
	sender := w.stranger()
	w.issuerCalls(token.PackMint(sender.Address(), big.NewInt(int64(5*dollar))))
	w.refuses(sender, client.Deposit(sender.Address(), 5*dollar, "r"), "no coin on Ashgrove")

	for _, order := range []client.Order{client.Deposit(sender.Address(), 5*dollar, "r"), client.Burn(sender.Address(), 2*dollar, "r")} {
		signed, err := w.Authorize(w.ctx, sender, order, time.Hour)
		w.must(err)
		signed = throughJSON(w, signed)
		altered := signed
		altered.To = w.bob.Address()
		if _, err := w.Submit(w.ctx, w.bob, altered); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("the payer redirected the money: %v", err)
		}
		sent, err := w.Submit(w.ctx, w.bob, signed)
		w.must(err)
		_, err = w.Wait(w.ctx, sent.Tx, client.WaitOptions{})
		w.must(err)
	}
	w.holds(sender, 2*dollar, 3*dollar)
}

func throughJSON[T any](w *world, value T) (copied T) {
	text, err := json.Marshal(value)
	w.must(err)
	w.must(json.Unmarshal(text, &copied))
	return copied
}

func TestBatchesAreSentOnce(t *testing.T) {
	w := start(t, network.Options{})
	for _, order := range []func(common.Address, protocol.Amount, string) client.Order{client.Deposit, client.Burn} {
		orders := []client.Order{order(w.alice.Address(), 30_000*dollar, "large"), order(w.alice.Address(), 2_000*dollar, "middling")}
		for i := len(orders); i < client.MaxBatch; i++ {
			orders = append(orders, order(w.alice.Address(), dollar, fmt.Sprint(i)))
		}
		batch, err := w.NewBatch(w.ctx, w.alice, orders)
		w.must(err)
		sent, err := w.SendBatch(w.ctx, w.alice, batch)
		w.must(err)
		transfers, err := w.Wait(w.ctx, sent.Tx, client.WaitOptions{})
		if err != nil || len(transfers) != len(orders) || transfers[0].ID.Lane != 2 || transfers[1].ID.Lane != 1 {
			t.Fatalf("got %d transfers, %v", len(transfers), err)
		}
		if again, err := w.SendBatch(w.ctx, w.alice, throughJSON(w, batch)); err != nil || again != (client.Sent{Tx: sent.Tx, Repeat: true}) {
			t.Fatalf("the retry gave %+v, %v", again, err)
		}
		if byID, err := w.StatusOf(w.ctx, transfers[77].ID); err != nil || byID.Ref != orders[77].Ref() || !byID.Ended() {
			t.Fatalf("by its ID, order 77 is %+v, %v", byID, err)
		}
	}
	w.holds(w.alice, opening, 0)

	overtaken, err := w.NewBatch(w.ctx, w.alice, []client.Order{
		client.Deposit(w.bob.Address(), dollar, "overtaken"), client.Deposit(w.bob.Address(), dollar, "never sent"),
	})
	w.must(err)
	w.send(w.alice, overtaken.Orders[0])
	if _, err := w.SendBatch(w.ctx, w.alice, overtaken); !errors.Is(err, client.ErrNonceTaken) {
		t.Fatalf("want ErrNonceTaken, got %v", err)
	}
}

// deepAshgrove leaves a slow machine time to make a reorg before anything is final.
func deepAshgrove() network.Options {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{12, 13, 14}
	return network.Options{Scenario: s}
}

func TestPayResendsWhatAReorgDropped(t *testing.T) {
	w := start(t, deepAshgrove())
	var stages []client.Stage
	var dropped common.Hash
	transfer, err := w.Pay(w.ctx, w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"), client.WaitOptions{
		Progress: func(transfers []client.Transfer) {
			stages = slices.Compact(append(stages, transfers[0].Stage))
			if dropped == (common.Hash{}) {
				dropped = transfers[0].Source.Hash
				networktest.ReorgFrom(t, w.net, scenario.Ashgrove, transfers[0].Source.Block)
			}
		},
	})
	w.must(err)
	if transfer.Stage != client.Minted || transfer.Source.Hash == dropped ||
		!slices.Equal(stages[:3], []client.Stage{client.Confirming, client.Reorged, client.Confirming}) {
		t.Fatalf("went through %v to %+v", stages, transfer)
	}
	if got, err := w.Status(w.ctx, dropped); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the dropped transaction is %+v, %v", got, err)
	}
	w.holds(w.alice, opening-7*dollar, 0)
	w.holds(w.bob, opening, 7*dollar)
}

func TestWaitSaysThatAReorgDroppedIt(t *testing.T) {
	w := start(t, deepAshgrove())
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), dollar, "r"))
	var once sync.Once
	transfers, err := w.Wait(w.ctx, tx, client.WaitOptions{Progress: func(transfers []client.Transfer) {
		once.Do(func() { networktest.ReorgFrom(t, w.net, scenario.Ashgrove, transfers[0].Source.Block) })
	}})
	if !errors.Is(err, client.ErrReorged) || transfers[0].Stage != client.Reorged {
		t.Fatalf("got %+v, %v", transfers, err)
	}
	w.holds(w.alice, opening, 0)
}

func TestABatchOutlivesAReorgThatDropsItsApproval(t *testing.T) {
	w := start(t, deepAshgrove())
	status, err := w.net.Ledger(scenario.Ashgrove)[0].Status(w.ctx)
	w.must(err)
	batch, err := w.NewBatch(w.ctx, w.alice, []client.Order{client.Deposit(w.bob.Address(), 7*dollar, "r")})
	w.must(err)
	_, err = w.SendBatch(w.ctx, w.alice, batch)
	w.must(err)
	networktest.ReorgFrom(t, w.net, scenario.Ashgrove, status.Head.Number+1)
	networktest.Eventually(t, func() error {
		if balance, err := w.Balance(w.ctx, w.alice.Address()); err != nil || balance.Ashgrove.Tokens != opening {
			return fmt.Errorf("the client has not seen the reorg: %w", err)
		}
		return nil
	})

	sent, err := w.SendBatch(w.ctx, w.alice, batch)
	w.must(err)
	w.reaches(sent.Tx, client.Minted, "")
	w.holds(w.bob, opening, 7*dollar)
}

func TestATimeoutIsNoRefusal(t *testing.T) {
	w := start(t, network.Options{})
	order := client.Deposit(w.bob.Address(), dollar, "r")
	ledger := w.net.Ledger(scenario.Ashgrove)
	_, err := ledger.Halt(w.ctx, true)
	w.must(err)

	ctx, giveUp := context.WithCancel(w.ctx)
	defer giveUp()
	result := make(chan error)
	go func() {
		_, err := w.Send(ctx, w.alice, order)
		result <- err
	}()
	networktest.AwaitPooled(t, w.net, scenario.Ashgrove, 1)
	giveUp()
	if err := <-result; !errors.Is(err, client.ErrUnconfirmed) || errors.Is(err, client.ErrRefused) {
		t.Fatalf("want ErrUnconfirmed, got %v", err)
	}

	_, err = ledger.Halt(w.ctx, false)
	w.must(err)
	w.pay(w.alice, order, client.Minted)
	w.holds(w.alice, opening-dollar, 0)
}

// The examples need a network, so go test does not run them by itself.
func TestTheExamplesPayOnceThoughRunTwice(t *testing.T) {
	t.Parallel()
	if os.Getenv("TRESTLE_EXAMPLES") != "" {
		for range 2 {
			ExampleClient_Pay()
			ExampleClient_SendBatch()
		}
		ExampleClient_Authorize()
		return
	}
	w := open(t, network.Options{})
	examples := exec.CommandContext(w.ctx, os.Args[0], "-test.run", t.Name())
	examples.Env = append(os.Environ(), "TRESTLE_EXAMPLES=1", "TRESTLE_CLIENT="+w.net.ClientFile(), "TMPDIR="+t.TempDir())
	examples.Stdout, examples.Stderr = t.Output(), t.Output()
	w.must(examples.Run())
	w.holds(w.alice, opening-970*dollar, 0)
}
