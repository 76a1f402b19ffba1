package deploy_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/deploy"
)

// What only a ledger can refuse, and deploying itself, are tested in lab/e2e/anvil.
func TestTheManualsPlanLoadsAndEachUnsafeChangeIsRefused(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/deploying.md")
	must.NoError(t, err)
	example := string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(manual)[1])
	load := func(text string) error {
		path := filepath.Join(t.TempDir(), "plan.toml")
		must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := deploy.LoadPlan(path)
		return err
	}
	must.NoError(t, load(example))
	address := func(digit string) string { return `"0x` + digit + strings.Repeat("0", 38) + digit + `"` }
	for _, change := range []struct{ from, to, want string }{
		{"threshold = 3", "threshold = 2", "at least 3"},
		{"threshold = 3", "threshold = 5", "one lost key"},
		{address("5"), address("5") + "," + address("b"), "a majority of the 6"},
		{address("2"), address("1"), "listed twice"},
		{address("6"), address("1"), "listed twice"},
		{address("8"), address("1"), "listed twice"},
		{address("8"), address("0"), "needs an address"},
		{address("9"), address("8"), "listed twice"},
		{address("9"), address("0"), "needs an address"},
		{address("6"), "", "monitors is empty"},
		{address("7"), address("0"), "dollar must be"},
		{address("1"), `"0xF39Fd6e51aad88F6F4ce6aB8827279cffFb92266"`, "checksum"},
		{`"72h"`, `"23h"`, "too short"},
		{"chain_id = 2", "chain_id = 1", "same chain_id"},
		{"deepest_reorg = 6", "", "needs deepest_reorg"},
		{"[8, 16, 32]", "[6, 16, 32]", "must exceed deepest_reorg"},
		{"[8, 16, 32]", "[16, 8, 32]", "smallest first"},
		{"[8, 16, 32]", "[8, 16]", "must be 3 numbers"},
		{`"12000000"`, `"1500000000"`, "at most half"},
		{`"12000000"`, `"277777"`, "must hold the largest transfer"},
		{`"12s"`, `"1500ms"`, "whole seconds"},
		{"[ashgrove]", "[ashgrove]\ncheckpoint_size = 4097", "must be 1 to 4096"},
		{`name = "Ethereum"`, "", "needs the name"},
		{`"https://etherscan.io"`, `"javascript:alert(1)"`, "explorer must be"},
		{"fees_gwei ", "# ", "needs fees_gwei"},
		{"fee_recipient ", "# ", "needs a fee_recipient"},
		{"token_symbol ", "# ", "token_symbol are required"},
		{"threshold = 3", "issuer_token = " + address("e"), "leave out token_name"},
		{"threshold = 3", `lane_amounts = ["5", "5", "6"]`, "rising amounts"},
		{"threshold = 3", `predecessor = "deployment.toml"`, "leave them out"},
	} {
		if err := load(strings.Replace(example, change.from, change.to, 1)); err == nil || !strings.Contains(err.Error(), change.want) {
			t.Errorf("with %s for %s: %v", change.to, change.from, err)
		}
	}
}
