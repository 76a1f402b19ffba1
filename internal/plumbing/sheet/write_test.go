package sheet_test

import (
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/sheet"
)

func TestUsersTextStaysText(t *testing.T) {
	for _, text := range []string{"=1+1", "+1", "-1", "@SUM(A1)", "\t=1", "\r=1", " =1", "＝1", "007", "120000000000", "1E5", "3/4", "TRUE", "March 2027", "SEPT2", "'quoted"} {
		if got := sheet.Text(text); got != "'"+text {
			t.Errorf("%q became %q, which a spreadsheet would not keep", text, got)
		}
	}
	for _, text := range []string{"", "invoice-7", "José", "給与", "March rent"} {
		if got := sheet.Text(text); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestAFileBeginsWithAByteOrderMark(t *testing.T) {
	var out strings.Builder
	if err := sheet.NewWriter(&out).WriteAll([][]string{{"a", "b,c"}}); err != nil {
		t.Fatal(err)
	}
	if want := "\ufeffa,\"b,c\"\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
