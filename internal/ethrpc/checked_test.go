package ethrpc_test

import (
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
)

const (
	accepts = `{"result":"0x1"}`
	lacks   = `{"result":null}`
	isDown  = ""
)

func refuses(text string) string { return fmt.Sprintf(`{"error":{"code":-32000,"message":%q}}`, text) }

// crossChecked has a node for each reply, which it gives to every request. The first was the first to have block 50.
func crossChecked(t *testing.T, replies ...string) *ethrpc.Checked {
	urls := make([]string, len(replies))
	for i, reply := range replies {
		if urls[i] = "http://127.0.0.1:1"; reply != isDown {
			urls[i], _ = counting(t, reply)
		}
	}
	nodes := ethrpc.Dial(chainID, urls...)
	for i := range urls {
		nodes.Announce(i, ethrpc.Header{Number: 50, Hash: common.Hash{50}})
	}
	return nodes.CrossChecked()
}

// untilDoubted repeats a request until the first node is doubted. On a busy machine, another may answer it at first.
func untilDoubted(t *testing.T, nodes *ethrpc.Checked, request func()) {
	t.Helper()
	eventually(t, func() error {
		if nodes.IsDoubted(0) {
			return nil
		}
		request()
		time.Sleep(300 * time.Millisecond)
		return errors.New("the node is not doubted")
	})
	if nodes.Misled() == nil {
		t.Error("the caller is not told")
	}
}

// Where the third node is down, nothing shows which of the other two lies, so they lead in turns.
func TestANodeThatIsContradictedStopsLeading(t *testing.T) {
	t.Parallel()
	const truth, lie = `{"result":"0x1000"}`, `{"result":"0x9000"}`
	for name, replies := range map[string][]string{
		"by two": {lie, truth, truth}, "by the only other that is up": {lie, truth, isDown}, "a revert": {refuses("execution reverted"), truth, truth},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := crossChecked(t, replies...)
			untilDoubted(t, nodes, func() { _, _ = nodes.EstimateGas(t.Context(), ethereum.CallMsg{}, common.Hash{50}) })
			nodes.Bench(1)
			nodes.Bench(2)
			nodes.Announce(0, ethrpc.Header{Number: 51, Hash: common.Hash{51}})
			if head, _ := nodes.Head(t.Context()); head.Number != 50 {
				t.Error("it still leads")
			}
		})
	}
}

func TestANodeThatInventsABlockStopsLeading(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		claim uint64
		third string
	}{"the next": {51, lacks}, "one far ahead, while the third node is down": {9_000, isDown}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := crossChecked(t, lacks, lacks, c.third)
			nodes.Announce(0, ethrpc.Header{Number: c.claim, Hash: common.Hash{2}, Time: 1 << 40})
			if head, _ := nodes.Head(t.Context()); head.Number != c.claim {
				t.Fatal("it never led")
			}
			untilDoubted(t, nodes, func() {
				now := time.Now().Unix()
				head := ethrpc.Header{Number: 51, Hash: common.BigToHash(big.NewInt(now)), Time: uint64(now)}
				if nodes.Announce(1, head); c.third != isDown {
					nodes.Announce(2, head)
				}
			})
		})
	}
}

// The test waits for the verdict on a control, whose check started later and takes as long as any.
func TestTheOnlyGoodNodeIsNotDoubted(t *testing.T) {
	t.Parallel()
	const truth, lie = `{"result":"0x1"}`, `{"result":"0x2"}`
	cases := map[string]*ethrpc.Checked{
		"one lies, and one confirms": crossChecked(t, truth, lie, truth),
		"the others are down":        crossChecked(t, truth, isDown, isDown),
		"the others refuse":          crossChecked(t, truth, refuses("the quota is spent"), refuses("missing trie node")),
		"the others lag":             crossChecked(t, truth, lacks, lacks),
	}
	cases["the others lag"].Announce(0, ethrpc.Header{Number: 90, Hash: common.Hash{90}, Time: 40})
	ask := func(nodes *ethrpc.Checked) {
		_, _ = nodes.Head(t.Context())
		_, _ = nodes.Nonce(t.Context(), common.Address{}, common.Hash{50})
	}
	for _, nodes := range cases {
		ask(nodes)
	}
	time.Sleep(3 * time.Second)
	control := crossChecked(t, truth, lie, isDown)
	untilDoubted(t, control, func() { ask(control) })
	for name, nodes := range cases {
		if nodes.IsDoubted(0) {
			t.Errorf("%s: %v", name, nodes.Misled())
		}
	}
}

func TestOneNodeTeachesASenderNoLimit(t *testing.T) {
	t.Parallel()
	tx, poor := types.NewTx(new(types.DynamicFeeTx)), refuses("insufficient funds")
	capped := func(ether string) string { return refuses("exceeds the configured cap (" + ether + " ether)") }
	for _, third := range []string{accepts, isDown} {
		eventually(t, func() error { return crossChecked(t, poor, accepts, third).Send(t.Context(), tx) })
	}
	hasTrueCap := func(nodes *ethrpc.Checked) error {
		if err := nodes.Send(t.Context(), tx); !ethrpc.IsOverFeeCap(err) || ethrpc.StatedFeeCap(err).Int64() != 1e18 {
			return fmt.Errorf("the answer is %q", fmt.Sprint(err))
		}
		return nil
	}
	eventually(t, func() error { return hasTrueCap(crossChecked(t, capped("0.01"), capped("1.00"), capped("1.00"))) })

	// A refusal for a fee cap is not final, so a node that accepts everything is asked even when it is last.
	nodes := crossChecked(t, accepts, capped("1.00"), capped("1.00"))
	untilDoubted(t, nodes, func() { _ = nodes.Send(t.Context(), tx) })
	eventually(t, func() error { return hasTrueCap(nodes) })
}

func TestOneNodeDoesNotSetTheTip(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{"0x0", "0xffffffffff"} {
		nodes := crossChecked(t, `{"result":"`+lie+`"}`, `{"result":"0x10"}`, `{"result":"0x10"}`)
		eventually(t, func() error { // On a busy machine, a sound node may be too slow to count.
			if tip, err := nodes.SuggestTip(t.Context()); err != nil || tip.Int64() != 0x10 {
				return fmt.Errorf("the tip is %v, %w", tip, err)
			}
			return nil
		})
	}
}
