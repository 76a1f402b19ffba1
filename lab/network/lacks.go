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
	for i, phase := range s.Traffic {
		need(phase.Onward > 0 && phase.Via == scenario.ViaGateway, fmt.Sprintf("traffic[%d].onward", i), "a gateway with onward transfers")
	}
	return errors.Join(lacks...)
}
