package transfer_test

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The SDK's tests read the same file. A reference without a route there pays on any that is named.
func TestRoutesOfReferencesFollowTheSharedVectors(t *testing.T) {
	var vectors struct {
		Routes     []string
		References []struct{ Text, Series, Route string }
	}
	must.NoError(t, json.Unmarshal(must.Get(os.ReadFile("testdata/routes.json")), &vectors))
	var network protocol.Network
	for i, name := range vectors.Routes {
		network = append(network, protocol.Route{Name: name, IsFirst: i == 0})
	}
	for _, v := range vectors.References {
		numbered := transfer.Numbered{Series: v.Series}
		for _, route := range append(vectors.Routes, "") {
			want := route == v.Route && route != "" || route == "" && v.Route == vectors.Routes[0] || route != "" && v.Route == ""
			if err := transfer.CheckRoute(network, route, v.Text, numbered); (err == nil) != want || err != nil && !errors.Is(err, transfer.ErrOtherRoute) {
				t.Errorf("%+v on %q gives %v", v, route, err)
			}
		}
		must.NoError(t, transfer.CheckRoute(network[:1], "", v.Text, numbered))
	}
}
