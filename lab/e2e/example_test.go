package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

func TestTheRemittanceExampleReconcilesItsDay(t *testing.T) {
	program := filepath.Join(t.TempDir(), "remittance")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-C", "../..", "-o", program, "./examples/remittance").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	s := networktest.Quick()
	s.Gateway = scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite, Accounts: 1}
	w := start(t, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1}})
	w.addToGateway("[fees]\npayouts = { fixed = \"0.50\", share_bps = 25 }\n")

	command := networktest.Command(t, 2*networktest.Patience, program, w.net.GatewayURLs()[0], w.net.ClientFile())
	command.Env = append(command.Env, "TRESTLE_API_KEY="+w.net.OwnerKey(), "XDG_CACHE_HOME="+t.TempDir())
	networktest.Begin(t, command).Expect(0, "cashed out 60 for a fee of 0.65", "reconciled revenue: 0.65", "reconciled her tokens: 39.35")
}
