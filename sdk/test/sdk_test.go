// Package test runs the TypeScript SDK, as built, against real networks.
package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func withAPI() network.Shape {
	shape := network.Light
	shape.APIs = 1
	return shape
}

func TestActions(t *testing.T) {
	t.Parallel()
	n := networktest.Start(t, network.Options{Shape: withAPI(), Wallets: 4})
	file, err := client.LoadFile(n.ClientFile())
	must(t, err)
	key, err := file.Key.Open()
	must(t, err)
	bridge, err := client.Open(file.Config)
	must(t, err)
	defer bridge.Close()

	// A reference that looks like hex is still text, in both languages.
	paid, err := bridge.Send(t.Context(), key, client.Deposit(key.Address(), 7_250_000, "0x1234"))
	must(t, err)
	refused := common.Address{0xba, 0xd0}
	refuse := bindings.NewMinter().PackSetRefused(refused, true)
	must(t, n.Transact(t.Context(), network.AdminKey, scenario.Brindle, genesis.Deployment.Brindle.Bridge, refuse))

	tests := networktest.TypeScript(t, "sdk/test/actions.test.ts")
	tests.Env = append(tests.Env, "NETWORK="+n.ManifestFile(), "PAID_BY_GO="+paid.Tx.Hex(), "REFUSED="+refused.Hex())
	tests.Stdout = t.Output()
	must(t, tests.Run())
}

func TestTheManualsFirstExampleWorks(t *testing.T) {
	t.Parallel()
	const example = "sdk/examples/first-payment.ts"
	code, err := os.ReadFile(filepath.Join(networktest.Root(t), example))
	must(t, err)
	manual, err := os.ReadFile(filepath.Join(networktest.Root(t), "docs", "sdk.md"))
	must(t, err)
	if !strings.Contains(string(manual), string(code)) {
		t.Errorf("docs/sdk.md no longer shows %s", example)
	}

	n := networktest.Start(t, network.Options{Shape: withAPI()})
	output, err := networktest.TypeScript(t, example, n.ManifestFile()).Output()
	if err != nil || !strings.Contains(string(output), "minted - 12.5") {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
}
