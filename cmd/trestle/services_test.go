package main

import (
	"io"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/internal/tools/deploy"
)

// lab/e2e/anvil starts a bridge from these files. Here every preset and an unknown chain, on either side, must give a file that loads.
func TestWhatInitWritesLoadsOnceItIsFilledIn(t *testing.T) {
	address := func(n int) string { return common.BigToAddress(big.NewInt(int64(n))).Hex() }
	fill := strings.NewReplacer("ASHGROVE_NODE_URL", "ws://a", "BRINDLE_NODE_URL", "ws://b", "SIGNER_FEED_URLS", "https://s",
		`"DEEPEST_REORG"`, "2", `"CONFIRMATIONS"`, "3, 4, 5", "DOLLAR_ADDRESS", address(10), `name     = ""`, `name = "Other"`,
		"SIGNER_ADDRESSES", strings.Join([]string{address(1), address(2), address(3), address(4), address(5)}, `", "`),
		"API_KEY_SHA256", strings.Repeat("ab", 32), "MONITOR_ADDRESS", address(6), "ADMIN_ADDRESS", address(7), "GUARDIAN_ADDRESS", address(8), "FEE_RECIPIENT_ADDRESS", address(9))
	for _, pair := range [][2]string{{"ethereum", "op"}, {"op", "arbitrum"}, {"arbitrum", "ethereum"}, {"8453", "777"}} {
		for role, blank := range map[string]configfile.Validator{
			"plan": new(deploy.DefaultPlan()), "signer": new(signer.DefaultConfig()), "coordinator": new(coordinator.DefaultConfig()),
			"monitor": new(monitor.DefaultConfig()), "api": new(api.DefaultConfig()), "gateway": new(gateway.DefaultConfig()), "client": new(client.File),
			"filler": new(filler.DefaultConfig()),
		} {
			path, command := filepath.Join(t.TempDir(), role), initCommand()
			command.SetArgs([]string{role, "--ashgrove", pair[0], "--brindle", pair[1], "--config", path})
			command.SetOut(io.Discard)
			must.NoError(t, command.Execute())
			text := string(must.Get(os.ReadFile(path)))
			must.NoError(t, configfile.Parse(role, []byte(fill.Replace(text)), blank))
			if configfile.Parse(role, []byte(text), blank) == nil {
				t.Errorf("the file for %s loads with its blanks", role)
			}
		}
	}
}

// Each manual's example must load, and each mistake in it must be named.
func TestTheManualsConfigurationsLoadAndMistakesAreNamed(t *testing.T) {
	type mistake struct{ from, to, want string }
	shared := []mistake{
		{"deployment =", "deploymen =", `.toml:1: unknown key "deploymen"`},
		{"[key]", "[key", ".toml:"},
		{"ws://", "ftp://", "ashgrove.urls"},
		{`"password"`, `""`, "password_file"},
	}
	for name, service := range map[string]struct {
		load func(path string) error
		own  []mistake
	}{
		"signer": {
			func(path string) error { _, err := signer.LoadConfig(path); return err },
			[]mistake{{`"2m"`, `"0s"`, "max_head_age"}, {`"ws://`, `"ws://spare", "ws://`, "exactly one"}},
		},
		"gateway": {
			func(path string) error { _, err := gateway.LoadConfig(path); return err },
			[]mistake{
				{`"cancel"`, `"write"`, "api_key 1: its scopes"}, {`sha256 = "`, `sha256 = "trestle_`, "not the secret"}, {`"2880h"`, `"0s"`, "retention"},
				{`"100000"`, "100000", "in quotes"}, {`"10000"`, "10_000", "in quotes"}, {`"1000000"`, "1000000", "in quotes"},
				{`"100000"`, `"100,000"`, "not an amount"}, {"https://app.example/screen", "app", "[screening]"}, {"https://app.example/events", "app", "webhook 1"},
				{"[screening]", "[[api_key]]\nname = 'backend'\nscopes = ['pay']\nsha256 = '" + strings.Repeat("a", 64) + "'\n[screening]", "needs the same"},
			},
		},
		"filler": {
			func(path string) error { _, err := filler.LoadConfig(path); return err },
			[]mistake{
				{`"50000"`, "50000", "in quotes"}, {`up_to = "1000"`, "up_to = 1000", "in quotes"}, {`"50000"`, `"0"`, "brindle.max_at_risk"},
				{"blocks = 1", "blocks = 0", "confirmations[0].blocks"}, {`"10000"`, `"10"`, "confirmations[1].up_to"}, {"blocks = 1", "block = 1", "unknown key"},
			},
		},
		"coordinator": {
			func(path string) error { _, err := coordinator.LoadConfig(path); return err },
			[]mistake{{"= 500", "= 0", "[ashgrove] must be positive"}},
		},
	} {
		page := strings.Replace(name, "gateway", "running-a-gateway", 1) + ".md"
		manual, err := os.ReadFile("../../docs/" + page)
		must.NoError(t, err)
		example := string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(manual)[1])
		load := func(text string) error {
			path := filepath.Join(t.TempDir(), name+".toml")
			must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
			return service.load(path)
		}
		if err := load(example); err != nil {
			t.Errorf("the example in docs/%s: %v", page, err)
		}
		ops := regexp.MustCompile(`\[ops\]\s+listen += "(127.0.0.1:\d\d)`).FindStringSubmatch(example)[1]
		for _, m := range append(append(service.own, mistake{ops, "", "ops.listen"}), shared...) {
			if err := load(strings.Replace(example, m.from, m.to, 1)); err == nil || !strings.Contains(err.Error(), m.want) {
				t.Errorf("%s with %s for %s: %v", name, m.to, m.from, err)
			}
		}
	}
}
