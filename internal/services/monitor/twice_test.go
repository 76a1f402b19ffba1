package monitor_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// noisy is a node that garbles one in ten of its replies, and never two in the same way.
type noisy struct {
	*evmtest.Node
	random *rand.Rand
	lies   uint64
}

func (n *noisy) strikes() bool {
	n.lies++
	return n.random.IntN(10) == 0
}

func (n *noisy) header(header ethrpc.Header, err error) (ethrpc.Header, error) {
	if n.strikes() {
		*[]*uint64{&header.Number, &header.Time}[n.random.IntN(2)] += n.lies
	}
	return header, err
}

func (n *noisy) bytes(data []byte) []byte {
	if len(data) >= common.HashLength && n.strikes() {
		data = slices.Clone(data)
		data[(1+n.random.IntN(len(data)/common.HashLength))*common.HashLength-1] ^= byte(1 + n.lies%255)
	}
	return data
}

func (n *noisy) Head(ctx context.Context) (ethrpc.Header, error) { return n.header(n.Node.Head(ctx)) }

func (n *noisy) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return n.header(n.Node.HeaderByNumber(ctx, number))
}

func (n *noisy) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := n.Node.Call(ctx, call, at)
	return n.bytes(output), err
}

func (n *noisy) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := n.Node.Logs(ctx, query)
	for i := range logs {
		logs[i].Data = n.bytes(logs[i].Data)
	}
	return logs, err
}

func TestGarbledRepliesPauseNothingAndHideNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, side := start(t), protocol.Side(seed%2)
			w.describeLedgers()
			ledgers := [2]ethrpc.Client{w.nodes[ashgrove], w.nodes[brindle]}
			ledgers[side] = &noisy{Node: w.nodes[side], random: rand.New(rand.NewPCG(seed, 0))}
			w.monitor = monitor.New(w.config, deployment, ledgers, pauseKey, w.monitor.Memory())
			w.run(4 * time.Minute)
			w.wantRunning()
			inbox := protocol.Side(seed / 2 % 2)
			w.forge(inbox, 1, w.loot(inbox, 999*unit))
			w.wantPaused(30*time.Second, forged...)
		})
	}
}

// postdating is a node that announces its heads with a later time than they have.
type postdating struct {
	*evmtest.Node
	seconds uint64
}

func (n *postdating) Head(ctx context.Context) (ethrpc.Header, error) {
	head, err := n.Node.Head(ctx)
	head.Time += n.seconds
	return head, err
}

// The head of a lagging node would pass for a later block that lacks the delivered entries.
func TestGarbledTimeOfAHeadPausesNothing(t *testing.T) {
	w := start(t)
	node := &postdating{Node: w.nodes[ashgrove]}
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{node, w.nodes[brindle]}, pauseKey, w.monitor.Memory())
	node.Lag = 3 * time.Minute
	w.run(4 * time.Minute)
	node.seconds = 1_000
	w.run(12 * time.Second)
	node.seconds = 0
	w.run(30 * time.Second)
	w.wantRunning()
}

// The review asks only once until something looks wrong.
func TestGarbledTimeOfAnOldBlockPausesNothing(t *testing.T) {
	w := start(t)
	w.describeLedgers()
	w.stop()
	w.run(2 * time.Minute)
	w.restart()
	node, told := w.garble(brindle), map[uint64]bool{}
	oldest := w.ledgers[brindle].Tip().Number - 20
	node.header = func(h *ethrpc.Header) {
		if h.Number < oldest && !told[h.Number] {
			told[h.Number], h.Time = true, h.Time-200
		}
	}
	w.run(time.Minute)
	if w.wantCalm(); len(told) == 0 {
		t.Error("nothing was garbled")
	}
}

// spoiling is a node that names its heads, and may refuse every call.
type spoiling struct {
	*evmtest.Node
	refuses bool
	reads   int
}

func (n *spoiling) Head(ctx context.Context) (ethrpc.Header, error) {
	n.reads++
	return n.Node.Head(ctx)
}

func (n *spoiling) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if n.refuses {
		return nil, errors.New("the reply is too large")
	}
	return n.Node.Call(ctx, call, at)
}

func TestANodeThatSpoilsEveryReadIsAskedTwiceASecond(t *testing.T) {
	w := start(t)
	node := &spoiling{Node: w.nodes[brindle], refuses: true}
	w.monitor = monitor.New(w.config, deployment, [2]ethrpc.Client{w.nodes[ashgrove], node}, pauseKey, w.monitor.Memory())
	for i := range 100 {
		if w.monitor.Step(w.Context(), w.now.Add(time.Duration(i)*100*time.Millisecond)) == nil {
			t.Fatal("a step hid that a ledger cannot be read")
		}
	}
	if node.reads < 20 || node.reads > 23 {
		t.Errorf("the head was read %d times in 10 s", node.reads)
	}
	node.refuses = false
	w.run(12 * time.Second)
	w.forge(brindle, 1, w.loot(brindle, 999*unit))
	w.wantPaused(30*time.Second, forged...)
}
