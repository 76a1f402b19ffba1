package main

import (
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/internal/testrig/reference"
	"trestle.example/trestle/internal/tools/deploy"
	"trestle.example/trestle/protocol"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	for page, data := range map[string]any{
		"commands.md": rootCommand(), "settings.md": defaultFiles(), "http.md": nil, "errors.md": nil, "stages.md": nil,
	} {
		reference.Check(t, "../..", page, data)
	}
}

// defaultFiles are the files with their defaults, including those that a zero stands for.
func defaultFiles() map[string]any {
	nodes := client.NodeConfig{MaxFeeGwei: client.DefaultMaxFeeGwei}
	nodes.MaxHeadAge.Duration = client.DefaultMaxHeadAge
	forCoordinator, forGateway, forFiller := coordinator.DefaultConfig(), gateway.DefaultConfig(), filler.DefaultConfig()
	forCoordinator.Ashgrove.MaxEntriesInFlight, forCoordinator.Brindle.MaxEntriesInFlight = coordinator.DefaultInFlight, coordinator.DefaultInFlight
	forGateway.Ashgrove, forGateway.Brindle.NodeConfig = nodes, nodes
	forFiller.Brindle.Confirmations = filler.DefaultTiers
	return map[string]any{
		"signer": signer.DefaultConfig(), "coordinator": forCoordinator, "monitor": monitor.DefaultConfig(), "api": api.DefaultConfig(),
		"gateway": forGateway, "filler": forFiller, "client": client.File{Config: client.Config{Ashgrove: nodes, Brindle: nodes}},
		"plan": deploy.DefaultPlan(), "network": configfile.NetworkFile{}, "labels": protocol.Labels{},
		"keys": keys.Config{}, "ops": service.Ops{}, "tls": service.TLS{}, "fees": payments.FeeSchedule{},
	}
}
