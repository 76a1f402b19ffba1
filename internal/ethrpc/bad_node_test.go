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
	"testing/synctest"
	"time"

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

// The false blocks are stamped as real ones would be. Sound nodes are benched too, for a used nonce or a slow reply.
func TestOneBadNodeCannotLeadBetweenSlowBlocksOrWhileOthersAreBenched(t *testing.T) {
	for name, c := range map[string]struct {
		blockTime uint64
		benched   []int
	}{
		"blocks are 12 s apart":  {12, nil},
		"the others are benched": {1, []int{1, 2}},
		"all are benched":        {1, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes, start, misled := ethrpc.Dial(chainID, "http://liar", "http://second", "http://third"), uint64(time.Now().Unix()), 0
				for second := range uint64(120) {
					number := second / c.blockTime
					head := ethrpc.Header{Number: number, Hash: common.Hash{1, byte(number)}, Time: start + number*c.blockTime}
					nodes.Announce(0, ethrpc.Header{Number: number + 2, Hash: common.Hash{2, byte(number)}, Time: head.Time + 2*c.blockTime})
					nodes.Announce(1, head)
					nodes.Announce(2, head)
					for _, index := range c.benched {
						nodes.Bench(index)
					}
					if got, _ := nodes.Head(t.Context()); number > 0 && got.Hash != head.Hash {
						misled++
					}
					time.Sleep(time.Second)
				}
				if misled > 0 {
					t.Errorf("the false head was followed for %d s of 120", misled)
				}
			})
		})
	}
}

// The node stays one block ahead, as a sound one can, and has announced another by the time that a read of its head fails.
func TestOneBadNodeCannotLeadWithHeadsThatNobodyCanRead(t *testing.T) {
	t.Parallel()
	for name, reply := range map[string]string{
		"it hangs":          "",
		"it lacks the head": `{"error":{"code":-32000,"message":"header not found"}}`,
		"every call fails":  `{"error":{"code":3,"message":"execution reverted"}}`,
		"it has no code":    `{"result":"0x"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			liar := provider(t, func(w http.ResponseWriter, _ string) {
				if reply == "" {
					<-t.Context().Done()
				}
				fmt.Fprint(w, reply)
			})
			nodes := ethrpc.Dial(chainID, liar, serve(t, map[string]string{"eth_call": "null"}))
			nodes.Bench(1) // It has refused a transaction whose nonce was used.
			nodes.Announce(0, ethrpc.Header{Number: 51, Hash: common.Hash{2, 51}})
			nodes.Announce(1, ethrpc.Header{Number: 50, Hash: common.Hash{1, 50}})
			head, _ := nodes.Head(t.Context())
			nodes.Announce(0, ethrpc.Header{Number: 52, Hash: common.Hash{2, 52}})
			nodes.Announce(1, ethrpc.Header{Number: 51, Hash: common.Hash{1, 51}})
			_, _ = nodes.Call(t.Context(), ethereum.CallMsg{}, head.Hash)
			if head, _ = nodes.Head(t.Context()); head.Hash != (common.Hash{1, 51}) {
				t.Fatalf("it still leads, with block %d", head.Number)
			}
		})
	}
}

// A refused transaction or a reverted call says nothing of whether a node answers.
func TestOneBadNodeThatRefusesFailsNoSlowRequestToABenchedOne(t *testing.T) {
	t.Parallel()
	refusing, _ := counting(t, `{"error":{"code":-32000,"message":"the quota is spent"}}`)
	slow := provider(t, func(w http.ResponseWriter, _ string) {
		time.Sleep(2500 * time.Millisecond)
		fmt.Fprint(w, `{"result":"0x01"}`)
	})
	nodes := ethrpc.Dial(chainID, refusing, slow)
	nodes.Bench(1)
	if _, err := nodes.Call(t.Context(), ethereum.CallMsg{}, common.Hash{4}); err != nil {
		t.Fatal(err)
	}
}
