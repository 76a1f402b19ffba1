package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// inRandomMarkets plays histories for which P5 is not always promised. The log has the wait and the cost of each, for comparing policies.
func inRandomMarkets(t *testing.T, play func(*traffic, *rand.Rand)) {
	t.Parallel()
	for seed := range uint64(map[bool]int{false: 3, true: 200}[isFullScale]) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w := roomyFrom(t, pick(random, 1, 2, 2), pick(random, 0, tick, 2*tick, 5*tick))
			play(w, random)
			w.demandCatchUp()
		})
	}
}

// demandCatchUp ends whatever has kept releases waiting.
func (w *traffic) demandCatchUp() {
	w.Helper()
	w.space, w.crowdTip, w.stranger, w.padding = 20_000, 0, nil, 0
	if w.run(3*w.blockTime, w.isCurrent); !w.isCurrent() {
		w.Error("releases are still behind after three blocks with room")
	}
}

// Crowds come and go for 14 blocks, and in half of the histories with a standby the leader is lost meanwhile.
func TestReleasesCatchUpAfterAnyCrowd(t *testing.T) {
	inRandomMarkets(t, func(w *traffic, random *rand.Rand) {
		w.space = pick[uint64](random, 1_500, 1_800, 3_600, 20_000)
		lostAt := random.IntN(28)
		for block := range 14 {
			if random.IntN(3) == 0 {
				w.crowdTip = pick[int64](random, 0, 5e8, 1e9, 2e9, 5e9, 20e9)
			}
			if block == lostAt && len(w.peers) > 1 {
				w.peers[0].busy = w.clock + time.Hour
			}
			w.run(w.blockTime, nil)
		}
	})
}

// Blocks have little to spare, one in eight is short, and a stranger delivers in some. One of two coordinators may be slow.
func TestReleasesCatchUpAfterAnyRival(t *testing.T) {
	inRandomMarkets(t, func(w *traffic, random *rand.Rand) {
		space, entries := pick[uint64](random, 1_400, 1_800, 2_400, 3_600), pick[uint64](random, 100, 720, 1_300)
		moves := pick(random, ".", ".....f", "...dpf", ".df")
		if len(w.peers) > 1 {
			pick(random, w.peers...).relayer.options.Limits.MaxEntriesInFlight = pick[uint64](random, 0, 0, 900)
		}
		for range 16 {
			if w.space = space; random.IntN(8) == 0 {
				w.space = 600
			}
			w.pester(min(entries, w.space), string(pick(random, []byte(moves)...)))
		}
	})
}
