package network

import (
	"cmp"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/protocol"
)

// fillerConfig takes any fee at any gas price, from any sender, within the scenario's limit.
func (w *wiring) fillerConfig(m Member) any {
	config, settings := filler.DefaultConfig(), w.Scenario.Fillers
	config.Deployment, config.Key, config.Ops.Listen = shared(networkFile), w.keyConfig(m.Name), w.listen(m, ControlPort)
	nodes := func(chain protocol.Side) (n filler.Nodes) {
		n.URLs, n.MaxHeadAge.Duration = w.dialAll(m, w.Validators(chain)), w.clientHeadAge(chain)
		return n
	}
	limit := protocol.Amount(cmp.Or(settings.MaxAtRisk, settings.Inventory, 1)) * protocol.Unit
	config.Ashgrove = nodes(protocol.Ashgrove)
	config.Brindle, config.Routes = tables(w, config.Brindle, func(route *filler.RouteConfig) {
		_, maxTxGas := w.GasLimits(protocol.Brindle)
		route.Nodes, route.MaxTxGas, route.MaxFeeGwei = nodes(protocol.Brindle), min(maxTxGas, params.MaxTxGas), 10_000
		route.MaxAtRisk, route.MaxPerSender, route.MinFeeBps, route.CoinPrice = limit, limit, 0, 0
		route.Confirmations = []filler.Tier{{UpTo: limit, Blocks: *cmp.Or(settings.Confirmations, new(uint64(1)))}}
	})
	return &config
}
