package api

import (
	"bytes"
	"encoding/json"
	"flag"
	"net/http"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "rewrite docs/openapi.json")

func TestCommittedOpenAPIIsCurrent(t *testing.T) {
	const path = "../../../docs/openapi.json"
	generated, err := json.MarshalIndent(new(server).register(http.NewServeMux()).OpenAPI(), "", "  ")
	generated = append(generated, '\n')
	if err == nil && *update {
		err = os.WriteFile(path, generated, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if committed, _ := os.ReadFile(path); !bytes.Equal(committed, generated) {
		t.Error("docs/openapi.json is stale: run `go test ./internal/services/api -run OpenAPI -update`")
	}
}
