package network

import (
	"cmp"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/signer"
	"trestle.example/trestle/protocol"
)

// deliveryGas lets a delivery fill a transaction of the largest size, which Prague's rules allow.
const deliveryGas = 160_000_000

func (w *wiring) signerConfig(m Member) any {
	config := signer.DefaultConfig()
	config.Deployment, config.DataDir, config.Key = shared(networkFile), dataDir, w.keyConfig(m.Name)
	config.Listen, config.Ops.Listen = w.listen(m, PublicPort), w.listen(m, ControlPort)
	config.Ashgrove.URLs = w.ownNode(m, protocol.Ashgrove)
	config.Brindle, config.Routes = tables(w, config.Brindle, func(node *signer.NodeConfig) { node.URLs = w.ownNode(m, protocol.Brindle) })
	return &config
}

func (w *wiring) coordinatorConfig(m Member) any {
	config := coordinator.DefaultConfig()
	config.Deployment, config.Key, config.Ops.Listen = shared(networkFile), w.keyConfig(m.Name), w.listen(m, ControlPort)
	config.Standby, config.Onward.Key = m.Name != numbered(Coordinator, 1), w.keyConfig(onwardKey(m.Name))
	config.Signers = w.dialAll(m, w.WithRole(Signer))
	deliverTo := func(chain protocol.Side, ledger *coordinator.LedgerConfig) {
		_, maxTxGas := w.GasLimits(chain)
		if maxTxGas > params.MaxTxGas { // Within Ethereum's limit, the coordinator keeps its default.
			ledger.MaxTxGas = deliveryGas
		}
		ledger.MaxTxBytes = cmp.Or(w.Scenario.Ledger(chain).MaxTxKiB<<10, ledger.MaxTxBytes)
		ledger.URLs, ledger.MaxTxGas = w.dialAll(m, w.Validators(chain)), min(ledger.MaxTxGas, maxTxGas)
	}
	deliverTo(protocol.Ashgrove, &config.Ashgrove)
	config.Brindle, config.Routes = tables(w, config.Brindle, func(route *coordinator.RouteConfig) {
		if deliverTo(protocol.Brindle, &route.LedgerConfig); !w.Route().IsFirst {
			route.Key = w.keyConfig(w.Own(m.Name))
		}
	})
	return &config
}

func (w *wiring) monitorConfig(m Member) any {
	config := monitor.DefaultConfig()
	config.Deployment, config.DataDir, config.Ops.Listen = shared(networkFile), dataDir, w.listen(m, ControlPort)
	fill := func(ledger *monitor.LedgerConfig, chain protocol.Side) {
		ledger.URLs = w.ownNode(m, chain)
		ledger.MaxHeadAge.Duration = max(ledger.MaxHeadAge.Duration, 3*w.Scenario.Ledger(chain).BlockTime.Duration)
	}
	fill(&config.Ashgrove, protocol.Ashgrove)
	config.Brindle, config.Routes = tables(w, config.Brindle, func(route *monitor.RouteConfig) {
		fill(&route.LedgerConfig, protocol.Brindle)
		route.Key = w.keyConfig(w.Own(m.Name))
	})
	config.Key, config.Brindle.Key = config.Brindle.Key, keys.Config{}
	return &config
}

func (w *wiring) apiConfig(m Member) any {
	config := api.DefaultConfig()
	config.Deployment, config.DataDir, config.Retention.Duration = shared(networkFile), dataDir, w.Scenario.API.Retention.Duration
	config.Listen, config.Ops.Listen = w.listen(m, PublicPort), w.listen(m, ControlPort)
	config.Signers = w.dialAll(m, w.WithRole(Signer))
	config.GatewayURLs = URLs(w.WithRole(Gateway))
	read := func(chain protocol.Side, ledger *api.NodeConfig) {
		validators := w.Validators(chain)
		ledger.URLs = declared(w.dialAll(m, validators))
		if !w.Linked {
			ledger.PublicURLs = URLs(validators)
		}
		ledger.MaxHeadAge.Duration = max(w.Shape.APIHeadAge, api.DefaultConfig().Brindle.MaxHeadAge.Duration, 3*w.Scenario.Ledger(chain).BlockTime.Duration)
	}
	read(protocol.Ashgrove, &config.Ashgrove)
	config.Brindle, config.Routes = tables(w, config.Brindle, func(ledger *api.NodeConfig) { read(protocol.Brindle, ledger) })
	return &config
}

// ownNode returns the URL of a service's own node, or of a validator in a shape without those.
func (w *wiring) ownNode(m Member, chain protocol.Side) []string {
	node, found := w.Member(m.Name + "/" + w.Scenario.LedgerName(chain))
	if !found {
		node = w.Validators(chain)[0]
	}
	return w.dialAll(m, []Member{node})
}

func (w *wiring) dialAll(client Member, servers []Member) []string {
	urls := make([]string, len(servers))
	for i, server := range servers {
		if address := w.dial(client, server, PublicPort); server.IsNode() {
			urls[i] = "ws://" + address + w.nodePath()
		} else {
			urls[i] = "http://" + address
		}
	}
	return urls
}

// keyConfig says where a service finds the named key.
func (w *wiring) keyConfig(name string) keys.Config {
	if w.Scenario.HasKMS() {
		return keys.Config{AWSKMS: w.inKMS(name)}
	}
	return keys.Config{Keystore: shared(keysDir, name+".json"), PasswordFile: shared(keysDir, passwordFile)}
}
