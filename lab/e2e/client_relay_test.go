package e2e

import (
	"context"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/relay"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestRelayWorksWhileTheNodesAreInDoubt(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	ofTwo := w.saved(w.listing(protocol.Ashgrove, "127.0.0.1:1", w.net.Validators(protocol.Ashgrove)[0].Address(network.PublicPort)))
	tx := w.send(w.alice, client.Deposit(w.alice.Address(), 7*dollar, "one of two"))
	w.trestle("relay", tx.String(), "--config", ofTwo).Expect(0, "7 was minted")

	tx = w.send(w.alice, client.Burn(w.bob.Address(), 3*dollar, "a debt"))
	w.issuerCalls(token.PackBlacklist(w.bob.Address()))
	w.trestle("relay", tx.String(), "--config", ofTwo).Expect(1, "AccountBlacklisted")
	w.issuerCalls(token.PackUnBlacklist(w.bob.Address()))
	w.trestle("relay", tx.String(), "--config", ofTwo).Expect(0, "3 was paid")

	tx = w.send(w.alice, client.Deposit(w.bob.Address(), 5*dollar, "idle"))
	w.reaches(tx, transfer.Ready, transfer.ForDelivery)
	w.halt(protocol.Ashgrove, true)
	idle := w.clientFile()
	idle.Ashgrove.MaxHeadAge.Duration = time.Nanosecond
	w.trestle("relay", tx.String(), "--config", w.saved(idle)).Expect(0, "5 was minted")
}

// A halted ledger stands for one that makes a block only for a transaction. No coordinator is there to send one.
func TestRelayGetsATransferItsConfirmationsOnAnIdleLedger(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{15, 15, 15}
	w := start(t, network.Options{Scenario: s, Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"))
	w.halt(protocol.Ashgrove, true)
	relayed := make(chan error, 1)
	go func() {
		_, err := relay.Deliver(w.ctx, w.Client, w.carol, tx, client.WaitOptions{})
		relayed <- err
	}()
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
	w.halt(protocol.Ashgrove, false)
	w.must(<-relayed)
}

// watchedKey says when it is asked to sign.
type watchedKey struct {
	client.Key
	asked func()
}

func (k watchedKey) Sign(digest common.Hash) ([65]byte, error) {
	k.asked()
	return k.Key.Sign(digest)
}

// The ledger stalls with a payment of the relay's key in its mempool, from before the relay started.
func TestRelayCancelsNoPaymentOnAStalledSource(t *testing.T) {
	s := networktest.Quick()
	s.Ashgrove.Confirmations = []uint64{15, 15, 15}
	w := start(t, network.Options{Scenario: s, Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"))
	w.halt(protocol.Ashgrove, true)
	node := w.node(protocol.Ashgrove)
	tip, baseFee := must.Get(node.SuggestGasTipCap(w.ctx)), must.Get(node.HeaderByNumber(w.ctx, nil)).BaseFee
	payment := must.Get(keys.SignTx(w.carol, &types.DynamicFeeTx{
		ChainID: must.Get(node.ChainID(w.ctx)), Nonce: must.Get(node.PendingNonceAt(w.ctx, w.carol.Address())), Gas: params.TxGas,
		GasTipCap: tip, GasFeeCap: new(big.Int).Add(tip, new(big.Int).Lsh(baseFee, 1)), To: new(w.bob.Address()), Value: common.Big1,
	}))
	w.must(node.SendTransaction(w.ctx, payment))

	asked, ask := context.WithCancel(w.ctx)
	relayed := make(chan error, 1)
	go func() {
		defer ask()
		_, err := relay.Deliver(w.ctx, w.Client, watchedKey{w.carol, ask}, tx, client.WaitOptions{})
		relayed <- err
	}()
	<-asked.Done()
	service.Sleep(w.ctx, 2*time.Second) // It would outbid the payment now.
	w.halt(protocol.Ashgrove, false)
	w.must(<-relayed)
	if _, err := node.TransactionReceipt(w.ctx, payment.Hash()); err != nil {
		t.Fatalf("the payment was cancelled: %v", err)
	}
}

// Only a new block can show that the caps have refilled.
func TestADebtThatWaitsForTheCapsWakesAnIdleLedger(t *testing.T) {
	s := networktest.Quick()
	s.Caps.Burst = 280_000
	w := start(t, network.Options{Scenario: s})
	caps := protocol.CapLimits{Daily: 312_500 * dollar, Burst: 280_000 * dollar, Refill: 24 * time.Hour}
	w.adminCalls(protocol.Ashgrove, bridge.Inbox.PackLowerCaps(bridge.PackCaps(caps)))
	w.pay(w.alice, client.Deposit(w.alice.Address(), 200_000*dollar, "r"), transfer.Minted)
	w.issuerCalls(token.PackPause()) // This holds the payout back until its recipient is blocked.
	tx := w.send(w.alice, client.Burn(w.bob.Address(), 200_000*dollar, "r"))
	w.issuerCalls(token.PackBlacklist(w.bob.Address()))
	w.issuerCalls(token.PackUnpause())
	w.reaches(tx, transfer.Owed, "")
	w.issuerCalls(token.PackUnBlacklist(w.bob.Address()))
	w.net.Process("coordinator-1").Kill()

	w.halt(protocol.Ashgrove, true)
	ctx, cancel := context.WithCancel(w.ctx)
	var paying sync.WaitGroup
	defer paying.Wait()
	defer cancel()
	paying.Go(func() {
		for service.Sleep(ctx, time.Second) {
			_, _ = w.PayDebt(ctx, w.carol, w.bob.Address()) // It is refused as long as the head is recent.
		}
	})
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
}

func TestRelayPaysADebtBesideOneThatCannotBePaid(t *testing.T) {
	w := start(t, network.Options{})
	blocked, second, third := w.stranger().Address(), w.bob.Address(), w.stranger().Address()
	w.pay(w.alice, client.Deposit(w.alice.Address(), 30*dollar, "funds"), transfer.Minted)
	w.issuerCalls(token.PackPause()) // This holds the payouts back until their recipients are blocked.
	sent, err := w.SendBatch(w.ctx, w.alice, []client.Order{client.Burn(blocked, 7*dollar, "1"), client.Burn(second, 8*dollar, "2"), client.Burn(third, 9*dollar, "3")})
	w.must(err)
	w.issuerCalls(token.PackBlacklist(blocked))
	w.issuerCalls(token.PackBlacklist(second))
	w.issuerCalls(token.PackBlacklist(third))
	w.issuerCalls(token.PackUnpause())
	owed, err := w.Wait(w.ctx, sent.Tx, client.WaitOptions{})
	w.must(err)
	w.issuerCalls(token.PackUnBlacklist(second))
	w.issuerCalls(token.PackUnBlacklist(third))

	w.trestle("relay", owed[1].ID.String()).Expect(0, "8 was paid")
	w.trestle("status", owed[2].ID.String()).Expect(0, "owed")
	w.trestle("relay", sent.Tx.String()).Expect(1, blocked.String(), "AccountBlacklisted")
	w.trestle("status", owed[2].ID.String()).Expect(0, "9 was paid")
}
