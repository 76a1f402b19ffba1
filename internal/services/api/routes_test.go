package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// serveRoutes starts one replica of the routes base and cedar. Its network also has dunlin.
func serveRoutes(t *testing.T, worlds [2]*audittest.World, adjust ...func(*Config)) (base, cedar *replica) {
	network := protocol.Network{
		{Name: "base", Home: "ethereum", IsFirst: true, Deployment: worlds[0].Deployment},
		{Name: "cedar", Home: "ethereum", Deployment: worlds[1].Deployment},
		{Name: "dunlin", Home: "ethereum"},
	}
	routes, config := newRouteSet(network), testConfig(t, adjust...)
	base, cedar = newRouteReplica(t, worlds[0], config, network[0], routes), newRouteReplica(t, worlds[1], config, network[1], routes)
	base.serve()
	cedar.serve()
	return base, cedar
}

func TestEveryAnswerNamesTheBridgeOfItsBaseURL(t *testing.T) {
	base, cedar := serveRoutes(t, [2]*audittest.World{newWorld(t), newWorld(t)})
	base.routes.network[1].Brindle.ChainID++ // The two worlds are alike.
	base.index()
	cedar.index()
	for path, i := range map[string]int{
		"/v1/status": 0, "/routes/base/v1/status": 0, "/v1/transfers/cedar/deposits/0/1": 0,
		"/routes/cedar/v1/status": 1, "/routes/cedar/v1/transfers/deposits/0/1": 1, "/routes/cedar/v1/transfers/base/deposits/0/1": 1,
	} {
		route, header := base.routes.network[i], base.request(path).Header()
		want := strings.ToLower(fmt.Sprintf("%d/%d/%s", route.Ashgrove.ChainID, route.Brindle.ChainID, route.Ashgrove.Custodian))
		if header.Get("Trestle-Bridge") != want || !strings.Contains(header.Get("Access-Control-Expose-Headers"), "Trestle-Bridge") {
			t.Errorf("%s has the headers %v, and its bridge is %s", path, header, want)
		}
	}
}

func TestOneReplicaServesEachRouteFromItsOwnIndex(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		base, cedar := serveRoutes(t, [2]*audittest.World{newWorld(t), newWorld(t)}, func(config *Config) {
			if location := fresh(); strings.HasPrefix(location, "postgres") {
				config.Database = location
			}
		})
		cedar.Ashgrove.Pass(1) // A transaction has the hash of its block.
		first, second := base.deposit(alice, bob, 1), cedar.deposit(alice, bob, 2)
		base.index()
		// One route's ledgers have never answered.
		if got := fetch[TransferPage](base, "/v1/transactions/"+first).Transfers[0]; got.Route != "base" || got.ID != "deposits/0/1" {
			t.Errorf("the first route has %+v", got)
		}
		base.refuses("/routes/cedar/v1/transfers", http.StatusServiceUnavailable, "catching up")
		var unknown NotFound
		base.Must(json.Unmarshal(base.request("/v1/transactions/"+second).Body.Bytes(), &unknown))
		if unknown.Route != "base" || !slices.Equal(unknown.Unchecked, []string{"cedar", "dunlin"}) {
			t.Errorf("a hash that it could not look for gives %+v", unknown)
		}
		list := fetch[Routes](base, "/v1/routes")
		if r := list.Routes; list.Home != "ethereum" || r[0].Behind || !r[1].Behind || !r[1].Served || r[2].Served || r[1].Brindle.Inbox != cedar.contracts.Brindle.Inbox {
			t.Errorf("the routes are %+v", list)
		}

		cedar.index()
		for path, want := range map[string]string{
			"/v1/transfers/deposits/0/1": "base deposits/0/1 1", "/v1/transfers/base/deposits/0/1": "base deposits/0/1 1",
			"/routes/base/v1/transfers/deposits/0/1": "base deposits/0/1 1", "/routes/cedar/v1/transfers/deposits/0/1": "cedar cedar/deposits/0/1 2",
			"/v1/transfers/cedar/deposits/0/1": "cedar cedar/deposits/0/1 2", "/routes/base/v1/transfers/cedar/deposits/0/1": "cedar cedar/deposits/0/1 2",
		} {
			if got := fetch[OneTransfer](base, path).Transfer; got.Route+" "+got.ID+" "+got.Amount.String() != want || got.Source.LedgerName != "ethereum" {
				t.Errorf("%s gives %+v", path, got)
			}
		}
		if got := fetch[TransferPage](base, "/v1/transactions/"+second).Transfers[0]; got.ID != "cedar/deposits/0/1" {
			t.Errorf("a hash finds %+v", got)
		}
		if rows := base.request("/v1/transactions/" + second + "/transfers.csv").Body.String(); !strings.Contains(rows, ",cedar/deposits/0/1,") {
			t.Errorf("its export is %s", rows)
		}
		base.refuses("/routes/base/v1/transactions/"+second, http.StatusNotFound, "said of the route base")
		base.refuses("/routes/elm/v1/status", http.StatusUnprocessableEntity, "the routes are base, cedar, dunlin")
		base.refuses("/v1/transfers/dunlin/deposits/0/1", http.StatusServiceUnavailable, "does not serve the route dunlin")

		events := listen(t, base.url+"/routes/cedar/v1/events", "")
		cedar.deposit(alice, bob, 3)
		cedar.index()
		if event := next[Event](events); event.Route != "cedar" || event.LedgerName != "ethereum" || !strings.HasPrefix(event.ID, "cedar-") {
			t.Errorf("the stream has %+v", event)
		}
	})
}

func TestAWebhookGetsOnlyTheRoutesThatItAsksFor(t *testing.T) {
	network, node := protocol.Network{{Name: "base", IsFirst: true}, {Name: "cedar"}, {Name: "dunlin"}}, NodeConfig{URLs: []string{"ws://node"}}
	hook := func(name string, routes ...string) Webhook {
		return Webhook{Config: webhook.Config{Name: name}, Routes: routes}
	}
	config := Config{Brindle: node, Routes: configfile.Routes[NodeConfig]{"cedar": node}, Webhooks: []Webhook{hook("old"), hook("both", "base", "Cedar")}}
	served, err := config.Served(network)
	if err != nil || len(config.of(served[0], served).Webhooks) != 2 || len(config.of(served[1], served).Webhooks) != 1 {
		t.Errorf("it serves %v: %v", served, err)
	}
	for name, want := range map[string]string{"dunlin": "needs a table [route.dunlin]", "elm": "the routes are base, cedar, dunlin"} {
		config.Webhooks = []Webhook{hook("wrong", name)}
		if _, err := config.Served(network); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a webhook of %s gives %v", name, err)
		}
	}
}
