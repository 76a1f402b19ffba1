package payments

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// VerifyWebhook returns the events of a webhook's request, if the secret signed it in the last five minutes.
// The secret is the text of the webhook's secret_file. An event may arrive more than once.
func VerifyWebhook(secret string, header http.Header, body []byte) ([]Event, error) {
	var delivery Events
	err := verify(secret, header, body, &delivery)
	return delivery.Events, err
}

func verify(secret string, header http.Header, body []byte, into any) error {
	verifier, err := standardwebhooks.NewWebhook(strings.Trim(secret, "\ufeff \t\r\n"))
	if err != nil {
		return fmt.Errorf("read the secret: %w", err)
	}
	if err := verifier.Verify(body, header); err != nil {
		return fmt.Errorf("the request is not from the gateway: %w", err)
	}
	return json.Unmarshal(body, into)
}
