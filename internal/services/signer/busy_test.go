package signer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
)

// altered is a node whose replies to queries of logs are changed.
type altered struct {
	ethrpc.Client
	alter func([]types.Log) ([]types.Log, error)
}

func (a altered) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, _ := a.Client.Logs(ctx, query)
	return a.alter(logs)
}

func TestNoLastingFaultOfTheLogsMakesABusyLoopUnderATag(t *testing.T) {
	w := newTaggedWorld(t)
	w.mine(700)
	var calls int
	for name, alter := range map[string]func([]types.Log) ([]types.Log, error){
		"no logs":        func([]types.Log) ([]types.Log, error) { return nil, nil },
		"the last lost":  func(logs []types.Log) ([]types.Log, error) { return logs[:max(len(logs), 1)-1], nil },
		"the first lost": func(logs []types.Log) ([]types.Log, error) { return logs[min(len(logs), 1):], nil },
		"too many": func([]types.Log) ([]types.Log, error) {
			return nil, errors.New("query returned more than 10000 results")
		},
		"too wide": func([]types.Log) ([]types.Log, error) { return nil, errors.New("block range is too wide") },
		"every second fails": func(logs []types.Log) ([]types.Log, error) {
			if calls++; calls%2 == 0 {
				return nil, errors.New("rate limit")
			}
			return logs, nil
		},
	} {
		for _, finalized := range []uint64{660, 400} {
			w.chains[0].Finalized = finalized
			source := altered{&evmtest.Node{Chain: w.chains[0], KeepsStates: 128}, alter}
			a := NewAttester(w.route, source, &evmtest.Node{Chain: w.chains[1]}, testKey, memoryStore{}, time.Hour)
			var err error
			var busy int
			for step := range 80 {
				_, _ = a.Settle(w.Context()), a.ReadLogs(w.Context())
				if err = a.Step(w.Context(), w.now); step >= 60 && a.MoreToSign() {
					busy++
				}
			}
			if busy == 20 {
				t.Errorf("with %s and the tag at %d, it asks for another step at once after each of 20: %v", name, finalized, err)
			}
		}
	}
}
