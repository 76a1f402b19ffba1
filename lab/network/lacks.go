package network

import (
	"errors"
	"fmt"
	"slices"

	"trestle.example/trestle/lab/scenario"
)

// checkFeatures refuses a scenario that needs what trestle cannot do yet, and names each key that does.
func checkFeatures(s *scenario.Scenario) error {
	var lacks []error
	need := func(isSet bool, key, feature string) {
		if isSet {
			lacks = append(lacks, fmt.Errorf("%s needs %s, which this version of trestle does not have", key, feature))
		}
	}
	need(s.Fillers != scenario.Fillers{}, "[fillers]", "fast fills")
	need(s.Gateway.Accounts > 1, "gateway.accounts", "a gateway with several accounts")
	for i, phase := range s.Traffic {
		need(phase.FastShare > 0, fmt.Sprintf("traffic[%d].fast_share", i), "fast fills")
		need(phase.Onward > 0, fmt.Sprintf("traffic[%d].onward", i), "onward transfers")
	}
	expects := func(isSet func(scenario.Expect) bool) bool {
		return slices.ContainsFunc(s.Routes(), func(route *scenario.Scenario) bool {
			expect, _ := route.Expectations()
			return isSet(expect)
		})
	}
	need(expects(func(e scenario.Expect) bool { return e.FastP99 != nil }), "expect.fast_p99", "fast fills")
	need(expects(func(e scenario.Expect) bool { return e.FillerLoss != nil }), "expect.filler_loss", "fast fills")

	// The lab's own gaps.
	need(s.Gateway.Database == scenario.Patroni, "gateway.database", "Patroni in the lab")
	need(expects(func(e scenario.Expect) bool { return e.WebhookP99 != nil }), "expect.webhook_p99", "a receiver in the lab")
	return errors.Join(lacks...)
}
