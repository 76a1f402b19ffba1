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
	if len(verbs) != 13 || len(kinds) != int(scenario.Leader) {
		t.Errorf("only the verbs %v and the kinds %v", verbs, kinds)
	}
}
