package network_test

import (
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
)

func TestTheGatewaysAndTheirDatabaseHaveHostsOfTheirOwn(t *testing.T) {
	options := network.Options{Scenario: networktest.Quick(), Shape: network.Full, BasePort: 9000, Hosts: []string{"a", "b", "c", "d", "e"}}
	options.Scenario.Gateway.Float = 1
	plan := must.Get(network.Create(t.TempDir(), options))
	owners := map[string]string{"c": "gateway-1", "d": "gateway-2", "e": "gateway-db"}
	for _, m := range plan.Members() {
		if owner, isOwned := owners[m.Host]; isOwned != strings.HasPrefix(m.Name, "gateway") || (isOwned && owner != m.Name) {
			t.Errorf("%s is on %s", m.Name, m.Host)
		}
	}
	if config := must.Get(gateway.LoadConfig(plan.ConfigFile(plan.WithRole(network.Gateway)[1]))); !strings.Contains(config.Database, "@e:") {
		t.Errorf("gateway-2's database is %s", config.Database)
	}
	options.Hosts = options.Hosts[:3]
	if _, err := network.Create(t.TempDir(), options); err == nil || !strings.Contains(err.Error(), "at least 4 hosts") {
		t.Errorf("three hosts give %v", err)
	}
}
