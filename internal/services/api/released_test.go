package api

import (
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The API of that release wrote the index, and gave the export and the statement.
func TestAnIndexOf47ddc915GivesTheSameAnswers(t *testing.T) {
	t.Parallel()
	const folder = "testdata/47ddc915/"
	unzip := func(name string) []byte {
		file := must.Get(os.Open(folder + name + ".gz"))
		defer file.Close()
		return must.Get(io.ReadAll(must.Get(gzip.NewReader(file))))
	}
	rows := must.Get(csv.NewReader(strings.NewReader(string(unzip("transfers.csv")))).ReadAll())[1:]
	var want transfer.Statement
	must.NoError(t, json.Unmarshal(must.Get(os.ReadFile(folder+"statement.json")), &want))
	location := filepath.Join(t.TempDir(), "index.db")
	must.NoError(t, os.WriteFile(location, unzip("index.db"), 0o600))
	store, err := index.Open(t.Context(), location, must.Get(configfile.LoadNetwork(folder + "deployment.toml"))[0])
	must.NoError(t, err)
	defer store.Close()

	must.NoError(t, store.Read(t.Context(), func(transfer.ID) uint64 { return 0 }, func(s *index.Snapshot) error {
		page := must.Get(s.List(index.Query{Filter: index.Involving(want.Account)}, index.Bookmark{}, len(rows)+1))
		if len(page.Transfers) != len(rows) {
			t.Fatalf("it has %d transfers of %d", len(page.Transfers), len(rows))
		}
		compared := slices.Index(exportColumns, "as_of_ashgrove")
		for i, row := range rows {
			if got := exportRow(page.Transfers[i], s.Tips); !slices.Equal(got[:compared], row[:compared]) {
				t.Fatalf("a row is\n%q\nand was\n%q", got, row)
			}
		}
		got := must.Get(s.Statement(want.Account, transfer.Period{From: want.From, To: want.To}))
		for _, side := range protocol.Sides {
			if got.Book(side).Flows != want.Book(side).Flows {
				t.Errorf("the statement has\n%+v\nand had\n%+v", got.Book(side).Flows, want.Book(side).Flows)
			}
		}
		return nil
	}))
}
