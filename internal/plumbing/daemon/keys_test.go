package daemon_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

type keyed struct{ key keys.Config }

func (keyed) IsSet() bool { return true }

func ownKey(table keyed) keys.Config { return table.key }

func serving(name string, key keys.Config) configfile.Served[keyed] {
	return configfile.Served[keyed]{Route: protocol.Route{Name: name, IsFirst: name == "base"}, Table: keyed{key}}
}

func TestEachRouteGetsOneKey(t *testing.T) {
	var none keys.Config
	a, b := keys.Config{Keystore: "a", PasswordFile: "p"}, keys.Config{Keystore: "b", PasswordFile: "p"}
	for _, c := range []struct {
		shared keys.Config
		served []configfile.Served[keyed]
		want   string
	}{
		{a, []configfile.Served[keyed]{serving("base", none), serving("cedar", b)}, "ab<nil>"},
		{none, []configfile.Served[keyed]{serving("base", b), serving("cedar", a)}, "ba<nil>"},
		{a, []configfile.Served[keyed]{serving("cedar", none)}, "a<nil>"},
		{a, []configfile.Served[keyed]{serving("base", none), serving("cedar", none)}, "cedar needs a key of its own, in [route.cedar.key]"},
		{a, []configfile.Served[keyed]{serving("base", b)}, "keep one"},
		{none, []configfile.Served[keyed]{serving("base", none)}, "[key] needs keystore"},
		{none, []configfile.Served[keyed]{serving("cedar", keys.Config{Keystore: "a"})}, "the key of cedar"},
	} {
		configs, err := daemon.RouteKeys(c.served, c.shared, ownKey)
		var got string
		for _, config := range configs {
			got += config.Keystore
		}
		if got += fmt.Sprint(err); !strings.Contains(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestTwoRoutesCannotShareAKey(t *testing.T) {
	dir := t.TempDir()
	key := keys.Config{Keystore: filepath.Join(dir, "key.json"), PasswordFile: filepath.Join(dir, "password")}
	must.Get(keys.Create(key))
	_, err := daemon.OpenKeys([]configfile.Served[keyed]{serving("base", keys.Config{}), serving("cedar", key)}, key, ownKey)
	if err == nil || !strings.Contains(err.Error(), "base and cedar both have the key") {
		t.Errorf("the error is %v", err)
	}
}
