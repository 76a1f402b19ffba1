package transfer

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The ledger knows a reference by the hash of its exact text. Two texts that look the same are thus two references, and
// would both be paid. So only one spelling, the clean one, may be paid. testdata/references.json has examples.

const (
	byteOrderMark      = '\ufeff'
	zeroWidthNonJoiner = '\u200c'
	zeroWidthJoiner    = '\u200d'
	keycap             = '\u20e3'
	blankBraille       = '\u2800'
	textStyle          = '\ufe0e'
	emojiStyle         = '\ufe0f'
	keycapBases        = "0123456789#*"
	objectReplacement  = '\ufffc'
)

// CheckReference returns an error that names the cause and the clean form, unless the reference is clean.
func CheckReference(reference string) error {
	if strings.ContainsRune(reference, unicode.ReplacementChar) { // No clean form is offered, since it would lack a letter.
		return fmt.Errorf("the reference %+q has a replacement character (U+FFFD), so it was read in the wrong encoding; save its file as UTF-8", reference)
	}
	clean := CleanReference(reference)
	if clean == reference {
		return nil
	}
	advice := fmt.Sprintf("use %q", clean)
	if clean == "" {
		advice = "use one with visible characters"
	}
	return fmt.Errorf("the reference %+q %s, so the same payment could be made again under one that looks the same; %s", reference, flawOf(reference), advice)
}

// CleanReference drops invisible characters, turns other white space into spaces, trims the spaces at both ends, and
// composes accents (Unicode's NFC). It keeps the joiners and variation selectors that emoji and some scripts are spelled with.
func CleanReference(reference string) string {
	var clean strings.Builder
	runes := []rune(norm.NFC.String(reference))
	for i, r := range runes {
		if unicode.IsSpace(r) {
			clean.WriteByte(' ')
		} else if isVisible(r) || isSelecting(runes, i) || isJoining(runes, i) {
			clean.WriteRune(r)
		}
	}
	return norm.NFC.String(strings.Trim(clean.String(), " "))
}

// ReferenceTwins returns the unclean spellings in which a file is likely to have held a reference: with decomposed accents,
// a byte order mark before it, and a space or a carriage return after it. Earlier releases paid those as they were, so a
// reference whose twin is paid must not be paid. An unclean reference has no twins.
func ReferenceTwins(reference string) (twins []string) {
	if CheckReference(reference) != nil {
		return nil
	}
	for _, text := range slices.Compact([]string{reference, norm.NFD.String(reference)}) {
		for _, before := range []string{"", string(byteOrderMark)} {
			for _, after := range []string{"", "\r", " ", " \r"} {
				twins = append(twins, before+text+after)
			}
		}
	}
	return twins[1:]
}

// mostSelectable bounds EmojiTwins. A text with more emoji is tried only with no selector and with all.
const mostSelectable = 4

// EmojiTwins returns the other clean spellings of a text whose emoji have or lack their selectors. Keyboards write both, and they look
// the same, so a reference whose twin is paid must not be paid.
func EmojiTwins(reference string) (twins []string) {
	var parts []string // Each but the last ends with a character that may have a selector.
	var part []rune
	for runes := []rune(reference); len(runes) > 0; {
		base, rest := runes[0], runes[1:]
		part, runes = append(part, base), rest
		if len(rest) > 0 && (rest[0] == textStyle || rest[0] == emojiStyle) {
			rest = rest[1:]
		}
		if isEmoji(base) || strings.ContainsRune(keycapBases, base) && len(rest) > 0 && rest[0] == keycap {
			parts, part, runes = append(parts, string(part)), nil, rest
		}
	}
	forms := []string{strings.Join(parts, ""), strings.Join(parts, string(emojiStyle)) + string(emojiStyle)}
	if len(parts) <= mostSelectable {
		forms = []string{""}
		for _, each := range parts {
			var bare, selected []string
			for _, form := range forms {
				bare, selected = append(bare, form+each), append(selected, form+each+string(emojiStyle))
			}
			forms = append(bare, selected...)
		}
	}
	for _, form := range forms {
		if form += string(part); form != reference {
			twins = append(twins, form)
		}
	}
	return twins
}

func flawOf(reference string) string {
	runes := []rune(reference)
	for i, r := range runes {
		switch {
		case r == ' ' && i == 0:
			return "begins with a space"
		case r == ' ' && i == len(runes)-1:
			return "ends with a space"
		case r == ' ' || isVisible(r) || isSelecting(runes, i) || isJoining(runes, i):
		case r == '\r':
			return "has a carriage return (U+000D)"
		case r == byteOrderMark:
			return "has a byte order mark (U+FEFF)"
		case unicode.IsSpace(r):
			return fmt.Sprintf("has white space other than a plain space (%U)", r)
		case unicode.IsControl(r):
			return fmt.Sprintf("has a control character (%U)", r)
		default:
			return fmt.Sprintf("has an invisible character (%U)", r)
		}
	}
	return "is not in Unicode's composed form (NFC)"
}

func isVisible(r rune) bool {
	if r <= unicode.MaxASCII {
		return ' ' < r && r < unicode.MaxASCII
	}
	return !unicode.In(r, unicode.White_Space, unicode.Cc, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) &&
		r != blankBraille && r != objectReplacement && r != unicode.ReplacementChar
}

// isEmoji goes by Unicode's blocks, so that it does not change with the version of Unicode.
func isEmoji(r rune) bool {
	return 0x2190 <= r && r <= 0x2bff && r != blankBraille || 0x1f000 <= r && r <= 0x1faff || strings.ContainsRune("©®‼⁉™ℹ〰〽㊗㊙", r)
}

// isSelecting reports whether a character is a variation selector, and follows one that it can vary.
func isSelecting(runes []rune, i int) bool {
	if i == 0 || !unicode.Is(unicode.Variation_Selector, runes[i]) {
		return false
	}
	base := runes[i-1]
	if runes[i] != textStyle && runes[i] != emojiStyle {
		return unicode.IsLetter(base) && unicode.In(base, unicode.Han, unicode.Mongolian)
	}
	return isEmoji(base) || strings.ContainsRune(keycapBases, base) && i < len(runes)-1 && runes[i+1] == keycap
}

// isJoining reports whether a character is a joiner between visible ones. Between two of ASCII it would change nothing.
func isJoining(runes []rune, i int) bool {
	isJoiner := runes[i] == zeroWidthJoiner || runes[i] == zeroWidthNonJoiner
	return isJoiner && i > 0 && i < len(runes)-1 && (isVisible(runes[i-1]) || isSelecting(runes, i-1)) && isVisible(runes[i+1]) &&
		max(runes[i-1], runes[i+1]) > unicode.MaxASCII
}
