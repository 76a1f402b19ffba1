package network

import (
	"fmt"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/scenario"
)

func routed(destinations int) *scenario.Scenario {
	s := scenario.Default()
	s.Duration.Duration = time.Second
	s.Gateway = scenario.GatewaySettings{Replicas: 3, Accounts: 1, Database: scenario.Patroni}
	s.Faults = []scenario.Fault{{Do: scenario.Cut, Target: []scenario.Target{scenario.Primary}}}
	for n := range destinations {
		s.Destinations = append(s.Destinations, scenario.Destination{Name: fmt.Sprint("ledger", n), ChainSettings: s.Brindle})
	}
	return s
}

func TestTheLargestNetworksListenersHavePortsOfTheirOwnWithinItsRanges(t *testing.T) {
	plan := &Plan{Options: Options{Scenario: routed(scenario.MaxDestinations), Shape: Full, Linked: true}, FirstPort: lowestPickedPort}
	w, end := plan.wire(), plan.FirstPort+plan.portRanges()*PortsPerNetwork
	isTaken := map[int]bool{}
	take := func(address string) {
		_, text, _ := net.SplitHostPort(address)
		port := must.Get(strconv.Atoi(text))
		if isTaken[port] || port%PortsPerNetwork == 0 || port < plan.FirstPort || port >= end {
			t.Errorf("port %d is taken, is a guard's, or is not from %d to %d", port, plan.FirstPort, end)
		}
		isTaken[port] = true
	}
	for _, m := range append(plan.Members(), w.receivers...) {
		for port := range m.portCount() {
			if port == PublicPort || m.Name != customers.Name {
				take(m.Address(port))
			}
		}
	}
	for _, e := range w.edges {
		take(e.listen)
	}
	for _, listen := range w.exchanges {
		take(listen)
	}
}

func TestEveryConfigOfSeveralRoutesLoadsAndNoTwoShareASendingKey(t *testing.T) {
	plan := must.Get(Create(t.TempDir(), Options{Scenario: routed(2), Shape: Full, BasePort: 9000, Linked: true}))
	w := plan.wire()
	for _, m := range plan.Members() {
		if config, isChecked := w.configs[m.Name].(configfile.Validator); isChecked {
			must.NoError(t, configfile.Load(plan.ConfigFile(m), config))
		}
	}
	owners := map[common.Address]string{}
	for _, route := range plan.Routes() {
		for _, name := range []string{"coordinator-1", "coordinator-2", monitorKey, TreasuryKey} {
			if owner := owners[plan.Accounts[route.Own(name)]]; owner != "" {
				t.Errorf("%s has the key of %s", route.Own(name), owner)
			}
			owners[plan.Accounts[route.Own(name)]] = route.Own(name)
		}
	}
}
