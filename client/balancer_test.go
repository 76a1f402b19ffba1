package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// served puts a copy of a node as it is now on HTTP.
func served(t *testing.T, node *evmtest.Node) string {
	clone := cloneOf(node)
	return clone.Serve(t, clone)
}

// dialed returns a client that reads Ashgrove through some URLs.
func dialed(t *testing.T, w *audittest.World, ashgrove ...string) *Client {
	at := func(side protocol.Side, urls ...string) *endpoint {
		end := w.End(side).End
		nodes := ethrpc.Dial(end.ChainID, urls...)
		t.Cleanup(nodes.Close)
		return &endpoint{Bridge: bridge.Bridge{RPC: nodes, End: end}, contract: end.Bridge, nodes: nodes}
	}
	return &Client{deployment: audittest.Deployment, ashgrove: at(protocol.Ashgrove, ashgrove...), brindle: at(protocol.Brindle, served(t, w.Brindle))}
}

// mixing is a load balancer that sends what concerns one block, and all logs and receipts, to a node that has stopped there.
func mixing(t *testing.T, stopped, current string, block uint64) string {
	return evmtest.Balance(t, func(r evmtest.Request) string {
		if r.IsFor(block) || r.Method == "eth_getLogs" || r.Method == "eth_getTransactionReceipt" {
			return stopped
		}
		return current
	})
}

// undoRelease has a reorg remove a release, which is made again so many blocks later. It returns a node that stopped before that.
func undoRelease(t *testing.T, w *audittest.World, later int) (stopped string, removed evmtest.Block) {
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Relay()
	stopped, removed = served(t, w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Reorg(1, false)
	w.Ashgrove.Pass(later)
	for range 2 { // With more entries after it, the search for the first begins at the oldest blocks.
		w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	}
	w.Brindle.Pass(4)
	w.Relay()
	return stopped, removed
}

func TestAReleaseThatAReorgRemovedIsNotFinalBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	for _, age := range []int{5, 300, 9_000} {
		w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
		stopped, removed := undoRelease(t, w, age)
		current := served(t, w.Ashgrove)
		mixed := mixing(t, stopped, current, removed.Number)
		for name, urls := range map[string][]string{"one URL": {mixed}, "two of three": {mixed, mixed, current}} {
			c := dialed(t, w, urls...)
			both := must.Get(c.look(t.Context()))
			if got, err := c.statusAt(t.Context(), both, removed.Logs[0].TxHash); !hasReason(err, ethrpc.Moved) {
				t.Errorf("%d blocks later, through %s, the transaction gives %+v: %v", age, name, got, err)
			}
			if got, err := c.statusOfAt(t.Context(), both, transfer.ID{Direction: protocol.Payouts, Number: 1}); err == nil && got.Final() {
				t.Errorf("%d blocks later, through %s, the ID is final in block %d", age, name, got.Destination.Block)
			}
		}
	}
}

// Each request goes to either node. An answer may fail, and must otherwise be that of the current node.
func TestALoadBalancerThatChoosesAtRandomChangesNoTransfer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	stopped, _ := undoRelease(t, w, 8)
	w.Ashgrove.Pass(1)
	current, id := served(t, w.Ashgrove), transfer.ID{Direction: protocol.Payouts, Number: 1}
	var choosing sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
		choosing.Lock()
		defer choosing.Unlock()
		if random.IntN(3) == 0 && (len(r.Params) == 0 || string(r.Params[0]) != `"latest"`) {
			return stopped
		}
		return current
	}))
	answers := 0
	for range 200 {
		if got, err := c.statusOfAt(t.Context(), must.Get(c.look(t.Context())), id); err == nil {
			if answers++; got.Final() || got.Destination.Block != w.Ashgrove.Tip().Number-1 {
				t.Fatalf("it is %s in block %d, and final is %t", got.Stage, got.Destination.Block, got.Final())
			}
		}
	}
	if answers == 0 {
		t.Error("it never answered")
	}
}

// Two programs used one reference for different recipients, and a reorg put the second order in the place of the first.
func TestAnOrderIsNotPaidByARemovedBlockBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	paying := func(order Order) evmtest.Tx {
		data := vault.PackDepositMany([]bindings.IVaultDeposit{order.asDeposit()}, new(paymentLookup).sequence())
		return evmtest.Tx{From: sender, To: audittest.Deployment.Ashgrove.Bridge, Data: data}
	}
	order := Deposit(creditor, protocol.Unit, "rent")
	w.Must(w.Ashgrove.Mine(paying(order)))
	stopped, block := served(t, w.Ashgrove), w.Ashgrove.Tip().Number
	w.Ashgrove.Rebuild([]evmtest.Tx{paying(Deposit(admin, protocol.Unit, "rent"))})
	w.Ashgrove.Pass(10)
	c := dialed(t, w, mixing(t, stopped, served(t, w.Ashgrove), block))
	lookup := c.lookUp(sender, order)
	if paid, err := lookup.paidAt(t.Context(), must.Get(c.ashgrove.look(t.Context()))); paid || !hasReason(err, ethrpc.Moved) {
		t.Errorf("paid is %t, and as ordered is %t: %v", paid, lookup.whole != nil, err)
	}
}

func TestLinkingATransfersBlocksCostsNoMoreWithAge(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{3, 3, 3}, sender)
	undoRelease(t, w, 1)
	tx := w.Ashgrove.Tip().Logs[0].TxHash
	cost := func(blocks int) string {
		w.Ashgrove.Pass(blocks)
		var requests atomic.Int64
		current := served(t, w.Ashgrove)
		c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string { requests.Add(1); return current }))
		got := must.Get(read(t.Context(), c, func(both views) ([]transfer.Transfer, error) { return c.statusAt(t.Context(), both, tx) }))
		return fmt.Sprintf("%d requests, and final is %t", requests.Load(), got[0].Final())
	}
	if young, old := cost(10), cost(9_000); young != old {
		t.Errorf("%s at first; %s later", young, old)
	}
}

// denialBeside asks about a deposit through a balancer that sends the requests for a transaction to a node that stopped before it.
func denialBeside(t *testing.T, front func(url string) string) error {
	w := audittest.New(t, sender)
	stopped := served(t, w.Ashgrove)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	tx := w.Ashgrove.Tip().Logs[0].TxHash
	w.Ashgrove.Pass(5)
	current := served(t, w.Ashgrove)
	ask := func(url string, tx common.Hash) error {
		c := dialed(t, w, front(url))
		_, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
		return err
	}
	must.NoError(t, ask(current, tx))
	if err := ask(current, common.Hash{7}); !errors.Is(err, ErrUnknown) {
		t.Fatalf("a hash that is not there gives %v", err)
	}
	return ask(evmtest.Balance(t, func(r evmtest.Request) string {
		if strings.HasPrefix(r.Method, "eth_getTransaction") {
			return stopped
		}
		return current
	}), tx)
}

func TestAStoppedNodeBehindALoadBalancerDeniesNoDeposit(t *testing.T) {
	t.Parallel()
	if err := denialBeside(t, func(url string) string { return url }); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
		t.Errorf("it gives %v", err)
	}
}

func TestAStoppedNodeDeniesNoDepositWhereBatchesAreSplit(t *testing.T) {
	t.Parallel()
	if err := denialBeside(t, func(url string) string { return evmtest.Split(t, url) }); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
		t.Errorf("it gives %v", err)
	}
}

// withoutBatches starts a proxy that refuses batches.
func withoutBatches(t *testing.T, target string) string {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(target)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.HasPrefix(body, []byte("[")) {
			_, _ = io.WriteString(w, `{"jsonrpc": "2.0", "id": null, "error": {"code": -32600, "message": "no batches"}}`)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAStoppedNodeDeniesNoDepositWhereBatchesAreRefused(t *testing.T) {
	t.Parallel()
	if err := denialBeside(t, func(url string) string { return withoutBatches(t, url) }); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
		t.Errorf("it gives %v", err)
	}
}

// Other deposits follow the one that is asked about. Only the requests that choose picks go to the node that stopped before it.
func TestALoadBalancerNeitherDeniesADepositNorCallsItPending(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	stopped := served(t, w.Ashgrove)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	tx := w.Ashgrove.Tip().Logs[0].TxHash
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Ashgrove.Pass(70)
	current := served(t, w.Ashgrove)
	for name, choose := range map[string]func(method string, turn int64) bool{
		"receipts":       func(method string, _ int64) bool { return method == "eth_getTransactionReceipt" },
		"all of them":    func(string, int64) bool { return true },
		"the first five": func(_ string, turn int64) bool { return turn <= 5 },
		"four in five":   func(_ string, turn int64) bool { return turn%5 != 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var turns atomic.Int64
			c := dialed(t, w, evmtest.Split(t, evmtest.Balance(t, func(r evmtest.Request) string {
				if strings.HasPrefix(r.Method, "eth_getTransaction") && choose(r.Method, turns.Add(1)) {
					return stopped
				}
				return current
			})))
			if got, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
				t.Errorf("it gives %+v: %v", got, err)
			}
		})
	}
}

func TestADenialOverHTTPIsGivenOnAQuietLedger(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	var node atomic.Pointer[string]
	url := evmtest.Balance(t, func(evmtest.Request) string { return *node.Load() })
	ask := func(c *Client) error {
		node.Store(new(served(t, w.Ashgrove)))
		_, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), common.Hash{7})
		return err
	}
	c := dialed(t, w, url)
	for range 3 {
		if w.Ashgrove.Pass(500); !errors.Is(ask(c), ErrUnknown) {
			t.Fatalf("at block %d it gives %v", w.Ashgrove.Tip().Number, ask(c))
		}
	}
	if err := ask(dialed(t, w, url)); !errors.Is(err, ErrUnknown) {
		t.Errorf("a new client gives %v", err)
	}
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Ashgrove.Pass(1100)
	if err := ask(dialed(t, w, url)); !errors.Is(err, ErrUnknown) {
		t.Errorf("after a deposit, a new client gives %v", err)
	}
}

func TestAStoppedNodeDeniesNoDepositOnAQuietLedger(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	stopped := served(t, w.Ashgrove)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	tx := w.Ashgrove.Tip().Logs[0].TxHash
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Ashgrove.Pass(1100)
	c := dialed(t, w, stoppedForTransactions(t, stopped, served(t, w.Ashgrove)))
	if _, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
		t.Errorf("it gives %v", err)
	}
}

// stoppedForTransactions is a load balancer that splits batches, and sends the requests for any transaction to a stopped node.
func stoppedForTransactions(t *testing.T, stopped, current string) string {
	return evmtest.Split(t, evmtest.Balance(t, func(r evmtest.Request) string {
		if strings.HasPrefix(r.Method, "eth_getTransaction") {
			return stopped
		}
		return current
	}))
}

// The node stopped after the bridge's last delivery.
func TestAStoppedNodeDeniesNoLaterTransactionOnAQuietLedger(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	w.Issue(token.PackBlacklist(creditor))
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Relay()
	stopped := served(t, w.Ashgrove)
	ask := func(through func(current string) string, tx common.Hash) error {
		c := dialed(t, w, through(served(t, w.Ashgrove)))
		_, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
		return err
	}
	mixed := func(current string) string { return stoppedForTransactions(t, stopped, current) }

	w.Issue(token.PackUnBlacklist(creditor))
	other := w.Ashgrove.Tip().Logs[0].TxHash
	w.Ashgrove.Pass(1100)
	if err := ask(mixed, other); !errors.Is(err, ErrUnknown) || strings.Contains(err.Error(), "neither ledger has") || strings.Contains(err.Error(), "no money") {
		t.Errorf("a transaction of the token gives %v", err)
	}

	w.Must(w.Govern(protocol.Payouts, vault.PackPayDebt(creditor)))
	payment := w.Ashgrove.Tip().Logs[0].TxHash
	w.Ashgrove.Pass(1100)
	if err := ask(mixed, payment); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
		t.Errorf("the payment of a debt gives %v", err)
	}
	if err := ask(func(current string) string { return current }, common.Hash{7}); !errors.Is(err, ErrUnknown) {
		t.Errorf("a sound node gives %v", err)
	}
}

func TestAnOldTransferUnderATagHasABoundedCostOverHTTP(t *testing.T) {
	t.Parallel()
	w := audittest.NewTagged(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	tx := w.Ashgrove.Tip().Logs[0].TxHash
	w.Ashgrove.Pass(21_000)
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number - 64
	node := served(t, w.Ashgrove)
	var requests atomic.Int64
	c := dialed(t, w, evmtest.Balance(t, func(evmtest.Request) string {
		requests.Add(1)
		return node
	}))
	_, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
	if requests.Load() > 1300 {
		t.Errorf("it took %d requests: %v", requests.Load(), err)
	}
	knownbug.Expect(t, "rpc-53", "too far back", err)
}

func TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit(t *testing.T) {
	t.Parallel()
	w := audittest.New(t, sender)
	stopped := served(t, w.Ashgrove)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	tx := w.Ashgrove.Tip().Logs[0].TxHash
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	current := served(t, w.Ashgrove)
	c := dialed(t, w, evmtest.Split(t, evmtest.Balance(t, func(r evmtest.Request) string {
		if len(r.Params) > 0 && bytes.Contains(r.Params[0], []byte(tx.Hex())) {
			return stopped
		}
		return current
	})))
	_, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
	if errors.Is(err, ErrCannotTell) {
		err = nil
	}
	knownbug.Expect(t, "rpc-45", "neither ledger has", err)
}

// afterLongReorg asks for a release through a load balancer. While the tag stood still, a reorg replaced so many blocks, of
// which the first had it. The tag is now at the head again.
func afterLongReorg(t *testing.T, blocks int, through func(url string) string) ([]transfer.Transfer, error) {
	w := audittest.NewTagged(t, sender)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Finalized = w.Brindle.Tip().Number
	w.Relay()
	removed := *w.Ashgrove.Tip()
	w.Ashgrove.Pass(blocks - 1)
	stopped, stoppedAt := served(t, w.Ashgrove), w.Ashgrove.Tip().Number
	w.Ashgrove.Reorg(blocks, false)
	w.Ashgrove.Pass(blocks + 10)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Finalized = w.Brindle.Tip().Number
	w.Relay()
	w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
	current := served(t, w.Ashgrove)
	c := dialed(t, w, through(evmtest.Balance(t, func(r evmtest.Request) string {
		var block hexutil.Uint64
		isOld := r.Method == "eth_getBlockByNumber" && json.Unmarshal(r.Params[0], &block) == nil && uint64(block) <= stoppedAt
		if isOld || r.Method == "eth_getLogs" || r.Method == "eth_getTransactionReceipt" {
			return stopped
		}
		return current
	})))
	return c.statusAt(t.Context(), must.Get(c.look(t.Context())), removed.Logs[0].TxHash)
}

func TestAReleaseOnALongReplacedBranchIsNotFinalBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	whole, split := func(url string) string { return url }, func(url string) string { return evmtest.Split(t, url) }
	for blocks, through := range map[int]func(string) string{30: whole, 1000: split, 1100: whole} {
		if got, err := afterLongReorg(t, blocks, through); !hasReason(err, ethrpc.Moved) {
			t.Errorf("after %d blocks it gives %+v: %v", blocks, got, err)
		}
	}
}

func TestAReleaseOnAVeryLongReplacedBranchIsNotFinalWhereBatchesAreSplit(t *testing.T) {
	t.Parallel()
	got, err := afterLongReorg(t, 1100, func(url string) string { return evmtest.Split(t, url) })
	if !hasReason(err, ethrpc.Moved) {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

// A reorg puts another transaction with the same repair at the same height.
func TestARemovedRepairIsNotNamedBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w := audittest.NewDeep(t, [3]uint32{2, 3, 4}, sender)
	w.Send(protocol.Payouts, sender, creditor, protocol.Unit)
	w.Brindle.Pass(4)
	w.Must(w.Deliver(protocol.Payouts, protocol.Entry{Kind: protocol.Burn, Recipient: sender, Amount: 5}, w.Waiting(protocol.Payouts)[0]))
	w.Repair()
	stopped, removed := served(t, w.Ashgrove), *w.Ashgrove.Tip()
	w.Ashgrove.Rebuild(removed.Txs)
	w.Ashgrove.Pass(10)
	current, id := served(t, w.Ashgrove), transfer.ID{Direction: protocol.Payouts, Number: 1}
	c := dialed(t, w, current)
	if got := must.Get(c.statusOfAt(t.Context(), must.Get(c.look(t.Context())), id)); got.Stage != transfer.Voided {
		t.Fatalf("it is %s", got.Stage)
	}
	c = dialed(t, w, mixing(t, stopped, current, removed.Number))
	if got, err := c.statusOfAt(t.Context(), must.Get(c.look(t.Context())), id); !hasReason(err, ethrpc.Moved) {
		t.Errorf("it gives %+v: %v", got, err)
	}
}

// replaceVault hands a Vault over to a new one. It returns that, as a deployment file would name it.
func replaceVault(t *testing.T, w *audittest.World, old protocol.End, deployer common.Address) protocol.End {
	next, handOver := closeVault(t, w, old, deployer)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: old.Bridge, Data: handOver}))
	return next
}

// closeVault returns a successor, and the call that hands over to it.
func closeVault(t *testing.T, w *audittest.World, old protocol.End, deployer common.Address) (protocol.End, []byte) {
	next, settings := audittest.Deployment, audittest.Settings(protocol.Ashgrove, [3]uint32{1, 1, 1})
	settings.Predecessor, next.Ashgrove.Bridge = old.Bridge, crypto.CreateAddress(deployer, 0)
	w.Must(w.Ashgrove.Mine(evmtest.Creation(deployer, settings.CreationCode(next.Route(protocol.Deposits)))))
	next.Ashgrove.DeployedAt = w.Ashgrove.Tip().Number
	call := func(to common.Address, data []byte) {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: audittest.Admin, To: to, Data: data}))
	}
	call(w.Status(protocol.Ashgrove).Governance, bridge.Governance.PackSchedule(old.Bridge, vault.PackClose(next.Ashgrove.Bridge)))
	call(old.Bridge, vault.PackClose(next.Ashgrove.Bridge))
	digest := must.Get(bridge.View(t.Context(), w.Ashgrove, old.Bridge, w.Ashgrove.Tip().Hash, vault.PackHandoverDigest(), vault.UnpackHandoverDigest))
	return next.Ashgrove, vault.PackHandOver(evmtest.Sign(digest, audittest.Signers...))
}

// The first of three Vaults pays one debt, and the last pays another. The node stopped before that.
func TestADenialOnAQuietLedgerIsGivenForARetiredVault(t *testing.T) {
	t.Parallel()
	w, other := audittest.New(t, sender), common.Address{8}
	for _, to := range []common.Address{creditor, other} {
		w.Issue(token.PackBlacklist(to))
		w.Send(protocol.Payouts, sender, to, protocol.Unit)
		w.Relay()
		w.Issue(token.PackUnBlacklist(to))
	}
	w.Must(w.Govern(protocol.Payouts, vault.PackPayDebt(other)))
	vaults := []protocol.End{w.End(protocol.Ashgrove).End}
	for i := range byte(2) {
		vaults = append(vaults, replaceVault(t, w, vaults[i], common.Address{0x5a, i}))
	}
	stopped := served(t, w.Ashgrove)
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: sender, To: vaults[2].Bridge, Data: vault.PackPayDebt(creditor)}))
	payment := w.Ashgrove.Tip().Logs[0].TxHash
	w.Ashgrove.Pass(1100)
	current := served(t, w.Ashgrove)
	for i, end := range vaults {
		ask := func(url string, tx common.Hash) error {
			c := dialed(t, w, url)
			c.ashgrove.End, c.ashgrove.contract = end, end.Bridge
			_, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
			return err
		}
		if err := ask(current, common.Hash{7}); !errors.Is(err, ErrUnknown) {
			t.Errorf("for Vault %d, a sound node gives %v", i, err)
		}
		if err := ask(stoppedForTransactions(t, stopped, current), payment); errors.Is(err, ErrUnknown) || !errors.Is(err, ErrCannotTell) {
			t.Errorf("for Vault %d, the last payment gives %v", i, err)
		}
	}
}

// The first of three Vaults parks two payouts and pays one. The second pays the other.
func TestThePaymentOfAnInheritedDebtIsNotDenied(t *testing.T) {
	t.Parallel()
	w, other := audittest.New(t, sender), common.Address{8}
	for _, to := range []common.Address{creditor, other} {
		w.Issue(token.PackBlacklist(to))
		w.Send(protocol.Payouts, sender, to, protocol.Unit)
		w.Relay()
		w.Issue(token.PackUnBlacklist(to))
	}
	unrelated, vaults := w.Ashgrove.Tip().Logs[0].TxHash, []protocol.End{w.End(protocol.Ashgrove).End}
	var payments []common.Hash
	for i, to := range []common.Address{other, creditor} {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: sender, To: vaults[i].Bridge, Data: vault.PackPayDebt(to)}))
		payments = append(payments, w.Ashgrove.Tip().Logs[0].TxHash)
		vaults = append(vaults, replaceVault(t, w, vaults[i], common.Address{0x5a, byte(i)}))
	}
	sound := served(t, w.Ashgrove)
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"id":1,"error":{"code":-32000,"message":"response too large"}}`)
	}))
	t.Cleanup(refusing.Close)
	withoutReceipts := evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			return refusing.URL
		}
		return sound
	})
	ask := func(url string, vault int, tx common.Hash) ([]transfer.Transfer, error) {
		c := dialed(t, w, url)
		c.ashgrove.End, c.ashgrove.contract = vaults[vault], vaults[vault].Bridge
		return c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
	}
	for _, url := range []string{sound, withoutReceipts} {
		for vault := range 2 {
			_, err := ask(url, vault, payments[1])
			if !errors.Is(err, ErrCannotTell) || errors.Is(err, ErrUnknown) || !strings.Contains(err.Error(), "by its ID or its burn") {
				t.Errorf("for Vault %d, the inherited debt's payment gives %v", vault, err)
			}
		}
		if got, err := ask(url, 0, payments[0]); err != nil || len(got) != 1 || got[0].Stage != transfer.Released {
			t.Errorf("the first Vault's own payment gives %+v: %v", got, err)
		}
	}
	for vault, tx := range []common.Hash{unrelated, payments[0], payments[1]} {
		if _, err := ask(sound, vault, tx); !errors.Is(err, ErrUnknown) {
			t.Errorf("for Vault %d, a transaction that paid none of its payouts gives %v", vault, err)
		}
	}
	c := dialed(t, w, sound)
	got := must.Get(c.statusOfAt(t.Context(), must.Get(c.look(t.Context())), transfer.ID{Direction: protocol.Payouts, Number: 1}))
	if got.Destination.Hash != payments[1] {
		t.Errorf("by its ID, the payout is %+v", got)
	}
}

// In one transaction, the admin has a Vault pay one debt and hand over, and its successor pay another.
func TestAHandoverBetweenTwoPaymentsIsNotListedInPart(t *testing.T) {
	t.Parallel()
	w, other := audittest.New(t, sender), common.Address{8}
	for _, to := range []common.Address{creditor, other} {
		w.Issue(token.PackBlacklist(to))
		w.Send(protocol.Payouts, sender, to, protocol.Unit)
		w.Relay()
		w.Issue(token.PackUnBlacklist(to))
	}
	old := w.End(protocol.Ashgrove).End
	next, handOver := closeVault(t, w, old, common.Address{0x5a})
	// This code makes each call in its input: a word for the address, a word for the length, and the data.
	batcher := common.FromHex("60005b8060200135808260400160003760006000826000600086355af1500160400180361160025700")
	call := func(to common.Address, data []byte) []byte {
		return slices.Concat(addressTopic(to).Bytes(), common.BigToHash(big.NewInt(int64(len(data)))).Bytes(), data)
	}
	calls := slices.Concat(call(old.Bridge, vault.PackPayDebt(other)), call(old.Bridge, handOver), call(next.Bridge, vault.PackPayDebt(creditor)))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{Effect: func(world *state.StateDB) { world.SetCode(audittest.Admin, batcher, 0) }}))
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: sender, To: audittest.Admin, Data: calls}))
	tx, c := w.Ashgrove.Tip().Logs[0].TxHash, dialed(t, w, served(t, w.Ashgrove))
	both := must.Get(c.look(t.Context()))
	for number := range uint64(2) {
		got := must.Get(c.statusOfAt(t.Context(), both, transfer.ID{Direction: protocol.Payouts, Number: 1 + number}))
		if got.Stage != transfer.Released || got.Destination.Hash != tx {
			t.Fatalf("by its ID, a payout is %+v", got)
		}
	}
	sound := served(t, w.Ashgrove)
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"id":1,"error":{"code":-32000,"message":"response too large"}}`)
	}))
	t.Cleanup(refusing.Close)
	withoutReceipts := evmtest.Balance(t, func(r evmtest.Request) string {
		if r.Method == "eth_getTransactionReceipt" {
			return refusing.URL
		}
		return sound
	})
	for i, url := range []string{sound, withoutReceipts} {
		c := dialed(t, w, url)
		got, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
		if !errors.Is(err, ErrCannotTell) || !strings.Contains(err.Error(), "through a later Vault") {
			t.Errorf("with node %d, the status lists %d of the 2 payouts: %v", i, len(got), err)
		}
	}

	t.Run("with the successor's logs from a node that lags", func(t *testing.T) {
		lagging := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, `{"id":1,"result":[]}`)
		}))
		t.Cleanup(lagging.Close)
		c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
			// The search for the other debt's payments, which names its creditor, goes to the sound node.
			names := func(a common.Address) bool {
				return strings.Contains(strings.ToLower(string(r.Params[0])), common.Bytes2Hex(a[:]))
			}
			if r.Method == "eth_getLogs" && names(next.Bridge) && !names(other) {
				return lagging.URL
			}
			return withoutReceipts
		}))
		got, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
		if !errors.Is(err, ErrCannotTell) || !strings.Contains(err.Error(), "through a later Vault") {
			t.Errorf("the status lists %d of the 2 payouts: %v", len(got), err)
		}
	})

	t.Run("without the state of its block", func(t *testing.T) {
		block := w.Ashgrove.Tip().Logs[0].BlockHash.Hex()
		w.Ashgrove.Pass(1)
		sound := served(t, w.Ashgrove)
		c := dialed(t, w, evmtest.Balance(t, func(r evmtest.Request) string {
			if r.Method == "eth_getTransactionReceipt" || r.Method == "eth_call" && strings.Contains(string(r.Params[1]), block) {
				return refusing.URL
			}
			return sound
		}))
		got, err := c.statusAt(t.Context(), must.Get(c.look(t.Context())), tx)
		if !errors.Is(err, ErrCannotTell) || !strings.Contains(err.Error(), "through a later Vault") {
			t.Errorf("the status lists %d of the 2 payouts: %v", len(got), err)
		}
	})
}
