package transfer

import (
	"fmt"
	"strings"
	"testing"

	"trestle.example/trestle/protocol"
)

func TestHeightsNameLedgersAsUsersDo(t *testing.T) {
	network := protocol.Network{{Name: "base", Home: "ethereum", IsFirst: true}, {Name: "cedar", Home: "ethereum"}}
	for _, c := range []struct{ text, about, want string }{
		{"ethereum:1, Cedar:2,cedar:3", "", "map[base:ashgrove:1 cedar:ashgrove:1,brindle:3]"},
		{"ashgrove:1,brindle:2", "", "map[base:ashgrove:1,brindle:2 cedar:ashgrove:1]"},
		{"brindle:2,base:5", "cedar", "map[base:brindle:5 cedar:brindle:2]"},
		{MinBlock{0, 7}.Named(network[1]).String(), "", "map[cedar:brindle:7]"},
		{"elm:2", "", "they are ethereum, base, cedar"},
	} {
		var heights Heights
		if err := heights.UnmarshalText([]byte(c.text)); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(heights.ByRoute(network, c.about)); !strings.Contains(got, c.want) {
			t.Errorf("%q about %q gives %s", c.text, c.about, got)
		}
	}
}
