package payments

import (
	"net/http"
	"strings"
)

const maxKeyBytes = 255

// CheckKey returns an *Error unless a text can be an idempotency key. The rule keeps a key the same in a header and in JSON.
func CheckKey(key string) error {
	if len(key) <= maxKeyBytes && isHeaderText(key) {
		return nil
	}
	return &Error{
		Status: http.StatusBadRequest, Code: InvalidRequest, Field: "idempotency_key",
		Message: "an idempotency key is required: 1 to 255 printable ASCII characters with no space at either end, such as a UUID",
	}
}

func isHeaderText(text string) bool {
	return text != "" && text == strings.TrimSpace(text) && !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}
