package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/payroll"
	"trestle.example/trestle/protocol"
)

func TestAListOfReferencesReadsTheSameHoweverItWasSaved(t *testing.T) {
	want := []client.Reference{client.Text("a,b"), client.Text("017"), client.Text("b"), client.Number("default", 17), client.Number("default", 18)}
	for _, content := range []string{"017\nb", "\ufeff017\r\n\r\nb\r\n", "017\rb\r"} {
		path := filepath.Join(t.TempDir(), "references.txt")
		must.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, got, err := (referenceFlags{texts: []string{"a,b"}, files: []string{path}, numbers: []string{"017-18"}}).parse("burn"); !slices.Equal(got, want) {
			t.Errorf("%q gave %v, %v", content, got, err)
		}
	}
}

func TestAMistypedListOfReferencesIsRefused(t *testing.T) {
	mistakes := []referenceFlags{
		{}, {texts: []string{""}}, {texts: []string{"a"}, series: []string{"s"}},
		{numbers: []string{"1"}, series: []string{""}}, {numbers: []string{"1", "2"}, series: []string{"a", "b"}},
	}
	for _, number := range []string{"", "-1", "1-", "2-1", "0x10", "1,000", "1e3", "0-1000000", "281474976710655"} {
		mistakes = append(mistakes, referenceFlags{numbers: []string{number}})
	}
	for _, flags := range mistakes {
		if _, got, err := flags.parse("deposit"); err == nil {
			t.Errorf("%+v gave %d references", flags, len(got))
		}
	}
}

func TestACellOfAPayrollsResultsNamesItsRow(t *testing.T) {
	for cell, reference := range map[string]string{"'2027-01 ana": "2027-01 ana", `"'1001, ""ben"""`: `1001, "ben"`, `"Smith, Cy"`: "Smith, Cy"} {
		if _, got, err := (referenceFlags{texts: []string{cell}}).parse("deposit"); !slices.Equal(got, []client.Reference{client.Text(cell), client.Text(reference)}) {
			t.Errorf("%s gave %v, %v", cell, got, err)
		}
	}
}

func TestCancelFailsForARowThatAnotherPayerHas(t *testing.T) {
	treasury := payroll.Payer{Address: common.Address{1}, Direction: protocol.Deposits}
	w := wallet{out: io.Discard}
	w.file.CacheDir = t.TempDir()
	must.NoError(t, os.MkdirAll(w.archive(), 0o700))
	results := fmt.Sprintf("reference,recipient,amount,result,payer,direction\nwage,%s,5,pending,%s,deposits\n", common.Address{3}, treasury.Address)
	must.NoError(t, os.WriteFile(filepath.Join(w.archive(), "run.results.csv"), []byte(results), 0o600))
	found := client.Uses{Uses: []client.Use{{Reference: client.Text("wage"), State: client.Cancelled, Final: true}}}
	must.NoError(t, w.concludeCancel(treasury, found, nil))
	for _, other := range []payroll.Payer{{Address: common.Address{2}, Direction: protocol.Deposits}, {Address: treasury.Address, Direction: protocol.Payouts}} {
		if err := w.concludeCancel(other, found, nil); exitCode(err) != 3 || !strings.Contains(err.Error(), treasury.String()) {
			t.Errorf("a cancellation by %s gives %v", other, err)
		}
	}
}

func TestALongListOfAnotherRoutesReferencesIsCancelledToItsEnd(t *testing.T) {
	cancelled := 0
	_, err := cancelInParts(make([]client.Reference, 2*client.MaxCancel+10), func(part []client.Reference) (client.Uses, error) {
		cancelled += len(part)
		return client.Uses{}, client.ErrOtherRoute
	})
	if cancelled != 2*client.MaxCancel+10 || !errors.Is(err, client.ErrOtherRoute) {
		t.Errorf("%d were cancelled, with the error %v", cancelled, err)
	}
}

func TestATableIsNotTakenForAListOfReferences(t *testing.T) {
	ana := common.Address{3}.Hex()
	for content, isTable := range map[string]bool{
		"row,reference,recipient,amount,result\n2,wage," + ana + ",5,pending\n": true,
		"2,wage," + ana + ",5,pending\n":                                        true,
		"January\r\n\"" + ana + "\";\"5,50\";\"wage\"\r\n":                      true,
		"January\nrecipient|amount|reference\n" + ana + "|900|wage\n":           true,
		ana + "\t5\twage":                        true,
		"\ufeffReference|result\nwage|pending\n": true,
		ana + "|900|wage\n":                      true,
		",,wage\r\n":                             true,
		"wage,\"1,250.50\"\n":                    true,
		"wage,$1250.50\n":                        true,
		"wage;1 250,50\n":                        true,
		"Ben,wage,1250.50\n":                     true,
		"wage;\n":                                true,
		ana + ",wage\n":                          true,
		"wage\t100.50\n":                         true,
		"wage cy|200\n":                          true,
		"\"wage\" cy|200\n":                      true,
		"\"wage|200\n":                           true,
		"Smith, Cy\n":                            true,
		"2027,17\n":                              true,
		ana + "|17\n":                            true,
		"\"wage,100\"\n\"Smith, Cy\"\n\"wage|17\"\n": false,
		"reference\n17\n1250.50\n5\" nails\n":        false,
		"\"wage," + ana + ",17\"\n":                  false,
	} {
		path := filepath.Join(t.TempDir(), "january.results.csv")
		must.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, got, err := referenceFlags{files: []string{path}}.parse("deposit")
		if (err != nil) != isTable || isTable && !strings.Contains(err.Error(), "row of a table") {
			t.Errorf("%q gave %v, %v", content, got, err)
		}
	}
}
