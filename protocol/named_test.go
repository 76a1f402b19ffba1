package protocol_test

import (
	"testing"

	"trestle.example/trestle/protocol"
)

func TestAMessageGetsItsRoutesNames(t *testing.T) {
	route := protocol.Route{Home: "ethereum", Name: "cedar"}
	const kept = " Set --brindle, [brindle], brindle.urls, ws://brindle:1 or ashgrove:12."
	if got := route.Named("brindle: ashgrove's node (brindle) lags brindle." + kept); got != "cedar: ethereum's node (cedar) lags cedar."+kept {
		t.Error(got)
	}
}
