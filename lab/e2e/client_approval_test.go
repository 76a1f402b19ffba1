package e2e

import (
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// The dollar has no EIP-3009. The node was cut off just before the sender approved the Vault, and is back 2 s after the question.
func TestAnApprovalIsNotDemandedOnTheWordOfANodeThatIsCutOff(t *testing.T) {
	w := start(t, network.Options{Shape: withoutCoordinator})
	approve := func(amount int64) {
		w.must(w.net.Transact(w.ctx, network.WalletKey(1), protocol.Ashgrove, deployed.Ashgrove.Token, token.PackApprove(deployed.Ashgrove.Bridge, big.NewInt(amount))))
	}
	approve(0)
	cutAt := must.Get(w.node(protocol.Ashgrove).BlockNumber(w.ctx))
	approve(int64(5 * dollar))

	selector := hexutil.Encode(token.PackAuthorizationState(common.Address{}, common.Hash{})[:4])
	validator, backAt := "http://"+w.net.Validators(protocol.Ashgrove)[0].Address(network.PublicPort), time.Now().Add(2*time.Second)
	node := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		asked, _ := io.ReadAll(r.Body)
		body := strings.ReplaceAll(string(asked), selector, "0xffffffff")
		if time.Now().Before(backAt) {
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
	signed, err := w.connect(file.Config).Authorize(w.ctx, w.alice, client.Deposit(w.bob.Address(), 5*dollar, "approved"), time.Hour)
	if err != nil || signed.TokenSignature != nil {
		t.Errorf("it gave %+v, %v", signed, err)
	}
}
