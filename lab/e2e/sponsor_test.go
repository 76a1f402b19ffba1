package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The sender is a contract that accepts any signature while gas is free, as it is in an estimate, and none in a block.
// A sponsor stops after three reverts, and may have sent a little more if its node was slow to answer.
func TestASenderCannotDrainItsSponsor(t *testing.T) {
	w := start(t, network.Options{Shape: withAPI()})
	code := program.New().Op(vm.GASPRICE, vm.ISZERO).Push(0x1626ba7e).Op(vm.MUL).Push(224).Op(vm.SHL).Push(0).Op(vm.MSTORE).Return(0, 32)
	node, chainID := w.node(protocol.Brindle), new(big.Int).SetUint64(deployed.Brindle.ChainID)
	creation := program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()
	sender, tx, err := bind.DeployContract(bind.NewKeyedTransactor(w.privateKey(network.WalletKey(3)), chainID), creation, node, nil)
	w.must(err)
	must.Get(bind.WaitDeployed(w.ctx, node, tx.Hash()))
	w.pay(w.alice, client.Deposit(sender, dollar, "funds"), transfer.Minted)

	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse("http://" + w.net.Validators(protocol.Brindle)[0].Address(network.PublicPort))))
	noReceipts := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call struct {
			ID     json.RawMessage
			Method string
		}
		if json.Unmarshal(body, &call) == nil && call.Method == "eth_getTransactionReceipt" {
			fmt.Fprintf(reply, `{"jsonrpc":"2.0","id":%s,"error":{"code":-32000,"message":"the receipt is not available"}}`, call.ID)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(reply, r)
	}))
	t.Cleanup(noReceipts.Close)
	config := w.clientFile().Config
	config.Brindle.URLs = []string{noReceipts.URL}

	for name, sponsor := range map[string]*client.Client{"Go": w.Client, "Go without receipts": w.connect(config)} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
			defer cancel()
			before := must.Get(node.NonceAt(w.ctx, w.bob.Address(), nil))
			bait := client.Authorization{Order: client.Burn(w.alice.Address(), dollar, "bait"), From: sender, ValidBefore: math.MaxUint32}
			_, err := sponsor.Submit(ctx, w.bob, bait)
			if paid := must.Get(node.NonceAt(w.ctx, w.bob.Address(), nil)) - before; paid > 5 || !errors.Is(err, client.ErrFailingAuthorization) {
				t.Errorf("the sponsor paid for %d transactions: %v", paid, err)
			}
		})
	}
	w.playScenes(sdkScenes, []string{"drained sponsor", "drained sponsor without receipts"}, "CONTRACT_WALLET="+sender.Hex())
}
