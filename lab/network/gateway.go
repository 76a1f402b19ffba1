package network

import (
	"cmp"
	"fmt"
	"slices"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/notify"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// customers is the client's end of the links through which the load reaches the gateways.
var customers = Member{Name: "customers"}

// companyMembers lists the gateway's processes. The scenario decides those, and not the shape.
func companyMembers(s *scenario.Scenario) []Member {
	if !s.HasGateway() {
		return nil
	}
	var members []Member
	for n := 1; n <= s.Gateway.ReplicaCount(); n++ {
		members = append(members, Member{Name: numbered(Gateway, n), Role: Gateway, site: numbered(Gateway, n)})
	}
	if s.Gateway.Database != scenario.SQLite {
		for _, name := range s.Processes("gateway-db") {
			members = append(members, Member{Name: string(name), Role: Database, site: string(name)})
		}
	}
	return members
}

// GatewayURLs are where clients reach the replicas. A cut silences those connections too.
func (p *Plan) GatewayURLs() []string { return p.wire().gatewayURLs }

// APIKeys has the secret of each of the scenario's accounts. The first account is the company's own.
func (p *Plan) APIKeys() []string {
	secrets := []string{p.APIKey}
	for n := 1; n < p.Scenario.Gateway.Accounts; n++ {
		secrets = append(secrets, fmt.Sprint(p.APIKey, "_", n))
	}
	return secrets
}

// OwnerKey is the secret of the API key that manages the accounts. A gateway has it if the scenario names a number of those.
func (p *Plan) OwnerKey() string { return p.APIKey + "_owner" }

// WebhookAddress is where the gateways post their events for the route's load, or empty if they do not.
func (p *Plan) WebhookAddress() string {
	if !p.Scenario.HasWebhook() {
		return ""
	}
	return p.wire().receivers[p.Scenario.Route()].Address(PublicPort)
}

// isSparedLinks tells whether a server is reached directly even in a linked network. The gateways and their database
// answer thousands of round trips a second, so they get links only if the scenario will use them.
func (w *wiring) isSparedLinks(server Member) bool {
	return (server.Role == Gateway || server.Role == Database) && !slices.ContainsFunc(w.Scenario.Faults, func(f scenario.Fault) bool {
		return (f.Do == scenario.Cut || f.Do == scenario.Slow) && f.HitsCompany()
	})
}

func (w *wiring) gatewayConfig(m Member) any {
	config := gateway.DefaultConfig()
	config.Deployment, config.DataDir, config.Key = shared(networkFile), dataDir, w.keyConfig(TreasuryKey)
	config.Listen, config.Ops.Listen = w.listen(m, PublicPort), w.listen(m, ControlPort)
	if w.Scenario.Gateway.Database != scenario.SQLite {
		config.DataDir, config.Database, config.OneDisk = "", w.databaseURL(m), w.Scenario.Gateway.Database != scenario.Patroni
	}
	for n, secret := range w.APIKeys() {
		key := intake.APIKey{Name: "lab", SHA256: intake.HashSecret(secret), Scopes: intake.Scopes}
		if n > 0 {
			key.Account = fmt.Sprint("account-", n)
			key.Name, key.Scopes = key.Account, []intake.Scope{intake.Pay, intake.Sponsor, intake.Read, intake.Cancel}
		}
		config.APIKeys = append(config.APIKeys, key)
		for route, receiver := range w.receivers { // Each route's load has its own, which passes over the others' events.
			url := fmt.Sprintf("http://%s/%d", w.dial(m, receiver, PublicPort), n)
			hook := webhook.Config{Name: w.On(route).Own(key.Name), URL: url, SecretFile: shared(keysDir, webhookSecretFile)}
			config.Webhooks = append(config.Webhooks, notify.Config{Config: hook, Account: key.Account})
		}
	}
	if w.Scenario.Gateway.Accounts > 0 { // With an owner, a recovery ends only once that has confirmed the keys.
		config.APIKeys = append(config.APIKeys, intake.APIKey{Name: "owner", SHA256: intake.HashSecret(w.OwnerKey()), Scopes: append([]intake.Scope{intake.Owner}, intake.Scopes...)})
	}
	config.Signers = w.dialAll(m, w.WithRole(Signer))
	config.Retention.Duration = cmp.Or(w.Scenario.Gateway.Retention.Duration, config.Retention.Duration)
	config.MaxQueue.Duration, config.SendRate = cmp.Or(w.Scenario.Gateway.MaxQueue.Duration, config.MaxQueue.Duration), cmp.Or(w.Scenario.Gateway.SendRate, config.SendRate)
	config.PublicOrders = &intake.PublicOrders{
		Origins:    []string{"http://127.0.0.1:*", "http://localhost:*"},
		Directions: []protocol.Direction{protocol.Deposits, protocol.Payouts}, DailyOrders: 10_000,
	}
	nodes := func(chain protocol.Side) client.NodeConfig {
		return client.NodeConfig{URLs: declared(w.dialAll(m, w.Validators(chain))), MaxHeadAge: client.Duration{Duration: w.clientHeadAge(chain)}}
	}
	config.Ashgrove = nodes(protocol.Ashgrove)
	config.Brindle, config.Routes = tables(w, config.Brindle, func(route *gateway.RouteConfig) {
		route.NodeConfig, route.Float = nodes(protocol.Brindle), protocol.Amount(w.Scenario.Gateway.Float)*protocol.Unit
		if !w.Route().IsFirst {
			route.Key = w.keyConfig(w.Own(TreasuryKey))
		}
	})
	config.Float, config.Brindle.Float = config.Brindle.Float, 0
	return &config
}

// CurlExample is a shell command that pays the first wallet from the float.
func (p *Plan) CurlExample() string {
	return fmt.Sprintf(`curl %s/v1/payments -H 'Authorization: Bearer %s' -H 'Idempotency-Key: invoice-1' -H 'Content-Type: application/json' `+
		`-d '{"recipient": "%s", "amount": "12.50", "speed": "instant"}'`,
		p.WithRole(Gateway)[0].URL(), p.APIKey, cmp.Or(p.Accounts[WalletKey(1)], p.Accounts[AdminKey]))
}
