package deploy_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/internal/deploy"
)

// What only a ledger can refuse, and deploying itself, are tested in ops/anvil.
func TestTheManualsPlanLoadsAndEachUnsafeChangeIsRefused(t *testing.T) {
	manual, err := os.ReadFile("../../docs/deploying.md")
	if err != nil {
		t.Fatal(err)
	}
	example := string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(manual)[1])
	load := func(text string) error {
		path := filepath.Join(t.TempDir(), "plan.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := deploy.LoadPlan(path)
		return err
	}
	if err := load(example); err != nil {
		t.Fatal(err)
	}
	address := func(digit string) string { return `"0x` + digit + strings.Repeat("0", 38) + digit + `"` }
	for _, change := range []struct{ from, to, want string }{
		{"threshold = 3", "threshold = 2", "at least 3"},
		{"threshold = 3", "threshold = 5", "one lost key"},
		{address("5"), address("5") + "," + address("9"), "a majority of the 6"},
		{address("2"), address("1"), "listed twice"},
		{address("6"), address("1"), "listed twice"},
		{address("8"), address("1"), "listed twice"},
		{address("8"), address("0"), "needs an address"},
		{address("6"), "", "monitors is empty"},
		{address("7"), address("0"), "dollar must be"},
		{address("1"), `"0xF39Fd6e51aad88F6F4ce6aB8827279cffFb92266"`, "checksum"},
		{`"72h"`, `"23h"`, "too short"},
		{"chain_id      = 2", "chain_id = 1", "same chain_id"},
		{"deepest_reorg = 6", "", "needs deepest_reorg"},
		{"[8, 16, 32]", "[6, 16, 32]", "must exceed deepest_reorg"},
		{"[8, 16, 32]", "[16, 8, 32]", "shallowest first"},
		{"[8, 16, 32]", "[8, 16]", "must be 3 numbers"},
		{`"40000000"`, `"1500000000"`, "at most half"},
		{"[brindle]", "[brindle]\ncheckpoint_size = 401", "must be 1 to 400"},
	} {
		if err := load(strings.Replace(example, change.from, change.to, 1)); err == nil || !strings.Contains(err.Error(), change.want) {
			t.Errorf("with %s for %s: %v", change.to, change.from, err)
		}
	}
}
