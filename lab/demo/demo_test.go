package demo

import (
	"slices"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
)

func TestTheWebAppKeepsToAGivenRangeOfPorts(t *testing.T) {
	const base = 24000
	plan := must.Get(network.Create(t.TempDir(), network.Options{Scenario: networktest.Quick(), Shape: network.Full, BasePort: base}))
	ports := appPorts(plan)
	if len(ports) == 0 || slices.ContainsFunc(ports, func(port int) bool { return port < base || port >= base+network.PortsPerNetwork }) {
		t.Errorf("it may be served on %v", ports)
	}
}
