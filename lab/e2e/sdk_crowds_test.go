package e2e

import (
	"testing"

	"trestle.example/trestle/lab/network"
)

func TestEveryCallOfTheSDKGetsItsTurnAndEnds(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes("sdk/test/crowds.ts", []string{
		"unanswered prompt", "many open prompts", "many texts for the API", "many senders for a busy API", "API that stays busy",
		"cancellation with one transport alone",
	})
}
