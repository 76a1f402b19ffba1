package lab

import (
	"database/sql"
	"flag"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/run"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

var promotionScenario = flag.String("promotion", "testdata/promotion.toml", "the load under which the standby is promoted")

func TestEachPaymentIsPaidOnceWhenThePrimaryIsDestroyed(t *testing.T) {
	t.Parallel()
	primary, standby, location := databasetest.NewPair(t, databasetest.GatewaySettings...)
	load := must.Get(scenario.Load(*promotionScenario))
	net := networktest.Start(t, network.Options{Scenario: load})
	for _, replica := range net.WithRole(network.Gateway) {
		config := must.Get(gateway.LoadConfig(net.ConfigFile(replica)))
		config.Database = location
		must.NoError(t, os.WriteFile(net.ConfigFile(replica), must.Get(toml.Marshal(config)), 0o600))
		must.NoError(t, net.Process(replica.Name).Restart())
	}
	transfers := load.Schedule().Transfers
	scheduled := len(transfers[protocol.Ashgrove]) + len(transfers[protocol.Brindle])

	var report *run.Report
	var runErr error
	var playing sync.WaitGroup
	options := run.Options{Scenario: load, Attach: net.Dir, Out: t.TempDir(), Progress: func(line string) { t.Log(line) }}
	playing.Go(func() { report, runErr = run.Run(t.Context(), options) })
	t.Cleanup(playing.Wait)

	stored := awaitStored(t, primary, scheduled/3)
	primary.Crash()
	must.NoError(t, os.RemoveAll(primary.Folder))
	must.NoError(t, standby.Promote())

	playing.Wait()
	must.NoError(t, runErr)
	p := report.Payments
	t.Logf("the primary was destroyed with %d payments: %+v", stored, p)
	if !report.OK || p.Acknowledged != scheduled || p.Ended != scheduled || p.Settled != scheduled {
		t.Errorf("not every payment ended once: %+v", report.Violations)
	}
}

func awaitStored(t *testing.T, server *databasetest.Server, least int) (stored int) {
	db := must.Get(sql.Open("pgx", server.URL("postgres")))
	defer db.Close()
	networktest.Eventually(t, func() error {
		err := db.QueryRowContext(t.Context(), "SELECT MAX(seq) FROM gateway_payments").Scan(&stored)
		if err == nil && stored < least {
			err = fmt.Errorf("the primary has only %d payments", stored)
		}
		return err
	})
	return stored
}
