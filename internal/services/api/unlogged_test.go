package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/time/rate"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var unknownTx = "/v1/transactions/" + common.Hash{9}.Hex()

func receiptAt(block *evmtest.Block, succeeded bool) ethrpc.Receipt {
	return ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash, Succeeded: succeeded}
}

func TestTheNodesAccountForWhatIsInNoOutbox(t *testing.T) {
	r := startReplica(t)
	r.index()
	tip := r.Brindle.Tip()
	for name, c := range map[string]struct {
		outcome any
		want    transfer.Stage // or a 404
	}{
		"it is in the pool":                {nil, transfer.Pending},
		"it is in a later block":           {ethrpc.Receipt{Block: tip.Number + 1, BlockHash: common.Hash{1}, Succeeded: true}, transfer.Pending},
		"it has reverted in a later block": {ethrpc.Receipt{Block: tip.Number + 1, BlockHash: common.Hash{1}}, transfer.Pending},
		"it has reverted":                  {receiptAt(tip, false), transfer.Failed},
		"it has reverted on a rival":       {ethrpc.Receipt{Block: tip.Number, BlockHash: common.Hash{1}}, transfer.Pending},
		"it has sent nothing":              {receiptAt(tip, true), ""},
	} {
		tx := crypto.Keccak256Hash([]byte(name))
		path := "/v1/transactions/" + tx.Hex()
		if r.nodes[protocol.Brindle].outcomes.Store(tx, c.outcome); c.want == "" {
			r.refuses(path, http.StatusNotFound, fmt.Sprintf(`ran in Brindle block %d, and the bridge has no transfer`, tip.Number))
		} else if got := fetch[TransferPage](r, path).Transfers[0]; got.Stage != c.want || got.Direction != protocol.Payouts {
			t.Errorf("%s, so it should be %s: %+v", name, c.want, got)
		}
	}
}

func TestATransactionThatRanIsToldFromAMadeUpHash(t *testing.T) {
	r := startReplica(t)
	tx := common.Hash{9}
	r.Brindle.Pass(1)
	r.index()
	ran := func() *Ran {
		var problem NotFound
		reply := r.request(unknownTx)
		if err := json.Unmarshal(reply.Body.Bytes(), &problem); err != nil || reply.Code != http.StatusNotFound {
			t.Fatalf("%d %s: %v", reply.Code, reply.Body, err)
		}
		return problem.Ran
	}
	if got := ran(); got != nil {
		t.Errorf("a made-up hash ran: %+v", got)
	}
	block := r.Brindle.Tip()
	r.nodes[protocol.Brindle].outcomes.Store(tx, receiptAt(block, true))
	if got := ran(); got == nil || *got != (Ran{"brindle", block.Number, false}) {
		t.Errorf("in the newest block it gives %+v", got)
	}

	r.Brindle.Reorg(1, false)
	r.nodes[protocol.Brindle].outcomes.Delete(tx)
	r.index()
	if got := ran(); got != nil {
		t.Errorf("after a reorg has dropped it, it gives %+v", got)
	}

	r.nodes[protocol.Brindle].outcomes.Store(tx, receiptAt(r.Brindle.Tip(), true))
	r.Brindle.Pass(40)
	r.index()
	if got := ran(); got == nil || !got.Final {
		t.Errorf("in a deep block it gives %+v", got)
	}
}

// A transaction has reverted in the newest block. One node has yet to get that block, and another hides the receipt.
func TestALiarBesideALateNodeCannotHaveAFailedTransactionCalledPending(t *testing.T) {
	r := startReplica(t)
	tx, late := common.Hash{9}, r.peer()
	r.Ashgrove.Pass(1)
	sound, liar := r.peer(), r.peer()
	late.outcomes.Store(tx, nil)
	liar.outcomes.Store(tx, nil)
	sound.outcomes.Store(tx, receiptAt(r.Ashgrove.Tip(), false))
	r.listNodes(protocol.Ashgrove, liar, late, sound)
	r.index()
	r.refuses(unknownTx, http.StatusServiceUnavailable, "pending or has failed")

	late.Node = sound.Node
	late.outcomes.Store(tx, receiptAt(r.Ashgrove.Tip(), false))
	if got := fetch[TransferPage](r, unknownTx).Transfers[0]; got.Stage != transfer.Failed {
		t.Errorf("once the block has reached them all: %+v", got)
	}
}

// A transaction has reverted in the indexed block. A reorg then puts it back in the pool.
func TestATransactionIsNotCalledPendingAsOfTheBlockThatItFailedIn(t *testing.T) {
	r := startReplica(t)
	r.Ashgrove.Pass(1)
	r.index()
	r.Ashgrove.Reorg(1, false)
	r.nodes[protocol.Ashgrove].outcomes.Store(common.Hash{9}, nil)
	r.refuses(unknownTx, http.StatusServiceUnavailable, "pending or has failed")
	r.index()
	if got := fetch[TransferPage](r, unknownTx).Transfers[0]; got.Stage != transfer.Pending {
		t.Errorf("as of the new branch: %+v", got)
	}
}

// hungNode has stopped answering about transactions.
type hungNode struct{ *node }

func (hungNode) Receipt(ctx context.Context, _ common.Hash) (ethrpc.Receipt, error) {
	<-ctx.Done()
	return ethrpc.Receipt{}, ctx.Err()
}

func (hungNode) Transaction(ctx context.Context, _ common.Hash) (*types.Transaction, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOneBadNodeOfThreeChangesNoLookUp(t *testing.T) {
	for name, bad := range map[string]func(*replica) ethrpc.Client{
		"it hangs": func(r *replica) ethrpc.Client { return hungNode{r.peer()} },
		"it is down": func(r *replica) ethrpc.Client {
			down := r.peer()
			down.isDown.Store(true)
			return down
		},
		"it lies": func(r *replica) ethrpc.Client {
			liar := r.peer()
			liar.outcomes.Store(common.Hash{7}, receiptAt(r.Ashgrove.Tip(), false))
			return liar
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			sound := r.peer()
			sound.outcomes.Store(common.Hash{7}, nil)
			sound.outcomes.Store(common.Hash{8}, receiptAt(r.Ashgrove.Tip(), false))
			r.listNodes(protocol.Ashgrove, bad(r), sound, sound)
			r.index()
			for tx, want := range map[common.Hash]transfer.Stage{{7}: transfer.Pending, {8}: transfer.Failed} {
				if got := fetch[TransferPage](r, "/v1/transactions/"+tx.Hex()).Transfers[0]; got.Stage != want {
					t.Errorf("it should be %s: %+v", want, got)
				}
			}
			r.refuses(unknownTx, http.StatusNotFound, "There is no transfer")

			// A busy machine may miss the usual patience now and then. A replica that waits for the bad node always would.
			r.nodeWait = nodeWait
			for tx, want := range map[common.Hash]int{{7}: http.StatusOK, {8}: http.StatusOK, {9}: http.StatusNotFound} {
				for tries := 1; r.request("/v1/transactions/"+tx.Hex()).Code != want; tries++ {
					if tries == 30 {
						t.Fatalf("%s is never answered within %s", tx, nodeWait)
					}
				}
			}
		})
	}
}

// arrivingNode gets the newest block just after it has first been asked for it.
type arrivingNode struct {
	*node
	hasIt *atomic.Bool
}

func (n arrivingNode) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if !n.hasIt.Swap(true) {
		return ethrpc.Header{}, ethrpc.ErrNotFound
	}
	return n.node.HeaderByNumber(ctx, number)
}

func TestTwoNodesOfThreeSufficeWhileABlockArrives(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	tx := r.deposit(alice, bob, 5)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(2)
	r.index()
	sound, down := r.peer(), r.peer()
	sound.outcomes.Store(common.HexToHash(tx), receiptAt(r.Ashgrove.Tip(), false))
	down.isDown.Store(true)
	nodes := ethrpc.DialQuorum(r.contracts.Ashgrove.ChainID, sound.Serve(t, sound), sound.Serve(t, arrivingNode{sound, new(atomic.Bool)}), sound.Serve(t, down))
	t.Cleanup(nodes.Close)
	r.ledgers[protocol.Ashgrove].nodes = nodes
	r.expectStage(tx, transfer.Failed)
}

func TestAHashIsNotDeniedWhileTheNodesHang(t *testing.T) {
	r := startReplica(t)
	r.nodeWait = nodeWait
	r.listNodes(protocol.Ashgrove, hungNode{r.nodes[protocol.Ashgrove]})
	r.index()
	r.refuses(unknownTx, http.StatusServiceUnavailable, "pending or has failed: its nodes do not answer, or do not agree. Ask")
	r.limiter.nodes = rate.NewLimiter(0, 0)
	r.refuses(unknownTx, http.StatusServiceUnavailable, "pending or has failed: node_rate is spent. Ask")
}

// The transaction is in a block again, and has reverted there. Only a node could show that.
func TestWithoutTheNodesAReorgedTransactionIsOnlySaidToHaveSentNothing(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	tx := r.deposit(alice, bob, 5)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(2)
	r.nodes[protocol.Ashgrove].outcomes.Store(common.HexToHash(tx), receiptAt(r.Ashgrove.Tip(), false))
	r.index()
	r.limiter.nodes = rate.NewLimiter(0, 0)
	const claim = "A reorg replaced the transaction's block on Ashgrove, and it has sent no transfer in the blocks read so far. "
	for _, path := range []string{"/v1/transfers", "/v1/transactions/" + tx} {
		if got := fetch[TransferPage](r, path).Transfers[0]; got.Stage != transfer.Reorged || got.Final || !strings.HasPrefix(got.Explanation, claim) {
			t.Errorf("%s gives %+v", path, got)
		}
	}
}

func TestAFloodOfLookUpsIsAnsweredWithinTheNodeRate(t *testing.T) {
	const nodeRate = 8
	r := startReplica(t, func(c *Config) { c.Limits.NodeRate = nodeRate })
	r.index()
	pending := common.Hash{7}
	r.nodes[protocol.Ashgrove].outcomes.Store(pending, nil)
	for _, node := range r.nodes {
		node.lookUps.Store(0)
	}
	began, codes := time.Now(), map[int]int{}
	for i := range 300 {
		codes[r.request("/v1/transactions/"+pending.Hex()).Code]++
		r.nodes[protocol.Ashgrove].outcomes.Store(common.Hash{2, byte(i)}, receiptAt(r.Ashgrove.Tip(), true))
		for _, tx := range []common.Hash{{1, byte(i)}, {2, byte(i)}} {
			if reply := r.request("/v1/transactions/" + tx.Hex()); reply.Code != http.StatusNotFound && !strings.Contains(reply.Body.String(), "node_rate is spent") {
				t.Fatalf("a hash that has no transfer gives %d %s", reply.Code, reply.Body)
			}
		}
		fetch[TransferPage](r, "/v1/transfers?address="+common.Address{1, byte(i)}.Hex())
	}
	if codes[http.StatusOK] == 0 || codes[http.StatusOK]+codes[http.StatusServiceUnavailable] != 300 {
		t.Errorf("the pending hash got %v", codes)
	}
	for _, node := range r.nodes {
		if got, most := float64(node.lookUps.Load()), nodeRate*(2+time.Since(began).Seconds()); got > most {
			t.Errorf("a node got %.0f requests, and should get at most %.0f", got, most)
		}
	}
}

func TestAFloodOfLookUpsLeavesRoomToCheckARecipient(t *testing.T) {
	for name, c := range map[string]struct{ clients, quoter int }{"its own": {1, 0}, "a few other clients'": {5, 5}, "a crowd's": {250, 250}} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, func(c *Config) { c.Limits.NodeRate = 8 })
			r.index()
			ask := func(client int, path string) int {
				request, reply := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
				request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", client)
				r.handler.ServeHTTP(reply, request)
				return reply.Code
			}
			for i := range 250 {
				ask(i%c.clients, unknownTx)
			}
			for range 2 {
				if code := ask(c.quoter, aQuote+"&recipient="+bob.Hex()); code != http.StatusOK {
					t.Errorf("the quote gets %d", code)
				}
			}
		})
	}
}

func TestAWatchOfAPendingTransactionOutlastsASpentNodeRate(t *testing.T) {
	r := startReplica(t)
	r.index()
	tx := common.Hash{7}
	r.nodes[protocol.Ashgrove].outcomes.Store(tx, nil)
	r.limiter.nodes = rate.NewLimiter(0, 1+receiptCost) // It has room for one look-up.
	stream := listen(t, r.url+"/v1/transactions/"+tx.Hex()+"/events", "")
	if got := next[TransferPage](stream).Transfers[0]; got.Stage != transfer.Pending {
		t.Fatalf("%+v", got)
	}
	r.clock.Add(int64(keepAlive.Seconds()))
	r.Brindle.Pass(1)
	r.index()
	for stream.lines.Scan() && stream.lines.Text() != ":" { // It has looked again, without the nodes.
		r.clock.Add(int64(keepAlive.Seconds()))
	}
	r.deposit(alice, bob, 5)
	rename(r.Ashgrove, tx)
	r.index()
	if got := next[TransferPage](stream).Transfers[0]; got.Stage != transfer.Confirming {
		t.Errorf("%+v", got)
	}
}

// pay sends a transfer of 5 dollars to bob under a reference, and returns its transaction.
func (r *replica) pay(from common.Address, reference string) common.Hash {
	order := bindings.IVaultDeposit{Recipient: bob, Amount: big.NewInt(int64(5 * protocol.Unit)), Ref: crypto.Keccak256Hash([]byte(reference))}
	r.Must(r.Ashgrove.Mine(evmtest.Tx{From: from, To: audittest.Deployment.Ashgrove.Bridge, Data: bridge.Endpoint.PackDeposit(order)}))
	return r.Ashgrove.Tip().Hash
}

func TestADroppedPaymentNamesTheOneThatPaidItsReference(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	first := r.pay(alice, "rent")
	r.index()
	r.Ashgrove.Rewind(fork)
	r.pay(bob, "rent")
	r.pay(alice, "gas")
	expect := func(stage transfer.Stage, paidBy common.Hash) {
		t.Helper()
		r.index()
		got := r.expectStage(first.Hex(), stage)
		if got.PaidBy != paidBy || strings.Contains(got.Explanation, paidBy.Hex()) == (paidBy == common.Hash{}) || strings.Contains(got.Explanation, "sender's") {
			t.Errorf("it should be paid by %s: %+v", paidBy, got)
		}
	}
	expect(transfer.Reorged, common.Hash{})

	fork = r.Ashgrove.Tip().Number
	second := r.pay(alice, "rent")
	expect(transfer.Reorged, second)
	r.Ashgrove.Pass(1) // The first returns, and reverts.
	r.nodes[protocol.Ashgrove].outcomes.Store(first, receiptAt(r.Ashgrove.Tip(), false))
	expect(transfer.Failed, second)

	r.Ashgrove.Rewind(fork)
	r.Ashgrove.Pass(3)
	r.nodes[protocol.Ashgrove].outcomes.Delete(first)
	expect(transfer.Reorged, common.Hash{})
}

func TestASearchFindsAReferenceByItsExactTextAndItsCleanForm(t *testing.T) {
	r := startReplica(t)
	raw, clean, accented := r.pay(alice, "Rent March "), r.pay(bob, "Rent March"), r.pay(alice, "Jos\u00e9")
	r.index()
	for query, want := range map[string][]common.Hash{
		url.QueryEscape("Rent March "):                            {clean, raw},
		url.QueryEscape("Rent March ") + "&sender=" + alice.Hex(): {raw},
		url.QueryEscape("Rent March"):                             {clean},
		url.QueryEscape("\ufeffJose\u0301\r"):                     {accented},
	} {
		got := fetch[TransferPage](r, "/v1/transfers?ref="+query).Transfers
		if !slices.EqualFunc(got, want, func(t Transfer, tx common.Hash) bool { return t.Source.Hash == tx }) {
			t.Errorf("%s gives %+v", query, got)
		}
	}
}
