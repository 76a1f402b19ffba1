// Package sheet reads and writes CSV files that people keep in a spreadsheet.
package sheet

import (
	"bufio"
	"encoding/csv"
	"io"
	"regexp"
	"unicode"
	"unicode/utf8"
)

// NewWriter returns a CSV writer whose output begins with a byte order mark, without which Excel does not read UTF-8.
// Pass every cell that a user chose through [Text].
func NewWriter(w io.Writer) *csv.Writer {
	buffered := bufio.NewWriterSize(w, 64<<10)
	_, _ = buffered.WriteString("\ufeff") // The buffer is empty, so this cannot fail.
	return csv.NewWriter(buffered)        // It takes over a buffer of this size, so its Flush reaches w.
}

// converted matches what begins with a letter and is still taken for a truth value or a date.
var converted = regexp.MustCompile(`^(?i:true|false|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[-/., ]*\d[-/.,: \d]*) *$`)

// Text returns the cell for a user's text. A text that a spreadsheet might run as a formula, or turn into a number or
// a date, gets an apostrophe in front. So does one that begins with an apostrophe, so removing one restores any text.
func Text(text string) string {
	if first, _ := utf8.DecodeRuneInString(text); text == "" || unicode.IsLetter(first) && !converted.MatchString(text) {
		return text
	}
	return "'" + text
}
