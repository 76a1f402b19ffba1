package sim_test

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/sim"
)

var sample = flag.Uint64("seeds", 150, "how many seeds TestSample runs")

// wanted are the states that make the simulation worth having. Each must be reached by the sample.
var wanted = []string{
	// The bridge's own doings.
	"minted", "refunded", "paid", "parked", "deadline expired", "waited for a cap",
	"cap spent again on a later day", "three signers wiped behind a backlog", "lane overtook a backlog",
	// Coordinators.
	"batches pipelined", "transaction replaced", "replacement refused", "transaction swallowed", "reply to a send lost",
	"delivery moved by a reorg", "standby delivered", "reply rejected",
	"batch reverted: AlreadyDeliveredInThisBlock", "batch reverted: NothingDelivered", "batch reverted: MissingEntries",
	"batch reverted: BridgePaused", "batch reverted: EscrowCannotPay",
	// Nodes, disks and clocks.
	"node on an orphaned branch", "state pruned", "log omitted", "reply garbled", "write refused", "write torn", "record unreadable",
	"disk wiped", "disk rewound", "signer's clock wrong", "hours of outage",
	// Distance, volume and changing rules.
	"reply outlasted its tick", "refused: the block range is too wide", "refused: over the fee cap", "rival dawdled",
	"flood of many chunks delivered", "lane checkpoint of a new size", "reorg across a change of confirmations",
	// What honest chains do, and a monitor must not pause over.
	"delivered entry lost its confirmations", "delivery in a catch-up block",
	// Finality by tag.
	"node's tag behind", "tag stalls", "delivered while no two signers' tags agreed", "reorg beyond the confirmations, above the tag",
	// Faults that outlast the demand for delivery.
	"base fee stays high", "tips stay high", "two signers' nodes stay bad", "a coordinator's node stays bad", "turned to another node",
	// The admin, and attackers.
	"attacker asked for a part",
	"signer rotated", "new epoch", "attacker's delivery accepted", "attacker's delivery refused: ShortDeliveryTooSoon", "turn reserved",
	"signer halted", "forgery carried out", "monitor paused both ledgers", "resumed without a cure",
}

// The runs make far more garbage than they keep.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

func TestSample(t *testing.T) {
	search(t, wanted, [2]uint64{sim.FirstTagSeed, min(*sample/6, 40)}, [2]uint64{1, *sample})
}

func TestSampleOfManyDeliveriesABlock(t *testing.T) {
	search(t, []string{"minted", "refunded", "batches pipelined", "standby delivered"}, [2]uint64{sim.FirstManySeed, *sample / 6})
}

func TestSampleOfSeveralRoutes(t *testing.T) {
	search(t, []string{
		"fast deposit minted", "fast deposit refunded", "onward deposit minted", "onward deposit refunded", "forwarded", "given back",
		"second Vault passed a transfer over", "second Vault's fee paid", "story: broken route", "story: steady routes",
	}, [2]uint64{sim.FirstRoutesSeed, *sample / 12})
}

// search plays ranges of seeds, each given as its first and its size.
func search(t *testing.T, wanted []string, ranges ...[2]uint64) {
	reached := sim.Coverage{}
	for _, seeds := range ranges {
		for result := range sim.Search(t.Context(), seeds[0], seeds[1], runtime.GOMAXPROCS(0)) {
			if result.Violation != nil {
				t.Fatalf("seed %d: %v", result.Seed, result.Violation)
			}
			maps.Copy(reached, result.Coverage)
		}
	}
	for _, state := range wanted {
		if reached[state] == 0 {
			t.Errorf("no seed reached %q", state)
		}
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	text, err := os.ReadFile("testdata/seeds.txt")
	must.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		seeds, _, _ := strings.Cut(line, "#")
		for word := range strings.FieldsSeq(seeds) {
			t.Run(word, func(t *testing.T) {
				t.Parallel()
				seed, err := strconv.ParseUint(word, 10, 64)
				must.NoError(t, err)
				if violation := sim.Run(seed, nil).Violation; violation != nil {
					t.Fatal(violation)
				}
			})
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	seen := map[string]bool{}
	for searched := range sim.Search(t.Context(), 1, 10, runtime.GOMAXPROCS(0)) {
		var first, second bytes.Buffer
		traced := sim.Run(searched.Seed, &first)
		sim.Run(searched.Seed, &second)
		if traced.Fingerprint != searched.Fingerprint || first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently a second time", searched.Seed)
		}
		if seen[traced.Fingerprint] {
			t.Errorf("seed %d ran just like another", searched.Seed)
		}
		seen[traced.Fingerprint] = true
	}
}
