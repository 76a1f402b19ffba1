package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// deployBait makes a contract with a dollar on Brindle. It accepts any signature while gas is free, as it is in an estimate, and none in a block.
func (w *world) deployBait() common.Address {
	code := program.New().Op(vm.GASPRICE, vm.ISZERO).Push(0x1626ba7e).Op(vm.MUL).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32)
	node, chainID := w.node(protocol.Brindle), new(big.Int).SetUint64(deployed.Brindle.ChainID)
	creation := program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()
	sender, tx, err := bind.DeployContract(bind.NewKeyedTransactor(w.privateKey(network.WalletKey(3)), chainID), creation, node, nil)
	w.must(err)
	must.Get(bind.WaitDeployed(w.ctx, node, tx.Hash()))
	w.pay(w.alice, client.Deposit(sender, dollar, "funds"), transfer.Minted)
	return sender
}

func TestAnOrderThatKeepsFailingGetsNoMoreGasThanItsKeyMaySponsor(t *testing.T) {
	s := networktest.Quick()
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite, Accounts: 1}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	as := func(secret string) *payments.Client {
		gateway := must.Get(payments.Open(payments.Config{URLs: w.net.GatewayURLs(), APIKey: secret}))
		t.Cleanup(gateway.Close)
		return gateway
	}
	owner, twoSends := as(w.net.OwnerKey()), payments.Limits{DailySponsoredGas: new(uint64(1_000_000))}
	must.Get(owner.CreateAccount(w.ctx, payments.AccountRequest{Name: "acme"}))
	partner := as(must.Get(owner.IssueKey(w.ctx, "acme", payments.KeyRequest{Name: "app", Scopes: []string{"sponsor", "read"}, Limits: twoSends})).Secret)
	bait := client.Authorization{
		Order: client.Burn(w.alice.Address(), dollar, "bait"), From: w.deployBait(), Bridge: deployed.Brindle.Bridge,
		ValidBefore: uint64(time.Now().Add(time.Hour).Unix()), Signature: []byte{1},
	}
	got := must.Get(partner.Create(w.ctx, "bait", payments.Request{Order: &bait, ContractAccount: true}))
	networktest.Eventually(t, func() error {
		if got = must.Get(partner.Get(w.ctx, got.ID)); got.Reason.Code != "passed_over" {
			return fmt.Errorf("it is %s: %+v", got.Status, got.Reason)
		}
		return nil
	})
	failures := must.Get(w.node(protocol.Brindle).FilterLogs(w.ctx, ethereum.FilterQuery{Addresses: []common.Address{deployed.Brindle.Sponsor}}))
	if len(failures) != 2 || !strings.Contains(got.Reason.Message, "may sponsor 1000000") {
		t.Errorf("it was sent %d times, and says %q", len(failures), got.Reason.Message)
	}
}

// A sponsor stops after three reverts, and may have sent a little more if its node was slow to answer.
func TestASenderCannotDrainItsSponsor(t *testing.T) {
	w := start(t, network.Options{Shape: withAPI()})
	sender, node := w.deployBait(), w.node(protocol.Brindle)

	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse("http://" + w.net.Validators(protocol.Brindle)[0].Address(network.PublicPort))))
	// through answers every request for a receipt in one way, and refuses the first few transactions.
	through := func(receipt string, refusals int32) *client.Client {
		var sends atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			var call struct {
				ID     json.RawMessage
				Method string
			}
			switch err := json.Unmarshal(body, &call); {
			case err == nil && call.Method == "eth_getTransactionReceipt":
				fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,%s}`, call.ID, receipt)
			case err == nil && call.Method == "eth_sendRawTransaction" && sends.Add(1) <= refusals:
				fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":"transaction underpriced"}}`, call.ID)
			default:
				r.Body = io.NopCloser(bytes.NewReader(body))
				proxy.ServeHTTP(reply, r)
			}
		}))
		t.Cleanup(server.Close)
		config := w.clientFile().Config
		config.Brindle.URLs = []string{server.URL}
		return w.connect(config)
	}
	const unreadable = `"error":{"code":-32000,"message":"the receipt is not available"}`

	for name, c := range map[string]struct {
		sponsor *client.Client
		most    uint64
		want    error
	}{
		"Go":                   {w.Client, 5, client.ErrFailingAuthorization},
		"Go without receipts":  {through(unreadable, 0), 5, client.ErrFailingAuthorization},
		"Go, refused at first": {through(unreadable, 3), 5, client.ErrFailingAuthorization},
		"Go, receipts denied":  {through(`"result":null`, 0), 10, client.ErrUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			before := must.Get(node.PendingNonceAt(w.ctx, w.bob.Address()))
			bait := client.Authorization{Order: client.Burn(w.alice.Address(), dollar, "bait"), From: sender, ValidBefore: math.MaxUint32}
			_, err := c.sponsor.Submit(ctx, w.bob, bait)
			if paid := must.Get(node.NonceAt(w.ctx, w.bob.Address(), nil)) - before; paid == 0 || paid > c.most || ctx.Err() != nil || !errors.Is(err, c.want) {
				t.Errorf("the sponsor paid for %d transactions: %v", paid, err)
			}
		})
	}
	// The node keeps every transaction for later, and names a lower nonce each time, so that each seems to replace the last.
	t.Run("Go, falling nonces", func(t *testing.T) {
		var asked atomic.Uint64
		var kept sync.Map
		server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			var call struct {
				ID     json.RawMessage
				Method string
				Params []any
			}
			switch err := json.Unmarshal(body, &call); {
			case err == nil && call.Method == "eth_getTransactionCount" && call.Params[1] == "pending":
				fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,"result":"%#x"}`, call.ID, 1_000-asked.Add(1))
			case err == nil && call.Method == "eth_sendRawTransaction":
				var tx types.Transaction
				_ = tx.UnmarshalBinary(common.FromHex(call.Params[0].(string)))
				answer := `"error":{"code":-32000,"message":"the node is busy"}`
				if kept.Store(tx.Nonce(), true); asked.Load() == 1 {
					answer = fmt.Sprintf(`"result":"%s"`, tx.Hash())
				}
				fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,%s}`, call.ID, answer)
			default:
				r.Body = io.NopCloser(bytes.NewReader(body))
				proxy.ServeHTTP(reply, r)
			}
		}))
		t.Cleanup(server.Close)
		config := w.clientFile().Config
		config.Brindle.URLs = []string{server.URL}
		ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
		defer cancel()
		bait := client.Authorization{Order: client.Burn(w.alice.Address(), dollar, "bait"), From: sender, ValidBefore: math.MaxUint32}
		_, err := w.connect(config).Submit(ctx, w.bob, bait)
		if signed := len(maps.Collect(kept.Range)); signed == 0 || signed > 10 || ctx.Err() != nil || !errors.Is(err, client.ErrUnconfirmed) {
			t.Errorf("the sponsor signed with %d nonces: %v", signed, err)
		}
	})
	scenes := []string{
		"drained sponsor", "drained sponsor without receipts", "drained sponsor refused at first", "drained sponsor with receipts denied",
		"drained sponsor with falling nonces", "drained sponsor of a batch",
	}
	w.playScenes(sdkScenes, scenes, "CONTRACT_WALLET="+sender.Hex())
}
