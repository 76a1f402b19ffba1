package e2e

import (
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/network/networktest"
	"trestle.example/trestle/lab/scenario"
)

// BenchmarkIdleRoutes logs what each service uses with one idle route and with nine, whose destinations make a block every second.
func BenchmarkIdleRoutes(b *testing.B) {
	for _, routes := range []int{1, 9} {
		b.Run(fmt.Sprint(routes), func(b *testing.B) {
			s := scenario.Default()
			s.Name, s.Duration.Duration, s.Gateway = "idle", time.Second, scenario.GatewaySettings{Float: 1_000, Database: scenario.SQLite}
			for i := 1; i < routes; i++ {
				s.Destinations = append(s.Destinations, scenario.Destination{Name: fmt.Sprint("idle-", i), ChainSettings: s.Brindle})
			}
			n := networktest.Start(b, network.Options{Scenario: s, Shape: network.Shape{Validators: 1, Signers: 3, Coordinators: 1, Monitor: true, APIs: 1}})
			roles, before := []network.Role{network.Signer, network.Coordinator, network.Monitor, network.API, network.Gateway}, map[network.Role]time.Duration{}
			time.Sleep(12 * time.Second)
			for _, role := range roles {
				before[role] = n.Process(n.WithRole(role)[0].Name).Usage().CPU
			}
			const seconds = 24
			time.Sleep(seconds * time.Second)
			for _, role := range roles {
				used := n.Process(n.WithRole(role)[0].Name).Usage()
				b.Logf("%s: %.4f cores, %d MiB", role, (used.CPU-before[role]).Seconds()/seconds, used.RSSBytes>>20)
			}
		})
	}
}
