package chaos

import (
	"bytes"
	"slices"
	"testing"

	"trestle.example/trestle/lab/scenario"
)

func TestASeedGivesOneValidFile(t *testing.T) {
	for kind, draw := range Kinds {
		for seed := range int64(100) {
			text, err := draw(seed).Marshal()
			if err != nil {
				t.Fatal(err)
			}
			if _, err := scenario.Parse("drawn", text); err != nil {
				t.Fatalf("%s %d: %v", kind, seed, err)
			}
			if again, _ := draw(seed).Marshal(); !bytes.Equal(text, again) {
				t.Fatalf("%s %d gave two scenarios", kind, seed)
			}
		}
	}
}

func TestFiftySeedsUseEveryVerbModeAndKindOfTarget(t *testing.T) {
	verbs, modes, kinds := map[scenario.Verb]bool{}, map[string]bool{}, map[scenario.Kind]bool{}
	for seed := range int64(50) {
		for _, fault := range Any(seed + 1).Faults {
			verbs[fault.Do], modes[fault.Mode] = true, true
			for _, target := range fault.Target {
				kinds[target.Kind()] = true
			}
		}
	}
	for _, mode := range slices.Concat(scenario.SignerModes, scenario.CoordinatorModes) {
		if !modes[mode] {
			t.Errorf("nobody lies by %s", mode)
		}
	}
	if len(verbs) != 14 {
		t.Errorf("only the verbs %v", verbs)
	}
	// This kind sends nothing through a gateway and nothing fast, so its networks have no gateway and no filler.
	absent := []scenario.Kind{scenario.Filler, scenario.Gateway, scenario.GatewayDB, scenario.DatabaseMachine, scenario.DatabaseRole}
	for kind := scenario.Signer; kind <= scenario.WholeLedger; kind++ {
		if want := !slices.Contains(absent, kind); kinds[kind] != want {
			t.Errorf("kind %d is drawn: %t, want %t", kind, kinds[kind], want)
		}
	}
}

func TestSeedsDrawCatchUpsAndUnevenReorgsThatUndoNothingFinal(t *testing.T) {
	var shorter, longer, catchUp bool
	for seed := range int64(50) {
		s := Any(seed + 1)
		var belowHighest [2]int // if no block is made between the reorgs
		for _, f := range s.Faults {
			catchUp = catchUp || f.CatchUp
			if f.Do != scenario.Reorg {
				continue
			}
			shorter, longer = shorter || f.NewBlocks() < f.Depth, longer || f.NewBlocks() > f.Depth
			chain := f.Target[0].Chain()
			if reach := belowHighest[chain] + f.Depth; reach >= int(s.Ledger(chain).Confirmations[0]) {
				t.Errorf("%s reaches %d blocks down on %s", s.Name, reach, chain)
			}
			belowHighest[chain] += max(0, f.Depth-f.NewBlocks())
		}
	}
	if !shorter || !longer || !catchUp {
		t.Errorf("shorter branch: %t, longer branch: %t, catch-up: %t", shorter, longer, catchUp)
	}
}

func TestGatewaySeedsFailEachOfItsProcessesAndKeepItsData(t *testing.T) {
	for kind, want := range map[string]struct{ processes, mayBeLost int }{"gateway": {3, 1}, "gateway-sqlite": {1, 0}} {
		drawn, instant, mostLost := map[string]bool{}, false, 0
		for seed := range int64(20) {
			s, lost := Kinds[kind](seed), 0
			instant = instant || slices.ContainsFunc(s.Traffic, func(p scenario.Phase) bool { return p.InstantShare*p.Deposits > 0 })
			for _, f := range s.Faults {
				for _, target := range only(f.Target, scenario.Gateway, scenario.GatewayDB) {
					drawn[string(f.Do)+" "+string(target)] = true
					if f.For.Duration == 0 {
						lost++
					}
					if f.Do == scenario.Wipe || f.Do == scenario.Rewind || (target == gatewayDB && f.For.Duration == 0) {
						t.Errorf("%s loses the gateway's data: %+v", s.Name, f)
					}
				}
			}
			mostLost = max(mostLost, lost)
		}
		if len(drawn) != 4*want.processes || !instant || mostLost != want.mayBeLost {
			t.Errorf("%s: faults %v, instant payments: %t, at most %d replicas lost", kind, drawn, instant, mostLost)
		}
	}
}
