package network

import (
	"errors"
	"fmt"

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
	need(s.Expects(func(e scenario.Expect) bool { return e.FastP99 != nil }), "expect.fast_p99", "fast fills")
	need(s.Expects(func(e scenario.Expect) bool { return e.FillerLoss != nil }), "expect.filler_loss", "fast fills")
	return errors.Join(lacks...)
}
