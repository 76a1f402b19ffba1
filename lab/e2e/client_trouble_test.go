package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/relay"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestTheCommandsWorkWithANodeDown(t *testing.T) {
	w := start(t, network.Options{})
	live, dead := w.net.Validators(protocol.Ashgrove)[0].Address(network.PublicPort), "127.0.0.1:1"
	second, _ := w.distant(w.net.Validators(protocol.Ashgrove)[0], 0)

	ofTwo := w.saved(w.listing(protocol.Ashgrove, dead, live))
	waiting := w.trestle("deposit", "7", "--ref", "one of two", "--wait", "--config", ofTwo)
	ofThree := w.saved(w.listing(protocol.Ashgrove, dead, live, second))
	w.trestle("deposit", "5", "--ref", "one of three", "--wait", "--config", ofThree).Expect(0, "minted")
	waiting.Expect(0, "minted")
	w.trestle("balance", "--json", "--config", ofThree).Expect(0, `"999988"`)
	w.trestle("status", "0x"+strings.Repeat("12", 32), "--config", ofThree).Expect(1, "no such transfer")
}

func TestAPaymentIsSentThroughTheOneNodeThatIsNotCutOff(t *testing.T) {
	w := start(t, network.Options{Linked: true, Shape: network.Shape{Validators: 3, Signers: 3}})
	validators := w.net.Validators(protocol.Ashgrove)
	defer w.net.Cut(validators[2].Name)()
	stale, current := validators[2].Address(network.PublicPort), validators[0].Address(network.PublicPort)
	alone := w.connect(w.listing(protocol.Ashgrove, current).Config)
	must.Get(alone.Send(w.ctx, w.alice, client.Deposit(w.bob.Address(), dollar, "since the cut")))

	file := w.listing(protocol.Ashgrove, stale, current)
	file.Ashgrove.MaxHeadAge.Duration = 10 * time.Second
	order := client.Deposit(w.bob.Address(), dollar, "r")
	sent, err := w.connect(file.Config).Send(w.forAtMost(time.Minute), w.alice, order)
	w.must(err)
	if again, err := alone.Send(w.ctx, w.alice, order); err != nil || again.Tx != sent.Tx || sent.Repeat {
		t.Errorf("it gave %+v, and the retry %+v, %v", sent, again, err)
	}
}

func TestRelayReplacesAPendingTransactionOnlyWithTheFlag(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	tx := w.send(w.alice, client.Deposit(w.bob.Address(), dollar, "r"))
	node := w.node(protocol.Brindle)
	stuck := must.Get(keys.SignTx(w.alice, &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(deployed.Brindle.ChainID), GasTipCap: big.NewInt(1), GasFeeCap: big.NewInt(params.GWei), Gas: 100_000, To: &deployed.Brindle.Token,
	}))
	w.reaches(tx, transfer.Ready, transfer.ForDelivery)
	w.halt(protocol.Brindle, true)
	w.must(node.SendTransaction(w.ctx, stuck))
	w.trestle("relay", tx.Hex(), "--timeout", "20s").Expect(1, "with nonce 0 is in the way")
	if _, isPending, err := node.TransactionByHash(w.ctx, stuck.Hash()); err != nil || !isPending {
		t.Fatalf("without the flag, the key's own transaction is no longer pending: %v", err)
	}
	replacing := w.trestle("relay", tx.Hex(), "--replace-pending")
	networktest.Eventually(t, func() error {
		if _, _, err := node.TransactionByHash(w.ctx, stuck.Hash()); err == nil {
			return errors.New("it has not been replaced")
		}
		return nil
	})
	w.halt(protocol.Brindle, false)
	replacing.Expect(0, "minted")
}

// A ledger that makes blocks only for transactions gives no new head after which to try again.
func TestAPaymentIsOfferedAgainOnAnIdleLedger(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse("http://" + w.net.Validators(protocol.Ashgrove)[0].Address(network.PublicPort))))
	var failed atomic.Bool
	flaky := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			ID     json.RawMessage
			Method string
		}
		if json.Unmarshal(body, &call) == nil && call.Method == "eth_sendRawTransaction" && !failed.Swap(true) {
			fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":"txpool is full"}}`, call.ID)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		node.ServeHTTP(reply, r)
	}))
	t.Cleanup(flaky.Close)
	config := w.clientFile().Config
	config.Ashgrove.URLs = []string{flaky.URL}

	w.halt(protocol.Ashgrove, true)
	through, sent := w.connect(config), make(chan error, 1)
	go func() {
		_, err := through.Send(w.ctx, w.alice, client.Deposit(w.bob.Address(), 7*dollar, "r"))
		sent <- err
	}()
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
	w.halt(protocol.Ashgrove, false)
	w.must(<-sent)
}

// The node takes one pending transaction of an account, as many do of an EIP-7702 account.
func TestPaymentsThatANodeTakesOneAtATimeTipNoMore(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	node := w.node(protocol.Ashgrove)
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse("http://" + w.net.Validators(protocol.Ashgrove)[0].Address(network.PublicPort))))
	limited := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			ID     json.RawMessage
			Method string
			Params []hexutil.Bytes
		}
		_ = json.Unmarshal(body, &call) // Only a transaction's parameters are bytes.
		var tx types.Transaction
		if call.Method == "eth_maxPriorityFeePerGas" {
			fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,"result":"%#x"}`, call.ID, int64(params.GWei))
			return
		}
		if call.Method == "eth_sendRawTransaction" && tx.UnmarshalBinary(call.Params[0]) == nil {
			if next, _ := node.NonceAt(w.ctx, w.alice.Address(), nil); tx.Nonce() > next {
				fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":"in-flight transaction limit reached for delegated accounts"}}`, call.ID)
				return
			}
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(reply, r)
	}))
	t.Cleanup(limited.Close)
	config := w.clientFile().Config
	config.Ashgrove.URLs = []string{limited.URL}
	for _, sent := range w.sendAtOnce(w.connect(config), 16) {
		tx, _, err := node.TransactionByHash(w.ctx, sent.Tx)
		if w.must(err); tx.GasTipCap().Int64() > 2.5*params.GWei {
			t.Errorf("nonce %d tips %s wei, where the node suggests 1 gwei", tx.Nonce(), tx.GasTipCap())
		}
	}
}

func TestThousandsOfPaymentsFromOneKeyAreAllMade(t *testing.T) {
	const count = 2_000
	w := start(t, network.Options{Shape: withoutCoordinator})
	w.sendAtOnce(w.Client, count)
	w.holds(w.alice, opening-count*dollar, 0)
}

// sendAtOnce has Alice make so many deposits of a dollar.
func (w *world) sendAtOnce(through *client.Client, count int) []client.Sent {
	sent := make([]client.Sent, count)
	var all errgroup.Group
	for i := range count {
		all.Go(func() (err error) {
			sent[i], err = through.Send(w.ctx, w.alice, client.Deposit(w.bob.Address(), dollar, fmt.Sprint("order-", i)))
			return err
		})
	}
	w.must(all.Wait())
	return sent
}

func TestACallThatSentAnApprovalOrADeliveryDoesNotSayThatItSentNothing(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	w.halt(protocol.Ashgrove, true)
	results := make(chan error, 1)
	go func() {
		_, err := w.SendBatch(w.ctx, w.bob, []client.Order{client.Deposit(w.bob.Address(), 7*dollar, "r")})
		results <- err
	}()
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 1)
	paused := make(chan error, 1)
	go func() {
		paused <- w.net.Command(w.ctx, network.AdminKey, protocol.Ashgrove, deployed.Ashgrove.Bridge, vault.PackPause())
	}()
	networktest.AwaitPooled(t, w.net, protocol.Ashgrove, 2)
	w.halt(protocol.Ashgrove, false)
	w.must(<-paused)
	if err := <-results; err == nil || errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "an approval was sent") {
		t.Errorf("the batch gives %v", err)
	}
	w.resume(protocol.Ashgrove)

	// The relay's key has coin on Brindle, where the deposit is skipped, and none for its refund.
	tx, payer := w.send(w.alice, client.Deposit(w.bob.Address(), 9*dollar, "r")), w.stranger()
	w.adminCalls(protocol.Brindle, bridge.Mint.PackSetRefused(w.bob.Address(), true))
	w.giveCoin(protocol.Brindle, payer)
	if got, err := relay.Deliver(w.ctx, w.Client, payer, tx, client.WaitOptions{}); err == nil || errors.Is(err, client.ErrRefused) ||
		!strings.Contains(err.Error(), "has no coin") || got[0].Stage != transfer.Refunding {
		t.Errorf("the relay gives %+v, %v", got, err)
	}
}

// The burst cap has a little room in every block, which must not become a transaction in every block.
func TestALargeDebtIsPaidInFewParts(t *testing.T) {
	s := networktest.Quick()
	s.Caps.Burst, s.Caps.BurstRefill.Duration = 280_000, 8*time.Second
	w := start(t, network.Options{Scenario: s})
	largest := protocol.DefaultLaneLimits.Max()
	for _, reference := range []string{"1", "2"} {
		w.pay(w.alice, client.Deposit(w.alice.Address(), largest, reference), transfer.Minted)
	}
	w.issuerCalls(token.PackPause()) // This holds the payouts back until their recipient is blocked.
	sent, err := w.SendBatch(w.ctx, w.alice, []client.Order{client.Burn(w.bob.Address(), largest, "1"), client.Burn(w.bob.Address(), largest, "2")})
	w.must(err)
	w.issuerCalls(token.PackBlacklist(w.bob.Address()))
	w.issuerCalls(token.PackUnpause())
	must.Get(w.Wait(w.ctx, sent.Tx, client.WaitOptions{}))
	w.issuerCalls(token.PackUnBlacklist(w.bob.Address()))

	paid, err := w.PayDebt(w.ctx, w.carol, w.bob.Address())
	w.must(err)
	w.holds(w.bob, opening+2*largest, 0)
	if parts := must.Get(w.node(protocol.Ashgrove).NonceAt(w.ctx, w.carol.Address(), nil)); parts != 2 || paid.Repeat {
		t.Errorf("it took %d transactions, and gives %+v", parts, paid)
	}
	for i, payout := range must.Get(w.Status(w.ctx, sent.Tx)) {
		got, err := w.Status(w.ctx, payout.Destination.Hash)
		if err != nil || len(got) != 1 || got[0].ID != payout.ID || got[0].Stage != transfer.Released || (payout.Destination.Hash == paid.Tx) != (i == 1) {
			t.Errorf("part %d shows %+v, %v", i+1, got, err)
		}
	}
}

func (w *world) giveCoin(on protocol.Side, to client.Key) {
	node, address := w.node(on), to.Address()
	tx := must.Get(keys.SignTx(w.carol, &types.DynamicFeeTx{
		ChainID: must.Get(node.ChainID(w.ctx)), Nonce: must.Get(node.PendingNonceAt(w.ctx, w.carol.Address())), To: &address, Value: big.NewInt(params.Ether),
		Gas: 300_000, GasTipCap: big.NewInt(params.GWei), GasFeeCap: big.NewInt(100 * params.GWei),
	}))
	w.must(node.SendTransaction(w.ctx, tx))
	networktest.Eventually(w.t, func() error { _, err := node.TransactionReceipt(w.ctx, tx.Hash()); return err })
}
