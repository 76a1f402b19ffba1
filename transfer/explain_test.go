package transfer

import (
	"strings"
	"testing"

	"trestle.example/trestle/protocol"
)

// A transfer does not know the state of its second route, so the sentence has to hold while that is closed.
func TestAnOnwardTransferSaysWhenItCanBeSentOn(t *testing.T) {
	waiting := Transfer{Stage: Forwarding, Reason: ForForward, To: "Cedar", Destination: &Tx{}, Onward: &Onward{}}
	const want = "anyone can send it on to Cedar if that route is connected and takes the deposit, which a paused or retired route does not."
	if got := waiting.Explain(protocol.Deployment{}); !strings.Contains(got, want) {
		t.Errorf("it says %q", got)
	}
}
