package serve

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestSeveralRoutesNeedAnOnwardKeyThatIsNoRoutes(t *testing.T) {
	dir := t.TempDir()
	keyFile := keys.Config{Keystore: filepath.Join(dir, "key.json"), PasswordFile: filepath.Join(dir, "password")}
	must.NoError(t, os.WriteFile(keyFile.PasswordFile, []byte("a password that is long enough\n"), 0o600))
	key, other := must.Get(keys.Create(keyFile)), evmtest.Key("other")
	for name, c := range map[string]struct {
		routeKeys []keys.Key
		onward    keys.Config
		want      string
	}{
		"one route":     {[]keys.Key{other}, keys.Config{}, "<nil>"},
		"two routes":    {[]keys.Key{other, key}, keys.Config{}, "add [onward.key]"},
		"a route's key": {[]keys.Key{other, key}, keyFile, "also the key of the route route-1"},
	} {
		config := coordinator.DefaultConfig()
		config.Ashgrove.URLs, config.Onward.Key = []string{"ws://127.0.0.1:1"}, c.onward
		svc := daemon.New("coordinator", config.Ops)
		var routes []Route
		for i, key := range c.routeKeys {
			route := protocol.Route{Name: fmt.Sprint("route-", i), Deployment: evmtest.Deployment(common.Address{byte(i)}, 1, uint64(2+i))}
			svc.Network, routes = append(svc.Network, route), append(routes, Route{Route: svc.Route(route), Key: key})
		}
		if got := fmt.Sprint(carryOnward(svc, routes, config)); !strings.Contains(got, c.want) {
			t.Errorf("%s gives %s, want %s", name, got, c.want)
		}
	}
}
