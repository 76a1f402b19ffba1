package payments

import (
	"crypto/sha256"
	"fmt"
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

// PaidElsewhere is the reason of a payroll's row that has failed because another account sent the same payment while it waited.
// That payment may not be final.
const PaidElsewhere = "paid_elsewhere"

// PayrollKey begins the idempotency keys under which `trestle pay` asks for a row. A gateway knows a row by it.
func (r Request) PayrollKey() string {
	return fmt.Sprintf("payroll-%.16x-", sha256.Sum256(fmt.Appendf(nil, "%s %x %d %s", r.Direction, r.Recipient[:], uint64(r.Amount), r.LedgerReference)))
}
