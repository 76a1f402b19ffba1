package configfile_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
)

// networkIn writes a network file, and the deployments a.toml, b.toml and, with another home ledger, far.toml.
func networkIn(t *testing.T, text string) string {
	dir := t.TempDir()
	end := func(table string, chainID int) string {
		return fmt.Sprintf("[%s]\nchain_id = %d\nbridge = '0x%040[3]d'\ntoken = '0x%040[3]d'\ninbox = '0x%040[3]d'\ncustodian = '0x%040[3]d'\n", table, chainID, 1)
	}
	for name, text := range map[string]string{
		"network.toml": text, "a.toml": end("ashgrove", 1) + end("brindle", 2), "b.toml": end("ashgrove", 1) + end("brindle", 3),
		"far.toml": end("ashgrove", 9) + end("brindle", 4),
	} {
		must.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	return filepath.Join(dir, "network.toml")
}

func listed(name, file string) string {
	return fmt.Sprintf("[[route]]\nname = %q\ndeployment = %q\n", name, file)
}

func TestADeploymentFileIsANetworkOfOneRoute(t *testing.T) {
	network := must.Get(configfile.LoadNetwork(filepath.Join(filepath.Dir(networkIn(t, "")), "b.toml")))
	if r := network[0]; len(network) != 1 || r.Name != "brindle" || r.Home != "ashgrove" || !r.IsFirst || r.Brindle.ChainID != 3 {
		t.Errorf("the network is %+v", network)
	}
}

func TestANetworkThatCouldMisleadIsRefused(t *testing.T) {
	for want, text := range map[string]string{
		`two ledgers are named "base"`:     listed("base", "a.toml") + listed("base", "b.toml"),
		`two ledgers are named "ashgrove"`: listed("ashgrove", "a.toml"),
		"both go to chain 2":               listed("base", "a.toml") + listed("cedar", "a.toml"),
		"do not lock the same token":       listed("base", "a.toml") + listed("cedar", "far.toml"),
		`"Base 1" cannot name a ledger`:    listed("Base 1", "a.toml"),
		"names a direction":                listed("payouts", "a.toml"),
		"route base: read":                 listed("base", "missing.toml"),
	} {
		if _, err := configfile.LoadNetwork(networkIn(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

type table struct {
	URL   string `toml:"url"`
	Limit int    `toml:"limit"`
}

func (t table) IsSet() bool { return t.URL != "" }

type routedConfig struct {
	Brindle table                    `toml:"brindle"`
	Routes  configfile.Routes[table] `toml:"route"`
}

func (routedConfig) Validate() error { return nil }

func TestAConfigServesTheRoutesThatItHasTablesFor(t *testing.T) {
	network := must.Get(configfile.LoadNetwork(networkIn(t, "home = 'ethereum'\n"+listed("base", "a.toml")+listed("cedar", "b.toml"))))
	for text, want := range map[string]string{
		"brindle.url = 'x'":                         "base {x 7};",
		"route.cedar.url = 'y'":                     "cedar {y 7};",
		"route.cedar.url = 'y'\nroute.base.url='x'": "base {x 7};cedar {y 7};",
		"route.cedar = {url = 'y', limit = 1}":      "cedar {y 1};",
		"route.dunlin.url = 'z'":                    `[route.dunlin]: there is no route "dunlin"; the routes are base, cedar`,
		"brindle.url = 'x'\nroute.base.url = 'y'":   "[route.base] is a second table for one route; [brindle] means the network's first, which is base",
	} {
		path := filepath.Join(t.TempDir(), "service.toml")
		must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		config := routedConfig{table{Limit: 7}, configfile.DefaultRoutes(path, table{Limit: 7})}
		must.NoError(t, configfile.Load(path, &config))
		served, err := config.Routes.Served(network, config.Brindle)
		got := ""
		for _, one := range served {
			got += fmt.Sprintf("%s %v;", one.Name, one.Table)
		}
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("%s gives %s, want %s", text, got, want)
		}
	}
}
