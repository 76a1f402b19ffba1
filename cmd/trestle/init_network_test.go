package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
)

// inANetwork changes to a folder whose network.toml has the routes op, cedar and dun-more. It returns the flags that name all their nodes.
func inANetwork(t *testing.T) (flags []string) {
	t.Chdir(t.TempDir())
	end := func(table string, chainID int) string {
		return fmt.Sprintf("[%s]\nchain_id = %d\nbridge = '0x%040[3]d'\ntoken = '0x%040[3]d'\ninbox = '0x%040[3]d'\ncustodian = '0x%040[3]d'\n", table, chainID, 1)
	}
	network, flags := "home = 'ethereum'\n", []string{"--deployment", "network.toml", "--feeds", "https://s", "--node", "Ethereum = ws://home?key=a,b"}
	for i, name := range []string{"op", "cedar", "dun-more"} {
		must.NoError(t, os.WriteFile(name+".toml", []byte(end("ashgrove", 1)+end("brindle", 10+i)), 0o600))
		network, flags = network+fmt.Sprintf("[[route]]\nname = %q\ndeployment = '%[1]s.toml'\n", name), append(flags, "--node", name+"=ws://"+name)
	}
	must.NoError(t, os.WriteFile("network.toml", []byte(network), 0o600))
	must.NoError(t, os.Mkdir("etc", 0o700))
	return flags
}

func TestInitWritesEachRolesFileForANetwork(t *testing.T) {
	flags := inANetwork(t)
	for _, role := range []string{"signer", "coordinator", "monitor", "api", "filler", "client"} {
		must.NoError(t, runInit(append([]string{role, "--config", "etc/" + role + ".toml"}, flags...)...))
	}
	must.NoError(t, runInit(append([]string{"gateway", "--one-disk", "--config", "blank"}, flags...)...))
	must.NoError(t, os.WriteFile("gateway.toml", bytes.ReplaceAll(must.Get(os.ReadFile("blank")), []byte("API_KEY_SHA256"), bytes.Repeat([]byte("a"), 64)), 0o600))
	counts := []int{
		len(must.Get(must.Get(gateway.LoadConfig("gateway.toml")).Served(must.Get(configfile.LoadNetwork("network.toml"))))),
		len(must.Get(filler.LoadConfig("etc/filler.toml")).Routes),
		len(must.Get(signer.LoadConfig("etc/signer.toml")).Routes), len(must.Get(coordinator.LoadConfig("etc/coordinator.toml")).Routes),
		len(must.Get(api.LoadConfig("etc/api.toml")).Routes), len(must.Get(client.LoadFile("etc/client.toml")).Routes),
	}
	if !slices.Equal(counts, []int{3, 3, 3, 3, 3, 2}) { // A client moves the route in use to its [brindle].
		t.Errorf("the files have %v routes", counts)
	}
	if key := must.Get(loadKeyTable("etc/coordinator.toml", "", false, true)); key != must.Get(coordinator.LoadConfig("etc/coordinator.toml")).Onward.Key {
		t.Errorf("`keys new --onward` makes %+v", key)
	}
	config := must.Get(monitor.LoadConfig("etc/monitor.toml"))
	if op := config.Routes["op"]; config.Ashgrove.URLs[0] != "ws://home?key=a,b" || op.MinFinalityTime.Duration == 0 || config.Routes["cedar"].MinBlockTime.Duration != 0 {
		t.Errorf("the monitor has %+v", config)
	}
}

func TestInitGivesEachChosenRouteAKey(t *testing.T) {
	inANetwork(t)
	for routes, want := range map[string]string{
		"op,cedar,dun-more": "monitor.json monitor-cedar.json monitor-dun-more.json",
		"dun-more, Cedar":   "monitor-cedar.json monitor-dun-more.json",
		"cedar":             "monitor.json",
	} {
		must.NoError(t, runInit("monitor", "--deployment", "network.toml", "--route", routes, "--config", "blank"))
		text := strings.NewReplacer(`"ETHEREUM_`, `"ws://`, `"OP_`, `"ws://`, `"CEDAR_`, `"ws://`, `"DUN_MORE_`, `"ws://`).Replace(string(must.Get(os.ReadFile("blank"))))
		must.NoError(t, os.WriteFile("filled", []byte(text), 0o600))
		must.NoError(t, os.Remove("blank"))
		config := must.Get(monitor.LoadConfig("filled"))
		served := must.Get(config.Routes.Served(must.Get(configfile.LoadNetwork(config.Deployment)), config.Brindle))
		var files []string
		for i, key := range must.Get(daemon.RouteKeys(served, config.Key, monitor.RouteConfig.OwnKey)) {
			if files = append(files, key.Keystore); len(served) > 1 && !served[i].IsFirst && must.Get(loadKeyTable("filled", served[i].Name, false, false)) != key {
				t.Errorf("`keys new --route %s` makes another key", served[i].Name)
			}
		}
		if got := strings.Join(files, " "); got != want {
			t.Errorf("for %s the keys are %s", routes, got)
		}
	}
}

func TestInitNamesAMistakeAboutANetwork(t *testing.T) {
	inANetwork(t)
	for args, want := range map[string]string{
		"signer --deployment network.toml --route elm":             "the routes are op, cedar, dun-more",
		"signer --deployment network.toml --node ws://a?k=SECRET":  "one of the names ethereum, op, cedar, dun-more",
		"signer --deployment network.toml --node cedar=ftp:SECRET": "http or ws URL",
		"signer --deployment network.toml --ashgrove ethereum":     "--node NAME=URL",
		"signer --ashgrove ethereum --brindle op --route op":       "go with --deployment",
		"plan --deployment network.toml":                           "one new route",
	} {
		if err := runInit(strings.Fields(args)...); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s gives %v", args, err)
		}
	}
}
