package gateway

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

func TestEachRouteGetsItsOwnKeysAndFloat(t *testing.T) {
	network := protocol.Network{{Name: "base", IsFirst: true}, {Name: "cedar"}, {Name: "dune"}}
	const (
		top     = "float = '5'\nkey = {keystore = 'top', password_file = 'p'}\n"
		sponsor = "sponsor_key = {keystore = 'gas', password_file = 'p'}\n"
		brindle = "[brindle]\nurls = ['ws://b']\n"
		cedar   = "[route.cedar]\nurls = ['ws://c']\n"
		dune    = "[route.dune]\nurls = ['ws://d']\n"
		own     = "float = '7'\nkey = {keystore = 'own', password_file = 'p'}\n"
	)
	for file, want := range map[string]string{
		top + brindle:                          "base top  5;",
		top + sponsor + brindle + cedar + own:  "base top gas 5;cedar own  7;",
		top + sponsor + cedar:                  "cedar top gas 5;",
		top + brindle + cedar:                  "cedar needs a key of its own",
		top + brindle + "float = '1'":          "keep one",
		top + cedar + own + dune + own:         "are those of base, which has no table",
		top + "[route.elm]\nurls = ['ws://e']": "the routes are base, cedar, dune",
	} {
		var config Config
		must.NoError(t, toml.Unmarshal([]byte(file), &config))
		routes, err := config.Served(network)
		var got string
		for _, r := range routes {
			got += strings.Join([]string{r.Name, r.Key.Keystore, r.SponsorKey.Keystore, r.Float.String()}, " ") + ";"
		}
		if err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngives %q and %v, and not %q", file, got, err, want)
		}
	}
}
