package client

import (
	"cmp"
	"context"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain"
)

// history is a ledger with a log in every so many blocks, numbered by its block.
type history struct {
	chain.Ledger
	every            uint64
	requests, blocks uint64
}

func (h *history) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, _ error) {
	h.requests++
	for block := query.FromBlock.Uint64(); block <= query.ToBlock.Uint64(); block++ {
		if h.blocks++; block%h.every == 0 {
			logs = append(logs, types.Log{BlockNumber: block})
		}
	}
	return logs, nil
}

func (h *history) search(t *testing.T, head, block uint64) (*types.Log, error) {
	l := ledger{Bridge: chain.Bridge{Ledger: h}}
	return l.search(t.Context(), ethereum.FilterQuery{}, head, func(log *types.Log) (int, error) {
		return cmp.Compare(log.BlockNumber, block), nil
	})
}

func TestSearchFindsEveryLogAndNoOther(t *testing.T) {
	for _, every := range []uint64{1, 2, 7, 50} {
		for head := range uint64(120) {
			for block := range head + 3 {
				log, err := (&history{every: every}).search(t, head, block)
				if exists := block%every == 0 && block <= head; exists && (err != nil || log.BlockNumber != block) || !exists && !errors.Is(err, errNoLog) {
					t.Fatalf("a log every %d of %d blocks: block %d gave %v, %v", every, head, block, log, err)
				}
			}
		}
	}
}

func TestSearchReadsLittleOfAYearsLedger(t *testing.T) {
	const head = 31_536_000
	for _, every := range []uint64{1, 100} {
		for _, age := range []uint64{100, 86_400, head - 100} {
			h := &history{every: every}
			if _, err := h.search(t, head, head-age); err != nil || h.requests > 300 || h.blocks > 5_000 {
				t.Errorf("want a few probes, got %v", err)
			}
			t.Logf("a log every %d blocks, %d blocks old: %d requests over %d blocks", every, age, h.requests, h.blocks)
		}
	}
}
