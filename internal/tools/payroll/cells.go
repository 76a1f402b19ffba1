package payroll

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/text/unicode/norm"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	// maxReferenceBytes is a gateway's limit. It holds for both channels, so that either can pay any file.
	maxReferenceBytes = 255
	// maxAmount is far above any bridge's largest transfer, and keeps the total of MaxRows within an Amount.
	maxAmount = 10_000_000 * protocol.Unit
)

func parseRecipient(cell string) (common.Address, error) {
	if cell = strings.TrimSpace(cell); cell == "" {
		return common.Address{}, errors.New("it has no recipient; if it is a total or a note, delete it")
	}
	return protocol.ParseAddress(cell)
}

var (
	ambiguousAmount = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	// Each has a group for the dollars with their separators, and one for the fraction.
	amountWithPoint = regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{3})+|[1-9]\d{0,2}(?:[\pZ'’]\d{3})+)(?:\.(\d+))?$`)
	amountWithComma = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:\.\d{3})+|[1-9]\d{0,2}(?:[\pZ'’]\d{3})+)(?:,(\d+))?$`)
)

// parseAmount reads dollars as a spreadsheet of any country writes them.
// SECURITY: it takes no hint from other rows, so that editing one row cannot change what another pays.
func parseAmount(cell string) (protocol.Amount, error) {
	text := strings.TrimSpace(strings.Trim(strings.TrimSpace(cell), "$"))
	if text == "" {
		return 0, errors.New("it has no amount")
	}
	if strings.Contains(text, "E+") {
		return 0, fmt.Errorf("the amount %q is in scientific notation, in which a spreadsheet drops digits; format the column as a number", text)
	}
	if ambiguousAmount.MatchString(text) {
		whole, rest := text[:len(text)-4], text[len(text)-3:]
		return 0, fmt.Errorf("the amount %s is ambiguous: write %s%s if it has a thousands separator, or %[2]s.%[3]s0 if it has three decimals", text, whole, rest)
	}
	amount, err := protocol.ParseAmount(text)
	for _, form := range []*regexp.Regexp{amountWithPoint, amountWithComma} {
		if err == nil {
			break
		} else if parts := form.FindStringSubmatch(text); parts != nil {
			whole := strings.Join(strings.FieldsFunc(parts[1], func(r rune) bool { return !unicode.IsDigit(r) }), "")
			amount, err = protocol.ParseAmount(strings.TrimSuffix(whole+"."+parts[2], "."))
		}
	}
	if err == nil && (amount == 0 || amount > maxAmount) {
		return 0, fmt.Errorf("the amount %s is out of range", amount)
	}
	return amount, err
}

const months = `(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

// rewritten matches what a spreadsheet makes of a long number, a date or a broken formula.
var rewritten = regexp.MustCompile(`^(?:\d(?:[.,]\d+)?[Ee][+-]\d+` +
	`|\d{4}[-/]\d\d?[-/]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{4}|\d\d?/\d\d?/\d\d|\d\d?-` + months + `(?:-\d\d)?|` + months + `-\d\d` +
	`|#+|#N/A|#[A-Z/0]+[!?])$`)

// parseReference returns a reference's clean form. Apostrophes in front are how a spreadsheet marks a text, and are no part of it.
func parseReference(cell string) (string, error) {
	if strings.ContainsRune(cell, unicode.ReplacementChar) { // That matches invalid UTF-8 too.
		return "", fmt.Errorf(`the reference %+q has a letter that is not in UTF-8; save the file as "CSV UTF-8"`, cell)
	}
	reference := transfer.CleanReference(cell)
	for len(reference) <= maxReferenceBytes+1 && strings.HasPrefix(reference, "'") {
		reference = transfer.CleanReference(reference[1:])
	}
	switch {
	case reference == "":
		return "", errors.New("it has no reference, which is what keeps it from being paid twice")
	case len(reference) > maxReferenceBytes:
		return "", fmt.Errorf("the reference has %d bytes, and the most is %d", len(reference), maxReferenceBytes)
	case rewritten.MatchString(reference):
		return "", fmt.Errorf("the reference %q looks like a number, a date or an error that a spreadsheet rewrites, so it could be paid twice; "+
			"restore the original, and begin new references with a word", reference)
	}
	return reference, nil
}

// otherSpellings returns the texts besides its reference under which a row may be on the ledger: its cell, and what 0.2.0 made of that.
func (r *Row) otherSpellings() []string {
	if r.spelling == r.Reference {
		return nil
	}
	// That release kept variation selectors, fillers, and any joiner between two characters that it kept.
	isKept := func(c rune) bool { return !unicode.In(c, unicode.White_Space, unicode.Cc, unicode.Cf) }
	var kept []rune
	runes := []rune(r.spelling)
	for i, c := range runes {
		if unicode.IsSpace(c) {
			kept = append(kept, ' ')
		} else if isKept(c) || unicode.Is(unicode.Join_Control, c) && i > 0 && i < len(runes)-1 && isKept(runes[i-1]) && isKept(runes[i+1]) {
			kept = append(kept, c)
		}
	}
	if former := norm.NFC.String(strings.TrimRight(strings.TrimLeft(string(kept), "' "), " ")); former != r.Reference && former != r.spelling {
		return []string{r.spelling, former}
	}
	return []string{r.spelling}
}
