package ethrpc_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
)

// counting starts a node that gives every request the same reply, and counts them.
func counting(t *testing.T, reply string) (string, *atomic.Int32) {
	asked := new(atomic.Int32)
	return provider(t, func(w http.ResponseWriter, _ string) {
		asked.Add(1)
		fmt.Fprint(w, reply)
	}), asked
}

func TestOneBadNodeCannotKeepATransactionFromTheOthers(t *testing.T) {
	t.Parallel()
	for _, reply := range []string{
		`{"result":"0x1"}`, `{"error":{"code":-32000,"message":"already known"}}`, `{"error":{"code":-32000,"message":"insufficient funds"}}`,
	} {
		bad, _ := counting(t, reply)
		second, atSecond := counting(t, `{"result":"0x1"}`)
		third, atThird := counting(t, `{"result":"0x1"}`)
		nodes, tx := ethrpc.Dial(chainID, bad, second, third), types.NewTx(new(types.DynamicFeeTx))
		if ethrpc.IsUnaffordable(nodes.Send(t.Context(), tx)) {
			if err := nodes.Send(t.Context(), tx); err != nil {
				t.Fatalf("the second offer: %v", err)
			}
		}
		eventually(t, func() error {
			if atSecond.Load() == 0 || atThird.Load() == 0 {
				return errors.New("a node was not given the transaction, after " + reply)
			}
			return nil
		})
	}
}

func headAt(number, time int) map[string]string {
	head := strings.Replace(block(number), `"timestamp":"0x1"`, fmt.Sprintf(`"timestamp":"%#x"`, time), 1)
	return map[string]string{"eth_getBlockByNumber": head, "eth_call": "null"}
}

func TestOneBadNodeCannotLeadByClaimingAHeight(t *testing.T) {
	t.Parallel()
	honest, liar, ahead := serve(t, headAt(50, 1000)), serve(t, headAt(52, 1000)), serve(t, headAt(90, 1040))
	expect := func(name string, nodes *ethrpc.Nodes, want uint64) {
		if head, err := nodes.Head(t.Context()); err != nil || head.Number != want {
			t.Errorf("%s: the head is %d, %v", name, head.Number, err)
		}
	}
	expect("against two", watched(t, liar, honest, honest), 50)

	nodes := watched(t, liar, honest)
	_, _ = nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{52})
	expect("once its head could not be read", nodes, 50)

	nodes = watched(t, liar, honest)
	nodes.Rotate()
	expect("after a rotation", nodes, 50)

	nodes = watched(t, ahead, honest, honest)
	nodes.Rotate()
	_, _ = nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{90})
	expect("when the others really are 40 s behind", nodes, 90)
}

func TestOneBadNodeThatHangsOnReadsIsWaitedForOnce(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	hanging := httptest.NewServer(healthyNode(func(ctx context.Context, method string) {
		if method == "eth_call" {
			asked.Add(1)
			<-ctx.Done()
		}
	}))
	t.Cleanup(hanging.Close)
	nodes := watched(t, hanging.URL, serve(t, map[string]string{"eth_getBlockByNumber": block(4), "eth_call": `"0x01"`}))
	for range 8 {
		if _, err := nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{4}); err != nil {
			t.Fatal(err)
		}
	}
	// On a busy machine, the sound node may be slow enough for a hedge too.
	if head, _ := nodes.Head(t.Context()); asked.Load() > 4 || head.Number != 4 {
		t.Fatalf("it was asked %d times, and the head is %d", asked.Load(), head.Number)
	}
}
