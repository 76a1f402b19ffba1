package signer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// flaky fails some of a node's requests.
type flaky struct {
	ethrpc.Client
	fails func() error
}

func (f flaky) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	if err := f.fails(); err != nil {
		return nil, err
	}
	return f.Client.Call(ctx, call, at)
}

func (f flaky) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if err := f.fails(); err != nil {
		return ethrpc.Header{}, err
	}
	return f.Client.HeaderByNumber(ctx, number)
}

func (f flaky) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if err := f.fails(); err != nil {
		return nil, err
	}
	return f.Client.Logs(ctx, query)
}

// A reorg may remove any block that has never been final, and need not replace it.
func TestScaleRandomHistoriesGetNoEarlySignatureNoHaltAndNoStall(t *testing.T) {
	for seed := range uint64(scaled(4, 400)) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			playRandomHistory(t, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func playRandomHistory(t *testing.T, random *rand.Rand) {
	w, disk, failOneIn := newWorld(t), memoryStore{}, 5
	node := flaky{w.source, func() error {
		if failOneIn > 0 && random.IntN(failOneIn) == 0 {
			return errors.New("bad gateway")
		}
		return nil
	}}
	start := func() { w.attester = NewAttester(testRoute, node, w.destination, testKey, disk, maxHeadAge) }
	start()
	var (
		rules     = []bindings.IOutboxConfirmations{w.source.Status.Confirmations} // of each block
		settled   uint64                                                           // the newest block that has been final
		everFinal protocol.Checkpoint
	)
	mine := func(blocks int) {
		for range blocks {
			amounts := make([]protocol.Amount, random.IntN(3)*random.IntN(5))
			for i := range amounts {
				amounts[i] = []protocol.Amount{10, 10, 2_000, 100_000}[random.IntN(4)]
			}
			height := w.source.Mine(amounts...).Number
			rules = append(rules, w.source.Status.Confirmations)
			for lane, position := range w.finalByEntry(height) {
				if position.Count > everFinal[lane].Count {
					everFinal[lane] = position
				}
				settled = max(settled, w.source.Status.Finality().FinalBlock(lane, height))
			}
			w.destination.Mine()
		}
	}
	check := func() protocol.Page {
		w.run()
		page := w.attester.Feed().Page(protocol.FeedQuery{Lanes: new([3]uint64)})
		for _, signed := range slices.Concat(page.Checkpoints, page.LaneCheckpoints) {
			if !signed.Lanes.Within(everFinal) {
				t.Fatalf("it signed %s, and only %s has been final", signed.Lanes, everFinal)
			}
		}
		if w.checkLanes(page); page.State == protocol.Halted {
			t.Fatal(page.Reason)
		}
		return page
	}

	for range 120 {
		height, rule := uint64(len(rules)-1), w.source.Status.Confirmations
		switch event := random.IntN(20); {
		case event < 3 && rule.ChangedAt+uint64(max(rule.Current[2], rule.Previous[2])) <= height:
			depths := []uint32{1 + random.Uint32N(8), 1 + random.Uint32N(20), 1 + random.Uint32N(40)}
			slices.Sort(depths)
			w.source.Status.Confirmations = bindings.IOutboxConfirmations{Current: [3]uint32(depths), Previous: rule.Current, ChangedAt: height + 1}
			mine(1)
		case event < 7:
			depth := random.IntN(int(height-settled) + 1)
			w.source.Rewind(depth)
			rules = rules[:len(rules)-depth]
			w.source.Status.Confirmations = rules[len(rules)-1]
			mine(random.IntN(depth + 2))
		case event == 7:
			start()
		case event == 8:
			mine(random.IntN(80))
		case event == 9:
			w.resize(2 + random.Uint32N(30))
		case event == 10:
			w.destination.Consume(w.finalByEntry(height - random.Uint64N(min(height, 20)+1)))
		default:
			mine(1 + random.IntN(3))
		}
		check()
	}

	failOneIn = 0
	mine(50)
	for range 10 {
		check()
	}
	if page := check(); page.State != protocol.Signing || page.Checkpoints[len(page.Checkpoints)-1].Lanes != everFinal {
		t.Fatalf("with %s final, it ends %s (%s)", everFinal, page.State, page.Reason)
	}
}
