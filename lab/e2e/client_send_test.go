package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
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
		w.reaches(sent[i].Tx, transfer.Minted, "")
	}
	w.holds(w.alice, opening-30*dollar, 30*dollar)

	// This one empties the account, so a retry would fail the checks that a new payment has to pass.
	burn := client.Burn(w.bob.Address(), 30*dollar, "all of it")
	first := w.pay(w.alice, burn, transfer.Released)
	paidAt := transfer.MinBlockOn(protocol.Brindle, first.Source.Block)
	if again, err := w.Send(w.ctx, w.alice, burn); err != nil || again != (client.Sent{Tx: first.Source.Hash, MinBlock: paidAt, Repeat: true}) {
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
	w.adminCalls(protocol.Brindle, bridge.Mint.PackSetRefused(w.carol.Address(), true))
	w.issuerCalls(token.PackBlacklist(w.carol.Address()))

	for why, order := range map[string]client.Order{
		"no reference":        client.Deposit(to, dollar, ""),
		"zero address":        client.Deposit(common.Address{}, dollar, "r"),
		"nobody could spend":  client.Burn(deployed.Brindle.Token, dollar, "r"),
		"smallest transfer":   client.Deposit(to, dollar-1, "r"),
		"largest transfer":    client.Deposit(to, protocol.DefaultLaneLimits.Max()+1, "r"),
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
	w.adminCalls(protocol.Brindle, minter.PackPause())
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

func TestASponsorSubmitsNoOrderThatIsForgedInItsOwnName(t *testing.T) {
	w := start(t, network.Options{})
	_, err := w.Pay(w.ctx, w.bob, client.Deposit(w.bob.Address(), 5*dollar, "float"), client.WaitOptions{})
	w.must(err)
	own, err := w.Authorize(w.ctx, w.bob, client.Burn(w.bob.Address(), 2*dollar, "r"), time.Hour)
	w.must(err)
	forged := own
	forged.To = w.alice.Address()
	_, alone := w.Submit(w.ctx, w.bob, forged)
	for _, err := range []error{alone, w.SubmitBatch(w.ctx, w.bob, []client.Authorization{forged})[0].Err} {
		if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "has not signed it") {
			t.Errorf("the forgery gives %v", err)
		}
	}
	foreign := own
	foreign.Bridge = common.Address{7}
	signature, err := w.bob.Sign(foreign.Digest(deployed))
	w.must(err)
	signature[64] = 27 + signature[64]%27
	foreign.Signature = signature[:]
	if _, err = w.Submit(w.ctx, w.bob, foreign); !foreign.IsSignedByKey(deployed) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("its order for another bridge gives %v", err)
	}
	_, err = w.Submit(w.ctx, w.bob, own)
	w.must(err)
}

func TestAnAuthorizationOutlivesABatch(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	order := client.Deposit(w.bob.Address(), dollar, "signed first")
	signed, err := w.Authorize(w.ctx, w.alice, order, time.Hour)
	w.must(err)
	_, err = w.SendBatch(w.ctx, w.alice, []client.Order{client.Deposit(w.bob.Address(), 2*dollar, "batched")})
	w.must(err)
	_, err = w.Submit(w.ctx, w.bob, signed)
	w.must(err)
	w.holds(w.alice, opening-3*dollar, 0)
}

// Each order pays its own lane's fee, and the contracts refuse any other sum.
func TestEveryWayPaysTheFeesOfItsLanes(t *testing.T) {
	w, payers := newPayers(t, ways)
	terms := bindings.Terms{Minimum: big.NewInt(1), FeesGwei: [3]uint64{10, 700, 9_000}, FeeRecipient: w.carol.Address()}
	w.timelocked(protocol.Ashgrove, vault.PackSetTerms(terms))
	each(payers, func(p *payer) {
		p.choose(protocol.Deposits)
		p.orders[0].Amount = 2_000 * dollar
		p.pay()
	})
	collected, err := w.node(protocol.Ashgrove).BalanceAt(w.ctx, deployed.Ashgrove.Bridge, nil)
	if err != nil || collected.Int64() != (7*700+2*10)*1e9 {
		t.Fatalf("the Vault has collected %s wei, %v", collected, err)
	}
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
		sent, err := w.SendBatch(w.ctx, w.alice, orders)
		w.must(err)
		transfers, err := w.Wait(w.ctx, sent.Tx, client.WaitOptions{})
		if err != nil || len(transfers) != len(orders) || transfers[0].ID.Lane != 2 || transfers[1].ID.Lane != 1 {
			t.Fatalf("got %d transfers, %v", len(transfers), err)
		}
		if again, err := w.SendBatch(w.ctx, w.alice, throughJSON(w, orders)); err != nil || again != (client.Sent{Tx: sent.Tx, MinBlock: sent.MinBlock, Repeat: true}) {
			t.Fatalf("the retry gave %+v, %v", again, err)
		}
		if byID, err := w.StatusOf(w.ctx, transfers[77].ID); err != nil || byID.Ref != orders[77].Ref() || !byID.Ended() {
			t.Fatalf("by its ID, order 77 is %+v, %v", byID, err)
		}
		delivered, err := w.Status(w.ctx, transfers[77].Destination.Hash)
		if err != nil || len(delivered) < 2 || !slices.ContainsFunc(delivered, func(t transfer.Transfer) bool { return t.Ref == orders[77].Ref() }) {
			t.Fatalf("the delivery of order 77 shows %d transfers without it, %v", len(delivered), err)
		}
	}
	w.holds(w.alice, opening, 0)

	overtaken := []client.Order{client.Deposit(w.bob.Address(), dollar, "overtaken"), client.Deposit(w.bob.Address(), dollar, "never sent")}
	w.send(w.alice, overtaken[0])
	if _, err := w.SendBatch(w.ctx, w.alice, overtaken); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), `"overtaken" has already paid`) {
		t.Fatalf("want a refusal that names what is paid, got %v", err)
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
	var stages []transfer.Stage
	var dropped common.Hash
	got, err := w.Pay(w.ctx, w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"), client.WaitOptions{
		Progress: func(transfers []transfer.Transfer) {
			stages = slices.Compact(append(stages, transfers[0].Stage))
			if dropped == (common.Hash{}) {
				dropped = transfers[0].Source.Hash
				networktest.ReorgFrom(t, w.net, protocol.Ashgrove, transfers[0].Source.Block)
			}
		},
	})
	w.must(err)
	if got.Stage != transfer.Minted || got.Source.Hash == dropped ||
		!slices.Equal(stages[:3], []transfer.Stage{transfer.Confirming, transfer.Reorged, transfer.Confirming}) {
		t.Fatalf("went through %v to %+v", stages, got)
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
	transfers, err := w.Wait(w.ctx, tx, client.WaitOptions{Progress: func(transfers []transfer.Transfer) {
		once.Do(func() { networktest.ReorgFrom(t, w.net, protocol.Ashgrove, transfers[0].Source.Block) })
	}})
	if !errors.Is(err, client.ErrReorged) || transfers[0].Stage != transfer.Reorged {
		t.Fatalf("got %+v, %v", transfers, err)
	}
	w.holds(w.alice, opening, 0)
}

func TestABatchOutlivesAReorgThatDropsItsApproval(t *testing.T) {
	w := start(t, deepAshgrove())
	before := w.height(protocol.Ashgrove)
	batch := []client.Order{client.Deposit(w.bob.Address(), 7*dollar, "r")}
	_, err := w.SendBatch(w.ctx, w.alice, batch)
	w.must(err)
	networktest.ReorgFrom(t, w.net, protocol.Ashgrove, before+1)
	networktest.Eventually(t, func() error {
		if balance, err := w.Balance(w.ctx, w.alice.Address()); err != nil || balance.Ashgrove.Tokens != opening {
			return fmt.Errorf("the client has not seen the reorg: %w", err)
		}
		return nil
	})

	sent, err := w.SendBatch(w.ctx, w.alice, batch)
	w.must(err)
	w.reaches(sent.Tx, transfer.Minted, "")
	w.holds(w.bob, opening, 7*dollar)
}

func TestATimeoutIsNoRefusal(t *testing.T) {
	w := start(t, network.Options{})
	order := client.Deposit(w.bob.Address(), dollar, "r")
	w.halt(protocol.Ashgrove, true)

	ctx, giveUp := context.WithCancel(w.ctx)
	defer giveUp()
	result := make(chan error)
	go func() {
		_, err := w.Send(ctx, w.alice, order)
		result <- err
	}()
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
	giveUp()
	if err := <-result; !errors.Is(err, client.ErrUnconfirmed) || errors.Is(err, client.ErrRefused) {
		t.Fatalf("want ErrUnconfirmed, got %v", err)
	}

	w.halt(protocol.Ashgrove, false)
	w.pay(w.alice, order, transfer.Minted)
	w.holds(w.alice, opening-dollar, 0)
}

// The examples need a network, so go test does not run them by itself.
func TestTheExamplesPayOnceThoughRunTwice(t *testing.T) {
	w := start(t, network.Options{})
	examples := exec.CommandContext(w.ctx, "go", "test", "-C", networktest.Root(t), "-count=1", "-run=TestRunExamples", "./client")
	examples.Env = append(os.Environ(), "TRESTLE_EXAMPLES=1", "TRESTLE_CLIENT="+w.net.ClientFile(), "TMPDIR="+t.TempDir())
	examples.Stdout, examples.Stderr = t.Output(), t.Output()
	w.must(examples.Run())
	w.holds(w.alice, opening-980*dollar, 0)
}
