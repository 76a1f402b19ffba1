package chaos

import (
	"bytes"
	"slices"
	"testing"

	"trestle.example/trestle/lab/scenario"
)

func TestASeedGivesOneValidFile(t *testing.T) {
	for seed := range int64(300) {
		text, err := Draw(seed).Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if _, err := scenario.Parse("drawn", text); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if again, _ := Draw(seed).Marshal(); !bytes.Equal(text, again) {
			t.Fatalf("seed %d gave two scenarios", seed)
		}
	}
}

func TestFiftySeedsUseEveryVerbModeAndKindOfTarget(t *testing.T) {
	verbs, modes, kinds := map[scenario.Verb]bool{}, map[string]bool{}, map[scenario.Kind]bool{}
	for seed := range int64(50) {
		for _, fault := range Draw(seed + 1).Faults {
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
	if len(verbs) != 13 || len(kinds) != int(scenario.Leader)-1 {
		t.Errorf("only the verbs %v and the kinds %v", verbs, kinds)
	}
}
