package fsutil

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns a file that a person may have saved, in UTF-8 and without the byte order mark that Windows tools add.
func ReadText(path string) ([]byte, error) {
	return decoded(os.ReadFile(path))
}

func decoded(saved []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}
