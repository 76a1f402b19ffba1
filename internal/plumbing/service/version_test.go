package service

import (
	"os"
	"strings"
	"testing"
)

func TestTheProgramsTheSDKAndTheChangelogNameOneRelease(t *testing.T) {
	for file, want := range map[string]string{"sdk/package.json": `"version": "` + version + `"`, "CHANGELOG.md": "\n## " + version} {
		if text, err := os.ReadFile("../../../" + file); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q: %v", file, want, err)
		}
	}
}
