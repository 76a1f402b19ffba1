package lab

import (
	"path/filepath"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/checker"
	"trestle.example/trestle/lab/run"
)

func TestFillersPayTwoRoutesFastDepositsAndBearAReorgAlone(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	playIn(t, out, "testdata/fills.toml", "--light")
	var report struct {
		OK      bool
		Routes  map[string]checker.RouteReport
		Fillers map[string]map[string]checker.Filler
	}
	must.NoError(t, readJSON(filepath.Join(out, run.ReportFile), &report))
	for _, name := range []string{"brindle", "cedar"} {
		fast, first, second := report.Routes[name].Fast, report.Fillers["filler-1"][name], report.Fillers["filler-2"][name]
		if !report.OK || fast.Filled <= fast.Count/2 || first.Repaid+second.Repaid == 0 {
			t.Errorf("on %s, the fast deposits are %+v, and the fillers %+v and %+v", name, fast, first, second)
		}
	}
}
