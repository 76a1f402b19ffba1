package e2e

import (
	"context"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/tools/doctor"
	"trestle.example/trestle/lab/network"
)

func TestTheDoctorFindsARunningNetworkHealthy(t *testing.T) {
	n := start(t, network.Options{}).net
	for role, examine := range map[network.Role]func(context.Context, string) doctor.Report{
		network.Signer: doctor.Signer, network.Coordinator: doctor.Coordinator, network.Monitor: doctor.Monitor,
	} {
		report := examine(t.Context(), n.ConfigFile(n.WithRole(role)[0]))
		if !report.Healthy() {
			report.Print(t.Output())
			t.Errorf("a working %s has a fault", role)
		}
		for _, text := range []string{"creation cannot be checked", "rehearsal"} {
			if !slices.ContainsFunc(report, func(f doctor.Finding) bool {
				return f.Grade == doctor.Warning && strings.Contains(f.Text, text) && f.Fix != ""
			}) {
				t.Errorf("want a warning with %q and a fix, in %+v", text, report)
			}
		}
	}
}
