package monitor_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// The ways in which a liar keeps to its story.
const (
	emptiesTheReserve = iota
	staysBehind
	claimsToBeAhead
	vouchesOnlyForHeads
	swallowsPauses
	statesAFeeCap
	saysThatAllReverts
	lies
)

type liar struct {
	*evmtest.Node
	lie func() int
}

func (n liar) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := n.Node.Head(ctx)
	switch n.lie() {
	case staysBehind:
		return n.HeaderByNumber(ctx, 30)
	case claimsToBeAhead:
		head.Number, head.Time, head.Hash = head.Number+100, head.Time+100, common.Hash{1}
	}
	return head, err
}

func (n liar) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	switch lie := n.lie(); {
	case lie == emptiesTheReserve && bytes.HasPrefix(call.Data, bridge.Reader.PackStatusAndBooks(common.Address{})[:4]):
		reply, err := n.Node.Call(ctx, call, at)
		if err == nil {
			return withNothingHeld(reply), nil
		}
	case lie == vouchesOnlyForHeads:
		return nil, ethrpc.ErrNotFound
	case lie == saysThatAllReverts:
		return nil, errors.New("execution reverted")
	}
	return n.Node.Call(ctx, call, at)
}

func (n liar) EstimateGas(context.Context, ethereum.CallMsg, common.Hash) (uint64, error) {
	if n.lie() == saysThatAllReverts {
		return 0, errors.New("execution reverted")
	}
	return 21_000, nil
}

func (n liar) Nonce(context.Context, common.Address, common.Hash) (uint64, error) { return 99, nil }

func (n liar) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return new(big.Int), nil
}

func (n liar) Send(context.Context, *types.Transaction) error {
	if n.lie() == statesAFeeCap {
		return bridgetest.Refusal("tx fee exceeds the configured cap (1 wei)")
	}
	return nil
}

// withALiar gives the monitor three nodes of each ledger: a liar, a sound one, and one that is a little behind. The two honest
// ones refuse the opening bid, in different words.
func (w *world) withALiar(lie func() int) {
	var ledgers [2]ethrpc.Client
	for side, l := range w.ledgers {
		nodes := []ethrpc.Client{liar{&evmtest.Node{Chain: l}, lie}}
		for _, lag := range []time.Duration{0, 2 * time.Second} {
			nodes = append(nodes, &evmtest.Node{Chain: l, Lag: lag, Refuse: func(tx *types.Transaction) error {
				if tx.GasTipCap().Cmp(big.NewInt(1e12)) > 0 {
					return bridgetest.Refusal(fmt.Sprint("too dear for the node that is behind by ", lag))
				}
				return nil
			}})
		}
		ledgers[side] = ethrpc.NewQuorum(nodes...)
	}
	w.monitor = monitor.New(w.config, deployment, ledgers, pauseKey, w.monitor.Memory())
}

func TestOneLiarOfThreeNodesPausesNothingAndHidesNothing(t *testing.T) {
	for lie := range lies + 2 {
		t.Run(fmt.Sprint("lie ", lie), func(t *testing.T) {
			w, random := start(t), rand.New(rand.NewPCG(uint64(lie), 6))
			w.withALiar(func() int {
				if lie >= lies {
					return random.IntN(lies)
				}
				return lie
			})
			w.run(20 * time.Second)
			w.ledgers[protocol.Side(lie%2)].Reorg(2, false)
			w.run(time.Duration(20+lie) * time.Second)
			w.wantCalm()
			inbox := protocol.Side(lie / 2 % 2)
			w.forge(inbox, 1, w.loot(inbox, 999*unit))
			w.wantPaused(30*time.Second, forged...)
		})
	}
}

// slowNode answers a call after a while, or never.
type slowNode struct {
	ethrpc.Client
	after  time.Duration
	answer byte
}

func (slowNode) Parallel(ctx context.Context, tasks ...ethrpc.Task) error {
	return new(ethrpc.Node).Parallel(ctx, tasks...)
}

func (n slowNode) Call(ctx context.Context, _ ethereum.CallMsg, _ common.Hash) ([]byte, error) {
	select {
	case <-bridgetest.After(n.after):
		return []byte{n.answer}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestANodeThatHangsHoldsUpAPanelForASecondAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung, near, far := slowNode{after: time.Hour}, slowNode{answer: 1}, slowNode{after: 500 * time.Millisecond, answer: 1}
		for _, c := range []struct {
			nodes  []ethrpc.Client
			agreed bool
			took   time.Duration
		}{
			{[]ethrpc.Client{hung, near, far}, true, far.after},
			{[]ethrpc.Client{slowNode{answer: 2}, near, far}, true, far.after},
			{[]ethrpc.Client{hung, near, slowNode{answer: 2}}, false, time.Second},
		} {
			began := time.Now()
			answer, err := ethrpc.NewQuorum(c.nodes...).Call(t.Context(), ethereum.CallMsg{}, common.Hash{})
			if took := time.Since(began); took != c.took || (err == nil) != c.agreed || (c.agreed && answer[0] != 1) {
				t.Errorf("after %s, %v gave %v and %v", took, c.nodes, answer, err)
			}
		}
	})
}

func TestAMonitorTakesOneNodeOrThree(t *testing.T) {
	config := monitor.DefaultConfig()
	config.Deployment, config.DataDir, config.Ops.Listen = "deployment.toml", "data", "127.0.0.1:9100"
	config.Key.Keystore, config.Key.PasswordFile = "key.json", "password"
	config.Brindle.URLs = []string{"ws://a"}
	for _, urls := range [][]string{{"ws://a"}, {"ws://a", "ws://b", "ws://c"}} {
		config.Ashgrove.URLs = urls
		must.NoError(t, config.Validate())
	}
	for _, urls := range [][]string{nil, {"ws://a", "ws://b"}, {"ws://a", "ws://b", "ws://a"}} {
		if config.Ashgrove.URLs = urls; config.Validate() == nil {
			t.Errorf("it takes %q", urls)
		}
	}
}

// refusingNode gives one answer to every transaction.
type refusingNode struct {
	slowNode
	err error
}

func (n refusingNode) Send(ctx context.Context, _ *types.Transaction) error {
	_, err := n.Call(ctx, ethereum.CallMsg{}, common.Hash{})
	return cmp.Or(err, n.err)
}

// The liar's reply counts as taking the pause, and is the one that completes the majority.
func TestALiarThatTakesAPauseCannotStateAFeeCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lie := bridgetest.Refusal("underpriced, and tx fee (1.00 ether) exceeds the configured cap (0.0000000001 ether)")
		nodes := ethrpc.NewQuorum(refusingNode{}, refusingNode{slowNode{after: time.Millisecond}, lie}, refusingNode{slowNode: slowNode{after: time.Second / 2}})
		submitter, bid := txmgr.NewSubmitter(nodes, 1, pauseKey), big.NewInt(1e13)
		for range 2 {
			offered, err := submitter.Submit(t.Context(), ethrpc.Header{BaseFee: big.NewInt(1e9)}, types.DynamicFeeTx{GasTipCap: bid, GasFeeCap: bid, Gas: 100_000})
			if err != nil || offered.GasTipCap().Cmp(bid) != 0 {
				t.Fatalf("the bid was cut, or not sent: %v", err)
			}
		}
	})
}
