package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// neverFinal is a network on which a deposit stays open to a reorg for as long as any test takes.
func neverFinal() network.Options {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{60, 60, 60}
	return network.Options{Scenario: s, Shape: withoutCoordinator}
}

func (w *world) awaitSpent(key client.Key, spent protocol.Amount) {
	w.t.Helper()
	networktest.Eventually(w.t, func() error {
		if balance, err := w.Balance(w.ctx, key.Address()); err != nil || balance.Ashgrove.Tokens != opening-spent {
			return fmt.Errorf("want %s spent, got %+v: %w", spent, balance, err)
		}
		return nil
	})
}

func TestAnOrderIsFoundWhateverLaterBatchesAskFor(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	single, batched := client.Deposit(w.bob.Address(), 10*dollar, "1"), []client.Order{client.Deposit(w.bob.Address(), 10*dollar, "2")}
	paid := w.send(w.alice, single)
	batch, err := w.SendBatch(w.ctx, w.alice, batched)
	w.must(err)
	for _, reference := range []string{"1", "2"} {
		if _, err := w.SendBatch(w.ctx, w.alice, []client.Order{client.Deposit(w.carol.Address(), 20*dollar, reference)}); !errors.Is(err, client.ErrRefused) {
			t.Errorf("another batch under the reference %s gave %v", reference, err)
		}
	}
	if again, err := w.Send(w.ctx, w.alice, single); err != nil || again.Tx != paid {
		t.Errorf("the order was paid in %s, and its retry gives %+v, %v", paid, again, err)
	}
	if again, err := w.SendBatch(w.ctx, w.alice, batched); err != nil || again.Tx != batch.Tx {
		t.Errorf("the batch was paid in %s, and its retry gives %+v, %v", batch.Tx, again, err)
	}
	w.holds(w.alice, opening-20*dollar, 0)
}

// The reorg drops an earlier payment, the batch's approval and the batch. Then the batch returns to the pool, behind the gap.
func TestABatchGoesAfterAReorgFreesEarlierNonces(t *testing.T) {
	w := start(t, neverFinal())
	before, node := w.height(protocol.Ashgrove), w.node(protocol.Ashgrove)
	w.send(w.alice, client.Deposit(w.carol.Address(), dollar, "earlier"))
	batch := []client.Order{client.Deposit(w.bob.Address(), 7*dollar, "r")}
	sent, err := w.SendBatch(w.ctx, w.alice, batch)
	w.must(err)
	signed, _, err := node.TransactionByHash(w.ctx, sent.Tx)
	w.must(err)

	var once sync.Once
	_, err = w.Wait(w.ctx, sent.Tx, client.WaitOptions{Progress: func([]transfer.Transfer) {
		once.Do(func() {
			networktest.ReorgFrom(t, w.net, protocol.Ashgrove, before+1)
			w.awaitSpent(w.alice, 0)
			_ = node.SendTransaction(w.ctx, signed) // A ledger may refuse what it has dropped.
		})
	}})
	if t.Log(err); !errors.Is(err, client.ErrUnconfirmed) && !errors.Is(err, client.ErrReorged) {
		t.Fatalf("the wait ended with %v", err)
	}
	_, err = w.SendBatch(w.forAtMost(time.Minute), w.alice, batch)
	w.must(err)
	w.awaitEmptyPool(protocol.Ashgrove)
	w.holds(w.alice, opening-7*dollar, 0)
}

// Two orders under one reference race, as when a retry corrects the recipient. What the loser sent is public, and anyone
// can have it carried out once a reorg has dropped the winner.
func TestAnOrderIsRefusedOnlyIfItCanNoLongerBePaid(t *testing.T) {
	w := start(t, neverFinal())
	winner, loser := client.Deposit(w.carol.Address(), 7*dollar, "r"), client.Deposit(w.bob.Address(), 8*dollar, "r")
	before := w.halt(protocol.Ashgrove, true)
	var calls sync.WaitGroup
	var lost error
	calls.Go(func() { _, _ = w.Send(w.ctx, w.alice, winner) })
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
	calls.Go(func() { _, lost = w.Send(w.ctx, w.alice, loser) })
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 2)
	w.halt(protocol.Ashgrove, false)
	calls.Wait()
	if errors.Is(lost, client.ErrRefused) || !errors.Is(lost, client.ErrUnconfirmed) {
		t.Errorf("the call that sent the losing order gave %v", lost)
	}

	w.halt(protocol.Ashgrove, true)
	if _, err := w.Send(w.forAtMost(3*time.Second), w.alice, loser); err == nil || errors.Is(err, client.ErrRefused) {
		t.Errorf("before the winner is final, a retry of the loser gave %v", err)
	}
	block, err := w.node(protocol.Ashgrove).BlockByNumber(w.ctx, new(big.Int).SetUint64(before+1))
	w.must(err)
	networktest.ReorgFrom(t, w.net, protocol.Ashgrove, before+1)
	w.awaitSpent(w.alice, 0)
	w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Ashgrove, deployed.Ashgrove.Bridge, block.Transactions()[1].Data()))
	if sent, err := w.Send(w.ctx, w.alice, loser); err != nil || !sent.Repeat {
		t.Errorf("once it has been paid after all, the loser gives %+v, %v", sent, err)
	}
	w.holds(w.alice, opening-loser.Amount, 0)
}

// Two sponsors submit one signed order, as after a sponsor's timeout, and a reorg swaps them.
func TestARevertedTransactionIsNotTheEndOfItsOrder(t *testing.T) {
	w := start(t, deepAshgrove())
	signed, err := w.Authorize(w.ctx, w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"), time.Hour)
	w.must(err)
	before := w.halt(protocol.Ashgrove, true)
	var racing errgroup.Group
	var sent [2]client.Sent
	for i, sponsor := range []client.Key{w.bob, w.carol} {
		racing.Go(func() (err error) {
			sent[i], err = w.Submit(w.ctx, sponsor, signed)
			return err
		})
	}
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 2)
	w.halt(protocol.Ashgrove, false)
	w.awaitEmptyPool(protocol.Ashgrove)
	head := w.halt(protocol.Ashgrove, true)
	w.must(racing.Wait())
	_, err = w.net.Ledger(protocol.Ashgrove).Reorg(w.ctx, control.Reorg{Depth: int(head - before)})
	w.must(err)
	w.halt(protocol.Ashgrove, false)

	failed := w.reaches(sent[0].Tx, transfer.Failed, "")
	if need := failed.Source.Confirmations.Need; need != 14 {
		t.Errorf("a failure is final after %d confirmations, and the deepest lane after 14", need)
	}
	if got, err := w.Wait(w.ctx, sent[0].Tx, client.WaitOptions{Final: true}); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("the wait for what Submit returned ends with %+v, %v", got, err)
	}
	w.trestle("status", sent[0].Tx.Hex(), "--wait").Expect(1, "send the same order again")
	again, err := w.Submit(w.ctx, w.bob, signed)
	w.must(err)
	if failed.PaidBy != again.Tx {
		t.Errorf("the failed transaction says that %s paid its reference, and %s did", failed.PaidBy, again.Tx)
	}
	w.trestle("status", sent[0].Tx.Hex()).Expect(0, "was paid by transaction "+again.Tx.Hex())
	w.reaches(again.Tx, transfer.Minted, "")
	w.holds(w.alice, opening-7*dollar, 0)
}

// A stranger carries out a signed order in one transaction with an order of its own, under the same reference. The
// stranger's is in a lane that takes far longer.
func TestAStrangersTransferIsNotTakenForOurs(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{2, 3, 90}
	w := start(t, network.Options{Scenario: s})
	both := program.New()
	for _, signer := range []struct {
		key    client.Key
		amount protocol.Amount
	}{{w.bob, 100_000 * dollar}, {w.alice, 900 * dollar}} {
		a, err := w.Authorize(w.ctx, signer.key, client.Deposit(signer.key.Address(), signer.amount, "invoice-1"), time.Hour)
		w.must(err)
		call := vault.PackDepositFor(bindings.IVaultDeposit{Recipient: a.To, Amount: big.NewInt(int64(a.Amount)), Ref: a.Ref()},
			bindings.Authorization{Owner: a.From, ValidBefore: new(big.Int).SetUint64(a.ValidBefore), Signature: a.Signature}, a.TokenSignature)
		both.Mstore(call, 0).Call(nil, deployed.Ashgrove.Bridge, 0, 0, len(call), 0, 0)
	}

	w.halt(protocol.Ashgrove, true)
	run := w.trestle("deposit", "900", "--ref", "invoice-1", "--json")
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
	outbidding := bind.NewKeyedTransactor(w.privateKey(network.WalletKey(2)), new(big.Int).SetUint64(deployed.Ashgrove.ChainID))
	outbidding.GasLimit, outbidding.GasTipCap = 2_000_000, big.NewInt(50*params.GWei)
	_, tx, err := bind.DeployContract(outbidding, both.Bytes(), w.node(protocol.Ashgrove), nil)
	w.must(err)
	w.halt(protocol.Ashgrove, false)

	var result payment
	run.Expect(0)
	w.must(json.Unmarshal(run.Out.Bytes(), &result))
	if result.Sender != w.alice.Address() || result.Source.Hash != tx.Hash() ||
		!strings.Contains(run.Out.String(), fmt.Sprintf(`"min_block": "ashgrove:%d"`, result.Source.Block)) {
		t.Errorf("a deposit of 900 printed %+v", result)
	}
	if paid := w.pay(w.alice, client.Deposit(w.alice.Address(), 900*dollar, "invoice-1"), transfer.Minted); paid.Amount != 900*dollar {
		t.Errorf("Pay returned %+v", paid)
	}
	if got, err := w.Status(w.ctx, tx.Hash()); err != nil || got[0].Ended() {
		t.Errorf("Pay waited for the stranger's transfer: %+v, %v", got, err)
	}
}

func TestTheCommandsAdviceToRetryPaysOnce(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator}) // Nothing is delivered, so no wait ends.
	references := []string{"rent $500 May", "Jos\u00e9 1041", "\U0001f468\u200d\U0001f467", "O'Neill's `id`"}
	var firsts []*networktest.Running
	for i, reference := range references {
		firsts = append(firsts, w.trestle("deposit", "10", "--ref", reference, "--wait"))
		w.awaitSpent(w.alice, protocol.Amount(i+1)*10*dollar)
	}
	for i, first := range firsts {
		w.must(first.Process.Signal(os.Interrupt))
		advice := regexp.MustCompile(`(?s)Run the same command with (.*) to carry on`).FindStringSubmatch(first.Expect(1, "It will not pay twice"))[1]
		advice = strings.Replace(advice, "the same --ref", `--ref "$1"`, 1)
		pasted := networktest.Command(t, networktest.Patience, "sh", "-c", `"$0" deposit 10 `+advice, networktest.Programs(t).Trestle, references[i])
		pasted.Env = append(pasted.Env, "TRESTLE_CLIENT="+w.net.ClientFile())
		networktest.Begin(t, pasted).Expect(0, "paid already")
	}

	// A script's variable is empty.
	w.trestle("deposit", "10", "--ref", "").Expect(64, "--ref is empty")
	w.trestle("deposit", "10", "--to", "", "--ref", "invoice-1", "--final").Expect(64, "--to is empty")
	w.trestle("deposit", "10", "--config", "").Expect(64, "--config is empty")
	w.holds(w.alice, opening-40*dollar, 0)
}
