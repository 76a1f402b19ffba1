package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

const throughGateway = `duration = "2m"
users.count = 30
gateway.float = 5_000

[[traffic]]
deposits = 50
burns = 50
`

func TestRequestsComeFromTheTreasuryAndFromCustomersWithoutGas(t *testing.T) {
	schedule := must.Get(Parse("a.toml", []byte(throughGateway+"via = 'gateway'\ninstant_share = 0.5\nretry_share = 0.2"))).Schedule()
	direct := must.Get(Parse("b.toml", []byte(throughGateway))).Schedule()
	var instant, atOnce, later int
	var total uint64
	deposits := schedule.Transfers[protocol.Ashgrove]
	for i, d := range deposits {
		same := direct.Transfers[protocol.Ashgrove][i]
		if d.From != Treasury || (d.Instant && d.Amount > 1_000*Unit) || d.RepeatAfter > time.Minute || d.At != same.At || d.Amount != same.Amount {
			t.Fatalf("deposit %d is %+v, and without the gateway %+v", i, d, same)
		}
		if total += d.Amount; d.Instant {
			instant++
		}
		if d.RepeatAfter > 0 {
			later++
		} else if d.Repeated {
			atOnce++
		}
	}
	if n := len(deposits); instant < n*4/10 || instant > n*6/10 || min(atOnce, later) < n/15 || max(atOnce, later) > n/7 {
		t.Errorf("of %d deposits, %d are instant, %d are repeated at once and %d later", n, instant, atOnce, later)
	}
	numbers := map[User]uint64{}
	for _, b := range schedule.Transfers[protocol.Brindle] {
		if numbers[b.Sender]++; b.Number != numbers[b.Sender] || b.Instant {
			t.Fatalf("burn number %d of its sender is %+v", numbers[b.Sender], b)
		}
	}
	for chain, want := range []uint64{total + 5_000*Unit, 5_000 * Unit} {
		opening := schedule.Opening(protocol.Side(chain))
		if opening.Balances[Treasury] != want || !slices.Equal(opening.Senders, []common.Address{Treasury}) {
			t.Errorf("on %s the treasury has %d, want %d, and %d accounts need gas", protocol.Side(chain), opening.Balances[Treasury], want, len(opening.Senders))
		}
	}
}

func TestGatewayKeysThatMakeNoSenseAreNamed(t *testing.T) {
	for added, want := range map[string]string{
		"via = 'bank'":                        "a.toml:8: traffic[0].via",
		"via = 'gateway'\nbatch_burns = true": "a.toml:8: traffic[0].via: excludes",
		"retry_share = 0.1":                   "a.toml:8: traffic[0].retry_share: needs via",
		"instant_share = 0.1":                 "a.toml:8: traffic[0].instant_share: needs via",
		"via = 'gateway'\nretry_share = 2":    "a.toml:9: traffic[0].retry_share",
	} {
		if _, err := Parse("a.toml", []byte(throughGateway+added)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", added, err, want)
		}
	}
}
