package e2e

import (
	"fmt"
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
)

// failureOf plays a scene, and returns an error with its output if it fails.
func (w *world) failureOf(file, scene string) error {
	process := networktest.TypeScript(w.t, file, scene)
	process.Env, process.Stdout, process.Stderr = append(process.Env, "NETWORK="+w.net.ManifestFile()), nil, nil
	if output, err := process.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func TestTheSDKBelievesNoLoneServerAndCancelsNoStrangersTransaction(t *testing.T) {
	w := start(t, network.Options{Scenario: withConfirmations(300, 1), Shape: withPatientAPI()})
	knownbug.Expect(t, "known-113", "reported a mint that never happened", w.failureOf("sdk/test/faults.ts", "lying API"))
	knownbug.Expect(t, "known-114", "replaced another program's transaction", w.failureOf(nonceScenes, "stranger's transaction is kept"))
}
