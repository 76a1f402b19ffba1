package ledger_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/gorilla/websocket"

	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/ledgertest"
)

// hog is PUSH0 JUMPDEST PUSH1 1 ADD DUP1 DUP1 TSTORE PUSH1 1 JUMP: it fills transient storage until its gas is gone.
var hog = common.FromHex("5f5b60010180805d600156")

func expectPeakUnder(t *testing.T, mib uint64, members ...member) {
	t.Helper()
	for _, m := range members {
		peak := m.process.Usage().PeakRSSBytes >> 20
		if t.Logf("%s peaked at %d MiB", m.Config.ID, peak); peak > mib {
			t.Errorf("that is over %d", mib)
		}
	}
}

// TestOneTransactionNeitherStopsALedgerNorExhaustsItsNodes is timed.
func TestOneTransactionNeitherStopsALedgerNorExhaustsItsNodes(t *testing.T) {
	c := startCluster(t, ledgertest.Options{Followers: 1, Alloc: funded()})
	follower := c.members[1]
	seen, client := watchHeads(t, follower), dial(t, follower.HTTP)
	follower.advance(1)
	withGas := func(gas uint64) *types.Transaction {
		return newWallet(0).next(func(tx *types.DynamicFeeTx) { tx.To, tx.Gas, tx.Data = nil, gas, hog })
	}
	if err := client.SendTransaction(t.Context(), withGas(ledger.DefaultGasLimit)); !refused(err) {
		t.Fatalf("a transaction with a whole block's gas: %v", err)
	}
	awaitReceipt(t, client, send(t, client, withGas(ledger.DefaultMaxTxGas)))
	follower.advance(2)
	heads := seen()
	for i := 1; i < len(heads); i++ {
		gap := heads[i].at.Sub(heads[i-1].at)
		if t.Logf("block %d came after %s", heads[i].Number, gap); gap > c.members[0].Config.Chain.BlockTime.Duration+outageLimit {
			t.Error("the ledger stood still")
		}
	}
	_, err := client.EstimateGas(t.Context(), ethereum.CallMsg{Data: hog})
	expectError(t, err, "gas")
	expectPeakUnder(t, 2<<10, c.members...)
}

func TestBatchOfMillionsOfCallsCostsANodeLittle(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Followers: 1})
	follower := c.members[1]
	body := "[" + strings.Repeat("{},", 5_000_000) + "{}]"
	post := func(want string) {
		for _, path := range []string{"", ledger.ProviderPath} {
			response, err := http.Post(follower.HTTP+path, "application/json", strings.NewReader(body))
			must.NoError(t, err)
			reply := string(must.Get(io.ReadAll(io.LimitReader(response.Body, 1<<20))))
			if must.Do(response.Body.Close()); len(reply) == 1<<20 || !strings.Contains(reply, want) {
				t.Fatalf("%q answered %d bytes or more: %.200s", path, len(reply), reply)
			}
		}
	}
	post("batch too large")
	for _, path := range []string{"", ledger.ProviderPath} {
		socket, response, err := websocket.DefaultDialer.Dial(follower.WS+path, nil)
		must.NoError(t, err)
		must.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(body)))
		if _, reply, err := socket.ReadMessage(); !strings.Contains(string(reply), "batch too large") {
			t.Errorf("the socket of %q answered %.200s, %v", path, reply, err)
		}
		_, _ = socket.Close(), response.Body.Close()
	}
	c.members[0].process.Kill()
	must.NoError(t, follower.process.Kill()())
	follower.AwaitStatus()
	post("catching up")
	expectPeakUnder(t, 2<<10, follower)
}
