//go:build anvil

package anvil

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// The thief opens at the worst moment: just after one of Ashgrove's 12 s blocks, so that the monitor waits a whole
// block for its proof, and the Vault's pause waits for another.
func TestAThiefIsPausedOnStockGeth(t *testing.T) {
	w := newWorld(t, geth(development))
	w.makeKeys(nil)
	ledgers, deployer, monitor := []*ledger{w.ashgrove, w.brindle}, w.parties["deployer"], w.parties["monitor"]
	for _, l := range ledgers {
		for _, p := range []*party{deployer, monitor} {
			l.await(l.send(map[string]any{"to": p.account, "value": (*hexutil.Big)(new(big.Int).Mul(big.NewInt(100), big.NewInt(params.Ether)))}))
		}
	}
	w.issueDollars()
	deployer.write("config.toml", w.plan())
	deployer.expect(0, "", "deploy", "--send")
	// Ashgrove loses the first transaction. Brindle loses every copy of the first bid, which forces a fee bump.
	nodes := []*lossyNode{loseFirstPause(w.ashgrove, false), loseFirstPause(w.brindle, true)}
	w.shareDeployment()
	w.ashgrove.transact(&w.ashgrove.Token, erc20.PackApprove(w.ashgrove.Bridge, dollars(50_000)))
	for range 2 { // Each is in a lane that charges no fee.
		w.ashgrove.transact(&w.ashgrove.Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: bob, Amount: dollars(25_000)}))
	}
	w.ashgrove.setGethBlockTime(12)
	monitor.expect(0, "--rpc.txfeecap", "doctor", "monitor")
	w.launch("monitor")

	var stolen []keys.Key
	for _, name := range signers[:3] {
		stolen = append(stolen, keys.InMemory(w.parties[name].stealKey()))
	}
	slices.SortFunc(stolen, func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) })
	w.ashgrove.await(w.ashgrove.send(map[string]any{"to": issuer}))

	began := time.Now()
	deployment := protocol.Deployment{Ashgrove: w.ashgrove.End, Brindle: w.brindle.End}
	thieves := []*thief{w.ashgrove.newThief(deployment.Leg(protocol.Payouts), stolen), w.brindle.newThief(deployment.Leg(protocol.Deposits), stolen)}
	w.eventually(func() (err error) {
		for _, thief := range thieves {
			if thief.step(); thief.stoppedAt.IsZero() {
				err = fmt.Errorf("%s is not paused", thief.name)
			}
		}
		return err
	})
	for i, l := range ledgers {
		took, loot := thieves[i].stoppedAt.Sub(began), l.balance(robber)
		t.Logf("%s was paused %.1f s after the first forgery was sent, and lost %s", l.name, took.Seconds(), loot)
		if took > 30*time.Second || loot == 0 {
			t.Errorf("%s should have been robbed, and paused within 30 s", l.name)
		}
		nodes[i].checkItInterfered(l)
	}
}

// thief forges a delivery for each block of one ledger.
type thief struct {
	*ledger
	route     protocol.Leg
	inbox     bridge.Bridge
	stolen    []keys.Key
	head      ethrpc.Header
	stoppedAt time.Time // when it first saw the ledger paused
}

func (l *ledger) newThief(route protocol.Leg, stolen []keys.Key) *thief {
	nodes := ethrpc.Dial(l.ChainID, "http://"+l.address)
	l.t.Cleanup(nodes.Close)
	return &thief{ledger: l, route: route, inbox: bridge.Bridge{RPC: nodes, End: l.End}, stolen: stolen}
}

func (t *thief) step() {
	head, err := t.inbox.RPC.Head(t.t.Context())
	t.must(err)
	if head.Hash == t.head.Hash || !t.stoppedAt.IsZero() {
		return
	}
	status, err := t.inbox.Status(t.t.Context(), head.Hash)
	t.must(err)
	if t.head = head; status.Paused {
		t.stoppedAt = time.Now()
		return
	}
	entry := protocol.Entry{Kind: protocol.Burn, Sender: robber, Recipient: robber, Amount: 900 * protocol.Unit}
	if t.route.Direction == protocol.Deposits {
		entry.Kind, entry.Detail = protocol.Deposit, head.Time+3_600
	}
	input := evmtest.Deliver(t.route, status.Epoch, status.Consumed(), t.stolen, entry)
	t.send(map[string]any{"to": t.Bridge, "input": hexutil.Bytes(input), "gas": hexutil.Uint64(2_000_000)})
}

// lossyNode stands in front of a node. It acknowledges the monitor's first pause and drops it.
type lossyNode struct {
	everyCopy bool // also drop later transactions with the same tip

	mu       sync.Mutex
	lostTip  *big.Int
	refusals int // by the node itself, for its fee cap
}

func loseFirstPause(l *ledger, everyCopy bool) *lossyNode {
	n := &lossyNode{everyCopy: everyCopy}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var call request
		if json.Unmarshal(body, &call) == nil && call.Method == "eth_sendRawTransaction" {
			var raw hexutil.Bytes
			tx := new(types.Transaction)
			if json.Unmarshal(call.Params[0], &raw) == nil && tx.UnmarshalBinary(raw) == nil && bytes.Equal(tx.Data(), vault.PackPauseUnlessResumed(0)) {
				n.servePause(w, l, call, tx, body)
				return
			}
		}
		_, _ = w.Write(l.forward(body))
	}))
	l.t.Cleanup(server.Close)
	l.provider = &provider{Server: server}
	return n
}

func (n *lossyNode) servePause(w io.Writer, l *ledger, call request, tx *types.Transaction, body []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lostTip == nil || n.everyCopy && tx.GasTipCapIntCmp(n.lostTip) == 0 {
		n.lostTip = tx.GasTipCap()
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%s,"result":%q}`, call.ID, tx.Hash())
		return
	}
	reply := l.forward(body)
	n.refusals += bytes.Count(reply, []byte("exceeds the configured cap (1.00 ether)"))
	_, _ = w.Write(reply)
}

func (n *lossyNode) checkItInterfered(l *ledger) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lostTip == nil || n.everyCopy && n.refusals == 0 {
		l.t.Errorf("%s: the test is too easy: the lost tip is %v, and geth refused %d bids", l.name, n.lostTip, n.refusals)
	}
}

// forward returns the node's reply to a request, or nothing while the node is down.
func (l *ledger) forward(request []byte) []byte {
	reply, err := http.Post("http://"+l.address, "application/json", bytes.NewReader(request))
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return body
}
