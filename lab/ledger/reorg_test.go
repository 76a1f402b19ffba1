package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/plumbing/service"
)

func TestRandomReorgsComeAsOftenAndAsDeepAsConfigured(t *testing.T) {
	reorgs := Reorgs{Every: service.Duration{Duration: time.Minute}, Depth: [2]int{2, 4}, Seed: 7}
	byDepth := map[int]int{}
	for number := range uint64(15_000) {
		byDepth[reorgs.draw(10+number, 0, 12*time.Second)]++
	}
	for depth := 2; depth <= 4; depth++ {
		if len(byDepth) != 4 || byDepth[depth] < 900 || byDepth[depth] > 1100 {
			t.Fatalf("want about 1000 each of depths 2 to 4, got %v", byDepth)
		}
	}
}

func TestARandomReorgGoesNoDeeperBecauseTheChainHasGotShorter(t *testing.T) {
	reorgs := Reorgs{Every: service.Duration{Duration: time.Second}, Depth: [2]int{3, 3}}
	for highest, want := range map[uint64]int{99: 3, 100: 3, 102: 1, 105: 0} {
		if got := reorgs.draw(100, highest, time.Second); got != want {
			t.Errorf("at block 100, having reached %d: depth %d, want %d", highest, got, want)
		}
	}
}

func TestReorderChangesTheOrderButNotASendersNonces(t *testing.T) {
	var sent []sentTx
	for i := range 3 {
		from := common.Address{byte(i % 2)}
		sent = append(sent, sentTx{types.NewTx(&types.LegacyTx{Nonce: uint64(i), To: &from}), from})
	}
	for seed := range uint64(50) {
		var at [3]int
		for i, tx := range reorder(sent, rand.New(rand.NewPCG(seed, 0))) {
			at[tx.Nonce()] = i
		}
		if at[0] > at[2] || at[1] == 1 {
			t.Fatalf("seed %d put them at %v", seed, at)
		}
	}
}
