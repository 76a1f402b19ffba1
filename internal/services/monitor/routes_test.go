package monitor

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/protocol"
)

// The monitor of 0.3.0 saved the file after a theft.
func TestAFolderFromBeforeRoutesOpensWholeAsTheFirstRoutes(t *testing.T) {
	root := t.TempDir()
	must.NoError(t, os.CopyFS(root, os.DirFS("testdata/47ddc915")))
	content := func() (file struct{ Content any }) {
		text := must.Get(os.ReadFile(filepath.Join(root, memoryFile)))
		text = regexp.MustCompile(`"head": "\w+",`).ReplaceAll(text, nil) // It is the hash of the last head, which a start reads anew.
		must.NoError(t, json.Unmarshal(text, &file))
		return file
	}
	old, deployment := content(), must.Get(configfile.LoadDeployment(filepath.Join(root, "deployment.toml")))
	first := dataDirOf(root, protocol.Route{Name: "base", Home: "ethereum", IsFirst: true, Deployment: deployment})
	second := dataDirOf(root, protocol.Route{Name: "cedar", Home: "ethereum"})

	if memory := must.Get(second.load()); !reflect.DeepEqual(memory, Memory{}) {
		t.Errorf("a new route remembers %+v", memory)
	}
	must.NoError(t, second.save(Memory{}))
	memory := must.Get(first.load())
	must.NoError(t, first.save(memory))
	if saved := content(); len(memory.Incidents.Open) != 3 || !reflect.DeepEqual(saved, old) {
		t.Errorf("the file now has %v", saved)
	}
}

func TestAnAlertNamesItsRoute(t *testing.T) {
	alert := Alert{Name: Blind, Ledger: "brindle", ID: "blind-brindle", Text: "It cannot check brindle."}
	for route, want := range map[*protocol.Route]Alert{
		new(protocol.OnlyRoute(protocol.Deployment{})): {Name: Blind, Route: "brindle", Ledger: "brindle", ID: "blind-brindle", Text: "It cannot check brindle. [route brindle]"},
		{Name: "cedar"}: {Name: Blind, Route: "cedar", Ledger: "cedar", ID: "cedar/blind-brindle", Text: "It cannot check cedar. [route cedar]"},
	} {
		if got := alert.on(*route); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
