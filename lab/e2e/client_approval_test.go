package e2e

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// The dollar has no EIP-3009, and the node was cut off just before the sender approved the Vault.
func TestADemandForAnApprovalNamesTheBlockThatLacksIt(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	approve := func(amount int64) {
		w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Ashgrove, deployed.Ashgrove.Token, token.PackApprove(deployed.Ashgrove.Bridge, big.NewInt(amount))))
	}
	approve(0)
	cutAt := must.Get(w.node(protocol.Ashgrove).BlockNumber(w.ctx))
	approve(int64(5 * dollar))

	selector := common.Bytes2Hex(token.PackAuthorizationState(common.Address{}, common.Hash{})[:4])
	validator := "http://" + w.net.Validators(protocol.Ashgrove)[0].Address(network.PublicPort)
	var isBack atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		asked, _ := io.ReadAll(r.Body)
		body := strings.ReplaceAll(string(asked), selector, "ffffffff")
		if !isBack.Load() {
			body = strings.ReplaceAll(body, `"latest"`, `"`+hexutil.EncodeUint64(cutAt)+`"`)
		}
		request := must.Get(http.NewRequestWithContext(r.Context(), http.MethodPost, validator, strings.NewReader(body)))
		request.Header.Set("Content-Type", "application/json")
		if response, err := http.DefaultClient.Do(request); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(reply, response.Body)
		}
	}))
	t.Cleanup(node.Close)
	file := w.clientFile()
	file.Ashgrove.URLs = []string{node.URL}
	through, order := w.connect(file.Config), client.Deposit(w.bob.Address(), 5*dollar, "approved")
	_, err := through.Authorize(w.ctx, w.alice, order, time.Hour)
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), fmt.Sprintf("(as of Ashgrove block %d)", cutAt)) {
		t.Errorf("while the node is cut off at block %d, it gave %v", cutAt, err)
	}
	isBack.Store(true)
	signed, err := through.Authorize(w.ctx, w.alice, order, time.Hour)
	if err != nil || signed.TokenSignature != nil {
		t.Errorf("it gave %+v, %v", signed, err)
	}
}
