package payroll

import (
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"trestle.example/trestle/transfer"
)

// likeness is what is left of a reference whatever a spreadsheet or a retyping does to its case, its punctuation, its
// leading zeros or its digits after the fifteenth. No one form can be that: 2027-01-12 is like 20270112 and like 2027-1-12,
// but it is not like 2027-11-02.
type likeness struct {
	// joined has no punctuation, and no zeros in front of the numbers that are then left.
	joined string
	// grouped has no zeros in front of any number, and a space only between two numbers.
	grouped string
}

func likenessOf(reference string) likeness {
	words := strings.FieldsFunc(cases.Fold().String(norm.NFKC.String(transfer.CleanReference(reference))), func(r rune) bool {
		return unicode.In(r, unicode.White_Space, unicode.P, unicode.Sm, unicode.Sk, unicode.Cf, unicode.Variation_Selector)
	})
	return likeness{withoutZeros(strings.Join(words, "")), withoutZeros(words...)}
}

// withoutZeros joins words, with a space only between digits, and drops the zeros in front of each number.
func withoutZeros(words ...string) string {
	var text []byte
	isDigit := func(c byte) bool { return '0' <= c && c <= '9' }
	inNumber := func() bool { return len(text) > 0 && isDigit(text[len(text)-1]) }
	for _, word := range words {
		for i := range len(word) {
			if i == 0 && isDigit(word[0]) && inNumber() {
				text = append(text, ' ')
			}
			if word[i] != '0' || inNumber() || i == len(word)-1 || !isDigit(word[i+1]) {
				text = append(text, word[i])
			}
		}
	}
	return string(text)
}

// worn has the joined forms that the reference can wear down to: by losing its zeros and then its punctuation, or its last digits.
// Two references are not alike just because they can wear down to the same.
func (l likeness) worn() []string {
	const keptDigits = 15
	forms := []string{strings.ReplaceAll(l.grouped, " ", "")}
	if len(l.joined) > keptDigits && strings.Trim(l.joined, "0123456789") == "" {
		forms = append(forms, l.joined[:keptDigits]+strings.Repeat("0", len(l.joined)-keptDigits))
	}
	return forms
}

// spellings finds an earlier row by its recipient, and a reference that is like its own.
type spellings map[spelling]*goneRow

type spelling struct {
	recipient common.Address
	form      form
	text      string
}

type form uint8

const (
	joinedForm form = iota
	groupedForm
	wornForm
)

func (s spellings) add(recipient common.Address, old *goneRow) {
	like := likenessOf(old.reference)
	s[spelling{recipient, joinedForm, like.joined}], s[spelling{recipient, groupedForm, like.grouped}] = old, old
	for _, text := range like.worn() {
		if text != like.joined {
			s[spelling{recipient, wornForm, text}] = old
		}
	}
}

func (s spellings) find(row *Row) *goneRow {
	to, like := row.Recipient, likenessOf(row.Reference)
	keys := []spelling{{to, joinedForm, like.joined}, {to, groupedForm, like.grouped}, {to, wornForm, like.joined}}
	for _, text := range like.worn() {
		keys = append(keys, spelling{to, joinedForm, text})
	}
	for _, key := range keys {
		if old := s[key]; old != nil {
			return old
		}
	}
	return nil
}
