package payroll

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/text/encoding/unicode"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/sheet"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	header   = "recipient,amount,reference\n"
	ana, ben = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359"
)

var expand = strings.NewReplacer("ANA", ana, "BEN", ben).Replace

// savedForms all hold the same two payments.
var savedForms = map[string]string{
	"clean":             header + "ANA,1250.5,José 1\nBEN,7.00,007\n",
	"Excel":             "\ufeffRecipient,Amount,Reference\r\nANA,\"$1,250.50 \",José 1\r\nBEN,$7.00 ,'007\r\n,,\r\n",
	"German Excel":      "sep=;\r\nLöhne, \"Januar\";;\r\n;;\r\nREFERENCE;Name;AMOUNT;recipient\r\nJosé 1;M\xfcller;1.250,50;ANA\r\n\r\n007;\"a\r\nb\";7,00;BEN",
	"French tabs":       "\tamount\treference\trecipient\n\t1\u202f250,5\tJose\u0301\u00a01 \tANA\n\t7\t\u200b007\tBEN\n",
	"Macintosh":         "recipient,amount,reference\rANA,1250.5,José 1\rBEN,7.00,007\r",
	"typed":             "recipient, amount, reference\n ANA , 1250.500000, José 1,\n" + strings.ToLower(ben) + ", 7.0, 007,\n",
	"a column unfilled": "reference,recipient,amount,note\nJosé 1,ANA,1'250.50,\n007,BEN,7.00,50\n",
	"a column left out": "reference,recipient,amount,note\nJosé 1,ANA,1250.50\n007,BEN,7,late\n",
}

func written(t testing.TB, path, text string) string {
	must.NoError(t, os.WriteFile(path, []byte(expand(text)), 0o600))
	return path
}

func load(t testing.TB, text string) ([]*Row, error) {
	return parse(must.Get(fsutil.ReadText(written(t, filepath.Join(t.TempDir(), "wages.csv"), text))))
}

func paymentsOf(rows []*Row) (text string) {
	for _, row := range rows {
		text += fmt.Sprintf("%s,%s,%s\n", row.Recipient, row.Amount, row.Reference)
	}
	return text
}

func TestAFileMeansTheSameHoweverItIsSaved(t *testing.T) {
	want := expand("ANA,1250.5,José 1\nBEN,7,007\n")
	for name, text := range savedForms {
		if rows, err := load(t, text); paymentsOf(rows) != want {
			t.Errorf("%s gives %q, %v", name, paymentsOf(rows), err)
		}
	}
	wide := must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expand(savedForms["French tabs"])))
	if rows, err := load(t, wide); paymentsOf(rows) != want {
		t.Errorf("UTF-16 gives %q, %v", paymentsOf(rows), err)
	}
}

func TestNoOtherRowMakesASplitAmountPayable(t *testing.T) {
	for _, layout := range []string{
		"reference,recipient,amount,room\na,ANA,%s\nb,BEN,%s\n",
		"reference,recipient,amount,tax,room\na,ANA,%s,\nb,BEN,%s,\n",
		"recipient,amount,reference,office\nANA,%s,7\nBEN,%s,8\n",
	} {
		for _, split := range []string{"2,500", "2,500.00", "$12,500", "2 ,500", "2,\u00a0500", "250,000", "999,000"} {
			for _, other := range []string{"7.00,101", "1250,250.75", "900,101", "7.00,x"} {
				_, err := load(t, fmt.Sprintf(layout, split, other))
				expectRefusal(t, err, "row 2: "+split+" may be one amount")
			}
		}
	}
}

func TestASplitAmountIsDoubtedHoweverLarge(t *testing.T) {
	_, err := load(t, "reference,recipient,amount,room\na,ANA,300,500\nb,BEN,900,101\nc,BEN,300.00,500\n")
	if problems, _ := errors.AsType[Problems](err); len(problems) != 2 {
		t.Errorf("it gives %v", err)
	}
	expectRefusal(t, err, "row 2: 300,500 may be one amount")
	expectRefusal(t, err, "row 3: 900,101 may be one amount")
}

func TestNothingInAHeaderHidesAColumn(t *testing.T) {
	want := Payer{common.HexToAddress(ben), protocol.Payouts, "cedar"}
	for _, form := range []string{"\ufeff\ufeff%s", "\u200b%s", "%s\u200e", "%s\u00a0", "%s\xa0", "ï»¿%s", "%s:", "%s\ufe0f", "%s\x1f"} {
		for _, names := range [][]any{{"route", "payer", "direction"}, {"Route", "PAYER", "dir\u00adection"}} {
			text := fmt.Sprintf(strings.Repeat(form+",", 3), names...) + "\u2060recipient,amount\u200b,reference\ncedar\u200b,\u200eBEN,payouts\ufeff,ANA,5,a\n"
			if rows, err := load(t, text); err != nil || rows[0].named.Payer != want {
				t.Errorf("%+q gives %v", text, err)
			}
		}
	}
	if rows, err := load(t, "\ufeff\ufeff\"route\",route,"+header+",cedar,ANA,5,a\n"); err != nil || RouteOf(rows) != "cedar" {
		t.Errorf("a second column route gives %v", err)
	}
	for text, cause := range map[string]string{
		"route,route," + header + "birch,cedar,ANA,5,a": "its route is not that of row 2",
		"direction," + header + "burns,ANA,5,a":         "neither deposits nor payouts",
		"payer," + header + ben[:41] + ",ANA,5,a":       "is not an address",
		"recipient,amount €,reference\nANA,5,a":         "no column named amount",
		"plain_amount," + header + "6,ANA,5,a":          "two columns amount",
	} {
		_, err := load(t, text)
		expectRefusal(t, err, cause)
	}
}

func expectRefusal(t testing.TB, err error, phrase string) {
	t.Helper()
	if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), phrase) {
		t.Errorf("want a refusal that says %q, got %v", phrase, err)
	}
}

func TestABadRowIsRefusedWithItsNumberAndCause(t *testing.T) {
	for row, cause := range map[string]string{
		`BEN,"1,250",b`: "ambiguous", "BEN,1.000,b": "ambiguous", "BEN,12 50,b": "not an amount", "BEN,1.2E+3,b": "scientific",
		`BEN,"1,25.5",b`: "not an amount", "BEN,-5,b": "not an amount", "BEN,€5,b": "not an amount", "BEN,0,b": "out of range",
		"BEN,18446744073709,b": "out of range", "BEN,1.0000001,b": "decimal places", "BEN,,b": "no amount", "BEN,1,250.00,b": "may be one amount",
		"1.43E+48,5,b": "not an address", strings.Replace(ben, "fB", "Fb", 1) + ",5,b": "checksum", ",12,": "a total",
		"BEN,5": "no reference", "BEN,5,a ": "repeated from row 2", "BEN,5,1.2E+11": "rewrites", "BEN,5,8-Jan": "rewrites", "BEN,5,#NAME?": "rewrites",
		"BEN,5,Jos\xe9": "UTF-8", "BEN,5," + strings.Repeat("é", 128): "256 bytes", "BEN,5,Smith, Ben": "more cells", "BEN,5,\"b\nBEN,6,c": "quotation mark",
	} {
		_, err := load(t, header+"ANA,1,\"a\n\"\n\n"+row+"\n")
		if problems, _ := errors.AsType[Problems](err); len(problems) != 1 || problems[0].Row != 4 {
			t.Errorf("%q gives %v", row, err)
		}
		expectRefusal(t, err, cause)
	}
}

func TestABadFileIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"":                                    "no column named recipient or amount or reference",
		"recipient;amount;ref\nANA;1;a":       "no column named reference;",
		"recipient,amount,reference,Amount\n": "two columns amount",
		header:                                "no rows",
		"BEN,2,b\n" + header + "ANA,1,a":      "row 1: it has a recipient, but is above the header",
		"PK\x03\x04\x14\x00":                  "CSV UTF-8",
		"reference,recipient,amount,\na,ANA,12,50":                   "12,50 may be one amount",
		"reference,recipient,amount,note\na,ANA,900\nb,BEN,1,250.00": "1,250.00 may be one amount",
		header + strings.Repeat("x\n", 500):                          "and 480 more",
		header + strings.Repeat("x\n", MaxRows+1):                    "limit of 1000000 rows",
	} {
		_, err := load(t, text)
		expectRefusal(t, err, cause)
	}
	huge := written(t, filepath.Join(t.TempDir(), "huge.csv"), header)
	must.NoError(t, os.Truncate(huge, MaxBytes+1))
	_, err := Load(huge)
	expectRefusal(t, err, "limit of 256 MiB")
}

func TestACellThatMayBeTheRestOfAnAmountIsRefused(t *testing.T) {
	const first = "recipient,reference,amount,"
	for text, isSplit := range map[string]bool{
		first + "note\nANA,a,2,500.00\nBEN,b,950.00,part time":               true,
		first + "office\nANA,a,$2,500.00\nBEN,b,1,830.50":                    true,
		first + "office\nANA,a,2,500\nBEN,b,950,":                            true,
		first + "bonus\nANA,a,2,500.00\nBEN,b,950.00,100.00":                 true,
		first + "note\nANA,a,12,50\nBEN,b,13,75":                             true,
		first + "note\nANA,a,12,50\nBEN,b,13.75,":                            true,
		"recipient,amount,reference,note\nANA,2,500,a":                       true,
		first + "note\nANA,a,2,500.00\nBEN,b,1200,4711":                      true,
		first + "office\nANA,a,2, 500\nBEN,b,950,2027-01-15":                 true,
		"recipient,amount,reference,note\nANA,2,500,101\nBEN,950,102,x":      true,
		"recipient,amount,reference,name\nANA,900,101,Ana\nBEN,800,102,Ben":  true,
		"recipient,amount,reference,name\nANA,900,101,Ana\nBEN,80,102,Ben":   true,
		"recipient,amount,tax,reference\nANA,200,180.00,a":                   true,
		first + "room\nANA,a,\"200\",101\nBEN,b,100,\"102\"":                 false,
		"recipient,amount,reference,note\nANA,200,101,\nBEN,100,102,":        true,
		"recipient,amount,reference,payer\nANA,200,101,BEN\nBEN,100,102,BEN": true,
		"recipient,amount,reference,note\nANA,2500,50,a\nBEN,1830,75,b":      true,
		"recipient,amount,reference,note\nANA,2500,50,a\nBEN,1830,b,":        true,
		"recipient,amount,reference,name\nANA,2500,1,Ana\nBEN,1830,2,Ben":    true,
		"recipient,amount,reference,note\nANA,2500,50,1001\nBEN,1830,1002,x": true,
		first + "hours\nANA,a,900,40\nBEN,b,800,38":                          true,
		first + "hours\nANA,a,900,160\nBEN,b,850.50,152":                     true,
		first + "tax\nANA,a,900,180.5\nBEN,b,1250,250.75":                    true,
		first + "note\nANA,a,2.00,500.00":                                    false,
		header + "ANA,900,101\nBEN,800,102":                                  true,
		"amount,office,recipient,reference,note\n900,101,ANA,a,":             true,
	} {
		if _, err := load(t, text); isSplit {
			expectRefusal(t, err, "may be one amount")
		} else if err != nil {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestAReferenceThatMayBeTheRestOfItsAmountIsRefusedWithBothReadings(t *testing.T) {
	for rows, readings := range map[string]string{
		"ANA,2,500":                       "2,500 may be one amount, 2500, or the amount 2 with 500 in the column reference",
		"ANA,2,500\nBEN,1,830":            "one amount, 1830, or the amount 1 with 830",
		"ANA,12,000\nBEN,950,wage":        "one amount, 12000, or the amount 12 with 000",
		"ANA,900,1\nBEN,800,2\nBEN,2,500": "row 4: 2,500 may be one amount",
		"ANA,2500,50":                     "one amount, 2500.50, or the amount 2500 with 50",
		"ANA,2500,50\nBEN,950.00,wage":    "one amount, 2500.50",
		"ANA,2500,5\nBEN,950.00,wage":     "one amount, 2500.5",
		"ANA,900,7":                       "one amount, 900.7", "ANA,900,101\nBEN,800,305": "one amount, 900101", "ANA,20,001\nBEN,30,002": "one amount, 20001",
		"ANA,20,102\nBEN,30,101\nBEN,40,104\nANA,50,105": "one amount, 20102", "ANA,900,9\nBEN,800,10\nANA,700,11": "one amount, 800.10",
		"ANA,2500,17\nBEN,1830.50,42": "one amount, 2500.17",

		"ANA,2.00,500": "", "ANA,2,\"500\"": "", "ANA,20,1001\nBEN,30,4711": "",
	} {
		for _, text := range []string{header + rows, "recipient,amount,reference,payer\n" + strings.ReplaceAll(rows, "\n", ",BEN\n") + ",BEN"} {
			if _, err := load(t, text); readings != "" {
				expectRefusal(t, err, readings)
			} else if err != nil {
				t.Errorf("%q gives %v", text, err)
			}
		}
	}
}

func TestNoCutAmountIsPaidShort(t *testing.T) {
	for text, amount := range map[string]string{
		"recipient,reference,amount,hours\nANA,a,900,40\n": "900", header + "ANA,900,5\n": "900", header + "ANA,2,500\nBEN,900,501\n": "2",
		header + "ANA,1.250.000,50\n": "1250000",
	} {
		_, err := load(t, text)
		expectRefusal(t, err, "may be one amount")
		expectRefusal(t, err, "rename the column amount to plain_amount")
		if rows, err := load(t, strings.Replace(text, "amount", "Plain_Amount", 1)); err != nil || rows[0].Amount.String() != amount {
			t.Errorf("with plain amounts, %q gives %q, %v", text, paymentsOf(rows), err)
		}
	}
}

func TestDittoMarksHideNoRow(t *testing.T) {
	for _, text := range []string{
		"recipient,amount,reference,note\nANA,9,a,\"\nBEN,8,b,\"\n",
		"note;recipient;amount;reference\r\n\";ANA;9;a\r\n\";BEN;8;b\r\n",
		"amount,note,recipient,reference\n9,\",ANA,a\n8,\",BEN,b\n",
		header + "ANA,9,\"\nBEN\u00a0,8,\"\n",
	} {
		_, err := load(t, text)
		expectRefusal(t, err, "row 2: a lone quotation mark")
	}
	must.Get(load(t, "recipient,amount,reference,note\nANA,9,a,\"Lisbon, Portugal,\nwas paid to BEN before\"\n"))
}

func FuzzAnAcceptedFileMeansTheSameWhenItIsWrittenOutAgain(f *testing.F) {
	for _, text := range savedForms {
		f.Add([]byte(expand(text)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		rows, err := parse(text)
		if err != nil {
			expectRefusal(t, err, "")
			return
		}
		lines := [][]string{columnNames[:payerColumn]}
		for _, row := range rows {
			must.NoError(t, transfer.CheckReference(row.Reference))
			lines = append(lines, []string{row.Recipient.Hex(), fmt.Sprintf("%d.%06d", uint64(row.Amount/dollar), uint64(row.Amount%dollar)), sheet.Text(row.Reference)})
		}
		var again bytes.Buffer
		must.NoError(t, sheet.NewWriter(&again).WriteAll(lines))
		if same, err := parse(bytes.TrimPrefix(again.Bytes(), []byte("\ufeff"))); paymentsOf(same) != paymentsOf(rows) {
			t.Errorf("%q became %q, %v", paymentsOf(rows), paymentsOf(same), err)
		}
	})
}

// wages returns some rows, each with a recipient of its own.
func wages(first, count int) string {
	var text []byte
	for i := first; i < first+count; i++ {
		text = fmt.Appendf(text, "%s,%d.25,wage %07d\n", common.BigToAddress(big.NewInt(int64(0xabcdef<<32+i))), 1+i%900, i)
	}
	return string(text)
}

func BenchmarkLoad(b *testing.B) {
	for _, count := range []int{10, 10_000, MaxRows} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			path := written(b, filepath.Join(b.TempDir(), "wages.csv"), "payer,"+header+"BEN,"+strings.ReplaceAll(strings.TrimSpace(wages(0, count)), "\n", "\nBEN,"))
			for b.Loop() {
				must.Get(Load(path))
			}
		})
	}
}

func TestAFileHasOnePayerAndOneDirection(t *testing.T) {
	for cells, problem := range map[[2]string]string{
		{",payouts", ",deposits"}: "row 3: its direction", {",payout", ",Deposits"}: "row 2: its direction",
		{ana + ",", ben + ","}: "row 3: its payer", {"Acme,", ben + ","}: "row 2: its payer",
		{"Acme,in", "Zenith,out"}: "", {ana + ",deposits", ","}: "", {ana + ",deposits", strings.ToLower(ana) + ", DEPOSITS"}: "",
	} {
		_, err := parse([]byte("recipient,amount,reference,payer,direction\n" + ana + ",5,a," + cells[0] + "\n" + ben + ",6,b," + cells[1]))
		if (err == nil) != (problem == "") || err != nil && !strings.Contains(err.Error(), problem) {
			t.Errorf("%q gives %v", cells, err)
		}
	}
}
