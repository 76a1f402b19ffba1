package e2e

import (
	"fmt"
	"testing"

	"trestle.example/trestle/internal/testrig/knownbug"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
)

func TestAnSDKClientWithOneLedgerDepositsNoTextThatWasPaidInstantly(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	scene := networktest.TypeScript(t, "sdk/test/references.ts", "instant payment that the client cannot see")
	scene.Env, scene.Stderr = append(scene.Env, "NETWORK="+w.net.ManifestFile()), nil
	output, err := scene.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	knownbug.Expect(t, "sdk-instant", "Missing expected rejection", err)
}
