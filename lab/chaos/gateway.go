package chaos

import (
	"slices"
	"time"

	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

const (
	gatewayDB = scenario.Target("gateway-db")
	// leastFloat is several of the largest instant payments, in whole units.
	leastFloat = 5_000
)

var gateways = numbered("gateway-%d", 2)

// Gateway is Any with traffic through two replicas of a gateway, which fail too, as does their PostgreSQL.
// A replica stores nothing, and one may be lost for good. The database always comes back with its data.
func Gateway(seed int64) *scenario.Scenario {
	d := throughGateway("chaos-gateway", seed, scenario.PostgreSQL)
	d.troubleCompany(slices.Concat(gateways, []scenario.Target{gatewayDB}))
	if d.chance(0.5) {
		d.Faults = append(d.Faults, scenario.Fault{
			At: d.span(d.lasts/4, d.lasts), Do: pick(d, scenario.Kill, scenario.Freeze, scenario.Cut), Target: []scenario.Target{pick(d, gateways...)},
		})
	}
	return d.inOrder()
}

// GatewaySQLite is Gateway with one replica on SQLite, which always comes back with its data.
func GatewaySQLite(seed int64) *scenario.Scenario {
	d := throughGateway("chaos-gateway-sqlite", seed, scenario.SQLite)
	d.troubleCompany(gateways[:1])
	return d.inOrder()
}

// throughGateway sends the first phase through the gateway, and most of the others.
func throughGateway(kind string, seed int64, database string) *drawing {
	d := mustDrain(kind, seed)
	d.withFaults()
	for i := range d.Traffic {
		if phase := &d.Traffic[i]; i == 0 || d.chance(0.8) {
			phase.Via, phase.InstantShare, phase.RetryShare = scenario.ViaGateway, pick(d, 0, 0.5, 0.5, 1), pick(d, 0, 0.1, 1)
			// A blocked burn leaves its number unused, and the load never reuses one. After 64 in a row, the ledger takes none of the later ones.
			phase.BlockedShare = min(phase.BlockedShare, 0.5)
		}
	}
	var instant uint64
	for _, transfer := range d.Schedule().Transfers[protocol.Ashgrove] {
		if transfer.Instant {
			instant += transfer.Amount / scenario.Unit
		}
	}
	// The smaller float runs out, and takes so few refills that they fit the drain.
	d.Gateway = scenario.GatewaySettings{Database: database, FollowEvents: true, Float: max(leastFloat, pick(d, instant/2, 2*instant))}
	return d
}

// troubleCompany adds passing faults of the gateway's processes, spread over the whole of the traffic.
func (d *drawing) troubleCompany(targets []scenario.Target) {
	for range 2 + d.IntN(2*len(targets)+2) {
		f := scenario.Fault{
			At:     scenario.Duration{Duration: time.Duration(d.Int64N(d.lasts.Milliseconds())) * time.Millisecond},
			For:    d.span(200*time.Millisecond, d.lasts*3/4),
			Do:     pick(d, scenario.Kill, scenario.Kill, scenario.Freeze, scenario.Cut, scenario.Slow),
			Target: []scenario.Target{pick(d, targets...)},
		}
		d.arm(&f)
		d.Faults = append(d.Faults, f)
	}
}
