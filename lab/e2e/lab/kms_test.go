package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestTransfersAreCarriedWithEveryKeyInTheKMS(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	playIn(t, out, "testdata/kms.toml", "--light").mustHaveCarriedTransfers(t)
	for _, name := range []string{"signer-1", "coordinator-1", "monitor", "gateway-1"} {
		config := string(must.Get(os.ReadFile(filepath.Join(out, "processes", name, "config.toml"))))
		if !strings.Contains(config, "[key.aws_kms]") {
			t.Errorf("%s does not use the KMS:\n%s", name, config)
		}
	}
}
