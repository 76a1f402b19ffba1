package doctor

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/protocol"
)

// outvoting is how many nodes it takes to outvote one that lies.
const outvoting = 3

// Filler examines a filler's configuration file.
func Filler(ctx context.Context, path string) Report {
	config, err := filler.LoadConfig(path)
	reading := func(n filler.Nodes) ledgerSettings {
		return ledgerSettings{urls: n.URLs, maxHeadAge: n.MaxHeadAge.Duration, skew: usualSkew}
	}
	route := func(c filler.RouteConfig) routeSettings {
		settings := reading(c.Nodes)
		settings.spending = inBatches(c.MaxTxGas, c.MaxFeeGwei)
		return routeSettings{ledgerSettings: settings, own: func(r *Report, _ protocol.Route, account common.Address, views []*ledgerView) {
			r.checkFilling(ctx, c.Policy, views)
			r.checkOldLogs(ctx, c.Policy, views[protocol.Brindle])
			r.checkInventory(ctx, c.Policy, views[protocol.Brindle], account)
		}}
	}
	return target{
		deployment: config.Deployment, key: &config.Key, ops: config.Ops,
		home: reading(config.Ashgrove), brindle: route(config.Brindle), routes: settingsOf(config.Routes, route),
	}.check(ctx, err)
}

func (r *Report) checkFilling(ctx context.Context, policy filler.Policy, views []*ledgerView) {
	for _, e := range views {
		subject := e.side.String() + " fills"
		features, err := e.Features(ctx, e.status, e.head.Hash)
		if !r.fault(subject, err, "run this again") && !r.fault(subject, features.Need(bridge.FastDeposits), "take this route's table out of the file until then") {
			r.fine(subject, "the %s has fast deposits", e.side.Contract())
		}
		if len(e.urls) < outvoting {
			r.add(Warning, subject, "list three nodes of different operators in "+e.table+".urls", "with fewer than three nodes, one that lies can stop the filler or cost it max_at_risk")
		}
	}
	home := views[protocol.Ashgrove].status
	if first := policy.Tiers()[0]; home.Tag() == protocol.NoTag && first.Blocks >= uint64(home.Confirmations.Current[0]) {
		r.add(Warning, "confirmations", "lower them", "the smallest deposits are final after %d confirmations, and it waits for %d, so it will not fill them", home.Confirmations.Current[0], first.Blocks)
	}
}

func (r *Report) checkOldLogs(ctx context.Context, policy filler.Policy, e *ledgerView) {
	subject := e.side.String() + " old logs"
	from, err := filler.WindowStart(ctx, e.nodes, e.End, e.head, policy.LossWindow.Duration)
	if oldest := new(big.Int).SetUint64(min(from, e.head.Number)); err == nil { // A node may refuse it even if it has no logs.
		_, err = e.nodes.Logs(ctx, ethereum.FilterQuery{FromBlock: oldest, ToBlock: oldest, Addresses: e.Sources()})
	}
	for err == nil && from <= e.head.Number {
		from, err = filler.CheckLogs(ctx, e.nodes, from, e.head.Number)
	}
	if !r.fault(subject, err, "use nodes that keep the logs of a whole loss_window") {
		r.fine(subject, "its first node has those of the last %s", policy.LossWindow)
	}
}

func (r *Report) checkInventory(ctx context.Context, policy filler.Policy, e *ledgerView, account common.Address) {
	subject := e.side.String() + " tokens"
	tokens, err := bridge.View(ctx, e.nodes, e.Token, e.head.Hash, bridge.Mint.PackBalanceOf(account), bridge.Mint.UnpackBalanceOf)
	if r.fault(subject, err, "run this again") {
		return
	}
	isRefused, err := bridge.View(ctx, e.nodes, e.Custodian, e.head.Hash, bridge.Mint.PackRefused(account), bridge.Mint.UnpackRefused)
	switch send := "send backed tokens to " + account.Hex(); {
	case r.fault(subject, err, "run this again"):
	case isRefused:
		r.add(Fault, subject, "ask the bridge's admin or the token's issuer why", "the token refuses %s, so it would not be repaid", account)
	case tokens.Sign() == 0:
		r.add(Fault, subject, send, "it has no tokens to fill with")
	case tokens.Cmp(new(big.Int).SetUint64(uint64(policy.MaxAtRisk))) < 0:
		r.add(Warning, subject, send+", unless the rest is in fills that are not repaid yet", "it has %s, and max_at_risk is %s", protocol.Amount(tokens.Uint64()), policy.MaxAtRisk)
	default:
		r.fine(subject, "it has enough for a max_at_risk of %s", policy.MaxAtRisk)
	}
}
