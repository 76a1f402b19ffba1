package e2e

import (
	"testing"

	"trestle.example/trestle/lab/network"
)

const (
	referenceScenes = "sdk/test/references.ts"
	sponsorScenes   = "sdk/test/sponsor.ts"
)

func TestTheSDKPaysOnceByAnyPairOfWays(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(referenceScenes, []string{"every pair of ways", "cancellation", "window", "instant payment", "instant payment that only the API shows"})
}

func TestTheSDKHasManyBatchesInFlight(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(referenceScenes, []string{"batches in flight", "mixed batch"})
}

func TestTheSDKsRequestsDoNotGrowWithASendersHistory(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScene(t, referenceScenes, "few requests")
}

func TestTheSDKWaitsUntilACancellationIsFinal(t *testing.T) {
	w := start(t, network.Options{Scenario: withConfirmations(15, 2), Shape: withPatientAPI()})
	w.playScene(t, referenceScenes, "dropped cancellation")
}

func TestOneBadOrderHoldsUpNoOtherOfTheSDKsSponsor(t *testing.T) {
	w := start(t, network.Options{Shape: withPatientAPI()})
	w.playScenes(sponsorScenes, []string{"signed burns", "both directions", "order that goes bad", "failing node", "forgery in the sponsor's name"})
}
